package org.netquorum.reservation.request;

import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.ApiException;
import org.netquorum.api.ErrorDetails;
import org.netquorum.api.Reason;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.Demand;
import org.netquorum.model.LinkState;
import org.netquorum.reservation.PathPlanner;
import org.netquorum.routing.PairSearch;
import org.netquorum.routing.PathQuery;
import org.netquorum.routing.PathResult.FoundPair;
import org.netquorum.routing.Risk;

/**
 * The {@code NO_PATH} errors of a request that needs a standby path. {@code ends} names its
 * switches.
 */
record PairRefusals(PathPlanner planner, Inventory inventory, Demand demand, String ends) {

  ApiException createPlainError() {
    return createError(
        "all working paths within max_delay_us %d, if any, share a link, transit switch or risk group"
            .formatted(demand.maxDelayMicros()));
  }

  /** Returns null if not even one path connects the ends. */
  @Nullable ApiException explainMissingPair() {
    var unbounded = new PathQuery(demand.source(), demand.destination(), Long.MAX_VALUE, _ -> true);
    int[] shortest = planner.getPathFinder(inventory).findLinks(unbounded, getLinkStates()).links();
    if (shortest == null) {
      return null;
    }
    if (shortest.length == 0) {
      return createError("both ports are on one switch");
    }
    FoundPair pair = createSearch(Long.MAX_VALUE).findPair();
    if (pair == null) {
      Risk risk = createSearch(Long.MAX_VALUE).findCommonRisk(shortest);
      return createError(
          risk == null
              ? "any two usable paths share a transit switch or risk group"
              : "every usable path " + describeRisk(risk));
    }
    // Bisects between a bound that has a pair and one that has none.
    long fittingMicros = inventory.getPathDelayMicros(pair.standbyLinks());
    for (long refusedMicros = demand.maxDelayMicros(); fittingMicros - refusedMicros > 1; ) {
      long testedMicros = (fittingMicros + refusedMicros) / 2;
      pair = createSearch(testedMicros).findPair();
      if (pair == null) {
        refusedMicros = testedMicros;
      } else {
        fittingMicros = inventory.getPathDelayMicros(pair.standbyLinks());
      }
    }
    return fittingMicros <= demand.maxDelayMicros()
        ? createPlainError()
        : createError(
                "the longer path of any pair has at least delay_us %d, above max_delay_us %d"
                    .formatted(fittingMicros, demand.maxDelayMicros()))
            .withDetails(ErrorDetails.newBuilder().setMinDelayUs(fittingMicros).build());
  }

  private PairSearch createSearch(long maxDelayMicros) {
    var query = new PathQuery(demand.source(), demand.destination(), maxDelayMicros, _ -> true);
    return new PairSearch(planner.getPathFinder(inventory), inventory, query, getLinkStates());
  }

  private IntFunction<LinkState> getLinkStates() {
    return planner.getDemandLinks(inventory, demand).getRequestView()::getState;
  }

  private String describeRisk(Risk risk) {
    return switch (risk) {
      case Risk.TransitSwitch(int switchIndex) ->
          "crosses switch \"%s\"".formatted(inventory.getSwitch(switchIndex).id());
      case Risk.DirectLink(int link) ->
          "takes the link on port %s of the source"
              .formatted(Integer.toUnsignedString(inventory.getSourcePort(link)));
      case Risk.Group(String name) -> "has risk group \"%s\"".formatted(name);
    };
  }

  private ApiException createError(String cause) {
    return new ApiException(
        Reason.NO_PATH, "protection STANDBY needs two disjoint paths " + ends + ", but " + cause);
  }
}
