package org.netquorum.bench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.netquorum.operations.Prerequisites;

/** Runs the tests of {@code benchmarks/reference-cluster}. */
class ReferenceBenchmarkTest {
  @Test
  void unitTestsPass() throws Exception {
    runPythonTests("PlanTest", "ReportTest", "CoordinationTest");
  }

  @Test
  @Tag("cluster")
  void promisesHoldThroughEveryFaultOnThreeHosts() throws Exception {
    Prerequisites.requireRoot("ip", "nft", "python3");
    runPythonTests("ClusterTest");
  }

  private static void runPythonTests(String... classNames) throws Exception {
    Path script = Path.of(System.getProperty("netquorum.home"), "benchmarks/test_reference.py");
    ProcessBuilder builder = new ProcessBuilder("python3", script.toString());
    builder.command().addAll(List.of(classNames));
    Process process = builder.redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertEquals(0, process.waitFor(), output);
  }
}
