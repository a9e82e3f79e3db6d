package org.netquorum.southbound;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.netquorum.model.ExpectedFailures.expectFailure;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.netquorum.model.FlowCacheLag;
import org.netquorum.model.HandoffTable;
import org.netquorum.model.PortCounters;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.ReservationRecord.Phase;
import org.netquorum.model.SentinelBudget;
import org.netquorum.reservation.wire.StoredSwitchAttributes;
import org.netquorum.southbound.openflow.ControllerMessage.AddRule;
import org.netquorum.southbound.openflow.ControllerMessage.DeleteRule;
import org.netquorum.southbound.openflow.Dialect;
import org.netquorum.southbound.openflow.FlowRule;
import org.netquorum.southbound.openflow.Pipeline;

/** On Open vSwitch a confirmation follows the revalidation of its rule, in virtual time. */
class RevalidationEvidenceTest {
  private static final Pipeline PIPELINE =
      Pipeline.forSwitch(Dialect.OPEN_VSWITCH, 254, HandoffTable.DEFAULT);
  private static final int QUIET_COUNT = SentinelBudget.MIN_COUNT - 1;

  /** Rounds of 180 ms, and of 900 ms, which exceeds the configured lag. */
  private static final int LARGE_FLOW_COUNT = 60_000;

  private static final int HUGE_FLOW_COUNT = 300_000;

  private final DataPlaneFixture fixture = DataPlaneFixture.startWithFlowCacheLag();
  private final FakeSwitch source = fixture.getSwitch(0);

  @BeforeEach
  void restartAsOpenVSwitch() {
    source.dialect = Dialect.OPEN_VSWITCH;
    restartSource();
  }

  private void restartSource() {
    source.restart();
    fixture.connectAll();
    fixture.events.runFor(3000);
  }

  private static boolean isSentinel(FlowRule rule) {
    return PIPELINE.findSentinelIndex(rule.getKey()) >= 0;
  }

  private static List<FlowRule> listSentinels(FakeSwitch target) {
    return target.tables.listAllRules().stream()
        .filter(RevalidationEvidenceTest::isSentinel)
        .toList();
  }

  private boolean isConfirmed(int slot) {
    ReservationRecord record = fixture.records.get(slot);
    return record == null || record.isConfirmed();
  }

  private boolean isCached(long createdRevision) {
    return source.tables.model.listCachedRules().stream()
        .map(source.tables::decodeRule)
        .anyMatch(rule -> rule.hasCookieOf(createdRevision));
  }

  /** Returns the milliseconds until the confirmation. */
  private int awaitConfirmation(int slot) {
    int millis = 0;
    for (; !isConfirmed(slot); millis++) {
      assertTrue(millis < 20_000, "no confirmation");
      fixture.events.runFor(1);
    }
    return millis;
  }

  private int installPath() {
    return awaitInstallation(fixture.reserve(null, 1, 0, 1));
  }

  private int awaitInstallation(int slot) {
    int millis = awaitConfirmation(slot);
    assertTrue(isCached(fixture.records.get(slot).createdRevision()), "early confirmation");
    return millis;
  }

  /** Reserves at random times, and returns the longest installation in milliseconds. */
  private int runReservations(int durationMillis, int meanIntervalMillis) {
    SplittableRandom random = new SplittableRandom(1);
    Map<Integer, Integer> startMillisBySlot = new HashMap<>();
    int longestMillis = 0;
    for (int millis = 0; millis < durationMillis || !startMillisBySlot.isEmpty(); millis++) {
      assertTrue(millis < durationMillis + 20_000, "no confirmation");
      if (millis < durationMillis && random.nextInt(meanIntervalMillis) == 0) {
        startMillisBySlot.put(fixture.reserve(null, 1, 0, 1), millis);
      }
      fixture.events.runFor(1);
      for (int slot : List.copyOf(startMillisBySlot.keySet())) {
        if (isConfirmed(slot)) {
          awaitInstallation(slot);
          longestMillis = Math.max(longestMillis, millis - startMillisBySlot.remove(slot));
        }
      }
    }
    return longestMillis;
  }

  /** Runs on mutated classes too. */
  static void runChangeDuringARound() {
    var test = new RevalidationEvidenceTest();
    test.source.dialect = Dialect.OPEN_VSWITCH;
    test.restartSource();
    test.installPathDuringARound();
  }

  @Test
  void firstReservationOfAQuietSwitchWaitsForTwoRoundsOnly() {
    assertEquals(QUIET_COUNT, listSentinels(source).size());
    assertEquals(List.of(), listSentinels(fixture.getSwitch(1)));
    int millis = installPath();
    assertTrue(millis < 60, millis + " ms");
    assertEquals(
        2,
        source.executedStaticCommands.stream()
            .filter(command ->
                command instanceof AddRule(FlowRule rule) && rule.idleTimeoutSeconds() > 0)
            .count());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, LARGE_FLOW_COUNT, HUGE_FLOW_COUNT})
  void busyIngressConfirmsNoRuleBeforeItsRound(int flowCount) {
    source.tables.model.setExtraFlowCount(flowCount);
    runReservations(3000, 20);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, LARGE_FLOW_COUNT, HUGE_FLOW_COUNT})
  void countersOfVirtualPortsAreNoNewerThanTheStartOfACompleteRound(int flowCount) {
    source.tables.model.setExtraFlowCount(flowCount);
    FakeController owner = fixture.getController(1);
    owner.pollsLoad = true;
    long roundEndMicros = Long.MAX_VALUE;
    long roundStartNanos = 0;
    long completeRoundStartNanos = 0;
    int readingCount = 0;
    for (int millis = 0; millis < 6000; millis++) {
      fixture.events.runFor(1);
      if (source.tables.model.getRoundEndMicros() != roundEndMicros) {
        if (roundEndMicros != Long.MAX_VALUE) {
          completeRoundStartNanos = roundStartNanos;
        }
        roundEndMicros = source.tables.model.getRoundEndMicros();
        roundStartNanos = owner.scheduler.getNanos();
      }
      PortCounters counters = owner.lastCountersBySwitch.remove(0);
      if (counters != null) {
        readingCount++;
        assertTrue(counters.virtualPorts().length > 0);
        assertTrue(counters.countersNanos() <= completeRoundStartNanos, "at " + millis + " ms");
      }
    }
    assertTrue(readingCount >= (flowCount == HUGE_FLOW_COUNT ? 2 : 20), readingCount + " readings");
  }

  @Test
  void quietSwitchGetsItsReplacementsInPlaceOfAnEcho() {
    fixture.reserve(null, 1, 0, 1);
    fixture.events.runFor(3000);
    var connection = source.findConnection(fixture.getController(1));
    int sentinelCount = listSentinels(source).size();
    installPath();
    int echoCount = connection.echoCount;
    fixture.events.runFor(20);
    assertEquals(sentinelCount - 2, listSentinels(source).size());
    fixture.events.runFor(150);
    assertEquals(sentinelCount, listSentinels(source).size());
    assertEquals(echoCount, connection.echoCount);
  }

  @Test
  void quietSwitchGetsOneWriteEachForTheMeterTheRuleAndTwoRounds() {
    var connection = source.findConnection(fixture.getController(1));
    fixture.getController(1).probeExtensionNanos = 140_000_000;
    for (int echoCount = connection.echoCount; connection.echoCount == echoCount; ) {
      fixture.events.runFor(1);
    }
    int writeCount = connection.writeCount;
    installPath();
    assertEquals(writeCount + 4, connection.writeCount);
    fixture.events.runFor(3000);
    assertEquals(QUIET_COUNT, listSentinels(source).size());
  }

  @Test
  void roundThatStartedBeforeTheChangeIsNoEvidence() {
    installPathDuringARound();
  }

  private void installPathDuringARound() {
    source.tables.model.setExtraFlowCount(LARGE_FLOW_COUNT);
    fixture.reserve(null, 1, 1, 0); // Its egress rule starts a round.
    fixture.events.runFor(50);
    installPath();
  }

  @Test
  void releaseKeepsItsMeterUntilTheCacheHasDroppedItsRule() {
    source.tables.model.setExtraFlowCount(3 * HUGE_FLOW_COUNT);
    int slot = fixture.reserve(null, 1, 0, 1);
    awaitInstallation(slot);
    long createdRevision = fixture.records.get(slot).createdRevision();
    fixture.deactivate(slot, Phase.RELEASED);
    while (isCached(createdRevision)) {
      assertFalse(isConfirmed(slot));
      assertEquals(1, source.meterRates.size());
      fixture.events.runFor(1);
    }
    awaitConfirmation(slot);
    fixture.events.runFor(20_000);
    assertEquals(Map.of(), source.meterRates);
  }

  @Test
  void sentinelsGrowWithTheRateAndCauseNoListing() {
    int listingCount = source.listingCount;
    int burstMillis = runReservations(3000, 10);
    assertTrue(burstMillis < FlowCacheLag.DEFAULT.millis(), burstMillis + " ms");
    int commandCount = source.executedStaticCommands.size();
    int steadyMillis = runReservations(10_000, 10);
    assertTrue(steadyMillis < 70, steadyMillis + " ms");
    assertTrue(source.executedStaticCommands.size() - commandCount < 10 * 500);
    assertEquals(listingCount, source.listingCount);
  }

  @Test
  void sentinelsShrinkToTheirBookingWhenALimitIsDeclared() {
    runReservations(3000, 20);
    assertTrue(listSentinels(source).size() > 20);
    fixture.commitAttributes(
        StoredSwitchAttributes.newBuilder().setSwitchIndex(0).setMaxRules(640));
    fixture.events.runFor(3000);
    runReservations(3000, 20);
    fixture.events.runFor(100);
    assertEquals(640 / 64 - 1, listSentinels(source).size());
  }

  @Test
  void newOwnerAdoptsTheSentinelsAndWaitsForItsOwnEvidence() {
    source.tables.model.setExtraFlowCount(HUGE_FLOW_COUNT);
    int slot = fixture.reserve(null, 1, 0, 1);
    fixture.events.runFor(30);
    fixture.getController(1).scheduler.setPaused(true);
    fixture.assignOwner(0, 2);
    awaitInstallation(slot);

    source.tables.model.setExtraFlowCount(0);
    fixture.events.runFor(3000);
    fixture.assignOwner(0, 3);
    fixture.events.runFor(100);
    assertTrue(installPath() < 60);
  }

  @Test
  void reservationRightAfterARestartWaitsUntilASentinelIsMature() {
    source.restart();
    fixture.connectAll();
    assertTrue(installPath() < 1200);
  }

  @Test
  void lostAndDeletedSentinelsAreReplaced() {
    List<FlowRule> sentinels = listSentinels(source);
    source.tables.loseRule(sentinels.get(0).getKey());
    source.tables.executeMessage(new DeleteRule(sentinels.get(1).getKey()));
    fixture.events.runFor(6000);
    assertEquals(QUIET_COUNT, listSentinels(source).size());
  }

  @Test
  void repeatedDeletionOfTheSentinelsIsReportedAndBlocksConfirmations() {
    int slot = -1;
    for (int round = 0; round < 30; round++) {
      listSentinels(source)
          .forEach(rule -> source.tables.executeMessage(new DeleteRule(rule.getKey())));
      fixture.events.runFor(500);
      slot = round == 0 ? fixture.reserve(null, 1, 0, 1) : slot;
    }
    Map<String, String> conditions = fixture.getController(1).conditions;
    assertTrue(
        conditions.getOrDefault("s0 FOREIGN_RULE", "").contains("sentinels"),
        conditions.toString());
    boolean isConfirmed = isConfirmed(slot);
    expectFailure(
        "MINOR-60", "unconfirmed", () -> assertTrue(isConfirmed, "unconfirmed after 14 s"));
    awaitInstallation(slot);
    fixture.events.runFor(8000);
    assertEquals(Map.of(), conditions);
  }

  @Test
  void deletionOfAnExpiringSentinelIsNoEvidence() {
    source.tables.model.setExtraFlowCount(HUGE_FLOW_COUNT);
    int slot = fixture.reserve(null, 1, 0, 1);
    for (int millis = 0; millis < 500; millis++) {
      listSentinels(source).stream()
          .filter(rule -> rule.idleTimeoutSeconds() > 0)
          .forEach(rule -> source.tables.executeMessage(new DeleteRule(rule.getKey())));
      fixture.events.runFor(1);
    }
    awaitInstallation(slot);
  }

  @Test
  void lostReportsConfirmNothingAndAreRequestedAgain() {
    source.removalDelayNanos = Long.MAX_VALUE / 2;
    int slot = fixture.reserve(null, 1, 0, 1);
    fixture.events.runFor(10_000);
    assertFalse(isConfirmed(slot));
    source.removalDelayNanos = 0;
    assertTrue(awaitInstallation(slot) < 2200);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, Pipeline.SENTINEL_TIMEOUT_SECONDS})
  void switchThatRefusesSentinelsGetsTheLongestLagUntilItAcceptsThem(int minTimeoutSeconds) {
    source.staticRefusal =
        command ->
            command instanceof AddRule(FlowRule rule)
                && isSentinel(rule)
                && rule.idleTimeoutSeconds() >= minTimeoutSeconds;
    restartSource();
    int millis = installPath();
    assertTrue(
        millis >= FlowCacheLag.MAX_MILLIS && millis < FlowCacheLag.MAX_MILLIS + 100,
        millis + " ms");
    source.staticRefusal = _ -> false;
    fixture.events.runFor(3000);
    assertTrue(installPath() < 60);
  }

  @Test
  void lagOfTheSwitchItselfReplacesTheSentinels() {
    fixture.commitAttributes(
        StoredSwitchAttributes.newBuilder().setSwitchIndex(0).setFlowCacheLagMs(1000));
    fixture.events.runFor(1000);
    assertEquals(List.of(), listSentinels(source));
    int millis = installPath();
    assertTrue(millis >= 1000 && millis < 1100, millis + " ms");
  }
}
