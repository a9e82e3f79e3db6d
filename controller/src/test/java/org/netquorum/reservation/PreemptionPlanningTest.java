package org.netquorum.reservation;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assertions.fail;
import static org.netquorum.model.ExpectedFailures.expectFailure;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.netquorum.api.ApiException;
import org.netquorum.api.FailureImpact;
import org.netquorum.api.FailureScenario;
import org.netquorum.api.Node;
import org.netquorum.api.Reason;
import org.netquorum.api.RemoveLinkRequest;
import org.netquorum.api.Topology;
import org.netquorum.model.DemandEdit;
import org.netquorum.model.DemandOptions;
import org.netquorum.model.DemandOptions.Protection;
import org.netquorum.model.Grant;
import org.netquorum.model.LegRole;
import org.netquorum.model.LinkState;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.ReservationRecord.Phase;
import org.netquorum.model.SwitchCondition;
import org.netquorum.reservation.inventory.ChangeImpact;
import org.netquorum.reservation.inventory.InventoryUpdate;
import org.netquorum.reservation.request.WriteRequest;
import org.netquorum.reservation.wire.Request;
import org.netquorum.runtime.Caller;

/** Requests, restorations, dry runs, refusals, removals and simulations agree on a preemption. */
class PreemptionPlanningTest {
  private static final String[] TRIANGLE = {"a b 100 10", "a c 100 20", "c b 100 20"};
  private static final String[] THREE_ROUTES = {
    "a b 100 10", "a c 100 20", "c b 100 20", "a d 100 30", "d b 100 30"
  };
  private static final DemandEdit PROTECT =
      new DemandEdit(null, null, Protection.STANDBY, null, null, false);

  private ScriptedCluster cluster;
  private long requestId;

  private void startCluster(String... links) {
    cluster = new ScriptedCluster(links);
    cluster.leaderRepairs = true;
  }

  // WRONG-670

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 5})
  void higherPriorityPreemptsTheWinnerOfAPreemptionInProgress(int silverPriority) {
    startCluster("a b 100 10", "b c 100 10");
    reservePath("bulk", "ab", 100, 7, 1000);
    cluster.confirmsIngress = false;
    submitReserve("silver", "ac", 100, createOptions(silverPriority), 1000, false);
    cluster.advanceMillis(50);
    var onFullLink = submitReserve("gold", "ab", 100, createOptions(0), 1000, false);
    var onHeldLink = submitReserve("gold2", "bc", 100, createOptions(0), 1000, false);
    cluster.advanceMillis(200);
    cluster.confirmsIngress = true;
    cluster.await(onFullLink);
    cluster.await(onHeldLink);
    assertEquals(List.of("bulk", "silver"), listDownIds());
  }

  @Test
  void unreachableRoutePreventsNoPreemptionOnFreshLinks() {
    startCluster(TRIANGLE);
    reservePath("bulk", "ab", 100, 7, 1000);
    cluster.setLinkState(1, LinkState.UNREACHABLE);
    cluster.await(submitReserve("gold", "ab", 100, createOptions(0), 1000, true));
    reservePath("gold", "ab", 100, 0, 1000);
    assertArrayEquals(new int[] {0}, getRecord("gold").getCurrentPath().links());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failedPreemptionBesideAnUnreachableRouteIsNoDefiniteRefusal(boolean isDryRun) {
    startCluster("a b 100 10", "a c 100 20", "c b 100 20", "x a 100 10");
    reservePath("stuck", "xb", 100, 7, 1000);
    stopAnswers("x");
    cluster.setLinkState(1, LinkState.UNREACHABLE);
    cluster.assertRefused(
        Reason.STALE_VIEW, submitReserve("gold", "ab", 100, createOptions(0), 1000, isDryRun));
  }

  /** WRONG-909. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void inventoryChangeDuringAHoldDoesNotRepeatThePreemption(boolean isResize) {
    startCluster("a b 100 10", "b c 100 10");
    reservePath("victim", "ab", 90, 7, 1000);
    if (isResize) {
      reservePath("winner", "ab", 10, 4, 1000);
    }
    cluster.confirmsIngress = false;
    var reply =
        isResize
            ? submitEdit("winner", 80, DemandEdit.NONE)
            : submitReserve("winner", "ab", 80, createOptions(4), 1000, /* isDryRun= */ false);
    cluster.advanceMillis(300);
    assertEquals(Phase.DOWN, getRecord("victim").phase());
    cluster.await(cluster.loadTopology(ScriptedCluster.createTopology("a b 100 10", "b c 200 10")));
    cluster.advanceMillis(300);
    long revision = getRecord("victim").revision();
    cluster.confirmsIngress = true;
    cluster.await(reply);
    assertEquals(revision, getRecord("victim").revision());
  }

  // WRONG-671

  @Test
  void editOfPriorityAndBandwidthTakesTheLowestVictim() {
    startCluster(TRIANGLE);
    reservePath("service", "ab", 50, 7, 1000);
    reservePath("priority2", "ab", 50, 2, 10);
    reservePath("priority6", "cb", 100, 6, 20);
    cluster.await(submitEdit("service", 100, new DemandEdit(null, 1, null, null, null, false)));
    assertEquals(List.of("priority6"), listDownIds());
  }

  /** OUTAGE-840. Without "bronze", the link of "blocker" is the only full one. */
  @ParameterizedTest
  @CsvSource({"true, false", "true, true", "false, true"})
  void downReservationPreemptsOnceItsBlockerIsReleasedOrDemoted(
      boolean hasBronze, boolean isDemotion) {
    startCluster(TRIANGLE);
    reservePath("blocker", "cb", 100, 0, 20);
    if (hasBronze) {
      reservePath("bronze", "ac", 100, 7, 20);
    }
    reservePath("gold", "ab", 100, 0, 1000);
    cluster.setLinkState(0, LinkState.DOWN);
    cluster.advanceMillis(2000);
    long searchCount = cluster.sumCounter(ReservationCounters.Counter.RESTORE_NO_PATH);
    long sequence = cluster.getState().getLastSequence();
    cluster.advanceMillis(3000);
    assertEquals(Phase.DOWN, getRecord("gold").phase());
    assertEquals(sequence, cluster.getState().getLastSequence());
    // At most two controllers search, each every 300 ms.
    long retryCount = cluster.sumCounter(ReservationCounters.Counter.RESTORE_NO_PATH) - searchCount;
    assertTrue(retryCount <= (hasBronze ? 20 : 0), () -> retryCount + " searches");

    cluster.await(
        isDemotion
            ? submitEdit("blocker", 100, new DemandEdit(null, 7, null, null, null, false))
            : cluster.release("blocker"));
    cluster.advanceMillis(600);
    assertEquals(Phase.ACTIVE, getRecord("gold").phase());
  }

  @Test
  void stuckVictimDoesNotMakeAHigherOneOnItsLinkTheChoice() {
    startCluster("a b 100 10", "a c 100 20", "c b 100 20", "x a 100 10");
    reservePath("stuck", "xb", 50, 7, 1000);
    reservePath("priority2", "ab", 50, 2, 10);
    reservePath("priority6", "cb", 100, 6, 20);
    stopAnswers("x");
    reservePath("gold", "ab", 50, 0, 1000);
    assertEquals(List.of("priority6"), listDownIds());
  }

  @Test
  void protectedResizeKeepsItsStandbyPathAndSparesABystander() {
    startCluster(THREE_ROUTES);
    long revision = reservePath("bystander", "cb", 100, 4, 20);
    reserveProtected("gold", 50);
    reservePath("victim", "ab", 50, 4, 10);
    cluster.await(submitEdit("gold", 60, DemandEdit.NONE));
    assertEquals(List.of("victim"), listDownIds());
    assertEquals(revision, getRecord("bystander").revision());
  }

  @Test
  void newPairTakesAFreePartnerInsteadOfASecondVictim() {
    startCluster(THREE_ROUTES);
    reservePath("first", "ab", 100, 4, 10);
    reservePath("second", "cb", 100, 4, 20);
    reserveProtected("gold", 50);
    assertEquals(1, listDownIds().size());
  }

  // WRONG-672

  @Test
  void editWithoutAFreeMeterTouchesNoVictimAndNamesTheMeters() {
    startCluster(TRIANGLE);
    reservePath("gold", "ab", 100, 1, 1000);
    long revision = reservePath("bulk", "cb", 100, 7, 1000);
    limitMeters("a", 1);
    ApiException error = cluster.assertRefused(Reason.NO_CAPACITY, submitEdit("gold", 0, PROTECT));
    assertTrue(error.getMessage().contains("max_meters"), error.getMessage());
    assertEquals(revision, getRecord("bulk").revision());
  }

  @Test
  void resizeOnItsOwnPathPreemptsWithoutAFreeMeter() {
    startCluster("x a 100 10", "a b 100 10");
    reservePath("gold", "xb", 50, 1, 1000);
    reservePath("bulk", "ab", 50, 7, 1000);
    limitMeters("x", 1);
    cluster.await(submitEdit("gold", 100, DemandEdit.NONE));
    assertEquals(List.of("bulk"), listDownIds());
  }

  @Test
  void reserveWithoutMemoryForItsRecordTouchesNoVictim() {
    startCluster("a b 100 10");
    long revision = reservePath("bulk", "ab", 100, 7, 1000);
    cluster.limitHeap(1);
    var reply = submitReserve("gold", "ab", 100, createOptions(0), 1000, false);
    cluster.advanceMillis(2000);
    assertTrue(reply.isCompletedExceptionally());
    assertEquals(revision, getRecord("bulk").revision());
  }

  @Test
  void restorationOutlastsTheLongestFlowCacheLagOfItsVictim() {
    startCluster(TRIANGLE);
    reservePath("gold", "ab", 100, 0, 1000);
    reservePath("bulk", "cb", 100, 7, 1000);
    cluster.confirmsIngress = false;
    cluster.setLinkState(0, LinkState.DOWN);
    cluster.advanceMillis(200);
    long revision = getRecord("bulk").revision();
    cluster.advanceMillis(3500);
    assertEquals(Phase.ACTIVE, getRecord("gold").phase());
    cluster.confirmsIngress = true;
    assertEquals(List.of("bulk"), listDownIds());
    assertEquals(revision, getRecord("bulk").revision());
  }

  @Test
  void holdLastsWhileItsVictimsConfirmOneAfterAnother() {
    startCluster(TRIANGLE);
    reservePath("gold", "ab", 100, 0, 1000);
    IntStream.range(0, 4).forEach(index -> reservePath("bulk" + index, "cb", 25, 7, 20));
    cluster.confirmsIngress = false;
    cluster.setLinkState(0, LinkState.DOWN);
    for (int index = 0; index < 4; index++) {
      cluster.advanceMillis(3000);
      assertEquals(Phase.ACTIVE, getRecord("gold").phase());
      ReservationRecord victim = getRecord("bulk" + index);
      assertEquals(Phase.DOWN, victim.phase());
      cluster
          .replicas
          .getLast()
          .manager
          .getInstallListener()
          .onIngressConfirmed(victim.slot(), LegRole.FORWARD_PRIMARY, victim.revision());
    }
    cluster.advanceMillis(100);
    assertArrayEquals(new int[] {2, 4}, getRecord("gold").getCurrentPath().links());
  }

  // WRONG-673

  @Test
  void forcedRemovalAndItsDryRunListTheVictimOfTheRestoration() {
    startCluster(TRIANGLE);
    reservePath("gold", "ab", 100, 1, 1000);
    reservePath("bystander", "cb", 100, 4, 1000);
    var expected = new ChangeImpact(List.of("gold"), 1, List.of("bystander"), 1);
    assertEquals(expected, cluster.await(removeLink(1, false, true)).impact());
    cluster.assertRefused(Reason.NO_CAPACITY, removeLink(1, false, false));
    assertEquals(expected, cluster.await(removeLink(1, true, false)).impact());
    assertEquals(List.of("bystander"), listDownIds());
  }

  @Test
  void removalGivesTheOnlyDetourToTheHigherPriority() {
    startCluster("a b 200 10", "a b 100 500");
    reservePath("bulk", "ab", 100, 7, 1000);
    reservePath("gold", "ab", 100, 0, 1000);
    assertEquals(
        List.of("bulk"),
        cluster
            .assertRefused(Reason.NO_CAPACITY, removeLink(1, false, false))
            .getDetails()
            .getDownIdsList());
  }

  @Test
  void removalNeedsForceIfTheNewStandbyPathTakesAVictimDown() {
    startCluster(THREE_ROUTES);
    reserveProtected("gold", 50);
    reservePath("bystander", "db", 100, 4, 30);
    assertEquals(
        List.of("bystander"),
        cluster
            .assertRefused(Reason.NO_CAPACITY, removeLink(2, false, false))
            .getDetails()
            .getDownIdsList());
    assertEquals(
        List.of("bystander"), cluster.await(removeLink(2, true, false)).impact().downIds());
    assertEquals(List.of("bystander"), listDownIds());
  }

  // OUTAGE-674

  @Test
  void pathOnASuspectLinkPreemptsOnceTheUpgradeIsFinalized() throws IOException {
    startCluster(TRIANGLE);
    reservePath("gold", "ab", 100, 0, 1000);
    reservePath("bulk", "cb", 100, 7, 1000);
    cluster.useFirstVersion();
    cluster.setLinkState(0, LinkState.SUSPECT);
    assertEquals(List.of(), listDownIds());
    cluster.finalizeUpgrade();
    assertEquals(List.of("bulk"), listDownIds());
    assertArrayEquals(new int[] {2, 4}, getRecord("gold").getCurrentPath().links());
  }

  @Test
  void pathOnASuspectLinkStaysIfThePreemptionFails() {
    startCluster(TRIANGLE);
    long revision = reservePath("gold", "ab", 100, 0, 1000);
    reservePath("stuck", "cb", 100, 7, 1000);
    cluster.setReachable("c", false);
    cluster.setLinkState(0, LinkState.SUSPECT);
    assertEquals(List.of(), listDownIds());
    assertEquals(revision, getRecord("gold").revision());
  }

  @Test
  void uninstalledPathAcrossAFaultySwitchPreempts() {
    startCluster("a c 100 10", "c b 100 10", "a b 100 50");
    reservePath("bulk", "ab", 100, 7, 1000);
    reservePath("other", "ab", 100, 7, 1000);
    cluster.await(cluster.release("bulk"));
    cluster.confirmsIngress = false;
    submitReserve("gold", "ab", 100, createOptions(0), 1000, false);
    cluster.advanceMillis(10);
    stopAnswers("c");
    assertEquals(List.of("other"), listDownIds());
    cluster
        .replicas
        .getLast()
        .manager
        .getInstallListener()
        .onIngressConfirmed(
            getRecord("other").slot(), LegRole.FORWARD_PRIMARY, getRecord("other").revision());
    cluster.advanceMillis(100);
    assertArrayEquals(new int[] {4}, getRecord("gold").getCurrentPath().links());
  }

  // OUTAGE-891

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void pathOnAFlappingLinkPreemptsOnAStableOne(boolean hasFlappingDetour) {
    startCluster("a b 100 10", "a b 100 20", "a b 100 30");
    reservePath("gold", "ab", 100, 0, 1000);
    reservePath("temporary", "ab", 100, 7, 1000);
    reservePath("bulk", "ab", 100, 4, 1000);
    cluster.await(cluster.release("temporary"));
    cluster.linkStates.flappingLinks.add(1);
    cluster.setLinkState(1, hasFlappingDetour ? LinkState.DAMPED : LinkState.DOWN);
    flapFirstLink();
    assertArrayEquals(new int[] {4}, getRecord("gold").getCurrentPath().links());
  }

  @Test
  void pathOnAFlappingLinkStaysIfThePreemptionFails() {
    startCluster(TRIANGLE);
    long revision = reservePath("gold", "ab", 100, 0, 1000);
    reservePath("stuck", "cb", 100, 7, 1000);
    cluster.setReachable("c", false);
    flapFirstLink();
    assertEquals(List.of(), listDownIds());
    assertEquals(revision, getRecord("gold").revision());
  }

  @Test
  void pathOnAFlappingLinkPreemptsNothingOnAnotherOne() {
    startCluster("a b 100 10", "a b 100 20");
    long revision = reservePath("gold", "ab", 100, 0, 1000);
    long victimRevision = reservePath("bulk", "ab", 100, 7, 1000);
    cluster.linkStates.flappingLinks.add(1);
    cluster.setLinkState(1, LinkState.DAMPED);
    flapFirstLink();
    assertEquals(List.of(revision, victimRevision), listRevisions());
  }

  private void flapFirstLink() {
    cluster.linkStates.flappingLinks.add(0);
    for (int count = 0; count < 10; count++) {
      cluster.setLinkState(0, LinkState.DOWN);
      cluster.advanceMillis(400);
      cluster.setLinkState(0, LinkState.DAMPED);
      cluster.advanceMillis(400);
    }
  }

  // OUTAGE-675

  @Test
  void standbyPathPreemptsAfterADrainButNotDuringIt() {
    startCluster(THREE_ROUTES);
    reservePath("bulk", "cb", 100, 7, 20);
    long revision = reservePath("bystander", "db", 100, 4, 30);
    reserveProtected("gold", 50);
    setDrained(2, true);
    assertEquals(List.of(), listDownIds());
    assertNull(getRecord("gold").getStandbyPath());
    setDrained(2, false);
    assertEquals(List.of("bulk"), listDownIds());
    assertArrayEquals(new int[] {2, 4}, getRecord("gold").getStandbyPath().links());
    assertEquals(revision, getRecord("bystander").revision());
  }

  /** OUTAGE-895. */
  @Test
  void standbyPathThatAFailureHasTakenPreemptsBesideAFreeDrainedRoute() {
    startCluster("a b 100 10", "a b 100 20", "a b 100 30", "a c 100 40", "c b 100 40");
    reserveProtected("gold", 50);
    reservePath("bulk", "cb", 100, 7, 40);
    setDrained(3, true);
    assertEquals(List.of("bulk"), simulateLinkFailure("a", 2).getDownIdsList());
    assertEquals(List.of("bulk"), cluster.await(removeLink(2, false, true)).impact().downIds());
    cluster.setLinkState(1, LinkState.DOWN);
    assertEquals(List.of("bulk"), listDownIds());
    assertArrayEquals(new int[] {6, 8}, getRecord("gold").getStandbyPath().links());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void drainOfEitherPathPreemptsNothingAlsoAfterASnapshot(int port) throws IOException {
    startCluster("a b 100 10", "a b 100 20", "a c 100 40", "c b 100 40");
    reserveProtected("gold", 50);
    reservePath("bulk", "cb", 100, 7, 40);
    setDrained(port, true);
    assertEquals(List.of(), listDownIds());
    assertNull(getRecord("gold").getStandbyPath());
    cluster.reloadSnapshots();
    cluster.advanceMillis(15_000);
    assertEquals(List.of(), listDownIds());
  }

  @Test
  void standbyPathAwaitsAnUnrelatedDrainAfterASnapshot() throws IOException {
    startCluster("a b 100 10", "a b 100 20", "a b 100 30", "a c 100 40", "c b 100 40");
    reserveProtected("gold", 50);
    reservePath("bulk", "cb", 100, 7, 40);
    setDrained(3, true);
    cluster.setLinkState(3, LinkState.DOWN);
    cluster.setLinkState(1, LinkState.DOWN);
    cluster.advanceMillis(1000);
    cluster.reloadSnapshots();
    cluster.setLinkState(3, LinkState.UP);
    expectFailure(
        "MINOR-895",
        "expected: <[bulk]> but was: <[]>",
        () -> assertEquals(List.of("bulk"), listDownIds()));

    cluster.await(submitEdit("gold", 0, PROTECT));
    assertEquals(List.of("bulk"), listDownIds());
  }

  /** OUTAGE-890: both routes to c lead to the same victim. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void standbyPathPreemptsDuringADrainWhoseEndWouldSpareNoVictim(boolean startsDrained) {
    startCluster("a b 100 10", "a c 100 20", "a c 100 30", "c b 100 20");
    if (startsDrained) {
      setDrained(2, true);
    }
    reserveProtected("gold", 50);
    cluster.setLinkState(2, LinkState.DOWN);
    if (!startsDrained) {
      setDrained(2, true);
    }
    cluster.advanceMillis(1000);
    reservePath("bulk", "cb", 100, 7, 20);
    cluster.setLinkState(2, LinkState.UP);
    assertEquals(List.of("bulk"), listDownIds());
    assertArrayEquals(new int[] {4, 6}, getRecord("gold").getStandbyPath().links());
  }

  @Test
  void standbyPathPreemptsNothingWhileAFreeRouteIsStale() {
    startCluster("a b 100 10", "a b 100 20", "a b 100 30", "a c 100 40", "c b 100 40");
    reserveProtected("gold", 50);
    long revision = reservePath("bystander", "cb", 100, 4, 40);
    cluster.setLinkState(2, LinkState.STALE);
    cluster.setLinkState(1, LinkState.DOWN);
    assertEquals(List.of(), listDownIds());
    cluster.setLinkState(2, LinkState.UP);
    cluster.advanceMillis(2000);
    assertArrayEquals(new int[] {4}, getRecord("gold").getStandbyPath().links());
    assertEquals(revision, getRecord("bystander").revision());
  }

  @Test
  void editThatAsksForProtectionFailsWithoutAStandbyPath() {
    startCluster(TRIANGLE);
    reserveProtected("gold", 50);
    cluster.setLinkState(1, LinkState.DOWN);
    cluster.advanceMillis(1000);
    cluster.assertRefused(Reason.NO_PATH, submitEdit("gold", 0, PROTECT));
    cluster.await(submitEdit("gold", 60, DemandEdit.NONE));
  }

  // WRONG-773

  @Test
  void lossOfADrainedLinkListsTheVictimOfAnUnprotectedReservation() {
    startCluster("a b 100 10", "a b 100 20", "a b 100 30");
    reserveProtected("gold", 80);
    reservePath("bystander", "ab", 80, 4, 1000);
    setDrained(2, true);
    assertEquals(List.of(), listDownIds());
    assertNull(getRecord("gold").getStandbyPath());
    assertLossOfLinkListsBystander(2);
  }

  // WRONG-774

  @Test
  void lossOfALinkListsTheVictimOfADownReservation() {
    startCluster("a b 100 10", "a x 100 10", "x b 100 10", "c x 100 10", "d e 100 10");
    reservePath("waiting", "cb", 80, 3, 20);
    reserveProtected("gold", 80);
    reservePath("bystander", "cx", 80, 7, 1000);
    assertEquals(List.of("waiting"), listDownIds());
    assertEquals(FailureImpact.getDefaultInstance(), simulateLinkFailure("d", 5));
    assertLossOfLinkListsBystander(2);
    assertEquals(Phase.ACTIVE, getRecord("waiting").phase());
  }

  /** Simulates the failure of the link at {@code port} of switch a, and then removes it. */
  private void assertLossOfLinkListsBystander(int port) {
    List<String> expectedIds = List.of("bystander");
    FailureImpact simulated = simulateLinkFailure("a", port);
    assertEquals(expectedIds, simulated.getDownIdsList());
    assertEquals(List.of(), simulated.getMovedIdsList());
    var expectedImpact = new ChangeImpact(List.of(), 0, expectedIds, 1);
    assertEquals(expectedImpact, cluster.await(removeLink(port, false, true)).impact());
    ApiException error = cluster.assertRefused(Reason.NO_CAPACITY, removeLink(port, false, false));
    assertEquals(expectedIds, error.getDetails().getDownIdsList());
    assertEquals(expectedImpact, cluster.await(removeLink(port, true, false)).impact());
    cluster.advanceMillis(12_000);
    assertEquals(expectedIds, listDownIds());
  }

  // OUTAGE-775

  @Test
  void pathOnASuspectLinkPreemptsBesideADrainedRoute() {
    startCluster(THREE_ROUTES);
    reservePath("gold", "ab", 100, 0, 1000);
    reservePath("bulk", "cb", 100, 7, 20);
    setDrained(4, true);
    cluster.setLinkState(0, LinkState.SUSPECT);
    assertEquals(List.of("bulk"), listDownIds());
    assertArrayEquals(new int[] {2, 4}, getRecord("gold").getCurrentPath().links());
  }

  // MINOR-676

  @Test
  void refusalStatesTheHighestBandwidthWithPreemption() {
    startCluster("a b 100 10");
    reservePath("bulk", "ab", 60, 7, 1000);
    reservePath("plain", "ab", 30, 4, 1000);
    ApiException error =
        cluster.assertRefused(
            Reason.NO_CAPACITY, submitReserve("r", "ab", 200, createOptions(4), 1000, true));
    assertEquals(70, error.getDetails().getMaxBandwidthMbps());
    cluster.assertRefused(
        Reason.NO_CAPACITY, submitReserve("r", "ab", 71, createOptions(4), 1000, false));
    reservePath("r", "ab", 70, 4, 1000);
  }

  @Test
  void dryRunIsRefusedIfTheVictimCannotConfirm() {
    startCluster("x a 100 10", "a b 100 10");
    reservePath("stuck", "xb", 100, 7, 1000);
    stopAnswers("x");
    ApiException error =
        cluster.assertRefused(
            Reason.NO_CAPACITY, submitReserve("gold", "ab", 100, createOptions(0), 1000, true));
    assertFalse(error.getMessage().contains("fits now"), error.getMessage());
  }

  @ParameterizedTest
  @CsvSource({"61, true", "200, true", "61, false", "200, false"})
  void refusalOmitsTheBandwidthOfAVictimThatCannotConfirm(long bandwidthMbps, boolean isDryRun) {
    startCluster("x a 100 10", "a b 100 10");
    reservePath("stuck", "xb", 40, 7, 1000);
    reservePath("bulk", "ab", 30, 7, 1000);
    stopAnswers("x");
    cluster.await(submitReserve("gold", "ab", 60, createOptions(0), 1000, true));

    ApiException error =
        cluster.assertRefused(
            Reason.NO_CAPACITY,
            submitReserve("gold", "ab", bandwidthMbps, createOptions(0), 1000, isDryRun));
    assertEquals(60, error.getDetails().getMaxBandwidthMbps());
  }

  @Test
  void refusalStatesAnotherRouteIfTheWidestHasBookingsThatCannotConfirm() {
    startCluster("x a 100 10", "a b 100 10", "a b 50 2000");
    reservePath("released", "xb", 40, 0, 1000);
    reservePath("retained", "xb", 20, 0, 1000);
    reservePath("bulk", "ab", 40, 7, 1000);
    stopAnswers("x");
    cluster.confirmsIngress = false;
    cluster.release("released");
    cluster.advanceMillis(100);
    for (long maxDelayMicros : List.of(1000L, 2000L)) {
      ApiException error =
          cluster.assertRefused(
              Reason.NO_CAPACITY,
              submitReserve("gold", "ab", 200, createOptions(1), maxDelayMicros, true));
      assertEquals(maxDelayMicros == 1000 ? 40 : 50, error.getDetails().getMaxBandwidthMbps());
    }
  }

  @Test
  void simulationMovesAPathOffABlockingLink() {
    startCluster("a b 100 100", "a c 100 200", "c b 100 200", "x c 100 300", "x b 100 490");
    reservePath("service", "ab", 100, 4, 400);
    reservePath("temporary", "xb", 100, 4, 1000);
    reservePath("other", "xb", 100, 4, 500);
    cluster.await(cluster.release("temporary"));
    assertEquals(List.of("service", "other"), simulateFirstLinkFailure().getMovedIdsList());
    cluster.setLinkState(0, LinkState.DOWN);
    assertEquals(List.of(), listDownIds());
  }

  @Test
  void simulationCountsOnNoVictimThatCannotConfirm() {
    startCluster("a b 100 10", "a c 100 20", "c b 100 20", "x c 100 10");
    reservePath("gold", "ab", 100, 0, 1000);
    reservePath("stuck", "xb", 100, 7, 1000);
    stopAnswers("x");
    assertEquals(List.of("gold"), simulateFirstLinkFailure().getDownIdsList());
    cluster.setLinkState(0, LinkState.DOWN);
    assertEquals(List.of("gold"), listDownIds());
  }

  /** On crowded random networks, each write is compared with what was predicted for it. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void dryRunsAndFiguresPredictAdmissionAndRefusalsChangeNothing(int seed) {
    Random random = new Random(seed);
    startCluster(
        IntStream.range(0, 9)
            .mapToObj(index ->
                "%c %c 100 %d"
                    .formatted(
                        'a' + index % 5,
                        'a' + (index + 1 + index / 5) % 5,
                        10 + random.nextInt(90)))
            .toArray(String[]::new));
    limitMeters("a", 6);
    for (int index = 0; index < 60; index++) {
      List<ReservationRecord> before = cluster.getState().copyRecords().toList();
      long bandwidthMbps = 1L + random.nextInt(120);
      int priority = random.nextInt(8);
      String id = "r" + index;
      ApiException refusal;
      if (index % 3 == 2 && !before.isEmpty()) {
        String editedId = before.get(random.nextInt(before.size())).id();
        var edit =
            new DemandEdit(
                null,
                priority,
                random.nextBoolean() ? Protection.STANDBY : null,
                null,
                null,
                false);
        refusal = awaitRefusal(submitEdit(editedId, bandwidthMbps, edit));
      } else {
        int source = random.nextInt(5);
        String ends = "%c%c".formatted('a' + source, 'a' + (source + 1 + random.nextInt(4)) % 5);
        DemandOptions options =
            createOptions(priority)
                .withService(random.nextInt(4) == 0, DemandOptions.Payload.IPV4)
                .withProtection(random.nextInt(3) == 0 ? Protection.STANDBY : Protection.NONE);
        ApiException predicted =
            awaitRefusal(submitReserve(id, ends, bandwidthMbps, options, 1000, true));
        if (predicted != null) {
          long highestMbps = predicted.getDetails().getMaxBandwidthMbps();
          cluster.assertRefused(
              Reason.NO_CAPACITY, submitReserve(id, ends, highestMbps + 1, options, 1000, true));
          if (highestMbps > 0) {
            cluster.await(submitReserve(id, ends, highestMbps, options, 1000, true));
          }
        }
        refusal = awaitRefusal(submitReserve(id, ends, bandwidthMbps, options, 1000, false));
        assertEquals(predicted == null, refusal == null, id);
      }
      if (refusal != null) {
        assertEquals(Reason.NO_CAPACITY, refusal.getReason(), refusal.getMessage());
        assertFalse(refusal.getMessage().contains("fits now"), refusal.getMessage());
        before.forEach(
            record -> assertEquals(record.revision(), getRecord(record.id()).revision(), id));
      }
      settlePaths();
    }
  }

  /** Returns null if the write succeeds. */
  private ApiException awaitRefusal(CompletableFuture<?> reply) {
    return (ApiException) cluster.await(reply.handle((_, failure) -> failure));
  }

  /** Waits until no record has changed for the period of the searches for standby paths. */
  private void settlePaths() {
    for (int round = 0; round < 20; round++) {
      List<Long> revisions = listRevisions();
      cluster.advanceMillis(12_000);
      if (revisions.equals(listRevisions())) {
        return;
      }
    }
    fail("the paths still change after 240 s");
  }

  private List<Long> listRevisions() {
    return cluster.getState().copyRecords().map(ReservationRecord::revision).toList();
  }

  private static DemandOptions createOptions(int priority) {
    return DemandOptions.DEFAULT.withPriority(priority);
  }

  /** {@code ends} names the source and the destination, such as "ab". */
  private CompletableFuture<Optional<ReservationView>> submitReserve(
      String id,
      String ends,
      long bandwidthMbps,
      DemandOptions options,
      long maxDelayMicros,
      boolean isDryRun) {
    var endpoints =
        new WriteRequest.Endpoints(
            ends.substring(0, 1), ends.substring(1), maxDelayMicros, null, options);
    return submitWrite(
        Request.Kind.RESERVE, id, bandwidthMbps, endpoints, DemandEdit.NONE, isDryRun);
  }

  private CompletableFuture<Optional<ReservationView>> submitEdit(
      String id, long bandwidthMbps, DemandEdit edit) {
    return submitWrite(Request.Kind.RESIZE, id, bandwidthMbps, null, edit, false);
  }

  private CompletableFuture<Optional<ReservationView>> submitWrite(
      Request.Kind kind,
      String id,
      long bandwidthMbps,
      WriteRequest.Endpoints endpoints,
      DemandEdit edit,
      boolean isDryRun) {
    CompletableFuture<Optional<ReservationView>> reply = new CompletableFuture<>();
    var request =
        new WriteRequest(
            kind,
            id,
            ++requestId,
            0,
            bandwidthMbps,
            endpoints,
            0,
            0,
            true,
            edit,
            isDryRun,
            Grant.UNRESTRICTED,
            reply::isCancelled);
    cluster.replicas.get(1).writer.submitWrite(request, reply);
    return reply;
  }

  /** Returns the revision. */
  private long reservePath(
      String id, String ends, long bandwidthMbps, int priority, long maxDelayMicros) {
    cluster.await(
        submitReserve(id, ends, bandwidthMbps, createOptions(priority), maxDelayMicros, false));
    return getRecord(id).revision();
  }

  private void reserveProtected(String id, long bandwidthMbps) {
    cluster.await(
        submitReserve(
            id,
            "ab",
            bandwidthMbps,
            createOptions(1).withProtection(Protection.STANDBY),
            1000,
            false));
  }

  private CompletableFuture<InventoryUpdate> removeLink(
      int port, boolean isForced, boolean isDryRun) {
    var request =
        RemoveLinkRequest.newBuilder()
            .setSwitch("a")
            .setPort(port)
            .setForce(isForced)
            .setDryRun(isDryRun);
    CompletableFuture<InventoryUpdate> reply = new CompletableFuture<>();
    cluster
        .replicas
        .getFirst()
        .manager
        .getInventoryLoader()
        .removeLink(request.build(), cluster.takeFence(), reply);
    return reply;
  }

  private void setDrained(int port, boolean isDrained) {
    CompletableFuture<InventoryUpdate> reply = new CompletableFuture<>();
    cluster
        .replicas
        .getFirst()
        .manager
        .getInventoryLoader()
        .setDrained("a", port, isDrained, cluster.takeFence(), reply);
    cluster.await(reply);
  }

  private FailureImpact simulateFirstLinkFailure() {
    return simulateLinkFailure("a", 1);
  }

  private FailureImpact simulateLinkFailure(String switchId, int port) {
    var scenario = FailureScenario.newBuilder().setSwitch(switchId).setPort(port).build();
    return cluster.await(
        cluster
            .replicas
            .getFirst()
            .manager
            .getSimulations()
            .simulateFailure(Caller.LOCAL, scenario, Grant.UNRESTRICTED, () -> false));
  }

  private void limitMeters(String switchId, int count) {
    cluster.await(
        cluster.loadTopology(
            Topology.newBuilder()
                .addNodes(Node.newBuilder().setId(switchId).setMaxMeters(count))
                .build()));
  }

  private void stopAnswers(String switchId) {
    cluster.linkStates.setCondition(
        cluster.getState().getInventory().findSwitch(switchId), SwitchCondition.UNANSWERED_BARRIER);
  }

  private ReservationRecord getRecord(String id) {
    return cluster.getState().findRecord(id);
  }

  private List<String> listDownIds() {
    cluster.advanceMillis(5000);
    return cluster
        .getState()
        .copyRecords()
        .filter(record -> record.phase() == Phase.DOWN)
        .map(ReservationRecord::id)
        .sorted()
        .toList();
  }

  @Test
  void secondRetirementOfAStandbyPathRaisesNoRevision() {
    startCluster("a b 100 10", "a c 100 20", "c b 100 20");
    reserveProtected("gold", 50);
    cluster.replicas.forEach(replica -> replica.withholdsProposals = true);
    cluster.setLinkState(1, LinkState.DOWN);
    cluster.advanceMillis(300);
    ScriptedCluster.SentProposal retirement = cluster.withheldProposals.getFirst();
    cluster.commit(retirement);
    cluster.advanceMillis(100);
    assertNull(getRecord("gold").getStandbyPath());
    long revision = getRecord("gold").revision();

    cluster.commit(retirement);
    cluster.advanceMillis(100);
    assertEquals(revision, getRecord("gold").revision());
  }
}
