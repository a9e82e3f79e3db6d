package org.netquorum.southbound.discovery;

import java.util.function.Consumer;
import org.netquorum.southbound.openflow.ControllerMessage;
import org.netquorum.southbound.openflow.SwitchMessage;

/**
 * A switch to which this controller can write, for one run. A callback of a failed step never runs.
 */
public interface DiscoverySwitch {
  long getDpid();

  /** Returns the index in the inventory, or -1. Only a switch of the inventory has an owner. */
  int getIndex();

  /** Sends {@code request}, and passes each part of the reply to {@code replyHandler}. */
  void sendRequest(ControllerMessage request, Consumer<SwitchMessage> replyHandler);

  /** Adds the rule for frames to {@code address}, and passes all packet-ins to {@code listener}. */
  void open(long address, Consumer<SwitchMessage.PacketIn> listener, Runnable onInstalled);

  /** Buffers the frame until the next request. */
  void sendFrame(int port, byte[] frame);

  /**
   * Returns whether the connection has kept its write access and controller id since {@link #open}.
   */
  boolean isOpen();

  /** Undoes {@link #open}, if it was called. */
  void close();
}
