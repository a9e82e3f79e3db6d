package org.netquorum.topologyfile;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.netquorum.api.Link;

/** Merges the edges of a file that describe the same link. */
final class EdgeMerger {
  /** An edge with the values that it states; a port is 0 if it states none. */
  static final class Edge {
    final Link.Builder link;
    final Element element;
    private boolean lacksReverse;

    Edge(Link.Builder link, Element element, boolean isDirected) {
      this.link = link;
      this.element = element;
      lacksReverse = isDirected;
    }
  }

  private record Key(Port source, Port target, List<Long> values) {}

  private final ImportSummary summary;

  EdgeMerger(ImportSummary summary) {
    this.summary = summary;
  }

  /** Returns one edge per link, in file order. */
  List<Edge> mergeEdges(List<Edge> edges, boolean isMultigraph) {
    // Parallel links need not be listed in the same order in both directions, so edges with equal
    // values are paired first.
    List<Edge> merged =
        pairEdges(edges, link -> List.of(link.getCapacityMbps(), link.getDelayUs()));
    merged = pairEdges(merged, link -> List.of(link.getCapacityMbps()));
    merged = pairEdges(merged, link -> List.of(link.getDelayUs()));
    merged = pairEdges(merged, _ -> List.of());
    merged.stream()
        .filter(edge -> edge.lacksReverse)
        .forEach(_ -> summary.count("directed edges without a reverse edge, made bidirectional"));
    return isMultigraph ? merged : mergeRepeatedEdges(merged);
  }

  private List<Edge> pairEdges(List<Edge> edges, Function<Link.Builder, List<Long>> getValues) {
    List<Edge> merged = new ArrayList<>(edges.size());
    Map<Key, ArrayDeque<Edge>> unpaired = new HashMap<>();
    for (Edge edge : edges) {
      if (edge.lacksReverse) {
        Key key =
            new Key(
                Port.getSource(edge.link), Port.getTarget(edge.link), getValues.apply(edge.link));
        ArrayDeque<Edge> candidates =
            unpaired.get(
                new Key(/* source= */ key.target(), /* target= */ key.source(), key.values()));
        Edge reverse = candidates == null ? null : candidates.poll();
        if (reverse != null) {
          reverse.lacksReverse = false;
          mergeValues(reverse.link, edge.link, "pairs of directed edges");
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
        mergeValues(first.link, edge.link, "repeated edges of a graph that is no multigraph");
      }
    }
    return merged;
  }

  private void mergeValues(Link.Builder link, Link.Builder other, String description) {
    if (other.hasCapacityMbps()
        && (!link.hasCapacityMbps() || other.getCapacityMbps() < link.getCapacityMbps())) {
      link.setCapacityMbps(other.getCapacityMbps());
    }
    if (other.hasDelayUs()) {
      link.setDelayUs(Math.max(link.getDelayUs(), other.getDelayUs()));
    }
    summary.count(description + ", merged with the lower capacity and the higher delay");
  }
}
