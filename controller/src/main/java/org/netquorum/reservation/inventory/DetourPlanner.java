package org.netquorum.reservation.inventory;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.ApiException;
import org.netquorum.api.Reason;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.ReservationRecord;
import org.netquorum.reservation.PathPlanner;
import org.netquorum.reservation.admission.FailureSimulator;
import org.netquorum.reservation.admission.RestorationSimulator;
import org.netquorum.reservation.admission.RestorationSimulator.Move;
import org.netquorum.reservation.admission.RestorationSimulator.Result;
import org.netquorum.reservation.admission.RestorationSimulator.RouteSource;
import org.netquorum.reservation.restoration.SimulatedBackgroundSearch;
import org.netquorum.reservation.state.LinkBookings;
import org.netquorum.reservation.state.MemoryBudget;
import org.netquorum.reservation.state.ReplicaState;
import org.netquorum.reservation.state.SwitchShortage;
import org.netquorum.reservation.wire.DetourPlan;
import org.netquorum.reservation.wire.InventoryChange;
import org.netquorum.reservation.wire.InventoryChunk;
import org.netquorum.reservation.wire.Route;

/**
 * Finds the detours of the reservations whose paths one inventory change breaks, with the search of
 * restoration. It runs off the state thread, on a copy of the state.
 */
final class DetourPlanner {
  /**
   * Bounds the size of a proposal and of its block, and the time for which admission decides
   * nothing else. It allows about 10,000 short detours.
   */
  private static final int MAX_BATCH_HOP_COUNT = 200_000;

  /** More would not commit within the timeout of a change. It allows 400,000 detours of 4 hops. */
  private static final int MAX_TOTAL_HOP_COUNT = 8_000_000;

  /** A plan without batches must fit one peer message. */
  private static final int MAX_PLAN_BYTES = 12 << 20;

  /** The fixed cost of a move, in hops. */
  private static final int HOPS_PER_MOVE = 16;

  /** The leader treats further reservations without a path as unplanned, and so as {@code DOWN}. */
  private static final int MAX_ENCODED_DOWN_COUNT = 50_000;

  private final PathPlanner planner;
  private final long arrivalNanos;

  private final MemoryBudget budget;
  private final BooleanSupplier isCancelled;

  private ReplicaState copy;
  private Result result = Result.EMPTY;

  /** The moves that must be confirmed before the others fit, or none if all fit at once. */
  private List<Move> firstRound = List.of();

  private List<Integer> degradedLinks = List.of();
  private int totalHopCount;
  private RestorationImpact restorationImpact = RestorationImpact.NONE;
  private boolean lacksCapacity;

  /** The first reservation that may have a detour over links of unknown state. */
  private @Nullable String uncertainId;

  /**
   * The ages of links end at {@code arrivalNanos}, as in a reserve. The load that the change's own
   * batches cause would otherwise make them stale.
   */
  DetourPlanner(
      PathPlanner planner,
      long arrivalNanos,
      ReplicaState copy,
      MemoryBudget budget,
      BooleanSupplier isCancelled) {
    this.planner = planner;
    this.arrivalNanos = arrivalNanos;
    this.copy = copy;
    this.budget = budget;
    this.isCancelled = isCancelled;
  }

  /** Returns whether {@code change} removes a link of {@code base}, or raises the delay of one. */
  static boolean canBreakPaths(Inventory base, InventoryChange change) {
    return change.getRemovedLinksCount() > 0
        || IntStream.range(0, change.getLinkIndexesCount())
            .anyMatch(position -> {
              int link = 2 * change.getLinkIndexes(position);
              return link < base.getDirectedLinkCount()
                  && change.getDelaysMicros(position) > base.getDelayMicros(link);
            });
  }

  /**
   * Call it once. It plans nothing for a change that the state refuses for another reason, and
   * throws {@code INVALID_ARGUMENT} if there are too many detours.
   */
  void planDetours(
      InventoryChange change, boolean isForced, boolean isDryRun, boolean mayUseBatches) {
    InventoryChunk chunk =
        InventoryChunk.newBuilder()
            .setUploadId(Long.MIN_VALUE)
            .setLast(true)
            .setFenceSequence(Long.MAX_VALUE)
            .setData(change.toByteString())
            .build();
    if (copy.findRefusal(chunk) != null) {
      return;
    }
    Inventory base = copy.getInventory();
    var simulator = new RestorationSimulator(copy, budget, planner::getVerifiedMtuBytes);
    RestorationSimulator unchanged = simulator.copy();
    List<ReservationRecord> broken = simulator.applyChange(chunk);
    degradedLinks =
        RestorationSimulator.findDegradedLinks(base, simulator.getInventory()).stream()
            .boxed()
            .toList();
    PathPlanner changed = planner.assumeChange(base, simulator.getInventory());
    PathPlanner detours = isForced ? changed : changed.withoutFurtherDrains();
    Supplier<RouteSource> createRoutes =
        () -> {
          totalHopCount = 0;
          return (bookings, record) ->
              findRoutes(detours.withAgesAt(arrivalNanos), bookings, record);
        };
    RestorationSimulator initial = simulator.copy();
    result = simulator.restoreRecords(broken, createRoutes.get());
    if (lacksCapacity && (isForced || uncertainId == null)) {
      usePacking(
          new DetourPacker(unchanged, initial, createRoutes, mayUseBatches).packDetours(broken));
    }
    if (isForced || isDryRun || result.downRecords().isEmpty()) {
      simulateRestoration(changed, base, isForced);
    }
  }

  private void usePacking(DetourPacker.Packing packing) {
    copy = packing.simulator().getState();
    result = packing.result();
    if (result.downRecords().isEmpty()) {
      uncertainId = null;
    }
    if (packing.firstRoundCount() < result.moves().size()) {
      firstRound = result.moves().subList(0, packing.firstRoundCount());
    }
  }

  /** Returns the slots whose moves must be confirmed before the next plan. */
  int[] listAwaitedSlots() {
    return firstRound.stream().mapToInt(move -> move.record().slot()).toArray();
  }

  private void simulateRestoration(PathPlanner changed, Inventory base, boolean isForced) {
    FailureSimulator simulator =
        SimulatedBackgroundSearch.createSimulator(
            changed.withCutCache(), copy, budget, isCancelled);
    BitSet slots =
        simulator.simulateAfterChange(
            RestorationSimulator.findDegradedLinks(base, copy.getInventory()),
            result.downRecords());
    RestorationImpact impact =
        RestorationImpact.resolveSlots(result, slots, simulator.getInterruptedSlots(), copy);
    // A dry run must not look harmless if the change itself would be refused.
    if (isForced || result.downRecords().isEmpty() || !impact.downRecords().isEmpty()) {
      restorationImpact = impact;
    }
  }

  RestorationImpact getRestorationImpact() {
    return restorationImpact;
  }

  ChangeImpact getImpact() {
    return ChangeImpact.resolveSlots(result.encodeSlots(), copy);
  }

  /**
   * Returns the refusal of a change that is not forced, or null. With {@code allowsDown}, only a
   * result that a fresh view might change is refused.
   */
  @Nullable ApiException findRefusal(boolean allowsDown) {
    if (uncertainId != null) {
      return new ApiException(
          Reason.STALE_VIEW,
          ("a detour for reservation \"%s\" would need links that are unreachable or whose state"
                  + " is older than 500 ms; retry, or set force")
              .formatted(uncertainId));
    }
    if (!allowsDown
        && result.downRecords().isEmpty()
        && !restorationImpact.downRecords().isEmpty()) {
      return InventoryErrors.createDownError(Reason.NO_CAPACITY, restorationImpact.downRecords());
    }
    return allowsDown || result.downRecords().isEmpty()
        ? null
        : InventoryErrors.createDownError(
            lacksCapacity ? Reason.NO_CAPACITY : Reason.NO_PATH, result.downRecords());
  }

  /** Returns the plan that is decided with the change. */
  DetourPlan encodePlan(boolean isForced) {
    DetourPlan.Builder plan = DetourPlan.newBuilder().setForce(isForced);
    result
        .moves()
        .forEach(move -> plan.addDetours(startDetour(move.record()).setRoute(move.route())));
    result.downRecords().stream()
        .limit(MAX_ENCODED_DOWN_COUNT)
        .forEach(record -> plan.addDetours(startDetour(record)));
    DetourPlan encoded = plan.build();
    if (encoded.getSerializedSize() > MAX_PLAN_BYTES) {
      throw createSizeError((MAX_PLAN_BYTES >> 20) + " MiB");
    }
    return encoded;
  }

  /**
   * Returns the moves of the first round in batches, or none if all moves can be decided with the
   * change.
   */
  List<DetourPlan> encodeBatches() {
    List<DetourPlan.Builder> batches = new ArrayList<>();
    int hopCount = MAX_BATCH_HOP_COUNT;
    for (Move move : firstRound.isEmpty() ? result.moves() : firstRound) {
      if (hopCount >= MAX_BATCH_HOP_COUNT) {
        batches.add(DetourPlan.newBuilder().setIsBatch(true).addAllDegradedLinks(degradedLinks));
        hopCount = 0;
      }
      hopCount += countHops(move.record(), move.route());
      batches
          .getLast()
          .addDetours(
              startDetour(move.record())
                  .setRevision(move.record().revision())
                  .setRoute(move.route()));
    }
    return batches.size() > 1 || !firstRound.isEmpty()
        ? batches.stream().map(DetourPlan.Builder::build).toList()
        : List.of();
  }

  private static int countHops(ReservationRecord record, Route route) {
    return record.demand().getDirectionCount() * (HOPS_PER_MOVE + route.getLinksCount());
  }

  private static ApiException createSizeError(String limit) {
    return new ApiException(
        Reason.INVALID_ARGUMENT,
        "the detours of this change exceed %s; drain the link or switch first".formatted(limit));
  }

  private static DetourPlan.Detour.Builder startDetour(ReservationRecord record) {
    return DetourPlan.Detour.newBuilder()
        .setSlot(record.slot())
        .setCreatedRevision(record.createdRevision());
  }

  private List<Route> findRoutes(
      PathPlanner changed, LinkBookings bookings, ReservationRecord record) {
    if (isCancelled.getAsBoolean()) {
      return List.of();
    }
    PathPlanner.RestorationSearch search = changed.planRestoration(bookings, record, _ -> 0);
    if (search.candidates().isEmpty()) {
      if (uncertainId == null && changed.mayHavePath(bookings, record, search)) {
        uncertainId = record.id();
      }
      lacksCapacity =
          lacksCapacity
              || SwitchShortage.findForMove(bookings, record, record.bandwidthMbps()) != null
              || (search.excludedFull() && changed.findBlockingLinks(bookings, record).length > 0);
    } else {
      totalHopCount += countHops(record, search.candidates().getFirst());
      if (totalHopCount > MAX_TOTAL_HOP_COUNT) {
        throw createSizeError(
            "%d hops, counting %d more for each path"
                .formatted(MAX_TOTAL_HOP_COUNT, HOPS_PER_MOVE));
      }
    }
    return search.candidates();
  }
}
