package org.netquorum.local;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.Node;
import org.netquorum.api.Topology;
import org.netquorum.emulator.WanFile;

/**
 * The regions of a local cluster's controllers, and the delays between them.
 *
 * @param delays indexed by the names in {@code regions}; null without a WAN file
 * @param notes one line for each region that the WAN file does not list
 */
record RegionPlan(List<String> regions, @Nullable WanFile delays, List<String> notes) {
  /**
   * Uses the regions of the topology. One that the WAN file does not list takes the delays of a WAN
   * region that the topology does not use. A topology that is a single unlisted region gets
   * controllers in all WAN regions.
   */
  static RegionPlan create(Topology topology, @Nullable WanFile wan) {
    List<String> regions =
        topology.getNodesList().stream().map(Node::getRegion).distinct().toList();
    if (wan == null) {
      return new RegionPlan(regions, null, List.of());
    }
    if (regions.size() == 1 && !wan.regions().containsAll(regions)) {
      return new RegionPlan(
          wan.regions(),
          wan,
          List.of("region " + regions.getFirst() + " is spread over all WAN regions"));
    }
    List<String> candidates =
        wan.regions().stream().sorted(Comparator.comparing(regions::contains)).toList();
    List<String> notes = new ArrayList<>();
    int[] wanIndexes = new int[regions.size()];
    for (int index = 0; index < regions.size(); index++) {
      String region = regions.get(index);
      if (!wan.regions().contains(region)) {
        region = candidates.get(notes.size() % candidates.size());
        notes.add("region " + regions.get(index) + " has the delays of WAN region " + region);
      }
      wanIndexes[index] = wan.regions().indexOf(region);
    }
    double[][] roundTripMs =
        Arrays.stream(wanIndexes)
            .mapToObj(row ->
                Arrays.stream(wanIndexes)
                    .mapToDouble(column -> wan.roundTripMs()[row][column])
                    .toArray())
            .toArray(double[][]::new);
    return new RegionPlan(regions, new WanFile(regions, roundTripMs), notes);
  }
}
