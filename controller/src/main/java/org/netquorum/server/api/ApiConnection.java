package org.netquorum.server.api;

import com.linecorp.armeria.common.HttpRequest;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPromise;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.netquorum.runtime.ConnectionOrder;
import org.netquorum.transport.ConnectionLimiter;

/**
 * One API connection, observed next to its socket. Confined to its event loop, unless a method says
 * otherwise.
 */
final class ApiConnection extends IdleStateHandler {
  private static final int PING_INTERVAL_SECONDS = 2;
  private static final int PING_TIMEOUT_INTERVAL_COUNT = 5;

  /** Without this bound, the kernel would buffer megabytes for each client that does not read. */
  private static final long MAX_UNSENT_KERNEL_BYTES = 128 << 10;

  /** Allows for several retransmissions. */
  private static final long PROBE_TIMEOUT_MILLIS = 2_000;

  /** The watches in progress; any thread may change it. */
  final AtomicInteger watchCount = new AtomicInteger();

  final ArrivalTracker arrivals;
  private final Channel channel;
  private final Http2Pinger pinger;
  private @Nullable Http1Prober prober;
  private final ConnectionLimiter.Connection limitedConnection;
  private final long id = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
  private long requestCount;
  private @Nullable HttpRequest lastUpload;
  private CompletableFuture<?> lastCallEnd = CompletableFuture.completedFuture(true);
  private int callCount;
  private long startedCallCount;
  private int idleIntervalCount;
  private long submittedBytes;

  ApiConnection(Channel channel, ConnectionLimiter limiter) {
    super(PING_INTERVAL_SECONDS, 0, 0);
    this.channel = channel;
    channel.config().setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, MAX_UNSENT_KERNEL_BYTES);
    channel.pipeline().addFirst(this);
    pinger = new Http2Pinger(channel);
    arrivals = new ArrivalTracker(channel, pinger);
    limitedConnection = limiter.addConnection(ConnectionLimiter.Listener.API, channel, this::abort);
  }

  /** Callable from any thread. */
  @Nullable InetAddress getAddress() {
    return channel.remoteAddress() instanceof InetSocketAddress remote ? remote.getAddress() : null;
  }

  /** Returns the number of earlier calls. */
  long addCall() {
    callCount++;
    limitedConnection.recordUse(true);
    return startedCallCount++;
  }

  void removeCall() {
    limitedConnection.recordUse(--callCount > 0);
  }

  /**
   * Completes with true if a round trip has shown that the client still had this connection open
   * after this call. In HTTP/2, all that it had written until then has also been read.
   *
   * @param callNumber from {@link #addCall}, of a call whose response has not started
   */
  CompletableFuture<Boolean> probeClient(long callNumber) {
    CompletableFuture<Boolean> result;
    if (pinger.isHttp2()) {
      result = pinger.sendPing();
    } else if (channel.isOpen() && callNumber == startedCallCount - callCount) {
      // HTTP/1 calls end in their order, so the next output is the response of this one.
      if (prober == null) {
        prober = new Http1Prober(channel.pipeline().context(this), arrivals::getReadByteCount);
      }
      result = prober.sendProbe();
    } else {
      return CompletableFuture.completedFuture(false);
    }
    var timeout =
        channel
            .eventLoop()
            .schedule(() -> result.complete(false), PROBE_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    return result.whenComplete((_, _) -> timeout.cancel(false));
  }

  /** Returns the position of a request that has just arrived on this HTTP/1 connection. */
  ConnectionOrder createNextOrder() {
    return new ConnectionOrder(id, ++requestCount);
  }

  /**
   * Appends a call of this HTTP/1 connection, which {@code end} ends. The result completes when all
   * calls before it have ended.
   */
  CompletableFuture<?> enqueueCall(CompletableFuture<?> end) {
    CompletableFuture<?> previousEnd = lastCallEnd;
    lastCallEnd = CompletableFuture.allOf(previousEnd, end);
    return previousEnd;
  }

  /** Registers the request whose body is arriving on this HTTP/1 connection. */
  void setLastUpload(HttpRequest request) {
    lastUpload = request;
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) throws Exception {
    // The library would keep the partial body for another second.
    if (lastUpload != null) {
      lastUpload.abort();
    }
    super.channelInactive(context);
  }

  /** Returns the number of bytes that the socket has accepted. */
  long getSentBytes() {
    long pendingBytes =
        channel.config().getWriteBufferHighWaterMark() - channel.bytesBeforeUnwritable();
    return submittedBytes - pendingBytes;
  }

  /**
   * Closes the socket without the shutdown of HTTP/2 and TLS, which would wait for the client.
   * Callable from any thread.
   */
  void abort() {
    channel
        .eventLoop()
        .execute(() -> {
          if (channel.isOpen()) {
            // An idle connection may still have its last reply in the kernel's buffer.
            if (callCount > 0) {
              channel.config().setOption(ChannelOption.SO_LINGER, 0);
            }
            channel.pipeline().context(this).close();
          }
        });
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    if (message instanceof ByteBuf buffer) {
      submittedBytes += buffer.readableBytes();
    }
    context.write(message, promise);
  }

  /** Detects a vanished watcher. The library does not ping a connection that sends heartbeats. */
  @Override
  protected void channelIdle(ChannelHandlerContext context, IdleStateEvent event) {
    ChannelHandlerContext http2 =
        watchCount.get() == 0 ? null : channel.pipeline().context(Http2ConnectionHandler.class);
    if (http2 == null) {
      return;
    }
    idleIntervalCount = event.isFirst() ? 1 : idleIntervalCount + 1;
    if (idleIntervalCount >= PING_TIMEOUT_INTERVAL_COUNT) {
      abort();
    } else if (event.isFirst()) {
      ((Http2ConnectionHandler) http2.handler())
          .encoder()
          .writePing(http2, false, 0, http2.newPromise());
      http2.flush();
    }
  }
}
