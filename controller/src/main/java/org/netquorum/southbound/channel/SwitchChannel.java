package org.netquorum.southbound.channel;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.netquorum.model.HandoffTable;
import org.netquorum.southbound.openflow.ControllerIds;
import org.netquorum.southbound.openflow.ControllerMessage;
import org.netquorum.southbound.openflow.ControllerMessage.Request;
import org.netquorum.southbound.openflow.Dialect;
import org.netquorum.southbound.openflow.Pipeline;
import org.netquorum.southbound.openflow.SwitchConnection;
import org.netquorum.southbound.openflow.SwitchMessage;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The messages to one switch: their xids, shared writes, and the requests that await a reply. */
public final class SwitchChannel {
  private static final Logger LOG = LoggerFactory.getLogger(SwitchChannel.class);

  public static final int REQUEST_TIMEOUT_SECONDS = 10;

  /** Marks the absence of an outstanding request; asynchronous messages use it as their xid. */
  public static final int NO_XID = 0;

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

  private final SwitchConnection connection;
  private final HandoffTable handoffTable;
  private final List<PendingRequest> pendingRequests = new ArrayList<>(0);
  private Dialect dialect = Dialect.STANDARD;
  private boolean supportsNestedPrefixes;
  private boolean needsCachePurges;
  private int tableCount;
  private int controllerId = ControllerIds.DEFAULT_ID;
  private int lastXid;
  private boolean isCorked;
  private boolean isFlushDeferred;
  private boolean isClosed;

  public SwitchChannel(SwitchConnection connection, HandoffTable handoffTable) {
    this.connection = connection;
    this.handoffTable = handoffTable;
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
  public void cork() {
    isCorked = true;
  }

  public void uncork() {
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

  public int bufferRequest(
      ControllerMessage request, @Nullable Consumer<SwitchMessage> replyHandler) {
    int xid = send(request);
    pendingRequests.add(new PendingRequest(xid, request, replyHandler));
    return xid;
  }

  public int getControllerId() {
    return controllerId;
  }

  /** Buffers the subscription to the packet-ins of the rules of {@code clusterVersion}. */
  public void updateControllerId(int clusterVersion) {
    int selectedId = ControllerIds.selectId(dialect, clusterVersion);
    if (selectedId != controllerId) {
      controllerId = selectedId;
      send(new ControllerMessage.SetControllerId(selectedId));
    }
  }

  /** Lets the rules of Open vSwitch match the ports of first fragments, unless it drops those. */
  public void enableFragmentPorts() {
    sendRequest(
        Request.CONFIG,
        reply -> {
          if (reply instanceof SwitchMessage.Config config && config.hidesFragmentPorts()) {
            sendNow(new ControllerMessage.SetConfig(config.withFragmentPorts()));
          }
        });
  }

  public Pipeline getPipeline() {
    return Pipeline.forSwitch(dialect, tableCount, handoffTable);
  }

  /** False for a switch that gave no description. */
  public boolean supportsNestedPrefixes() {
    return supportsNestedPrefixes;
  }

  public Dialect getDialect() {
    return dialect;
  }

  public String getRemoteAddress() {
    return connection.getRemoteAddress();
  }

  public void exemptFromEviction() {
    connection.exemptFromEviction();
  }

  public void setDescription(SwitchMessage.Description description) {
    dialect = description.dialect();
    supportsNestedPrefixes = description.supportsNestedPrefixes();
    needsCachePurges = description.mayModifyWrongFlow();
  }

  public void setMeterFeatures(SwitchMessage.MeterFeatures features) {
    needsCachePurges &= !features.isKernelDatapath();
  }

  /** Returns whether a revalidation may modify the wrong one of two overlapping cached flows. */
  public boolean needsCachePurges() {
    return needsCachePurges;
  }

  public void setTableCount(int tableCount) {
    this.tableCount = tableCount;
  }

  public void answerEcho(int xid, SwitchMessage.EchoRequest request) {
    connection.send(xid, new ControllerMessage.EchoReply(request.data()));
    connection.flush();
  }

  public boolean hasPendingRequests() {
    return !pendingRequests.isEmpty();
  }

  /** Records a reply. Returns the handler of its request, or null if it has none. */
  public @Nullable Consumer<SwitchMessage> recordReply(int xid, SwitchMessage message) {
    for (int index = 0; index < pendingRequests.size(); index++) {
      PendingRequest pending = pendingRequests.get(index);
      if (pending.xid == xid) {
        // Later requests may be queued behind this reply.
        pendingRequests
            .subList(index, pendingRequests.size())
            .forEach(later -> later.elapsedSeconds = 0);
        if (message.last()) {
          pendingRequests.remove(index);
        }
        return pending.replyHandler;
      }
    }
    return null;
  }

  /** Closes the connection if a request has timed out. */
  public void onSecondElapsed() {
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
  }

  public boolean isClosed() {
    return isClosed;
  }

  public void close(String reason) {
    if (!isClosed) {
      LOG.warn("Closing {}: {}", connection, reason);
      closeQuietly();
    }
  }

  public void closeQuietly() {
    if (!isClosed) {
      isClosed = true;
      connection.close();
    }
  }

  /** The connection has ended, whichever side closed it. */
  public void onClosed() {
    isClosed = true;
  }
}
