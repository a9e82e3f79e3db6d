package org.netquorum.transport;

import static org.junit.jupiter.api.Assertions.*;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.netquorum.model.ManualScheduler;
import org.netquorum.runtime.PeerChannel;
import org.netquorum.transport.wire.Heartbeat;

class FailureDetectorTest implements PeerChannel {
  private final ManualScheduler scheduler = new ManualScheduler();
  private final List<byte[]> sentMessages = new ArrayList<>();
  private final List<Integer> disconnectedIds = new ArrayList<>();
  private final FailureDetector detector =
      new FailureDetector(1, scheduler, this, disconnectedIds::add);
  private Receiver receiver;

  @Override
  public void send(int controllerId, byte[] message) {
    sentMessages.add(message);
    detector.onSent(controllerId);
  }

  @Override
  public void setReceiver(Receiver receiver) {
    this.receiver = receiver;
  }

  @BeforeEach
  void connectPeer() {
    detector.start();
    detector.onConnected(2);
  }

  @Test
  void silentPeerIsDeadAndLaterDisconnected() {
    scheduler.advanceMillis(650);
    assertTrue(detector.isAlive(2));
    scheduler.advanceMillis(100);
    assertFalse(detector.isAlive(2));
    assertEquals(List.of(), disconnectedIds);
    scheduler.advanceMillis(2_250);
    assertEquals(List.of(2), disconnectedIds);
  }

  @Test
  void closedConnectionIsDeadAtOnce() {
    detector.onDisconnected(2);
    assertFalse(detector.isAlive(2));
    assertTrue(detector.isAlive(1));
  }

  @Test
  void localPauseImplicatesNoPeerEvenIfThePeerClosedTheConnection() {
    scheduler.skipMillis(1_000);
    scheduler.advanceMillis(100);
    assertTrue(detector.isAlive(2));
    scheduler.skipMillis(10_000);
    detector.onDisconnected(2);
    scheduler.advanceMillis(1_000);
    assertTrue(detector.isAlive(2));
    scheduler.advanceMillis(1_000);
    assertFalse(detector.isAlive(2));
  }

  @Test
  void otherTrafficReplacesHeartbeats() {
    scheduler.advanceMillis(1_000);
    assertEquals(1 + 5, sentMessages.size());
    for (int step = 0; step < 20; step++) {
      detector.onSent(2);
      detector.onReceived(2);
      scheduler.advanceMillis(50);
    }
    assertEquals(1 + 5 + 1, sentMessages.size());
    assertTrue(detector.isAlive(2));
  }

  @Test
  void roundTripExcludesThePeersEchoDelay() throws IOException {
    long sentNanos = Heartbeat.parseFrom(sentMessages.getFirst()).getSentNanos();
    scheduler.advanceMillis(100);
    var echo = Heartbeat.newBuilder().setEchoedNanos(sentNanos).setEchoDelayNanos(70_000_000);
    receiver.receive(2, echo.build().toByteArray());
    assertEquals(30_000_000, detector.getRoundTripNanos(2));
  }
}
