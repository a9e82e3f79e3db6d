package org.netquorum.southbound.session;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.netquorum.southbound.openflow.ControllerMessage;
import org.netquorum.southbound.openflow.ControllerMessage.Request;
import org.netquorum.southbound.openflow.ControllerMessage.RoleRequest;
import org.netquorum.southbound.openflow.Dialect;
import org.netquorum.southbound.openflow.Pipeline;
import org.netquorum.southbound.openflow.Role;
import org.netquorum.southbound.openflow.SwitchConnection;
import org.netquorum.southbound.openflow.SwitchMessage;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One connection: the handshake, the standby role, and the idle and request timeouts. */
public final class SwitchSession implements SwitchConnection.Handler {
  private static final Logger LOG = LoggerFactory.getLogger(SwitchSession.class);
  private static final int PROBE_AFTER_SECONDS = 10;
  private static final int TIMEOUT_SECONDS = 20;
  static final int REQUEST_TIMEOUT_SECONDS = 10;

  /** What Open vSwitch reports before it has received a generation. */
  private static final long UNDEFINED_GENERATION = -1;

  /** Marks the absence of an outstanding request; asynchronous messages use it as their xid. */
  public static final int NO_XID = 0;

  private enum State {
    AWAITING_HELLO,
    AWAITING_FEATURES,
    IDENTIFIED,
    CLOSED
  }

  private static final class PendingRequest {
    final int xid;
    final ControllerMessage request;
    final @Nullable Consumer<SwitchMessage> replyHandler;
    int elapsedSeconds;

    PendingRequest(
        int xid, ControllerMessage request, @Nullable Consumer<SwitchMessage> replyHandler) {
      this.xid = xid;
      this.request = request;
      this.replyHandler = replyHandler;
    }
  }

  private final List<PendingRequest> pendingRequests = new ArrayList<>(0);
  private final SwitchConnection connection;
  private final SessionRegistry registry;
  private State state = State.AWAITING_HELLO;
  private @Nullable MasterSession master;
  private @Nullable Consumer<SwitchMessage> discoveryListener;
  private Dialect dialect = Dialect.STANDARD;
  private boolean supportsNestedPrefixes;
  private int tableCount;
  private long dpid;
  private long lastReadGeneration = UNDEFINED_GENERATION;
  private long initialGeneration = UNDEFINED_GENERATION;
  private int initialQueryXid;
  private int lastXid;
  private int descriptionXid;
  private int generationQueryXid;
  private int slaveRequestXid;
  private int idleSeconds;
  private int portEventCount;
  private boolean isCorked;
  private boolean isFlushDeferred;

  SwitchSession(SwitchConnection connection, SessionRegistry registry) {
    this.connection = connection;
    this.registry = registry;
  }

  void start() {
    sendNow(Request.HELLO);
  }

  /** Buffers {@code message} and returns its xid. */
  public int send(ControllerMessage message) {
    lastXid = lastXid == -1 ? 1 : lastXid + 1;
    connection.send(lastXid, message);
    return lastXid;
  }

  public int sendNow(ControllerMessage message) {
    int xid = send(message);
    flush();
    return xid;
  }

  public void flush() {
    isFlushDeferred = isCorked;
    if (!isCorked) {
      connection.flush();
    }
  }

  /** All messages until {@link #uncork} share one write. */
  void cork() {
    isCorked = true;
  }

  void uncork() {
    isCorked = false;
    if (isFlushDeferred) {
      flush();
    }
  }

  /** Sends {@code request}, and closes the connection if its reply stays incomplete. */
  public int sendRequest(ControllerMessage request) {
    return sendRequest(request, null);
  }

  /**
   * {@code replyHandler} receives each part of the reply; null leaves them to the master session.
   */
  public int sendRequest(
      ControllerMessage request, @Nullable Consumer<SwitchMessage> replyHandler) {
    int xid = bufferRequest(request, replyHandler);
    flush();
    return xid;
  }

  int bufferRequest(ControllerMessage request, @Nullable Consumer<SwitchMessage> replyHandler) {
    int xid = send(request);
    pendingRequests.add(new PendingRequest(xid, request, replyHandler));
    return xid;
  }

  public Pipeline getPipeline() {
    return Pipeline.forSwitch(dialect, tableCount, registry.getHandoffTable());
  }

  /** False for a switch that gave no description. */
  boolean supportsNestedPrefixes() {
    return supportsNestedPrefixes;
  }

  Dialect getDialect() {
    return dialect;
  }

  @Nullable MasterSession getMaster() {
    return master;
  }

  boolean isClosed() {
    return state == State.CLOSED;
  }

  /** {@code listener} gets every message, before the master session does. */
  void setDiscoveryListener(@Nullable Consumer<SwitchMessage> listener) {
    discoveryListener = listener;
  }

  /** Returns the number of port status messages so far. A standby gets none. */
  int getPortEventCount() {
    return portEventCount;
  }

  public String getRemoteAddress() {
    return connection.getRemoteAddress();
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
      send(new ControllerMessage.WriteMarker(marker, /* addsGroup= */ true));
      send(new ControllerMessage.WriteMarker(marker, /* addsGroup= */ false));
      send(Request.BARRIER);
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
    if (master == null && lastReadGeneration != epoch && pendingRequests.isEmpty()) {
      sendRequest(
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

  /** Routes messages to {@code master}; a SLAVE request must not follow its MASTER request. */
  void setMaster(@Nullable MasterSession master) {
    this.master = master;
    if (master != null) {
      generationQueryXid = NO_XID;
      slaveRequestXid = NO_XID;
    }
  }

  /**
   * Gives up write access. The SLAVE request repeats the switch's own generation, since a higher
   * one would be stored without demoting the master.
   */
  void becomeStandby() {
    // In a storm, port status for standbys would triple the messages.
    send(Request.DISABLE_SLAVE_PORT_STATUS);
    generationQueryXid = sendRequest(new RoleRequest(Role.NO_CHANGE, 0));
  }

  /** Sends an echo request, unless the master session does so already. */
  void probe() {
    if (master == null) {
      sendNow(Request.ECHO);
    }
  }

  void exemptFromEviction() {
    connection.exemptFromEviction();
  }

  void onSecondElapsed() {
    // A switch that ignores statistics or group requests is still usable.
    pendingRequests.removeIf(pending ->
        (pending.request == Request.PORT_STATISTICS || pending.request == Request.GROUPS)
            && pending.elapsedSeconds == REQUEST_TIMEOUT_SECONDS);
    for (PendingRequest pending : pendingRequests) {
      if (++pending.elapsedSeconds > REQUEST_TIMEOUT_SECONDS) {
        close(
            "no answer to the request "
                + pending.request
                + " for "
                + REQUEST_TIMEOUT_SECONDS
                + " s");
      }
    }
    idleSeconds++;
    if (idleSeconds == TIMEOUT_SECONDS) {
      close("no answer for " + TIMEOUT_SECONDS + " s");
    } else if (idleSeconds == PROBE_AFTER_SECONDS && state == State.IDENTIFIED) {
      probe();
    }
  }

  public void close(String reason) {
    if (state != State.CLOSED) {
      LOG.warn("Closing {}: {}", connection, reason);
      state = State.CLOSED;
      connection.close();
    }
  }

  /** Closes without a log line, since the switch reconnects repeatedly. */
  void closeUnlessFenced() {
    if (!wasFenced()) {
      closeQuietly();
    }
  }

  void closeQuietly() {
    if (state != State.CLOSED) {
      state = State.CLOSED;
      connection.close();
    }
  }

  @Override
  public void onClosed() {
    state = State.CLOSED;
    registry.onClosed(this, dpid);
  }

  @Override
  public void onMessage(int xid, SwitchMessage message) {
    if (state == State.CLOSED) {
      return;
    }
    if (message instanceof SwitchMessage.EchoRequest request) {
      connection.send(xid, new ControllerMessage.EchoReply(request.data()));
      connection.flush();
    }
    if (message instanceof SwitchMessage.Description description) {
      dialect = description.dialect();
      supportsNestedPrefixes = description.supportsNestedPrefixes();
    }
    if (state != State.IDENTIFIED) {
      continueHandshake(xid, message);
      return;
    }
    idleSeconds = 0;
    if (discoveryListener != null) {
      discoveryListener.accept(message);
    }

    if (message instanceof SwitchMessage.PortStatus) {
      portEventCount++;
    }
    // The switch chooses the xid of an echo request.
    PendingRequest answered =
        message instanceof SwitchMessage.EchoRequest ? null : recordReply(xid, message);
    if (answered != null && answered.replyHandler != null) {
      answered.replyHandler.accept(message);
    } else if (master != null) {
      master.onMessage(xid, message);
    } else if (xid != NO_XID) {
      continueStandbyRequest(xid, message);
    }
  }

  /** Returns the request that {@code message} answers, or null. */
  private @Nullable PendingRequest recordReply(int xid, SwitchMessage message) {
    for (int index = 0; index < pendingRequests.size(); index++) {
      PendingRequest pending = pendingRequests.get(index);
      if (pending.xid == xid) {
        // Later requests may be queued behind this reply.
        pendingRequests
            .subList(index, pendingRequests.size())
            .forEach(later -> later.elapsedSeconds = 0);
        return message.last() ? pendingRequests.remove(index) : pending;
      }
    }
    return null;
  }

  private void continueHandshake(int xid, SwitchMessage message) {
    if (state == State.AWAITING_HELLO && message instanceof SwitchMessage.Hello hello) {
      if (hello.compatible()) {
        state = State.AWAITING_FEATURES;
        // The description selects the connection's dialect; without one it is the standard dialect.
        descriptionXid = send(Request.DESCRIPTION);
        sendNow(Request.FEATURES);
      } else {
        sendNow(Request.HELLO_FAILED);
        close("the switch does not support OpenFlow 1.3");
      }
    } else if (state == State.AWAITING_FEATURES
        && message instanceof SwitchMessage.Features features) {
      if (features.auxiliaryId() != 0) {
        close("auxiliary_id " + features.auxiliaryId() + " must be 0");
        return;
      }
      state = State.IDENTIFIED;
      dpid = features.dpid();
      tableCount = features.tableCount();
      registry.onIdentified(this, dpid);
      if (master == null) {
        becomeStandby();
        initialQueryXid = generationQueryXid;
      }
    } else if (message instanceof SwitchMessage.ErrorReply error
        && (state == State.AWAITING_HELLO || xid != descriptionXid)) {
      close("the handshake failed with " + error);
    }
  }

  private void continueStandbyRequest(int xid, SwitchMessage message) {
    if (xid == generationQueryXid && message instanceof SwitchMessage.RoleReply reply) {
      generationQueryXid = NO_XID;
      initialGeneration = xid == initialQueryXid ? reply.generation() : initialGeneration;
      if (reply.role() != Role.SLAVE) {
        long generation = reply.generation() == UNDEFINED_GENERATION ? 0 : reply.generation();
        slaveRequestXid = sendRequest(new RoleRequest(Role.SLAVE, generation));
      }
    } else if (xid == slaveRequestXid
        && message instanceof SwitchMessage.ErrorReply error
        && error.isStaleGeneration()) {
      slaveRequestXid = NO_XID;
      becomeStandby();
    }
  }
}
