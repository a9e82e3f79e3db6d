package org.netquorum.reservation.state;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.netquorum.reservation.state.DecisionFixture.LOCAL_ID;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.netquorum.model.DownReason;
import org.netquorum.model.RecordChange;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.ReservationRecord.Phase;
import org.netquorum.model.ReservationTable;
import org.netquorum.model.TrafficMatch;
import org.netquorum.reservation.wire.InventoryChange;
import org.netquorum.reservation.wire.InventoryChunk;

class DecisionApplierTest {
  private final DecisionFixture fixture = new DecisionFixture(100);
  private final ReplicaState state = fixture.state;
  private final BlockWriter writer = fixture.writer;

  @Test
  void sharedLinkCarriesTheLargerBookingAndEachConfirmationFreesOnlyOlderPaths() {
    long first = fixture.createRecord("a", 60, 0, 4);
    long second = fixture.moveRecord(0, 70, 0, 6);
    long third = fixture.moveRecord(0, 20, 2, 6);
    fixture.confirmRevision(0, first);
    assertEquals(List.of(70L, 20L, 60L, 70L), getBookedMbps());
    fixture.confirmRevision(0, second);
    assertEquals(List.of(70L, 20L, 0L, 70L), getBookedMbps());
    fixture.confirmRevision(0, third);
    assertEquals(List.of(0L, 20L, 0L, 20L), getBookedMbps());
  }

  @Test
  void shrinkAndReleaseFreeBandwidthOnlyWhenConfirmed() {
    fixture.createRecord("a", 60, 0);
    writer.addResize(0, 10, false);
    long shrink = fixture.applyDecision();
    assertEquals(60, state.getBookings().getBookedMbps(0));
    assertEquals(10, state.getBookings().getReservedMbps(0));
    fixture.confirmRevision(0, shrink);
    writer.addRelease(0, false);
    long release = fixture.applyDecision();
    assertEquals(10, state.getBookings().getBookedMbps(0));
    assertNull(state.findRecord("a"));
    assertEquals("a", fixture.replica.findReleasedRecord(release).id());
    fixture.confirmRevision(0, release);
    assertEquals(0, state.getBookings().getBookedMbps(0));
    assertEquals(0, state.findFreeSlot());
  }

  @Test
  void supersessionReplacesOnlyAwaitedRevisionsInItsRangeAndOnlyOnce() {
    long superseded = fixture.createRecord("superseded", 1, 0);
    long settled = fixture.createRecord("settled", 1, 0);
    fixture.confirmRevision(1, settled);
    fixture.createRecord("released", 1, 0);
    writer.addRelease(2, true);
    long released = fixture.applyDecision();
    long outside = fixture.createRecord("outside", 1, 0);
    writer.addSupersede(0, 3);
    long supersession = fixture.applyDecision();
    writer.addSupersede(0, 3);
    fixture.applyDecision();
    assertEquals(
        List.of(supersession, settled, released, outside),
        fixture.replica.copyRecords().map(ReservationRecord::revision).toList());
    ReservationRecord record = state.getRecord(0);
    assertEquals(superseded, record.getCurrentPath().revision());
    assertEquals(superseded, record.awaitedRevision());

    fixture.confirmRevision(0, supersession);
    assertEquals(2, state.findNextAwaitedSlot(0));
    assertTrue(state.getRecord(0).matchesRevision(superseded));
    assertTrue(state.getRecord(0).matchesRevision(supersession));
    writer.addResize(0, 2, false);
    fixture.applyDecision();
    assertFalse(state.getRecord(0).matchesRevision(superseded));
    assertFalse(state.getRecord(0).matchesRevision(supersession));
  }

  @Test
  void oneDecisionGivesSeveralRecordsItsSequenceNumber() {
    fixture.createRecord("a", 1, 0);
    fixture.createRecord("b", 1, 0);
    writer.addMarkDown(0, DownReason.NO_PATH);
    long sequence = fixture.moveRecord(1, 5, 2);
    for (int slot = 0; slot < 2; slot++) {
      assertEquals(sequence, state.getRecord(slot).revision());
      assertEquals(fixture.logIndex, state.getRecord(slot).modifiedIndex());
    }
  }

  @Test
  void removingASwitchReleasesItsRecordsAndFreesThoseThatStartThere() {
    fixture.createRecord("to", 10, 0);
    fixture.createRecord("from", 20, 4);
    fixture.createRecord("through", 30, 2, 6);
    long sequence =
        fixture.changeInventory(
            InventoryChange.newBuilder()
                .addRemovedSwitches(1)
                .addAllRemovedLinks(List.of(0, 1, 2, 3)));
    assertEquals(Phase.RELEASED, state.getRecord(0).phase());
    assertNull(state.getRecord(1));
    assertEquals(List.of(10L, 30L, 0L, 30L), getBookedMbps());
    assertEquals(sequence, state.getFenceSequence(ReservationKeys.hashId("from")));
    assertEquals(fixture.logIndex, fixture.replica.getLastWriteIndex("from"));
  }

  @Test
  void snapshotKeepsSequenceNumbersAndLogIndexesApart() throws IOException {
    writer.addHistoryEntry(7, ReservationKeys.hashId("a"), 990, Outcome.APPLIED);
    long created = fixture.createRecord("a", 1, 0);
    writer.addSupersede(0, 1);
    fixture.applyDecision();
    long lastSequence = fixture.applyDecision();
    ReservationStateMachine loaded =
        DecisionFixture.readSnapshot(DecisionFixture.writeSnapshot(state));
    assertEquals(lastSequence, loaded.getLastSequence());
    assertEquals(1000, loaded.getInventory().getRevision());
    assertEquals(1, loaded.getInventory().getLogIndex());
    assertEquals(2, loaded.getLastWriteIndex("a"));
    assertEquals(created, loaded.getOutcomeSequence(7, ReservationKeys.hashId("a")));
    assertEquals(990, loaded.getState().getFenceSequence(ReservationKeys.hashId("a")));
    ReservationRecord record = loaded.findRecord("a");
    assertEquals(created, record.supersededRevision());
    assertEquals(created, record.awaitedRevision());
    assertEquals(0, loaded.getState().findNextAwaitedSlot(0));
  }

  @Test
  void labelInUseIsSkippedAfterAWrapAlsoInACopyAndASnapshot() throws IOException {
    int[] links = {0};
    fixture.createRecordWithLabel("a", 16, links);
    writer.addMove(0, 1, links, new int[] {(1 << 19) - 1}, false);
    fixture.applyDecision();
    ReplicaState loaded =
        DecisionFixture.readSnapshot(DecisionFixture.writeSnapshot(state)).getState();
    for (ReplicaState instance : List.of(state, state.copy(), loaded, loaded.copy())) {
      assertEquals(17, instance.findFreeLabels(links)[0]);
    }
  }

  @Test
  void resultsReachOnlyTheirOrigin() {
    List<Object> results = new ArrayList<>();
    fixture.replica.addDecisionListener(
        new DecisionListener() {
          @Override
          public void onRequestDecided(
              long requestId, int attempt, long checkedSequence, Outcome outcome) {
            results.add(List.of(requestId, attempt, checkedSequence, outcome));
          }

          @Override
          public void onRestorationDecided(int slot, long expectedRevision, Outcome outcome) {
            results.add(List.of(slot, expectedRevision, outcome));
          }

          @Override
          public void onChunkDecided(InventoryChunk chunk, InventoryRefusal refusal) {
            results.add(refusal);
          }
        });
    fixture.createRecord("a", 60, 0);
    for (int originId : new int[] {LOCAL_ID, LOCAL_ID + 1}) {
      writer.addRequestResult(originId, -5, 2, 17, Outcome.NO_PATH);
      writer.addRestorationResult(originId, 3, 5000, Outcome.CONFLICT);
      writer.addInventoryChunk(originId, fixture.createChunk(createCapacityChange(50)), false);
    }
    fixture.applyDecision();
    assertEquals(
        List.of(
            List.of(-5L, 2, 17L, Outcome.NO_PATH),
            List.of(3, 5000L, Outcome.CONFLICT),
            new InventoryRefusal.Overbooked(0)),
        results);
    assertEquals(100, state.getInventory().getCapacityMbps(0));
  }

  @Test
  void overbookingStopsTheReplica() {
    assertRejected("P2 is violated", invalid -> invalid.createRecord("b", 41, 0));
    assertRejected("P2 is violated", invalid -> invalid.moveRecord(0, 101, 2));
    assertRejected("P2 is violated", invalid -> invalid.writer.addResize(0, 101, false));
    assertRejected("P2 is violated", invalid -> invalid.changeInventory(createCapacityChange(59)));
  }

  @Test
  void operationThatDoesNotFitTheStateStopsTheReplica() {
    assertRejected("has the id", invalid -> invalid.createRecord("a", 1, 2));
    assertRejected(
        "has the match", invalid -> invalid.addCreate(invalid.state, "b", createMatch(8), 1, 2));
    assertRejected("slot 0 is in use", invalid -> invalid.addCreate(state, "b", null, 1, 2));
    assertRejected(
        "is not free in scope 0",
        invalid -> {
          int[] usedLabels = invalid.replica.findRecord("a").getCurrentPath().labels();
          invalid.writer.addMove(0, 1, new int[] {0}, usedLabels, false);
        });
    assertRejected("slot 2 is empty", invalid -> invalid.writer.addRelease(2, false));
    assertRejected("slot 1 is released", invalid -> invalid.writer.addResize(1, 1, false));
    assertRejected("no unconfirmed revision 5", invalid -> invalid.confirmRevision(0, 5));
    assertRejected(
        "sequence number is",
        invalid -> invalid.writer.startBlock(invalid.state.getLastSequence(), 0));
  }

  @Test
  void pathCountIsBounded() {
    fixture.createRecord("a", 1, 0);
    while (state.getRecord(0).canAddPath()) {
      fixture.moveRecord(0, 1, 0);
    }
    assertThrows(IllegalStateException.class, () -> fixture.moveRecord(0, 1, 0));
  }

  /** Slot 0 holds "a", with 60 Mbps on link 0, and slot 1 holds a released record. */
  private static void assertRejected(
      String expectedMessage, Consumer<DecisionFixture> addOperation) {
    DecisionFixture invalid = new DecisionFixture(100);
    invalid.addCreate(invalid.state, "a", createMatch(9), 60, 0);
    invalid.applyDecision();
    invalid.createRecord("released", 1, 4);
    invalid.writer.addRelease(1, false);
    invalid.applyDecision();
    invalid.replica.addListener(
        new ReservationTable.Listener() {
          @Override
          public void onRecordChanged(RecordChange change) {
            throw new AssertionError("a listener saw the invalid change");
          }
        });
    String message =
        assertThrows(
                IllegalStateException.class,
                () -> {
                  addOperation.accept(invalid);
                  invalid.applyDecision();
                })
            .getMessage();
    assertTrue(message.contains(expectedMessage), message);
  }

  private static TrafficMatch createMatch(int egressPort) {
    return new TrafficMatch(99, 5, 0, 0, 0, 0, egressPort);
  }

  private static InventoryChange.Builder createCapacityChange(long capacityMbps) {
    return InventoryChange.newBuilder()
        .addLinkIndexes(0)
        .addAllLinkSwitches(List.of(0, 1))
        .addAllLinkPorts(List.of(1, 2))
        .addCapacitiesMbps(capacityMbps)
        .addDelaysMicros(0);
  }

  private List<Long> getBookedMbps() {
    return Stream.of(0, 2, 4, 6).map(state.getBookings()::getBookedMbps).toList();
  }
}
