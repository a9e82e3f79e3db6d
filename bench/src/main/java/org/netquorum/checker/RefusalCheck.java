package org.netquorum.checker;

import java.util.List;
import java.util.function.IntPredicate;
import org.jgrapht.Graph;
import org.jgrapht.alg.shortestpath.BidirectionalDijkstraShortestPath;
import org.jgrapht.graph.DefaultWeightedEdge;
import org.netquorum.api.Reason;
import org.netquorum.history.History;
import org.netquorum.history.wire.Call;
import org.netquorum.history.wire.Entry;

/**
 * NO_PATH is wrong if links that never failed during the run form a path within the bound. A
 * protected reserve needs two paths, so it is exempt from that. NO_CAPACITY is wrong if not even
 * all links do.
 */
final class RefusalCheck {
  /** Each refusal costs one search, so a longer list is sampled. */
  private static final int MAX_SEARCH_COUNT = 200;

  private RefusalCheck() {}

  static List<Finding> check(History history, Outages outages) {
    return List.of(
        checkRefusals(history, Reason.NO_PATH, link -> !outages.hasChanges(link)),
        checkRefusals(history, Reason.NO_CAPACITY, _ -> true));
  }

  private static Finding checkRefusals(History history, Reason reason, IntPredicate includesLink) {
    Finding finding = new Finding("P2 justified " + reason, "refusals");
    List<Entry> refusals =
        history.getEntries(Entry.EventCase.CALL).stream()
            .filter(entry -> entry.getCall().getKind() == Call.Kind.RESERVE)
            .filter(entry -> entry.getCall().getReason() == reason)
            .filter(entry -> reason == Reason.NO_CAPACITY || !entry.getCall().getProtected())
            .toList();
    Graph<Integer, DefaultWeightedEdge> graph = history.getNetwork().createDelayGraph(includesLink);
    int stride = Math.ceilDiv(refusals.size(), MAX_SEARCH_COUNT);
    for (int index = 0; index < refusals.size(); index += stride) {
      Call call = refusals.get(index).getCall();
      finding.addEvidence(1);
      double delayMicros =
          new BidirectionalDijkstraShortestPath<>(graph)
              .getPathWeight(call.getSource(), call.getDestination());
      if ((delayMicros <= (double) call.getMaxDelayUs()) == (reason == Reason.NO_PATH)) {
        finding.addViolation(
            "%s at %d ms: the minimum delay is %.0f us, and max_delay_us is %d",
            call.getId(),
            (refusals.get(index).getEndUs() - history.getStartMicros()) / 1000,
            delayMicros,
            call.getMaxDelayUs());
      }
    }
    return finding;
  }
}
