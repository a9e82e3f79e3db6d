package org.netquorum.server.api;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.CombinedChannelDuplexHandler;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;

/**
 * Keeps a cleartext connection that begins with HTTP/1 on that protocol. The JDK's client loses
 * responses after an upgrade to HTTP/2, and the server library has no option to decline one.
 */
final class UpgradeFilter extends ChannelInboundHandlerAdapter {
  /** The library adds its codec after this many bytes, which are too few for a request. */
  private int remainingDetectionBytes = 4;

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf data = (ByteBuf) message;
    int byteCount = Math.min(remainingDetectionBytes, data.readableBytes());
    remainingDetectionBytes -= byteCount;
    context.fireChannelRead(data.readBytes(byteCount));
    if (remainingDetectionBytes > 0) {
      data.release();
      return;
    }
    ChannelHandlerContext codec = context.pipeline().context(CombinedChannelDuplexHandler.class);
    if (codec != null) {
      context.pipeline().addAfter(codec.name(), null, new HeaderRemover());
    }
    context.fireChannelRead(data);
    context.pipeline().remove(this);
  }

  private static final class HeaderRemover extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      if (message instanceof HttpRequest request) {
        request.headers().remove(HttpHeaderNames.UPGRADE);
      }
      context.fireChannelRead(message);
    }
  }
}
