package org.netquorum.local;

import java.io.IOException;
import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.netquorum.model.Member;

/**
 * The partition side of each controller id, and then its extra delay, one byte each, in a file that
 * all controllers map into memory. A change takes effect at once, and costs the controllers no
 * polling.
 */
final class PartitionFile {
  private static final int DELAYS_OFFSET = Member.MAX_ID + 1;
  private static final long EXTRA_DELAY_NANOS = 150_000_000;

  private final MappedByteBuffer sides;

  PartitionFile(Path directory) throws IOException {
    try (FileChannel channel =
        FileChannel.open(
            directory.resolve("partition"),
            StandardOpenOption.CREATE,
            StandardOpenOption.READ,
            StandardOpenOption.WRITE)) {
      sides = channel.map(FileChannel.MapMode.READ_WRITE, 0, 2L * DELAYS_OFFSET);
    }
  }

  boolean areSeparated(int firstId, int secondId) {
    return sides.get(firstId) != sides.get(secondId);
  }

  long getExtraDelayNanos(int senderId) {
    return sides.get(DELAYS_OFFSET + senderId) * EXTRA_DELAY_NANOS;
  }

  void delayControllers(List<String> ids) {
    ids.forEach(id -> sides.put(DELAYS_OFFSET + Member.parseId(id), (byte) 1));
  }

  /** Moves the controllers to a new side; earlier partitions remain. */
  void isolateControllers(List<String> ids) {
    List<Integer> numbers = ids.stream().map(Member::parseId).toList();
    BitSet usedSides = new BitSet();
    IntStream.rangeClosed(1, Member.MAX_ID)
        .filter(id -> !numbers.contains(id))
        .forEach(id -> usedSides.set(Byte.toUnsignedInt(sides.get(id))));
    numbers.forEach(id -> sides.put(id, (byte) usedSides.nextClearBit(1)));
  }

  /** Returns the controllers to the side of those that were never isolated, without a delay. */
  void rejoinControllers(List<String> ids) {
    ids.forEach(id ->
        sides.put(Member.parseId(id), (byte) 0).put(DELAYS_OFFSET + Member.parseId(id), (byte) 0));
  }
}
