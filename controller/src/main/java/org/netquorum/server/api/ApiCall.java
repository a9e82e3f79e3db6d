package org.netquorum.server.api;

import com.linecorp.armeria.common.HttpData;
import com.linecorp.armeria.common.HttpHeaderNames;
import com.linecorp.armeria.common.logging.RequestLogProperty;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.netty.util.AttributeKey;
import java.net.InetSocketAddress;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.netquorum.model.Grant;
import org.netquorum.runtime.ClientId;
import org.netquorum.runtime.ConnectionOrder;
import org.netquorum.token.TokenTable;

/**
 * One HTTP request or gRPC stream: its client, and the memory that it holds until the last byte of
 * its reply is written. Thread-safe.
 */
public final class ApiCall {
  private static final AttributeKey<ApiCall> KEY = AttributeKey.valueOf(ApiCall.class, "call");

  /** The approximate size of the server library's objects for one call. */
  private static final int OVERHEAD_BYTES = 6 << 10;

  /** The approximate size of the objects for one chunk of request data. */
  private static final int MIN_CHUNK_BYTES = 64;

  final ServiceRequestContext context;
  final ApiConnection connection;
  private final CallMemoryLimiter.Account account;
  private final LargeReplyLimiter largeReplies;
  private final @Nullable String token;
  private final ClientId client;
  private final Executor eventLoop;
  private final long callNumber;
  private BooleanSupplier hasUnreadInput = () -> false;
  private volatile boolean hasLargeReply;
  private volatile @Nullable Grant grant;
  private long heldBytes;
  private long requestBytes;
  private @Nullable QueuedMessageCounter queuedMessages;
  private int lastDataBytes;
  private boolean finished;
  private long arrivalNanos;
  private ConnectionOrder order = ConnectionOrder.NONE;

  /** Runs on the event loop of the connection. */
  ApiCall(
      ServiceRequestContext context,
      Executor eventLoop,
      CallMemoryLimiter.Account account,
      LargeReplyLimiter largeReplies) {
    this.context = context;
    this.eventLoop = eventLoop;
    this.account = account;
    this.largeReplies = largeReplies;
    connection = account.connection;
    arrivalNanos = connection.arrivals.getArrivalNanos();
    InetSocketAddress remote = context.remoteAddress();
    token = Authorizer.parseToken(context.request().headers().get(HttpHeaderNames.AUTHORIZATION));
    client =
        new ClientId(
            31 * Objects.hashCode(token) + remote.getAddress().hashCode(), remote.getPort());
    context.setAttr(KEY, this);
    callNumber = connection.addCall();
    addBytes(OVERHEAD_BYTES);
    context.log().whenComplete().thenRun(this::finish);
  }

  /** Returns the call whose handler is running on this thread. */
  public static ApiCall getCurrent() {
    return Objects.requireNonNull(ServiceRequestContext.current().attr(KEY));
  }

  /** Returns the thread of the connection. Calls on the same thread get the same object. */
  public Executor getEventLoop() {
    return eventLoop;
  }

  /** Runs {@code task} on the event loop, with this call as the current one. */
  public void runInContext(Runnable task) {
    context.eventLoop().execute(task);
  }

  /** Returns 0 if the request has no bearer token. */
  long getTokenId() {
    return token == null ? 0 : TokenTable.computeTokenId(token);
  }

  /** Requires that the call is authorized, as it is when a handler runs. */
  public Grant getGrant() {
    return Objects.requireNonNull(grant, "the call is not authorized");
  }

  void setGrant(Grant authorized) {
    grant = authorized;
  }

  public ClientId getClient() {
    return client;
  }

  /** Returns a time that precedes the arrival of the request. Runs on the event loop. */
  long getArrivalNanos() {
    return arrivalNanos;
  }

  /**
   * Orders this call after the earlier ones of its HTTP/1 connection. The result completes when
   * those have ended. Runs on the event loop.
   */
  CompletableFuture<?> enqueueOnConnection() {
    order = connection.createNextOrder();
    return connection.enqueueCall(context.log().whenComplete());
  }

  /** Runs on the event loop. */
  ConnectionOrder getConnectionOrder() {
    return order;
  }

  /**
   * Completes with true if the caller still waited after this call, or has sent a cancellation that
   * has reached the handler. Runs on the event loop.
   */
  CompletableFuture<Boolean> probeCaller() {
    if (context.isCancelled()
        || (!context.sessionProtocol().isMultiplex()
            && context.log().isAvailable(RequestLogProperty.RESPONSE_HEADERS))) {
      return CompletableFuture.completedFuture(false);
    }
    // The library delivers the frames that precede an acknowledgement in tasks of their own.
    return connection
        .probeClient(callNumber)
        .thenApplyAsync(
            isOpen -> isOpen && !context.isCancelled() && !hasUnreadInput.getAsBoolean(),
            eventLoop);
  }

  /** Declares that the current message of a stream ends in the bytes last read. */
  void updateArrival() {
    arrivalNanos = connection.arrivals.getArrivalNanos();
  }

  /**
   * Runs {@code work} when there is memory for a reply of about {@code estimatedBytes}, or fails
   * with {@code OVERLOADED}. The memory stays allotted until the reply is written.
   */
  public <T> CompletableFuture<T> startLargeReply(
      long estimatedBytes, Supplier<CompletableFuture<T>> work) {
    hasLargeReply = true;
    return largeReplies.startReply(this, estimatedBytes, work);
  }

  boolean hasSpareMemory() {
    return account.hasSpareMemory();
  }

  /** Charges the client for memory, until the call ends or a negative count returns it. */
  public void addBytes(long byteCount) {
    synchronized (this) {
      if (finished) {
        return;
      }
      heldBytes += byteCount;
    }
    account.addBytes(byteCount);
  }

  /** Runs on the event loop. */
  void onRequestData(HttpData data) {
    long chunkBytes = Math.max(MIN_CHUNK_BYTES, data.length());
    if (queuedMessages != null) {
      chunkBytes += queuedMessages.addChunk(data.array());
    }
    requestBytes += chunkBytes;
    addBytes(chunkBytes);
  }

  /** Raises the charge of a compressed request to {@code decodedBytes}. Runs on the event loop. */
  void onRequestDecoded(int decodedBytes) {
    if (decodedBytes > requestBytes) {
      addBytes(decodedBytes - requestBytes);
      requestBytes = decodedBytes;
    }
  }

  /** Sets the test for input of a stream that may hold a cancellation. Runs on the event loop. */
  void setUnreadInputTest(BooleanSupplier test) {
    hasUnreadInput = test;
  }

  /** Declares, before its first data, that the request is a stream. Runs on the event loop. */
  void startRequestStream() {
    queuedMessages = new QueuedMessageCounter();
  }

  /** Returns the memory of the message that a stream has consumed. Runs on the event loop. */
  void releaseRequestData() {
    long queuedBytes = Objects.requireNonNull(queuedMessages).removeMessage();
    addBytes(queuedBytes - requestBytes);
    requestBytes = queuedBytes;
  }

  /** Runs on the event loop, which takes the next data only when the previous is written. */
  void onResponseData(HttpData data) {
    if (!hasLargeReply) {
      addBytes(data.length() - lastDataBytes);
      lastDataBytes = data.length();
    }
  }

  private void finish() {
    long returnedBytes;
    synchronized (this) {
      finished = true;
      returnedBytes = heldBytes;
    }
    account.addBytes(-returnedBytes);
    connection.removeCall();
  }
}
