package org.netquorum.reservation.request;

import com.google.common.primitives.Ints;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Arrays;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.ApiException;
import org.netquorum.api.BlockingLink;
import org.netquorum.api.ErrorDetails;
import org.netquorum.api.Reason;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.Demand;
import org.netquorum.model.LinkState;
import org.netquorum.model.SwitchState;
import org.netquorum.model.TableKind;
import org.netquorum.reservation.DemandLinks;
import org.netquorum.reservation.PathPlanner;
import org.netquorum.reservation.admission.UnconfirmableBookings;
import org.netquorum.reservation.state.LinkBookings;
import org.netquorum.reservation.state.PathRequirement;
import org.netquorum.reservation.state.ReplicaState;
import org.netquorum.reservation.state.Routes;
import org.netquorum.reservation.state.SwitchShortage;
import org.netquorum.reservation.wire.Route;
import org.netquorum.routing.PathQuery;
import org.netquorum.routing.PathResult;

/**
 * Finds out why a search had no result, and what would have one. It reads the bookings and the view
 * after the refusal, and states only what still holds then. One thread at a time may use it.
 */
final class RefusalAnalysis {
  private static final int MAX_BLOCKING_LINK_COUNT = 16;

  private final PathPlanner planner;
  private final WriteSearch search;
  private final LinkBookings bookings;
  private final Inventory inventory;
  private final Demand demand;
  private final DemandLinks demandLinks;
  private final @Nullable String blockingSwitchId;

  /** What the source or destination lacked at the refusal. */
  private final @Nullable String endpointShortage;

  private final @Nullable String transitShortage;

  /** Whether the figures include the bandwidth of lower priorities. */
  private final boolean countsVictims;

  private final PathPlanner.@Nullable Plan plan;

  /** The results of {@link #readAwaitedLinks}, by directed link. */
  private final Int2LongMap unconfirmableMbpsByLink = new Int2LongOpenHashMap(0);

  private int[] awaitedLinks = {};

  /** {@code plan} is that of the refused attempt. */
  RefusalAnalysis(PathPlanner planner, WriteSearch search, PathPlanner.@Nullable Plan plan) {
    this(planner, search, plan, search.mayPreempt());
  }

  private RefusalAnalysis(
      PathPlanner planner,
      WriteSearch search,
      PathPlanner.@Nullable Plan plan,
      boolean countsVictims) {
    this.plan = plan;
    this.countsVictims = countsVictims;
    this.planner = planner;
    this.search = search;
    blockingSwitchId = plan == null ? null : plan.blockingSwitchId();
    bookings = search.bookings();
    inventory = bookings.getInventory();
    demand = search.demand();
    demandLinks = planner.getDemandLinks(inventory, demand);
    SwitchShortage shortage = findEndpointShortage(search.bandwidthMbps());
    endpointShortage = shortage == null ? null : shortage.describe(bookings);
    transitShortage = findTransitShortage(plan);
  }

  private @Nullable SwitchShortage findEndpointShortage(long bandwidthMbps) {
    PathRequirement path = getRequirement(bandwidthMbps);
    return SwitchShortage.findForRequest(
        bookings, path, search.resize(), link -> hasBandwidth(link, path));
  }

  private boolean hasBandwidth(int link, PathRequirement path) {
    return countsVictims
        ? hasAttainableBandwidth(link, path)
            && (!path.isBidirectional() || hasAttainableBandwidth(link ^ 1, path))
        : bookings.hasCapacity(link, path);
  }

  private boolean hasAttainableBandwidth(int link, PathRequirement path) {
    return bookings.getAttainableMbps(link, path.stored(), path.getPriority() + 1)
            - unconfirmableMbpsByLink.get(link)
        >= path.bandwidthMbps();
  }

  private boolean canAddPath(int link, PathRequirement path) {
    return hasBandwidth(link, path) && bookings.hasLabelAndRule(link, path);
  }

  /** Describes a full switch on a path of {@code plan} that has the bandwidth. */
  private @Nullable String findTransitShortage(PathPlanner.@Nullable Plan plan) {
    if (plan == null) {
      return null;
    }
    int[] links =
        switch (plan.result()) {
          case PathResult.NoCapacity _ -> plan.wideLinks();
          case PathResult.Found(int[] pathLinks) -> pathLinks;
          case PathResult.FoundPair(int[] primary, int[] standby) -> Ints.concat(primary, standby);
          default -> new int[0];
        };
    return findTransitShortage(links, search.bandwidthMbps());
  }

  private @Nullable String findTransitShortage(int[] links, long bandwidthMbps) {
    PathRequirement path = getRequirement(bandwidthMbps);
    return Arrays.stream(links)
        .filter(link -> hasBandwidth(link, path))
        .filter(link -> !bookings.hasFreeTransitRule(link, path))
        .mapToObj(link ->
            new SwitchShortage.Table(
                    inventory.getTarget(link), TableKind.RULES, /* endsWithConfirmations= */ false)
                .describe(bookings))
        .findFirst()
        .orElse(null);
  }

  /** Returns the error without a search, and so without figures. */
  ApiException createPlainError(Reason reason) {
    if (reason == Reason.NO_CAPACITY) {
      return new ApiException(reason, describeMissingCapacity(transitShortage));
    }
    String cause = findEndpointCause();
    if (cause == null && needsStandby()) {
      return new PairRefusals(planner, inventory, demand, describeEnds()).createPlainError();
    }
    return createNoPathError(
        cause == null
            ? "working links do not connect them, or exceed max_delay_us " + demand.maxDelayMicros()
            : cause);
  }

  /**
   * {@code reason} is {@code NO_PATH} or {@code NO_CAPACITY}. Returns null if it must be repeated
   * after {@link #readAwaitedLinks}.
   */
  @Nullable ApiException createExplainedError(Reason reason) {
    return reason == Reason.NO_PATH ? explainMissingPath() : explainMissingCapacity();
  }

  /** Returns whether the figures have awaited the records of a link. State thread only. */
  boolean readAwaitedLinks(ReplicaState state) {
    int[] links = awaitedLinks;
    awaitedLinks = new int[0];
    for (int link : links) {
      unconfirmableMbpsByLink.put(
          link,
          UnconfirmableBookings.sumMbps(
              state, planner.getSwitchStates(), link, search.getRequirement()));
    }
    return links.length > 0;
  }

  /** Returns the unread directions of {@code links} whose victims may be unable to confirm. */
  private int[] findAwaitedLinks(int[] links, long bandwidthMbps) {
    PathRequirement path = search.getRequirement();
    int[] unread =
        Arrays.stream(links)
            .flatMap(
                link -> path.isBidirectional() ? IntStream.of(link, link ^ 1) : IntStream.of(link))
            .filter(link ->
                !unconfirmableMbpsByLink.containsKey(link)
                    && !bookings.hasCapacity(link, bandwidthMbps, path.heldPaths()))
            .toArray();
    return unread.length == 0
            || IntStream.range(0, inventory.getSwitchCount())
                .allMatch(index ->
                    inventory.isSwitchRemoved(index)
                        || UnconfirmableBookings.isResponsive(planner.getSwitchStates(), index))
        ? new int[0]
        : unread;
  }

  private ApiException explainMissingPath() {
    if (findEndpointCause() != null) {
      return createPlainError(Reason.NO_PATH);
    }
    ApiException pairError =
        needsStandby()
            ? new PairRefusals(planner, inventory, demand, describeEnds()).explainMissingPair()
            : null;
    if (pairError != null) {
      return pairError;
    }
    int[] working =
        findLinks(
            Long.MAX_VALUE,
            _ -> true,
            link -> demandLinks.isRestricted(link) ? LinkState.DOWN : planner.getLinkState(link));
    int[] shortest = findLinks(Long.MAX_VALUE, _ -> true, _ -> LinkState.UP);
    if (shortest == null) {
      return createNoPathError("no links of the inventory connect them");
    }
    String downLink = describeDownLink(shortest);
    if (working == null) {
      return downLink == null
          ? createPlainError(Reason.NO_PATH)
          : createNoPathError("no links that are known to be up connect them; " + downLink);
    }
    long delayMicros = inventory.getPathDelayMicros(working);
    if (delayMicros <= demand.maxDelayMicros()) {
      return createPlainError(Reason.NO_PATH);
    }
    String cause =
        "the shortest working path has delay_us %d, above max_delay_us %d"
            .formatted(delayMicros, demand.maxDelayMicros());
    if (downLink != null && inventory.getPathDelayMicros(shortest) <= demand.maxDelayMicros()) {
      cause += ", because " + downLink;
    }
    return createNoPathError(cause)
        .withDetails(ErrorDetails.newBuilder().setMinDelayUs(delayMicros).build());
  }

  private @Nullable String findEndpointCause() {
    String cause = findEndpointCause("source", demand.source());
    return cause == null ? findEndpointCause("destination", demand.destination()) : cause;
  }

  private @Nullable String findEndpointCause(String role, int switchIndex) {
    int[] links = inventory.getOutgoingLinks(switchIndex);
    if (links.length == 0) {
      return "the " + role + " has no link in the inventory";
    }
    if (!Arrays.stream(links).allMatch(link -> planner.getLinkState(link) == LinkState.DOWN)) {
      return null;
    }
    return planner.getSwitchStates().getSwitchState(switchIndex) == SwitchState.UNREACHABLE
        ? "the " + role + " is unreachable, and all its links are down"
        : "all links of the " + role + " are down";
  }

  private @Nullable String describeDownLink(int[] links) {
    return Arrays.stream(links)
        .mapToObj(link ->
            switch (planner.getLinkState(link)) {
              case DOWN -> describeLink(link) + " is down";
              case SUSPECT -> describeLink(link) + " loses its probes";
              default ->
                  demandLinks.isRestricted(link)
                      ? describeLink(link) + " " + demandLinks.describeRestriction(link)
                      : "";
            })
        .filter(text -> !text.isEmpty())
        .findFirst()
        .orElse(null);
  }

  private @Nullable ApiException explainMissingCapacity() {
    // Bisects between a bandwidth that fits and one that does not.
    int[] widest = null;
    long fittingMbps = 0;
    for (long refusedMbps = search.bandwidthMbps() + 1; refusedMbps - fittingMbps > 1; ) {
      long testedMbps = (fittingMbps + refusedMbps) / 2;
      int[] links = findEndpointShortage(testedMbps) == null ? findBestLinks(testedMbps) : null;
      if (links != null) {
        widest = links;
        fittingMbps = testedMbps;
      } else {
        refusedMbps = testedMbps;
      }
    }
    if (countsVictims && widest != null) {
      awaitedLinks = findAwaitedLinks(widest, fittingMbps);
      if (awaitedLinks.length > 0) {
        return null;
      }
    }
    if (fittingMbps == search.bandwidthMbps() && countsVictims) {
      // Admission could not use some victims, which the bookings do not show.
      return new RefusalAnalysis(planner, search, plan, /* countsVictims= */ false)
          .explainMissingCapacity();
    }
    if (fittingMbps == search.bandwidthMbps()) {
      // A retry gets its stored refusal, also after the cause has ended.
      return blockingSwitchId == null && endpointShortage == null && transitShortage == null
          ? new ApiException(
              Reason.NO_CAPACITY,
              "bandwidth_mbps %d %s did not fit when the request was decided, but fits now; send a new request"
                  .formatted(fittingMbps, describeEnds()))
          : createPlainError(Reason.NO_CAPACITY);
    }
    ErrorDetails.Builder details = ErrorDetails.newBuilder().setMaxBandwidthMbps(fittingMbps);
    IntSet blockingLinks = findBlockingLinks(widest);
    blockingLinks.forEach(link ->
        details.addBlockingLinks(encodeLink(selectFullDirection(link, search.bandwidthMbps()))));
    int[] widePath = findWidePath(search.bandwidthMbps());
    String transitShortageCause =
        widePath == null ? null : findTransitShortage(widePath, search.bandwidthMbps());
    String message = describeMissingCapacity(transitShortageCause);
    return new ApiException(
            Reason.NO_CAPACITY,
            "%s; at most %d Mbit/s fit%s"
                .formatted(message, fittingMbps, describeLimit(fittingMbps + 1, widest, message)))
        .withDetails(details.build());
  }

  /**
   * Returns the links of the path or the pair that a request for {@code bandwidthMbps} would get,
   * or null.
   */
  private int @Nullable [] findBestLinks(long bandwidthMbps) {
    PathRequirement path = getRequirement(bandwidthMbps);
    if (countsVictims) {
      Route route =
          planner.findFreshRoute(
              bookings, path, link -> canAddPath(link, path), /* isRestoration= */ false);
      return route == null ? null : Routes.getAllLinks(route);
    }
    return switch (planner.findBestPath(bookings, path)) {
      case PathResult.Found(int[] links) -> links;
      case PathResult.FoundPair(int[] links, int[] standbyLinks) ->
          Ints.concat(links, standbyLinks);
      default -> null;
    };
  }

  boolean needsStandby() {
    return search.getRequirement().needsStandby();
  }

  /**
   * Returns a clause with what refuses {@code refusedMbps}, which may differ from what refuses the
   * request. It is empty if {@code message} names that cause.
   */
  private String describeLimit(long refusedMbps, int @Nullable [] widest, String message) {
    SwitchShortage atEndpoint = findEndpointShortage(refusedMbps);
    if (atEndpoint != null) {
      return describeFurtherCause(atEndpoint.describe(bookings), message);
    }
    int[] widePath = findWidePath(refusedMbps);
    if (widePath != null) {
      String cause = findTransitShortage(widePath, refusedMbps);
      if (cause != null) {
        return describeFurtherCause(cause, message);
      }
      String avoidedId = planner.findBlockingSwitch(bookings, getRequirement(refusedMbps));
      if (avoidedId != null) {
        return avoidedId.equals(blockingSwitchId) && endpointShortage == null
            ? ""
            : ", since switch \"%s\" cannot install rules".formatted(avoidedId);
      }
    }
    int[] path = widest == null ? findPathAvoiding(IntSet.of()) : widest;
    return Arrays.stream(path == null ? new int[0] : path)
        .filter(link -> !hasBandwidth(link, getRequirement(refusedMbps)))
        .mapToObj(link -> ", limited by " + describeLink(selectFullDirection(link, refusedMbps)))
        .findFirst()
        .orElse("");
  }

  private PathRequirement getRequirement(long bandwidthMbps) {
    return search.getRequirement().withBandwidth(bandwidthMbps);
  }

  /** Returns the reverse of the forward {@code link} if only that direction lacks the bandwidth. */
  private int selectFullDirection(int link, long bandwidthMbps) {
    PathRequirement path = getRequirement(bandwidthMbps);
    boolean fitsForward =
        countsVictims
            ? hasAttainableBandwidth(link, path)
            : bookings.hasCapacity(link, bandwidthMbps, path.heldPaths());
    return fitsForward && !hasBandwidth(link, path) ? link ^ 1 : link;
  }

  private static String describeFurtherCause(String cause, String message) {
    return message.contains(cause) ? "" : ", since " + cause;
  }

  /** Returns a path that may work and has {@code bandwidthMbps}, whatever its tables hold. */
  private int @Nullable [] findWidePath(long bandwidthMbps) {
    PathRequirement path = getRequirement(bandwidthMbps);
    return findRequiredLinks(
        link -> hasBandwidth(link, path),
        link -> demandLinks.isRestricted(link) ? LinkState.DOWN : planner.getOptimisticState(link));
  }

  /**
   * Returns the full links of the {@code widest} path, and then those of the shortest paths that
   * avoid all links so far. Unless the result has the maximum size, every path crosses one of them.
   */
  private IntSet findBlockingLinks(int @Nullable [] widest) {
    IntSet blockingLinks = new IntLinkedOpenHashSet();
    int[] path = widest == null ? findPathAvoiding(blockingLinks) : widest;
    while (path != null) {
      int previousCount = blockingLinks.size();
      Arrays.stream(path)
          .filter(link -> !canAddPath(link, search.getRequirement()))
          .limit(MAX_BLOCKING_LINK_COUNT - previousCount)
          .forEach(blockingLinks::add);
      path = blockingLinks.size() == previousCount ? null : findPathAvoiding(blockingLinks);
    }
    return blockingLinks;
  }

  /**
   * Returns the links of one path within the delay bound, or of a pair if the request needs one.
   */
  private int @Nullable [] findRequiredLinks(
      IntPredicate isAllowed, IntFunction<LinkState> states) {
    if (!needsStandby()) {
      return findLinks(demand.maxDelayMicros(), isAllowed, states);
    }
    PathResult.FoundPair pair =
        planner.getStandbyPlanner().createSearch(inventory, demand, isAllowed, states).findPair();
    return pair == null ? null : Ints.concat(pair.links(), pair.standbyLinks());
  }

  private int @Nullable [] findPathAvoiding(IntSet links) {
    return findRequiredLinks(
        link -> !links.contains(link) && !demandLinks.isRestricted(link), planner::getLinkState);
  }

  private int @Nullable [] findLinks(
      long maxDelayMicros, IntPredicate isAllowed, IntFunction<LinkState> states) {
    var query = new PathQuery(demand.source(), demand.destination(), maxDelayMicros, isAllowed);
    return planner.getPathFinder(inventory).findLinks(query, states).links();
  }

  private BlockingLink encodeLink(int link) {
    return BlockingLink.newBuilder()
        .setSource(getSwitchId(inventory.getSource(link)))
        .setTarget(getSwitchId(inventory.getTarget(link)))
        .setSourcePort(inventory.getSourcePort(link))
        .setTargetPort(inventory.getTargetPort(link))
        .setFreeMbps(bookings.getFreeMbps(link))
        .build();
  }

  private ApiException createNoPathError(String cause) {
    return new ApiException(Reason.NO_PATH, "there is no path " + describeEnds() + ": " + cause);
  }

  private String describeMissingCapacity(@Nullable String transitShortageCause) {
    if (endpointShortage != null) {
      return "bandwidth_mbps %d %s does not fit: %s"
          .formatted(search.bandwidthMbps(), describeEnds(), endpointShortage);
    }
    return "bandwidth_mbps %d fits on no %s %s within max_delay_us %d%s%s"
        .formatted(
            search.bandwidthMbps(),
            needsStandby() ? "pair of disjoint paths" : "path",
            describeEnds(),
            demand.maxDelayMicros(),
            blockingSwitchId == null
                ? ""
                : ", except through switch \"%s\", which cannot install rules; see \"netquorum status\""
                    .formatted(blockingSwitchId),
            transitShortageCause == null ? "" : ": " + transitShortageCause);
  }

  private String describeEnds() {
    return "from \"%s\" to \"%s\""
        .formatted(getSwitchId(demand.source()), getSwitchId(demand.destination()));
  }

  private String describeLink(int link) {
    return "the link from \"%s\" port %s to \"%s\""
        .formatted(
            getSwitchId(inventory.getSource(link)),
            Integer.toUnsignedString(inventory.getSourcePort(link)),
            getSwitchId(inventory.getTarget(link)));
  }

  private String getSwitchId(int switchIndex) {
    return inventory.getSwitch(switchIndex).id();
  }
}
