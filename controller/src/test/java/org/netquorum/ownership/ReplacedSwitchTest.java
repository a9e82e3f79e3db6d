package org.netquorum.ownership;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.reflect.Reflection;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.netquorum.consensus.ReplicatedLog;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.ManualScheduler;
import org.netquorum.model.Member;
import org.netquorum.model.Owner;
import org.netquorum.model.ReservationTable;

class ReplacedSwitchTest {
  private final OwnershipStateMachine owners = new OwnershipStateMachine();
  private final ControllerStatus controller =
      new ControllerStatus(
          new Member(1, "r", "localhost", 0, 0, 0), ControllerStatus.State.STABLE, 1, new BitSet());

  @Test
  void readOfAReplacementCoversTheAssignmentsOfTheReplacedSwitch() {
    Inventory inventory = createInventory(1, /* presentIndex= */ 1);
    var round =
        new AssignmentRound(
            inventory, owners, new OwnerIndex(owners), List.of(controller), new OwnerBackoffs(), 0);
    round.assignSwitch(0, controller, MoveReason.UNOWNED);
    // A lagging replica applies that assignment only for a read that its keys affect.
    ReplicatedLog log =
        Reflection.newProxy(
            ReplicatedLog.class,
            (_, method, arguments) -> {
              switch (method.getName()) {
                case "read" -> {
                  long key = (long) arguments[1];
                  if (key == ReplicatedLog.ALL_KEYS || key == round.getKeys()[0]) {
                    owners.apply(1, round.encodeCommand(0));
                  }
                  ((ReplicatedLog.ReadCallback) arguments[2]).onComplete(true);
                }
                case "runWhenVisible" -> ((Runnable) arguments[2]).run();
                case "getVisibleIndex" -> {
                  return 1L;
                }
                default -> {}
              }
              return null;
            });
    ReservationTable reservations =
        Reflection.newProxy(ReservationTable.class, (_, _, _) -> inventory);
    CompletableFuture<Owner> reply = new CompletableFuture<>();
    new OwnerReader(new ManualScheduler(), log, owners, reservations).readOwner("a", reply);
    assertEquals(1, reply.resultNow().epoch());
  }

  /** Returns two switches with one id, of which the other one is removed. */
  private static Inventory createInventory(long revision, int presentIndex) {
    BitSet removed = new BitSet();
    removed.set(1 - presentIndex);
    return new Inventory(
        revision,
        List.of(new Inventory.Switch("a", 1, "r"), new Inventory.Switch("a", 2, "r")),
        new int[0],
        new int[0],
        new long[0],
        new int[0],
        removed,
        new BitSet());
  }

  @Test
  void epochOfAnIdRisesWithEveryChangeOfItsDpid() {
    long lastEpoch = 0;
    for (int index = 1; index <= 4; index++) {
      int presentIndex = index % 2;
      var round =
          new AssignmentRound(
              createInventory(index, presentIndex),
              owners,
              new OwnerIndex(owners),
              List.of(controller),
              new OwnerBackoffs(),
              0);
      if (round.findRunningOwner(presentIndex) == null) {
        round.assignSwitch(presentIndex, controller, MoveReason.UNOWNED);
      }
      owners.apply(index, round.encodeCommand(index - 1));
      assertTrue(owners.getOwner(presentIndex).epoch() > lastEpoch);
      lastEpoch = owners.getOwner(presentIndex).epoch();
    }
  }
}
