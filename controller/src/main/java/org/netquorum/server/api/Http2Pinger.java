package org.netquorum.server.api;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.Http2ConnectionDecoder;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameListenerDecorator;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.netquorum.transport.ProcessClock;

/** Sends the pings of one connection, one at a time. Confined to the connection's event loop. */
final class Http2Pinger {
  private final Channel channel;
  private boolean isObserving;
  private long payload;
  private @Nullable CompletableFuture<Boolean> sentPing;
  private @Nullable CompletableFuture<Boolean> nextPing;

  Http2Pinger(Channel channel) {
    this.channel = channel;
  }

  boolean isHttp2() {
    return channel.pipeline().context(Http2ConnectionHandler.class) != null;
  }

  /**
   * Completes with true after everything that the client had written before this call has been
   * read, and never if the connection ends first. Requires {@link #isHttp2}.
   */
  CompletableFuture<Boolean> sendPing() {
    CompletableFuture<Boolean> ping = nextPing == null ? new CompletableFuture<>() : nextPing;
    nextPing = ping;
    sendNextPing();
    return ping.copy();
  }

  private void sendNextPing() {
    ChannelHandlerContext context = channel.pipeline().context(Http2ConnectionHandler.class);
    if (sentPing != null || nextPing == null || context == null) {
      return;
    }
    Http2ConnectionHandler http2 = (Http2ConnectionHandler) context.handler();
    if (!isObserving) {
      isObserving = true;
      observeAcknowledgements(http2.decoder());
    }
    sentPing = nextPing;
    nextPing = null;
    payload = ProcessClock.getNanos();
    http2.encoder().writePing(context, false, payload, context.newPromise());
    context.flush();
  }

  private void observeAcknowledgements(Http2ConnectionDecoder decoder) {
    decoder.frameListener(
        new Http2FrameListenerDecorator(decoder.frameListener()) {
          @Override
          public void onPingAckRead(ChannelHandlerContext context, long data)
              throws Http2Exception {
            CompletableFuture<Boolean> acknowledged = sentPing;
            if (acknowledged != null && data == payload) {
              sentPing = null;
              acknowledged.complete(true);
              sendNextPing();
            } else {
              super.onPingAckRead(context, data);
            }
          }
        });
  }
}
