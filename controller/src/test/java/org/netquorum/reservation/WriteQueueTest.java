package org.netquorum.reservation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.netquorum.api.ApiException;
import org.netquorum.api.Reason;
import org.netquorum.model.LinkState;
import org.netquorum.model.Owner;
import org.netquorum.model.OwnerTable;
import org.netquorum.model.SwitchCondition;
import org.netquorum.reservation.ReservationCounters.Counter;
import org.netquorum.reservation.request.WriteRequest;
import org.netquorum.reservation.wire.Request;
import org.netquorum.runtime.ClientId;

/** Which writes occupy the window of the first controller, and what happens to those behind it. */
class WriteQueueTest {
  /** More than the window holds. */
  private static final int BURST_SIZE = 5000;

  private ScriptedCluster cluster =
      new ScriptedCluster("a b 100000 10", "c d 100000 10", "d e 100000 10");
  private long lastRequestId;

  WriteQueueTest() {
    cluster.advanceMillis(100);
  }

  /** Submits a reserve that waits only for {@code COMMITTED}. */
  private CompletableFuture<Optional<ReservationView>> submitReserve(
      String source, String destination) {
    long requestId = ++lastRequestId;
    return submitReserve("r" + requestId, requestId, source, destination);
  }

  private CompletableFuture<Optional<ReservationView>> submitReserve(
      String id, long requestId, String source, String destination) {
    CompletableFuture<Optional<ReservationView>> reply = new CompletableFuture<>();
    var endpoints = new WriteRequest.Endpoints(source, destination, 10_000, null);
    WriteRequest request =
        new WriteRequest(
            Request.Kind.RESERVE, id, requestId, 0, 1, endpoints, 0, 0, false, reply::isCancelled);
    cluster.replicas.getFirst().writer.submitWrite(request, reply);
    return reply;
  }

  private List<CompletableFuture<Optional<ReservationView>>> submitBurst(
      String source, String destination) {
    var replies =
        IntStream.range(0, BURST_SIZE).mapToObj(_ -> submitReserve(source, destination)).toList();
    cluster.advanceMillis(50);
    return replies;
  }

  private int getQueuedCount() {
    return cluster.replicas.getFirst().manager.getQueuedWriteCount();
  }

  private void assertReserveStartsAtOnce(String source, String destination) {
    var reply = submitReserve(source, destination);
    cluster.advanceMillis(20);
    assertTrue(reply.resultNow().isPresent());
  }

  @Test
  void committedWritesOccupyTheWindowUntilTheyAreInstalled() {
    cluster.confirmsIngress = false;
    var replies = submitBurst("a", "b");
    cluster.advanceMillis(1500);
    assertTrue(replies.getFirst().isDone());
    assertFalse(replies.getLast().isDone());
    assertEquals(BURST_SIZE - cluster.getBookedMbps(0), getQueuedCount());

    cluster.confirmsIngress = true;
    replies.forEach(cluster::await);
  }

  @Test
  void shedAndCancelledWritesHaveNoEffect() {
    cluster.confirmsIngress = false;
    cluster.assertRefused(Reason.OVERLOADED, submitBurst("a", "b").getLast());
    long startedCount = cluster.getBookedMbps(0);
    submitReserve("a", "b").cancel(false);
    cluster.confirmsIngress = true;
    cluster.advanceMillis(5000);
    assertEquals(startedCount, cluster.getBookedMbps(0));
    assertEquals(0, getQueuedCount());
  }

  @Test
  void reserveThatIsCancelledInTheQueueStartsNoQuorumRead() {
    int expectedCount = cluster.replicas.getFirst().readCount;
    submitReserve("a", "b").cancel(false);
    cluster.advanceMillis(100);
    assertEquals(expectedCount, cluster.replicas.getFirst().readCount);
  }

  @Test
  void writesThatNeverBecomeVisibleOccupyTheWindowOnlyUntilTheyTimeOut() {
    cluster.visibleLimit = cluster.getState().getLastIndex();
    var replies = submitBurst("a", "b");
    assertTrue(cluster.getState().findRecord("r1").isConfirmed());
    assertTrue(getQueuedCount() > 0);

    cluster.replicas.getFirst().ready = false;
    cluster.assertRefused(Reason.NO_QUORUM, replies.getLast());
    cluster.assertRefused(Reason.OUTCOME_UNKNOWN, replies.getFirst());
    var later = submitReserve("a", "b");
    cluster.advanceMillis(1);
    assertTrue(later.isDone());
    cluster.assertRefused(Reason.NO_QUORUM, later);
  }

  @Test
  void releaseStartsAtOnceWhileReservesFillTheWindowAndTheQueueOfItsClient() {
    cluster.await(cluster.reserve(1, "old", "a", "b", 1));
    cluster.confirmsIngress = false;
    ApiException refusal =
        assertThrows(
            ApiException.class, () -> IntStream.range(0, 20).forEach(_ -> submitBurst("a", "b")));
    assertEquals(Reason.OVERLOADED, refusal.getReason());
    cluster.submit(1, Request.Kind.RELEASE, "old", 0, 0, null);
    cluster.advanceMillis(20);
    assertNull(cluster.getState().findRecord("old"));
  }

  @Test
  void writesWaitThroughAnElection() {
    cluster.replicas.getFirst().ready = false;
    var replies =
        IntStream.range(0, 3).boxed().flatMap(_ -> submitBurst("a", "b").stream()).toList();
    cluster.advanceMillis(700);
    cluster.replicas.getFirst().ready = true;
    replies.forEach(cluster::await);
    assertEquals(replies.size(), cluster.getBookedMbps(0));
  }

  @Test
  void writeThatWaitedLongInTheQueueDoesNotOverwriteALaterOne() {
    cluster.await(cluster.reserve(1, "r", "c", "d", 100));
    cluster.confirmsIngress = false;
    submitBurst("a", "b");
    cluster.delayNextWrite(1);
    var queued = cluster.submit(1, Request.Kind.RESIZE, "r", 0, 10, null);
    cluster.advanceMillis(1200);
    cluster.resize("r", 900);
    cluster.advanceMillis(100);
    cluster.confirmsIngress = true;
    cluster.assertRefused(Reason.STALE_FENCE, queued);
    assertEquals(900, cluster.getState().findRecord("r").bandwidthMbps());
  }

  @ParameterizedTest
  @ValueSource(strings = {"c", "d", "e"})
  void writesThatWaitForTheRulesOfAnUnreachableSwitchLeaveTheWindow(String switchId) {
    cluster.confirmsIngress = false;
    submitBurst("c", "e");
    cluster.linkStates.unreachableSwitches.add(
        cluster.getState().getInventory().findSwitch(switchId));
    cluster.advanceMillis(400);
    assertReserveStartsAtOnce("a", "b");
  }

  @ParameterizedTest
  @CsvSource({"c, REFUSED_RULE", "c, REFUSED_METER", "d, UNANSWERED_BARRIER", "e, DUPLICATE_DPID"})
  void writesForASwitchThatInstallsNoRulesLeaveTheWindowAndHaveTheirOwnLimit(
      String switchId, SwitchCondition condition) {
    cluster.confirmsIngress = false;
    submitBurst("c", "e");
    int switchIndex = cluster.getState().getInventory().findSwitch(switchId);
    cluster.linkStates.setCondition(switchIndex, condition);
    cluster.advanceMillis(400);
    assertReserveStartsAtOnce("a", "b");
    cluster.assertRefused(Reason.OVERLOADED, submitReserve(switchId, "a"));

    cluster.linkStates.setCondition(switchIndex, null);
    cluster.confirmsIngress = true;
    cluster.advanceMillis(200);
    assertReserveStartsAtOnce("c", "e");
  }

  @ParameterizedTest
  @ValueSource(strings = {"c", "d", "e"})
  void writesForASwitchWithABacklogLeaveTheWindowAndHaveTheirOwnLimit(String switchId) {
    cluster.confirmsIngress = false;
    submitBurst("c", "e");
    int switchIndex = cluster.getState().getInventory().findSwitch(switchId);
    cluster.linkStates.setCondition(switchIndex, SwitchCondition.COMMAND_BACKLOG);
    cluster.advanceMillis(400);
    assertReserveStartsAtOnce("a", "b");
    cluster.assertRefused(Reason.OVERLOADED, submitReserve("c", "e"));

    cluster.advanceMillis(5000);
    for (int count = 0; count < 85; count++) {
      assertReserveStartsAtOnce("c", "e");
    }
    cluster.assertRefused(Reason.OVERLOADED, submitReserve("c", "e"));
    cluster.linkStates.setCondition(switchIndex, null);
    assertReserveStartsAtOnce("c", "e");
  }

  @Test
  void oneClientDoesNotTakeTheWholeLimitOfASwitchWithABacklog() {
    cluster.await(cluster.reserve(1, "resized", "c", "e", 1));
    cluster.confirmsIngress = false;
    cluster.linkStates.setCondition(
        cluster.getState().getInventory().findSwitch("d"), SwitchCondition.COMMAND_BACKLOG);
    for (int count = 0; count < 300; count++) {
      submitReserve("c", "e");
      cluster.submit(1, Request.Kind.RESIZE, "resized", 0, 2 + count, null);
      cluster.advanceMillis(10);
    }
    cluster.assertRefused(Reason.OVERLOADED, submitReserve("c", "e"));
    for (ClientId client : List.of(new ClientId(0, 1), new ClientId(1, 0))) {
      cluster.replicas.getFirst().writer.client = client;
      assertReserveStartsAtOnce("c", "e");
    }
  }

  @Test
  void backlogDoesNotGiveAReserveAPathWithMoreThanTheMinimumDelay() {
    cluster = new ScriptedCluster("c d 100000 10", "d e 100000 10", "c e 100000 50");
    cluster.advanceMillis(100);
    cluster.confirmsIngress = false;
    cluster.linkStates.setCondition(
        cluster.getState().getInventory().findSwitch("d"), SwitchCondition.COMMAND_BACKLOG);
    submitBurst("c", "e");
    cluster.assertRefused(Reason.OVERLOADED, submitReserve("c", "e"));
    assertEquals(0, cluster.getBookedMbps(2));
  }

  @Test
  void overdueReleasesOfOneSwitchShareOneSlotOfTheWindow() {
    submitBurst("c", "e").forEach(cluster::await);
    cluster.advanceMillis(1000);
    cluster.confirmsIngress = false;
    for (int index = 1; index <= BURST_SIZE; index++) {
      cluster.submit(1, Request.Kind.RELEASE, "r" + index, 0, 0, null);
    }
    cluster.advanceMillis(500);
    assertEquals(0, getQueuedCount());
    assertNull(cluster.getState().findRecord("r" + BURST_SIZE));
  }

  @Test
  void overdueResizesOfOneSwitchShareOneSlotOfTheWindow() {
    for (int index = 0; index < 60; index++) {
      cluster.await(cluster.reserve(1, "resized" + index, "c", "e", 1));
    }
    cluster.confirmsIngress = false;
    for (int round = 0; round < 100; round++) {
      for (int index = 0; index < 60; index++) {
        cluster.submit(1, Request.Kind.RESIZE, "resized" + index, 0, 2 + round, null);
      }
      cluster.advanceMillis(40);
    }
    assertEquals(0, getQueuedCount());
    assertReserveStartsAtOnce("a", "b");
  }

  enum Repetition {
    COMMITTED_RESERVE,
    INSTALLED_RESERVE,
    SAME_REQUEST_ID,
    SAME_BANDWIDTH_RESIZE
  }

  /** Submits a write that leaves the first reservation of {@link #submitReserve} unchanged. */
  private CompletableFuture<Optional<ReservationView>> submitRepetition(Repetition repetition) {
    return switch (repetition) {
      case COMMITTED_RESERVE -> submitReserve("r1", ++lastRequestId, "c", "e");
      case INSTALLED_RESERVE ->
          cluster.submit(
              1,
              Request.Kind.RESERVE,
              "r1",
              0,
              1,
              new WriteRequest.Endpoints("c", "e", 10_000, null));
      case SAME_REQUEST_ID -> submitReserve("r1", 1, "c", "e");
      case SAME_BANDWIDTH_RESIZE -> cluster.submit(1, Request.Kind.RESIZE, "r1", 0, 1, null);
    };
  }

  @ParameterizedTest
  @EnumSource
  void repetitionsOfAPendingReserveLeaveTheWindow(Repetition repetition) {
    cluster.confirmsIngress = false;
    cluster.await(submitReserve("c", "e"));
    for (int count = 0; count < BURST_SIZE; count++) {
      submitRepetition(repetition);
      cluster.advanceMillis(0);
      cluster.leader.commitAllEntries();
    }
    var last = submitRepetition(repetition);
    assertReserveStartsAtOnce("a", "b");
    assertEquals(0, getQueuedCount());

    cluster.confirmsIngress = true;
    assertEquals(
        repetition == Repetition.INSTALLED_RESERVE
            || repetition == Repetition.SAME_BANDWIDTH_RESIZE,
        cluster.await(last).orElseThrow().installed());
  }

  @ParameterizedTest
  @EnumSource(names = {"COMMAND_BACKLOG", "REFUSED_RULE"})
  void repetitionsOfAPendingReserveDoNotCountAgainstItsSwitch(SwitchCondition condition) {
    cluster.confirmsIngress = false;
    cluster.await(submitReserve("c", "e"));
    cluster.linkStates.setCondition(cluster.getState().getInventory().findSwitch("c"), condition);
    IntStream.range(0, 1000).forEach(_ -> submitRepetition(Repetition.COMMITTED_RESERVE));
    cluster.advanceMillis(400);
    cluster.replicas.getFirst().writer.client = new ClientId(1, 0);
    assertReserveStartsAtOnce("c", "e");
  }

  @Test
  void writesThatWaitForTheLinksOfAnUnreachableEndpointLeaveTheWindow() {
    cluster.linkStates.unreachableSwitches.add(cluster.getState().getInventory().findSwitch("e"));
    cluster.setLinkState(2, LinkState.UNREACHABLE);
    var blocked = submitBurst("c", "e");
    assertReserveStartsAtOnce("a", "b");
    assertFalse(blocked.getFirst().isDone());
    blocked.forEach(reply -> cluster.assertRefused(Reason.STALE_VIEW, reply));
  }

  @Test
  void writesThatWaitForAFreshViewHoldNoSlotAndQueueForTheWindowAgain() {
    cluster.confirmsIngress = false;
    cluster.setLinkState(2, LinkState.STALE);
    var blocked = submitBurst("c", "e");
    assertEquals(0, getQueuedCount());
    assertReserveStartsAtOnce("a", "b");

    cluster.setLinkState(2, LinkState.UP);
    cluster.advanceMillis(50);
    assertTrue(blocked.getFirst().isDone());
    assertTrue(getQueuedCount() > 0);
    cluster.confirmsIngress = true;
    blocked.forEach(cluster::await);
  }

  @Test
  void writeWaitsForAFreshViewForOneAndAHalfSeconds() {
    cluster.setLinkState(2, LinkState.STALE);
    var reply = submitReserve("c", "e");
    cluster.advanceMillis(1490);
    assertFalse(reply.isDone());
    cluster.advanceMillis(30);
    assertTrue(reply.isDone());
    cluster.assertRefused(Reason.STALE_VIEW, reply);
  }

  @Test
  void writeRepeatsNoSearchWhileAnEndpointHasNoOwnerThatReportsIt() {
    cluster.linkStates.staleSwitchIndex = cluster.getState().getInventory().findSwitch("e");
    cluster.setLinkState(2, LinkState.STALE);
    var reply = submitReserve("c", "e");
    cluster.advanceMillis(1200);
    assertEquals(1, cluster.replicas.getFirst().manager.getCounters().getCount(Counter.STALE_VIEW));

    cluster.linkStates.staleSwitchIndex = -1;
    cluster.setLinkState(2, LinkState.UP);
    cluster.advanceMillis(30);
    assertTrue(reply.resultNow().isPresent());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void committedWritesLeaveTheWindowIfAnOwnerHasFailedButNotIfItIsLate(boolean hasFailed) {
    cluster.confirmsIngress = false;
    submitBurst("c", "e");
    if (hasFailed) {
      cluster.setLinkState(2, LinkState.STALE);
    } else {
      cluster.linkStates.setLate(true);
    }
    cluster.advanceMillis(400);
    assertEquals(hasFailed, getQueuedCount() == 0);
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "5000, 1"})
  void overdueWritesLeaveTheWindowDuringATakeover(int takeoverAgeMillis, int expectedQueueSign) {
    MovableOwners owners = new MovableOwners();
    cluster.replicas.getFirst().manager.setOwners(owners);
    cluster.advanceMillis(1);
    owners.moveSwitch(cluster.getState().getInventory().findSwitch("d"));
    owners.moveSwitch(cluster.getState().getInventory().findSwitch("e"));
    cluster.advanceMillis(takeoverAgeMillis);
    cluster.confirmsIngress = false;
    submitBurst("c", "e");
    cluster.advanceMillis(400);
    assertEquals(expectedQueueSign, Integer.signum(getQueuedCount()));

    // The exemptions of a takeover are limited, so the window still bounds the backlog.
    submitBurst("c", "e");
    cluster.advanceMillis(1000);
    assertTrue(getQueuedCount() > 0);
  }

  @Test
  void windowKeepsItsSizeWhileSlowCommitsAreFollowedByWaitsForATakeover() {
    MovableOwners owners = new MovableOwners();
    cluster.replicas.getFirst().manager.setOwners(owners);
    cluster.advanceMillis(1);
    owners.moveSwitch(cluster.getState().getInventory().findSwitch("d"));
    owners.moveSwitch(cluster.getState().getInventory().findSwitch("e"));
    cluster.leader.commitNanos = 600_000_000;
    cluster.confirmsIngress = false;
    for (int count = 0; count < 1000; count++) {
      submitReserve("c", "e");
      cluster.advanceMillis(3);
    }
    assertEquals(0, getQueuedCount());
  }

  @Test
  void takeoverExemptsNoWriteWhoseCommitWasLate() {
    MovableOwners owners = new MovableOwners();
    cluster.replicas.getFirst().manager.setOwners(owners);
    cluster.advanceMillis(1);
    owners.moveSwitch(cluster.getState().getInventory().findSwitch("d"));
    owners.moveSwitch(cluster.getState().getInventory().findSwitch("e"));
    cluster.leader.commitNanos = 300_000_000;
    cluster.confirmsIngress = false;
    submitBurst("c", "e");
    cluster.advanceMillis(1000);
    assertTrue(getQueuedCount() > 0);
  }

  private static final class MovableOwners implements OwnerTable {
    private final List<Consumer<int[]>> listeners = new ArrayList<>();

    void moveSwitch(int switchIndex) {
      listeners.forEach(listener -> listener.accept(new int[] {switchIndex}));
    }

    @Override
    public Owner getOwner(int switchIndex) {
      return Owner.NONE;
    }

    @Override
    public int getFirstMeterId() {
      return 1;
    }

    @Override
    public void addListener(Consumer<int[]> listener) {
      listeners.add(listener);
    }
  }

  private void createChain() {
    cluster =
        new ScriptedCluster(
            IntStream.range(0, 1200)
                .mapToObj(index -> "s%d s%d 100000 1".formatted(index, index + 1))
                .toArray(String[]::new));
  }

  @Test
  void waitingLongSearchesTakeNeitherTheThreadsNorTheWindowOfShortOnesAndAreShed() {
    createChain();
    cluster.longSearchDelayNanos = 3_000_000_000L;
    var waiting = submitBurst("s0", "s1200");
    assertReserveStartsAtOnce("s0", "s1");
    assertFalse(waiting.getFirst().isDone());
    waiting.forEach(reply -> cluster.assertRefused(Reason.OVERLOADED, reply));
  }

  @Test
  void searchThatRunsTooLongIsRefused() {
    createChain();
    cluster.longSearchDelayNanos = 10_000_000;
    var reply = submitReserve("s0", "s1200");
    cluster.advanceMillis(1);
    cluster.linkStates.lookupListener = () -> cluster.pauseMillis(5);
    assertEquals(
        "the path search ran for over 2000 ms; retry later",
        cluster.assertRefused(Reason.OVERLOADED, reply).getMessage());
  }
}
