package org.netquorum.local;

import static org.junit.jupiter.api.Assertions.*;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.netquorum.api.Node;
import org.netquorum.api.Topology;
import org.netquorum.config.JsonFiles;
import org.netquorum.emulator.WanFile;

class LocalSetupTest {
  private static final WanFile WAN =
      new WanFile(List.of("a", "b", "c"), new double[][] {{1, 10, 20}, {10, 1, 30}, {20, 30, 1}});

  @TempDir Path directory;

  @Test
  void concurrentClustersGetDisjointPorts() throws IOException {
    try (PortBlock first = new PortBlock(5000, List.of());
        PortBlock second = new PortBlock(5000, List.of())) {
      assertEquals(
          10_000,
          Stream.of(first, second)
              .flatMap(block -> Stream.generate(block::takePort).limit(5000))
              .distinct()
              .count());
    }
  }

  @Test
  void restartingClusterGetsNoPortOfItsStoppedControllers() throws IOException {
    List<Integer> controllerPorts;
    try (PortBlock first = new PortBlock(5000, List.of())) {
      controllerPorts = Stream.generate(first::takePort).limit(5000).toList();
    }
    try (PortBlock second = new PortBlock(5000, controllerPorts)) {
      assertEquals(
          0,
          Stream.generate(second::takePort)
              .limit(5000)
              .filter(Set.copyOf(controllerPorts)::contains)
              .count());
    }
  }

  @Test
  void unlistedRegionTakesAnUnusedWanRegion() {
    RegionPlan plan = RegionPlan.create(createTopology("paris", "a"), WAN);
    assertEquals(List.of("paris", "a"), plan.regions());
    assertEquals(5_000_000, plan.delays().getDelayNanos("paris", "a"));
    assertEquals(WAN.regions(), RegionPlan.create(createTopology("default"), WAN).regions());
  }

  @Test
  void partitionsAccumulateUntilTheyHeal() throws IOException {
    PartitionFile reader = new PartitionFile(directory);
    PartitionFile writer = new PartitionFile(directory);
    writer.isolateControllers(List.of("c1", "c2"));
    writer.isolateControllers(List.of("c3"));
    assertEquals(
        List.of(false, true, true, true),
        List.of(
            reader.areSeparated(1, 2),
            reader.areSeparated(1, 3),
            reader.areSeparated(1, 4),
            reader.areSeparated(3, 4)));
    writer.rejoinControllers(List.of("c3"));
    assertEquals(
        List.of(true, false), List.of(reader.areSeparated(1, 3), reader.areSeparated(3, 4)));
  }

  @Test
  void stopSparesAProcessThatReusedARecordedPid() throws IOException {
    ProcessTable processes = new ProcessTable(directory);
    long pid = processes.startProcess("c1", List.of("sleep", "600"));
    Path recordFile = directory.resolve("processes/c1");
    String record = Files.readString(recordFile);
    try {
      JsonFiles.write(new ProcessTable.ProcessRecord(pid, "another-boot/1"), recordFile);
      assertEquals(0, LocalCluster.stop(directory));
    } finally {
      Files.writeString(recordFile, record);
      assertEquals(1, LocalCluster.stop(directory));
    }
    assertFalse(processes.isRunning("c1"));
  }

  private static Topology createTopology(String... regions) {
    return Topology.newBuilder()
        .addAllNodes(
            Arrays.stream(regions)
                .map(region -> Node.newBuilder().setRegion(region).build())
                .toList())
        .build();
  }
}
