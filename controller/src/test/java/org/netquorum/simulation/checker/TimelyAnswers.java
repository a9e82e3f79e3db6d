package org.netquorum.simulation.checker;

import org.netquorum.api.AddControllerRequest;
import org.netquorum.api.DrainElementRequest;
import org.netquorum.api.RemoveControllerRequest;
import org.netquorum.api.RemoveLinkRequest;
import org.netquorum.api.SetQuorumRequest;
import org.netquorum.api.Topology;
import org.netquorum.consensus.simulation.InvariantViolation;
import org.netquorum.model.EventQueue;
import org.netquorum.simulation.ClientCall;
import org.netquorum.simulation.DeploymentObserver;

/**
 * A controller that runs answers every call before the client's timeout, and gives each error a
 * reason.
 */
public final class TimelyAnswers implements DeploymentObserver {
  @Override
  public void onCallCompleted(ClientCall<?, ?> call) {
    boolean timedOut =
        call.getEndNanos() - call.getStartNanos()
            >= call.getTimeoutMillis() * EventQueue.MILLISECOND;
    InvariantViolation.check(
        !timedOut || isOperatorWrite(call) || !call.getProcess().hasRunSince(call.getStartNanos()),
        this,
        () -> "no answer to " + call);
    // An exception in a handler reaches the client as the bare gRPC status UNKNOWN.
    InvariantViolation.check(
        !call.getErrorMessage().equals("UNKNOWN"), this, () -> "an internal error ended " + call);
  }

  /** The client gives such a call its whole timeout instead of that of one attempt. */
  private static boolean isOperatorWrite(ClientCall<?, ?> call) {
    return switch (call.getRequest()) {
      case Topology _,
          RemoveLinkRequest _,
          DrainElementRequest _,
          AddControllerRequest _,
          RemoveControllerRequest _,
          SetQuorumRequest _ ->
          true;
      default -> false;
    };
  }
}
