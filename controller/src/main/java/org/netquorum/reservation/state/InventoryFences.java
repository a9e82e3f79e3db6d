package org.netquorum.reservation.state;

import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.netquorum.reservation.wire.InventoryChunk;

/**
 * The sequence number of the last write of each switch and port, also of a write that changed
 * nothing. They share a fixed number of buckets; a collision only makes a write repeat.
 */
public final class InventoryFences {
  /** Part of the stored format, like the hash function. */
  private static final int BUCKET_COUNT = 4096;

  private final long[] sequences = new long[BUCKET_COUNT];

  /** Port 0 stands for the switch itself. */
  public static int getBucket(String switchId, int port) {
    return Math.floorMod(
        ReservationKeys.hashValues(ReservationKeys.hashId(switchId), port), BUCKET_COUNT);
  }

  boolean isSuperseded(InventoryChunk chunk) {
    return streamBuckets(chunk).anyMatch(bucket -> sequences[bucket] > chunk.getFenceSequence());
  }

  void recordWrite(InventoryChunk chunk, long sequence) {
    streamBuckets(chunk).forEach(bucket -> sequences[bucket] = sequence);
  }

  List<Long> copySequences() {
    return LongStream.of(sequences).boxed().toList();
  }

  void loadSequences(List<Long> stored) {
    for (int bucket = 0; bucket < stored.size(); bucket++) {
      sequences[bucket] = stored.get(bucket);
    }
  }

  private static IntStream streamBuckets(InventoryChunk chunk) {
    return BitSet.valueOf(chunk.getWrittenBuckets().toByteArray()).get(0, BUCKET_COUNT).stream();
  }
}
