package org.netquorum.bench;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.netquorum.emulator.wire.Trace;
import org.netquorum.emulator.wire.TraceHop;

/** The restoration times that the rate of rule changes alone forces, for the restored paths. */
final class RestorationLowerBound {
  private record Failure(long timeMicros, String switchId) {}

  private record Change(Failure failure, long ruleTimeMicros, long cookie, int label) {}

  private final Set<Change> changes = new HashSet<>();
  private final Object2IntOpenHashMap<Failure> changeCounts = new Object2IntOpenHashMap<>();
  private final Object2IntOpenHashMap<Failure> ingressCounts = new Object2IntOpenHashMap<>();

  /** For each reservation: how many ingress rules its switch had changed, its own included. */
  private final IntArrayList ingressRanks = new IntArrayList();

  /** {@code traces} are those of one restored reservation. */
  void addRestoration(long failureMicros, List<Trace> traces) {
    int rank = 0;
    for (Trace trace : traces) {
      Failure ingress = new Failure(failureMicros, trace.getHops(0).getSwitch());
      if (trace.getHops(0).getRuleTimeUs() > failureMicros) {
        rank = Math.max(rank, ingressCounts.addTo(ingress, 1) + 1);
      }
      for (TraceHop hop : trace.getHopsList()) {
        Failure failure = new Failure(failureMicros, hop.getSwitch());
        int label = hop.getSharedLabelsCount() == 0 ? 0 : hop.getSharedLabelsList().getLast();
        if (hop.getRuleTimeUs() > failureMicros
            && changes.add(new Change(failure, hop.getRuleTimeUs(), hop.getCookie(), label))) {
          changeCounts.addTo(failure, 1);
        }
      }
    }
    ingressRanks.add(rank);
  }

  /** A {@code changesPerSecond} of 0 is unlimited, and adds only the counts. */
  void addToReport(int changesPerSecond, Map<String, Long> report) {
    if (ingressRanks.isEmpty()) {
      return;
    }
    int[] ranks = ingressRanks.intStream().sorted().toArray();
    long changeCount = changeCounts.values().intStream().max().orElse(0);
    report.put("busiest_switch_change_count", changeCount);
    report.put("busiest_ingress_change_count", (long) ranks[ranks.length - 1]);
    if (changesPerSecond > 0) {
      long p99Rank = ranks[Math.ceilDiv(99 * ranks.length, 100) - 1];
      report.put("floor_max_ms", 1000 * changeCount / changesPerSecond);
      report.put("floor_p99_ms", 1000 * p99Rank / changesPerSecond);
    }
  }
}
