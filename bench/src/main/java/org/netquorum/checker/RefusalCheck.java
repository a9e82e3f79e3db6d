package org.netquorum.checker;

import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import org.jgrapht.Graph;
import org.jgrapht.GraphPath;
import org.jgrapht.alg.shortestpath.BidirectionalDijkstraShortestPath;
import org.jgrapht.graph.MaskSubgraph;
import org.netquorum.api.Reason;
import org.netquorum.history.History;
import org.netquorum.history.NetworkIndex;
import org.netquorum.history.NetworkIndex.LinkEdge;
import org.netquorum.history.wire.Call;
import org.netquorum.history.wire.Entry;

/**
 * NO_PATH is wrong if links that never failed during the run form a path within the bound. A
 * protected reserve needs two, and the check tries only the shortest path with its best partner.
 * NO_CAPACITY is wrong if not even all links form a path.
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
            .toList();
    Graph<Integer, LinkEdge> graph = history.getNetwork().createDelayGraph(includesLink);
    int stride = Math.ceilDiv(refusals.size(), MAX_SEARCH_COUNT);
    for (int index = 0; index < refusals.size(); index += stride) {
      Call call = refusals.get(index).getCall();
      finding.addEvidence(1);
      double delayMicros =
          reason == Reason.NO_PATH && call.getProtected()
              ? findPartnerDelay(history.getNetwork(), graph, call)
              : findDelay(graph, call);
      if ((delayMicros <= (double) call.getMaxDelayUs()) == (reason == Reason.NO_PATH)) {
        finding.addViolation(
            "%s at %d ms: the delay of the best path or partner is %.0f us, and max_delay_us is %d",
            call.getId(),
            (refusals.get(index).getEndUs() - history.getStartMicros()) / 1000,
            delayMicros,
            call.getMaxDelayUs());
      }
    }
    return finding;
  }

  private static double findDelay(Graph<Integer, LinkEdge> graph, Call call) {
    return new BidirectionalDijkstraShortestPath<>(graph)
        .getPathWeight(call.getSource(), call.getDestination());
  }

  /** A partner shares no link, transit switch or risk group with the shortest path. */
  private static double findPartnerDelay(
      NetworkIndex network, Graph<Integer, LinkEdge> graph, Call call) {
    GraphPath<Integer, LinkEdge> path =
        BidirectionalDijkstraShortestPath.findPathBetween(
            graph, call.getSource(), call.getDestination());
    if (path == null || path.getLength() == 0) {
      return Double.POSITIVE_INFINITY;
    }
    Set<Integer> transitSwitches = Set.copyOf(path.getVertexList().subList(1, path.getLength()));
    Set<LinkEdge> links = Set.copyOf(path.getEdgeList());
    Set<String> riskGroups =
        links.stream()
            .flatMap(link -> network.getLink(link.getDirection()).getRiskGroupsList().stream())
            .collect(Collectors.toSet());
    return findDelay(
        new MaskSubgraph<>(
            graph,
            transitSwitches::contains,
            link ->
                links.contains(link)
                    || !Collections.disjoint(
                        riskGroups, network.getLink(link.getDirection()).getRiskGroupsList())),
        call);
  }
}
