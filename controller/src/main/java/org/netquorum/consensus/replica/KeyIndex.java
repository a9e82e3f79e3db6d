package org.netquorum.consensus.replica;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import org.netquorum.consensus.ReplicatedLog;
import org.netquorum.consensus.StrongClasses;
import org.netquorum.consensus.log.EntryObserver;
import org.netquorum.consensus.wire.Command;
import org.netquorum.consensus.wire.EntryPayload;
import org.netquorum.model.StateClass;

/**
 * An upper bound on the index of the newest entry that touches each key. Hash collisions and
 * truncations only raise the bound, which can delay a read but never makes it stale.
 *
 * <p>A bucket holds its newest key, and one bound for all its earlier keys. An unrelated read thus
 * waits only if two keys of its bucket are being written.
 */
public final class KeyIndex implements EntryObserver {
  // The fields of a bucket.
  private static final int KEY = 0;
  private static final int KEY_INDEX = 1;
  private static final int OTHER_KEYS_INDEX = 2;
  private static final int FIELD_COUNT = 3;

  private final long[][] buckets;
  private final long[] allKeysIndex = new long[StrongClasses.COUNT];
  private final long[] anyCommandIndex = new long[StrongClasses.COUNT];
  private final int bucketMask;

  public KeyIndex(int bucketCount) {
    buckets = new long[StrongClasses.COUNT][bucketCount * FIELD_COUNT];
    bucketMask = bucketCount - 1;
  }

  /** The result may exceed the last index, and ignores entries that only a snapshot covers. */
  public long getNewestIndex(int stateClass, long key) {
    if (key == ReplicatedLog.ALL_KEYS) {
      // allKeysIndex also has the entries of another class that touch every key.
      return Math.max(anyCommandIndex[stateClass], allKeysIndex[stateClass]);
    }
    long[] fields = buckets[stateClass];
    int offset = getBucketOffset(key);
    return Math.max(
        allKeysIndex[stateClass],
        fields[offset + (fields[offset + KEY] == key ? KEY_INDEX : OTHER_KEYS_INDEX)]);
  }

  /** Like {@link #getNewestIndex}, for the entries that touch the keys of every class. */
  public long getCrossClassIndex() {
    return allKeysIndex[StrongClasses.getOrdinal(StateClass.RESERVATION)];
  }

  @Override
  public void onAppended(long index, EntryPayload payload) {
    if (payload.hasConfiguration() && payload.getConfiguration().getMembershipIndex() == index) {
      recordKey(StrongClasses.getOrdinal(StateClass.OWNERSHIP), ReplicatedLog.MEMBERS_KEY, index);
    }
    if (payload.hasRecoveryTimeMicros() || payload.hasVersionChange()) {
      Arrays.fill(allKeysIndex, index);
      Arrays.fill(anyCommandIndex, index);
    }
    Command command = payload.getCommand();
    if (command.getKeysCount() == 0 && command.getBody().isEmpty()) {
      return;
    }
    int stateClass = command.getStateClass();
    anyCommandIndex[stateClass] = index;
    for (int position = 0; position < command.getKeysCount(); position++) {
      long key = command.getKeys(position);
      if (key == ReplicatedLog.ALL_KEYS) {
        allKeysIndex[stateClass] = index;
        if (stateClass == StrongClasses.getOrdinal(StateClass.RESERVATION)) {
          // An inventory change may remove the switch whose owner is read.
          Arrays.fill(allKeysIndex, index);
        }
      } else {
        recordKey(stateClass, key, index);
      }
    }
  }

  @Override
  public void onTruncated(long index) {
    // The bounds of removed entries exceed the index of every remaining entry, so they stay valid.
  }

  private void recordKey(int stateClass, long key, long index) {
    long[] fields = buckets[stateClass];
    int offset = getBucketOffset(key);
    if (fields[offset + KEY] != key) {
      fields[offset + KEY] = key;
      fields[offset + OTHER_KEYS_INDEX] = fields[offset + KEY_INDEX];
    }
    fields[offset + KEY_INDEX] = index;
  }

  private int getBucketOffset(long key) {
    return ((int) HashCommon.mix(key) & bucketMask) * FIELD_COUNT;
  }
}
