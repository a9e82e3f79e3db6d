package org.netquorum.reservation.admission;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.EncodedRecord;
import org.netquorum.model.LegRole;
import org.netquorum.model.PathVersion;
import org.netquorum.model.ReservationRecord;
import org.netquorum.reservation.state.LinkBookings;
import org.netquorum.reservation.state.MemoryBudget;
import org.netquorum.reservation.state.Outcome;
import org.netquorum.reservation.state.ReplicaState;
import org.netquorum.reservation.wire.AffectedSlots;
import org.netquorum.reservation.wire.InventoryChunk;
import org.netquorum.reservation.wire.Route;

/**
 * Restores reservations in a copy of the state, by the rules of admission. Each move is booked
 * there beside the old path, so later reservations compete with it for the detour. Nothing reaches
 * the log. An instance belongs to one thread, which may be any.
 */
public final class RestorationSimulator {
  /** Finds the candidate paths of a record. Returns an empty list if there is none. */
  public interface RouteSource {
    List<Route> findRoutes(LinkBookings bookings, ReservationRecord record);
  }

  /** {@code record} is that before the move. */
  public record Move(ReservationRecord record, Route route) {}

  public record Result(List<Move> moves, List<ReservationRecord> downRecords) {
    public static final Result EMPTY = new Result(List.of(), List.of());

    public AffectedSlots encodeSlots() {
      AffectedSlots.Builder slots =
          AffectedSlots.newBuilder().setMovedCount(moves.size()).setDownCount(downRecords.size());
      moves.stream()
          .limit(MAX_LISTED_COUNT)
          .forEach(move -> slots.addMovedSlots(move.record().slot()));
      downRecords.stream()
          .limit(MAX_LISTED_COUNT)
          .forEach(record -> slots.addDownSlots(record.slot()));
      return slots.build();
    }
  }

  /** Two lists of the longest ids stay within the default receive limit of gRPC clients. */
  public static final int MAX_LISTED_COUNT = 10_000;

  private final ReplicaState state;
  private final MemoryBudget budget;
  private final DecisionLog log;
  private final PathRules pathRules;
  private final IntUnaryOperator verifiedMtuBytes;

  /** Changes {@code copy}, which must come from {@link ReplicaState#copy}. */
  public RestorationSimulator(
      ReplicaState copy, MemoryBudget budget, IntUnaryOperator verifiedMtuBytes) {
    state = copy;
    this.budget = budget;
    this.verifiedMtuBytes = verifiedMtuBytes;
    log = DecisionLog.createDetached(copy);
    pathRules = new PathRules(log, verifiedMtuBytes);
  }

  /** Returns an independent simulator with the current state. */
  public RestorationSimulator copy() {
    return new RestorationSimulator(state.copy(), budget, verifiedMtuBytes);
  }

  public ReplicaState getState() {
    return state;
  }

  /** Assumes that the ingresses of {@code slot} confirm its current revision. */
  public void confirmRecord(int slot) {
    for (LegRole role : LegRole.ALL) {
      // The confirmation of a release frees the slot.
      EncodedRecord record = state.viewRecord(slot);
      if (record != null && record.canConfirm(role, record.getRevision())) {
        log.getWriter().addConfirm(slot, role, record.getRevision());
        log.endDecision();
      }
    }
  }

  DecisionLog getLog() {
    return log;
  }

  public Inventory getInventory() {
    return state.getInventory();
  }

  /**
   * Applies the inventory change that {@code lastChunk} completes, which the state must not refuse.
   * Returns the reservations whose paths it breaks, the highest priority first.
   */
  public List<ReservationRecord> applyChange(InventoryChunk lastChunk) {
    Inventory base = state.getInventory();
    log.getWriter().addInventoryChunk(/* originId= */ 0, lastChunk, /* accepted= */ true);
    log.endDecision();
    return findRecordsOnLinks(findDegradedLinks(base, state.getInventory()).stream()).stream()
        .filter(
            record -> !pathRules.isIntactPath(record.paths().getLast().links(), record.demand()))
        .sorted(Comparator.comparingInt(record -> record.demand().options().priority()))
        .toList();
  }

  boolean isValidPath(PathVersion path, ReservationRecord record) {
    return pathRules.isValidPath(path.links(), record.demand());
  }

  /** Returns the directed links of {@code base} that {@code changed} removes or slows down. */
  public static BitSet findDegradedLinks(Inventory base, Inventory changed) {
    BitSet links = new BitSet();
    changed
        .findLinksAffectingPaths(base)
        .filter(link ->
            changed.isLinkRemoved(link)
                ? !base.isLinkRemoved(link)
                : changed.getDelayMicros(link) > base.getDelayMicros(link))
        .forEach(links::set);
    return links;
  }

  /** Returns the reservations whose current path has one of the directed links, in slot order. */
  public List<ReservationRecord> findRecordsOnLinks(IntStream directedLinks) {
    BitSet links = new BitSet();
    BitSet slots = new BitSet();
    directedLinks.forEach(links::set);
    links.stream().forEach(link -> state.getIndex().forEachOnLink(link, slots::set));
    return slots.stream()
        .mapToObj(slot -> Objects.requireNonNull(state.getRecord(slot)))
        .filter(record -> {
          PathVersion path = record.getCurrentPath();
          return path != null && Arrays.stream(path.links()).anyMatch(links::get);
        })
        .toList();
  }

  /** Moves each of {@code records} in turn to the first of its candidates that fits. */
  public Result restoreRecords(List<ReservationRecord> records, RouteSource routes) {
    Result result = new Result(new ArrayList<>(), new ArrayList<>());
    for (ReservationRecord record : records) {
      Route route =
          routes.findRoutes(state.getBookings(), record).stream()
              .filter(candidate -> tryMove(record, candidate))
              .findFirst()
              .orElse(null);
      if (route == null) {
        result.downRecords().add(record);
      } else {
        result.moves().add(new Move(record, route));
      }
    }
    return result;
  }

  /** Makes {@code moves}, which another simulator planned, and returns whether all apply here. */
  public boolean tryMoves(List<Move> moves) {
    for (Move move : moves) {
      if (!tryMove(Objects.requireNonNull(state.getRecord(move.record().slot())), move.route())) {
        return false;
      }
    }
    return true;
  }

  /** Moves {@code record} to {@code route} if that is valid and fits. */
  boolean tryMove(ReservationRecord record, Route route) {
    Outcome outcome =
        pathRules.moveRecord(
            budget, record, record.bandwidthMbps(), List.of(route), /* isAwaited= */ false);
    if (outcome == Outcome.APPLIED) {
      log.endDecision();
    }
    return outcome == Outcome.APPLIED;
  }
}
