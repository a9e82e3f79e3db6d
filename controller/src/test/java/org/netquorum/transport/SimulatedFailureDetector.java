package org.netquorum.transport;

import java.util.function.IntConsumer;
import org.netquorum.runtime.PeerChannel;
import org.netquorum.runtime.PeerHealth;
import org.netquorum.runtime.Scheduler;

/** Connects the production {@link FailureDetector} to simulated connections. */
public final class SimulatedFailureDetector {
  private final FailureDetector detector;

  public SimulatedFailureDetector(
      int localId, Scheduler scheduler, PeerChannel channel, IntConsumer disconnectAction) {
    detector = new FailureDetector(localId, scheduler, channel, disconnectAction);
    detector.start();
  }

  public PeerHealth getHealth() {
    return detector;
  }

  public void onConnected(int peerId) {
    detector.onConnected(peerId);
  }

  public void onDisconnected(int peerId) {
    detector.onDisconnected(peerId);
  }

  public void onSent(int peerId) {
    detector.onSent(peerId);
  }

  public void onReceived(int peerId) {
    detector.onReceived(peerId);
  }
}
