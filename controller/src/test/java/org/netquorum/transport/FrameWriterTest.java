package org.netquorum.transport;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.netquorum.model.ManualScheduler;

class FrameWriterTest {
  @Test
  void sendQueueDiscardsMessagesBeyondItsBound() {
    try (var scheduler = new EventLoopScheduler("writer")) {
      CompletableFuture.runAsync(() -> fillQueue(scheduler), scheduler).join();
    }
  }

  @Test
  void batchOfAClosedConnectionIsReleased() {
    var allocator = new UnpooledByteBufAllocator(false);
    var channel = new EmbeddedChannel();
    channel.config().setAllocator(allocator);
    var scheduler = new ManualScheduler();
    new FrameWriter(channel, scheduler).write(1, new byte[100]);
    assertEquals(1024, allocator.metric().usedHeapMemory() + allocator.metric().usedDirectMemory());
    channel.close();
    scheduler.advanceMillis(1);
    assertEquals(0, allocator.metric().usedHeapMemory() + allocator.metric().usedDirectMemory());
  }

  private static void fillQueue(EventLoopScheduler scheduler) {
    List<ChannelPromise> writes = new ArrayList<>();
    var channel =
        new EmbeddedChannel(
            new ChannelOutboundHandlerAdapter() {
              @Override
              public void write(
                  ChannelHandlerContext context, Object bytes, ChannelPromise promise) {
                ReferenceCountUtil.release(bytes);
                writes.add(promise);
              }
            });
    var writer = new FrameWriter(channel, scheduler);
    byte[] payload = new byte[1 << 20];
    for (int round = 0; round < 2; round++) {
      for (int count = 0; count < 100; count++) {
        writer.write(1, payload);
      }
      assertEquals(FrameWriter.MAX_QUEUED_BYTES / payload.length, writes.size());
      writes.forEach(ChannelPromise::setSuccess);
      writes.clear();
    }
  }
}
