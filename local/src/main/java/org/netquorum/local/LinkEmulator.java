package org.netquorum.local;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Delays what one end of a peer connection sends, or silently discards it during a partition. The
 * other end has an instance too. A connection that opens during a partition is closed.
 */
final class LinkEmulator extends ChannelOutboundHandlerAdapter {
  private final LongSupplier delayNanos;
  private final BooleanSupplier partitioned;
  private final ArrayDeque<Runnable> delayedActions = new ArrayDeque<>();

  LinkEmulator(LongSupplier delayNanos, BooleanSupplier partitioned) {
    this.delayNanos = delayNanos;
    this.partitioned = partitioned;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    if (partitioned.getAsBoolean()) {
      context.close();
    }
  }

  @Override
  public void write(ChannelHandlerContext context, Object frames, ChannelPromise promise) {
    if (partitioned.getAsBoolean()) {
      ReferenceCountUtil.release(frames);
      promise.setSuccess();
    } else {
      runAfterDelay(context, () -> context.writeAndFlush(frames, promise));
    }
  }

  /** The close follows the delayed writes, such as the refusal of a handshake. */
  @Override
  public void close(ChannelHandlerContext context, ChannelPromise promise) {
    runAfterDelay(context, () -> context.close(promise));
  }

  /** Each timer runs the oldest action, so a change of the delay keeps their order. */
  private void runAfterDelay(ChannelHandlerContext context, Runnable action) {
    long currentNanos = delayNanos.getAsLong();
    if (currentNanos == 0 && delayedActions.isEmpty()) {
      action.run();
    } else {
      delayedActions.add(action);
      context
          .executor()
          .schedule(() -> delayedActions.remove().run(), currentNanos, TimeUnit.NANOSECONDS);
    }
  }
}
