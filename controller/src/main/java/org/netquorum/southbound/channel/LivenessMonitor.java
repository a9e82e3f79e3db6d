package org.netquorum.southbound.channel;

/** What the senders of barriers tell the monitor of a switch, since a reply proves liveness. */
public interface LivenessMonitor {
  boolean isProbeDue(long nowNanos);

  void onBarrierSent(long nowNanos);

  void onBarrierAnswered(long requestNanos);

  /** Returns the time by which {@code commandCount} unanswered commands extend a timeout. */
  int getExtensionTicks(int commandCount);
}
