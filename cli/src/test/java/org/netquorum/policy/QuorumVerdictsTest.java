package org.netquorum.policy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** Runs the self-test of the verdicts of benchmarks/adaptive-quorums. */
class QuorumVerdictsTest {
  @Test
  void everyConditionRejectsABadRun() throws Exception {
    Path script =
        Path.of(System.getProperty("netquorum.home"), "benchmarks/test_quorum_verdicts.py");
    Process process =
        new ProcessBuilder("python3", script.toString()).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertEquals(0, process.waitFor(), output);
  }
}
