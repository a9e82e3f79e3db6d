package org.netquorum.view;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.netquorum.view.SimulatedNetwork.MILLISECOND;

import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.netquorum.api.ViewRequest;
import org.netquorum.model.Member;
import org.netquorum.model.QuorumSize;
import org.netquorum.model.StateClass;
import org.netquorum.view.SimulatedNetwork.Node;
import org.netquorum.view.peer.Peers;
import org.netquorum.view.peer.ViewClock;
import org.netquorum.view.wire.ViewMessage;

/** Compares age labels with the true event times under faults. */
class AgeTruthfulnessTest {
  private static final int SEED_COUNT = Integer.getInteger("view.seeds", 20);

  private int checkedLinkCount;
  private int violationCount;

  @Test
  void noAgeIsTooLowUnderPausesClockStepsLossAndRestarts() {
    runSeeds(_ -> {});
    assertTrue(checkedLinkCount > 10_000 * SEED_COUNT, "checked " + checkedLinkCount);
    assertEquals(0, violationCount);
  }

  @Test
  void checkFailsIfAgesIgnoreTheTimeSinceTheMessageWasSent() {
    runSeeds(cluster ->
        cluster.network.interceptor =
            (_, receiver, bytes) ->
                ViewMessage.parseFrom(bytes).toBuilder()
                    .setEchoNanos(receiver.getNanos())
                    .build()
                    .toByteArray());
    assertTrue(violationCount > 0);
  }

  @Test
  void checkFailsIfAnOwnerVerifiesWithoutItsSwitch() {
    runSeeds(cluster ->
        cluster.network.repeatEvent(
            100 * MILLISECOND,
            () -> {
              for (int index = 0; index < cluster.switchCount; index++) {
                int id = cluster.getHomeId(index);
                long nowNanos = cluster.network.getNode(id).getNanos();
                cluster.getView(id).getObserver().onVerified(index, nowNanos);
              }
            }));
    assertTrue(violationCount > 0);
  }

  /** Random faults rarely expose an excessive credit, since other margins hide it. */
  @Test
  void holdTimeCreditExcludesClockStepsAndRateErrors() {
    SimulatedNetwork network = new SimulatedNetwork(1, 1, 2);
    Node node = network.getNode(1);
    node.clockRate = 1.005;
    Peers peers =
        new Peers(
            node.member, () -> network.members, node, node, new ViewClock(node), network.random);
    network.runMillis(100);
    peers.recordReceipt(2, ViewMessage.getDefaultInstance());
    node.clockOffsetNanos += 1000 * MILLISECOND;
    network.runMillis(100);

    long creditNanos = ViewClock.addDrift(node.getNanos() - peers.getAgeReferenceNanos(2));
    assertTrue(
        creditNanos > 98 * MILLISECOND && creditNanos <= 100 * MILLISECOND,
        "credit " + creditNanos);
  }

  private void runSeeds(Consumer<SimulatedViews> bug) {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      SimulatedViews cluster = new SimulatedViews(seed, 3, 3, 4);
      SimulatedNetwork network = cluster.network;
      bug.accept(cluster);
      network.members.forEach(member ->
          network.getNode(member.id()).clockRate = network.random.nextDouble(0.998, 1.002));
      network.lossProbability = seed % 2 * 0.05;
      network.repeatEvent(
          20 * MILLISECOND, () -> cluster.toggleLink(network.random.nextInt(cluster.switchCount)));
      boolean[] faultPhase = {true};
      network.repeatEvent(
          150 * MILLISECOND,
          () -> {
            if (faultPhase[0]) {
              injectFault(cluster);
            }
          });
      network.repeatEvent(2 * MILLISECOND, () -> checkRead(cluster));
      network.runMillis(15_000);

      faultPhase[0] = false;
      network.lossProbability = 0;
      network.runMillis(1000);
      IntStream.range(0, cluster.switchCount)
          .forEach(index -> cluster.assignOwner(index, cluster.getHomeId(index)));
      network.runMillis(2000);
      for (Member member : network.members) {
        assertEquals(
            cluster.switchCount, cluster.getView(member.id()).getFreshLinkCount(), "seed " + seed);
      }
    }
  }

  static void injectFault(SimulatedViews cluster) {
    SimulatedNetwork network = cluster.network;
    int id = network.chooseControllerId();
    Node node = network.getNode(id);
    int switchIndex = network.random.nextInt(cluster.switchCount);
    long durationNanos = network.random.nextLong(900 * MILLISECOND);
    switch (network.random.nextInt(10)) {
      case 0 -> node.pause(durationNanos);
      case 1 -> node.clockOffsetNanos += network.random.nextBoolean() ? durationNanos : 1L << 42;
      case 2 -> {
        node.extraDelayNanos = durationNanos / 2;
        network.scheduleEvent(durationNanos, () -> node.extraDelayNanos = 0);
      }
      case 3 -> cluster.restartController(id);
      case 4 -> cluster.silenceSwitch(switchIndex);
      case 5 -> cluster.disconnectSwitch(switchIndex);
      case 6 -> {
        network.setPartition(_ -> network.random.nextInt(3) == 0);
        network.scheduleEvent(durationNanos / 2, () -> network.setPartition(_ -> false));
      }
      case 7 ->
          cluster
              .getView(id)
              .setQuorum(
                  StateClass.TOPOLOGY,
                  new QuorumSize(network.chooseControllerId(), network.chooseControllerId()));
      default -> cluster.assignOwner(switchIndex, id);
    }
  }

  /** Reads one switch, so that no older source hides a label that is too low. */
  private void checkRead(SimulatedViews cluster) {
    Random random = cluster.network.random;
    ViewRequest request =
        ViewRequest.newBuilder()
            .setSwitch("s" + random.nextInt(cluster.switchCount))
            .setPartial(random.nextBoolean())
            .build();
    cluster
        .getView(cluster.network.chooseControllerId())
        .readTopology(request)
        .thenApply(ViewReplies::toTopologyView)
        .thenAccept(reply -> {
          checkedLinkCount += reply.getLinksCount();
          if (reply.getAgeMs() > 500 || !cluster.isAgeTruthful(reply)) {
            violationCount++;
          }
        });
  }
}
