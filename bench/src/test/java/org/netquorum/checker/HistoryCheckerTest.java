package org.netquorum.checker;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.netquorum.api.LinkStatus.State.DOWN;
import static org.netquorum.api.LinkStatus.State.UP;
import static org.netquorum.api.Reason.*;
import static org.netquorum.checker.HistoryBuilder.createCall;
import static org.netquorum.checker.HistoryBuilder.createValue;
import static org.netquorum.history.wire.Call.Kind.*;
import static org.netquorum.history.wire.PacketTrace.Outcome.*;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.netquorum.api.Link;
import org.netquorum.api.LinkStatus;
import org.netquorum.api.Reason;
import org.netquorum.api.ReservationState;
import org.netquorum.history.History;
import org.netquorum.history.HistoryFile;
import org.netquorum.history.NetworkIndex;
import org.netquorum.history.wire.Call;
import org.netquorum.history.wire.Entry;
import org.netquorum.history.wire.PacketTrace;
import org.netquorum.history.wire.ReservationValue;

/** Each check accepts what the promises allow, and fails on a history with one seeded defect. */
class HistoryCheckerTest {
  private static final String LINEARIZABILITY = "P2 linearizable reservations";

  private static void assertViolated(HistoryBuilder history, String... expectedChecks) {
    List<Finding> violated =
        history.checkHistory().stream().filter(finding -> finding.getViolationCount() > 0).toList();
    assertEquals(
        List.of(expectedChecks),
        violated.stream().map(Finding::getName).toList(),
        violated::toString);
  }

  private static void assertValid(HistoryBuilder history) {
    assertViolated(history);
  }

  private static HistoryBuilder createReserved() {
    return new HistoryBuilder().addSuccess(1, 10, RESERVE, "r", 60, 1);
  }

  private static HistoryBuilder createAudited() {
    return createReserved().addFinalRow("r", 60, 1);
  }

  private static HistoryBuilder createComplete() {
    return createAudited()
        .addCachedTrace(500, 10)
        .addOwnerRead(1, 2, "c1", 1)
        .addCommand(3, "c1", true, 1)
        .addFault(20, "partition", "c1")
        .addFailure(21, 22, RESIZE, "r", 70, NO_QUORUM)
        .addViewRead(25, 10, UP)
        .addFault(30, "heal")
        .addLinkChange(100, false)
        .addLinkChange(200, true)
        .addViewRead(150, 10, DOWN)
        .addViewRead(250, 10, UP)
        .addFailure(150, 151, RESERVE, "q", 1, NO_PATH)
        .addFailure(250, 251, RESERVE, "q", 41, Reason.NO_CAPACITY)
        .addTrace(900, DELIVERED, 3, 5)
        .addLinkRead(true, 60, 0)
        .addTables(0, 1, 1)
        .addTables(1, 1, 0);
  }

  @Test
  void correctHistoryGivesEveryCheckEvidenceAndNoViolation() {
    for (Finding finding : createComplete().checkHistory()) {
      assertTrue(
          finding.getEvidenceCount() > 0 && finding.getViolationCount() == 0, finding::toString);
    }
  }

  @Test
  void lostRolledBackOrResurrectedReservationViolatesDurability() {
    assertViolated(createReserved().setSettled(true), "P1 durability");
    assertViolated(
        createReserved().addSuccess(11, 12, RESIZE, "r", 70, 2).addFinalRow("r", 60, 3),
        "P1 durability");
    assertViolated(createAudited().addCall(11, 12, createCall(RELEASE, "r", 0)), "P1 durability");
    assertViolated(
        new HistoryBuilder().addSuccess(0, 0, INITIAL, "r", 60, 1).setSettled(true),
        "P1 durability");
  }

  @Test
  void refusedReservationThatExistsViolatesDurability() {
    assertViolated(
        new HistoryBuilder().addFailure(1, 2, RESERVE, "r", 60, OVERLOADED).addFinalRow("r", 60, 1),
        "P1 durability");
  }

  @Test
  void staleReadViolatesLinearizabilityAndConcurrentReadDoesNot() {
    assertViolated(createReserved().addFailure(11, 12, GET, "r", 0, NOT_FOUND), LINEARIZABILITY);
    assertValid(createReserved().addFailure(9, 12, GET, "r", 0, NOT_FOUND));
    assertViolated(
        createReserved().addSuccess(2, 3, GET, "r", 60, 1).addFailure(4, 5, GET, "r", 0, NOT_FOUND),
        LINEARIZABILITY);
  }

  @Test
  void writeThatGotNotFoundTookEffectOnlyIfItsErrorSaysSoAndBeforeAConcurrentRelease() {
    Call.Builder reserve =
        createCall(RESERVE, "r", 60).setReason(NOT_FOUND).setAppliedBeforeRelease(true);
    Call.Builder resize =
        createCall(RESIZE, "r", 70).setReason(NOT_FOUND).setAppliedBeforeRelease(true);
    assertValid(
        new HistoryBuilder().addCall(1, 10, reserve).addCall(3, 4, createCall(RELEASE, "r", 0)));
    assertViolated(new HistoryBuilder().addCall(1, 10, reserve), LINEARIZABILITY);
    assertViolated(
        new HistoryBuilder()
            .addCall(1, 2, resize)
            .addSuccess(3, 4, RESERVE, "r", 60, 1)
            .addSuccess(5, 6, GET, "r", 70, 2),
        LINEARIZABILITY);
    Supplier<HistoryBuilder> visibleResize =
        () ->
            createReserved()
                .addCall(11, 20, resize)
                .addSuccess(12, 13, GET, "r", 70, 2)
                .addCall(14, 15, createCall(RELEASE, "r", 0));
    assertValid(visibleResize.get());
    resize.setAppliedBeforeRelease(false);
    assertViolated(visibleResize.get(), LINEARIZABILITY);
  }

  @Test
  void wrongRefusalViolatesLinearizability() {
    assertViolated(
        createReserved().addFailure(11, 12, RESERVE, "r", 60, ALREADY_EXISTS), LINEARIZABILITY);
    assertViolated(
        createReserved().addFailure(11, 12, RESERVE, "r", 60, NO_CAPACITY), LINEARIZABILITY);
    assertValid(
        createReserved()
            .addFailure(11, 12, RESERVE, "r", 61, ALREADY_EXISTS)
            .addSuccess(13, 14, RESERVE, "r", 60, 1));
  }

  @Test
  void resizeThatReturnsTheOldBandwidthViolatesLinearizability() {
    assertViolated(
        createReserved().addCall(11, 12, createCall(RESIZE, "r", 70).setReply(createValue(60, 1))),
        LINEARIZABILITY);
  }

  @Test
  void unknownOutcomeAppliesNeverOrLateButOnlyOnceAndNotEarly() {
    Supplier<HistoryBuilder> unknown =
        () -> new HistoryBuilder().addFailure(5, 6, RESERVE, "r", 60, OUTCOME_UNKNOWN);
    assertValid(unknown.get().setSettled(true));
    assertValid(unknown.get().addFailure(7, 8, GET, "r", 0, NOT_FOUND).addFinalRow("r", 60, 1));
    assertViolated(unknown.get().addSuccess(1, 2, GET, "r", 60, 1), LINEARIZABILITY);
    assertViolated(
        unknown.get().addCall(7, 8, createCall(RELEASE, "r", 0)).addSuccess(9, 10, GET, "r", 60, 3),
        LINEARIZABILITY);
  }

  @Test
  void longHistoryOfOneIdWithUnknownOutcomesIsDecided() {
    HistoryBuilder history = createReserved();
    for (int index = 1; index <= 5000; index++) {
      history.addSuccess(20L * index, 20L * index + 1, RESIZE, "r", 1 + index % 50, 1 + index);
      if (index % 100 == 0) {
        history.addFailure(
            20L * index + 2, 20L * index + 3, RESIZE, "r", 51 + index / 100, OUTCOME_UNKNOWN);
      }
    }
    assertValid(history);
  }

  @Test
  void decreasingRevisionViolatesRevisionOrder() {
    assertViolated(
        createReserved().addSuccess(11, 12, GET, "r", 60, 5).addSuccess(13, 14, GET, "r", 60, 1),
        "P2 revision order");
  }

  @Test
  void committedAfterInstalledViolatesRevisionOrder() {
    assertViolated(addCommittedRead(/* start= */ 13, /* revision= */ 5), "P2 revision order");
  }

  @Test
  void committedIsValidInAConcurrentReadAndWithASupersedingRevision() {
    assertValid(addCommittedRead(/* start= */ 11, /* revision= */ 5));
    assertValid(addCommittedRead(/* start= */ 13, /* revision= */ 6));
  }

  /** Returns a history in which a read from 11 to 12 ms shows revision 5 as installed. */
  private static HistoryBuilder addCommittedRead(long start, long revision) {
    ReservationValue.Builder value = createValue(60, revision).setState(ReservationState.COMMITTED);
    return createReserved()
        .addSuccess(11, 12, GET, "r", 60, 5)
        .addCall(start, 14, createCall(GET, "r", 0).setReply(value));
  }

  @Test
  void defectivePathViolatesPathCheck() {
    for (ReservationValue.Builder value :
        List.of(
            createValue(60, 1).setDelayUs(19),
            createValue(60, 1).setMaxDelayUs(19),
            createValue(60, 1).setHops(4, 2),
            createValue(60, 1).setDestination(1),
            createValue(60, 1).clearHops())) {
      assertViolated(
          new HistoryBuilder().addCall(0, 0, createCall(INITIAL, "r", 0).setReply(value)),
          "P2 paths and delay bounds");
    }
  }

  @Test
  void noPathForAFeasibleRequestIsAViolation() {
    assertViolated(
        new HistoryBuilder().addFailure(1, 2, RESERVE, "r", 1, NO_PATH), "P2 justified NO_PATH");
    assertValid(
        new HistoryBuilder()
            .addCall(1, 2, createCall(RESERVE, "r", 1).setMaxDelayUs(19).setReason(NO_PATH)));
  }

  @Test
  void noPathForAProtectedRequestIsAViolationIfTwoDisjointPathsMeetItsBound() {
    Call.Builder refused = createCall(RESERVE, "r", 1).setProtected(true).setReason(NO_PATH);
    Link.Builder link =
        Link.newBuilder()
            .setSource("a")
            .setSourcePort(3)
            .setTarget("c")
            .setTargetPort(3)
            .setDelayUs(20);
    assertViolated(new HistoryBuilder(link.build()).addCall(1, 2, refused), "P2 justified NO_PATH");
    assertValid(new HistoryBuilder(link.clone().setDelayUs(21).build()).addCall(1, 2, refused));

    link.setDelayUs(10);
    Link first = link.clone().setTarget("b").build();
    Link second = link.clone().setSource("b").setSourcePort(4).build();
    assertValid(new HistoryBuilder(first, second).addCall(1, 2, refused));

    link.setDelayUs(5).addRiskGroups("duct");
    Link parallel = link.clone().setSourcePort(4).setTargetPort(4).build();
    assertValid(
        new HistoryBuilder(link.build(), parallel).addCall(1, 2, refused.setMaxDelayUs(19)));
  }

  @Test
  void noCapacityWithoutAPathWithinTheBoundIsAViolation() {
    assertValid(new HistoryBuilder().addFailure(1, 2, RESERVE, "r", 101, Reason.NO_CAPACITY));
    assertViolated(
        new HistoryBuilder()
            .addCall(
                1,
                2,
                createCall(RESERVE, "r", 101).setMaxDelayUs(19).setReason(Reason.NO_CAPACITY)),
        "P2 justified NO_CAPACITY");
  }

  @Test
  void overbookedLinkReadViolatesCapacity() {
    assertValid(new HistoryBuilder().addLinkRead(false, 60, 40));
    assertViolated(new HistoryBuilder().addLinkRead(false, 60, 41), "P2 capacity in link reads");
  }

  @Test
  void pathsHeldTogetherBeyondCapacityViolateCapacity() {
    assertValid(createAudited().addSuccess(11, 12, RESERVE, "q", 40, 2).addFinalRow("q", 40, 2));
    assertViolated(
        createAudited().addSuccess(11, 12, RESERVE, "q", 41, 2).addFinalRow("q", 41, 2),
        "P2 capacity of held paths");
  }

  @Test
  void decreasingEpochViolatesOwnerLinearizability() {
    assertValid(new HistoryBuilder().addOwnerRead(1, 4, "c2", 2).addOwnerRead(3, 5, "c1", 1));
    assertViolated(
        new HistoryBuilder().addOwnerRead(1, 2, "c2", 2).addOwnerRead(3, 4, "c1", 1),
        "P2 linearizable owners");
    assertViolated(
        new HistoryBuilder().addCommand(1, "c2", true, 2).addOwnerRead(3, 4, "c1", 1),
        "P2 linearizable owners");
  }

  @Test
  void twoOwnersOfOneEpochViolateUniqueness() {
    assertViolated(
        new HistoryBuilder().addOwnerRead(1, 2, "c1", 1).addOwnerRead(3, 4, "c2", 1),
        "P3 one owner per epoch");
    assertViolated(
        new HistoryBuilder().addCommand(1, "c1", true, 1).addCommand(2, "c2", true, 1),
        "P3 one owner per epoch");
  }

  @Test
  void commandWithOldGenerationOrWithoutMasterRoleViolatesFencing() {
    assertViolated(
        new HistoryBuilder().addCommand(1, "c2", true, 2).addCommand(2, "c1", true, 1),
        "P3 no stale command");
    assertViolated(new HistoryBuilder().addCommand(1, "c1", false, 1), "P3 no stale command");
  }

  @Test
  void ageAboveTheBoundOrBelowTheTruthIsAViolation() {
    assertViolated(new HistoryBuilder().addViewRead(600, 501, UP), "P4 age at most 500 ms");
    assertValid(new HistoryBuilder().addLinkChange(100, false).addViewRead(300, 201, UP));
    assertViolated(
        new HistoryBuilder().addLinkChange(100, false).addViewRead(300, 199, UP),
        "P4 truthful ages");
  }

  @Test
  void sessionThatReturnsToAnEarlierStateViolatesMonotonicity() {
    assertViolated(
        new HistoryBuilder()
            .addLinkChange(100, false)
            .addViewRead(110, 100, DOWN)
            .addViewRead(120, 100, UP),
        "P4 monotonic sessions");
  }

  @Test
  void sessionSeesOneOutageOnceAlthoughBothEndsReportIt() {
    Supplier<HistoryBuilder> once =
        () ->
            new HistoryBuilder()
                .addLinkChange(100, false)
                .addLinkChange(105, true)
                .addViewRead(110, 100, DOWN)
                .addViewRead(120, 100, UP);
    assertValid(once.get());
    assertViolated(once.get().addViewRead(130, 100, DOWN), "P4 monotonic sessions");
  }

  @Test
  void minorityKnowsNeitherTheInventoryNorThatASwitchIsUnreachable() {
    Supplier<HistoryBuilder> isolated = () -> new HistoryBuilder().addFault(0, "partition", "c1");
    LinkStatus.State unreachable = LinkStatus.State.UNREACHABLE;
    assertValid(isolated.get().addViewRead(15_000, 140, 15_000, UP));
    assertValid(isolated.get().addFault(14_000, "heal").addViewRead(15_000, 140, unreachable));
    assertViolated(isolated.get().addViewRead(15_000, 140, 159, UP), "P4 ages on a minority side");
    assertViolated(
        isolated.get().addViewRead(15_000, 140, 15_000, unreachable), "P4 ages on a minority side");
  }

  @Test
  void writeAcknowledgedByAMinoritySideIsAViolation() {
    assertViolated(createReserved().addFault(0, "partition", "c1"), "P5 minority refuses writes");
    assertViolated(
        createReserved().addFault(0, "partition", "c2", "c3"), "P5 minority refuses writes");
    assertValid(createReserved().addFault(0, "partition", "c2"));
    assertViolated(
        createReserved().addFault(0, "partition", "c2").addFault(0, "partition", "c3"),
        "P5 minority refuses writes");
    assertValid(createReserved().addFault(0, "partition", "c1").addFault(9, "heal"));
  }

  @Test
  void definiteRefusalByAMinoritySideIsAViolation() {
    assertValid(
        new HistoryBuilder()
            .addFault(0, "partition", "c1")
            .addFailure(1, 2, RESERVE, "r", 101, Reason.NO_QUORUM));
    assertViolated(
        new HistoryBuilder()
            .addFault(0, "partition", "c1")
            .addFailure(1, 2, RESERVE, "r", 101, Reason.NO_CAPACITY),
        "P5 minority refuses writes");
  }

  @Test
  void loopAndBlackHoleAreViolations() {
    assertViolated(createReserved().addTrace(20, LOOP, 3, 0), "F1 no loop");
    assertViolated(createReserved().addTrace(20, NO_RULE, 2, 0), "F1 no black hole");
    assertViolated(
        createAudited().addLinkChange(15, true).addTrace(20, NO_RULE, 2, 0), "F1 no black hole");
  }

  @Test
  void packetLostToAReleaseOrAFailureIsNoBlackHole() {
    assertValid(
        createReserved().addCall(19, 25, createCall(RELEASE, "r", 0)).addTrace(20, NO_RULE, 1, 0));
    assertValid(createAudited().addLinkChange(15, false).addTrace(20, FAILED_ELEMENT, 1, 0));
  }

  @Test
  void installedReplyBeforeTheFlowCacheHasTheRuleIsAViolation() {
    assertValid(createAudited().addCachedTrace(500, 10));
    assertViolated(createAudited().addCachedTrace(500, 11), "F1 no early confirmation");
  }

  @Test
  void ruleRewrittenAfterInstallationIsAViolation() {
    assertViolated(createAudited().addTrace(900, DELIVERED, 3, 500), "F3 no valid rule removed");
  }

  @Test
  void ruleWithoutAQueueMayBeRewrittenOnce() {
    assertValid(createAudited().addTrace(20, DELIVERED, 3, 0, 0).addTrace(900, DELIVERED, 3, 500));
    assertViolated(
        createAudited()
            .addTrace(20, DELIVERED, 3, 0, 0)
            .addTrace(600, DELIVERED, 3, 500)
            .addTrace(900, DELIVERED, 3, 700),
        "F3 no valid rule removed");
    assertViolated(createAudited().addTrace(900, DELIVERED, 3, 500, 0), "F3 no valid rule removed");
  }

  @Test
  void finalStateThatDiffersFromTheCommittedPathsIsAViolation() {
    assertViolated(createAudited().addTrace(900, FAILED_ELEMENT, 2, 0), "final rules equal paths");
    assertViolated(createAudited().setSettled(false), "final rules equal paths");
    assertViolated(createAudited().addTables(1, 2, 0), "final no orphan rule");
    assertViolated(createAudited().addTables(1, 1, 1), "final no orphan rule");
    assertViolated(createAudited().addLinkRead(true, 61, 0), "final no leaked bandwidth");
    assertViolated(createAudited().addLinkRead(true, 60, 1), "final no leaked bandwidth");
  }

  private static HistoryBuilder createTwoSegmentPaths(int secondTransitLabel) {
    return createAudited()
        .addSuccess(1, 10, RESERVE, "q", 10, 2)
        .addFinalRow("q", 10, 2)
        .addSegmentTrace("r", false, 700_000, 0)
        .addSegmentTrace("q", false, secondTransitLabel, 0);
  }

  @Test
  void sharedRuleCountsOnce() {
    assertValid(createTwoSegmentPaths(700_000).addTables(1, 1, 0).addTables(2, 2, 0));
    assertValid(createTwoSegmentPaths(700_001).addTables(1, 2, 0));
    assertViolated(createTwoSegmentPaths(700_000).addTables(1, 2, 0), "final no orphan rule");
  }

  private static HistoryBuilder createDownAtPort(int servicePort) {
    ReservationValue.Builder value =
        HistoryBuilder.createValue(60, 2)
            .setState(ReservationState.DOWN)
            .clearHops()
            .clearDelayUs()
            .setServicePort(servicePort);
    return createReserved()
        .addLinkChange(15, false)
        .addCall(1000, 1001, createCall(Call.Kind.FINAL, "r", 60).setReply(value))
        .setSettled(true);
  }

  @Test
  void downReservationKeepsOnlyItsOwnEgressRules() {
    assertValid(createDownAtPort(7).addEgressTables(0, Map.of()));
    assertValid(createDownAtPort(7).addEgressTables(2, Map.of(600_000, 0, 16, 7)));
    for (HistoryBuilder history :
        List.of(
            createDownAtPort(7).addEgressTables(1, Map.of()),
            createDownAtPort(7).addEgressTables(2, Map.of(600_000, 0, 16, 8)),
            createDownAtPort(7).addEgressTables(2, Map.of(600_000, 0, 600_001, 0)),
            createDownAtPort(7).addEgressTables(2, Map.of(16, 7, 17, 7)))) {
      assertViolated(history, "final no orphan rule");
    }
  }

  @Test
  void deliveryToAnotherPortIsAViolation() {
    assertViolated(
        createAudited().addSegmentTrace("r", false, 700_000, 9),
        "F1 no black hole",
        "final rules equal paths");
  }

  @Test
  void gateOnAWorkingLinkIsAViolation() {
    assertViolated(createAudited().addTrace(20, GATED, 2, 0), "F1 no black hole");
    assertViolated(createAudited().addGate(1, 1), "final no orphan rule");
    assertValid(createAudited().addLinkChange(15, false).addTrace(20, GATED, 2, 0).addGate(1, 1));
  }

  private static HistoryBuilder createTwoWay() {
    ReservationValue value = HistoryBuilder.createValue(60, 1).setBidirectional(true).build();
    return new HistoryBuilder()
        .addCall(1, 10, createCall(RESERVE, "r", 60).setBidirectional(true).setReply(value))
        .addCall(1000, 1001, createCall(Call.Kind.FINAL, "r", 60).setReply(value))
        .setSettled(true)
        .addSegmentTrace("r", false, 700_000, 0);
  }

  @Test
  void reverseDirectionHasItsOwnRulesAndPath() {
    assertValid(
        createTwoWay()
            .addSegmentTrace("r", true, 700_001, 0)
            .addTables(0, 3, 1)
            .addTables(1, 2, 0)
            .addTables(2, 3, 1));
    assertViolated(
        createTwoWay().addSegmentTrace("r", true, 700_001, 9),
        "F1 no black hole",
        "final rules equal paths");
  }

  @Test
  void reverseDirectionIsBooked() {
    ReservationValue opposite =
        NetworkIndex.selectDirection(
            HistoryBuilder.createValue(50, 2).setBidirectional(true).build(), true);
    Call.Builder reserve = createCall(RESERVE, "q", 50).setSource(2).setDestination(0);
    assertViolated(
        createTwoWay()
            .addCall(1, 10, reserve.setReply(opposite))
            .addCall(1000, 1001, createCall(Call.Kind.FINAL, "q", 50).setReply(opposite)),
        "P2 capacity of held paths");
  }

  /** The standby of "r" is a direct link from a to c, on their ports 3. */
  private static HistoryBuilder createProtected(List<Integer> standbyHops) {
    ReservationValue.Builder value =
        HistoryBuilder.createValue(60, 1).addAllStandbyHops(standbyHops).setStandbyDelayUs(20);
    Link.Builder link = Link.newBuilder().setSource("a").setTarget("c").setSourcePort(3);
    return new HistoryBuilder(link.setTargetPort(3).setCapacityMbps(100).setDelayUs(20).build())
        .addCall(1, 10, createCall(RESERVE, "r", 60).setReply(value))
        .addCall(1000, 1001, createCall(Call.Kind.FINAL, "r", 60).setReply(value))
        .setSettled(true)
        .addTrace(900, PacketTrace.Outcome.DELIVERED, 3, 5)
        .add(900, 901, createPathTrace(PacketTrace.Origin.PRIMARY, List.of(1, 2), List.of(2, 0)));
  }

  private static HistoryBuilder createProtected() {
    return createProtected(List.of(0, 0, 3, 2, 3, 0))
        .add(900, 901, createPathTrace(PacketTrace.Origin.STANDBY, List.of(2), List.of(0)));
  }

  private static Entry.Builder createPathTrace(
      PacketTrace.Origin origin, List<Integer> switches, List<Integer> outPorts) {
    return Entry.newBuilder()
        .setPacketTrace(
            PacketTrace.newBuilder()
                .setId("r")
                .setFinal(true)
                .setOrigin(origin)
                .setOutcome(PacketTrace.Outcome.DELIVERED)
                .addAllSwitches(switches)
                .addAllOutPorts(outPorts));
  }

  @Test
  void standbyPathHasItsOwnRulesButNoIngressRule() {
    assertValid(createProtected().addTables(0, 1, 1).addTables(1, 1, 0).addTables(2, 2, 0));
    assertViolated(createProtected().addTables(2, 3, 0), "final no orphan rule");
    assertViolated(createProtected(List.of(0, 0, 3, 2, 3, 0)), "final rules equal paths");
  }

  @Test
  void standbyPathIsDisjointAndBooked() {
    assertViolated(
        createProtected(HistoryBuilder.createValue(60, 1).getHopsList()),
        "P2 paths and delay bounds",
        "P2 capacity of held paths",
        "final rules equal paths");
    ReservationValue.Builder direct =
        HistoryBuilder.createValue(50, 2).clearHops().addAllHops(List.of(0, 0, 3, 2, 3, 0));
    assertViolated(
        createProtected()
            .addCall(1, 10, createCall(RESERVE, "q", 50).setReply(direct))
            .addCall(1000, 1001, createCall(Call.Kind.FINAL, "q", 50).setReply(direct)),
        "P2 capacity of held paths");
  }

  @Test
  void onlyAFailureJustifiesASwitchoverWithinOneRevision() {
    assertViolated(
        createProtected().addTrace(100, PacketTrace.Outcome.FAILED_ELEMENT, 1, 50),
        "F3 no valid rule removed");
    assertValid(
        createProtected()
            .addLinkChange(40, false)
            .addTrace(100, PacketTrace.Outcome.FAILED_ELEMENT, 1, 50));
    // Neither a later failure nor one of the standby path does.
    for (HistoryBuilder history :
        List.of(
            createProtected().addLinkChange(60, false),
            createProtected().addLinkChange(40, /* link= */ 2, false))) {
      assertViolated(
          history.addTrace(100, PacketTrace.Outcome.FAILED_ELEMENT, 1, 50),
          "F3 no valid rule removed");
    }
  }

  @Test
  void fileRoundTripKeepsEntriesAndTruncationIsRefused(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("history");
    List<Entry> expected = createComplete().buildEntries();
    try (HistoryFile output = HistoryFile.create(file)) {
      expected.forEach(
          entry -> output.append(entry.getStartUs(), entry.getEndUs(), entry.toBuilder()));
    }
    List<Entry> actual = new ArrayList<>();
    HistoryFile.read(file, actual::add);
    assertEquals(expected, actual);
    byte[] bytes = Files.readAllBytes(file);
    for (int length = 0; length < bytes.length; length++) {
      Files.write(file, Arrays.copyOf(bytes, length));
      assertThrows(IOException.class, () -> History.read(List.of(file), 0));
    }
  }
}
