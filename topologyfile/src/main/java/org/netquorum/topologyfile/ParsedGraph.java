package org.netquorum.topologyfile;

import java.util.List;
import org.netquorum.config.InvalidFileException;

/**
 * The content of a topology file in any format, before validation.
 *
 * @param isMultigraph false only if the file states that it has no parallel edges
 * @param producer the library whose formatting the file has
 */
record ParsedGraph(
    List<Element> nodes,
    List<Element> edges,
    boolean directed,
    boolean isMultigraph,
    Producer producer) {
  enum Producer {
    NETWORKX,
    /** Its nodes are numbered, and its integers from 2^31 are quoted. */
    NETWORKX_GML,
    IGRAPH,
    OTHER
  }

  /**
   * Applies the graph attributes node_default and edge_default, in which NetworkX keeps the key
   * defaults of a GraphML file that it has read.
   *
   * @param attributes the graph's attributes, under keys that start with "graph."
   */
  ParsedGraph applyDefaults(Element attributes) throws InvalidFileException {
    addDefaults(attributes, "graph.node_default.", nodes);
    addDefaults(attributes, "graph.edge_default.", edges);
    return this;
  }

  private static void addDefaults(Element attributes, String keyPrefix, List<Element> elements)
      throws InvalidFileException {
    List<Element.Field> defaults =
        attributes.getOtherFields().stream()
            .filter(field -> field.key().startsWith(keyPrefix))
            .map(field ->
                new Element.Field(field.key().substring(keyPrefix.length()), field.value()))
            .toList();
    for (Element element : elements) {
      element.addDefaults(defaults);
    }
  }
}
