package org.netquorum.consensus.simulation;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.netquorum.consensus.simulation.SimulatedCluster.listIds;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** At a random step of a change, a minority of both memberships is lost for good. */
class LossDuringChangeScenarioTest {
  @Test
  void survivorsKeepCommitting() {
    for (int seed = 0; seed < 200; seed++) {
      int currentSeed = seed;
      assertDoesNotThrow(() -> runSeed(currentSeed), "seed " + seed);
    }
  }

  private static void runSeed(long seed) {
    var random = new SplittableRandom(seed);
    int memberCount = random.nextInt(3, 8);
    var settings =
        ClusterSettings.create(memberCount)
            .withSpares(2)
            .withMaxDetectionMillis(random.nextInt(600));
    Scenario scenario = new Scenario(settings, seed);
    List<Integer> oldIds = listIds(1, memberCount);
    List<Integer> newIds = new ArrayList<>(listIds(1, memberCount + random.nextInt(3)));
    if (newIds.equals(oldIds)) {
      int removedId = random.nextBoolean() ? 1 : 1 + random.nextInt(memberCount);
      newIds.removeIf(id -> id == removedId);
    }
    if (random.nextBoolean()) {
      // This member misses the whole change.
      scenario.network.partition(List.of(memberCount));
    }
    var _ = scenario.getAdministration(1).changeMembers(settings.createMembers(newIds));
    AtomicInteger eventCount = new AtomicInteger(random.nextInt(1, 100 * memberCount));
    scenario.cluster.getEvents().runUntil(2000, () -> eventCount.decrementAndGet() <= 0);

    List<Integer> ids = new ArrayList<>(listIds(1, memberCount + 2));
    Collections.shuffle(ids.subList(random.nextInt(2), ids.size()), random);
    List<Integer> lostIds = new ArrayList<>();
    for (int id : ids) {
      lostIds.add(id);
      if (isMinority(lostIds, oldIds) && isMinority(lostIds, newIds)) {
        scenario.getController(id).crash();
      } else {
        lostIds.removeLast();
        if (random.nextInt(4) == 0) {
          scenario.restartControllers(List.of(id), SimulatedController::killProcess);
        }
      }
    }
    scenario.network.heal();
    ids.removeIf(id -> lostIds.contains(id) || !oldIds.contains(id) || !newIds.contains(id));
    for (int attempt = 0; attempt < 20; attempt++) {
      var writes = ids.stream().map(scenario::startWrite).toList();
      scenario.runFor(500);
      if (writes.stream().allMatch(write -> write.state() == Future.State.SUCCESS)) {
        return;
      }
    }
    throw new AssertionError(
        "no commit from %s to %s without %s".formatted(oldIds, newIds, lostIds));
  }

  private static boolean isMinority(List<Integer> ids, List<Integer> memberIds) {
    return 2 * ids.stream().filter(memberIds::contains).count() < memberIds.size();
  }
}
