package org.netquorum.local;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.netquorum.client.NetquorumClient;
import org.netquorum.emulator.ClusterFile;
import org.netquorum.emulator.ClusterFile.ControllerEntry;
import org.netquorum.emulator.ClusterFile.EmulatorEntry;
import org.netquorum.emulator.Emulator;
import org.netquorum.server.Controller;
import org.netquorum.topologyfile.Shape;
import org.netquorum.topologyfile.TopologyFile;
import org.netquorum.topologyfile.TopologyFiles;
import org.netquorum.topologyfile.TopologyGenerator;

/**
 * Controllers and an emulator as threads of the current process, so that one JVM runs the code of
 * both. They stop only with the process.
 */
public final class EmbeddedCluster {
  private static final int REGION_COUNT = 2;

  /** Two per region, so that one follower is a relay. */
  private static final int CONTROLLER_COUNT = 2 * REGION_COUNT;

  private static final String EMULATOR_ID = "e1";

  private EmbeddedCluster() {}

  /** Creates a cluster with a generated network in {@code directory}, and waits for its links. */
  public static void start(Path directory, int switchCount) throws IOException {
    Files.createDirectories(directory);
    TopologyFile network =
        TopologyGenerator.generate(switchCount, REGION_COUNT, Shape.CLOS, /* seed= */ 1);
    Path networkFile = directory.resolve("network.json");
    TopologyFiles.write(network, networkFile);
    try (PortBlock ports = new PortBlock(3 * CONTROLLER_COUNT + 1, List.of())) {
      List<ControllerEntry> controllers =
          LocalCluster.createControllers(
              directory,
              CONTROLLER_COUNT,
              /* secure= */ false,
              TopologyGenerator.REGIONS.subList(0, REGION_COUNT),
              ports);
      var emulator =
          new EmulatorEntry(EMULATOR_ID, LocalCluster.HOST + ":" + ports.takePort(), null, 0);
      new ClusterFile(
              controllers, List.of(emulator), networkFile.toString(), null, null, null, null)
          .write(directory);
      ClusterFile cluster = ClusterFile.read(directory);
      for (ControllerEntry entry : controllers) {
        Controller.start(LocalController.getConfigFile(directory, entry.id()), (_, _) -> {});
      }
      try (NetquorumClient client = cluster.createClientBuilder().setThreadCount(1).build()) {
        var monitor = new StartupMonitor(cluster, client, new ProcessTable(directory), _ -> {});
        monitor.awaitReadiness(List.of(), 0, 0);
        client.loadTopology(network.topology());
        var _ =
            new Emulator(
                cluster,
                EMULATOR_ID,
                /* ruleChangesPerSecond= */ 0,
                /* allowsRemoteControl= */ false);
        monitor.awaitReadiness(List.of(), switchCount, network.topology().getLinksCount());
      }
    }
  }
}
