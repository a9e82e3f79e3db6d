package org.netquorum.server.service;

import com.google.protobuf.BoolValue;
import java.util.BitSet;
import java.util.function.BooleanSupplier;
import org.netquorum.consensus.ReplicatedLog;
import org.netquorum.model.Member;
import org.netquorum.runtime.PeerChannel;
import org.netquorum.runtime.Scheduler;

/**
 * Tells the members whether this controller is draining, and records their announcements. State
 * thread only.
 */
public final class DrainAnnouncer {
  /** Repetition repairs lost messages. */
  private static final long INTERVAL_NANOS = 1_000_000_000L;

  private final ReplicatedLog log;
  private final PeerChannel channel;
  private final BooleanSupplier draining;
  private final BitSet drainingIds = new BitSet();

  public DrainAnnouncer(ReplicatedLog log, PeerChannel channel, BooleanSupplier draining) {
    this.log = log;
    this.channel = channel;
    this.draining = draining;
  }

  /** Callable from any thread. */
  public void start(Scheduler scheduler) {
    scheduler.execute(() -> {
      channel.setReceiver((senderId, message) ->
          drainingIds.set(senderId, BoolValue.parseFrom(message).getValue()));
      scheduler.repeat(INTERVAL_NANOS, this::announceState);
      // A restart ends a drain, and the new process learns of a leader before it is ready.
      log.addListener(
          new ReplicatedLog.Listener() {
            @Override
            public void onLeaderChanged() {
              announceState();
            }
          });
    });
  }

  boolean isDraining(int id) {
    return id == log.getLocalId() ? draining.getAsBoolean() : drainingIds.get(id);
  }

  void announceState() {
    byte[] message = BoolValue.of(draining.getAsBoolean()).toByteArray();
    for (Member member : log.getMembers()) {
      if (member.id() != log.getLocalId()) {
        channel.send(member.id(), message);
      }
    }
  }
}
