package org.netquorum.view;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.netquorum.view.SimulatedNetwork.MILLISECOND;

import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.netquorum.api.ApiException;
import org.netquorum.api.LinkStatus;
import org.netquorum.api.Reason;
import org.netquorum.api.TopologyView;
import org.netquorum.api.ViewRequest;
import org.netquorum.inventory.Inventory;
import org.netquorum.reservation.state.InventoryChanges;
import org.netquorum.reservation.wire.InventoryChange;
import org.netquorum.view.topology.TopologySnapshot;

/**
 * Sessions move between controllers while links fail briefly, owners are replaced behind partitions
 * and the inventory changes. Each reply is compared with the true history.
 */
class SessionSimulationTest {
  private static final int SEED_COUNT = Integer.getInteger("view.seeds", 20);
  private static final int REMOVABLE_LINK = 0;

  private enum Violation {
    AGE_TOO_LOW,
    SESSION_REGRESSION,
    UNREACHABLE_FROM_REPLACED_OWNER,
    INVENTORY_AGE_TOO_LOW,
    WRONG_NOT_FOUND
  }

  private final Map<Violation, Set<Integer>> seedsByViolation = new EnumMap<>(Violation.class);
  private final Map<LinkStatus.State, Integer> countsByState =
      new EnumMap<>(LinkStatus.State.class);
  private int notFoundCount;

  @Test
  void everySessionFollowsTheTrueHistory() {
    runSeeds(SEED_COUNT, _ -> {});
    assertEquals(Map.of(), seedsByViolation);
    assertEquals(3, countsByState.size());
    countsByState.forEach(
        (state, count) -> assertTrue(count > 100 * SEED_COUNT, state + " " + count));
    assertTrue(notFoundCount > 10 * SEED_COUNT, "NOT_FOUND " + notFoundCount);
  }

  /** In this seed, an outage that one end detects is followed by another 200 ms later. */
  @Test
  void consecutiveOutagesOfOneLinkAreEachReadOnce() {
    new Run(1134).runScenario();
    assertEquals(Map.of(), seedsByViolation);
  }

  @Test
  void checkFailsWithoutTokens() {
    runSeeds(2, run -> run.sendsTokens = false);
    assertEquals(Set.of(Violation.SESSION_REGRESSION), seedsByViolation.keySet());
  }

  @Test
  void checkFailsIfAMinorityTreatsItsStateAsCurrent() {
    runSeeds(8, run -> run.cluster.verifiesWithoutQuorum = true);
    assertEquals(
        Set.of(
            Violation.UNREACHABLE_FROM_REPLACED_OWNER,
            Violation.INVENTORY_AGE_TOO_LOW,
            Violation.WRONG_NOT_FOUND),
        seedsByViolation.keySet());
  }

  private void runSeeds(int seedCount, Consumer<Run> bug) {
    for (int seed = 0; seed < seedCount; seed++) {
      Run run = new Run(seed);
      bug.accept(run);
      run.runScenario();
    }
  }

  private final class Run {
    final int seed;
    final SimulatedViews cluster;
    final SimulatedNetwork network;
    final Random random;
    final Inventory completeInventory;
    final Map<Long, Long> replacedNanosByRevision = new HashMap<>();
    boolean sendsTokens = true;

    /** The last time at which the committed inventory lacked {@link #REMOVABLE_LINK}. */
    long linkAbsentNanos = -1;

    Run(int seed) {
      this.seed = seed;
      cluster = new SimulatedViews(seed, 3, 2, 2);
      network = cluster.network;
      random = network.random;
      completeInventory = cluster.inventories[1];
      cluster.committedInventory = completeInventory;
    }

    void runScenario() {
      network.lossProbability = seed % 2 * 0.05;
      for (int link = 0; link < cluster.switchCount; link++) {
        scheduleOutage(link);
        for (int count = 0; count < 2; count++) {
          new Session(this, link).sendRead();
        }
      }
      network.repeatEvent(400 * MILLISECOND, () -> AgeTruthfulnessTest.injectFault(cluster));
      network.repeatEvent(1300 * MILLISECOND, this::changeInventory);
      network.repeatEvent(4000 * MILLISECOND, this::isolateController);
      network.runMillis(15_000);
    }

    void scheduleOutage(int link) {
      int directedLink = 2 * link + random.nextInt(2);
      Runnable toggle =
          random.nextInt(4) == 0
              ? () -> cluster.toggleLinkAtSource(directedLink)
              : () -> cluster.toggleLink(link);
      long startNanos = random.nextLong(1500 * MILLISECOND);
      network.scheduleEvent(startNanos, toggle);
      network.scheduleEvent(
          startNanos + 1 + random.nextLong((random.nextBoolean() ? 30 : 400) * MILLISECOND),
          () -> {
            toggle.run();
            scheduleOutage(link);
          });
    }

    void changeInventory() {
      Inventory previous = cluster.committedInventory;
      boolean wasRemoved = previous.isLinkRemoved(2 * REMOVABLE_LINK);
      InventoryChange change =
          wasRemoved
              ? InventoryChanges.computeChange(previous, completeInventory)
              : InventoryChange.newBuilder().addRemovedLinks(REMOVABLE_LINK).build();
      cluster.committedInventory =
          InventoryChanges.applyChange(
              previous, change, previous.getRevision() + 1, previous.getLogIndex() + 1);
      replacedNanosByRevision.put(previous.getRevision(), network.getTrueNanos());
      linkAbsentNanos = wasRemoved ? network.getTrueNanos() : Long.MAX_VALUE;
    }

    void isolateController() {
      int isolatedId = network.chooseControllerId();
      network.setPartition(id -> id == isolatedId);
      for (int index = 0; index < cluster.switchCount; index++) {
        if (cluster.getHomeId(index) == isolatedId) {
          cluster.replaceOwner(index, isolatedId % network.members.size() + 1);
        }
      }
      network.scheduleEvent(
          1500 * MILLISECOND,
          () -> {
            network.setPartition(_ -> false);
            for (int index = 0; index < cluster.switchCount; index++) {
              cluster.assignOwner(index, cluster.getHomeId(index));
            }
          });
    }

    void checkCondition(boolean condition, Violation violation) {
      if (!condition) {
        seedsByViolation.computeIfAbsent(violation, _ -> new TreeSet<>()).add(seed);
      }
    }
  }

  /** Reads one link repeatedly, with the token of the previous reply. */
  private final class Session {
    final Run run;
    final int link;
    int controllerId = 1;
    String token = "";
    int version;

    Session(Run run, int link) {
      this.run = run;
      this.link = link;
    }

    void sendRead() {
      if (run.random.nextInt(8) == 0) {
        controllerId = run.network.chooseControllerId();
      }
      ViewRequest request =
          ViewRequest.newBuilder()
              .setSwitch("s" + link)
              .setPort(1)
              .setPartial(run.random.nextInt(4) > 0)
              .setSessionToken(run.sendsTokens ? token : "")
              .build();
      long startNanos = run.network.getTrueNanos();
      var result = run.cluster.getView(controllerId).readTopology(request);
      // A controller that restarts never answers.
      run.network.scheduleEvent(2500 * MILLISECOND, () -> result.cancel(false));
      result
          .thenAccept(this::checkReply)
          .whenComplete((_, failure) -> {
            if (failure != null
                && ApiException.fromThrowable(failure).getReason() == Reason.NOT_FOUND) {
              notFoundCount++;
              run.checkCondition(
                  link == REMOVABLE_LINK && run.linkAbsentNanos >= startNanos,
                  Violation.WRONG_NOT_FOUND);
            }
            run.network.scheduleEvent(run.random.nextLong(8 * MILLISECOND), this::sendRead);
          });
    }

    void checkReply(TopologySnapshot snapshot) {
      TopologyView reply = ViewReplies.toTopologyView(snapshot);
      token = reply.getSessionToken();
      long nowNanos = run.network.getTrueNanos();
      long replacedNanos =
          run.replacedNanosByRevision.getOrDefault(snapshot.getInventory().getRevision(), nowNanos);
      run.checkCondition(
          nowNanos - replacedNanos <= reply.getInventoryAgeMs() * 1e6,
          Violation.INVENTORY_AGE_TOO_LOW);
      for (LinkStatus status : reply.getLinksList()) {
        countsByState.merge(status.getState(), 1, Integer::sum);
        if (status.getState() == LinkStatus.State.UNREACHABLE) {
          run.checkCondition(
              run.cluster.isAgeTruthful(reply), Violation.UNREACHABLE_FROM_REPLACED_OWNER);
        } else {
          run.checkCondition(run.cluster.isAgeTruthful(reply), Violation.AGE_TOO_LOW);
          boolean up = status.getState() == LinkStatus.State.UP;
          int nextVersion = run.cluster.findVersion(link, up, version, reply.getAgeMs());
          run.checkCondition(nextVersion >= 0, Violation.SESSION_REGRESSION);
          version = Math.max(version, nextVersion);
        }
      }
    }
  }
}
