package org.netquorum.quorum;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.netquorum.model.QuorumSize;

/** Compares the arithmetic with an enumeration of member sets, which are bit masks here. */
class QuorumRulesTest {
  @Test
  void sizeIsSafeExactlyIfWritesIntersectReadsAndEachOther() {
    for (int memberCount = 1; memberCount <= 7; memberCount++) {
      for (int write = 0; write <= memberCount + 1; write++) {
        for (int read = 0; read <= memberCount + 1; read++) {
          boolean expected =
              alwaysIntersect(memberCount, write, read)
                  && alwaysIntersect(memberCount, write, write);
          var violation = QuorumRules.findViolation(memberCount, new QuorumSize(write, read));
          assertEquals(expected, violation.isEmpty(), memberCount + ", " + write + ", " + read);
        }
      }
    }
  }

  @Test
  void quorumIsAConfirmedMajorityOrSharesAnIntactMemberWithEveryMajority() {
    for (int memberCount = 1; memberCount <= 7; memberCount++) {
      for (int present = 0; present <= memberCount; present++) {
        for (int confirmed = 0; confirmed <= present; confirmed++) {
          for (int tolerated = 0; 2 * tolerated <= memberCount; tolerated++) {
            int singleProcessCount = Math.max(0, present - Math.min(tolerated, 1));
            boolean expected =
                alwaysIntersect(memberCount, confirmed, confirmed)
                    || ((present == memberCount
                            || alwaysIntersect(memberCount, singleProcessCount, singleProcessCount))
                        && alwaysIntersect(
                            memberCount, Math.max(0, present - tolerated), memberCount / 2 + 1));
            assertEquals(
                expected, QuorumRules.isQuorum(memberCount, present, confirmed, 0, tolerated));
          }
        }
      }
    }
  }

  @Test
  void emptyDisksNeverCompleteAMajority() {
    for (int memberCount = 2; memberCount <= 48; memberCount++) {
      int half = memberCount / 2;
      for (int damaged = 1; half + damaged <= memberCount; damaged++) {
        for (int tolerated = 0; tolerated <= half; tolerated++) {
          assertFalse(QuorumRules.isQuorum(memberCount, half + damaged, half, damaged, tolerated));
        }
      }
    }
  }

  @Test
  void fullRestartNeedsAllMembersUnlessDisksAreTrusted() {
    assertFalse(QuorumRules.isQuorum(48, 47, 0, 0, QuorumRules.ANY_MINORITY));
    assertFalse(QuorumRules.isQuorum(48, 46, 0, 0, 23));
    assertTrue(QuorumRules.isQuorum(48, 47, 0, 22, 23));
    assertTrue(QuorumRules.isQuorum(48, 48, 0, 23, QuorumRules.ANY_MINORITY));
    assertFalse(QuorumRules.isQuorum(48, 48, 0, 24, QuorumRules.ANY_MINORITY));
    assertFalse(QuorumRules.isQuorum(48, 25, 0, 2, 0));
    assertTrue(QuorumRules.isQuorum(48, 25, 0, 2, QuorumRules.TRUST_ALL_DISKS));
  }

  @Test
  void reachedValueEqualsALinearSearchOverBothGroups() {
    Random random = new Random(1);
    for (int trial = 0; trial < 5000; trial++) {
      long[] values = random.longs(10, 0, 8).toArray();
      int[] ids = random.ints(random.nextInt(1, 10), 0, 10).distinct().toArray();
      int[] outgoingIds = random.ints(random.nextInt(5), 0, 10).distinct().toArray();
      long expected = 8;
      while (!hasMajority(ids, values, expected)
          || (outgoingIds.length > 0 && !hasMajority(outgoingIds, values, expected))) {
        expected--;
      }
      VoterSet voters = new VoterSet(ids, outgoingIds);
      assertEquals(expected, voters.getReachedValue(id -> values[id], QuorumRules::getMajority));
      assertEquals(
          expected >= 4,
          voters.isQuorum(
              id -> values[id] >= 4 ? Participation.CONFIRMED : Participation.ABSENT, 0));
    }
  }

  private static boolean hasMajority(int[] ids, long[] values, long threshold) {
    return 2 * Arrays.stream(ids).filter(id -> values[id] >= threshold).count() > ids.length;
  }

  private static boolean alwaysIntersect(int memberCount, int firstSize, int secondSize) {
    return Math.max(firstSize, secondSize) <= memberCount
        && listSets(memberCount, firstSize)
            .allMatch(
                first -> listSets(memberCount, secondSize).allMatch(set -> (set & first) != 0));
  }

  private static IntStream listSets(int memberCount, int size) {
    return IntStream.range(0, 1 << memberCount).filter(set -> Integer.bitCount(set) == size);
  }
}
