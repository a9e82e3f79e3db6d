package org.netquorum.local;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Keeps the followers of a large network off some processors. Otherwise their many threads delay
 * the echo replies of the emulators, which real switches send from processors of their own
 * (journal/one-machine-throughput.md). The leader may use them, since a saturated machine gives it
 * no more time than a follower (journal/overloaded-leader.md).
 */
final class ControllerAffinity {
  private static final String MASK_FIELD = "Cpus_allowed:";
  private static final String LEADER_MASK_VARIABLE = "NETQUORUM_LEADER_CPU_MASK";

  private final String followerMask;
  private final String leaderMask;
  private String currentMask;

  /** Call it in a process that has the prefix of {@link #createCommandPrefix}. */
  ControllerAffinity() throws IOException {
    followerMask = readMask().toString(16);
    leaderMask = System.getenv().getOrDefault(LEADER_MASK_VARIABLE, followerMask);
    currentMask = followerMask;
  }

  /** Returns the words that precede a controller's command. */
  static List<String> createCommandPrefix(int emulatorCount) throws IOException {
    BigInteger fullMask = readMask();
    BigInteger mask = fullMask;
    int reservedCount = Math.min(mask.bitCount() / 4, 2 * emulatorCount / 3);
    for (int count = 0; count < reservedCount; count++) {
      mask = mask.clearBit(mask.getLowestSetBit());
    }
    return List.of(
        "env", LEADER_MASK_VARIABLE + "=" + fullMask.toString(16), "taskset", mask.toString(16));
  }

  /** Moves all threads of this process if its role has changed. */
  void updateRole(boolean isLeader) throws IOException {
    String mask = isLeader ? leaderMask : followerMask;
    if (!mask.equals(currentMask)) {
      currentMask = mask;
      new ProcessBuilder(
              "taskset", "--all-tasks", "--pid", mask, Long.toString(ProcessHandle.current().pid()))
          .redirectOutput(ProcessBuilder.Redirect.DISCARD)
          .start();
    }
  }

  private static BigInteger readMask() throws IOException {
    String line =
        Files.readAllLines(Path.of("/proc/self/status")).stream()
            .filter(field -> field.startsWith(MASK_FIELD))
            .findFirst()
            .orElseThrow();
    return new BigInteger(line.substring(MASK_FIELD.length()).strip().replace(",", ""), 16);
  }
}
