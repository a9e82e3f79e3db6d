package org.netquorum.view;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.netquorum.view.SimulatedNetwork.MILLISECOND;
import static org.netquorum.view.TopologyViewTest.assertRefused;
import static org.netquorum.view.TopologyViewTest.createRequest;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.netquorum.api.LinkStatus;
import org.netquorum.api.Reason;
import org.netquorum.api.TopologyView;
import org.netquorum.api.ViewRequest;
import org.netquorum.model.LinkState;
import org.netquorum.model.QuorumSize;
import org.netquorum.model.StateClass;
import org.netquorum.view.topology.TopologySnapshot;

/** Many reads of 18,000 links whose waits end together must not occupy one task of the thread. */
class WideReadTest {
  private static final int READ_COUNT = 500;

  /** 2^20 links, rounded up to whole reads. */
  private static final int MAX_READS_PER_TICK = 59;

  private final SimulatedViews cluster = new SimulatedViews(1, 3, 3, 2000);
  private final SimulatedNetwork network = cluster.network;
  private final List<CompletableFuture<Double>> ages = new ArrayList<>();
  private final Map<Long, Integer> completionCountsByTime = new HashMap<>();

  @BeforeEach
  void waitForFreshViews() {
    network.runMillis(1000);
  }

  @Test
  void readsThatWaitedForAPausedOwnerAreSpreadAndDelayNoNarrowRead() {
    network.getNode(1).pause(1000 * MILLISECOND);
    network.runMillis(600);
    startReads();
    cluster.awaitResult(ages.getFirst());
    long startNanos = network.getTrueNanos();
    assertEquals(2, cluster.readTopology(4, createRequest().setSwitch("s9000")).getLinksCount());
    assertEquals(MILLISECOND, network.getTrueNanos() - startNanos);
    ages.forEach(age -> assertTrue(cluster.awaitResult(age) < 475));
    assertCompletionsAreSpread();
  }

  @Test
  void readsThatTimeOutTogetherAreSpread() {
    cluster.silenceSwitch(1);
    network.runMillis(600);
    startReads();
    ages.forEach(age -> assertRefused(Reason.STALE_VIEW, () -> cluster.awaitResult(age)));
    assertCompletionsAreSpread();
  }

  @Test
  void readsThatShareAQuorumRoundAreSpread() {
    cluster.getView(4).setQuorum(StateClass.TOPOLOGY, new QuorumSize(1, 9));
    startReads();
    ages.forEach(age -> assertTrue(cluster.awaitResult(age) < 400));
    assertCompletionsAreSpread();
  }

  @Test
  void sessionStaysMonotonicIfASlowerOwnerTakesOverWhileTheReadIsDeferred() {
    cluster.getView(1).getObserver().onDemoted(1);
    cluster.getView(1).getObserver().onDemoted(2);
    long portsReadNanos = network.getNode(4).getNanos();
    cluster.toggleLink(1);
    network.runMillis(55);
    assertEquals(LinkState.DOWN, cluster.getState(4, 1));
    TopologyView first = cluster.readTopology(1, createRequest().setSwitch("s1").setPort(1));
    assertEquals(LinkStatus.State.DOWN, first.getLinks(0).getState());

    startReads();
    ViewRequest request = createRequest().setSessionToken(first.getSessionToken()).build();
    var second = cluster.getView(4).readTopology(request);
    network.runMillis(5);
    for (int index : new int[] {1, 2}) {
      cluster
          .getView(4)
          .getObserver()
          .onPortsRead(index, 2, SimulatedViews.UP_PORTS, portsReadNanos);
    }
    network.runMillis(5);
    assertEquals(LinkState.UP, cluster.getState(4, 1));
    assertRefused(Reason.STALE_VIEW, () -> cluster.awaitResult(second).checkAgeMillis());
  }

  private void startReads() {
    for (int count = 0; count < READ_COUNT; count++) {
      ages.add(
          cluster
              .getView(4)
              .readTopology(createRequest().build())
              .whenComplete(
                  (_, _) -> completionCountsByTime.merge(network.getTrueNanos(), 1, Integer::sum))
              .thenApply(TopologySnapshot::checkAgeMillis));
    }
  }

  private void assertCompletionsAreSpread() {
    assertTrue(
        Collections.max(completionCountsByTime.values()) <= MAX_READS_PER_TICK,
        completionCountsByTime::toString);
  }
}
