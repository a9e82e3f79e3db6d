package org.netquorum.consensus.log;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class EntryCacheTest {
  @Test
  void randomOperationsAcrossPagesMatchAList() {
    var random = new SplittableRandom(1);
    var cache = new EntryCache();
    List<LogEntry> expected = new ArrayList<>();
    for (int step = 0; step < 20_000; step++) {
      long firstIndex = cache.getFirstIndex();
      int position = random.nextInt(expected.size() + 1);
      switch (random.nextInt(400)) {
        case 0 -> {
          cache.resetTo(random.nextLong(1, 1_000_000));
          expected.clear();
        }
        case 1, 2 -> {
          cache.truncateFrom(firstIndex + position);
          expected.subList(position, expected.size()).clear();
        }
        case 3, 4, 5 -> {
          cache.evict(firstIndex + position - 1, 0);
          expected.subList(0, position).clear();
        }
        default -> {
          byte[] payload = new byte[random.nextInt(step % 20 == 0 ? 3 * ByteQueue.PAGE_BYTES : 99)];
          random.nextBytes(payload);
          expected.add(new LogEntry(cache.getLastIndex() + 1, step, ByteString.copyFrom(payload)));
          cache.append(expected.getLast());
        }
      }
      assertEquals(
          expected.stream().mapToLong(EntryCache::getSizeBytes).sum(),
          cache.getBytesAfter(cache.getFirstIndex() - 1));
      if (step % 50 == 0) {
        assertEquals(
            expected,
            cache.getEntries(cache.getFirstIndex(), cache.getLastIndex(), Integer.MAX_VALUE));
      }
    }
  }
}
