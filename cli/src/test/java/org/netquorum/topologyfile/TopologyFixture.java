package org.netquorum.topologyfile;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;

/**
 * Synthetic networks in the file formats of the Internet Topology Zoo and TopoHub, with the sizes
 * and irregularities of their files. The connected nodes form a sparse grid.
 */
public enum TopologyFixture {
  /** No link has a speed. */
  SMALL("graphml", 11, 14),
  /** 39 links have speeds of 155 Mbit/s to 10 Gbit/s, and 3 nodes have no coordinates. */
  MIXED_SPEEDS("graphml", 40, 61),
  /** Has 2 parallel links without declaring {@code multigraph}, and repeated labels. */
  UNDECLARED_MULTIGRAPH("gml", 69, 98),
  /** Has 153 parallel links and 16 components. */
  DISCONNECTED("graphml", 47, 216),
  /** Has a diameter of over 50 links, and 116 repeated labels. */
  LONG_PATHS("graphml", 754, 899),
  /**
   * Has {@code edges}, {@code pos}, {@code dist} and nested unknown attributes, but no capacity.
   */
  NODE_LINK("json", 50, 88);

  private static final List<String> SPEEDS_BPS =
      List.of("155000000.0", "1000000000.0", "2500000000.0", "10000000000.0");

  private record Edge(int source, int target) {}

  private final String extension;
  final int switchCount;
  final int linkCount;

  TopologyFixture(String extension, int switchCount, int linkCount) {
    this.extension = extension;
    this.switchCount = switchCount;
    this.linkCount = linkCount;
  }

  /** Writes the same network on every call, and returns its file. */
  public Path writeFile(Path directory) throws IOException {
    return Files.writeString(
        directory.resolve(name() + "." + extension),
        switch (extension) {
          case "graphml" -> formatGraphml();
          case "gml" -> formatGml();
          default -> formatJson();
        });
  }

  private int getColumnCount() {
    return (int) Math.sqrt(switchCount);
  }

  /**
   * Returns a spanning tree of the grid, then other links between neighbors, then parallel links.
   */
  private List<Edge> createEdges() {
    int isolatedCount = this == DISCONNECTED ? 15 : 0;
    int parallelCount =
        switch (this) {
          case DISCONNECTED -> 153;
          case LONG_PATHS -> 4;
          case UNDECLARED_MULTIGRAPH -> 2;
          default -> 0;
        };
    int columnCount = getColumnCount();
    Random random = new Random(1);
    List<Edge> edges = new ArrayList<>();
    List<Edge> unusedEdges = new ArrayList<>();
    for (int index = 1; index < switchCount - isolatedCount; index++) {
      List<Edge> candidates = new ArrayList<>();
      if (index % columnCount > 0) {
        candidates.add(new Edge(index - 1, index));
      }
      if (index >= columnCount) {
        candidates.add(new Edge(index - columnCount, index));
      }
      if (candidates.size() == 2) {
        unusedEdges.add(new Edge(index - columnCount - 1, index));
      }
      edges.add(candidates.remove(random.nextInt(candidates.size())));
      unusedEdges.addAll(candidates);
    }
    Collections.shuffle(unusedEdges, random);
    edges.addAll(unusedEdges.subList(0, linkCount - parallelCount - edges.size()));
    while (edges.size() < linkCount) {
      edges.add(edges.get(random.nextInt(edges.size())));
    }
    return edges;
  }

  /** Returns [longitude, latitude]. Nodes 0 and 1 have identical coordinates. */
  private List<BigDecimal> getPosition(int index) {
    int cell = Math.max(1, index);
    return List.of(
        BigDecimal.valueOf(-9_912_345 + 61_237L * (cell % getColumnCount()), 5),
        BigDecimal.valueOf(3_054_321 + 43_721L * (cell / getColumnCount()), 5));
  }

  private Map<String, Object> createNodeAttributes(int index) {
    int repeatedCount = this == LONG_PATHS ? 116 : this == UNDECLARED_MULTIGRAPH ? 3 : 0;
    Map<String, Object> attributes =
        new TreeMap<>(Map.of("id", index, "Internal", 1, "type", "Core site"));
    attributes.put("label", "Site " + index % (switchCount - repeatedCount));
    if (this == SMALL || index < switchCount - 3) {
      attributes.put("Longitude", getPosition(index).getFirst());
      attributes.put("Latitude", getPosition(index).getLast());
    }
    return attributes;
  }

  private Map<String, Object> createEdgeAttributes(List<Edge> edges, int index) {
    Map<String, Object> attributes =
        new TreeMap<>(Map.of("id", "e" + index, "LinkLabel", " fiber/leased "));
    attributes.put("key", Collections.frequency(edges.subList(0, index), edges.get(index)));
    if ((this == MIXED_SPEEDS && index < 39) || this == UNDECLARED_MULTIGRAPH) {
      BigDecimal speedBps = new BigDecimal(SPEEDS_BPS.get(index % SPEEDS_BPS.size()));
      attributes.put("LinkSpeedRaw", speedBps);
      attributes.put("LinkSpeed", Long.toString(speedBps.longValue() / 1_000_000));
      attributes.put("LinkSpeedUnits", "M");
    }
    return attributes;
  }

  private Map<String, Object> createGraphAttributes() {
    return new TreeMap<>(
        Map.of("label", name(), "Backbone", 1, "Source", "http://example.org/map"));
  }

  private String formatGraphml() {
    Map<String, String> keyIds = new LinkedHashMap<>();
    StringBuilder graph = new StringBuilder(formatData("graph", createGraphAttributes(), keyIds));
    for (int index = 0; index < switchCount; index++) {
      graph.append(
          "<node id=\"%d\">\n%s</node>\n"
              .formatted(index, formatData("node", createNodeAttributes(index), keyIds)));
    }
    List<Edge> edges = createEdges();
    for (int index = 0; index < linkCount; index++) {
      Edge edge = edges.get(index);
      String data = formatData("edge", createEdgeAttributes(edges, index), keyIds);
      graph.append(
          "<edge source=\"%d\" target=\"%d\">\n%s</edge>\n"
              .formatted(edge.source(), edge.target(), data));
    }
    StringBuilder keys = new StringBuilder();
    keyIds.forEach((key, id) -> keys.insert(0, "<key %s id=\"%s\" />\n".formatted(key, id)));
    return """
    <?xml version="1.0" encoding="utf-8"?><graphml xmlns="http://graphml.graphdrawing.org/xmlns"
      xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
      xsi:schemaLocation="http://graphml.graphdrawing.org/xmlns graphml.xsd">
    %s<graph edgedefault="undirected">
    %s</graph>
    </graphml>
    """
        .formatted(keys, graph);
  }

  /**
   * Returns the data elements of {@code attributes}, and adds their declarations to {@code keyIds}.
   */
  private static String formatData(
      String scope, Map<String, Object> attributes, Map<String, String> keyIds) {
    StringBuilder text = new StringBuilder();
    attributes.forEach((name, value) -> {
      String type =
          value instanceof String ? "string" : value instanceof Integer ? "int" : "double";
      String key = "attr.name=\"%s\" attr.type=\"%s\" for=\"%s\"".formatted(name, type, scope);
      keyIds.putIfAbsent(key, "d" + keyIds.size());
      text.append("  <data key=\"%s\">%s</data>\n".formatted(keyIds.get(key), value));
    });
    return text.toString();
  }

  private String formatGml() {
    StringBuilder text = new StringBuilder("graph [\n" + formatPairs(createGraphAttributes()));
    for (int index = 0; index < switchCount; index++) {
      text.append("node [\n%s]\n".formatted(formatPairs(createNodeAttributes(index))));
    }
    List<Edge> edges = createEdges();
    for (int index = 0; index < linkCount; index++) {
      Map<String, Object> attributes = createEdgeAttributes(edges, index);
      attributes.put("source", edges.get(index).source());
      attributes.put("target", edges.get(index).target());
      text.append("edge [\n%s]\n".formatted(formatPairs(attributes)));
    }
    return text + "]\n";
  }

  private static String formatPairs(Map<String, Object> attributes) {
    StringBuilder text = new StringBuilder();
    attributes.forEach((name, value) ->
        text.append(
            "  %s %s\n".formatted(name, value instanceof String ? "\"" + value + "\"" : value)));
    return text.toString();
  }

  private String formatJson() throws IOException {
    List<Object> nodes = new ArrayList<>();
    for (int index = 0; index < switchCount; index++) {
      nodes.add(
          new TreeMap<>(Map.of("id", index, "name", "Site " + index, "pos", getPosition(index))));
    }
    List<Object> edges = new ArrayList<>();
    for (Edge edge : createEdges()) {
      edges.add(
          new TreeMap<>(
              Map.of(
                  "source",
                  edge.source(),
                  "target",
                  edge.target(),
                  "dist",
                  72.4,
                  "ecmp_fwd",
                  Map.of("uni", 1.5))));
    }
    ObjectMapper mapper = new ObjectMapper();
    return """
    {"directed": false, "multigraph": false,
     "graph": {"name": "grid", "demands": {"0": {"1": 3.00}}, "stats": {"nodes": %d, "links": %d}},
     "nodes": %s,
     "edges": %s}
    """
        .formatted(
            switchCount,
            linkCount,
            mapper.writeValueAsString(nodes),
            mapper.writeValueAsString(edges));
  }
}
