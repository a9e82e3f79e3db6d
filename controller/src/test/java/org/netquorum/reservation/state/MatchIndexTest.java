package org.netquorum.reservation.state;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.netquorum.model.EncodedRecord;
import org.netquorum.model.RecordBuffer;
import org.netquorum.model.TrafficMatch;

/** Compares the index with a scan of all matches. */
class MatchIndexTest {
  private static final int SOURCE = 3;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void indexAgreesWithAScanWhileItGrowsAndShrinks(int seed) {
    Random random = new Random(seed);
    MatchIndex index = new MatchIndex();
    Map<TrafficMatch, Integer> slotsByMatch = new HashMap<>();
    List<TrafficMatch> stored = new ArrayList<>();
    long nestedPairCount = 0;
    for (int step = 0; step < 4000; step++) {
      boolean removes = !stored.isEmpty() && random.nextInt(4) < (step < 2000 ? 1 : 3);
      TrafficMatch match =
          removes ? stored.remove(random.nextInt(stored.size())) : createMatch(random);
      long nestedCount = stored.stream().filter(other -> areNested(match, other)).count();
      if (removes) {
        index.removeRecord(encodeRecord(slotsByMatch.remove(match), match));
        nestedPairCount -= nestedCount;
      } else if (slotsByMatch.putIfAbsent(match, step) == null) {
        assertEquals(nestedCount > 0, index.findNestedPrefix(SOURCE, match) >= 0);
        index.addRecord(encodeRecord(step, match));
        stored.add(match);
        nestedPairCount += nestedCount;
      }
      index = step % 500 == 0 ? index.copy() : index;
      TrafficMatch query = createMatch(random);
      Set<Integer> foundSlots = new TreeSet<>();
      index.findOverlap(SOURCE, query, slot -> !foundSlots.add(slot));
      assertEquals(
          stored.stream()
              .filter(other -> haveOverlap(query, other))
              .map(slotsByMatch::get)
              .collect(Collectors.toSet()),
          foundSlots);
      assertEquals(nestedPairCount, index.copyNestedPairCounts().get(SOURCE));
    }
  }

  private static TrafficMatch createMatch(Random random) {
    int sourceLength = random.nextInt(3) == 0 ? 0 : random.nextInt(33);
    int destinationLength = random.nextInt(33);
    return new TrafficMatch(
        -random.nextInt(4) << 8,
        random.nextInt(4),
        truncateAddress(random.nextInt() & 0xc1010107, sourceLength),
        sourceLength,
        truncateAddress(random.nextInt() & 0xc1010107, destinationLength),
        destinationLength,
        0);
  }

  private static int truncateAddress(int address, int length) {
    return length == 0 ? 0 : address >>> (32 - length) << (32 - length);
  }

  private static boolean haveOverlap(TrafficMatch first, TrafficMatch second) {
    int sourceLength = Math.min(first.sourcePrefixLength(), second.sourcePrefixLength());
    int destinationLength =
        Math.min(first.destinationPrefixLength(), second.destinationPrefixLength());
    return (first.inPort() == 0 || second.inPort() == 0 || first.inPort() == second.inPort())
        && (first.vlan() == 0 || second.vlan() == 0 || first.vlan() == second.vlan())
        && truncateAddress(first.sourceAddress() ^ second.sourceAddress(), sourceLength) == 0
        && truncateAddress(
                first.destinationAddress() ^ second.destinationAddress(), destinationLength)
            == 0;
  }

  private static boolean areNested(TrafficMatch first, TrafficMatch second) {
    return haveOverlap(first, second)
        && (first.sourcePrefixLength() != second.sourcePrefixLength()
            || first.destinationPrefixLength() != second.destinationPrefixLength());
  }

  private static EncodedRecord encodeRecord(int slot, TrafficMatch match) {
    RecordBuffer record = new RecordBuffer();
    record.startRecord(slot, 1, SOURCE, 0, 0, 0);
    record.appendMatch(match.toFields());
    return record;
  }
}
