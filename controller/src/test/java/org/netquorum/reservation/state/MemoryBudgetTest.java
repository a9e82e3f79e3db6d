package org.netquorum.reservation.state;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.Demand;
import org.netquorum.model.LegRole;

/** The state has 100,000 switches, 400,000 links, and one reservation of 7 hops. */
class MemoryBudgetTest {
  private static final int SWITCH_COUNT = 100_000;
  private static final int LINK_COUNT = 400_000;
  private static final long GIBIBYTE = 1L << 30;

  private final ReplicaState state = new ReservationStateMachine(1).getState();

  @BeforeEach
  void createState() {
    Inventory inventory =
        new Inventory(
            0,
            IntStream.range(0, SWITCH_COUNT)
                .mapToObj(index -> new Inventory.Switch("s" + index, index + 1, "region"))
                .toList(),
            IntStream.range(0, 2 * LINK_COUNT).map(end -> (end + 1) / 2 % SWITCH_COUNT).toArray(),
            IntStream.rangeClosed(1, 2 * LINK_COUNT).toArray(),
            IntStream.range(0, LINK_COUNT).asLongStream().map(_ -> 10).toArray(),
            new int[LINK_COUNT]);
    state.store.setBookings(new LinkBookings(inventory, state.getBookings()));
    int[] links = IntStream.range(0, 7).map(index -> 2 * index).toArray();
    BlockWriter writer = new BlockWriter();
    writer.startBlock(1, 0);
    writer.addCreate(
        0,
        "an-id-of-twenty-four-chr",
        new Demand(0, links.length, 1, null),
        state.findFreeBindingLabel(0),
        0,
        1,
        List.of(new NewPath(LegRole.FORWARD_PRIMARY, links, state.findFreeLabels(links), null)),
        /* isAwaited= */ false);
    state.applyDecision(writer.endDecision(), 1);
  }

  @Test
  void membersShareTheRulesOfAMillionReservations() {
    assertTrue(new MemoryBudget(3 * GIBIBYTE, 48).countFreeRecords(state) > 1_000_000);
    assertTrue(new MemoryBudget(4 * GIBIBYTE, 24).countFreeRecords(state) > 1_000_000);
  }

  @Test
  void eachOfEightMembersHasRoomForAllRules() {
    long freeCount = new MemoryBudget(4 * GIBIBYTE, 1).countFreeRecords(state);
    assertEquals(freeCount, new MemoryBudget(4 * GIBIBYTE, 8).countFreeRecords(state));
    assertTrue(freeCount < 600_000, "freeCount is " + freeCount);
  }

  @Test
  void noNumberOfMembersSharesTheReplicatedState() {
    // Two copies of such a record take 700 bytes.
    assertTrue(700 * new MemoryBudget(GIBIBYTE, 255).countFreeRecords(state) < GIBIBYTE / 4);
  }
}
