package org.netquorum.simulation.checker;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.netquorum.api.Reason;
import org.netquorum.api.ReleaseRequest;
import org.netquorum.api.Reservation;
import org.netquorum.api.ReservationState;
import org.netquorum.api.ResizeRequest;
import org.netquorum.consensus.simulation.InvariantViolation;
import org.netquorum.simulation.ClientCall;
import org.netquorum.simulation.DeploymentObserver;

/**
 * The pair (revision, state) of an id never goes backwards between replies, reads and listings. A
 * revision has one content, and at most one write that expects it succeeds.
 */
public final class MonotonicRevisions implements DeploymentObserver {
  /** After {@code call}, no call may show a lower rank. */
  private record LowerBound(ClientCall<?, ?> call, long rank) {}

  private record Revision(String id, long number) {}

  private final ReservationHistory history;
  private final Map<String, NavigableMap<Long, LowerBound>> boundsById = new HashMap<>();
  private final Map<Revision, Reservation> contents = new HashMap<>();

  public MonotonicRevisions(ReservationHistory history) {
    this.history = history;
  }

  @Override
  public void onCallCompleted(ClientCall<?, ?> call) {
    ReservationHistory.listReturnedReservations(call)
        .forEach(reservation -> checkReservation(call, reservation));
    switch (call.getRequest()) {
      case ResizeRequest resize ->
          checkCondition(call, resize.getId(), resize.getExpectedRevision());
      case ReleaseRequest release ->
          checkCondition(call, release.getId(), release.getExpectedRevision());
      default -> {}
    }
  }

  private static long computeRank(long revision, ReservationState state) {
    return 2 * revision + (state == ReservationState.INSTALLED ? 1 : 0);
  }

  private void checkReservation(ClientCall<?, ?> call, Reservation reservation) {
    long rank = computeRank(reservation.getRevision(), reservation.getState());
    var earlier = getBounds(reservation.getId()).floorEntry(call.getStartTimestamp());
    InvariantViolation.check(
        earlier == null || earlier.getValue().rank() <= rank,
        this,
        () ->
            "id %s went back to revision %d, %s%n  %s%n  %s"
                .formatted(
                    reservation.getId(),
                    reservation.getRevision(),
                    reservation.getState(),
                    earlier.getValue().call(),
                    call));
    raiseBound(reservation.getId(), new LowerBound(call, rank));
    Reservation content = reservation.toBuilder().clearState().clearFaults().build();
    Reservation expected =
        contents.computeIfAbsent(
            new Revision(reservation.getId(), reservation.getRevision()), _ -> content);
    InvariantViolation.check(
        content.equals(expected),
        this,
        () -> "one revision has two contents:\n" + expected + "\n" + content);
  }

  /** Clients expect only revisions that they have seen, so a mismatch proves a later one. */
  private void checkCondition(ClientCall<?, ?> call, String id, long expectedRevision) {
    if (expectedRevision != 0
        && (call.isSuccessful() || call.getReason() == Reason.REVISION_MISMATCH)) {
      raiseBound(
          id, new LowerBound(call, computeRank(expectedRevision + 1, ReservationState.COMMITTED)));
      long successCount =
          history.getWrites(id).stream()
              .filter(write ->
                  write.getExpectedRevision() == expectedRevision && write.hasTakenEffect())
              .count();
      InvariantViolation.check(
          successCount <= 1,
          this,
          () -> "a second write with this expected_revision succeeded: " + call);
    }
  }

  private void raiseBound(String id, LowerBound bound) {
    NavigableMap<Long, LowerBound> bounds = getBounds(id);
    if (bounds.isEmpty() || bounds.lastEntry().getValue().rank() < bound.rank()) {
      bounds.put(bound.call().getEndTimestamp(), bound);
    }
  }

  private NavigableMap<Long, LowerBound> getBounds(String id) {
    return boundsById.computeIfAbsent(id, _ -> new TreeMap<>());
  }
}
