package org.netquorum.simulation.checker;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.netquorum.api.Reason;
import org.netquorum.api.ReleaseRequest;
import org.netquorum.api.Reservation;
import org.netquorum.api.ReserveRequest;
import org.netquorum.api.ResizeRequest;
import org.netquorum.consensus.simulation.InvariantViolation;
import org.netquorum.simulation.ClientCall;
import org.netquorum.simulation.checker.OrderSearch.Step;

/**
 * P1 and P2: the writes, reads and listings of each id have a sequential order that respects real
 * time. In it an acknowledged write takes effect once and a refused one never. A write with an
 * unknown outcome takes effect at most once, and not after a write that began once it was
 * abandoned.
 *
 * <p>The value is the body with the current bandwidth; {@link MonotonicRevisions} checks the rest.
 */
public final class Linearizability {
  private static final Value ABSENT = new Value(0, 0);

  /** {@code maxDelayMicros} identifies the body of the reserve. */
  private record Value(long maxDelayMicros, long bandwidthMbps) {
    static Value fromReservation(Reservation reservation) {
      return reservation == null
          ? ABSENT
          : new Value(reservation.getMaxDelayUs(), reservation.getBandwidthMbps());
    }
  }

  public void checkHistory(ReservationHistory history) {
    for (String id : history.getIds()) {
      List<Step<Value>> steps = new ArrayList<>();
      Map<Long, Value> valuesByRevision = new HashMap<>();
      Stream.concat(
              history.getReads(id).stream().map(ReservationHistory.Observation::reservation),
              history.getWrites(id).stream().map(write -> write.getLastAttempt().getResponse()))
          .forEach(response -> {
            if (response instanceof Reservation reservation) {
              valuesByRevision.put(reservation.getRevision(), Value.fromReservation(reservation));
            }
          });
      history
          .getWrites(id)
          .forEach(write ->
              addWriteSteps(steps, write, valuesByRevision.get(write.getExpectedRevision())));
      for (ReservationHistory.Observation read : history.getReads(id)) {
        steps.add(
            new Step<>(
                read.startTimestamp(),
                read.call().getEndTimestamp(),
                Long.MAX_VALUE,
                -1,
                Value.fromReservation(read.reservation())::equals,
                0,
                null));
      }
      checkCancellations(history.getWrites(id));
      long blockedTimestamp = new OrderSearch<>(steps).searchOrder(ABSENT);
      InvariantViolation.check(
          blockedTimestamp == Long.MAX_VALUE,
          this,
          () ->
              "no order explains the call on id "
                  + id
                  + " that is marked with *"
                  + describeCalls(history, id, blockedTimestamp));
    }
  }

  /**
   * {@code expectedValue} is that of the write's {@code expected_revision}, or null without one.
   */
  private static void addWriteSteps(
      List<Step<Value>> steps, WriteOperation write, Value expectedValue) {
    Predicate<Value> isAbsent = ABSENT::equals;
    Predicate<Value> precondition =
        expectedValue == null ? isAbsent.negate() : expectedValue::equals;
    UnaryOperator<Value> effect = _ -> ABSENT;
    if (write.getRequest() instanceof ReserveRequest reserve) {
      Value body = new Value(reserve.getMaxDelayUs(), reserve.getBandwidthMbps());
      precondition = isAbsent.or(body::equals);
      effect = _ -> body;
    } else if (write.getRequest() instanceof ResizeRequest resize) {
      effect = value -> new Value(value.maxDelayMicros(), resize.getBandwidthMbps());
    }
    if (write.mayHaveTakenEffect()) {
      steps.add(
          new Step<>(
              write.getStartTimestamp(),
              write.getEndTimestamp(),
              write.isOutcomeUnknown() ? write.getAbandonmentTimestamp() : Long.MAX_VALUE,
              -1,
              precondition,
              write.getLastAttempt().getResponse() instanceof Reservation reply
                  ? reply.getRevision()
                  : 0,
              effect));
    }
    ClientCall<?, ?> call = write.getLastAttempt();
    boolean isReserve = write.getRequest() instanceof ReserveRequest;
    Predicate<Value> observation =
        switch (call.getReason()) {
          case REASON_UNSPECIFIED ->
              call.getResponse() instanceof Reservation reservation
                  ? Value.fromReservation(reservation)::equals
                  : null;
          // The id of a released or cancelled reservation may be in use again.
          case NOT_FOUND -> isReserve || write.hasTakenEffect() ? null : isAbsent;
          case ALREADY_EXISTS -> precondition.negate();
          case NO_PATH, NO_CAPACITY, REVISION_MISMATCH -> isReserve ? isAbsent : isAbsent.negate();
          default -> null;
        };
    if (observation != null) {
      steps.add(
          new Step<>(
              write.getStartTimestamp(),
              write.getEndTimestamp(),
              Long.MAX_VALUE,
              write.hasTakenEffect() ? steps.size() - 1 : -1,
              observation,
              0,
              null));
    }
  }

  /** A reserve that starts after the release that cancels it has no effect. */
  private void checkCancellations(List<WriteOperation> writes) {
    Map<Long, Long> timestampsByRequestId = new HashMap<>();
    for (WriteOperation write : writes) {
      if (write.getRequest() instanceof ReleaseRequest release
          && (write.hasTakenEffect() || write.getLastAttempt().getReason() == Reason.NOT_FOUND)) {
        timestampsByRequestId.merge(
            release.getCancelRequestId(), write.getEndTimestamp(), Math::min);
      }
    }
    for (WriteOperation write : writes) {
      if (write.getRequest() instanceof ReserveRequest reserve && write.hasTakenEffect()) {
        InvariantViolation.check(
            write.getStartTimestamp()
                < timestampsByRequestId.getOrDefault(reserve.getRequestId(), Long.MAX_VALUE),
            this,
            () -> "a cancelled reserve took effect: " + write.getLastAttempt());
      }
    }
  }

  private static String describeCalls(
      ReservationHistory history, String id, long blockedTimestamp) {
    Map<ClientCall<?, ?>, String> descriptions =
        new TreeMap<>(Comparator.comparingLong(ClientCall::getStartTimestamp));
    history
        .getWrites(id)
        .forEach(
            write -> write.attempts().forEach(call -> descriptions.put(call, call.toString())));
    for (ReservationHistory.Observation read : history.getReads(id)) {
      descriptions.put(
          read.call(),
          read.call()
              .toString()
              .replaceFirst("->.*", "-> " + Value.fromReservation(read.reservation())));
    }
    return descriptions.entrySet().stream()
        .filter(entry -> entry.getKey().getStartTimestamp() < blockedTimestamp)
        .map(entry ->
            (entry.getKey().getEndTimestamp() == blockedTimestamp ? "\n* " : "\n  ")
                + entry.getValue())
        .collect(Collectors.joining());
  }
}
