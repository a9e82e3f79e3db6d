package org.netquorum.bench;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.netquorum.admission.SequentialAdmission;
import org.netquorum.bench.Operation.Kind;
import org.netquorum.history.NetworkIndex;
import org.netquorum.topologyfile.Shape;
import org.netquorum.topologyfile.TopologyGenerator;
import picocli.CommandLine;

class WorkloadTest {
  private static final NetworkIndex NETWORK =
      new NetworkIndex(TopologyGenerator.generate(300, 3, Shape.CLOS, 1).topology());

  @TempDir Path directory;

  private List<Operation> exportOperations(String... arguments) throws IOException {
    Path file = directory.resolve("trace.jsonl");
    WorkloadOptions options = CommandLine.populateCommand(new WorkloadOptions(), arguments);
    new TraceExporter(NETWORK, options, new SequentialAdmission(NETWORK)::applyWrite)
        .writeTrace(file, true);
    try (TraceFile trace = TraceFile.open(file, NETWORK)) {
      return Stream.generate(trace::pollTimed).takeWhile(Objects::nonNull).toList();
    }
  }

  @Test
  void seedDeterminesTheTrace() throws IOException {
    assertEquals(exportOperations("--seed=5"), exportOperations("--seed=5"));
    assertNotEquals(exportOperations("--seed=5"), exportOperations("--seed=6"));
  }

  @Test
  void sharesAndPrioritiesSurviveATrace() throws IOException {
    List<Operation.Options> options =
        exportOperations(
                "--preload=2000",
                "--duration=0.1",
                "--protected-share=0.1",
                "--bidirectional-share=0.5",
                "--priorities=7=1,0=3")
            .stream()
            .filter(operation -> operation.kind() == Kind.RESERVE)
            .limit(2000)
            .map(Operation::options)
            .toList();
    assertEquals(200, (double) options.stream().filter(Operation.Options::isProtected).count(), 50);
    assertEquals(
        1000, (double) options.stream().filter(Operation.Options::isBidirectional).count(), 90);
    assertEquals(1500, (double) options.stream().filter(each -> each.priority() == 0).count(), 80);
    assertEquals(500, (double) options.stream().filter(each -> each.priority() == 7).count(), 80);
    for (String invalid :
        List.of("--protected-share=1.5", "--priorities=8=1", "--priorities=1=0")) {
      assertThrows(IllegalArgumentException.class, () -> exportOperations(invalid));
    }
  }

  @Test
  void phasesHaveTheirOwnRateAndMix() throws IOException {
    List<Operation> operations =
        exportOperations(
            "--preload=100",
            "--warm-up=0",
            "--phase=duration=2,rate=1000,get=1",
            "--phase=duration=1,rate=4000,owner=1");
    Map<Kind, List<Operation>> byKind =
        operations.stream().collect(Collectors.groupingBy(Operation::kind));
    assertEquals(Set.of(Kind.RESERVE, Kind.GET, Kind.OWNER), byKind.keySet());
    assertTrue(byKind.get(Kind.RESERVE).getLast().atMicros() < 0);
    assertEquals(2000, byKind.get(Kind.GET).size(), 200);
    assertEquals(4000, byKind.get(Kind.OWNER).size(), 300);
    assertTrue(byKind.get(Kind.GET).getLast().atMicros() < 2_000_000);
    assertTrue(byKind.get(Kind.OWNER).getFirst().atMicros() >= 2_000_000);
  }

  @Test
  void defaultWorkloadFillsHotLinksAndKeepsItsReservationCount() throws IOException {
    SequentialAdmission admission = new SequentialAdmission(NETWORK);
    int liveCount = 0;
    int refusalCount = 0;
    for (Operation operation : exportOperations("--duration=30")) {
      if (operation.kind().isWrite() && admission.applyWrite(operation) == null) {
        refusalCount++;
      } else {
        liveCount +=
            operation.kind() == Kind.RESERVE ? 1 : operation.kind() == Kind.RELEASE ? -1 : 0;
      }
    }
    assertEquals(2000, liveCount, 200);
    assertTrue(refusalCount > 100 && refusalCount < 7000, "refusalCount " + refusalCount);
  }

  @Test
  void everyDelayBoundIsFeasible() throws IOException {
    SequentialAdmission admission = new SequentialAdmission(NETWORK);
    for (Operation operation :
        exportOperations(
            "--bandwidth-mbps=0.01", "--duration=1", "--warm-up=0", "--mix=reserve=1")) {
      assertNotNull(admission.applyWrite(operation), operation::toString);
    }
  }

  @Test
  void invalidTraceLineIsReportedWithItsNumberAndField() throws IOException {
    Path file = directory.resolve("trace.jsonl");
    Map<String, String> expectedByLine =
        Map.of(
            "{\"at_ms\": 1, \"op\": \"get\", \"id\": \"r\"}", "at_ms 1 is less than",
            "{\"at_ms\": 3, \"op\": \"resize\", \"id\": \"r\"}", "bandwidth_mbps is missing",
            "{\"at_ms\": 3, \"op\": \"grow\"}", "operation \"grow\"",
            "{\"at_ms\": 3, \"op\": \"switch_down\", \"switch\": \"nowhere\"}",
                "switch \"nowhere\"");
    for (Map.Entry<String, String> entry : expectedByLine.entrySet()) {
      Files.writeString(
          file, "{\"at_ms\": 2, \"op\": \"get\", \"id\": \"r\"}\n\n" + entry.getKey());
      String message =
          assertThrows(IllegalArgumentException.class, () -> TraceFile.open(file, NETWORK))
              .getMessage();
      assertTrue(message.startsWith(file + ":3: " + entry.getValue()), message);
    }
  }
}
