package org.netquorum.simulation.checker;

import java.util.Map;
import java.util.TreeMap;
import org.netquorum.api.ReservationServiceGrpc;
import org.netquorum.api.ReservationState;
import org.netquorum.api.ResizeRequest;
import org.netquorum.consensus.simulation.InvariantViolation;
import org.netquorum.simulation.ControllerHost;
import org.netquorum.simulation.SimulatedDeployment;
import org.netquorum.simulation.SimulatedOperator;

/**
 * P1: every reservation survives a power loss of all controllers, also one that was just
 * acknowledged.
 */
public final class Durability {
  private static final long DISK_DELAY_MILLIS = 300;

  private final SimulatedDeployment deployment;
  private final SimulatedOperator operator;
  private final Convergence convergence;

  public Durability(
      SimulatedDeployment deployment, SimulatedOperator operator, Convergence convergence) {
    this.deployment = deployment;
    this.operator = operator;
    this.convergence = convergence;
  }

  /** Requires a converged cluster. */
  public void checkPowerLoss() {
    Map<String, Long> expectedMbps = readBandwidths();
    // With slow disks, a reply that precedes the fsync also precedes the power loss.
    deployment.getHosts().forEach(host -> host.degradeDisk(DISK_DELAY_MILLIS));
    for (String id : expectedMbps.keySet().stream().limit(1).toList()) {
      deployment
          .retryCall(
              operator.getMemberIds(),
              ReservationServiceGrpc.getResizeMethod(),
              ResizeRequest.newBuilder()
                  .setId(id)
                  .setBandwidthMbps(1)
                  .setWaitFor(ReservationState.COMMITTED)
                  .setRequestId(deployment.getRandom().nextLong())
                  .build())
          .awaitResponse();
      expectedMbps.put(id, 1L);
    }
    deployment.getHosts().forEach(ControllerHost::cutPower);
    deployment.getHosts().forEach(ControllerHost::repairDisk);
    deployment.getHosts().forEach(ControllerHost::startProcess);
    convergence.awaitConvergence();
    Map<String, Long> actualMbps = readBandwidths();
    InvariantViolation.check(
        actualMbps.equals(expectedMbps),
        this,
        () -> "a power loss changed the bandwidths " + expectedMbps + " to " + actualMbps);
  }

  private Map<String, Long> readBandwidths() {
    Map<String, Long> bandwidthsMbps = new TreeMap<>();
    convergence
        .listReservations()
        .forEach(
            reservation -> bandwidthsMbps.put(reservation.getId(), reservation.getBandwidthMbps()));
    return bandwidthsMbps;
  }
}
