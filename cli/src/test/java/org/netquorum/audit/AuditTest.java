package org.netquorum.audit;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.netquorum.operations.Prerequisites;

/** Runs the independent audit in the audit directory, and its self-test. */
@Tag("audit")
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
    Path outputFile = Files.createTempFile(directory, "output", ".txt");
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
    // Each group has a cluster of its own. The verdicts are those of the union of their histories.
    List<String> checkArguments = new ArrayList<>(List.of("audit/run", "--check"));
    List<Callable<String>> groupRuns = new ArrayList<>();
    for (String group : List.of("faults", "mixed", "notices")) {
      Path historyFile = directory.resolve(group + ".jsonl");
      checkArguments.add(historyFile.toString());
      String command =
          "audit/run --duration 0 --group %s --history %s".formatted(group, historyFile)
              + " --skip kill_owner_and_leader pause_owner_and_leader overload_origin";
      groupRuns.add(() -> runPython(command.split(" ")));
    }
    try (ExecutorService executor =
        Executors.newFixedThreadPool(Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 8))) {
      for (Future<String> groupRun : executor.invokeAll(groupRuns)) {
        assertTrue(groupRun.get().contains("Probes and final state"), groupRun.get());
      }
    }
    String output = runPython(checkArguments.toArray(String[]::new));
    assertTrue(output.contains("Probes and final state"), output);

    assertEquals(
        List.of(),
        output.lines().filter(line -> line.matches("(VIOLATED|no evidence) .*")).toList(),
        output);
  }
}
