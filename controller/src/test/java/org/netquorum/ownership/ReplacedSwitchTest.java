package org.netquorum.ownership;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.Member;

class ReplacedSwitchTest {
  @Test
  void epochOfAnIdRisesWithEveryChangeOfItsDpid() {
    var owners = new OwnershipStateMachine();
    var controller =
        new ControllerStatus(
            new Member(1, "r", "localhost", 0, 0, 0),
            ControllerStatus.State.STABLE,
            1,
            new BitSet());
    var switches = List.of(new Inventory.Switch("a", 1, "r"), new Inventory.Switch("a", 2, "r"));
    long lastEpoch = 0;
    for (int index = 1; index <= 4; index++) {
      int presentIndex = index % 2;
      BitSet removed = new BitSet();
      removed.set(1 - presentIndex);
      var inventory =
          new Inventory(
              index,
              switches,
              new int[0],
              new int[0],
              new long[0],
              new int[0],
              removed,
              new BitSet());
      var round =
          new AssignmentRound(inventory, owners, List.of(controller), new OwnerBackoffs(), 0);
      if (round.findRunningOwner(presentIndex) == null) {
        round.assignSwitch(presentIndex, controller);
      }
      owners.apply(index, round.encodeCommand(index - 1));
      assertTrue(owners.getOwner(presentIndex).epoch() > lastEpoch);
      lastEpoch = owners.getOwner(presentIndex).epoch();
    }
  }
}
