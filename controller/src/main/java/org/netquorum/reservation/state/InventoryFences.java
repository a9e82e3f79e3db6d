package org.netquorum.reservation.state;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.function.LongPredicate;
import org.netquorum.reservation.wire.InventoryChange;
import org.netquorum.reservation.wire.InventoryWrite;
import org.netquorum.reservation.wire.StoredInventoryFences;

/**
 * The switches and ports that the most recent inventory writes have named, including writes that
 * changed nothing. An evicted write counts as a write of every element.
 */
public final class InventoryFences {
  /** Part of the stored format, like the hash function. */
  private static final int MAX_KEY_COUNT = 1 << 18;

  /** The size of a write without its keys, in keys. */
  private static final int WRITE_OVERHEAD_KEY_COUNT = 16;

  /** Oldest first. */
  private final ArrayDeque<InventoryWrite> writes = new ArrayDeque<>();

  private long keyCount;

  /** The sequence number of the newest evicted write. */
  private long horizonSequence;

  /** Port 0 stands for the switch itself. */
  public static long computeKey(String switchId, int port) {
    return ReservationKeys.hashValues(ReservationKeys.hashId(switchId), port);
  }

  /** Ignores the writes whose sequence numbers satisfy {@code isExemptWrite}. */
  boolean isSuperseded(InventoryChange change, long fenceSequence, LongPredicate isExemptWrite) {
    if (change.getWrittenKeysCount() == 0) {
      return false;
    }
    if (fenceSequence < horizonSequence) {
      return true;
    }
    LongSet keys = new LongOpenHashSet(change.getWrittenKeysList());
    return writes.reversed().stream()
        .takeWhile(write -> write.getSequence() > fenceSequence)
        .filter(write -> !isExemptWrite.test(write.getSequence()))
        .anyMatch(write -> write.getKeysList().stream().anyMatch(key -> keys.contains((long) key)));
  }

  void recordWrite(InventoryChange change, long sequence) {
    if (change.getWrittenKeysCount() > 0) {
      addWrite(
          InventoryWrite.newBuilder()
              .setSequence(sequence)
              .addAllKeys(change.getWrittenKeysList())
              .build());
    }
  }

  StoredInventoryFences capture() {
    return StoredInventoryFences.newBuilder()
        .setHorizonSequence(horizonSequence)
        .addAllWrites(writes)
        .build();
  }

  /** Requires that no write is recorded. */
  void load(StoredInventoryFences stored) {
    horizonSequence = stored.getHorizonSequence();
    stored.getWritesList().forEach(this::addWrite);
  }

  private void addWrite(InventoryWrite write) {
    writes.addLast(write);
    keyCount += WRITE_OVERHEAD_KEY_COUNT + write.getKeysCount();
    while (keyCount > MAX_KEY_COUNT) {
      InventoryWrite evicted = writes.removeFirst();
      keyCount -= WRITE_OVERHEAD_KEY_COUNT + evicted.getKeysCount();
      horizonSequence = evicted.getSequence();
    }
  }
}
