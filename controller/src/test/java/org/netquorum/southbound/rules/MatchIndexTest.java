package org.netquorum.southbound.rules;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.netquorum.southbound.openflow.FlowMatch;

class MatchIndexTest {
  private long matchReadCount;
  private final MatchIndex<FlowMatch> index =
      new MatchIndex<>(match -> {
        matchReadCount++;
        return match;
      });

  private static FlowMatch drawMatch(RandomGenerator random) {
    int sourceLength = 3 * random.nextInt(2);
    int destinationLength = 2 * random.nextInt(3);
    return new FlowMatch(
        random.nextInt(3),
        0,
        random.nextInt(4),
        (int) (random.nextLong(1 << sourceLength) << (32 - sourceLength)),
        sourceLength,
        (int) (random.nextLong(1 << destinationLength) << (32 - destinationLength)),
        destinationLength);
  }

  @Test
  void queriesAgreeWithAScanWhileMatchesAreAddedAndRemoved() {
    RandomGenerator random = new SplittableRandom(1);
    Set<FlowMatch> matches = new HashSet<>();
    for (int step = 0; step < 6000; step++) {
      FlowMatch changed = drawMatch(random);
      boolean isContained = random.nextInt(3) != 0 ? step < 3000 : step >= 4500;
      index.setContained(changed, isContained);
      if (isContained) {
        matches.add(changed);
      } else {
        matches.remove(changed);
      }
      FlowMatch query = drawMatch(random);
      var expected =
          matches.stream()
              .filter(match -> match.overlaps(query) && match.getPriority() != query.getPriority())
              .collect(
                  Collectors.partitioningBy(
                      match -> match.getPriority() > query.getPriority(), Collectors.toSet()));
      assertEquals(expected.get(true), index.findNarrower(query).collect(Collectors.toSet()));
      List<FlowMatch> wider = index.findWider(query).toList();
      assertEquals(expected.get(false), Set.copyOf(wider));
      List<Integer> priorities = wider.stream().map(FlowMatch::getPriority).toList();
      assertEquals(priorities.stream().sorted().toList().reversed(), priorities);
    }
  }

  @Test
  void queryReadsABoundedNumberOfMatches() {
    int matchCount = 4000;
    for (int address = 0; address < matchCount; address++) {
      index.setContained(new FlowMatch(0, 0, 7, 0, 0, address, 32), true);
    }
    for (int address = 0; address < matchCount; address++) {
      assertEquals(
          List.of(new FlowMatch(0, 0, 7, 0, 0, address, 32)),
          index.findNarrower(new FlowMatch(0, 0, 0, 0, 0, address, 32)).toList());
    }
    assertTrue(matchReadCount <= 4L * matchCount, "matchReadCount is " + matchReadCount);
    matchReadCount = 0;
    for (int address = 0; address < matchCount; address++) {
      assertEquals(
          List.of(new FlowMatch(0, 0, 7, 0, 0, address, 32)),
          index.findWider(new FlowMatch(1, 0, 7, 0, 0, address, 32)).toList());
    }
    assertTrue(matchReadCount <= 4L * matchCount, "matchReadCount is " + matchReadCount);
  }
}
