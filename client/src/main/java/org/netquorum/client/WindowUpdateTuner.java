package org.netquorum.client;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http2.DefaultHttp2LocalFlowController;
import io.netty.handler.codec.http2.Http2ConnectionHandler;

/**
 * Makes a connection report consumed bytes early. Window updates are a controller's only sign that
 * a stream is read, and gRPC sends none until half of a window of 1 to 8 MiB is consumed.
 */
final class WindowUpdateTuner extends ChannelInboundHandlerAdapter {
  /** The fraction of the window that remains when an update is sent. */
  private static final float WINDOW_UPDATE_RATIO = 63f / 64;

  private WindowUpdateTuner() {}

  static Channel createChannel() {
    Channel channel = new NioSocketChannel();
    channel.pipeline().addFirst(new WindowUpdateTuner());
    return channel;
  }

  /** The ratio applies to later streams, and gRPC opens none before it has read the settings. */
  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    Http2ConnectionHandler http2 = context.pipeline().get(Http2ConnectionHandler.class);
    if (http2 != null
        && http2.decoder().flowController() instanceof DefaultHttp2LocalFlowController flow) {
      flow.windowUpdateRatio(WINDOW_UPDATE_RATIO);
    }
    context.fireChannelRead(message);
    if (http2 != null && !context.isRemoved()) {
      context.pipeline().remove(this);
    }
  }
}
