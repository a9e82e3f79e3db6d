package org.netquorum.view;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.netquorum.view.SimulatedNetwork.MILLISECOND;

import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.netquorum.api.TopologyView;
import org.netquorum.api.ViewRequest;
import org.netquorum.model.LinkState;

/** 48 controllers in 8 regions, in simulated time with no processing cost. */
class EventStormTest {
  private static final int MARKER_LINK_COUNT = 48;
  private static final int VISIBILITY_BUDGET_MILLIS = 75;
  private static final int AGE_BUDGET_MILLIS = 300;

  @Test
  void stormOf40000EventsPerSecondMeetsTheVisibilityAgeAndMessageBudgets() {
    SimulatedViews cluster = new SimulatedViews(1, 8, 6, 100);
    SimulatedNetwork network = cluster.network;
    network.runMillis(1000);
    long idleStartCount = network.messageCount;
    network.runMillis(1000);
    long idleMessageCount = network.messageCount - idleStartCount;

    // Each toggle is an event at both ends. Links 0, 100, 200, ... are markers and do not flap.
    network.repeatEvent(
        50_000,
        () ->
            cluster.toggleLink(100 * network.random.nextInt(48) + 1 + network.random.nextInt(99)));
    network.runMillis(200);
    long stormStartCount = network.messageCount;
    Histogram visibleMillis = new Histogram(3);
    Histogram ageMillis = new Histogram(3);
    long[] toggledNanos = new long[MARKER_LINK_COUNT];
    for (int millis = 0; millis < 2000; millis++) {
      for (int marker = 0; marker < MARKER_LINK_COUNT; marker++) {
        int link = 100 * marker;
        if (toggledNanos[marker] == 0 && network.random.nextInt(20) == 0) {
          cluster.toggleLink(link);
          toggledNanos[marker] = network.getTrueNanos();
        } else if (toggledNanos[marker] != 0 && isVisibleEverywhere(cluster, link)) {
          visibleMillis.recordValue((network.getTrueNanos() - toggledNanos[marker]) / MILLISECOND);
          toggledNanos[marker] = 0;
        }
      }
      ageMillis.recordValue((long) cluster.getView(network.chooseControllerId()).getAgeMillis());
      network.runMillis(1);
    }
    long stormMessageRate = (network.messageCount - stormStartCount) / 2;
    TopologyView reply = cluster.readTopology(1, TopologyViewTest.createRequest());

    String figures =
        "visible p99 %d ms, age p99 %d ms, %d messages/s idle, %d in the storm, token of %d characters"
            .formatted(
                visibleMillis.getValueAtPercentile(99),
                ageMillis.getValueAtPercentile(99),
                idleMessageCount,
                stormMessageRate,
                reply.getSessionToken().length());
    System.out.println(figures);
    assertEquals(4800, reply.getLinksCount());
    assertTrue(visibleMillis.getTotalCount() > 1000, figures);
    assertTrue(visibleMillis.getValueAtPercentile(99) <= VISIBILITY_BUDGET_MILLIS, figures);
    assertTrue(ageMillis.getValueAtPercentile(99) < AGE_BUDGET_MILLIS, figures);
    assertTrue(stormMessageRate <= 20_000, figures);
    assertTrue(reply.getSessionToken().length() < 1200, figures);
  }

  @ParameterizedTest
  @CsvSource({"4800, 0", "4800, 100", "480, 10"})
  void sessionThatMovesBetweenControllersReadsTheWholeNetworkDuringAStorm(
      int flappingLinkCount, int oneSidedPercent) {
    SimulatedViews cluster = new SimulatedViews(1, 8, 2, 300);
    SimulatedNetwork network = cluster.network;
    network.runMillis(1000);
    network.repeatEvent(
        50_000,
        () -> {
          int index = network.random.nextInt(flappingLinkCount);
          int link = (index + 1) * (cluster.switchCount / flappingLinkCount) - 1;
          if (index % 100 < oneSidedPercent) {
            cluster.toggleLinkAtSource(2 * link);
          } else {
            cluster.toggleLink(link);
          }
        });
    network.runMillis(500);
    Histogram latencyMillis = new Histogram(3);
    Histogram ageMillis = new Histogram(3);
    ViewRequest.Builder request = TopologyViewTest.createRequest();
    for (int readCount = 0; readCount < 20; readCount++) {
      long startNanos = network.getTrueNanos();
      TopologyView reply = cluster.readTopology(network.chooseControllerId(), request);
      request.setSessionToken(reply.getSessionToken());
      assertEquals(4800, reply.getLinksCount());
      latencyMillis.recordValue((network.getTrueNanos() - startNanos) / MILLISECOND);
      ageMillis.recordValue((long) reply.getAgeMs());
    }
    System.out.printf(
        "%d links, %d%% one-sided: median latency %d ms, maximum age %d ms%n",
        flappingLinkCount,
        oneSidedPercent,
        latencyMillis.getValueAtPercentile(50),
        ageMillis.getMaxValue());
    // A read waits for the events of its token, and then for confirmations that follow them.
    assertTrue(
        latencyMillis.getMaxValue() < VISIBILITY_BUDGET_MILLIS + AGE_BUDGET_MILLIS,
        "latency " + latencyMillis.getMaxValue());
    assertTrue(ageMillis.getMaxValue() < AGE_BUDGET_MILLIS, "age " + ageMillis.getMaxValue());
  }

  /** The reports that end a pause contain outages whose earliest possible time is already stale. */
  @Test
  void pausesOfOwnersDuringAStormRefuseNoRead() {
    SimulatedViews cluster = new SimulatedViews(1, 3, 2, 20);
    SimulatedNetwork network = cluster.network;
    network.runMillis(1000);
    network.repeatEvent(
        MILLISECOND, () -> cluster.toggleLink(network.random.nextInt(cluster.switchCount)));
    ViewRequest.Builder request = TopologyViewTest.createRequest();
    for (int pauseMillis = 600; pauseMillis <= 1600; pauseMillis += 50) {
      network.runMillis(1000);
      network.getNode(1).pause(pauseMillis * MILLISECOND);
      network.runMillis(500);
      TopologyView reply = cluster.readTopology(4, request);
      request.setSessionToken(reply.getSessionToken());
      assertEquals(cluster.switchCount, reply.getLinksCount());
      assertTrue(cluster.isAgeTruthful(reply), "pauseMillis " + pauseMillis);
    }
  }

  @Test
  void flapsOfDampedLinksAddNoMessageWithinARegionAndDelayNoOtherEvent() {
    SimulatedViews cluster = new SimulatedViews(1, 1, 6, 20);
    SimulatedNetwork network = cluster.network;
    network.runMillis(1000);
    long startCount = network.messageCount;
    network.runMillis(1000);
    long idleMessageCount = network.messageCount - startCount;
    network.repeatEvent(MILLISECOND, () -> cluster.toggleLink(1 + network.random.nextInt(100)));
    network.runMillis(3000);

    startCount = network.messageCount;
    network.runMillis(1000);
    assertEquals(
        (double) idleMessageCount,
        (double) (network.messageCount - startCount),
        0.02 * idleMessageCount);
    cluster.toggleLink(0);
    network.runMillis(3);
    assertTrue(isVisibleEverywhere(cluster, 0));
  }

  @Test
  void onlyPortChangesCountAsEvents() {
    SimulatedViews cluster = new SimulatedViews(1, 2, 3, 10);
    cluster.network.runMillis(1000);
    for (int switchIndex = 0; switchIndex < 10; switchIndex++) {
      cluster.assignOwner(switchIndex, 2);
    }
    cluster.silenceSwitch(20);
    cluster.disconnectSwitch(30);
    cluster.network.runMillis(1000);
    assertEquals(0, cluster.getView(6).getPortEventCount());
    cluster.toggleLink(5);
    cluster.network.runMillis(1000);
    assertEquals(2, cluster.getView(6).getPortEventCount());
  }

  private static boolean isVisibleEverywhere(SimulatedViews cluster, int link) {
    return cluster.network.members.stream()
        .allMatch(member ->
            (cluster.getState(member.id(), link) == LinkState.DOWN) != cluster.isUp(link));
  }
}
