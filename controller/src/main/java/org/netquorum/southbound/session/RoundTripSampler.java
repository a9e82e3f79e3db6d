package org.netquorum.southbound.session;

import java.util.concurrent.TimeUnit;
import org.netquorum.southbound.channel.SwitchChannel;
import org.netquorum.southbound.openflow.ControllerMessage.Request;

/**
 * The round trip of one connection, so that the leader can compare a switch's connections. A
 * standby times an occasional echo, and a master supplies that of its probes.
 */
final class RoundTripSampler {
  /** Shorter than the idle probe of a standby, which this echo therefore replaces. */
  private static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(8_500);

  /** Above this round trip, a switch cannot stay fresh in the view. */
  private static final long STANDBY_LIMIT_NANOS = TimeUnit.MILLISECONDS.toNanos(240);

  private static final long MASTER_LIMIT_NANOS = TimeUnit.MILLISECONDS.toNanos(320);

  /** Exceeds the period, so the standbys of a switch that is slow itself have noticed that too. */
  private static final int MASTER_CONFIRMATION_SECONDS = 12;

  private final SwitchChannel channel;
  private int xid = SwitchChannel.NO_XID;
  private long sentNanos;
  private long roundTripNanos;

  /** The consecutive seconds in which this was a master above its limit. */
  private int slowSecondCount;

  RoundTripSampler(SwitchChannel channel, long nowNanos) {
    this.channel = channel;
    sentNanos = nowNanos;
  }

  /** Called once a second in the standby role. */
  void sendEchoIfDue(long nowNanos) {
    slowSecondCount = 0;
    if (xid == SwitchChannel.NO_XID && nowNanos - sentNanos >= PERIOD_NANOS) {
      sentNanos = nowNanos;
      xid = channel.sendNow(Request.ECHO);
    }
  }

  /** Called once a second in the master role. */
  void recordMasterRoundTrip(long nanos) {
    roundTripNanos = nanos;
    slowSecondCount = nanos > MASTER_LIMIT_NANOS ? slowSecondCount + 1 : 0;
  }

  boolean isAwaited(int replyXid) {
    return replyXid == xid && xid != SwitchChannel.NO_XID;
  }

  void recordReply(long nowNanos) {
    xid = SwitchChannel.NO_XID;
    roundTripNanos = nowNanos - sentNanos;
  }

  boolean isDistant(boolean isMaster, long nowNanos) {
    return isMaster
        ? slowSecondCount >= MASTER_CONFIRMATION_SECONDS
        : roundTripNanos > STANDBY_LIMIT_NANOS
            || (xid != SwitchChannel.NO_XID && nowNanos - sentNanos > STANDBY_LIMIT_NANOS);
  }
}
