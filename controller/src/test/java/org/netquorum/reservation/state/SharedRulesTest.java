package org.netquorum.reservation.state;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.netquorum.model.LegRole.FORWARD_PRIMARY;
import static org.netquorum.reservation.state.DecisionFixture.SWITCH_COUNT;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.netquorum.model.Demand;
import org.netquorum.model.DownReason;
import org.netquorum.model.LabelRule;
import org.netquorum.model.RecordChange;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.ReservationTable;
import org.netquorum.model.TableKind;
import org.netquorum.model.TrafficMatch;

class SharedRulesTest {
  private final DecisionFixture fixture = new DecisionFixture(1_000_000);
  private final ReplicaState state = fixture.state;
  private int nextId;

  private int createRecord(int egressPort, int splitHop, int... links) {
    int slot = state.findFreeSlot();
    TrafficMatch match = new TrafficMatch(100, 0, 0, 0, ++nextId, 32, egressPort);
    Demand demand = new Demand(links[0] / 4, links[0] / 4 + links.length, 1000, match);
    NewPath path = new SegmentLabeler(state).labelPath(demand, FORWARD_PRIMARY, links, splitHop);
    int bindingLabel = state.findFreeBindingLabel(demand.source());
    fixture.writer.addCreate(slot, "r" + nextId, demand, bindingLabel, 0, 1, List.of(path), true);
    fixture.applyDecision();
    return slot;
  }

  private void moveRecord(int slot, int splitHop, int... links) {
    Demand demand = state.getRecord(slot).demand();
    NewPath path = new SegmentLabeler(state).labelPath(demand, FORWARD_PRIMARY, links, splitHop);
    fixture.writer.addMove(slot, 1, List.of(path), false);
    fixture.applyDecision();
  }

  private void confirmRecord(int slot) {
    fixture.confirmRevision(slot, state.getRecord(slot).revision());
  }

  private void removeRecord(int slot) {
    fixture.writer.addRelease(slot, false);
    fixture.applyDecision();
    confirmRecord(slot);
  }

  private List<LabelRule> listRules(int slot) {
    ReservationRecord record = state.getRecord(slot);
    return fixture.replica.listRules(record, FORWARD_PRIMARY, record.getCurrentPath());
  }

  private int countBookedRules(int switchIndex) {
    return state.getBookings().getTables().getBookedCount(switchIndex, TableKind.RULES)
        - TableKind.RULES.countStaticEntries(state.getInventory(), switchIndex);
  }

  @Test
  void pathsWithTheSameEndOfASegmentShareItsRules() {
    int first = createRecord(7, 2, 0, 4, 8, 12);
    assertEquals(6, state.getSharedRules().getRuleCount());
    assertEquals(3, state.getRecord(first).getCurrentPath().getPushedLabels().length);

    // The same first segment, another second one, and the same service.
    int second = createRecord(7, 2, 0, 4, 10, 12);
    assertEquals(7, state.getSharedRules().getRuleCount());
    assertEquals(listRules(first).subList(0, 2), listRules(second).subList(0, 2));
    assertEquals(listRules(first).subList(3, 6), listRules(second).subList(3, 6));

    // One segment that joins the second one of the first path, and another service.
    int third = createRecord(8, 0, 4, 8, 12);
    assertEquals(8, state.getSharedRules().getRuleCount());
    assertEquals(listRules(first).subList(2, 5), listRules(third).subList(0, 3));
    assertEquals(3, countBookedRules(4));
  }

  @Test
  void listenerLearnsOfARuleBeforeItsFirstPathAndAfterItsLastOne() {
    List<String> events = new ArrayList<>();
    fixture.replica.addListener(
        new ReservationTable.Listener() {
          @Override
          public void onSharedRuleAdded(LabelRule rule) {
            events.add("added");
          }

          @Override
          public void onRecordChanged(RecordChange change) {
            events.add("record");
          }

          @Override
          public void onSharedRuleRemoved(LabelRule rule) {
            events.add("removed");
          }
        });
    int first = createRecord(7, 0, 0);
    int second = createRecord(7, 0, 2);
    removeRecord(first);
    removeRecord(second);
    assertEquals(
        "added added record record record record record record removed removed",
        String.join(" ", events));
  }

  @Test
  void downRecordKeepsOnlyTheEgressRulesOfItsNewestPath() throws IOException {
    int slot = createRecord(7, 0, 0, 4);
    fixture.writer.addMarkDown(slot, DownReason.NO_PATH);
    fixture.applyDecision();
    confirmRecord(slot);
    assertEquals(List.of(0, 2), List.of(countBookedRules(1), countBookedRules(2)));
    ReservationStateMachine loaded =
        DecisionFixture.readSnapshot(DecisionFixture.writeSnapshot(state));
    SharedRuleInvariants.assertExactRules(loaded.getState());
    assertArrayEquals(listCounts(state, 2), listCounts(loaded.getState(), 2));

    fixture.moveRecord(slot, 1, 0, 4);
    fixture.writer.addMarkDown(slot, DownReason.NO_PATH);
    fixture.applyDecision();
    confirmRecord(slot);
    assertEquals(1, countBookedRules(2));
  }

  @Test
  void randomDecisionsKeepExactlyTheReferencedRules() throws IOException {
    Random random = new Random(1);
    List<Integer> slots = new ArrayList<>();
    ReplicaState copy = state.copy();
    ByteString copiedSnapshot = DecisionFixture.writeSnapshot(state);
    for (int step = 0; step < 6000; step++) {
      if (slots.isEmpty() || random.nextInt(step % 2000 < 1000 ? 3 : 12) == 0) {
        int source = random.nextInt(SWITCH_COUNT - 1);
        int[] links = drawLinks(random, source, random.nextInt(source + 1, SWITCH_COUNT));
        slots.add(createRecord(random.nextInt(200), random.nextInt(links.length), links));
      } else {
        changeRecord(random, slots);
      }
      if (step % 50 == 0) {
        SharedRuleInvariants.assertExactRules(state);
        assertEquals(copiedSnapshot, DecisionFixture.writeSnapshot(copy));
        copy = state.copy();
        copiedSnapshot = DecisionFixture.writeSnapshot(state);
        ReplicaState loaded = DecisionFixture.readSnapshot(copiedSnapshot).getState();
        SharedRuleInvariants.assertExactRules(loaded);
        assertEquals(copiedSnapshot, DecisionFixture.writeSnapshot(loaded));
        for (int switchIndex = 0; switchIndex < SWITCH_COUNT; switchIndex++) {
          assertArrayEquals(listCounts(state, switchIndex), listCounts(loaded, switchIndex));
        }
      }
    }
    slots.forEach(this::removeRecord);
    assertEquals(0, state.getSharedRules().getRuleCount());
    for (int switchIndex = 0; switchIndex < SWITCH_COUNT; switchIndex++) {
      assertEquals(0, countBookedRules(switchIndex));
      assertEquals(0, listCounts(state, switchIndex)[1]);
    }
  }

  private void changeRecord(Random random, List<Integer> slots) {
    int position = random.nextInt(slots.size());
    ReservationRecord record = state.getRecord(slots.get(position));
    int[] links = drawLinks(random, record.demand().source(), record.demand().destination());
    int choice = random.nextInt(10);
    if (choice < 2) {
      removeRecord(slots.remove(/* index */ position));
    } else if (choice < 5 && record.canAddPath()) {
      moveRecord(record.slot(), random.nextInt(links.length), links);
    } else if (choice == 5 && record.canAddPath()) {
      fixture.moveRecord(record.slot(), 1, links);
    } else if (choice == 6 && record.getCurrentPath() != null) {
      fixture.writer.addMarkDown(record.slot(), DownReason.NO_PATH);
      fixture.applyDecision();
    } else if (choice == 7 && record.getCurrentPath() != null) {
      long pathRevision = record.paths().getFirst().revision();
      fixture.writer.addReinstallPath(record.slot(), FORWARD_PRIMARY, pathRevision);
      fixture.applyDecision();
    } else if (!record.isConfirmed()) {
      confirmRecord(record.slot());
    }
  }

  private static int[] drawLinks(Random random, int source, int destination) {
    return IntStream.range(source, destination)
        .map(hop -> 4 * hop + 2 * random.nextInt(2))
        .toArray();
  }

  private static int[] listCounts(ReplicaState state, int switchIndex) {
    TableBookings tables = state.getBookings().getTables();
    return new int[] {
      tables.getBookedCount(switchIndex, TableKind.RULES),
      tables.getRetiringCount(switchIndex, TableKind.RULES)
    };
  }

  @Test
  void rulesOfOnlyARetiringPathAreBookedAsRetiring() {
    int slot = createRecord(7, 0, 0, 4, 8);
    moveRecord(slot, 0, 0, 6, 8);
    assertEquals(List.of(2, 1, 2), IntStream.of(1, 2, 3).mapToObj(this::countBookedRules).toList());
    assertEquals(1, listCounts(state, 1)[1]);
    assertEquals(0, listCounts(state, 2)[1]);
    confirmRecord(slot);
    assertEquals(1, countBookedRules(1));
    assertEquals(0, listCounts(state, 1)[1]);
  }

  @Test
  void labelsOfOneKindAreUniqueInTheNetwork() {
    Set<Integer> serviceLabels = new HashSet<>();
    for (int port = 1; port <= 2000; port++) {
      for (int source = 0; source < SWITCH_COUNT - 1; source++) {
        assertTrue(
            serviceLabels.add(listRules(createRecord(port, 0, 4 * source)).getLast().label()));
      }
    }
  }

  @Test
  void freedLabelReturnsOnlyAfterTheLongestCacheLagInLoggedTime() {
    SharedLabelAllocator allocator = new SharedLabelAllocator(16, 5);
    Set<Integer> usedLabels = new HashSet<>();
    for (int count = 0; count < 5; count++) {
      int label = allocator.findFreeLabel(0, usedLabels::contains);
      allocator.takeLabel(0, label);
      usedLabels.add(label);
    }
    assertEquals(Set.of(16, 17, 18, 19, 20), usedLabels);
    allocator.releaseLabel(18);
    usedLabels.remove(18);
    assertTrue(allocator.dependsOnLoggedTime());

    // The first duration may have passed before the release.
    for (long elapsedMillis : new long[] {60_000, 1000, 1999}) {
      allocator.advanceTime(elapsedMillis);
      assertEquals(-1, allocator.findFreeLabel(0, usedLabels::contains));
      assertEquals(-1, allocator.copy().findFreeLabel(0, usedLabels::contains));
    }
    SharedLabelAllocator loaded = new SharedLabelAllocator(16, 5);
    loaded.loadState(allocator.captureState());
    assertEquals(-1, loaded.findFreeLabel(0, usedLabels::contains));
    loaded.advanceTime(1);
    assertEquals(18, loaded.findFreeLabel(0, usedLabels::contains));
    assertFalse(loaded.dependsOnLoggedTime());
  }

  @Test
  void recoveryRepeatsNoLabelOfTheLostHistory() throws IOException {
    createRecord(1, 0, 0, 4);
    ByteString backup = DecisionFixture.writeSnapshot(state);
    Set<List<Integer>> lostRules = new HashSet<>();
    for (int count = 0; count < 3000; count++) {
      // Switch 3 has no cursor in the backup.
      int slot = createRecord(2, 0, 0, 6, 8);
      listRules(slot).forEach(rule -> lostRules.add(List.of(rule.switchIndex(), rule.label())));
      removeRecord(slot);
    }
    ReservationStateMachine accepted = DecisionFixture.readSnapshot(backup);
    accepted.skipLostIdentifiers(fixture.logIndex + 1, 1L << 50);
    ReservationStateMachine restored =
        DecisionFixture.readSnapshot(RestoredSnapshots.convertSnapshot(backup, 2));
    restored.skipLostIdentifiers(fixture.logIndex + 1, (1L << 50) + 2);
    for (ReservationStateMachine recovered : List.of(accepted, restored)) {
      SharedRuleInvariants.assertExactRules(recovered.getState());
      Demand demand = new Demand(0, 3, 1000, null);
      NewPath path =
          new SegmentLabeler(recovered.getState())
              .labelPath(demand, FORWARD_PRIMARY, new int[] {0, 6, 8}, 0);
      assertNotEquals(List.of(), path.allocations());
      for (NewPath.Allocation allocation : path.allocations()) {
        assertFalse(lostRules.contains(List.of(allocation.switchIndex(), allocation.label())));
      }
    }
  }
}
