package org.netquorum.transport;

import java.io.IOException;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.IntConsumer;
import org.netquorum.model.Member;
import org.netquorum.runtime.PauseDetector;
import org.netquorum.runtime.PeerChannel;
import org.netquorum.runtime.PeerHealth;
import org.netquorum.runtime.Scheduler;
import org.netquorum.transport.wire.Heartbeat;

/**
 * Derives {@link PeerHealth} from the traffic of one endpoint, and sends heartbeats where there is
 * none. Silence counts only while this thread runs, so a local pause implicates no peer.
 */
final class FailureDetector implements PeerHealth, PeerEndpoint.Observer {
  static final long TICK_NANOS = 50_000_000;
  static final long SILENCE_TIMEOUT_NANOS = 700_000_000;

  /** TCP's retransmission backoff would otherwise outlast a partition by up to minutes. */
  static final long DISCONNECT_TIMEOUT_NANOS = 3_000_000_000L;

  private static final long IDLE_HEARTBEAT_NANOS = 200_000_000;
  private static final long ROUND_TRIP_SAMPLE_NANOS = 1_000_000_000;
  private static final long PAUSE_THRESHOLD_NANOS = 3 * TICK_NANOS;

  /** Peers close their connections during a long local pause; this is the time to reconnect. */
  private static final long RECONNECT_GRACE_NANOS = 1_500_000_000;

  private static final class Peer {
    boolean connected;

    /** The running time at the last receipt. */
    long lastReceivedNanos;

    long sentNanos;
    long heartbeatSentNanos;
    long echoedNanos;
    long echoReceivedNanos;
  }

  private final int localId;
  private final Scheduler scheduler;
  private final PeerChannel channel;
  private final IntConsumer disconnectAction;
  private final Peer[] peers = new Peer[Member.MAX_ID + 1];
  private final AtomicIntegerArray aliveFlags = new AtomicIntegerArray(peers.length);
  private final AtomicLongArray roundTripNanos = new AtomicLongArray(peers.length);
  private final PauseDetector pauses;
  private long observedNanos;

  private long graceEndNanos;

  FailureDetector(
      int localId, Scheduler scheduler, PeerChannel channel, IntConsumer disconnectAction) {
    this.localId = localId;
    this.scheduler = scheduler;
    this.channel = channel;
    this.disconnectAction = disconnectAction;
    Arrays.setAll(peers, _ -> new Peer());
    pauses = new PauseDetector(scheduler::getNanos, PAUSE_THRESHOLD_NANOS);
    observedNanos = scheduler.getNanos();
  }

  void start() {
    channel.setReceiver(this::receiveHeartbeat);
    scheduler.repeat(TICK_NANOS, this::checkPeers);
  }

  @Override
  public boolean isAlive(int controllerId) {
    return controllerId == localId || aliveFlags.get(controllerId) != 0;
  }

  @Override
  public long getRoundTripNanos(int controllerId) {
    return roundTripNanos.get(controllerId);
  }

  @Override
  public void onConnected(int peerId) {
    peers[peerId] = new Peer();
    peers[peerId].connected = true;
    onReceived(peerId);
    sendHeartbeat(peerId);
  }

  @Override
  public void onDisconnected(int peerId) {
    advanceClock();
    peers[peerId].connected = false;
    if (pauses.getRunningNanos() >= graceEndNanos) {
      aliveFlags.set(peerId, 0);
    }
  }

  @Override
  public void onSent(int peerId) {
    peers[peerId].sentNanos = observedNanos;
  }

  @Override
  public void onReceived(int peerId) {
    advanceClock();
    peers[peerId].lastReceivedNanos = pauses.getRunningNanos();
    aliveFlags.setRelease(peerId, 1);
  }

  private void advanceClock() {
    observedNanos = scheduler.getNanos();
    if (pauses.detectPause() > DISCONNECT_TIMEOUT_NANOS - SILENCE_TIMEOUT_NANOS) {
      graceEndNanos = pauses.getRunningNanos() + RECONNECT_GRACE_NANOS;
    }
  }

  private void checkPeers() {
    advanceClock();
    for (int peerId = 1; peerId < peers.length; peerId++) {
      Peer peer = peers[peerId];
      long silenceNanos = pauses.getRunningNanos() - peer.lastReceivedNanos;
      if (pauses.getRunningNanos() >= graceEndNanos
          && (!peer.connected || silenceNanos >= SILENCE_TIMEOUT_NANOS)) {
        aliveFlags.setRelease(peerId, 0);
      }
      if (!peer.connected) {
        continue;
      }
      if (silenceNanos >= DISCONNECT_TIMEOUT_NANOS) {
        disconnectAction.accept(peerId);
      } else if (observedNanos - peer.sentNanos >= IDLE_HEARTBEAT_NANOS
          || observedNanos - peer.heartbeatSentNanos >= ROUND_TRIP_SAMPLE_NANOS) {
        sendHeartbeat(peerId);
      }
    }
  }

  private void sendHeartbeat(int peerId) {
    Peer peer = peers[peerId];
    long nowNanos = scheduler.getNanos();
    peer.heartbeatSentNanos = nowNanos;
    channel.send(
        peerId,
        Heartbeat.newBuilder()
            .setSentNanos(nowNanos)
            .setEchoedNanos(peer.echoedNanos)
            .setEchoDelayNanos(nowNanos - peer.echoReceivedNanos)
            .build()
            .toByteArray());
    peer.echoedNanos = 0;
  }

  private void receiveHeartbeat(int peerId, byte[] message) throws IOException {
    Heartbeat heartbeat = Heartbeat.parseFrom(message);
    long nowNanos = scheduler.getNanos();
    peers[peerId].echoedNanos = heartbeat.getSentNanos();
    peers[peerId].echoReceivedNanos = nowNanos;
    long sampleNanos = nowNanos - heartbeat.getEchoedNanos() - heartbeat.getEchoDelayNanos();
    if (heartbeat.getEchoedNanos() != 0 && sampleNanos > 0 && sampleNanos < SILENCE_TIMEOUT_NANOS) {
      roundTripNanos.set(peerId, smoothRoundTrip(roundTripNanos.get(peerId), sampleNanos));
    }
  }

  /** Scheduling delays only lengthen samples, so a short one weighs more than a long one. */
  private static long smoothRoundTrip(long estimateNanos, long sampleNanos) {
    if (estimateNanos == 0) {
      return sampleNanos;
    }
    long errorNanos = Math.min(sampleNanos - estimateNanos, estimateNanos + 2_000_000);
    return estimateNanos + (errorNanos < 0 ? errorNanos * 3 / 4 : errorNanos / 8);
  }
}
