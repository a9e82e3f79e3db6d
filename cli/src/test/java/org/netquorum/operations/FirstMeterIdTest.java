package org.netquorum.operations;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.netquorum.emulator.ClusterFile;
import org.netquorum.emulator.EmulatorClient;
import org.netquorum.local.FaultInjector.Fault;

@Tag("cluster")
@Timeout(300)
class FirstMeterIdTest {
  @TempDir Path directory;

  @Test
  void controllersWithEmptyDisksLearnTheIdFromTheirPeers() throws Exception {
    try (TestCluster cluster = new TestCluster(directory)) {
      assertEquals(Set.of(101), reserveAndListMeters(cluster, "first"));
      for (String id : TestCluster.CONTROLLERS) {
        cluster.injectFault(Fault.WIPE_DISK, id);
        cluster.injectFault(Fault.RESTART, id);
        cluster.waitUntilHealthy(TestCluster.CONTROLLERS);
      }
      assertEquals(Set.of(101, 102), reserveAndListMeters(cluster, "second"));
    }
  }

  @Test
  void restoreKeepsTheIdOfTheBackupUnlessTheOptionReplacesIt() throws Exception {
    Path backupFile = directory.resolve("backup");
    try (TestCluster cluster = new TestCluster(directory)) {
      assertEquals(Set.of(101), reserveAndListMeters(cluster, "first"));
      cluster.runCommand("backup", backupFile).assertSuccess();
      cluster.restoreControllers(backupFile, "--first-meter-id=7");
      assertEquals(Set.of(7, 101), reserveAndListMeters(cluster, "second"));

      cluster.runCommand("backup", backupFile).assertSuccess();
      cluster.restoreControllers(backupFile);
      assertEquals(Set.of(7, 8, 101), reserveAndListMeters(cluster, "third"));

      cluster.runCommand("backup", backupFile).assertSuccess();
      cluster.restoreControllers(backupFile, "--first-meter-id=50");
      cluster.client.reserve(TestCluster.createRequest("fourth").build());
      // The meters below the first id are replaced in the background.
      Polling.waitUntil(this::listMeters, Set.of(50, 51, 52, 101)::equals);

      cluster.runCommand("backup", backupFile).assertSuccess();
      cluster.restoreControllers(backupFile);
      assertEquals(Set.of(50, 51, 52, 53, 101), reserveAndListMeters(cluster, "fifth"));
    }
  }

  @Test
  void invalidIdIsRefusedBeforeAnythingIsWritten() throws IOException {
    Path description = TestCluster.writeDescription(directory);
    Path output = directory.resolve("cluster");
    for (int id : new int[] {-1, 0, 1_000_001}) {
      CommandResult.runCommand("init", description, "--directory", output, "--first-meter-id=" + id)
          .assertFailure("--first-meter-id must be in the range 1 to 1000000, but is " + id);
    }
    CommandResult.runCommand(
            "init", description, "--directory", output, "--add", "--first-meter-id=5")
        .assertFailure("--first-meter-id do not apply to --add");
    assertFalse(Files.exists(output));
  }

  private Set<Integer> reserveAndListMeters(TestCluster cluster, String id) throws IOException {
    cluster.client.reserve(TestCluster.createRequest(id).build());
    return listMeters();
  }

  private Set<Integer> listMeters() throws IOException {
    Set<Integer> meterIds = new HashSet<>();
    try (EmulatorClient emulators = EmulatorClient.connect(ClusterFile.read(directory))) {
      emulators.dumpTables(tables -> meterIds.addAll(tables.getMetersKbpsMap().keySet()));
    }
    return meterIds;
  }
}
