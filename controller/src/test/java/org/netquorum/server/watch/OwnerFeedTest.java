package org.netquorum.server.watch;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.google.common.reflect.Reflection;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.netquorum.consensus.ReplicatedLog;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.Grant;
import org.netquorum.model.ManualScheduler;
import org.netquorum.model.Owner;
import org.netquorum.model.OwnerTable;
import org.netquorum.model.ReservationTable;

class OwnerFeedTest {
  @Test
  void switchThatReturnsToItsFirstDpidKeepsTheEpochOfItsSpare() {
    BitSet removed = new BitSet();
    removed.set(1);
    var switches = List.of(new Inventory.Switch("a", 1, "r"), new Inventory.Switch("a", 9, "r"));
    var inventory =
        new Inventory(
            1, switches, new int[0], new int[0], new long[0], new int[0], removed, new BitSet());
    OwnerTable owners =
        new OwnerTable() {
          @Override
          public Owner getOwner(int switchIndex) {
            return switchIndex == 0 ? new Owner(1, 1, 1, 1) : new Owner(2, 1, 1000, 2);
          }

          @Override
          public int getFirstMeterId() {
            throw new UnsupportedOperationException();
          }

          @Override
          public void addListener(Consumer<int[]> listener) {}
        };
    var feed =
        new OwnerFeed(
            new ManualScheduler(),
            Reflection.newProxy(ReplicatedLog.class, (_, _, _) -> 0L),
            owners,
            Reflection.newProxy(ReservationTable.class, (_, _, _) -> inventory),
            () -> 0);
    StateCopy<OwnerFeed.Change> copy = feed.captureState(List.of());
    assertEquals(1, copy.getElementCount());
    assertEquals(
        new OwnerFeed.Change(0, 2, 1000),
        copy.createReader(new WatchScope(Grant.UNRESTRICTED, "")).readNext());
  }
}
