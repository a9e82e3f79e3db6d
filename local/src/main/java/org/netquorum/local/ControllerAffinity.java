package org.netquorum.local;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Keeps the controllers of a large network off some processors. Otherwise their many threads delay
 * the echo replies of the emulators, which real switches send from processors of their own
 * (journal/one-machine-throughput.md).
 */
final class ControllerAffinity {
  private static final String MASK_FIELD = "Cpus_allowed:";

  private ControllerAffinity() {}

  /** Returns the words that precede a controller's command. */
  static List<String> createCommandPrefix(int emulatorCount) throws IOException {
    String line =
        Files.readAllLines(Path.of("/proc/self/status")).stream()
            .filter(field -> field.startsWith(MASK_FIELD))
            .findFirst()
            .orElseThrow();
    BigInteger mask =
        new BigInteger(line.substring(MASK_FIELD.length()).strip().replace(",", ""), 16);
    int reservedCount = Math.min(mask.bitCount() / 4, 2 * emulatorCount / 3);
    for (int count = 0; count < reservedCount; count++) {
      mask = mask.clearBit(mask.getLowestSetBit());
    }
    return List.of("taskset", mask.toString(16));
  }
}
