package org.netquorum.local;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LinkEmulatorTest {
  private boolean partitioned;

  @Test
  void writesLeaveInOrderAfterTheDelay() {
    EmbeddedChannel channel = openChannel(1000);
    List<Integer> messages = IntStream.range(0, 100).boxed().toList();
    messages.forEach(channel::writeOutbound);
    advanceTime(channel, 999);
    assertTrue(channel.outboundMessages().isEmpty());
    advanceTime(channel, 1);
    assertEquals(messages, List.copyOf(channel.outboundMessages()));
  }

  @Test
  void partitionDiscardsWritesAndClosesOnlyNewConnections() {
    EmbeddedChannel channel = openChannel(0);
    partitioned = true;
    assertTrue(channel.writeAndFlush(1).isSuccess());
    assertFalse(openChannel(0).isOpen());
    partitioned = false;
    channel.writeOutbound(2);
    assertEquals(List.of(2), List.copyOf(channel.outboundMessages()));
  }

  private EmbeddedChannel openChannel(long delayNanos) {
    var channel = new EmbeddedChannel(new LinkEmulator(() -> delayNanos, () -> partitioned));
    channel.freezeTime();
    return channel;
  }

  private static void advanceTime(EmbeddedChannel channel, long nanos) {
    channel.advanceTimeBy(nanos, TimeUnit.NANOSECONDS);
    channel.runPendingTasks();
  }
}
