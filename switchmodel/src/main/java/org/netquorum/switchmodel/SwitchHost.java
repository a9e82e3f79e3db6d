package org.netquorum.switchmodel;

import io.netty.buffer.ByteBuf;

/** What a {@link SwitchModel} needs from the emulator or simulator that runs it, on one thread. */
public interface SwitchHost {
  long getTimeMicros();

  void schedule(long delayMicros, Runnable task);

  /** Returns whether {@code port} exists and has a carrier. */
  boolean isPortUp(int port);

  /** Sends a packet on a numbered port that is up. */
  void transmitPacket(int port, Packet packet);

  /** Sends a PACKET_IN or FLOW_REMOVED to each connection whose {@link AsyncMasks} allow it. */
  void sendAsyncMessage(int type, int reason, ByteBuf message);

  default void onRuleAdded(FlowRule rule) {}

  /** {@code isReplaced} is true if {@link #onRuleAdded} follows for the same match and priority. */
  default void onRuleRemoved(FlowRule rule, boolean isReplaced) {}

  /** Called for each rule of a meter that is modified. */
  default void onMeterChanged(FlowRule rule) {}

  default void onGroupChanged() {}
}
