package org.netquorum.reservation.state;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.netquorum.reservation.state.DecisionFixture.LOCAL_ID;
import static org.netquorum.reservation.state.DecisionFixture.readSnapshot;
import static org.netquorum.reservation.state.DecisionFixture.writeSnapshot;

import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.netquorum.consensus.StateMachine;
import org.netquorum.model.DownReason;
import org.netquorum.model.LegRole;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.TrafficMatch;

/** Random decisions on a leader's copy of the state, and their blocks on a replica. */
class ReplicaStateTest {
  private static final int ID_COUNT = 3000;

  private final DecisionFixture fixture = new DecisionFixture(1_000_000);
  private final BlockWriter writer = fixture.writer;
  private final Random random = new Random(1);

  @Test
  void changesOfACopyDoNotAffectTheOriginalWhichThenReachesTheSameState() throws IOException {
    applyBlock(decideBlock(fixture.state.copy(), 10_000));
    for (int round = 0; round < 5; round++) {
      ByteString expected = writeSnapshot(fixture.state);
      ReplicaState copy = fixture.state.copy();
      ByteString block = decideBlock(copy, 3000);
      assertState(expected, fixture.state);
      applyBlock(block);
      assertState(writeSnapshot(fixture.state), copy);
    }
  }

  @Test
  void changesOfTheOriginalAffectNeitherACopyNorAnEarlierCapture() throws IOException {
    decideBlock(fixture.state, 10_000);
    ByteString expectedCapture = writeSnapshot(fixture.state);
    StateMachine.Snapshot capture = fixture.state.captureSnapshot();
    decideBlock(fixture.state, 1000);
    ByteString expectedCopy = writeSnapshot(fixture.state);
    ReplicaState copy = fixture.state.copy();
    ByteString block = decideBlock(fixture.state, 10_000);
    assertState(expectedCopy, copy);
    copy.applyBlock(fixture.logIndex, block);
    assertState(writeSnapshot(fixture.state), copy);
    ByteString.Output output = ByteString.newOutput();
    capture.writeTo(output);
    assertEquals(expectedCapture, output.toByteString());
  }

  @Test
  void replicaThatLoadedASnapshotAppliesLaterBlocksToTheSameState() throws IOException {
    decideBlock(fixture.state, 10_000);
    ReservationStateMachine loaded = readSnapshot(writeSnapshot(fixture.state));
    ByteString block = decideBlock(fixture.state, 10_000);
    loaded.apply(fixture.logIndex, block);
    assertState(writeSnapshot(fixture.state), loaded.getState());
  }

  @Test
  void applyingBlocksToAStateOfSteadySizeAllocatesUnderOneBytePerDecision() {
    ReplicaState leaderState = fixture.state.copy();
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    for (int count = 0; count <= RequestLimits.DEFAULT.historyCapacity(); count += 1000) {
      applyBlock(decideBlock(leaderState, 1000));
    }
    int decisionCount = 200_000;
    long allocatedBytes = 0;
    for (int count = 0; count < decisionCount; count += 500) {
      ByteString block = decideBlock(leaderState, 500);
      allocatedBytes -= threads.getCurrentThreadAllocatedBytes();
      applyBlock(block);
      allocatedBytes += threads.getCurrentThreadAllocatedBytes();
    }
    assertTrue(allocatedBytes < decisionCount, allocatedBytes + " bytes");
  }

  @Test
  void retiringRecordsOfLinksEqualThoseOfAFullScan() throws IOException {
    ReplicaState state = fixture.state;
    int foundCount = 0;
    for (int round = 1; round <= 400; round++) {
      decideBlock(state, random.nextInt(1, 1000));
      if (round % 150 == 0) {
        state = round == 150 ? state.copy() : readSnapshot(writeSnapshot(state)).getState();
      }
      IntSet links = IntSet.of(2 * random.nextInt(4), 8 + 2 * random.nextInt(6));
      List<Integer> slots = new ArrayList<>();
      state.forEachRetiringRecord(links, record -> slots.add(record.getSlot()));
      assertEquals(scanRetiringSlots(state, links), slots.stream().sorted().toList());
      foundCount += slots.size();
    }
    assertTrue(foundCount > 10_000, foundCount + " records");
  }

  private static List<Integer> scanRetiringSlots(ReplicaState state, IntSet links) {
    return IntStream.range(0, state.store.getSlotLimit())
        .filter(slot -> {
          var record = state.viewRecord(slot);
          return record != null
              && record.getAwaitedRevision() != 0
              && record.hasRetiringBandwidth()
              && record.decode().paths().stream()
                  .flatMapToInt(path -> Arrays.stream(path.links()))
                  .anyMatch(links::contains);
        })
        .boxed()
        .toList();
  }

  private void applyBlock(ByteString block) {
    fixture.replica.apply(fixture.logIndex, block);
  }

  /** Applies random valid decisions to {@code state}, and returns them as the next log entry. */
  private ByteString decideBlock(ReplicaState state, int decisionCount) {
    fixture.logIndex++;
    for (int count = 0; count < decisionCount; count++) {
      int number = random.nextInt(ID_COUNT);
      ReservationRecord unconfirmed = state.getRecord(number);
      if (unconfirmed != null && !unconfirmed.isConfirmed() && random.nextInt(4) > 0) {
        writer.addConfirm(number, LegRole.FORWARD_PRIMARY, unconfirmed.revision());
      } else {
        addWrite(state, number);
      }
      writer.addHistoryEntry(
          random.nextLong(), number + 1, writer.getSequence() - random.nextInt(9), Outcome.APPLIED);
      writer.addRequestResult(LOCAL_ID, random.nextLong(), 0, 0, Outcome.APPLIED);
      state.applyDecision(writer.endDecision(), fixture.logIndex);
    }
    return fixture.finishBlock();
  }

  private void addWrite(ReplicaState state, int number) {
    String id = "é-" + number;
    ReservationRecord record = state.findRecord(id);
    int[] links =
        IntStream.range(number % 2, 2 + number % 3)
            .map(source -> 4 * source + 2 * random.nextInt(2))
            .toArray();
    int bandwidthMbps = random.nextInt(1, 100);
    if (record == null) {
      TrafficMatch match =
          random.nextBoolean() ? null : new TrafficMatch(99, 0, -number, 32, 0, 0, 98);
      fixture.addCreate(state, id, match, bandwidthMbps, links);
      return;
    }
    switch (random.nextInt(record.canAddPath() ? 6 : 5)) {
      case 0 -> writer.addRelease(record.slot(), true);
      case 1 -> writer.addResize(record.slot(), bandwidthMbps, random.nextInt(3) != 0);
      case 2 -> writer.addMarkDown(record.slot(), DownReason.NO_PATH);
      case 3 -> writer.addSupersede(record.slot(), record.slot() + 5);
      case 4 -> writer.addCancellation(ReservationKeys.hashCancellation(id, 1));
      default ->
          writer.addMove(record.slot(), bandwidthMbps, links, state.findFreeLabels(links), false);
    }
  }

  /** Also compares the indexes, counts and bookings with those that loading a snapshot derives. */
  private static void assertState(ByteString expectedSnapshot, ReplicaState actual)
      throws IOException {
    assertEquals(expectedSnapshot, writeSnapshot(actual));
    ReplicaState expected = readSnapshot(expectedSnapshot).getState();
    assertEquals(expected.store.getCounts(), actual.store.getCounts());
    assertEquals(expected.store.size.getHeapBytes(), actual.store.size.getHeapBytes());
    assertEquals(expected.findFreeSlot(), actual.findFreeSlot());
    for (int link = 0; link < 2 * DecisionFixture.LINK_COUNT; link++) {
      assertEquals(findSlotsOnLink(expected, link), findIndexedSlots(actual, link));
      assertEquals(
          expected.getBookings().getFreeMbps(link), actual.getBookings().getFreeMbps(link));
      assertEquals(
          expected.getBookings().getReservedMbps(link), actual.getBookings().getReservedMbps(link));
    }
    for (int number = 0; number < ID_COUNT; number++) {
      assertEquals(expected.getFenceSequence(number + 1), actual.getFenceSequence(number + 1));
      assertEquals(expected.findNextAwaitedSlot(number), actual.findNextAwaitedSlot(number));
    }
    for (ReservationRecord record : expected.store.copyRecords().toList()) {
      assertEquals(expected.findSlot(record.id()), actual.findSlot(record.id()));
      assertEquals(
          expected.findIdWithSameMatch(record.demand()),
          actual.findIdWithSameMatch(record.demand()));
    }
  }

  private static BitSet findSlotsOnLink(ReplicaState state, int link) {
    BitSet slots = new BitSet();
    state
        .store
        .copyRecords()
        .filter(record ->
            record.paths().stream()
                .flatMapToInt(path -> Arrays.stream(path.links()))
                .anyMatch(other -> other == link))
        .forEach(record -> slots.set(record.slot()));
    return slots;
  }

  private static BitSet findIndexedSlots(ReplicaState state, int link) {
    BitSet slots = new BitSet();
    state.getIndex().forEachOnLink(link, slots::set);
    return slots;
  }
}
