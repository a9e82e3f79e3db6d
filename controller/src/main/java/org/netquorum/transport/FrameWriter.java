package org.netquorum.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import org.jspecify.annotations.Nullable;
import org.netquorum.runtime.Scheduler;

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

  private final Channel channel;
  private final Scheduler scheduler;
  private final Runnable flushTask = this::flush;
  private @Nullable ByteBuf batch;
  private long queuedBytes;

  FrameWriter(Channel channel, Scheduler scheduler) {
    this.channel = channel;
    this.scheduler = scheduler;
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
    int byteCount = frames.readableBytes();
    // A closed channel fails the write and releases the buffer.
    channel.writeAndFlush(frames).addListener(_ -> queuedBytes -= byteCount);
  }
}
