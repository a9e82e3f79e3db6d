package org.netquorum.bench;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.netquorum.emulator.ClusterFile.ControllerEntry;

class FaultScheduleTest {
  private static final List<ControllerEntry> CONTROLLERS =
      IntStream.range(0, 9)
          .mapToObj(index ->
              new ControllerEntry(
                  "c" + index,
                  "region" + index / 3,
                  "http://127.0.0.1:7500",
                  "127.0.0.1:6653",
                  0,
                  null))
          .toList();

  @TempDir Path directory;

  private List<Set<String>> selectTargets(String... targets) throws IOException {
    String json =
        Arrays.stream(targets)
            .map(target -> "{'at_ms': 0, 'fault': 'kill', 'targets': " + target + "}")
            .collect(Collectors.joining(",", "[", "]"));
    Path file = Files.writeString(directory.resolve("faults.json"), json.replace('\'', '"'));
    FaultSchedule schedule = FaultSchedule.read(file, CONTROLLERS, 1);
    return schedule.getSteps().stream()
        .map(step -> Set.copyOf(schedule.selectTargets(step, () -> "c7")))
        .toList();
  }

  @Test
  void firstUseOfAGroupSelectsAndLaterUsesRepeatIt() throws IOException {
    List<Set<String>> targets =
        selectTargets(
            "{'group': 'a', 'count': 2, 'pick': 'includes_leader'}",
            "{'group': 'a'}",
            "{'group': 'b', 'count': 7, 'pick': 'random', 'excludes_group': 'a'}");
    assertTrue(targets.get(0).contains("c7"));
    assertEquals(targets.get(0), targets.get(1));
    assertEquals(List.of(2, 2, 7), targets.stream().map(Set::size).toList());
    assertTrue(Collections.disjoint(targets.get(0), targets.get(2)));
  }

  @Test
  void regionsAreFilledInTheListedOrder() throws IOException {
    List<Set<String>> targets =
        selectTargets(
            "{'group': 'a', 'region': 'region2'}",
            "{'group': 'b', 'count': 4, 'pick': 'regions', 'regions': ['region2', 'region0']}");
    assertEquals(Set.of("c6", "c7", "c8"), targets.get(0));
    assertTrue(targets.get(1).containsAll(targets.get(0)));
    assertEquals(1, targets.get(1).stream().filter(Set.of("c0", "c1", "c2")::contains).count());
  }

  @Test
  void invalidTargetsAreRefusedWhenTheFileIsRead() {
    for (String targets :
        List.of(
            "{'group': 'new'}",
            "{'region': 'mars'}",
            "{'count': 10}",
            "{'count': 1, 'pick': 'best'}")) {
      assertThrows(IOException.class, () -> selectTargets(targets), targets);
    }
  }
}
