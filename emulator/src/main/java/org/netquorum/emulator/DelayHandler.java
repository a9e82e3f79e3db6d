package org.netquorum.emulator;

import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import java.util.concurrent.TimeUnit;

/** Delays both directions of a connection between regions. A constant delay preserves order. */
final class DelayHandler extends ChannelDuplexHandler {
  private final long delayNanos;

  DelayHandler(long delayNanos) {
    this.delayNanos = delayNanos;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    scheduleTask(context, () -> context.fireChannelRead(message).fireChannelReadComplete());
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    scheduleTask(context, () -> context.writeAndFlush(message, promise));
  }

  private void scheduleTask(ChannelHandlerContext context, Runnable task) {
    context.executor().schedule(task, delayNanos, TimeUnit.NANOSECONDS);
  }
}
