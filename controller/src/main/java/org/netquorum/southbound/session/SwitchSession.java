package org.netquorum.southbound.session;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.netquorum.southbound.channel.SwitchChannel;
import org.netquorum.southbound.openflow.ControllerMessage;
import org.netquorum.southbound.openflow.ControllerMessage.Request;
import org.netquorum.southbound.openflow.ControllerMessage.RoleRequest;
import org.netquorum.southbound.openflow.Role;
import org.netquorum.southbound.openflow.SwitchConnection;
import org.netquorum.southbound.openflow.SwitchMessage;

/** One connection: the handshake, the standby role, and the idle timeout. */
public final class SwitchSession implements SwitchConnection.Handler {
  private static final int PROBE_AFTER_SECONDS = 10;
  private static final int TIMEOUT_SECONDS = 20;

  /** What Open vSwitch reports before it has received a generation. */
  private static final long UNDEFINED_GENERATION = -1;

  private enum State {
    AWAITING_HELLO,
    AWAITING_FEATURES,
    IDENTIFIED
  }

  private final SwitchChannel channel;
  private final SessionRegistry registry;
  private final RoundTripSampler roundTrips;
  private State state = State.AWAITING_HELLO;
  private @Nullable MasterSession master;
  private @Nullable Consumer<SwitchMessage> discoveryListener;
  private long dpid;
  private long lastReadGeneration = UNDEFINED_GENERATION;
  private long initialGeneration = UNDEFINED_GENERATION;
  private int initialQueryXid;
  private int descriptionXid;
  private int generationQueryXid;
  private int slaveRequestXid;
  private int idleSeconds;
  private int portEventCount;

  SwitchSession(SwitchChannel channel, SessionRegistry registry) {
    this.channel = channel;
    this.registry = registry;
    roundTrips = new RoundTripSampler(channel, registry.getNanos());
  }

  void start() {
    channel.sendNow(Request.HELLO);
  }

  SwitchChannel getChannel() {
    return channel;
  }

  @Nullable MasterSession getMaster() {
    return master;
  }

  /** {@code listener} gets every message, before the master session does. */
  void setDiscoveryListener(@Nullable Consumer<SwitchMessage> listener) {
    discoveryListener = listener;
  }

  /** Returns the number of port status messages so far. A standby gets none. */
  int getPortEventCount() {
    return portEventCount;
  }

  boolean isMaster() {
    return master != null && master.isMaster();
  }

  /** Returns whether the switch has accepted this session as its master, even if demoted since. */
  boolean wasFenced() {
    return master != null && master.wasFenced();
  }

  /**
   * Buffers a write of {@code marker} if this session is the master. One of the two messages
   * succeeds in either order, whether or not the group exists.
   */
  void writeMarker(long marker) {
    if (isMaster()) {
      channel.send(new ControllerMessage.WriteMarker(marker, /* addsGroup= */ true));
      channel.send(new ControllerMessage.WriteMarker(marker, /* addsGroup= */ false));
      channel.send(Request.BARRIER);
    }
  }

  void markCompared() {
    initialGeneration = UNDEFINED_GENERATION;
  }

  /** Returns whether this standby connected with the generation {@code epoch}, as a clone may. */
  boolean isUncompared(long epoch) {
    return master == null && initialGeneration == epoch;
  }

  /** Runs {@code action} if this is a standby, and its switch's generation is not {@code epoch}. */
  void runIfSuspect(long epoch, Runnable action) {
    if (master == null && lastReadGeneration != epoch && !channel.hasPendingRequests()) {
      channel.sendRequest(
          new RoleRequest(Role.NO_CHANGE, 0),
          message -> {
            // A switch that refuses the query is asked once per epoch.
            lastReadGeneration =
                message instanceof SwitchMessage.RoleReply reply ? reply.generation() : epoch;
            if (lastReadGeneration != epoch) {
              action.run();
            }
          });
    }
  }

  /** Reads and reports the generation of a switch that has refused a MASTER request as stale. */
  void reportGeneration(int switchIndex) {
    channel.sendRequest(
        new RoleRequest(Role.NO_CHANGE, 0),
        message -> {
          if (message instanceof SwitchMessage.RoleReply reply) {
            registry.reportStaleGeneration(switchIndex, reply.generation());
          }
        });
  }

  /** Routes messages to {@code master}; a SLAVE request must not follow its MASTER request. */
  void setMaster(@Nullable MasterSession master) {
    this.master = master;
    if (master != null) {
      generationQueryXid = SwitchChannel.NO_XID;
      slaveRequestXid = SwitchChannel.NO_XID;
    }
  }

  /**
   * Gives up write access. The SLAVE request repeats the switch's own generation, since a higher
   * one would be stored without demoting the master.
   */
  void becomeStandby() {
    // In a storm, port status for standbys would triple the messages.
    channel.send(Request.DISABLE_SLAVE_PORT_STATUS);
    generationQueryXid = channel.sendRequest(new RoleRequest(Role.NO_CHANGE, 0));
  }

  /** Sends an echo request, unless the master session does so already. */
  void probe() {
    if (master == null) {
      channel.sendNow(Request.ECHO);
    }
  }

  /** Returns whether the round trip is too long for the view. */
  boolean isDistant() {
    return roundTrips.isDistant(master != null, registry.getNanos());
  }

  void onSecondElapsed() {
    channel.onSecondElapsed();
    if (master != null) {
      roundTrips.recordMasterRoundTrip(master.getMinRoundTripNanos());
    } else if (state == State.IDENTIFIED && !channel.isClosed()) {
      roundTrips.sendEchoIfDue(registry.getNanos());
    }
    idleSeconds++;
    if (idleSeconds == TIMEOUT_SECONDS) {
      channel.close("no answer for " + TIMEOUT_SECONDS + " s");
    } else if (idleSeconds == PROBE_AFTER_SECONDS
        && state == State.IDENTIFIED
        && !channel.isClosed()) {
      probe();
    }
  }

  /** Closes without a log line, since the switch reconnects repeatedly. */
  void closeUnlessFenced() {
    if (!wasFenced()) {
      channel.closeQuietly();
    }
  }

  @Override
  public void onClosed() {
    channel.onClosed();
    registry.onClosed(this, dpid);
  }

  @Override
  public void onMessage(int xid, SwitchMessage message) {
    if (channel.isClosed()) {
      return;
    }
    if (message instanceof SwitchMessage.EchoRequest request) {
      channel.answerEcho(xid, request);
    }
    if (message instanceof SwitchMessage.Description description) {
      channel.setDescription(description);
      if (channel.needsCachePurges()) {
        // The reply precedes the listing of the tables.
        descriptionXid = channel.sendNow(Request.METER_FEATURES);
      }
    }
    if (message instanceof SwitchMessage.MeterFeatures features) {
      channel.setMeterFeatures(features);
    }
    if (state != State.IDENTIFIED) {
      continueHandshake(xid, message);
      return;
    }
    idleSeconds = 0;
    if (message == SwitchMessage.Signal.ECHO_REPLY && roundTrips.isAwaited(xid)) {
      roundTrips.recordReply(registry.getNanos());
      return;
    }
    if (discoveryListener != null) {
      discoveryListener.accept(message);
    }

    if (message instanceof SwitchMessage.PortStatus) {
      portEventCount++;
    }
    // The switch chooses the xid of an echo request.
    Consumer<SwitchMessage> replyHandler =
        message instanceof SwitchMessage.EchoRequest ? null : channel.recordReply(xid, message);
    if (replyHandler != null) {
      replyHandler.accept(message);
    } else if (master != null) {
      master.onMessage(xid, message);
    } else if (xid != SwitchChannel.NO_XID) {
      continueStandbyRequest(xid, message);
    }
  }

  private void continueHandshake(int xid, SwitchMessage message) {
    if (state == State.AWAITING_HELLO && message instanceof SwitchMessage.Hello hello) {
      if (hello.compatible()) {
        state = State.AWAITING_FEATURES;
        // The description selects the connection's dialect; without one it is the standard dialect.
        descriptionXid = channel.send(Request.DESCRIPTION);
        channel.sendNow(Request.FEATURES);
      } else {
        channel.sendNow(Request.HELLO_FAILED);
        channel.close("the switch does not support OpenFlow 1.3");
      }
    } else if (state == State.AWAITING_FEATURES
        && message instanceof SwitchMessage.Features features) {
      if (features.auxiliaryId() != 0) {
        channel.close("auxiliary_id " + features.auxiliaryId() + " must be 0");
        return;
      }
      state = State.IDENTIFIED;
      dpid = features.dpid();
      channel.setTableCount(features.tableCount());
      registry.onIdentified(this, dpid);
      if (master == null) {
        becomeStandby();
        initialQueryXid = generationQueryXid;
      }
    } else if (message instanceof SwitchMessage.ErrorReply error
        && (state == State.AWAITING_HELLO || xid != descriptionXid)) {
      channel.close("the handshake failed with " + error);
    }
  }

  private void continueStandbyRequest(int xid, SwitchMessage message) {
    if (xid == generationQueryXid && message instanceof SwitchMessage.RoleReply reply) {
      generationQueryXid = SwitchChannel.NO_XID;
      initialGeneration = xid == initialQueryXid ? reply.generation() : initialGeneration;
      if (reply.role() != Role.SLAVE) {
        long generation = reply.generation() == UNDEFINED_GENERATION ? 0 : reply.generation();
        slaveRequestXid = channel.sendRequest(new RoleRequest(Role.SLAVE, generation));
      }
    } else if (xid == slaveRequestXid
        && message instanceof SwitchMessage.ErrorReply error
        && error.isStaleGeneration()) {
      slaveRequestXid = SwitchChannel.NO_XID;
      becomeStandby();
    }
  }
}
