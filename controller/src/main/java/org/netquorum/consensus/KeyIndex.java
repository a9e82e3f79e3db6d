package org.netquorum.consensus;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import org.netquorum.consensus.wire.Command;
import org.netquorum.consensus.wire.EntryPayload;
import org.netquorum.model.StateClass;

/**
 * An upper bound on the index of the newest entry that touches each key. Hash collisions and
 * truncations only raise the bound, which can delay a read but never makes it stale.
 */
final class KeyIndex implements EntryObserver {
  private final long[][] indexByBucket;
  private final long[] allKeysIndex = new long[StrongClasses.COUNT];
  private final long[] anyCommandIndex = new long[StrongClasses.COUNT];
  private final int bucketMask;

  KeyIndex(int bucketCount) {
    indexByBucket = new long[StrongClasses.COUNT][bucketCount];
    bucketMask = bucketCount - 1;
  }

  /** The result may exceed the last index, and ignores entries that only a snapshot covers. */
  long getNewestIndex(int stateClass, long key) {
    return key == ReplicatedLog.ALL_KEYS
        ? anyCommandIndex[stateClass]
        : Math.max(allKeysIndex[stateClass], indexByBucket[stateClass][getBucket(key)]);
  }

  @Override
  public void onAppended(long index, EntryPayload payload) {
    if (payload.hasConfiguration() && payload.getConfiguration().getMembershipIndex() == index) {
      indexByBucket[StrongClasses.getOrdinal(StateClass.OWNERSHIP)][
              getBucket(ReplicatedLog.MEMBERS_KEY)] =
          index;
    }
    if (!payload.hasCommand()) {
      return;
    }
    Command command = payload.getCommand();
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
        indexByBucket[stateClass][getBucket(key)] = index;
      }
    }
  }

  @Override
  public void onTruncated(long index) {
    // The bounds of removed entries exceed the index of every remaining entry, so they stay valid.
  }

  private int getBucket(long key) {
    return (int) HashCommon.mix(key) & bucketMask;
  }
}
