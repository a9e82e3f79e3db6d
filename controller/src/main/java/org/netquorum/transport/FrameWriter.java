package org.netquorum.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.util.ArrayDeque;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.netquorum.model.Scheduler;

/**
 * The bounded send queue of one connection. A frame is a 32-bit payload length, a topic byte and
 * the payload. The frames of one batch of events share one buffer and one system call.
 */
final class FrameWriter {
  static final int HEADER_BYTES = 5;

  /** A frame is discarded if this many bytes are already waiting. */
  static final int MAX_QUEUED_BYTES = 16 << 20;

  /** A larger buffer is flushed at once, which bounds the cost of growing it. */
  private static final int MAX_BATCH_BYTES = 256 << 10;

  private record DelayedBatch(long dueNanos, ByteBuf frames) {}

  private final Channel channel;
  private final Scheduler scheduler;
  private final LongSupplier delayNanos;
  private final ArrayDeque<DelayedBatch> delayedBatches = new ArrayDeque<>();
  private final Runnable flushTask = this::flush;
  private @Nullable ByteBuf batch;
  private long queuedBytes;

  FrameWriter(Channel channel, Scheduler scheduler, LongSupplier delayNanos) {
    this.channel = channel;
    this.scheduler = scheduler;
    this.delayNanos = delayNanos;
  }

  static ByteBuf appendFrame(ByteBuf buffer, int topic, byte[] payload) {
    return buffer.writeInt(payload.length).writeByte(topic).writeBytes(payload);
  }

  void write(int topic, byte[] payload) {
    if (queuedBytes >= MAX_QUEUED_BYTES) {
      return;
    }
    if (batch == null) {
      batch = channel.alloc().ioBuffer(Math.max(1024, HEADER_BYTES + payload.length));
      scheduler.execute(flushTask);
    }
    appendFrame(batch, topic, payload);
    queuedBytes += HEADER_BYTES + payload.length;
    if (batch.readableBytes() >= MAX_BATCH_BYTES) {
      flush();
    }
  }

  private void flush() {
    ByteBuf frames = batch;
    if (frames == null) {
      return;
    }
    batch = null;
    long batchDelayNanos = delayNanos.getAsLong();
    if (batchDelayNanos <= 0 && delayedBatches.isEmpty()) {
      transmit(frames);
      return;
    }
    delayedBatches.add(new DelayedBatch(scheduler.getNanos() + batchDelayNanos, frames));
    if (delayedBatches.size() == 1) {
      scheduler.schedule(batchDelayNanos, this::transmitDueBatches);
    }
  }

  private void transmitDueBatches() {
    while (!delayedBatches.isEmpty()) {
      long remainingNanos = delayedBatches.getFirst().dueNanos() - scheduler.getNanos();
      if (remainingNanos > 0) {
        scheduler.schedule(remainingNanos, this::transmitDueBatches);
        return;
      }
      transmit(delayedBatches.removeFirst().frames());
    }
  }

  /** A closed channel fails the write and releases the buffer. */
  private void transmit(ByteBuf frames) {
    int byteCount = frames.readableBytes();
    channel.writeAndFlush(frames).addListener(_ -> queuedBytes -= byteCount);
  }
}
