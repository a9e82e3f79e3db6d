package org.netquorum.operations;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.netquorum.operations.Polling.waitUntil;
import static org.netquorum.operations.TestCluster.CONTROLLERS;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.netquorum.api.GetReservationRequest;
import org.netquorum.api.ReservationState;
import org.netquorum.backup.Backup;
import org.netquorum.emulator.ClusterFile;
import org.netquorum.local.FaultInjector.Fault;
import org.netquorum.local.LocalCluster;
import org.netquorum.model.VersionRange;

/** Runs the documented rolling upgrade from the real release 0.4.0, under load. */
@Tag("cluster")
@Timeout(900)
class MixedReleaseTest {
  private final Map<String, Process> processesById = new HashMap<>();

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private Path oldLauncher;
  private TestCluster cluster;
  private WriteLoad load;

  @AfterEach
  void stopCluster() throws IOException {
    try (TestCluster _ = cluster;
        WriteLoad _ = load) {
      processesById.values().forEach(process -> process.destroyForcibly().onExit().join());
    } finally {
      LocalCluster.stop(directory);
    }
  }

  @Test
  void replicasStayIdenticalThroughTheUpgradeARollbackAndTheFinalization() throws Exception {
    startOldCluster();
    installRelease("c1", /* isNew= */ true);
    assertNotEquals("c1", cluster.client.getStatus().getLeader());
    exerciseCluster();

    installRelease("c2", /* isNew= */ true);
    drainController("c3");
    assertNotEquals("c3", cluster.client.getStatus().getLeader());
    exerciseCluster();
    cluster.runCommand("finalize-upgrade").assertFailure("c3 supports only version 4");

    restartController("c3", /* isNew= */ true);
    installRelease("c1", /* isNew= */ false);
    installRelease("c2", /* isNew= */ false);
    exerciseCluster();

    installRelease("c1", /* isNew= */ true);
    installRelease("c2", /* isNew= */ true);
    cluster.runCommand("finalize-upgrade").assertSuccess();
    assertEquals(VersionRange.SECOND_VERSION, cluster.client.getStatus().getClusterVersion());
    installRelease("c3", /* isNew= */ true);
    exerciseCluster();

    processesById.get("c3").destroyForcibly().onExit().join();
    assertEquals(1, cluster.startRelease("c3", oldLauncher).waitFor());
  }

  private void startOldCluster() throws Exception {
    oldLauncher = Prerequisites.requireRelease("0.4.0");
    Path topologyFile = Files.writeString(directory.resolve("topology.json"), TestCluster.TOPOLOGY);
    Process process =
        new ProcessBuilder(
                oldLauncher.toString(),
                "local",
                "up",
                "--controllers=3",
                "--topology=" + topologyFile,
                "--directory=" + directory)
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("up.log").toFile())
            .start();
    assertEquals(0, process.waitFor(), () -> "see " + directory.resolve("up.log"));
    cluster = new TestCluster(directory, ClusterFile.read(directory));
    // Only the emulator of this build accepts the rules of both releases.
    ProcessHandle emulator =
        ProcessHandle.of(ClusterFile.read(directory).emulators().getFirst().pid()).orElseThrow();
    emulator.destroyForcibly();
    waitUntil(cluster.client::getStatus, status -> status.getFreshLinkCount() == 0);
    processesById.put(
        "e1",
        TestCluster.startProcess(
            cluster.getLogFile("e1"), List.of(), "emulator", "--id=e1", "--directory", directory));
    waitUntil(cluster.client::getStatus, status -> status.getFreshLinkCount() == 5);
    cluster.waitUntilHealthy(CONTROLLERS);
    assertEquals(VersionRange.FIRST_VERSION, cluster.client.getStatus().getClusterVersion());
    load = new WriteLoad(cluster.client);
    load.waitForWrites();
  }

  private void installRelease(String id, boolean isNew) throws Exception {
    drainController(id);
    restartController(id, isNew);
  }

  private void drainController(String id) {
    cluster.runCommand("drain", id).assertSuccess();
  }

  private void restartController(String id, boolean isNew) throws Exception {
    if (processesById.containsKey(id)) {
      processesById.get(id).destroyForcibly().onExit().join();
    } else {
      cluster.injectFault(Fault.KILL, id);
    }
    processesById.put(
        id, isNew ? cluster.startController(id, List.of()) : cluster.startRelease(id, oldLauncher));
    cluster.waitUntilHealthy(CONTROLLERS);
    load.waitForWrites();
  }

  /** Sends every kind of write through an old and a new origin, and compares the replicas. */
  private void exerciseCluster() throws Exception {
    for (String id : List.of("c1", "c3")) {
      sendWrites(id);
    }
    TestCluster.waitUntilDelivered(directory, load.assertNoWriteLost(cluster.client).values());
    waitUntil(this::countDistinctStates, count -> count == 1);
    load = new WriteLoad(cluster.client);
  }

  private void sendWrites(String originId) throws Exception {
    String ends = " --max-delay-us 1000 --source a --destination c";
    String leafEnds = " --max-delay-us 1000 --source d --destination e --bandwidth-mbps 600000";
    runCommands(
        originId,
        "tenant put acme --max-mbps 100 --endpoint a:40 --endpoint c:40",
        "reserve acme:r --bandwidth-mbps 5 --in-port 40 --egress-port 40" + ends,
        "reserve service --bandwidth-mbps 5 --payload ethernet --bidirectional --protection standby --in-port 41 --vlan 5 --egress-port 41"
            + ends,
        "edit acme:r --description edited --exclude-switch b",
        "reserve victim --priority 7" + leafEnds,
        "reserve winner --priority 0" + leafEnds,
        "release winner",
        "release victim",
        "release acme:r",
        "tenant delete acme",
        "topology drain a 1",
        "topology undrain a 1",
        "topology remove-link b 2",
        "topology remove-switch e");
    waitUntil(
        () ->
            cluster.client.getReservation(
                GetReservationRequest.newBuilder().setId("service").build()),
        reservation -> reservation.getState() == ReservationState.INSTALLED);
    runCommands(originId, "release service");
    // The ports of the removed link are free once its paths are confirmed.
    waitUntil(
        () -> cluster.runCommand("topology", "load", directory.resolve("topology.json")),
        result -> result.exitCode() == 0);
    waitUntil(cluster.client::getStatus, status -> status.getFreshLinkCount() == 5);
  }

  private void runCommands(String originId, String... commands) throws IOException {
    for (String command : commands) {
      String arguments = command + " --timeout 60 --url " + cluster.getUrl(originId);
      CommandResult.runCommand((Object[]) arguments.split(" ")).assertSuccess();
    }
  }

  private int countDistinctStates() throws IOException {
    Set<ByteString> states = new HashSet<>();
    for (String id : CONTROLLERS) {
      ByteString.Output file = ByteString.newOutput();
      cluster.connect(id).exportBackup(file);
      ByteString.Output state = ByteString.newOutput();
      Backup.read(id, file.toByteString().newInput(), VersionRange.SUPPORTED)
          .reservations()
          .writeTo(state);
      states.add(state.toByteString());
    }
    return states.size();
  }
}
