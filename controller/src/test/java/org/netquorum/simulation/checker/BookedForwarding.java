package org.netquorum.simulation.checker;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.netquorum.consensus.simulation.InvariantViolation;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.EncodedRecord;
import org.netquorum.model.Gate;
import org.netquorum.model.RecordChange;
import org.netquorum.model.ReservationTable;
import org.netquorum.simulation.ControllerHost;
import org.netquorum.simulation.DataPlane;
import org.netquorum.simulation.DeploymentObserver;
import org.netquorum.simulation.PacketTrace;
import org.netquorum.simulation.SimulatedDeployment;
import org.netquorum.simulation.SimulatedSwitch;
import org.netquorum.southbound.SwitchTables;
import org.netquorum.southbound.openflow.GateRules;

/**
 * The packets of an ingress rule pass only links that its reservation books in the committed state,
 * however its old paths were freed. A gate that this state shows as open drops nothing.
 */
public final class BookedForwarding implements DeploymentObserver {
  private final DataPlane dataPlane;
  private final Map<Long, Set<Integer>> directionsByCreatedRevision = new HashMap<>();
  private final Set<Integer> gatedDirections = new HashSet<>();
  private long lastSequence;

  /** The replica that first applied {@link #lastSequence}. */
  private ReservationTable firstReplica;

  private int closedGateCount;

  /** No reservation may exist yet. */
  public BookedForwarding(SimulatedDeployment deployment) {
    dataPlane = deployment.getDataPlane();
    deployment.getHosts().forEach(this::onProcessStarted);
  }

  /** Returns how many gates were confirmed as closed. */
  public int getClosedGateCount() {
    return closedGateCount;
  }

  @Override
  public void onProcessStarted(ControllerHost host) {
    ReservationTable replica = host.getAssembly().getReservations();
    replica.addListener(
        new ReservationTable.Listener() {
          @Override
          public void onRecordChanged(RecordChange change) {
            if (isFirstReplica(replica)) {
              recordChange(replica.getInventory(), change);
            }
          }

          @Override
          public void onGatesChanged(List<Gate> gates) {
            if (isFirstReplica(replica)) {
              gates.forEach(gate -> checkGate(replica.getInventory(), gate));
            }
          }
        });
  }

  private boolean isFirstReplica(ReservationTable replica) {
    if (replica.getLastSequence() > lastSequence) {
      lastSequence = replica.getLastSequence();
      firstReplica = replica;
    }
    return replica.equals(firstReplica) && replica.getLastSequence() == lastSequence;
  }

  private void recordChange(Inventory inventory, RecordChange change) {
    EncodedRecord before = change.getBefore();
    EncodedRecord after = change.getAfter();
    if (after == null) {
      directionsByCreatedRevision.remove(before.getCreatedRevision());
    } else {
      Set<Integer> directions = new HashSet<>();
      for (int path = after.getFirstPath();
          path < after.getLength();
          path = after.getNextPath(path)) {
        for (int hop = 0; hop < after.getHopCount(path); hop++) {
          directions.add(dataPlane.getDirection(inventory, after.getLink(path, hop)));
        }
      }
      directionsByCreatedRevision.put(after.getCreatedRevision(), directions);
    }
    if (before != null && (after == null || after.getPathCount() < before.getPathCount())) {
      checkForwarding();
    }
  }

  private void checkGate(Inventory inventory, Gate gate) {
    closedGateCount += gate.state() == Gate.State.CLOSED ? 1 : 0;
    if (gate.state() == Gate.State.OPEN) {
      gatedDirections.remove(dataPlane.getDirection(inventory, gate.link()));
    } else {
      gatedDirections.add(dataPlane.getDirection(inventory, gate.link()));
    }
    String targetId = inventory.getSwitch(inventory.getTarget(gate.link())).id();
    SwitchTables tables = dataPlane.getSwitch(dataPlane.getSwitchIndex(targetId)).getTables();
    var key = GateRules.getKey(inventory.getTargetPort(gate.link()));
    InvariantViolation.check(
        gate.state() != Gate.State.OPEN
            || (tables.findRule(key) == null
                && tables.model.listCachedRules().stream()
                    .noneMatch(rule -> tables.decodeRule(rule).getKey().equals(key))),
        this,
        () -> "switch " + targetId + " still drops the packets of the open " + gate);
  }

  @Override
  public void onForwardingChanged(int switchIndex) {
    checkForwarding();
  }

  /** A neighbor that has lost its tables drops the packets without its gate. */
  private boolean endsAtLostGate(PacketTrace trace) {
    return trace.result() == PacketTrace.Result.TABLE_MISS
        && trace.directions().size() == 1
        && gatedDirections.contains(trace.directions().getFirst());
  }

  private void checkForwarding() {
    for (SimulatedSwitch source : dataPlane.getSwitches()) {
      for (PacketTrace trace : dataPlane.traceIngressRules(source)) {
        Set<Integer> booked =
            trace.ingressRule() == null
                ? Set.of()
                : directionsByCreatedRevision.getOrDefault(
                    trace.ingressRule().createdRevision(), Set.of());
        InvariantViolation.check(
            booked.containsAll(trace.listPassedDirections()) || endsAtLostGate(trace),
            this,
            () ->
                "a packet from s%d takes %s, but its reservation books only %s"
                    .formatted(source.getIndex(), trace, booked));
      }
    }
  }
}
