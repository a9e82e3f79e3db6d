package org.netquorum.topologyfile;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.Link;
import org.netquorum.config.InvalidFileException;

/** Merges the edges of a file that describe the same link. */
final class EdgeMerger {
  /** An edge with the values that it states; a port is 0 if it states none. */
  static final class Edge {
    final Link.Builder link;
    final Element element;

    /** Of this edge and those that were merged into it. */
    final List<LabelRates> labelRates = new ArrayList<>(0);

    /** Whether {@code link} runs from the element's target to its source. */
    private final boolean isSwapped;

    private boolean lacksReverse;

    Edge(Link.Builder link, Element element, boolean isDirected) {
      this.link = link;
      this.element = element;
      isSwapped = !link.getSource().equals(element.findText(Attribute.SOURCE));
      lacksReverse = isDirected;
      labelRates.addAll(LabelRates.findRates(element));
    }

    /**
     * Returns the stated capacity, else that of a label, else -1. It tells parallel edges apart.
     */
    long findCapacityMbps() {
      return link.hasCapacityMbps()
          ? link.getCapacityMbps()
          : labelRates.stream()
              .flatMap(rates -> Stream.ofNullable(rates.mbps()))
              .min(Long::compare)
              .orElse(-1L);
    }

    /** Returns the ends in the direction that the file states. */
    private Key createKey(List<Long> values) {
      Key key = new Key(Port.getSource(link), Port.getTarget(link), values);
      return isSwapped ? key.reverseEnds() : key;
    }
  }

  private record Key(Port source, Port target, List<Long> values) {
    Key reverseEnds() {
      return new Key(/* source= */ target, /* target= */ source, values);
    }

    Key selectPorts(boolean keepsSourcePort, boolean keepsTargetPort) {
      return new Key(
          keepsSourcePort ? source : new Port(source.switchId(), 0),
          keepsTargetPort ? target : new Port(target.switchId(), 0),
          values);
    }

    boolean hasCompatiblePorts(Key other) {
      return selectPorts(other.source.number() != 0, other.target.number() != 0)
          .equals(other.selectPorts(source.number() != 0, target.number() != 0));
    }
  }

  private final ImportSummary summary;

  EdgeMerger(ImportSummary summary) {
    this.summary = summary;
  }

  /** Returns one edge per link, in file order. */
  List<Edge> mergeEdges(List<Edge> edges, boolean isMultigraph, boolean portsAsWritten)
      throws InvalidFileException {
    // Parallel links need not be listed in the same order in both directions, so edges with equal
    // values are paired first.
    List<Function<Edge, List<Long>>> valueSelectors =
        List.of(
            edge -> List.of(edge.findCapacityMbps(), edge.link.getDelayUs()),
            edge -> List.of(edge.findCapacityMbps()),
            edge -> List.of(edge.link.getDelayUs()),
            _ -> List.of());
    List<Edge> merged = edges;
    for (boolean needsEqualPorts : List.of(true, false)) {
      for (Function<Edge, List<Long>> getValues : valueSelectors) {
        merged =
            pairEdges(
                merged,
                edge ->
                    edge.createKey(getValues.apply(edge))
                        .selectPorts(needsEqualPorts, needsEqualPorts));
      }
    }
    if (!portsAsWritten) {
      refuseCopiedPorts(merged);
    }
    merged.stream()
        .filter(edge -> edge.lacksReverse)
        .forEach(_ -> summary.count("directed edges without a reverse edge, made bidirectional"));
    return isMultigraph ? merged : mergeRepeatedEdges(merged);
  }

  /** NetworkX's to_directed gives both directions the same source_port and target_port. */
  private static void refuseCopiedPorts(List<Edge> edges) throws InvalidFileException {
    Set<List<Port>> unpairedEnds = new HashSet<>();
    for (Edge edge : edges) {
      if (!edge.lacksReverse || edge.element.findText(Attribute.SOURCE_SWITCH) != null) {
        continue;
      }
      Link.Builder link = edge.link;
      if (unpairedEnds.contains(
          List.of(
              new Port(link.getTarget(), link.getSourcePort()),
              new Port(link.getSource(), link.getTargetPort())))) {
        throw LinkImporter.createOrientationException(
            edge.element, link, "the reverse edge has the same source_port and target_port");
      }
      unpairedEnds.add(List.of(Port.getSource(link), Port.getTarget(link)));
    }
  }

  /**
   * Removes and returns the first candidate with no port that contradicts those of {@code edge}.
   */
  private static @Nullable Edge removeReverse(ArrayDeque<Edge> candidates, Edge edge) {
    Key expected = edge.createKey(List.of()).reverseEnds();
    for (Iterator<Edge> iterator = candidates.iterator(); iterator.hasNext(); ) {
      Edge candidate = iterator.next();
      if (expected.hasCompatiblePorts(candidate.createKey(List.of()))) {
        iterator.remove();
        return candidate;
      }
    }
    return null;
  }

  private List<Edge> pairEdges(List<Edge> edges, Function<Edge, Key> createKey) {
    List<Edge> merged = new ArrayList<>(edges.size());
    Map<Key, ArrayDeque<Edge>> unpaired = new HashMap<>();
    for (Edge edge : edges) {
      if (edge.lacksReverse) {
        Key key = createKey.apply(edge);
        ArrayDeque<Edge> candidates = unpaired.get(key.reverseEnds());
        Edge reverse = candidates == null ? null : removeReverse(candidates, edge);
        if (reverse != null) {
          reverse.lacksReverse = false;
          mergeValues(reverse, edge, "pairs of directed edges");
          continue;
        }
        unpaired.computeIfAbsent(key, _ -> new ArrayDeque<>(1)).add(edge);
      }
      merged.add(edge);
    }
    return merged;
  }

  /** Edges that state different ports stay distinct links. */
  private List<Edge> mergeRepeatedEdges(List<Edge> edges) {
    List<Edge> merged = new ArrayList<>(edges.size());
    Map<Set<Port>, Edge> firstEdges = new HashMap<>();
    for (Edge edge : edges) {
      Edge first =
          firstEdges.putIfAbsent(
              Set.of(Port.getSource(edge.link), Port.getTarget(edge.link)), edge);
      if (first == null) {
        merged.add(edge);
      } else {
        mergeValues(first, edge, "repeated edges of a graph that is no multigraph");
      }
    }
    return merged;
  }

  private void mergeValues(Edge edge, Edge otherEdge, String description) {
    edge.labelRates.addAll(otherEdge.labelRates);
    Link.Builder link = edge.link;
    Link.Builder other = otherEdge.link;
    boolean isReversed = !link.getSource().equals(other.getSource());
    if (link.getSourcePort() == 0) {
      link.setSourcePort(isReversed ? other.getTargetPort() : other.getSourcePort());
    }
    if (link.getTargetPort() == 0) {
      link.setTargetPort(isReversed ? other.getSourcePort() : other.getTargetPort());
    }
    if (other.hasCapacityMbps()
        && (!link.hasCapacityMbps() || other.getCapacityMbps() < link.getCapacityMbps())) {
      link.setCapacityMbps(other.getCapacityMbps());
    }
    if (other.hasDelayUs()) {
      link.setDelayUs(Math.max(link.getDelayUs(), other.getDelayUs()));
    }
    other.getRiskGroupsList().stream()
        .filter(name -> !link.getRiskGroupsList().contains(name))
        .forEach(link::addRiskGroups);
    link.addAllClear(other.getClearList());
    summary.count(description + ", merged with the lower capacity and the higher delay");
  }
}
