package org.netquorum.reservation.state;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.netquorum.consensus.StateMachine;
import org.netquorum.model.DecisionCause;
import org.netquorum.model.Demand;
import org.netquorum.model.DemandOptions;
import org.netquorum.model.DownReason;
import org.netquorum.model.LegRole;
import org.netquorum.model.VersionRange;
import org.netquorum.reservation.event.EventCapture;
import org.netquorum.reservation.event.EventFilter;
import org.netquorum.reservation.event.EventKind;
import org.netquorum.reservation.event.EventReader;
import org.netquorum.reservation.wire.EventDetails;
import org.netquorum.reservation.wire.InventoryChange;
import org.netquorum.reservation.wire.StoredSwitchAttributes;
import org.netquorum.reservation.wire.StoredTenant;

/** The bounds of the events, and their snapshots. {@code EventTest} has their API. */
class EventHistoryTest {
  private static final int[] FIRST_PATH = {0, 4, 8, 12, 16};
  private static final int[] SECOND_PATH = {2, 6, 10, 14, 18};

  private final DecisionFixture fixture = new DecisionFixture(/* capacityMbps= */ 1_000_000);
  private final List<ReservationStateMachine> otherReplicas = new ArrayList<>();
  private long timeMillis = 1_800_000_000_000L;

  @BeforeEach
  void startTimedBlock() {
    fixture.writer.startBlock(fixture.writer.getSequence(), timeMillis);
  }

  /** Each decision takes 1 ms. */
  private long applyDecision(DecisionCause cause, int link) {
    fixture.writer.endDecision(new DecisionContext(cause, link, 2, /* tokenId= */ -7));
    ByteString block = fixture.writer.finishBlock();
    fixture.replica.apply(++fixture.logIndex, block);
    otherReplicas.forEach(replica -> replica.apply(fixture.logIndex, block));
    fixture.writer.startBlock(fixture.writer.getSequence(), ++timeMillis);
    return fixture.replica.getLastSequence();
  }

  private int createRecord(String id) {
    int slot = fixture.addCreate(fixture.state, id, null, 1, FIRST_PATH);
    applyDecision(DecisionCause.REQUEST, DecisionContext.NO_LINK);
    return slot;
  }

  private void resizeRepeatedly(int slot, int count) {
    for (int index = 0; index < count; index++) {
      fixture.writer.addResize(slot, 2 + index % 2, /* isAwaited= */ false);
      applyDecision(DecisionCause.REQUEST, DecisionContext.NO_LINK);
    }
  }

  private void moveRecord(int slot, int[] links, int failedLink) {
    moveRecord(slot, links, DecisionCause.LINK_DOWN, failedLink);
  }

  private void moveRecord(int slot, int[] links, DecisionCause cause, int failedLink) {
    fixture.writer.addMove(slot, 1, links, fixture.state.findFreeLabels(links), false);
    long revision = applyDecision(cause, failedLink);
    fixture.writer.addConfirm(slot, LegRole.FORWARD_PRIMARY, revision);
    applyDecision(DecisionCause.SWITCH_REPORT, DecisionContext.NO_LINK);
  }

  private void changeInventory(InventoryChange.Builder change) {
    fixture.writer.addInventoryChunk(2, fixture.createChunk(change), /* accepted= */ true);
    applyDecision(DecisionCause.INVENTORY_CHANGE, DecisionContext.NO_LINK);
  }

  private <T> List<T> listEvents(EventFilter filter, Function<EventReader, T> getValue) {
    List<T> values = new ArrayList<>();
    try (EventCapture capture = fixture.state.getEvents().captureEvents()) {
      capture.visitEvents(filter, false, 0, event -> values.add(getValue.apply(event)));
    }
    return values;
  }

  private List<String> listFailures() {
    return listEvents(
        new EventFilter().requireKind(EventKind.LINK_FAILED::equals),
        event -> event.getLink() + ": " + event.getMovedCount() + "/" + event.getDownCount());
  }

  private long getDiscardedUntilMillis(EventFilter filter) {
    try (EventCapture capture = fixture.state.getEvents().captureEvents()) {
      return capture.getDiscardedUntilMillis(filter);
    }
  }

  @Test
  void largeFailureAndManyWritesKeepTheEarlierOperatorAndFailureEvents() {
    changeInventory(
        InventoryChange.newBuilder()
            .addSwitchAttributes(
                StoredSwitchAttributes.newBuilder().setSwitchIndex(1).addDrainedPorts(0)));
    int early = createRecord("early");
    moveRecord(early, SECOND_PATH, 4);
    int[] slots = IntStream.range(0, 150_000).map(index -> createRecord("r" + index)).toArray();
    for (int slot : slots) {
      moveRecord(slot, SECOND_PATH, 0);
    }
    resizeRepeatedly(slots[0], 400_000);

    assertEquals(
        List.of(EventKind.DRAIN_STARTED, EventKind.LINK_FAILED, EventKind.LINK_FAILED),
        listEvents(
            new EventFilter().requireKind(kind -> !kind.isOfReservation()), EventReader::getKind));
    assertEquals(List.of("4: 1/0", "0: 150000/0"), listFailures());
    EventFilter moves = new EventFilter().requireCause(DecisionCause.LINK_DOWN);
    assertEquals(150_003, listEvents(moves, EventReader::getKind).size());
    assertEquals(0, getDiscardedUntilMillis(moves));
    assertEquals(
        List.of(EventKind.MOVED),
        listEvents(new EventFilter().requireReservation("early"), EventReader::getKind));
  }

  @Test
  void fullRingKeepsTheNewestEventsWithinItsLimitAndSaysWhatItDiscarded() throws IOException {
    resizeRepeatedly(createRecord("r"), 200_000);
    List<Long> times = listEvents(new EventFilter(), EventReader::getTimeMillis);
    assertTrue(times.size() > 30_000 && times.size() < 100_000, "count " + times.size());
    assertEquals(LongStream.range(times.getFirst(), timeMillis).boxed().toList(), times);
    assertEquals(times.getFirst(), getDiscardedUntilMillis(new EventFilter()));
    assertTrue(DecisionFixture.writeSnapshot(fixture.state).size() < 2 << 20);
  }

  private int createTenantRecord(String tenant, String id) {
    int slot = fixture.state.findFreeSlot();
    fixture.writer.addCreate(
        slot,
        tenant + ":" + id,
        new Demand(0, 5, 1000, null).withTenant(tenant),
        fixture.state.findFreeBindingLabel(0),
        1,
        FIRST_PATH,
        fixture.state.findFreeLabels(FIRST_PATH),
        false);
    applyDecision(DecisionCause.REQUEST, DecisionContext.NO_LINK);
    return slot;
  }

  /** LOSS-690. */
  @Test
  void busyTenantsDisplaceOnlyTheirOwnEventsAlsoAfterASnapshot() throws IOException {
    for (int index = 0; index < 1000; index++) {
      resizeRepeatedly(createTenantRecord("quiet" + index, "r"), 4);
    }
    int first = createTenantRecord("first", "r");
    int second = createRecord("second");
    resizeRepeatedly(first, 100_000);
    otherReplicas.add(DecisionFixture.readSnapshot(DecisionFixture.writeSnapshot(fixture.state)));
    resizeRepeatedly(second, 100_000);

    for (int index = 0; index < 1000; index++) {
      EventFilter filter = new EventFilter().omitOtherTenants("quiet" + index);
      assertEquals(5, listEvents(filter, EventReader::getKind).size());
      assertEquals(0, getDiscardedUntilMillis(filter));
    }
    for (String tenant : List.of("first", "")) {
      EventFilter filter = new EventFilter().omitOtherTenants(tenant);
      List<Long> times = listEvents(filter, EventReader::getTimeMillis);
      assertTrue(times.size() > 15_000, "count " + times.size());
      assertEquals(times.getFirst(), getDiscardedUntilMillis(filter));
    }
    assertEquals(
        DecisionFixture.writeSnapshot(fixture.state),
        DecisionFixture.writeSnapshot(otherReplicas.getFirst().getState()));
  }

  /** LOSS-690. */
  @Test
  void writesWithLongIdsAreKeptAsPromised() throws IOException {
    resizeRepeatedly(createTenantRecord("tenant", "u".repeat(60)), 60_000);
    assertTrue(DecisionFixture.writeSnapshot(fixture.state).size() < 3 << 20);
    int count = listEvents(new EventFilter(), EventReader::getKind).size();
    assertTrue(count >= 25_000, "count " + count);
  }

  /** MINOR-942. */
  @Test
  void longestTenantNameCostsNoEvents() {
    String tenant = "t".repeat(32);
    String id = "u".repeat(60);
    resizeRepeatedly(createTenantRecord(tenant, id), 60_000);
    List<String> names =
        listEvents(
            new EventFilter().omitOtherTenants(tenant).requireReservation(tenant + ":" + id),
            event -> event.decodeTenant() + " " + event.decodeName());
    assertTrue(names.size() >= 25_000, "count " + names.size());
    assertEquals(List.of(tenant + " " + tenant + ":" + id), names.stream().distinct().toList());
    for (String otherId : List.of(id, "x".repeat(32) + ":" + id)) {
      assertEquals(
          List.of(),
          listEvents(new EventFilter().requireReservation(otherId), EventReader::getKind));
    }
  }

  private void preemptRecord(int slot) {
    fixture.writer.addMarkDown(slot, DownReason.PREEMPTED);
    applyDecision(DecisionCause.PREEMPTION, DecisionContext.NO_LINK);
    fixture.writer.addConfirm(
        slot, LegRole.FORWARD_PRIMARY, fixture.state.getRecord(slot).revision());
    applyDecision(DecisionCause.SWITCH_REPORT, DecisionContext.NO_LINK);
  }

  /** LOSS-941. */
  @Test
  void preemptionsAndRecoveriesDisplaceNoWritesOrFailuresAlsoAfterASnapshot() throws IOException {
    moveRecord(createTenantRecord("acme", "contract"), SECOND_PATH, 0);
    int victim = createTenantRecord("acme", "victim");
    for (int round = 0; round < 50_000; round++) {
      preemptRecord(victim);
      if (round == 49_000) {
        otherReplicas.add(
            DecisionFixture.readSnapshot(DecisionFixture.writeSnapshot(fixture.state)));
      }
      moveRecord(victim, SECOND_PATH, DecisionCause.RESTORATION_RETRY, DecisionContext.NO_LINK);
      moveRecord(victim, FIRST_PATH, DecisionCause.REOPTIMIZATION, DecisionContext.NO_LINK);
    }

    assertEquals(
        List.of(EventKind.RESERVED, EventKind.MOVED),
        listEvents(new EventFilter().requireReservation("acme:contract"), EventReader::getKind));
    for (DecisionCause cause : List.of(DecisionCause.REQUEST, DecisionCause.LINK_DOWN)) {
      assertEquals(0, getDiscardedUntilMillis(new EventFilter().requireCause(cause)));
    }
    for (DecisionCause cause :
        List.of(
            DecisionCause.PREEMPTION,
            DecisionCause.RESTORATION_RETRY,
            DecisionCause.REOPTIMIZATION)) {
      EventFilter filter = new EventFilter().omitOtherTenants("acme").requireCause(cause);
      assertTrue(listEvents(filter, EventReader::getKind).size() > 3000);
      assertTrue(getDiscardedUntilMillis(filter) > 0);
    }
    assertEquals(
        DecisionFixture.writeSnapshot(fixture.state),
        DecisionFixture.writeSnapshot(otherReplicas.getFirst().getState()));
  }

  @Test
  void preemptionOfVersion4HasTheOldSnapshotFormatAndStaysListed() {
    fixture.state.clusterVersion = VersionRange.FIRST_VERSION;
    preemptRecord(createTenantRecord("acme", "victim"));
    try (EventCapture capture = fixture.state.getEvents().captureEvents()) {
      assertEquals(4, capture.getHeader().getPageCountsCount());
      assertEquals(0, capture.getHeader().getTenantRingsCount());
      assertEquals(ByteString.EMPTY, capture.getHeader().getPreemptedSlots());
    }
    fixture.writer.addRaiseVersion(VersionRange.SECOND_VERSION);
    applyDecision(DecisionCause.MAINTENANCE, DecisionContext.NO_LINK);
    assertEquals(
        List.of("acme:victim"),
        listEvents(
            new EventFilter().requireCause(DecisionCause.PREEMPTION), EventReader::decodeName));
  }

  @Test
  void eventsOfVersion4AreKeptUntilNewOnesDisplaceThem() throws IOException {
    fixture.state.clusterVersion = VersionRange.FIRST_VERSION;
    int slot = createTenantRecord("tenant", "r");
    resizeRepeatedly(slot, 100_000);
    assertTrue(DecisionFixture.writeSnapshot(fixture.state).size() < 2 << 20);
    EventFilter filter = new EventFilter().omitOtherTenants("tenant");
    int oldCount = listEvents(filter, EventReader::getKind).size();

    fixture.writer.addRaiseVersion(VersionRange.SECOND_VERSION);
    applyDecision(DecisionCause.MAINTENANCE, DecisionContext.NO_LINK);
    resizeRepeatedly(slot, 10);
    assertEquals(oldCount + 10, listEvents(filter, EventReader::getKind).size());
    for (int round = 0; round < 3; round++) {
      resizeRepeatedly(slot, 30_000);
      List<Long> numbers = listEvents(filter, EventReader::getNumber);
      assertEquals(numbers.getLast() - numbers.getFirst() + 1, numbers.size());
      assertTrue(DecisionFixture.writeSnapshot(fixture.state).size() < 3 << 20);
    }
    assertTrue(DecisionFixture.writeSnapshot(fixture.state).size() < 2 << 20);
  }

  /** LOSS-690. */
  @Test
  void changeOfALongListStoresOnlyItsDifference() {
    StoredTenant.Builder tenant = StoredTenant.newBuilder().setName("acme");
    for (int port = 1; port <= 1500; port++) {
      tenant.addEndpointSwitches("s1").addEndpointPorts(port);
      changeInventory(InventoryChange.newBuilder().addTenants(tenant));
    }
    List<EventDetails.Change> changes =
        listEvents(new EventFilter(), event -> event.decodeDetails().getChanges(0));
    assertEquals(1500, changes.size());
    assertEquals("s1:1, s1:2", changes.get(1).getNewValue());
    assertEquals("...", changes.getLast().getOldValue());
    assertEquals("..., s1:1500", changes.getLast().getNewValue());
  }

  @Test
  void pagesInBothOrdersListEachEventOnce() {
    int slot = createRecord("r");
    for (int round = 0; round < 2000; round++) {
      resizeRepeatedly(slot, 2);
      moveRecord(slot, round % 2 == 0 ? SECOND_PATH : FIRST_PATH, 0);
    }
    List<Long> expected = LongStream.rangeClosed(1, 6002).boxed().toList();
    try (EventCapture capture = fixture.state.getEvents().captureEvents()) {
      for (boolean isNewestFirst : List.of(false, true)) {
        List<Long> numbers = new ArrayList<>();
        for (int page = 0; page * 7 < expected.size(); page++) {
          capture.visitEvents(
              new EventFilter(),
              isNewestFirst,
              isNewestFirst ? expected.size() - 7L * page : 1 + 7L * page,
              event -> numbers.add(event.getNumber()) && numbers.size() % 7 != 0);
        }
        assertEquals(isNewestFirst ? expected.reversed() : expected, numbers);
      }
    }
  }

  @Test
  void replicaThatLoadsASnapshotDuringAFailureContinuesEqually() throws IOException {
    int first = createRecord("first");
    int second = createRecord("second");
    resizeRepeatedly(first, 60_000);
    moveRecord(first, SECOND_PATH, 0);
    ByteString expected = DecisionFixture.writeSnapshot(fixture.state);
    StateMachine.Snapshot capture = fixture.state.captureSnapshot();
    otherReplicas.add(DecisionFixture.readSnapshot(expected));

    fixture.writer.addMarkDown(second, DownReason.NO_PATH);
    applyDecision(DecisionCause.LINK_DOWN, 1);
    resizeRepeatedly(first, 60_000);
    moveRecord(first, FIRST_PATH, 0);

    assertEquals(List.of("0: 1/1", "0: 1/0"), listFailures());
    assertEquals(
        DecisionFixture.writeSnapshot(fixture.state),
        DecisionFixture.writeSnapshot(otherReplicas.getFirst().getState()));
    ByteString.Output lateOutput = ByteString.newOutput();
    capture.writeTo(lateOutput);
    assertEquals(expected, lateOutput.toByteString());
  }

  @Test
  void eventKeepsItsNamesAndPathsAlsoInARestoredBackup() throws IOException {
    DemandOptions options =
        DemandOptions.DEFAULT
            .withTenant("t\u00e9nant")
            .withDescription("d\u00e9j\u00e0")
            .withExclusions(
                new DemandOptions.Exclusions(List.of("s9", "s1000"), List.of(), List.of("duct")));
    fixture.writer.addCreate(
        0,
        "\u00fc-id",
        new Demand(0, 5, 1000, null, options),
        fixture.state.findFreeBindingLabel(0),
        1,
        FIRST_PATH,
        fixture.state.findFreeLabels(FIRST_PATH),
        false);
    applyDecision(DecisionCause.REQUEST, DecisionContext.NO_LINK);
    createRecord("other");
    moveRecord(0, SECOND_PATH, 4);

    ByteString backup =
        RestoredSnapshots.convertSnapshot(DecisionFixture.writeSnapshot(fixture.state), 1);
    List<String> names = new ArrayList<>();
    DecisionFixture.readSnapshot(backup)
        .getState()
        .getEvents()
        .captureEvents()
        .visitEvents(
            new EventFilter().omitOtherTenants("t\u00e9nant").requireKind(EventKind.MOVED::equals),
            /* isNewestFirst= */ false,
            /* firstNumber= */ 0,
            event -> {
              assertArrayEquals(FIRST_PATH, event.decodePath(EventReader.PathRole.OLD));
              assertArrayEquals(SECOND_PATH, event.decodePath(EventReader.PathRole.NEW));
              assertEquals(-7, event.getTokenId());
              return names.add(event.decodeTenant() + " " + event.decodeName());
            });
    assertEquals(List.of("t\u00e9nant \u00fc-id"), names);
    assertEquals(
        List.of("other", ""),
        listEvents(new EventFilter().omitOtherTenants(""), EventReader::decodeName));
  }

  @Test
  void largeInventoryChangeListsOnlyItsFirstElementsAndItsTotals() {
    InventoryChange.Builder change = InventoryChange.newBuilder();
    for (int index = DecisionFixture.SWITCH_COUNT; index < 1000; index++) {
      change.addSwitchIndexes(index).addSwitchIds("s" + index).addDpids(index + 1).addRegions("r");
    }
    changeInventory(change);
    List<EventKind> kinds = listEvents(new EventFilter(), EventReader::getKind);
    assertEquals(257, kinds.size());
    assertEquals(
        List.of(EventKind.SWITCH_ADDED, EventKind.INVENTORY_LOADED), kinds.subList(255, 257));
  }

  @Test
  void leaderStoresNoEventsButBudgetsTheirLimit() {
    ReplicaState leaderState = fixture.state.copy();
    for (int index = 0; index < 20_000; index++) {
      fixture.addCreate(leaderState, "r" + index, null, 1, FIRST_PATH);
      leaderState.applyDecision(fixture.writer.endDecision(), 0);
    }
    long initialLimitBytes = fixture.state.getEvents().getLimitBytes();
    fixture.replica.apply(++fixture.logIndex, fixture.finishBlock());
    assertTrue(fixture.state.getEvents().getLimitBytes() > initialLimitBytes);
    assertEquals(
        MemoryBudget.LARGEST.computeFreeBytes(fixture.state),
        MemoryBudget.LARGEST.computeFreeBytes(leaderState));
    assertEquals(0, leaderState.getEvents().captureEvents().getLastNumber());
  }

  private void stepClock(long stepMillis) {
    timeMillis += stepMillis;
    startTimedBlock();
  }

  @Test
  void timesFollowACorrectedClockAndFailuresStaySeparate() {
    stepClock(86_400_000);
    int slot = createRecord("r");
    moveRecord(slot, SECOND_PATH, 0);
    stepClock(-86_400_000);
    moveRecord(slot, FIRST_PATH, 2);
    long correctedMillis = timeMillis;
    moveRecord(slot, SECOND_PATH, 0);

    assertEquals(correctedMillis, fixture.state.getRecord(slot).changedAtMillis());
    assertEquals(
        correctedMillis, listEvents(new EventFilter(), EventReader::getTimeMillis).getLast());
    assertEquals(List.of("0: 1/0", "2: 1/0", "0: 1/0"), listFailures());
  }

  @Test
  void version4KeepsTheHighestTime() {
    fixture.state.clusterVersion = VersionRange.FIRST_VERSION;
    long fastMillis = timeMillis;
    createRecord("fast");
    stepClock(-86_400_000);
    assertEquals(fastMillis, fixture.state.getRecord(createRecord("r")).changedAtMillis());
  }

  @Test
  void pollWithTheTimeOfAFastEventGetsAllLaterEvents() {
    createRecord("before");
    stepClock(20_000);
    long fastMillis = timeMillis;
    createRecord("fast");
    stepClock(-20_000);
    createRecord("earlier");
    long laterMillis = timeMillis;
    createRecord("later");

    Function<Long, List<String>> listSince =
        sinceMillis ->
            listEvents(
                new EventFilter().requireTime(sinceMillis, Long.MAX_VALUE),
                EventReader::decodeName);
    assertEquals(List.of("fast", "earlier", "later"), listSince.apply(fastMillis));
    assertEquals(List.of("fast", "later"), listSince.apply(laterMillis));
    assertEquals(List.of("fast"), listSince.apply(fastMillis - 1));
  }
}
