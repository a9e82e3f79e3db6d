package org.netquorum.simulation.checker;

import java.util.HashMap;
import java.util.Map;
import org.netquorum.api.ClusterServiceGrpc;
import org.netquorum.api.ClusterStatus;
import org.netquorum.api.GetStatusRequest;
import org.netquorum.consensus.simulation.InvariantViolation;
import org.netquorum.model.EventQueue;
import org.netquorum.simulation.ClientCall;
import org.netquorum.simulation.ControllerHost;
import org.netquorum.simulation.DeploymentObserver;
import org.netquorum.simulation.SimulatedDeployment;
import org.netquorum.simulation.SimulatedProcess;

/**
 * P6: a process reports that it has caught up only with every entry that was applied before its
 * start.
 */
public final class CatchUpFirst implements DeploymentObserver {
  private static final long POLL_PERIOD_NANOS = 50 * EventQueue.MILLISECOND;
  private static final int MAX_POLL_COUNT = 40;

  private final SimulatedDeployment deployment;
  private final Map<SimulatedProcess, Long> requiredIndexes = new HashMap<>();
  private long highestAppliedIndex;

  public CatchUpFirst(SimulatedDeployment deployment) {
    this.deployment = deployment;
  }

  @Override
  public void onProcessStarted(ControllerHost host) {
    requiredIndexes.put(host.getProcess(), highestAppliedIndex);
    pollStatus(host.getId(), MAX_POLL_COUNT);
  }

  private void pollStatus(int controllerId, int remainingCount) {
    var call =
        deployment.startCall(
            controllerId,
            ClusterServiceGrpc.getGetStatusMethod(),
            GetStatusRequest.getDefaultInstance());
    call.addCallback(() -> {
      if (remainingCount > 0 && call.isSuccessful() && !call.getResponse().getCaughtUp()) {
        deployment
            .getEvents()
            .schedule(POLL_PERIOD_NANOS, () -> pollStatus(controllerId, remainingCount - 1));
      }
    });
  }

  @Override
  public void onCallCompleted(ClientCall<?, ?> call) {
    if (call.getResponse() instanceof ClusterStatus status) {
      long requiredIndex = requiredIndexes.getOrDefault(call.getProcess(), 0L);
      InvariantViolation.check(
          !(status.getCaughtUp() || status.getReady()) || status.getAppliedIndex() >= requiredIndex,
          this,
          () ->
              "index "
                  + requiredIndex
                  + " was applied before the start of the process that answered "
                  + call);
      highestAppliedIndex = Math.max(highestAppliedIndex, status.getAppliedIndex());
    }
  }
}
