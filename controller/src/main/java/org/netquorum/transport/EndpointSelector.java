package org.netquorum.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Reads the first byte of an accepted connection and moves it to the endpoint that it selects. */
final class EndpointSelector extends SimpleChannelInboundHandler<ByteBuf> {
  private final List<PeerEndpoint> endpoints;

  EndpointSelector(List<PeerEndpoint> endpoints) {
    this.endpoints = endpoints;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    context
        .executor()
        .schedule(
            () -> {
              if (!context.isRemoved()) {
                context.close();
              }
            },
            PeerConnection.HANDSHAKE_TIMEOUT_NANOS,
            TimeUnit.NANOSECONDS);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf input) {
    for (PeerEndpoint endpoint : endpoints) {
      if (input.readableBytes() == 1
          && input.getByte(input.readerIndex()) == endpoint.getSelector()) {
        context.pipeline().remove(this);
        Channel channel = context.channel();
        channel.deregister().addListener(_ -> register(channel, endpoint));
        return;
      }
    }
    context.close();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    context.close();
  }

  private static void register(Channel channel, PeerEndpoint endpoint) {
    endpoint
        .getScheduler()
        .getEventLoop()
        .register(channel)
        .addListener(result -> {
          if (result.isSuccess()) {
            new PeerConnection(endpoint, channel, null).start();
          }
        });
  }
}
