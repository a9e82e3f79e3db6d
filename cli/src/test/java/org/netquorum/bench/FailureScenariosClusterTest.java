package org.netquorum.bench;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@code benchmarks/failure-scenario} at a size that fits two cores. */
@Tag("timed")
class FailureScenariosClusterTest {
  @Test
  void promisesHoldThroughStormPartitionFailoverAndAttrition(@TempDir Path directory)
      throws Exception {
    Path log = directory.resolve("output.log");
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("netquorum.home"), "benchmarks", "failure-scenario")
                    .toString(),
                "storm",
                "partition",
                "failover",
                "attrition",
                "--directory=" + directory.resolve("run"),
                "--controllers=6",
                "--switches=90",
                "--rate=50",
                "--warm-up=5")
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    int exitCode = process.waitFor();
    assertEquals(0, exitCode, Files.readString(log));
  }
}
