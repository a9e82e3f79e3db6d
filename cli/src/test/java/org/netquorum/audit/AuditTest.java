package org.netquorum.audit;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.netquorum.operations.Prerequisites;

/** Runs the independent audit in the audit directory, and its self-test. */
@Tag("cluster")
class AuditTest {
  private static final Path HOME = Path.of(System.getProperty("netquorum.home"));

  /** On few cores, the starts of the controllers take most of the time. */
  private static final int TIMEOUT_SECONDS =
      Runtime.getRuntime().availableProcessors() < 4 ? 3000 : 1500;

  @TempDir Path directory;

  private String runPython(String... arguments) throws Exception {
    Prerequisites.requirePythonGrpc();
    List<String> command = new ArrayList<>(List.of(Prerequisites.PYTHON));
    command.addAll(List.of(arguments));
    Path outputFile = directory.resolve("output.txt");
    Process process =
        new ProcessBuilder(command)
            .directory(HOME.toFile())
            .redirectErrorStream(true)
            .redirectOutput(outputFile.toFile())
            .start();
    try {
      boolean hasExited = process.waitFor(TIMEOUT_SECONDS, TimeUnit.SECONDS);
      String output = Files.readString(outputFile);
      assertTrue(hasExited, "no exit within " + TIMEOUT_SECONDS + " s:\n" + output);
      return output;
    } finally {
      // After a timeout, SIGTERM makes the audit stop its cluster.
      process.destroy();
    }
  }

  @Test
  void everyCheckRejectsACorruptedHistory() throws Exception {
    String output = runPython("audit/test_checks.py");
    assertTrue(output.endsWith("\nOK\n"), output);
  }

  @Test
  void everyPromiseHoldsThroughOneRoundOfFaults() throws Exception {
    String output =
        runPython(
            ("audit/run --duration 0 --group faults mixed notices"
                    + " --skip kill_owner_and_leader pause_owner_and_leader overload_origin")
                .split(" "));
    assertTrue(output.contains("Probes and final state"), output);

    assertEquals(
        List.of(),
        output.lines().filter(line -> line.matches("(VIOLATED|no evidence) .*")).toList(),
        output);
  }
}
