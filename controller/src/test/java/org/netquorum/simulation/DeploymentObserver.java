package org.netquorum.simulation;

import org.netquorum.southbound.openflow.ControllerMessage;
import org.netquorum.southbound.openflow.Role;

/** Receives what can be observed from outside the controllers. */
public interface DeploymentObserver {
  default void onProcessStarted(ControllerHost host) {}

  default void onCallStarted(ClientCall<?, ?> call) {}

  /**
   * The call has its final result; it is reported at the moment at which the controller sends it.
   */
  default void onCallCompleted(ClientCall<?, ?> call) {}

  /** A switch made a connection that it opened at {@code connectedNanos} its master. */
  default void onMasterAccepted(
      int switchIndex, int controllerId, long generation, long connectedNanos) {}

  default void onCommandExecuted(
      int switchIndex, int controllerId, Role role, ControllerMessage.Command command) {}

  /** The tables or the flow cache of a switch have changed the route of a packet, or may have. */
  default void onForwardingChanged(int switchIndex) {}

  default void onLinkChanged(int linkIndex, boolean isUp) {}
}
