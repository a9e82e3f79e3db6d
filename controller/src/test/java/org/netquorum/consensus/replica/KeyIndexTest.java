package org.netquorum.consensus.replica;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.netquorum.consensus.ConsensusOptions;
import org.netquorum.consensus.ReplicatedLog;
import org.netquorum.consensus.StrongClasses;
import org.netquorum.consensus.wire.Command;
import org.netquorum.consensus.wire.ConfigurationRecord;
import org.netquorum.consensus.wire.EntryPayload;
import org.netquorum.model.StateClass;

class KeyIndexTest {
  private static final int RESERVATION = StrongClasses.getOrdinal(StateClass.RESERVATION);
  private static final int OWNERSHIP = StrongClasses.getOrdinal(StateClass.OWNERSHIP);

  @Test
  void inventoryChangeTouchesOwnershipKeysButNotTheReverse() {
    KeyIndex index = new KeyIndex(16);
    index.onAppended(5, createClassWideEntry(RESERVATION));
    assertEquals(5, index.getNewestIndex(OWNERSHIP, 1));
    index.onAppended(6, createClassWideEntry(OWNERSHIP));
    assertEquals(5, index.getNewestIndex(RESERVATION, 1));
  }

  @Test
  void classWideOwnershipReadCoversInventoryChangesAndLaterAssignments() {
    KeyIndex index = new KeyIndex(16);
    index.onAppended(5, createClassWideEntry(RESERVATION));
    index.onAppended(6, createEntry(RESERVATION, 1));
    assertEquals(5, index.getNewestIndex(OWNERSHIP, ReplicatedLog.ALL_KEYS));
    index.onAppended(7, createEntry(OWNERSHIP, 1));
    assertEquals(7, index.getNewestIndex(OWNERSHIP, ReplicatedLog.ALL_KEYS));
  }

  @Test
  void emptyCommandDelaysNoRead() {
    KeyIndex index = new KeyIndex(16);
    index.onAppended(5, createEntry(OWNERSHIP, 1));
    index.onAppended(
        6,
        EntryPayload.newBuilder()
            .setCommand(Command.newBuilder().setStateClass(OWNERSHIP))
            .build());
    assertEquals(5, index.getNewestIndex(OWNERSHIP, ReplicatedLog.ALL_KEYS));
  }

  @Test
  void onlyAMembershipChangeTouchesTheMembersKey() {
    KeyIndex index = new KeyIndex(16);
    EntryPayload configuration =
        EntryPayload.newBuilder()
            .setConfiguration(ConfigurationRecord.newBuilder().setMembershipIndex(5))
            .build();
    index.onAppended(5, configuration);
    index.onAppended(6, configuration);
    assertEquals(5, index.getNewestIndex(OWNERSHIP, ReplicatedLog.MEMBERS_KEY));
  }

  @Test
  void boundCoversEveryKeyAcrossCollisionsAndTruncations() {
    KeyIndex index = new KeyIndex(4);
    var random = new SplittableRandom(1);
    List<Long> loggedKeys = new ArrayList<>();
    for (int step = 0; step < 5000; step++) {
      loggedKeys.add(random.nextLong(1, 13));
      index.onAppended(loggedKeys.size(), createEntry(RESERVATION, loggedKeys.getLast()));
      if (random.nextInt(10) == 0) {
        int keptCount = Math.max(0, loggedKeys.size() - random.nextInt(12));
        loggedKeys.subList(keptCount, loggedKeys.size()).clear();
        index.onTruncated(keptCount + 1);
      }
      for (long key = 1; key < 13; key++) {
        assertTrue(index.getNewestIndex(RESERVATION, key) >= loggedKeys.lastIndexOf(key) + 1);
      }
    }
  }

  /** At 100,000 writes/s, about 5,000 keys are appended but not yet visible. */
  @Test
  void keysInFlightDelayUnderOnePercentOfUnrelatedReads() {
    KeyIndex index = new KeyIndex(ConsensusOptions.Limits.DEFAULT.keyBucketCount());
    var random = new SplittableRandom(1);
    random.longs(500_000).forEach(key -> index.onAppended(1, createEntry(RESERVATION, key)));
    random.longs(5000).forEach(key -> index.onAppended(2, createEntry(RESERVATION, key)));
    long delayedCount =
        random.longs(100_000).filter(key -> index.getNewestIndex(RESERVATION, key) == 2).count();
    assertTrue(delayedCount < 1000, delayedCount + " reads are delayed");
  }

  private static EntryPayload createClassWideEntry(int stateClass) {
    return createEntry(stateClass, ReplicatedLog.ALL_KEYS);
  }

  private static EntryPayload createEntry(int stateClass, long key) {
    return EntryPayload.newBuilder()
        .setCommand(Command.newBuilder().setStateClass(stateClass).addKeys(key))
        .build();
  }
}
