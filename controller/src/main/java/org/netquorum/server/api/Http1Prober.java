package org.netquorum.server.api;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.ChannelPromise;
import io.netty.channel.unix.RawUnixChannelOption;
import io.netty.handler.ssl.SslHandler;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The substitute for a ping in HTTP/1. It sends the first bytes of the next response early, and
 * waits for their TCP acknowledgement, which a closed socket answers with a reset instead. The byte
 * stream stays the same. Confined to the connection's event loop.
 */
final class Http1Prober extends ChannelOutboundHandlerAdapter {
  private static final byte[] RESPONSE_PREFIX = "HTTP/1.1".getBytes(StandardCharsets.US_ASCII);

  /** A receiver delays the acknowledgement of a single segment, by 40 ms on Linux. */
  private static final int SEGMENTS_PER_PROBE = 2;

  private static final long MIN_POLL_NANOS = 200_000L;

  // The fields of Linux's struct tcp_info. The library's copy lacks tcpi_notsent_bytes.
  private static final RawUnixChannelOption TCP_INFO =
      new RawUnixChannelOption("TCP_INFO", /* level= */ 6, /* optname= */ 11, /* length= */ 148);
  private static final int STATE_OFFSET = 0;
  private static final int UNACKED_OFFSET = 24;
  private static final int BYTES_RECEIVED_OFFSET = 128;
  private static final int NOTSENT_BYTES_OFFSET = 144;
  private static final int TCP_ESTABLISHED = 1;

  private final Channel channel;
  private final LongSupplier readByteCount;
  private final @Nullable SslHandler tls;

  /** The bytes of {@link #RESPONSE_PREFIX} that were sent ahead of their response. */
  private int earlyByteCount;

  /**
   * Adds itself where the output is plain text.
   *
   * @param socketHandler is next to the socket
   * @param readByteCount returns the number of bytes that were read from the socket
   */
  Http1Prober(ChannelHandlerContext socketHandler, LongSupplier readByteCount) {
    this.readByteCount = readByteCount;
    channel = socketHandler.channel();
    ChannelPipeline pipeline = channel.pipeline();
    tls = pipeline.get(SslHandler.class);
    pipeline.addAfter((tls == null ? socketHandler : pipeline.context(tls)).name(), null, this);
  }

  /**
   * Completes with true if the client's socket was open after this call. The caller must complete
   * the result at its timeout. Requires that the next output is the start of a response.
   */
  CompletableFuture<Boolean> sendProbe() {
    if (earlyByteCount + SEGMENTS_PER_PROBE > RESPONSE_PREFIX.length) {
      return CompletableFuture.completedFuture(false);
    }
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    ChannelHandlerContext context = channel.pipeline().context(this);
    ChannelPromise written = context.newPromise();
    for (int segment = 1; segment <= SEGMENTS_PER_PROBE; segment++) {
      context.writeAndFlush(
          Unpooled.wrappedBuffer(RESPONSE_PREFIX, earlyByteCount++, 1),
          segment == SEGMENTS_PER_PROBE ? written : context.newPromise());
    }
    written.addListener(write -> {
      if (write.isSuccess()) {
        pollAcknowledgement(result, /* elapsedNanos= */ 0);
      } else {
        result.complete(false);
      }
    });
    return result;
  }

  private void pollAcknowledgement(CompletableFuture<Boolean> result, long elapsedNanos) {
    ByteBuffer info = channel.isOpen() ? channel.config().getOption(TCP_INFO) : null;
    if (result.isDone()
        || info == null
        || info.get(STATE_OFFSET) != TCP_ESTABLISHED
        || (tls != null && tls.sslCloseFuture().isDone())) {
      result.complete(false);
    } else if (info.order(ByteOrder.nativeOrder()).getInt(UNACKED_OFFSET) == 0
        && info.getInt(NOTSENT_BYTES_OFFSET) == 0
        // Unread bytes may hold a close_notify, which leaves the state of TCP unchanged.
        && (tls == null || info.getLong(BYTES_RECEIVED_OFFSET) == readByteCount.getAsLong())) {
      result.complete(true);
    } else {
      long delayNanos = MIN_POLL_NANOS + elapsedNanos / 8;
      channel
          .eventLoop()
          .schedule(
              () -> pollAcknowledgement(result, elapsedNanos + delayNanos),
              delayNanos,
              TimeUnit.NANOSECONDS);
    }
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    if (earlyByteCount > 0 && message instanceof ByteBuf buffer) {
      int skippedCount = Math.min(earlyByteCount, buffer.readableBytes());
      buffer.skipBytes(skippedCount);
      earlyByteCount -= skippedCount;
    }
    context.write(message, promise);
  }
}
