package org.netquorum.consensus.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.netquorum.consensus.simulation.SimulatedCluster.listIds;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An even number of members in two halves, each with a process of a member of the other. */
class EvenSplitScenarioTest {
  @ParameterizedTest
  @CsvSource({"2, true", "4, true", "4, false", "6, true", "6, false", "48, true", "48, false"})
  void replacementHostOnEachSideGivesNeitherAQuorum(int memberCount, boolean hasEmptyDisk) {
    Scenario scenario = splitCluster(memberCount);
    for (int id : List.of(1, memberCount)) {
      if (hasEmptyDisk) {
        scenario.cluster.startEmptyClone(id);
      } else {
        scenario.cluster.startClone(id);
      }
    }
    assertNoCommit(scenario, memberCount);
    // Only a minority of the disks may be lost.
    scenario.cluster.removeDuplicate(1, memberCount > 2);
    scenario.cluster.removeDuplicate(memberCount, memberCount > 4);
    scenario.assertRecovers();
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 6, 48})
  void replacementHostAndEmptyDiskGiveNeitherSideAQuorum(int memberCount) {
    Scenario scenario = splitCluster(memberCount);
    scenario.cluster.startEmptyClone(1);
    assertNoCommit(scenario, memberCount);
    scenario.getController(memberCount).crash();
    scenario.cluster.startEmptyClone(memberCount);
    assertNoCommit(scenario, memberCount);
    scenario.cluster.removeDuplicate(1, true);
    scenario.cluster.removeDuplicate(memberCount, memberCount > 4);
    scenario.assertRecovers();
  }

  private static Scenario splitCluster(int memberCount) {
    Scenario scenario = new Scenario(memberCount);
    List<Integer> firstSide = new ArrayList<>(listIds(1, memberCount / 2));
    firstSide.add(scenario.network.getCloneAddress(memberCount));
    scenario.network.partition(firstSide);
    return scenario;
  }

  /** The former leader still leads when the first replacement starts. */
  private static void assertNoCommit(Scenario scenario, int memberCount) {
    long committedIndex = scenario.cluster.getCommittedIndex();
    scenario.runFor(1000);
    scenario.assertNoLeader(listIds(1, memberCount));
    assertEquals(committedIndex, scenario.cluster.getCommittedIndex());
  }
}
