package org.netquorum.view;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.netquorum.view.SimulatedNetwork.MILLISECOND;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.netquorum.api.ApiException;
import org.netquorum.api.LinkStatus;
import org.netquorum.api.Reason;
import org.netquorum.api.TopologyView;
import org.netquorum.api.ViewRequest;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.LinkState;
import org.netquorum.model.QuorumSize;
import org.netquorum.model.StateClass;
import org.netquorum.model.SwitchObserver;
import org.netquorum.reservation.state.InventoryChanges;
import org.netquorum.reservation.wire.InventoryChange;
import org.netquorum.view.topology.TopologyDifference;
import org.netquorum.view.topology.TopologySnapshot;
import org.netquorum.view.wire.ViewMessage;

/** Three regions of three controllers; c1 owns s0 to s3, and c3, c6 and c9 are the relays. */
class TopologyViewTest {
  private final SimulatedViews cluster = new SimulatedViews(1, 3, 3, 4);
  private final SimulatedNetwork network = cluster.network;

  @BeforeEach
  void waitForFreshViews() {
    network.runMillis(1000);
  }

  @Test
  void bothSidesOfAPartitionServeTheirRegionsAndRefuseTheRest() {
    network.setPartition(id -> id <= 3);
    network.runMillis(1500);

    TopologyView minority =
        cluster.readTopology(1, createRequest().setRegion("r0").setPartial(true));
    assertEquals(11, minority.getLinksCount());
    assertEquals(List.of("s12", "s35"), minority.getStaleSwitchesList());
    assertEquals(12, cluster.readTopology(4, createRequest().setRegion("r2")).getLinksCount());
    assertRefused(Reason.STALE_VIEW, () -> cluster.readTopology(1, createRequest()));
    assertRefused(
        Reason.STALE_VIEW, () -> cluster.readTopology(4, createRequest().setRegion("r0")));
    assertEquals(
        12, cluster.readTopology(4, createRequest().setPartial(true)).getStaleSwitchesCount());

    cluster.toggleLink(1);
    network.setPartition(_ -> false);
    network.runMillis(1000);
    assertEquals(36, cluster.readTopology(4, createRequest()).getLinksCount());
    assertEquals(LinkState.DOWN, cluster.getState(4, 1));
  }

  @Test
  void reportedStatesOfALateOwnerLastTwoSeconds() {
    cluster.toggleLink(2);
    network.runMillis(100);
    network.getNode(1).pause(3000 * MILLISECOND);
    network.runMillis(1000);
    assertEquals(LinkState.STALE, cluster.getState(4, 1));
    assertEquals(LinkState.STALE, cluster.getState(4, 2));
    assertEquals(LinkState.UP, cluster.getReportedState(4, 1));
    assertEquals(LinkState.DOWN, cluster.getReportedState(4, 2));
    network.runMillis(1100);
    assertEquals(LinkState.STALE, cluster.getReportedState(4, 1));
    assertEquals(LinkState.STALE, cluster.getReportedState(4, 2));
  }

  @Test
  void lateSwitchHasReportedStatesAndADeadOwnerHasNone() {
    cluster.toggleLink(21);
    network.runMillis(100);
    cluster.silenceSwitch(21);
    cluster.silenceSwitch(22);
    network.getNode(1).kill();
    network.runMillis(1000);
    assertEquals(LinkState.STALE, cluster.getState(4, 20));
    assertEquals(LinkState.STALE, cluster.getState(4, 21));
    assertEquals(LinkState.UP, cluster.getReportedState(4, 20));
    assertEquals(LinkState.DOWN, cluster.getReportedState(4, 21));
    assertEquals(LinkState.STALE, cluster.getReportedState(4, 1));
  }

  @Test
  void reportedStatesOfAReleasedSwitchExpireWhileItsNewOwnerIsUnreachable() {
    cluster.toggleLink(1);
    network.runMillis(100);
    network.setPartition(id -> id == 9);
    cluster.assignOwner(1, 9);
    network.runMillis(100);
    cluster.toggleLink(1);
    network.runMillis(11_000);
    assertEquals(LinkState.STALE, cluster.getReportedState(4, 1));
    assertEquals(LinkState.STALE, cluster.getReportedState(4, 0));
  }

  @Test
  void readWaitsForAPausedOwnerButNotForADeadOne() {
    network.getNode(1).pause(1000 * MILLISECOND);
    network.runMillis(600);
    assertEquals(LinkState.STALE, cluster.getState(4, 1));
    TopologyView view = cluster.readTopology(4, createRequest().setSwitch("s1"));
    assertEquals(2, view.getLinksCount());
    assertTrue(view.getAgeMs() < 450, view.toString());

    network.getNode(1).kill();
    network.runMillis(1000);
    long startNanos = network.getTrueNanos();
    assertRefused(
        Reason.STALE_VIEW, () -> cluster.readTopology(4, createRequest().setSwitch("s1")));
    assertEquals(MILLISECOND, network.getTrueNanos() - startNanos);
  }

  @Test
  void regionReadNeverWaitsForASilentSwitchOfAnotherRegion() {
    cluster.silenceSwitch(12);
    for (int millis = 0; millis < 700; millis++) {
      long startNanos = network.getTrueNanos();
      TopologyView view = cluster.readTopology(1, createRequest().setRegion("r0"));
      assertEquals(MILLISECOND, network.getTrueNanos() - startNanos, "at " + millis);
      assertEquals(13, view.getLinksCount() + view.getStaleSwitchesCount());
      assertTrue(view.getStaleSwitchesCount() == 1 || view.getAgeMs() > millis, "at " + millis);
    }
  }

  @Test
  void regionReadStopsWaitingOnceItsOwnSwitchesAreRecent() {
    cluster.silenceSwitch(12);
    network.getNode(1).pause(1000 * MILLISECOND);
    network.runMillis(600);
    long startNanos = network.getTrueNanos();
    TopologyView view = cluster.readTopology(2, createRequest().setRegion("r0"));
    assertEquals(List.of("s12"), view.getStaleSwitchesList());
    assertEquals(550, (network.getTrueNanos() - startNanos) / 1e6, 150);
  }

  @Test
  void readsOfASilentSwitchTimeOutAndLeavePermitsForOtherScopes() {
    cluster.silenceSwitch(1);
    network.runMillis(600);
    long startNanos = network.getTrueNanos();
    var first = cluster.getView(4).readTopology(createRequest().setSwitch("s1").build());
    for (int count = 0; count < 1100; count++) {
      cluster.getView(4).readTopology(createRequest().setSwitch("s1").build());
      network.runMillis(1);
    }
    assertEquals(2, cluster.readTopology(4, createRequest().setSwitch("s20")).getLinksCount());
    assertRefused(Reason.STALE_VIEW, () -> cluster.awaitResult(first));
    assertEquals(1500, (network.getTrueNanos() - startNanos) / 1e6, 40);
  }

  @Test
  void deathOfARelayMakesOnlyItsOwnSwitchesStale() {
    network.repeatEvent(5 * MILLISECOND, () -> cluster.toggleLink(network.random.nextInt(36)));
    network.getNode(3).kill();
    for (int millis = 0; millis < 1500; millis++) {
      network.runMillis(1);
      assertTrue(cluster.getState(4, 1) != LinkState.STALE, "at " + millis);
      assertTrue(cluster.getState(1, 13) != LinkState.STALE, "at " + millis);
    }
    assertEquals(LinkState.STALE, cluster.getState(4, 9));
  }

  @Test
  void sessionNeverGoesBackwardsAcrossControllersAndOwners() {
    assertEquals(0, countRegressions(true));
  }

  @Test
  void readsWithoutATokenDoGoBackwards() {
    assertTrue(countRegressions(false) > 0);
  }

  @Test
  void tokenFromTheOtherSideOfAPartitionDelaysOneReadAndStaysMonotonic() {
    network.setPartition(id -> id <= 3);
    cluster.toggleLink(1);
    network.runMillis(5);
    String token = cluster.readTopology(1, createRequest().setSwitch("s1")).getSessionToken();

    assertEquals(
        2,
        cluster
            .readTopology(4, createRequest().setSwitch("s20").setSessionToken(token))
            .getLinksCount());
    assertRefused(
        Reason.STALE_VIEW,
        () -> cluster.readTopology(4, createRequest().setSwitch("s1").setSessionToken(token)));
  }

  @Test
  void demotedOwnerKeepsServingAndItsSessionsSurviveTheSlowerNewOwner() {
    network.setPartition(id -> id <= 3);
    cluster.getView(1).getObserver().onDemoted(1);
    cluster.getView(1).getObserver().onDemoted(2);
    SwitchObserver newOwner = cluster.getView(4).getObserver();
    for (int index : new int[] {1, 2}) {
      newOwner.onPortsRead(index, 2, SimulatedViews.UP_PORTS, network.getNode(4).getNanos());
    }
    cluster.toggleLink(1);
    network.runMillis(5);
    ViewRequest.Builder request = createRequest().setSwitch("s1").setPort(1);
    TopologyView first = cluster.readTopology(1, request);
    assertEquals(LinkStatus.State.DOWN, first.getLinks(0).getState());

    // The new owner has heard neither the event nor any echo, so its UP must never be served.
    network.setPartition(_ -> false);
    network.runMillis(150);
    assertEquals(LinkState.UP, cluster.getState(4, 1));
    assertRefused(
        Reason.STALE_VIEW,
        () -> cluster.readTopology(4, request.setSessionToken(first.getSessionToken())));
  }

  @Test
  void sessionStaysMonotonicIfASlowerOwnerTakesOverDuringAQuorumRound() {
    cluster.getView(4).setQuorum(StateClass.TOPOLOGY, new QuorumSize(1, 9));
    cluster.getView(1).getObserver().onDemoted(1);
    cluster.getView(1).getObserver().onDemoted(2);
    long portsReadNanos = network.getNode(4).getNanos();
    cluster.toggleLink(1);
    network.runMillis(55);
    assertEquals(LinkState.DOWN, cluster.getState(4, 1));
    ViewRequest.Builder request = createRequest().setSwitch("s1").setPort(1);
    TopologyView first = cluster.readTopology(1, request);
    assertEquals(LinkStatus.State.DOWN, first.getLinks(0).getState());

    var second =
        cluster.getView(4).readTopology(request.setSessionToken(first.getSessionToken()).build());
    network.runMillis(5);
    for (int index : new int[] {1, 2}) {
      cluster
          .getView(4)
          .getObserver()
          .onPortsRead(index, 2, SimulatedViews.UP_PORTS, portsReadNanos);
    }
    network.runMillis(5);
    assertEquals(LinkState.UP, cluster.getState(4, 1));
    assertRefused(Reason.STALE_VIEW, () -> ViewReplies.toTopologyView(cluster.awaitResult(second)));
  }

  @Test
  void twoFailuresDoNotDampButFlappingDoesUntilItStops() {
    toggleLink(1, 4);
    assertEquals(LinkState.UP, cluster.getState(5, 1));
    toggleLink(1, 1);
    assertEquals(LinkState.DOWN, cluster.getState(5, 1));
    toggleLink(1, 21);
    assertEquals(LinkState.DAMPED, cluster.getState(5, 1));
    assertTrue(
        cluster
            .readTopology(5, createRequest().setSwitch("s1").setPort(1))
            .getLinks(0)
            .getDamped());
    network.runMillis(8500);
    assertEquals(LinkState.UP, cluster.getState(5, 1));
  }

  @Test
  void silentSwitchBecomesStaleAloneAndUnreachableSwitchIsReadable() {
    cluster.silenceSwitch(1);
    network.runMillis(1000);
    assertEquals(
        List.of("s1"),
        cluster.readTopology(5, createRequest().setPartial(true)).getStaleSwitchesList());

    cluster.disconnectSwitch(1);
    network.runMillis(200);
    assertEquals(
        LinkStatus.State.UNREACHABLE,
        cluster.readTopology(5, createRequest()).getLinks(1).getState());
    assertEquals(34, cluster.getView(5).getFreshLinkCount());
  }

  @Test
  void reportsOfLinksThatTheLocalInventoryLacksApplyWhenItGrows() {
    SimulatedViews growing = new SimulatedViews(2, 3, 3, 4);
    Inventory complete = growing.inventories[1];
    Arrays.fill(growing.inventories, growing.createInventory(2));
    growing.network.runMillis(1000);
    growing.toggleLink(2);
    growing.inventories[1] = complete;
    growing.network.runMillis(200);
    assertEquals(LinkState.STALE, growing.getState(5, 2));
    String token = growing.readTopology(1, createRequest().setPartial(true)).getSessionToken();
    assertRefused(
        Reason.STALE_VIEW, () -> growing.readTopology(5, createRequest().setSessionToken(token)));

    growing.inventories[5] = complete;
    growing.network.runMillis(20);
    assertEquals(LinkState.DOWN, growing.getState(5, 2));
  }

  @Test
  void quorumSizesSelectTheReplicasThatAreWrittenAndConsulted() {
    Set<Integer> writtenIds = new TreeSet<>();
    Set<Integer> consultedIds = new TreeSet<>();
    network.interceptor =
        (sender, receiver, bytes) -> {
          ViewMessage message = ViewMessage.parseFrom(bytes);
          if (message.hasWrite() && sender.member.id() == 1) {
            writtenIds.add(receiver.member.id());
          } else if (message.hasReadRound()) {
            consultedIds.add(receiver.member.id());
          }
          return bytes;
        };
    cluster.setQuorumEverywhere(StateClass.TOPOLOGY, 6, 3);
    network.runMillis(500);
    cluster.readTopology(4, createRequest());
    assertEquals(Set.of(2, 3, 7, 8, 9), writtenIds);
    assertEquals(Set.of(5, 6), consultedIds);

    cluster.setQuorumEverywhere(StateClass.TOPOLOGY, 6, 4);
    cluster.readTopology(4, createRequest());
    assertEquals(Set.of(5, 6, 7), consultedIds);
  }

  @Test
  void unreachableWriteQuorumWithholdsTheAcknowledgementButNotTheEvent() {
    cluster.setQuorumEverywhere(StateClass.TOPOLOGY, 9, 1);
    network.runMillis(500);
    assertEquals(0, cluster.getView(1).getUnacknowledgedCount());
    network.getNode(8).kill();
    cluster.toggleLink(1);
    network.runMillis(40);
    assertEquals(LinkState.DOWN, cluster.getState(4, 1));
    network.runMillis(1000);
    assertEquals(2, cluster.getView(1).getUnacknowledgedCount());
  }

  @Test
  void readAsksTheOwnersWhenTheRelaysDeliverNothing() {
    network.interceptor =
        (_, receiver, bytes) -> {
          ViewMessage message = ViewMessage.parseFrom(bytes);
          return receiver.member.id() == 4 && message.getReadRoundReply() == 0
              ? message.toBuilder().clearDeltas().build().toByteArray()
              : bytes;
        };
    network.runMillis(1000);
    assertEquals(LinkState.STALE, cluster.getState(4, 1));
    assertEquals(36, cluster.readTopology(4, createRequest()).getLinksCount());
  }

  @Test
  void replyThatAgesPastTheBoundBeforeItIsBuiltIsRefused() {
    TopologySnapshot snapshot =
        cluster.awaitResult(cluster.getView(1).readTopology(createRequest().build()));
    network.getNode(1).pause(400 * MILLISECOND);
    network.runMillis(399);
    assertRefused(Reason.STALE_VIEW, () -> ViewReplies.toTopologyView(snapshot));
    assertFalse(cluster.getView(1).getLinkStates().isCurrent());
  }

  @Test
  void slowWatcherGetsOnlyTheNetChanges() {
    TopologyDifference difference = new TopologyDifference();
    Supplier<TopologyView> next =
        () ->
            ViewReplies.toTopologyView(
                difference.buildMessage(
                    cluster.awaitResult(
                        cluster.getView(5).readLocalTopology(createRequest().build(), false))));
    assertEquals(36, next.get().getLinksCount());
    toggleLink(1, 2);
    toggleLink(2, 3);
    assertEquals(
        List.of(2), next.get().getLinksList().stream().map(SimulatedViews::getLink).toList());
    assertEquals(0, next.get().getLinksCount());
  }

  @Test
  void watcherLearnsOfARemovedLinkAndOfItsReturn() {
    TopologyDifference difference = new TopologyDifference();
    Supplier<List<String>> next =
        () ->
            ViewReplies.toTopologyView(
                    difference.buildMessage(
                        cluster.awaitResult(
                            cluster.getView(5).readLocalTopology(createRequest().build(), false))))
                .getLinksList()
                .stream()
                .map(link -> SimulatedViews.getLink(link) + " " + link.getState())
                .toList();
    assertEquals(36, next.get().size());
    Inventory removed =
        InventoryChanges.applyChange(
            cluster.inventories[5],
            InventoryChange.newBuilder().addRemovedLinks(3).build(),
            100,
            100);
    cluster.inventories[5] = removed;
    toggleLink(4, 1);
    assertEquals(List.of("3 REMOVED", "4 DOWN"), next.get());
    assertEquals(35, cluster.readTopology(5, createRequest()).getLinksCount());
    assertEquals(35, cluster.getView(5).getFreshLinkCount());
    cluster.inventories[5] =
        InventoryChanges.applyChange(
            removed, InventoryChanges.computeChange(removed, cluster.inventories[1]), 101, 101);
    assertEquals(List.of("3 UP"), next.get());

    // The removal comes first, since the link that it names could have the ends of an earlier one.
    cluster.inventories[5] =
        InventoryChanges.applyChange(
            cluster.inventories[5],
            InventoryChange.newBuilder().addRemovedLinks(7).build(),
            102,
            102);
    toggleLink(3, 1);
    assertEquals(List.of("7 REMOVED", "3 DOWN"), next.get());
  }

  @Test
  void shortOutageBetweenRegionsIsReadOnceAndDoesNotDelayPathComputation() {
    // Link 11 joins regions r0 and r1, which are 67 ms apart, and c3 owns its end in r0.
    network.scheduleEvent(5 * MILLISECOND, () -> cluster.toggleLink(11));
    network.scheduleEvent(25 * MILLISECOND, () -> cluster.toggleLink(11));
    network.scheduleEvent(
        30 * MILLISECOND, () -> assertEquals(LinkState.UP, cluster.getState(3, 11)));
    assertEquals("[UP, DOWN, UP]", collectStates(3, 11, 90).toString());
  }

  @Test
  void shortOutageThatOneEndDetectsIsReadOnceAndRefusesNoRead() {
    for (int link = 0; link < cluster.switchCount; link++) {
      int directedLink = 2 * link + link % 2;
      network.scheduleEvent(5 * MILLISECOND, () -> cluster.toggleLinkAtSource(directedLink));
      network.scheduleEvent(25 * MILLISECOND, () -> cluster.toggleLinkAtSource(directedLink));
      assertEquals("[UP, DOWN, UP]", collectStates(1, link, 400).toString(), "link " + link);
    }
  }

  @Test
  void onlyARecoveryFromAFailureThatTheTokenCoversDelaysARead() {
    ViewRequest.Builder beforeFailure = continueSessionWithoutDelay(createRequest());
    // The neighbors of a failed switch detect the failure alone.
    cluster.disconnectSwitch(5);
    cluster.toggleLinkAtSource(2 * 4);
    cluster.toggleLinkAtSource(2 * 5 + 1);
    cluster.toggleLinkAtSource(2 * 8);
    network.runMillis(20);
    ViewRequest.Builder duringFailure = continueSessionWithoutDelay(beforeFailure);
    continueSessionWithoutDelay(duringFailure);

    cluster.toggleLinkAtSource(2 * 8);
    network.runMillis(20);
    continueSessionWithoutDelay(beforeFailure);
    continueSessionWithoutDelay(duringFailure.clone().setSwitch("s1"));
    var delayedRead = cluster.getView(1).readTopology(duringFailure.build());
    network.runMillis(1);
    assertFalse(delayedRead.isDone());
    assertEquals(cluster.switchCount, cluster.awaitResult(delayedRead).getLinkCount());
  }

  @Test
  void minorityServesLinkStatesButNothingThatNeedsTheLog() {
    network.setPartition(id -> id <= 3);
    cluster.replaceOwner(1, 4);
    network.runMillis(15_000);
    long startNanos = network.getTrueNanos();
    TopologyView view = cluster.readTopology(1, createRequest().setSwitch("s2").setPartial(true));
    assertEquals(1, view.getLinksCount());
    assertEquals(List.of("s1"), view.getStaleSwitchesList());
    assertTrue(view.getInventoryAgeMs() >= 15_000, view.toString());
    assertRefused(
        Reason.STALE_VIEW, () -> cluster.readTopology(1, createRequest().setSwitch("s1")));
    assertRefused(Reason.STALE_VIEW, () -> cluster.readTopology(1, createRequest().setSwitch("x")));
    assertRefused(Reason.STALE_VIEW, () -> cluster.readLoad(1, createRequest().setRegion("x")));
    assertEquals(4 * MILLISECOND, network.getTrueNanos() - startNanos);
  }

  @Test
  void tokenOfAnotherClusterStartsASession() {
    String token = cluster.readTopology(1, createRequest()).getSessionToken();
    SimulatedViews restored = new SimulatedViews(2, 1, 3, 1);
    restored.clusterId = "restored";
    restored.network.runMillis(1000);
    assertEquals(
        3, restored.readTopology(1, createRequest().setSessionToken(token)).getLinksCount());
  }

  @Test
  void badScopesAndTokensAreRefused() {
    assertRefused(Reason.NOT_FOUND, () -> cluster.readTopology(1, createRequest().setSwitch("x")));
    assertRefused(Reason.NOT_FOUND, () -> cluster.readTopology(1, createRequest().setRegion("x")));
    assertRefused(
        Reason.NOT_FOUND,
        () -> cluster.readTopology(1, createRequest().setSwitch("s1").setPort(3)));
    assertRefused(
        Reason.INVALID_ARGUMENT, () -> cluster.readTopology(1, createRequest().setPort(1)));
    assertRefused(
        Reason.INVALID_ARGUMENT,
        () -> cluster.readTopology(1, createRequest().setSessionToken("a b")));
  }

  static ViewRequest.Builder createRequest() {
    return ViewRequest.newBuilder();
  }

  static void assertRefused(Reason expected, Executable read) {
    assertEquals(expected, assertThrows(ApiException.class, read).getReason());
  }

  /** Returns the next request of the session. */
  private ViewRequest.Builder continueSessionWithoutDelay(ViewRequest.Builder request) {
    long startNanos = network.getTrueNanos();
    String token = cluster.readTopology(1, request).getSessionToken();
    assertEquals(MILLISECOND, network.getTrueNanos() - startNanos);
    return createRequest().setSessionToken(token);
  }

  /** Reads {@code link} in one session, and returns its states without repetitions. */
  private List<LinkStatus.State> collectStates(int controllerId, int link, int readCount) {
    List<LinkStatus.State> states = new ArrayList<>();
    ViewRequest.Builder request = createRequest().setSwitch("s" + link).setPort(1);
    for (int index = 0; index < readCount; index++) {
      TopologyView view = cluster.readTopology(controllerId, request);
      request.setSessionToken(view.getSessionToken());
      if (states.isEmpty() || states.getLast() != view.getLinks(0).getState()) {
        states.add(view.getLinks(0).getState());
      }
    }
    return states;
  }

  private void toggleLink(int link, int count) {
    for (int index = 0; index < count; index++) {
      cluster.toggleLink(link);
      network.runMillis(100);
    }
  }

  /** Fails each link once, reads it at its owner, then another switch, then it far away. */
  private int countRegressions(boolean withToken) {
    int regressionCount = 0;
    String token = "";
    for (int link = 0; link < cluster.switchCount; link++) {
      int ownerId = link % 2 == 0 ? cluster.getHomeId(link) : network.chooseControllerId();
      cluster.assignOwner(link, ownerId);
      cluster.toggleLink(link);
      network.runMillis(2);
      ViewRequest.Builder request = createRequest().setSwitch("s" + link).setPort(1);
      TopologyView first = cluster.readTopology(ownerId, request.setSessionToken(token));
      assertEquals(LinkStatus.State.DOWN, first.getLinks(0).getState());
      if (withToken) {
        ViewRequest.Builder other = createRequest().setSwitch("s" + (link + 18) % 36);
        token =
            cluster
                .readTopology(ownerId, other.setSessionToken(first.getSessionToken()))
                .getSessionToken();
      }
      TopologyView second =
          cluster.readTopology(1 + (ownerId + 2) % 9, request.setSessionToken(token));
      regressionCount += second.getLinks(0).getState() == LinkStatus.State.DOWN ? 0 : 1;
    }
    return regressionCount;
  }
}
