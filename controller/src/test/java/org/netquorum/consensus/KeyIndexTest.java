package org.netquorum.consensus;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;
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

  private static EntryPayload createClassWideEntry(int stateClass) {
    return EntryPayload.newBuilder()
        .setCommand(Command.newBuilder().setStateClass(stateClass).addKeys(ReplicatedLog.ALL_KEYS))
        .build();
  }
}
