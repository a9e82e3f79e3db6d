package org.netquorum.southbound.openflow;

import org.netquorum.model.VersionRange;

/**
 * Separates netquorum's packet-ins from those of other writers. Open vSwitch sends a packet-in only
 * to the connections that have the controller id of its action.
 */
public final class ControllerIds {
  /** The id of a new connection, and of a standard output to the controller. */
  public static final int DEFAULT_ID = 0;

  private static final int OWN_ID = 0x4e51;

  private ControllerIds() {}

  /** Returns the id that the rules of a switch and the connection of its owner must share. */
  public static int selectId(Dialect dialect, int clusterVersion) {
    return dialect == Dialect.OPEN_VSWITCH && clusterVersion >= VersionRange.SECOND_VERSION
        ? OWN_ID
        : DEFAULT_ID;
  }

  /** Creates the action that sends a packet to the connections with {@code controllerId}. */
  public static Action createOutput(int controllerId, int maxLengthBytes) {
    return controllerId == DEFAULT_ID
        ? new Action.Output(Action.Output.CONTROLLER, maxLengthBytes)
        : NiciraActions.createControllerOutput(controllerId, maxLengthBytes);
  }
}
