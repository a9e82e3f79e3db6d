package org.netquorum.reservation.admission;

import com.google.common.primitives.Ints;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.DecisionCause;
import org.netquorum.model.Demand;
import org.netquorum.model.DemandEdit;
import org.netquorum.model.NestedPrefixSupport;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.SwitchState;
import org.netquorum.model.SwitchStateTable;
import org.netquorum.reservation.state.BlockWriter;
import org.netquorum.reservation.state.LinkBookings;
import org.netquorum.reservation.state.Outcome;
import org.netquorum.reservation.state.PathRequirement;
import org.netquorum.reservation.state.RemovedLinkPorts;
import org.netquorum.reservation.state.ReplicaState;
import org.netquorum.reservation.state.ReservationKeys;
import org.netquorum.reservation.state.Resize;
import org.netquorum.reservation.state.Routes;
import org.netquorum.reservation.state.StateSize;
import org.netquorum.reservation.state.SwitchShortage;
import org.netquorum.reservation.state.WireValues;
import org.netquorum.reservation.wire.Refusal;
import org.netquorum.reservation.wire.Request;
import org.netquorum.reservation.wire.Route;
import org.netquorum.routing.PathResult;
import org.netquorum.runtime.ConnectionFences;

/**
 * Decides the attempts of reserves, resizes and releases. A request takes effect at most once. An
 * attempt is rejected if its caller may have stopped waiting before another write of the id began
 * (journal/abandoned-writes.md).
 */
final class RequestRules {
  /** The id key of a history entry that raises no fence. */
  private static final long NO_ID_KEY = 0;

  private final DecisionLog log;
  private final ReplicaState state;
  private final PathRules pathRules;
  private final TenantRules tenantRules;
  private final PathSearchQueue searches;
  private final Preemptor preemptor;
  private final SupersededRetries supersededRetries;
  private final ConnectionFences<Long> idFences;
  private final RemovalHolds removalHolds;
  private final LostTrafficTracker lostTraffic;
  private final LostTrafficLimiter limiter;
  private final RefusalDeferrals refusalDeferrals;
  private final UnconfirmedResizes unconfirmedResizes;
  private final RequestMemoryRules memoryRules;
  private final SwitchStateTable switchStates;

  RequestRules(
      DecisionLog log,
      PathSearchQueue searches,
      Preemptor preemptor,
      SupersededRetries supersededRetries,
      ConnectionFences<Long> idFences,
      RemovalHolds removalHolds,
      LostTrafficTracker lostTraffic,
      LostTrafficLimiter limiter,
      RefusalDeferrals refusalDeferrals,
      UnconfirmedResizes unconfirmedResizes,
      RequestMemoryRules memoryRules,
      SwitchStateTable switchStates) {
    this.memoryRules = memoryRules;
    this.unconfirmedResizes = unconfirmedResizes;
    this.log = log;
    this.searches = searches;
    this.preemptor = preemptor;
    this.idFences = idFences;
    this.removalHolds = removalHolds;
    this.lostTraffic = lostTraffic;
    this.limiter = limiter;
    this.supersededRetries = supersededRetries;
    this.refusalDeferrals = refusalDeferrals;
    this.switchStates = switchStates;
    state = log.getState();
    tenantRules = new TenantRules(state);
    pathRules = new PathRules(log, searches.getPathSearch()::getVerifiedMtuBytes);
  }

  /**
   * Makes the one decision of {@code pending}, or arranges that this method is called again.
   *
   * @param request that of the proposal, possibly with the result of a later search
   */
  void decideRequest(PendingProposal pending, Request request) {
    if (!pending.checkToken()) {
      return;
    }
    long idKey = ReservationKeys.hashId(request.getId());
    Outcome outcome;
    if (tenantRules.isForeignId(request, idKey)) {
      // Not even the outcome of an earlier request of that id is the caller's to know.
      outcome = Outcome.FOREIGN_ID;
      if (state.findOutcome(computeAttemptKey(request)) == null) {
        writeHistory(pending, request, outcome, idKey, /* fenceSequence= */ 0);
      }
    } else {
      outcome =
          request.getDryRun() ? decideDryRun(pending, request) : findEarlierOutcome(request, idKey);
    }
    if (outcome == null && request.getDryRun()) {
      return;
    }
    if (outcome == null) {
      if (request.getKind() != Request.Kind.RELEASE && preemptor.isInvolved(request.getId())) {
        pending.reportDeferral();
        preemptor.deferTask(request.getId(), () -> restartRequest(pending, request));
        return;
      }
      boolean isBehindOthers = supersededRetries.isBehindOthers(request);
      if (isBehindOthers
          && supersededRetries.tryDefer(
              request, state.getLastSequence() + 1, () -> restartRequest(pending, request))) {
        pending.reportDeferral();
        return;
      }
      ReservationRecord record = state.findRecord(request.getId());
      if (!removalHolds.isEmpty()
          && (record != null || request.hasDemand())
          && removalHolds.tryDefer(
              record == null ? WireValues.decodeDemand(request.getDemand()) : record.demand(),
              request.getCandidatesList(),
              () -> restartRequest(pending, request))) {
        pending.reportDeferral();
        return;
      }
      long fenceSequence = state.getFenceSequence(idKey);
      boolean isSuperseded =
          request.getCheckedSequence()
              < idFences.getFence(idKey, fenceSequence, pending.getConnectionOrder());
      outcome =
          isBehindOthers ? Outcome.SUPERSEDED : writeChange(pending, request, record, isSuperseded);
      // Searches and deferrals concern the values after an edit.
      Resize resize =
          record != null && request.getKind() == Request.Kind.RESIZE && outcome != Outcome.APPLIED
              ? createResize(request, record)
              : null;
      if (outcome == Outcome.CONFLICT && trySearch(pending, request, resize)) {
        return;
      }
      if (outcome == Outcome.RELEASE_UNCONFIRMED && tryAvoidLostTraffic(pending, request, resize)) {
        return;
      }
      if (outcome == Outcome.NO_CAPACITY && request.hasRefusal() && !isSuperseded) {
        outcome = preemptVictims(pending, request, resize);
      }
      outcome = checkRefusal(pending, request, resize, outcome);
      if (outcome == null) {
        return;
      }
      writeHistory(pending, request, outcome, idKey, fenceSequence);
      supersededRetries.recordOutcome(request, outcome, log.getWriter().getSequence());
    }
    log.addKey(idKey);
    log.getWriter()
        .addRequestResult(
            pending.origin.id(),
            ReservationKeys.qualifyKey(request.getRequestId(), idKey),
            request.getAttempt(),
            request.getCheckedSequence(),
            outcome);
    log.endDecision(DecisionCause.REQUEST, pending);
  }

  /**
   * Returns the outcome that the reserve would have, or null if it is deferred. It neither passes
   * nor raises a fence, and leaves no history.
   */
  private @Nullable Outcome decideDryRun(PendingProposal pending, Request request) {
    ReservationRecord record = state.findRecord(request.getId());
    Outcome outcome = writeChange(pending, request, record, /* isSuperseded= */ false);
    if (outcome == Outcome.RELEASE_UNCONFIRMED
        && tryAvoidLostTraffic(pending, request, /* resize= */ null)) {
      return null;
    }
    if (outcome == Outcome.APPLIED && record == null && !hasFreeBandwidth(request)) {
      outcome = preemptVictims(pending, request, /* resize= */ null);
    }
    return checkRefusal(pending, request, /* resize= */ null, outcome);
  }

  /** Returns whether {@code routes} need bandwidth that {@link LostTraffic} may use. */
  private boolean meetsLostTraffic(Request request, @Nullable Resize resize, List<Route> routes) {
    LostTraffic traffic = lostTraffic.findLostTraffic();
    if (traffic == null || routes.isEmpty()) {
      return false;
    }
    PathRequirement path = createRequirement(request, resize);
    return traffic.blocksAnyRoute(routes, path) || lostTraffic.blocksEgressPort(traffic, path);
  }

  /**
   * Searches for another route, or waits for lower limits and for switches that are about to be
   * listed. Returns false if the request must be refused.
   */
  private boolean tryAvoidLostTraffic(
      PendingProposal pending, Request request, @Nullable Resize resize) {
    LostTraffic traffic = lostTraffic.findLostTraffic();
    PathRequirement path = createRequirement(request, resize);
    if (resize != null && resize.keepsPath(state.getBookings())) {
      limiter.addDemand(
          resize.record().listCurrentPaths().stream()
              .flatMapToInt(kept -> Arrays.stream(kept.links()))
              .toArray(),
          path);
    } else if (traffic != null
        && (request.getCandidatesCount() == 0
            || traffic.blocksAnyRoute(request.getCandidatesList(), path))
        && searches.<Route>trySearch(
            pending,
            search -> traffic.findRoute(search, path),
            route -> decideRequest(pending, replaceSearch(request, route).build()),
            () -> decideRequest(pending, request))) {
      return true;
    } else if (request.getDryRun()) {
      if (!pending.assumesTrafficLimits
          && request.getCandidatesCount() > 0
          && request.getCandidatesList().stream()
              .allMatch(route -> limiter.fitsAfterLimits(Routes.getAllLinks(route), path))) {
        pending.assumesTrafficLimits = true;
        decideRequest(pending, request);
        return true;
      }
    } else {
      request
          .getCandidatesList()
          .forEach(route -> limiter.addDemand(Routes.getAllLinks(route), path));
    }
    return refusalDeferrals.tryDeferUntilTimeout(pending, () -> restartRequest(pending, request));
  }

  private boolean hasFreeBandwidth(Request dryRun) {
    PathRequirement path = createRequirement(dryRun, /* resize= */ null);
    return Arrays.stream(Routes.getAllLinks(dryRun.getCandidates(0)))
        .allMatch(link -> state.getBookings().hasCapacity(link, path));
  }

  /** Returns the outcome to log instead of {@code outcome}, or null if the request is deferred. */
  private @Nullable Outcome checkRefusal(
      PendingProposal pending,
      Request request,
      @Nullable Resize resize,
      @Nullable Outcome outcome) {
    if (outcome == null) {
      return null;
    }
    return outcome == Outcome.NO_CAPACITY && request.getIgnoresUncertainLinks()
        ? Outcome.CONFLICT
        : refusalDeferrals.checkOutcome(
            pending, request, resize, outcome, () -> restartRequest(pending, request));
  }

  /** Returns the outcome of a request that lacks bandwidth, or null if it is deferred. */
  private @Nullable Outcome preemptVictims(
      PendingProposal pending, Request request, @Nullable Resize resize) {
    PathRequirement path = createRequirement(request, resize);
    List<Integer> fullLinks = request.getRefusal().getFullLinksList();
    LinkBookings bookings = state.getBookings();
    if (!PreemptiveSearch.mayPreempt(bookings, path, resize, request.getHighestPriority())
        || (!fullLinks.isEmpty()
            && fullLinks.stream()
                .noneMatch(link ->
                    bookings.hasCapacityAfterPreemption(link, path, path.getPriority() + 1)))) {
      return Outcome.NO_CAPACITY;
    }
    return preemptor.preemptVictims(
        pending,
        new PreemptionPlanner.Winner(
            request.getId(),
            path,
            /* isRestoration= */ false,
            route -> previewChange(pending, request, resize, route)),
        route -> {
          if (route == null) {
            decideRequest(pending, request);
          } else {
            restartRequest(pending, replaceSearch(request, route).build());
          }
        });
  }

  private static Request.Builder replaceSearch(Request request, Route route) {
    return request.toBuilder().clearRefusal().clearCandidates().addCandidates(route);
  }

  /**
   * Returns the outcome of {@code request} once {@code route} has the bandwidth. Writes nothing.
   * The request has passed the checks that concern no path.
   */
  private Outcome previewChange(
      PendingProposal pending, Request request, @Nullable Resize resize, Route route) {
    if (meetsLostTraffic(request, resize, List.of(route))) {
      return Outcome.RELEASE_UNCONFIRMED;
    }
    if (resize == null) {
      return createRecord(
          pending,
          replaceSearch(request, route).setDryRun(true).build(),
          /* isSuperseded= */ false);
    }
    int[] links = Routes.getAllLinks(route);
    return resize.keepsPath(state.getInventory(), link -> Ints.contains(links, link))
        ? checkKeptPath(resize)
        : pathRules.previewMove(
            pending.getMemoryBudget(), resize.record(), resize.bandwidthMbps(), route);
  }

  private Outcome checkKeptPath(Resize resize) {
    return SwitchShortage.findForKeptPath(
                state.getBookings(), resize.record(), resize.bandwidthMbps())
            == null
        ? Outcome.APPLIED
        : Outcome.NO_CAPACITY;
  }

  /** Decides a request that was deferred. Its earlier searches no longer count. */
  private void restartRequest(PendingProposal pending, Request request) {
    pending.searchCount = 0;
    decideRequest(pending, request);
  }

  /** Returns the outcome that the request history dictates, or null. */
  private @Nullable Outcome findEarlierOutcome(Request request, long idKey) {
    Outcome outcome = state.findOutcome(tenantRules.computeOutcomeKey(request), idKey);
    if (outcome != null) {
      return outcome;
    }
    return request.hasSequenceBeforeRequest()
            && state.hasEvictedAfter(request.getSequenceBeforeRequest())
        ? Outcome.EXPIRED
        : state.findOutcome(computeAttemptKey(request));
  }

  static long computeAttemptKey(Request request) {
    return ReservationKeys.hashValues(
        request.getRequestId(), request.getAttempt(), request.getCheckedSequence());
  }

  private void writeHistory(
      PendingProposal pending, Request request, Outcome outcome, long idKey, long fenceSequence) {
    memoryRules.startClock();
    BlockWriter writer = log.getWriter();
    if (!outcome.isFinal()) {
      // After a rejection the origin may give a definite error, so every copy of that attempt must
      // be rejected too. Once this entry is evicted, the horizon supersedes the copies.
      writer.addHistoryEntry(computeAttemptKey(request), NO_ID_KEY, writer.getSequence(), outcome);
      return;
    }
    // A caller that still waited after this write's first attempt is concurrent with it. A fence at
    // the final attempt would let only one of many concurrent writes pass per commit.
    long firstSequence =
        Math.min(
            supersededRetries.getTurnSequence(request),
            request.getFirstAttemptSequence() == 0
                ? writer.getSequence()
                : request.getFirstAttemptSequence());
    long raisedSequence = Math.max(fenceSequence, firstSequence);
    writer.addHistoryEntry(tenantRules.computeOutcomeKey(request), idKey, raisedSequence, outcome);
    idFences.recordWrite(idKey, fenceSequence, raisedSequence, pending.getConnectionOrder());
    memoryRules.writeEntries(pending, request, idKey, outcome);
  }

  /**
   * Returns the outcome of a new attempt, and writes its change of {@code record} only if that is
   * {@code APPLIED}. A mismatch may renew the revision.
   *
   * @param isSuperseded whether the attempt is older than the fence of its id
   */
  private Outcome writeChange(
      PendingProposal pending,
      Request request,
      @Nullable ReservationRecord record,
      boolean isSuperseded) {
    if (!memoryRules.canStoreOutcome(pending, request)) {
      return Outcome.REQUEST_MEMORY_FULL;
    }
    if (state.isCancelled(request.getId(), request.getCallerRequestId())) {
      return Outcome.CANCELLED;
    }
    if (record == null) {
      return request.getKind() == Request.Kind.RESERVE
          ? createRecord(pending, request, isSuperseded)
          : Outcome.NOT_FOUND;
    }
    if (request.getExpectedRevision() != 0
        && !record.matchesRevision(request.getExpectedRevision())) {
      return Outcome.REVISION_MISMATCH;
    }
    // A lost write may have expected that revision too. A break at version 4 leaves it valid.
    if (request.getExpectedRevision() != 0
        && state.isRevisionBeforeBreak(request.getExpectedRevision())) {
      if (request.getExpectedRevision() == record.revision()) {
        log.getWriter().addKeepConfirmations(record.slot());
      }
      return Outcome.REVISION_MISMATCH;
    }
    return switch (request.getKind()) {
      case RESERVE ->
          hasSameDemand(request, record) && record.bandwidthMbps() == request.getBandwidthMbps()
              ? Outcome.APPLIED
              : Outcome.ID_IN_USE;
      case RESIZE -> isSuperseded ? Outcome.SUPERSEDED : resizeRecord(pending, request, record);
      case RELEASE -> isSuperseded ? Outcome.SUPERSEDED : releaseRecord(pending, record);
      case UNRECOGNIZED -> Outcome.CONFLICT;
    };
  }

  private Outcome createRecord(PendingProposal pending, Request request, boolean isSuperseded) {
    Demand demand =
        WireValues.decodeDemand(request.getDemand())
            .withTenant(state.getTenantOfId(request.getId()));
    if (!hasValidEndpoints(demand)) {
      return Outcome.CONFLICT;
    }
    Outcome tenantRefusal = tenantRules.checkCreation(request, demand);
    if (tenantRefusal != null) {
      return tenantRefusal;
    }
    if (state.findIdWithSameMatch(demand) != null) {
      return Outcome.MATCH_IN_USE;
    }
    if (state.findConflictingId(demand) != null) {
      return Outcome.MATCH_CONFLICT;
    }
    ReservationRecord egressHolder = state.findEgressConflict(demand);
    if (egressHolder != null) {
      return egressHolder.phase() == ReservationRecord.Phase.RELEASED
          ? Outcome.EGRESS_UNCONFIRMED
          : Outcome.EGRESS_IN_USE;
    }
    if (RemovedLinkPorts.findUsedLink(state, demand) >= 0) {
      return Outcome.EGRESS_UNCONFIRMED;
    }
    for (Demand direction : demand.listDirections()) {
      if (demand.options().allowOverlap()
          && getNestedPrefixSupport(direction.source()) != NestedPrefixSupport.SUPPORTED
          && state.findIdWithNestedPrefix(direction) != null) {
        if (getNestedPrefixSupport(direction.source()) == NestedPrefixSupport.UNSUPPORTED) {
          return Outcome.NESTED_PREFIXES;
        }
        // No owner has read the switch's version. If the origin has found a path, one soon will.
        if (!request.hasRefusal()) {
          return Outcome.CONFLICT;
        }
      }
    }
    if (!isSearchUsable(pending, request)
        || demand.findAccessPortOnLink(state.getInventory()) >= 0) {
      return Outcome.CONFLICT;
    }
    if (request.hasRefusal()) {
      return pathRules.checkRefusal(
          request.getRefusal(),
          PathRequirement.ofRequest(demand, request.getBandwidthMbps(), null));
    }
    if (isSuperseded) {
      return Outcome.SUPERSEDED;
    }
    return limiter.holdsLastMeters(demand)
            || (!pending.assumesTrafficLimits
                && meetsLostTraffic(request, /* resize= */ null, request.getCandidatesList()))
        ? Outcome.RELEASE_UNCONFIRMED
        : pathRules.createRecord(
            pending.getMemoryBudget(), request, demand, isAwaited(pending, demand));
  }

  private NestedPrefixSupport getNestedPrefixSupport(int switchIndex) {
    return state.getInventory().getSwitchAttributes(switchIndex).supportsOverlappingPrefixes()
        ? NestedPrefixSupport.SUPPORTED
        : switchStates.getNestedPrefixSupport(switchIndex);
  }

  private static Resize createResize(Request request, ReservationRecord record) {
    return Resize.of(
        record,
        request.getBandwidthMbps(),
        request.hasEdit() ? WireValues.decodeEdit(request.getEdit()) : DemandEdit.NONE);
  }

  /** {@code resize} is null in a reserve. */
  static PathRequirement createRequirement(Request request, @Nullable Resize resize) {
    return resize == null
        ? PathRequirement.ofRequest(
            WireValues.decodeDemand(request.getDemand()), request.getBandwidthMbps(), null)
        : resize.getRequirement();
  }

  private Outcome resizeRecord(PendingProposal pending, Request request, ReservationRecord stored) {
    Resize resize = createResize(request, stored);
    ReservationRecord record = resize.record();
    long bandwidthMbps = resize.bandwidthMbps();
    // Otherwise a later restoration would preempt for what this token has asked, or the token
    // would remove a protection or priority that it cannot set again.
    int storedPriority = stored.demand().options().priority();
    int priority = record.demand().options().priority();
    if (Math.min(storedPriority, priority) < request.getHighestPriority()
        && (bandwidthMbps > stored.bandwidthMbps()
            || priority != storedPriority
            || resize.edit().constrainsPath()
            || resize.edit().protection() != null)) {
      return Outcome.PRIORITY_DENIED;
    }
    Outcome tenantRefusal =
        tenantRules.checkResize(request, stored.demand(), bandwidthMbps - stored.bandwidthMbps());
    if (tenantRefusal != null) {
      return tenantRefusal;
    }
    boolean isAwaited = isAwaited(pending, record.demand());
    boolean isEdited = request.hasEdit() && !record.demand().equals(stored.demand());
    long addedBytes = isEdited ? estimateOptionBytes(record) - estimateOptionBytes(stored) : 0;
    if (addedBytes > 0 && addedBytes > pending.getMemoryBudget().computeFreeBytes(state)) {
      return Outcome.STATE_FULL;
    }
    if (!resize.keepsPath(state.getBookings()) && !isBestPathInUse(request, resize)) {
      Outcome outcome = moveRecord(pending, request, resize, isAwaited);
      if (outcome == Outcome.APPLIED || !resize.isPathOptional()) {
        return outcome;
      }
    } else if (checkKeptPath(resize) != Outcome.APPLIED) {
      return Outcome.NO_CAPACITY;
    } else if (meetsLostTrafficOnKeptPaths(resize)) {
      return Outcome.RELEASE_UNCONFIRMED;
    }
    if (isEdited) {
      log.getWriter().addSetDemand(record.demand());
    }
    if (resize.retiresStandby()) {
      log.getWriter().addRetireStandby();
    }
    // Of two writes with one expected_revision, only the first may succeed.
    if (resize.retiresStandby()
        || bandwidthMbps != record.bandwidthMbps()
        || (request.getExpectedRevision() != 0 && !request.hasEdit())) {
      unconfirmedResizes.addResize(record, log.getWriter().getSequence(), bandwidthMbps);
      log.getWriter().addResize(record.slot(), bandwidthMbps, isAwaited);
    } else if (isEdited || request.getExpectedRevision() != 0) {
      log.getWriter().addKeepConfirmations(record.slot());
    }
    return Outcome.APPLIED;
  }

  private boolean meetsLostTrafficOnKeptPaths(Resize resize) {
    LostTraffic traffic = lostTraffic.findLostTraffic();
    return traffic != null
        && (lostTraffic.blocksEgressPort(traffic, resize.getRequirement())
            || resize.record().listCurrentPaths().stream()
                .anyMatch(path -> traffic.blocksAnyLink(path.links(), resize.getRequirement())));
  }

  private static long estimateOptionBytes(ReservationRecord record) {
    return StateSize.estimateOptionBytes(record.demand().options().toFields().length);
  }

  /** Returns whether the search of a reroute has found the current path. */
  private static boolean isBestPathInUse(Request request, Resize resize) {
    return resize.edit().reroutes()
        && request.getCandidatesCount() > 0
        && Routes.isCurrentRoute(resize.record(), request.getCandidates(0));
  }

  private Outcome moveRecord(
      PendingProposal pending, Request request, Resize resize, boolean isAwaited) {
    ReservationRecord record = resize.record();
    // A search is valid only for the demand for which it was made.
    if (!isSearchUsable(pending, request)
        || !hasSameDemand(request, record)
        || (resize.needsStandby()
            && request.getCandidatesList().stream()
                .anyMatch(route -> route.getStandbyLinksCount() == 0))) {
      return Outcome.CONFLICT;
    }
    if (meetsLostTraffic(request, resize, request.getCandidatesList())) {
      return Outcome.RELEASE_UNCONFIRMED;
    }
    long bandwidthMbps = resize.bandwidthMbps();
    return request.hasRefusal()
        ? pathRules.checkRefusal(request.getRefusal(), resize.getRequirement())
        : pathRules.moveRecord(
            pending.getMemoryBudget(),
            record,
            bandwidthMbps,
            request.getCandidatesList(),
            isAwaited);
  }

  private Outcome releaseRecord(PendingProposal pending, ReservationRecord record) {
    log.getWriter().addRelease(record.slot(), isAwaited(pending, record.demand()));
    return Outcome.APPLIED;
  }

  /** Returns whether the caller waits for a confirmation that the ingress switch can give. */
  private boolean isAwaited(PendingProposal pending, Demand demand) {
    return pending.proposal.getRequest().getWaitsForInstall()
        && demand.listDirections().stream()
            .noneMatch(direction ->
                switchStates.getSwitchState(direction.source()) == SwitchState.UNREACHABLE);
  }

  private boolean trySearch(PendingProposal pending, Request request, @Nullable Resize resize) {
    // The origin has validated the endpoints only in its own inventory, which is also committed.
    if (!hasCurrentInventory(request) || (resize != null && !resize.record().canAddPath())) {
      return false;
    }
    LinkBookings bookings = state.getBookings();
    return searches.<Request>trySearch(
        pending,
        search -> searchAgain(search, bookings, request, createRequirement(request, resize)),
        searched -> decideRequest(pending, searched),
        () -> decideRequest(pending, request));
  }

  /** Search pool: returns {@code request} with a new path or refusal, or null. */
  private static @Nullable Request searchAgain(
      PathSearch search, LinkBookings bookings, Request request, PathRequirement path) {
    Demand demand = path.demand();
    Request.Builder searched =
        request.toBuilder()
            .clearCandidates()
            .clearRefusal()
            .setDemand(WireValues.encodeDemand(demand));
    return switch (search.findPath(bookings, path)) {
      case PathResult.Found(int[] links) ->
          searched.addCandidates(Routes.createRoute(links)).build();
      case PathResult.FoundPair(int[] links, int[] standbyLinks) ->
          searched.addCandidates(Routes.createRoute(links, standbyLinks)).build();
      case PathResult.NoCapacity(int[] fullLinks) ->
          searched
              .setRefusal(
                  Refusal.newBuilder()
                      .addAllFullLinks(IntList.of(fullLinks))
                      .setIsOfPair(path.needsStandby()))
              .build();
      // The leader's view differs from the origin's, so the origin searches again.
      case PathResult.NoPath _, PathResult.StaleView _ -> null;
    };
  }

  private static boolean hasSameDemand(Request request, ReservationRecord record) {
    return record.demand().isEquivalent(WireValues.decodeDemand(request.getDemand()));
  }

  /**
   * After a rejected attempt, or once a preemption has begun, the origin's inventory is as new as
   * the request, and later changes are concurrent with it. {@link PathRules} checks each candidate
   * against those. Links that are full now prove no refusal in another inventory.
   */
  private boolean isSearchUsable(PendingProposal pending, Request request) {
    return hasCurrentInventory(request)
        || ((request.getFirstAttemptSequence() > 0 || pending.preemption != null)
            && request.getRefusal().getFullLinksCount() == 0
            && !Routes.entersDrain(state.getInventory(), null, request.getCandidatesList()));
  }

  /** A path within one switch has no link that would reveal the removal of that switch. */
  private boolean hasValidEndpoints(Demand demand) {
    return isSwitchPresent(demand.source()) && isSwitchPresent(demand.destination());
  }

  private boolean isSwitchPresent(int switchIndex) {
    Inventory inventory = state.getInventory();
    return Integer.compareUnsigned(switchIndex, inventory.getSwitchCount()) < 0
        && !inventory.isSwitchRemoved(switchIndex);
  }

  private boolean hasCurrentInventory(Request request) {
    return request.getInventoryRevision() == state.getInventory().getRevision();
  }
}
