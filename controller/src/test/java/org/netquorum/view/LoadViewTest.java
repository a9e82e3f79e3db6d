package org.netquorum.view;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.netquorum.view.TopologyViewTest.assertRefused;
import static org.netquorum.view.TopologyViewTest.createRequest;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.netquorum.api.ApiException;
import org.netquorum.api.LinkLoad;
import org.netquorum.api.LoadView;
import org.netquorum.api.Reason;
import org.netquorum.api.ViewRequest;
import org.netquorum.model.PortCounters;
import org.netquorum.model.StateClass;
import org.netquorum.model.SwitchObserver;
import org.netquorum.view.wire.ViewMessage;

class LoadViewTest {
  private final SimulatedViews cluster = new SimulatedViews(1, 3, 3, 4);
  private final SimulatedNetwork network = cluster.network;

  @BeforeEach
  void waitForFreshViews() {
    cluster.setQuorumEverywhere(StateClass.LOAD, 2, 1);
    network.runMillis(1000);
  }

  @Test
  void firstReadWaitsForThePollAndPollingStopsWithoutReaders() {
    assertEquals(0, cluster.statisticsRequestCount);
    LoadView reply = cluster.readLoad(2, createRequest());
    assertEquals(72, reply.getLinksCount());
    for (LinkLoad link : reply.getLinksList()) {
      int expectedMbps =
          Integer.parseInt(link.getSource().substring(1)) * SimulatedViews.MBPS_PER_INDEX;
      assertEquals(expectedMbps, link.getLoadMbps(), 0.1);
      assertEquals(expectedMbps / 1000.0, link.getUtilization(), 0.001);
    }
    network.runMillis(4000);
    int requestCount = cluster.statisticsRequestCount;
    network.runMillis(1000);
    assertEquals(requestCount, cluster.statisticsRequestCount);
    assertEquals(72, cluster.readLoad(2, createRequest()).getLinksCount());
  }

  @Test
  void pagesFromAnyControllersListEachLinkOnceAndPollOnlyTheirSwitches() {
    ViewRequest.Builder request = createRequest().setPageSize(5);
    LoadView page = cluster.readLoad(1, request);
    assertEquals(5, page.getLinksList().stream().map(LinkLoad::getSource).distinct().count());
    assertFalse(getObserver(5).isLoadPolled(5));
    List<String> ports = new ArrayList<>(listPorts(page));
    for (int id = 0; !page.getNextPageToken().isEmpty(); id++) {
      page = cluster.readLoad(1 + id % 2, request.setPageToken(page.getNextPageToken()));
      ports.addAll(listPorts(page));
    }
    assertEquals(listPorts(cluster.readLoad(2, createRequest())), ports);

    request.setPageToken("-1");
    assertEquals(
        Reason.INVALID_ARGUMENT,
        assertThrows(ApiException.class, () -> cluster.readLoad(1, request)).getReason());
  }

  private static List<String> listPorts(LoadView view) {
    return view.getLinksList().stream()
        .map(link -> link.getSource() + ":" + link.getSourcePort())
        .toList();
  }

  @Test
  void counterOfASessionNeverDecreasesWhileAReplacedOwnerKeepsPolling() {
    cluster.setQuorumEverywhere(StateClass.LOAD, 1, 1);
    network.runMillis(1000);
    // Controller 1 learns nothing of the next epoch, as with a switch that sends no role status.
    network.getNode(1).side = 1;
    SwitchObserver oldOwner = cluster.getView(1).getObserver();
    cluster.connectOwner(1, 2);
    network.repeatEvent(
        30 * SimulatedNetwork.MILLISECOND,
        () -> {
          long bytes = network.getTrueNanos() / 1000 * SimulatedViews.MBPS_PER_INDEX / 8;
          oldOwner.onVerified(1, network.getNode(1).getNanos());
          oldOwner.onPortStatistics(1, createCounters(network.getNode(1).getNanos(), bytes));
        });
    network.runMillis(1000);

    ViewRequest.Builder request = createRequest().setSwitch("s1").setPartial(true);
    long previousBytes = 0;
    for (int index = 0; index < 12; index++) {
      LoadView reply = cluster.readLoad(1 + index % 2, request);
      assertTrue(reply.getLinks(0).getTransmittedBytes() >= previousBytes, "read " + index);
      previousBytes = reply.getLinks(0).getTransmittedBytes();
      request.setSessionToken(reply.getSessionToken());
      network.runMillis(10);
    }
  }

  @Test
  void tokenOfAnEndedProcessDelaysOnlyTheFirstReadThatSendsIt() {
    String token = cluster.readLoad(2, createRequest()).getSessionToken();
    cluster.restartController(1);
    network.runMillis(15_000);
    ViewRequest.Builder request = createRequest().setSwitch("s4").setSessionToken(token);
    cluster.readLoad(2, request);

    long startNanos = network.getTrueNanos();
    cluster.readLoad(2, request);
    assertTrue(network.getTrueNanos() - startNanos < 100 * SimulatedNetwork.MILLISECOND);
  }

  @Test
  void lateTicksDoNotMultiplyThePollPeriod() {
    network.getNode(1).tickLagNanos = 44 * SimulatedNetwork.MILLISECOND;
    for (int index = 0; index < 100; index++) {
      // The age of a partial reply leaves out that of the inventory.
      double ageMillis =
          cluster.readLoad(1, createRequest().setSwitch("s1").setPartial(true)).getAgeMs();
      // With ticks of 60 ms, polls are 3 ticks apart, and a sample is published 1 tick later.
      assertTrue(ageMillis < 245, "age_ms " + ageMillis);
      network.runMillis(10);
    }
  }

  @Test
  void statisticsFromProbesReplacePollsUntilReadsStop() {
    cluster.readLoad(1, createRequest().setSwitch("s1"));
    assertTrue(getObserver(1).isLoadPolled(1));
    int requestCount = cluster.statisticsRequestCount;
    for (int index = 0; index < 30; index++) {
      network.runMillis(120);
      reportTransmittedBytes(1, index);
    }
    assertEquals(requestCount, cluster.statisticsRequestCount);
    assertFalse(getObserver(1).isLoadPolled(1));
  }

  @Test
  void readWaitsForTheLateFeedOfALiveOwnerUnlessPartial() {
    network.getNode(1).pause(1200 * SimulatedNetwork.MILLISECOND);
    network.runMillis(600);
    ViewRequest.Builder request = createRequest().setRegion("r0");
    assertEquals(4, cluster.readLoad(5, request.setPartial(true)).getStaleSwitchesCount());
    assertEquals(24, cluster.readLoad(5, request.setPartial(false)).getLinksCount());
  }

  @Test
  void countersNeverDecreaseAndAgesCoverTheStatisticsRequest() {
    cluster.setQuorumEverywhere(StateClass.LOAD, 9, 1);
    network.lossProbability = 0.01;
    String token = "";
    long previousBytes = 0;
    for (int index = 0; index < 2000; index++) {
      if (index % 200 == 199) {
        cluster.assignOwner(8, network.chooseControllerId());
        network.runMillis(100);
      }
      LoadView reply =
          cluster.readLoad(
              network.chooseControllerId(),
              createRequest().setSwitch("s8").setPort(1).setSessionToken(token));
      token = reply.getSessionToken();
      long bytes = reply.getLinks(0).getTransmittedBytes();
      assertTrue(bytes >= previousBytes, "read " + index);
      previousBytes = bytes;
      // s8 transmits 10 bytes per microsecond, so its counter is the time of the request. The
      // simulation has advanced by up to 1 ms since the reply.
      assertTrue(
          reply.getAgeMs() + 1.001 >= network.getTrueNanos() / 1e6 - bytes / 1e4, "read " + index);
    }
  }

  @Test
  void sessionStaysMonotonicIfAnOwnerWithAnOlderSampleTakesOverBeforeARetry() {
    cluster.setQuorumEverywhere(StateClass.LOAD, 3, 1);
    network.runMillis(200);
    // Controller 2 misses all load updates, so its first attempt finds no sample.
    network.interceptor =
        (_, receiver, bytes) ->
            receiver.member.id() == 2
                ? ViewMessage.parseFrom(bytes).toBuilder().clearLoadUpdate().build().toByteArray()
                : bytes;
    // s1 moves from controller 1 to 3, whose report arrives during that attempt.
    cluster.silenceSwitch(1);
    network.getNode(3).extraDelayNanos = 150 * SimulatedNetwork.MILLISECOND;
    getObserver(1).onDemoted(1);
    getObserver(3).onPortsRead(1, 2, SimulatedViews.UP_PORTS, network.getNode(3).getNanos());
    network.runMillis(20);
    ViewRequest.Builder request = createRequest().setSwitch("s1").setPort(1);
    var newOwnerRead = cluster.getView(3).readLoad(request.build());
    var oldOwnerRead = cluster.getView(1).readLoad(request.build());
    network.runMillis(1);
    reportTransmittedBytes(3, 100);
    reportTransmittedBytes(1, 100);
    network.runMillis(20);
    reportTransmittedBytes(3, 200);
    network.runMillis(1);
    reportTransmittedBytes(1, 300);
    LoadView older = ViewReplies.toLoadView(cluster.awaitResult(newOwnerRead));
    LoadView first = ViewReplies.toLoadView(cluster.awaitResult(oldOwnerRead));
    assertEquals(200, older.getLinks(0).getTransmittedBytes());
    assertEquals(300, first.getLinks(0).getTransmittedBytes());

    network.getNode(3).extraDelayNanos = 0;
    // s1 answers again once the first attempt has ended.
    network.scheduleEvent(400 * SimulatedNetwork.MILLISECOND, () -> cluster.assignOwner(1, 3));
    LoadView second = cluster.readLoad(2, request.setSessionToken(first.getSessionToken()));
    long bytes = second.getLinks(0).getTransmittedBytes();
    assertTrue(bytes >= 300, "transmitted_bytes decreased from 300 to " + bytes);
  }

  @Test
  void quorumSizesSelectTheReplicasThatAreWrittenAndConsulted() {
    Set<Integer> writtenIds = new TreeSet<>();
    Set<Integer> consultedIds = new TreeSet<>();
    cluster.setQuorumEverywhere(StateClass.LOAD, 5, 2);
    network.runMillis(200);
    network.interceptor =
        (_, receiver, bytes) -> {
          ViewMessage message = ViewMessage.parseFrom(bytes);
          if (message.hasLoadUpdate()) {
            writtenIds.add(receiver.member.id());
          } else if (message.hasLoadRequest()) {
            consultedIds.add(receiver.member.id());
          }
          return bytes;
        };
    assertEquals(2, cluster.readLoad(6, createRequest().setSwitch("s1")).getLinksCount());
    assertEquals(Set.of(2, 3, 4, 5), writtenIds);
    assertEquals(Set.of(4, 5), consultedIds);
  }

  @Test
  void partitionedSideServesTheLoadOfItsOwnSwitches() {
    network.setPartition(id -> id <= 3);
    network.runMillis(1500);
    assertEquals(
        24, cluster.readLoad(1, createRequest().setRegion("r0").setPartial(true)).getLinksCount());
    assertRefused(Reason.STALE_VIEW, () -> cluster.readLoad(1, createRequest().setRegion("r0")));
    assertRefused(Reason.STALE_VIEW, () -> cluster.readLoad(1, createRequest()));
    assertEquals(24, cluster.readLoad(1, createRequest().setPartial(true)).getStaleSwitchesCount());
  }

  @Test
  void unreachableSwitchIsListedByWideReadsAndRefusedAlone() {
    cluster.disconnectSwitch(1);
    network.runMillis(200);
    assertEquals(List.of("s1"), cluster.readLoad(5, createRequest()).getStaleSwitchesList());
    assertRefused(Reason.STALE_VIEW, () -> cluster.readLoad(5, createRequest().setSwitch("s1")));
  }

  @ParameterizedTest
  @CsvSource({"true, 0.01", "false, 1"})
  void delayedStatisticsRequestsDoNotDistortTheRate(boolean hasDurations, double toleranceMbps) {
    cluster.hasPortDurations = hasDurations;
    cluster.delayedRequestPeriod = 5;
    for (int step = 0; step < 100; step++) {
      LoadView reply = cluster.readLoad(1, createRequest().setSwitch("s1"));
      assertEquals(SimulatedViews.MBPS_PER_INDEX, reply.getLinks(0).getLoadMbps(), toleranceMbps);
      network.runMillis(70);
    }
  }

  @Test
  void countersThatOnlyARefreshUpdatesGiveATrueRateAndTheirOwnAge() {
    cluster.hasRefreshedCounters = true;
    for (int step = 0; step < 100; step++) {
      LoadView reply = cluster.readLoad(2, createRequest().setSwitch("s1"));
      LinkLoad link = reply.getLinks(0);
      assertEquals(
          SimulatedViews.MBPS_PER_INDEX, link.getLoadMbps(), SimulatedViews.MBPS_PER_INDEX / 10.0);
      double countersMillis =
          link.getTransmittedBytes() * 8.0 / SimulatedViews.MBPS_PER_INDEX / 1000;
      double trueAgeMillis = network.getTrueNanos() / 1e6 - countersMillis;
      assertTrue(trueAgeMillis <= reply.getAgeMs(), trueAgeMillis + " ms, labelled " + reply);
      network.runMillis(70);
    }
  }

  @Test
  void virtualLinkHasTheRateOfItsReceivingPort() {
    cluster.virtualPorts = new int[] {1};
    LoadView reply = cluster.readLoad(2, createRequest().setSwitch("s1"));
    assertEquals(2, reply.getLinksCount());
    String farSwitch = "";
    for (LinkLoad link : reply.getLinksList()) {
      boolean isVirtual = link.getSourcePort() == 1;
      farSwitch = isVirtual ? link.getTarget() : farSwitch;
      assertEquals(
          isVirtual ? SimulatedViews.RECEIVED_MBPS : SimulatedViews.MBPS_PER_INDEX,
          link.getLoadMbps(),
          0.1);
    }

    cluster.disconnectSwitch(Integer.parseInt(farSwitch.substring(1)));
    network.runMillis(600);
    reply = cluster.readLoad(2, createRequest().setSwitch("s1"));
    assertEquals(List.of(2), reply.getLinksList().stream().map(LinkLoad::getSourcePort).toList());
    assertEquals(List.of(farSwitch), reply.getStaleSwitchesList());
    assertRefused(
        Reason.STALE_VIEW, () -> cluster.readLoad(2, createRequest().setSwitch("s1").setPort(1)));
  }

  @Test
  void countersOfUnknownAgeAreRefused() {
    cluster.hasRefreshedCounters = true;
    cluster.isRefreshRefused = true;
    assertRefused(Reason.STALE_VIEW, () -> cluster.readLoad(2, createRequest().setSwitch("s1")));
  }

  @Test
  void scopeOfMoreThan5000SwitchesIsRefusedWithoutPolling() {
    SimulatedViews large = new SimulatedViews(1, 1, 1, 5001);
    large.network.runMillis(100);
    assertRefused(Reason.INVALID_ARGUMENT, () -> large.readLoad(1, createRequest()));
    assertEquals(0, large.statisticsRequestCount);
  }

  private SwitchObserver getObserver(int controllerId) {
    return cluster.getView(controllerId).getObserver();
  }

  /** Delivers statistics of s1 with {@code bytes} on both ports to {@code controllerId}. */
  private void reportTransmittedBytes(int controllerId, long bytes) {
    long requestNanos = network.getNode(controllerId).getNanos();
    getObserver(controllerId).onPortStatistics(1, createCounters(requestNanos, bytes));
  }

  private static PortCounters createCounters(long requestNanos, long bytes) {
    return new PortCounters(
        requestNanos,
        requestNanos,
        0,
        new int[] {1, 2},
        new long[] {bytes, bytes},
        new long[2],
        new int[0]);
  }
}
