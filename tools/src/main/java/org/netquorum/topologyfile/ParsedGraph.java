package org.netquorum.topologyfile;

import java.util.List;

/** The content of a topology file in any format, before validation. */
record ParsedGraph(List<Element> nodes, List<Element> edges, boolean directed) {}
