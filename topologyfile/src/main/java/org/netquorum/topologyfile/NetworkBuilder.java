package org.netquorum.topologyfile;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.netquorum.api.Link;
import org.netquorum.api.Node;
import org.netquorum.api.Topology;

/** Collects generated switches and links, and assigns ids, dpids, ports and delays. */
final class NetworkBuilder {
  /** A generated switch at a position in kilometers from its region's center. */
  record Site(int index, double x, double y) {
    double computeKilometers(Site other) {
      return Math.sqrt((x - other.x) * (x - other.x) + (y - other.y) * (y - other.y));
    }
  }

  private record Span(Site source, Site target, long capacityMbps, long delayMicros) {}

  private static final int FORWARDING_DELAY_MICROS = 20;

  private final Random random;
  private final List<Node> nodes = new ArrayList<>();
  private final Map<String, String> roles = new LinkedHashMap<>();
  private final Map<String, Integer> countByPrefix = new HashMap<>();
  private final List<Span> spans = new ArrayList<>();
  private final List<Integer> optionalSpans = new ArrayList<>();

  NetworkBuilder(Random random) {
    this.random = random;
  }

  /** Returns a position within {@code radiusKilometers} of {@code center}, without a switch. */
  Site pickPosition(Site center, double radiusKilometers) {
    return new Site(
        -1,
        center.x() + random.nextDouble(-radiusKilometers, radiusKilometers),
        center.y() + random.nextDouble(-radiusKilometers, radiusKilometers));
  }

  List<Site> addSwitches(
      String region, String role, int count, Site center, double radiusKilometers) {
    List<Site> sites = new ArrayList<>();
    String prefix = region + "-" + role + "-";
    for (int index = 0; index < count; index++) {
      String id = prefix + countByPrefix.merge(prefix, 1, Integer::sum);
      Site position = pickPosition(center, radiusKilometers);
      sites.add(new Site(nodes.size(), position.x(), position.y()));
      nodes.add(Node.newBuilder().setId(id).setDpid(nodes.size() + 1L).setRegion(region).build());
      roles.put(id, role);
    }
    return sites;
  }

  /** Adds a link inside a region, on a fiber route up to 30% longer than the straight line. */
  void addLink(Site source, Site target, long capacityMbps) {
    addLink(
        source, target, capacityMbps, source.computeKilometers(target) * random.nextDouble(1, 1.3));
  }

  void addLink(Site source, Site target, long capacityMbps, double fiberKilometers) {
    long delayMicros =
        FORWARDING_DELAY_MICROS + Math.round(fiberKilometers * Coordinates.MICROS_PER_KILOMETER);
    spans.add(new Span(source, target, capacityMbps, delayMicros));
  }

  /** Marks the last link as one that {@link #build} may omit without disconnecting a switch. */
  void markLastLinkOptional() {
    optionalSpans.add(spans.size() - 1);
  }

  /** Omits random optional links until at most {@code linkCount} remain, or none is optional. */
  TopologyFile build(long linkCount) {
    Collections.shuffle(optionalSpans, random);
    Set<Integer> omitted =
        Set.copyOf(
            optionalSpans.subList(
                0, Math.clamp(spans.size() - linkCount, 0, optionalSpans.size())));
    Topology.Builder builder = Topology.newBuilder().addAllNodes(nodes);
    int[] portCounts = new int[nodes.size()];
    for (int index = 0; index < spans.size(); index++) {
      Span span = spans.get(index);
      if (!omitted.contains(index)) {
        builder.addLinks(
            Link.newBuilder()
                .setSource(nodes.get(span.source().index()).getId())
                .setTarget(nodes.get(span.target().index()).getId())
                .setSourcePort(++portCounts[span.source().index()])
                .setTargetPort(++portCounts[span.target().index()])
                .setCapacityMbps(span.capacityMbps())
                .setDelayUs(span.delayMicros()));
      }
    }
    Topology topology = builder.build();
    return new TopologyFile(
        topology, roles, Map.of(), List.of(TopologyFile.describeSize(topology)));
  }
}
