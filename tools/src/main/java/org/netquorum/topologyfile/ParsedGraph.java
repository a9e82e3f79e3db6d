package org.netquorum.topologyfile;

import java.util.List;

/**
 * The content of a topology file in any format, before validation.
 *
 * @param isMultigraph false only if the file states that it has no parallel edges
 * @param hasNetworkxLayout whether the file is formatted as NetworkX writes it
 */
record ParsedGraph(
    List<Element> nodes,
    List<Element> edges,
    boolean directed,
    boolean isMultigraph,
    boolean hasNetworkxLayout) {}
