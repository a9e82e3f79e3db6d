package org.netquorum.emulator;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.netquorum.emulator.wire.Event;
import org.netquorum.emulator.wire.EventPage;
import org.netquorum.inventory.Inventory;
import org.netquorum.switchmodel.FlowRule;
import org.netquorum.switchmodel.OpenFlow;

/** The most recent events of one log, packed into arrays that are allocated on first use. */
final class EventRing {
  private static final int CHUNK_EVENT_COUNT = 4096;
  private static final int WORDS_PER_EVENT = 6;
  private static final int PAGE_EVENT_COUNT = 8192;

  private final long[][] chunks;
  private final long capacity;
  private long endSequence;

  /** {@code capacity} must be a multiple of 4,096. */
  EventRing(int capacity) {
    this.capacity = capacity;
    chunks = new long[capacity / CHUNK_EVENT_COUNT][];
  }

  void recordEvent(
      Event.Type type,
      long timeMicros,
      EmulatedSwitch device,
      int port,
      @Nullable ControllerConnection connection,
      long generation,
      @Nullable FlowRule rule) {
    int chunkIndex = getChunkIndex(endSequence);
    if (chunks[chunkIndex] == null) {
      chunks[chunkIndex] = new long[CHUNK_EVENT_COUNT * WORDS_PER_EVENT];
    }
    long[] chunk = chunks[chunkIndex];
    int offset = getWordOffset(endSequence++);
    long labels = rule == null ? 0 : (long) rule.getInLabel() << 20 | rule.getOutLabel();
    long sender = connection == null ? 0 : (connection.controllerIndex + 1) << 2 | connection.role;
    chunk[offset] = timeMicros;
    chunk[offset + 1] = (long) device.index << 32 | Integer.toUnsignedLong(port);
    chunk[offset + 2] = generation;
    chunk[offset + 3] = device.getGeneration();
    chunk[offset + 4] = rule == null ? 0 : rule.cookie;
    chunk[offset + 5] = labels << 24 | sender << 4 | type.getNumber();
  }

  /** Returns the retained events from {@code sequence} on; a negative value returns none. */
  EventPage readPage(long sequence, Inventory inventory, List<String> controllerIds) {
    long requested = sequence < 0 ? endSequence : Math.min(sequence, endSequence);
    long start = Math.max(requested, endSequence - capacity);
    long end = Math.min(endSequence, start + PAGE_EVENT_COUNT);
    EventPage.Builder page = EventPage.newBuilder();
    for (long current = start; current < end; current++) {
      long[] chunk = chunks[getChunkIndex(current)];
      int offset = getWordOffset(current);
      long packed = chunk[offset + 5];
      int controllerNumber = (int) (packed >> 6 & 0x3ffff);
      page.addEvents(
          Event.newBuilder()
              .setTypeValue((int) (packed & 0xf))
              .setTimeUs(chunk[offset])
              .setSwitch(inventory.getSwitch((int) (chunk[offset + 1] >> 32)).id())
              .setPort((int) chunk[offset + 1])
              .setController(controllerNumber == 0 ? "" : controllerIds.get(controllerNumber - 1))
              .setRoleValue((int) (packed >> 4 & 3))
              .setGeneration(chunk[offset + 2])
              .setSwitchGeneration(chunk[offset + 3])
              .setCookie(chunk[offset + 4])
              .setInLabel((int) (packed >>> 44))
              .setOutLabel((int) (packed >> 24) & OpenFlow.MAX_LABEL));
    }
    return page.setNextSequence(end)
        .setLostCount(start - requested)
        .setEndSequence(endSequence)
        .build();
  }

  private int getChunkIndex(long sequence) {
    return (int) (sequence / CHUNK_EVENT_COUNT % chunks.length);
  }

  private static int getWordOffset(long sequence) {
    return (int) (sequence % CHUNK_EVENT_COUNT) * WORDS_PER_EVENT;
  }
}
