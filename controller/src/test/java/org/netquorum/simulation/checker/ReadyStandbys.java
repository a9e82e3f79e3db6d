package org.netquorum.simulation.checker;

import static org.netquorum.simulation.ReservationDirections.listDirections;
import static org.netquorum.simulation.ReservationDirections.selectStandby;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.netquorum.api.Payload;
import org.netquorum.api.Reservation;
import org.netquorum.api.ReservationState;
import org.netquorum.consensus.simulation.InvariantViolation;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.ReservationTable;
import org.netquorum.simulation.ClientCall;
import org.netquorum.simulation.ControllerHost;
import org.netquorum.simulation.DataPlane;
import org.netquorum.simulation.DeploymentObserver;
import org.netquorum.simulation.PacketTrace;
import org.netquorum.simulation.SimulatedDeployment;

/**
 * The standby path of a reply is disjoint from its path, and meets the delay bound. If the reply is
 * {@code INSTALLED}, the switches of the standby path deliver its packets, unless one has lost its
 * tables or closed a gate.
 */
public final class ReadyStandbys implements DeploymentObserver {
  private final SimulatedDeployment deployment;
  private final DataPlane dataPlane;

  /** By id: the last reply, if it has a standby path. */
  private final Map<String, Reservation> protectedReservations = new HashMap<>();

  private final Set<Long> switchedRevisions = new HashSet<>();

  public ReadyStandbys(SimulatedDeployment deployment) {
    this.deployment = deployment;
    dataPlane = deployment.getDataPlane();
  }

  /** Returns how many revisions were seen with an ingress on the standby path. */
  public int getSwitchoverCount() {
    return switchedRevisions.size();
  }

  @Override
  public void onCallCompleted(ClientCall<?, ?> call) {
    for (Reservation reservation : ReservationHistory.listReturnedReservations(call)) {
      protectedReservations.remove(reservation.getId());
      if (reservation.getStandbyPathCount() > 0) {
        listDirections(reservation).forEach(this::checkStandby);
        protectedReservations.put(reservation.getId(), reservation);
      }
    }
  }

  @Override
  public void onForwardingChanged(int switchIndex) {
    for (Reservation reservation : protectedReservations.values()) {
      if (dataPlane.getSwitchIndex(reservation.getSource()) == switchIndex
          && dataPlane
              .tracePacket(reservation)
              .directions()
              .equals(dataPlane.getDirections(selectStandby(reservation)))) {
        switchedRevisions.add(reservation.getRevision());
      }
    }
  }

  private void checkStandby(Reservation reservation) {
    List<Integer> path = dataPlane.getDirections(reservation);
    InvariantViolation.check(
        reservation.getStandbyDelayUs() <= reservation.getMaxDelayUs()
            && dataPlane.getDirections(selectStandby(reservation)).stream()
                .allMatch(direction -> dataPlane.isDisjoint(path, direction)),
        this,
        () -> "the standby path is too long or not disjoint in " + reservation);
    if (reservation.getState() != ReservationState.INSTALLED) {
      return;
    }
    ReservationTable newest =
        deployment.getHosts().stream()
            .filter(ControllerHost::isReady)
            .map(host -> host.getAssembly().getReservations())
            .max(Comparator.comparingLong(ReservationTable::getLastSequence))
            .orElse(null);
    PacketTrace trace = newest == null ? null : traceStandby(dataPlane, newest, reservation);
    InvariantViolation.check(
        trace == null
            || followsStandby(dataPlane, reservation, trace)
            || trace.result() == PacketTrace.Result.GATED
            || (trace.result() == PacketTrace.Result.TABLE_MISS
                && dataPlane.getSwitch(trace.lastSwitch()).hasLostTablesSince(0)),
        this,
        () -> "the packets on the standby path of " + reservation + " take " + trace);
  }

  /**
   * Returns the route from the second switch of the standby path of one direction, with the labels
   * that {@code state} has for it, or null if {@code state} has another revision.
   */
  static PacketTrace traceStandby(
      DataPlane dataPlane, ReservationTable state, Reservation reservation) {
    return state
        .copyRecords()
        .filter(record ->
            record.id().equals(reservation.getId())
                && record.revision() == reservation.getRevision())
        .flatMap(record -> record.listDirections().stream())
        .filter(direction ->
            state
                .getInventory()
                .getSwitch(direction.demand().source())
                .id()
                .equals(reservation.getSource()))
        .map(ReservationRecord::getStandbyPath)
        .map(path ->
            dataPlane.traceLabels(
                dataPlane.getDirections(selectStandby(reservation)).getFirst(),
                path.getPushedLabels(),
                reservation.getPayload() == Payload.ETHERNET))
        .findAny()
        .orElse(null);
  }

  static boolean followsStandby(DataPlane dataPlane, Reservation reservation, PacketTrace trace) {
    List<Integer> expected = dataPlane.getDirections(selectStandby(reservation));
    return dataPlane.isDelivered(reservation, trace)
        && trace.directions().equals(expected.subList(1, expected.size()));
  }
}
