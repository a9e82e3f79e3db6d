package org.netquorum.server.watch;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotSame;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.netquorum.server.watch.CooperativeScans.BLOCK_SLOT_COUNT;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.netquorum.api.Reservation;
import org.netquorum.api.ReservationFault;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.Demand;
import org.netquorum.model.EncodedRecord;
import org.netquorum.model.Grant;
import org.netquorum.model.PathVersion;
import org.netquorum.model.RecordCodec;
import org.netquorum.model.RecordCopy;
import org.netquorum.model.ReservationRecord;

class CooperativeScansTest {
  private static final int SLOT_COUNT = 3 * BLOCK_SLOT_COUNT + 100;

  private final Inventory inventory = createInventory();
  private final CooperativeScans scans =
      new CooperativeScans((record, scope) -> scope.includesRecord(record));

  @Test
  void laterScanJoinsAtTheRecentBlockAndStillReadsEverySlotOnce() {
    StateCopy.Reader<ReservationChange> first = startScan("", _ -> 1, inventory);
    readChanges(first, BLOCK_SLOT_COUNT);
    scans.wrapCopy(createCopy(_ -> 1), inventory, List.of()).close();
    Map<Integer, ReservationChange> firstChanges =
        readChanges(first, SLOT_COUNT - BLOCK_SLOT_COUNT);
    assertFalse(first.hasRemaining());

    StateCopy.Reader<ReservationChange> second = startScan("", _ -> 1, inventory);
    assertEquals(firstChanges, readChanges(second, firstChanges.size()));
    assertEquals(
        IntStream.range(0, BLOCK_SLOT_COUNT).boxed().toList(),
        List.copyOf(readChanges(second, BLOCK_SLOT_COUNT).keySet()));
    assertFalse(second.hasRemaining());
  }

  @Test
  void scanOfALaterCopySharesOnlyTheUnchangedRecords() {
    var oldChanges = readChanges(startScan("", _ -> 1, inventory), SLOT_COUNT);
    var newChanges = readChanges(startScan("", slot -> slot == 7 ? 2 : 1, inventory), SLOT_COUNT);
    assertSame(oldChanges.get(6), newChanges.get(6));
    assertEquals(2, newChanges.get(7).getRecord().getRevision());
  }

  @Test
  void scanWithAnotherInventorySharesNoDelay() {
    var oldChanges = readChanges(startScan("", _ -> 1, inventory), SLOT_COUNT);
    var newChanges = readChanges(startScan("", _ -> 1, createInventory()), SLOT_COUNT);
    assertNotSame(oldChanges.get(0), newChanges.get(0));
  }

  @Test
  void narrowScanVisitsOnlyTheBlocksWithItsIds() {
    readChanges(startScan("", _ -> 1, inventory), SLOT_COUNT);
    StateCopy.Reader<ReservationChange> reader = startScan("r86", _ -> 1, inventory);
    int visitCount = BLOCK_SLOT_COUNT + SLOT_COUNT % BLOCK_SLOT_COUNT;
    assertEquals(
        List.of("r86", "r860", "r861", "r862", "r863", "r864", "r865", "r866", "r867"),
        readChanges(reader, visitCount).values().stream().map(ReservationChange::getId).toList());
    assertFalse(reader.hasRemaining());
    assertFalse(startScan("r868", _ -> 1, inventory).hasRemaining());
  }

  @Test
  void sharedEncodingLastsUntilItsFaultsChange() throws Exception {
    List<ReservationFault> faults = new ArrayList<>();
    var encoder =
        new ReservationFeed.Encoder(
            (_, _) -> Reservation.newBuilder().setId("r0").addAllFaults(faults).build(),
            _ -> faults);
    ReservationChange change = startScan("", _ -> 1, inventory).readNext();
    long stepNanos = ReservationChange.FAULT_LIFETIME_NANOS + 1;
    ByteString bytes = change.encodeReservation(encoder, inventory, Grant.UNRESTRICTED, 0);
    assertSame(bytes, change.encodeReservation(encoder, inventory, Grant.UNRESTRICTED, stepNanos));

    faults.add(ReservationFault.newBuilder().setSwitch("a").build());
    bytes = change.encodeReservation(encoder, inventory, Grant.UNRESTRICTED, 2 * stepNanos);
    assertEquals(faults, Reservation.parseFrom(bytes).getFaultsList());
  }

  @Test
  void sharedEncodingIsNotSentToAWatcherWithAnotherGrant() throws Exception {
    var encoder =
        new ReservationFeed.Encoder(
            (_, grant) -> Reservation.newBuilder().setId(grant.localizeId("acme:r0")).build(),
            _ -> List.of());
    ReservationChange change = startScan("", _ -> 1, inventory).readNext();
    List<String> ids = new ArrayList<>();
    for (Grant grant : List.of(Grant.UNRESTRICTED, new Grant("acme", 4), Grant.UNRESTRICTED)) {
      ids.add(
          Reservation.parseFrom(change.encodeReservation(encoder, inventory, grant, 0)).getId());
    }
    assertEquals(List.of("acme:r0", "r0", "acme:r0"), ids);
  }

  private static Map<Integer, ReservationChange> readChanges(
      StateCopy.Reader<ReservationChange> reader, int visitCount) {
    Map<Integer, ReservationChange> changesBySlot = new TreeMap<>();
    for (int count = 0; count < visitCount; count++) {
      ReservationChange change = reader.readNext();
      if (change != null) {
        assertNull(changesBySlot.put(change.getRecord().getSlot(), change));
      }
    }
    return changesBySlot;
  }

  private StateCopy.Reader<ReservationChange> startScan(
      String idPrefix, IntToLongFunction revisionsBySlot, Inventory copyInventory) {
    WatchScope scope = new WatchScope(Grant.UNRESTRICTED, idPrefix);
    List<WatchScope> scopes = List.of(new WatchScope(Grant.UNRESTRICTED, "r2"), scope);
    return scans.wrapCopy(createCopy(revisionsBySlot), copyInventory, scopes).createReader(scope);
  }

  private static RecordCopy createCopy(IntToLongFunction revisionsBySlot) {
    return new RecordCopy() {
      @Override
      public int getSlotLimit() {
        return SLOT_COUNT;
      }

      @Override
      public EncodedRecord viewRecord(int slot, EncodedRecord view) {
        return view.wrap(
            RecordCodec.encode(createRecord(slot, revisionsBySlot.applyAsLong(slot))), 0);
      }

      @Override
      public void close() {}
    };
  }

  private static ReservationRecord createRecord(int slot, long revision) {
    return new ReservationRecord(
        "r" + slot,
        slot,
        1,
        new Demand(0, 1, 1000, null),
        16,
        ReservationRecord.Phase.ACTIVE,
        1,
        revision,
        0,
        1,
        List.of(new PathVersion(1, new int[] {0}, new int[] {17}, 1)),
        0,
        0,
        1);
  }

  private static Inventory createInventory() {
    return new Inventory(
        1,
        List.of(new Inventory.Switch("a", 1, "east"), new Inventory.Switch("b", 2, "east")),
        new int[] {0, 1},
        new int[] {1, 1},
        new long[] {1000},
        new int[] {10},
        new BitSet(),
        new BitSet());
  }
}
