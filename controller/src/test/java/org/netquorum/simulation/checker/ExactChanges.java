package org.netquorum.simulation.checker;

import static org.netquorum.simulation.checker.NetworkSnapshot.NO_VICTIMS;

import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.netquorum.api.Exclusions;
import org.netquorum.api.LoadTopologyResponse;
import org.netquorum.api.Protection;
import org.netquorum.api.Reason;
import org.netquorum.api.RemoveLinkRequest;
import org.netquorum.api.Reservation;
import org.netquorum.api.ReservationState;
import org.netquorum.api.ReserveRequest;
import org.netquorum.api.ResizeRequest;
import org.netquorum.api.Topology;
import org.netquorum.consensus.simulation.InvariantViolation;
import org.netquorum.simulation.ClientCall;
import org.netquorum.simulation.SimulatedDeployment;
import org.netquorum.simulation.SimulatedOperator;

/**
 * One write to {@link SettledPaths settled paths} is refused only if a brute-force search finds no
 * room at its priority, and then changes nothing. Otherwise it takes the lowest victims that
 * suffice. A removal or load that is not forced takes no reservation down, and none into a drain.
 */
public final class ExactChanges {
  private static final long RESTORATION_MILLIS = 2000;

  private final SimulatedDeployment deployment;
  private final SimulatedOperator operator;
  private NetworkSnapshot before;
  private NetworkSnapshot after;
  private ClientCall<?, ?> call;

  public ExactChanges(SimulatedDeployment deployment, SimulatedOperator operator) {
    this.deployment = deployment;
    this.operator = operator;
  }

  public void checkWrite(Supplier<ClientCall<?, ?>> startWrite) {
    before = new NetworkSnapshot(deployment, operator);
    call = startWrite.get().awaitCompletion();
    after = new NetworkSnapshot(deployment, operator);
    check(!call.isRetryable() || isUncertainRefusal(), "the result is indefinite");
    if (!call.isSuccessful()) {
      check(listChanged().isEmpty(), "the refused write has changed a reservation");
    }
    switch (call.getRequest()) {
      case ReserveRequest request when before.findReservation(request.getId()) == null ->
          checkAdmission(toReservation(request));
      case ResizeRequest request -> checkEdit(request);
      case RemoveLinkRequest request -> {
        checkInventoryChange(request.getForce());
        checkRemovalVictims(
            deployment.getDataPlane().getDirection(request.getSwitch(), request.getPort()));
      }
      case Topology request -> checkInventoryChange(request.getForce());
      default -> {}
    }
  }

  /** The loss of probes justifies no refusal until both ends of the link have noticed it. */
  private boolean isUncertainRefusal() {
    return call.getReason() == Reason.STALE_VIEW && before.hasDroppingLink();
  }

  private void check(boolean holds, String problem) {
    InvariantViolation.check(
        holds, this, () -> "%s: %s\nbefore:%s\nafter:%s".formatted(problem, call, before, after));
  }

  private List<Reservation> listChanged() {
    return before.getReservations().stream()
        .filter(earlier -> {
          Reservation later = after.findReservation(earlier.getId());
          return later == null
              || !later.getPathList().equals(earlier.getPathList())
              || !later.getStandbyPathList().equals(earlier.getStandbyPathList());
        })
        .toList();
  }

  /** Returns the reservations that have lost their path, as they were before. */
  private List<Reservation> listInterrupted() {
    return listChanged().stream()
        .filter(
            earlier -> after.findReservation(earlier.getId()).getState() == ReservationState.DOWN)
        .toList();
  }

  private static Reservation toReservation(ReserveRequest request) {
    return Reservation.newBuilder()
        .setId(request.getId())
        .setSource(request.getSource())
        .setDestination(request.getDestination())
        .setBandwidthMbps(request.getBandwidthMbps())
        .setMaxDelayUs(request.getMaxDelayUs())
        .setBidirectional(request.getBidirectional())
        .setPriority(request.getPriority())
        .setExclude(request.getExclude())
        .setProtection(request.getProtection())
        .build();
  }

  /** Skips a reservation whose paths are not all that a new request could get. */
  private void checkEdit(ResizeRequest request) {
    Reservation earlier = before.findReservation(request.getId());
    if (earlier == null || !isRegular(earlier)) {
      return;
    }
    Reservation.Builder edited = earlier.toBuilder();
    if (request.getBandwidthMbps() > 0) {
      edited.setBandwidthMbps(request.getBandwidthMbps());
    }
    if (request.hasMaxDelayUs()) {
      edited.setMaxDelayUs(request.getMaxDelayUs());
    }
    if (request.hasPriority()) {
      edited.setPriority(request.getPriority());
    }
    if (request.hasExclude()) {
      edited.setExclude(request.getExclude());
    }
    if (request.getProtection() != Protection.PROTECTION_UNSPECIFIED) {
      edited.setProtection(request.getProtection());
    }
    checkAdmission(edited.build());
  }

  private boolean isRegular(Reservation reservation) {
    List<Integer> path = before.getPath(reservation);
    return before.listPaths(reservation).contains(path)
        && before.isUndrained(path)
        && (reservation.getProtection() == Protection.STANDBY)
            == (reservation.getStandbyPathCount() > 0);
  }

  private void checkAdmission(Reservation expected) {
    int victimPriority =
        IntStream.rangeClosed(expected.getPriority() + 1, NO_VICTIMS)
            .filter(victim -> hasRoute(expected, victim))
            .max()
            .orElse(-1);
    if (call.getReason() == Reason.INVALID_ARGUMENT) {
      check(
          !expected.getExclude().equals(Exclusions.getDefaultInstance())
              && call.getErrorMessage().contains("exclude"),
          "the request is valid");
      return;
    }
    if (victimPriority < 0) {
      boolean hasPath = hasRoute(expected.toBuilder().setBandwidthMbps(0).build(), NO_VICTIMS);
      Reason reason = hasPath ? Reason.NO_CAPACITY : Reason.NO_PATH;
      check(call.getReason() == reason || isUncertainRefusal(), "expected " + reason);
      return;
    }
    check(
        call.isSuccessful(),
        "a route fits with victims from priority %d on".formatted(victimPriority));
    // What a write frees lets waiting reservations preempt, even before its reply.
    Reservation earlier = before.findReservation(expected.getId());
    if (earlier != null
        && (expected.getBandwidthMbps() < earlier.getBandwidthMbps()
            || expected.getPriority() > earlier.getPriority())) {
      return;
    }
    long revision = ((Reservation) call.getResponse()).getRevision();
    for (Reservation victim : listInterrupted()) {
      check(
          victim.getPriority() >= victimPriority
              || after.findReservation(victim.getId()).getRevision() >= revision,
          "%s is down, although victims from priority %d on suffice"
              .formatted(victim.getId(), victimPriority));
    }
  }

  private boolean hasRoute(Reservation reservation, int victimPriority) {
    return reservation.getProtection() == Protection.STANDBY
        ? !before.listPairs(reservation, victimPriority, before::isUndrained).isEmpty()
        : before.listPaths(reservation, victimPriority).stream().anyMatch(before::isUndrained);
  }

  private void checkInventoryChange(boolean isForced) {
    if (isForced || !call.isSuccessful()) {
      return;
    }
    LoadTopologyResponse response = (LoadTopologyResponse) call.getResponse();
    check(response.getDownCount() == 0, "the change lists reservations as DOWN");
    for (String id : response.getMovedIdsList()) {
      check(
          before
              .collectDrains(before.getPath(before.findReservation(id)))
              .containsAll(after.collectDrains(after.getPath(after.findReservation(id)))),
          id + " has entered a drain");
    }
  }

  /**
   * Among equal priorities, restoration may choose other winners than the reply has predicted, and
   * those may have other victims.
   */
  private void checkRemovalVictims(int removedDirection) {
    if (!(call.getResponse() instanceof LoadTopologyResponse response)) {
      return;
    }
    deployment.getEvents().runFor(RESTORATION_MILLIS);
    after = new NetworkSnapshot(deployment, operator);
    List<Integer> winnerPriorities =
        Stream.concat(
                response.getMovedIdsList().stream()
                    .filter(id -> !hasFreeDetour(id, removedDirection)),
                response.getDownIdsList().stream())
            .map(id -> before.findReservation(id).getPriority())
            .toList();
    for (Reservation victim : listInterrupted()) {
      boolean hasCompetingWinners =
          winnerPriorities.stream()
              .anyMatch(priority ->
                  priority < victim.getPriority()
                      && Collections.frequency(winnerPriorities, priority) > 1);
      check(
          hasCompetingWinners
              || response.getDownIdsList().stream()
                  .anyMatch(id -> before.findReservation(id).getPriority() == victim.getPriority()),
          victim.getId() + " is down, but no reservation of its priority is listed");
    }
  }

  private boolean hasFreeDetour(String id, int removedDirection) {
    return before.listPaths(before.findReservation(id), NO_VICTIMS).stream()
        .anyMatch(path -> !path.contains(removedDirection) && !path.contains(removedDirection ^ 1));
  }
}
