package org.netquorum.checker;

import java.util.List;
import org.jgrapht.Graph;
import org.jgrapht.alg.shortestpath.DijkstraShortestPath;
import org.jgrapht.graph.DefaultWeightedEdge;
import org.netquorum.api.Reason;
import org.netquorum.history.History;
import org.netquorum.history.wire.Call;
import org.netquorum.history.wire.Entry;

/** NO_PATH is wrong if links that never failed during the run form a path within the bound. */
final class RefusalCheck {
  /** Each refusal costs one search, so a longer list is sampled. */
  private static final int MAX_SEARCH_COUNT = 200;

  private RefusalCheck() {}

  static List<Finding> check(History history, Outages outages) {
    Finding finding = new Finding("P2 justified NO_PATH", "refusals");
    List<Entry> refusals =
        history.getEntries(Entry.EventCase.CALL).stream()
            .filter(entry -> entry.getCall().getKind() == Call.Kind.RESERVE)
            .filter(entry -> entry.getCall().getReason() == Reason.NO_PATH)
            .toList();
    Graph<Integer, DefaultWeightedEdge> graph =
        history.getNetwork().createDelayGraph(link -> !outages.hasChanges(link));
    int stride = Math.ceilDiv(refusals.size(), MAX_SEARCH_COUNT);
    for (int index = 0; index < refusals.size(); index += stride) {
      Call call = refusals.get(index).getCall();
      finding.addEvidence(1);
      double delayMicros =
          new DijkstraShortestPath<>(graph).getPathWeight(call.getSource(), call.getDestination());
      if (delayMicros <= (double) call.getMaxDelayUs()) {
        finding.addViolation(
            "%s at %d ms: a path of %.0f us was up, and max_delay_us is %d",
            call.getId(),
            (refusals.get(index).getEndUs() - history.getStartMicros()) / 1000,
            delayMicros,
            call.getMaxDelayUs());
      }
    }
    return List.of(finding);
  }
}
