package org.netquorum.operations;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.netquorum.operations.Polling.waitUntil;
import static org.netquorum.operations.TestCluster.CONTROLLERS;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.netquorum.api.ClusterStatus;
import org.netquorum.api.Event;
import org.netquorum.api.ListEventsRequest;
import org.netquorum.backup.Backup;
import org.netquorum.backup.InitialState;
import org.netquorum.config.ConfigFile;
import org.netquorum.init.ClusterInitializer;
import org.netquorum.local.FaultInjector.Fault;
import org.netquorum.model.Member;
import org.netquorum.model.VersionRange;

/** Upgrades processes under load to a release that also supports the next cluster version. */
class RollingUpgradeTest extends ClusterUnderLoad {
  private static final VersionRange OLD_RELEASE = VersionRange.SUPPORTED;
  private static final int OLD_VERSION = OLD_RELEASE.max();
  private static final int NEW_VERSION = OLD_VERSION + 1;
  private static final VersionRange NEW_RELEASE = new VersionRange(OLD_VERSION, NEW_VERSION);

  private final Map<String, Process> processesById = new HashMap<>();

  @Test
  void rollbackWorksUntilTheFinalizationAndNoWriteIsLost() throws Exception {
    installRelease("c1", NEW_RELEASE);
    cluster
        .runCommand("finalize-upgrade")
        .assertFailure("c2 supports " + OLD_RELEASE + ", c3 supports " + OLD_RELEASE);
    ClusterStatus status = cluster.connect("c2").getStatus();
    assertEquals(OLD_VERSION, status.getClusterVersion());
    assertEquals(NEW_VERSION, status.getControllers(0).getMaxVersion());
    assertEquals(OLD_VERSION, status.getControllers(1).getMaxVersion());

    installRelease("c2", NEW_RELEASE);
    installRelease("c3", NEW_RELEASE);
    installRelease("c1", OLD_RELEASE);
    cluster.runCommand("finalize-upgrade").assertFailure("but c1 supports " + OLD_RELEASE + ";");

    stopController("c1");
    assertStartRefused(
        "c1", new VersionRange(NEW_VERSION, NEW_VERSION), "the cluster version is " + OLD_VERSION);
    startController("c1", NEW_RELEASE);
    try (HttpClient http = TestCluster.createHttpClient()) {
      HttpResponse<String> response =
          http.send(
              HttpRequest.newBuilder(cluster.getUrl("c2").resolve("/v1/finalize-upgrade"))
                  .header("Content-Type", "application/json")
                  .POST(HttpRequest.BodyPublishers.ofString("{}"))
                  .build(),
              HttpResponse.BodyHandlers.ofString());
      assertEquals(
          "{\"cluster_version\":" + NEW_VERSION + "}", response.body().replaceAll("\\s", ""));
    }
    cluster.runCommand("finalize-upgrade", NEW_VERSION).assertSuccess();
    for (String id : CONTROLLERS) {
      assertFinalized(id);
    }

    stopController("c3");
    assertStartRefused("c3", OLD_RELEASE, "format version is " + NEW_VERSION);
    startController("c3", NEW_RELEASE);
    assertFinalized("c3");
    assertRecovered("c3");
  }

  @Test
  void finalizedVersionBindsWipedAddedAndRestoredControllers() throws Exception {
    for (String id : CONTROLLERS) {
      installRelease(id, NEW_RELEASE);
    }
    assertEquals(OLD_VERSION, Backup.read(exportBackup()).clusterVersion());
    cluster.runCommand("finalize-upgrade").assertSuccess();
    for (String id : CONTROLLERS) {
      assertFinalized(id);
    }

    stopController("c3");
    MoreFiles.deleteDirectoryContents(cluster.getDataDirectory("c3"));
    processesById.put("c3", cluster.startRelease("c3", OLD_RELEASE));
    waitUntilRefused("c3");
    installRelease("c3", NEW_RELEASE);
    assertFinalized("c3");

    cluster.runCommand("init", "--add", TestCluster.writeDescription(directory)).assertSuccess();
    processesById.put("c4", cluster.startRelease("c4", OLD_RELEASE));
    waitUntilRefused("c4");
    cluster
        .runCommand("add-controller", cluster.getConfigFile("c4"), "--url", cluster.getUrl("c1"))
        .assertFailure(OLD_RELEASE.describeExclusion("c4", NEW_VERSION));
    stopController("c4");
    processesById.put("c4", cluster.startRelease("c4", new VersionRange(NEW_VERSION, NEW_VERSION)));
    waitUntil(cluster.connect("c4")::getStatus, status -> status.getControllers(0).getAlive());
    cluster
        .runCommand("add-controller", cluster.getConfigFile("c4"), "--url", cluster.getUrl("c1"))
        .assertSuccess();
    assertFinalized("c4");
    assertRecovered("c4");

    Path backupFile = exportBackup();
    CommandResult.runCommand(
            "init",
            TestCluster.writeDescription(directory),
            "--restore",
            backupFile,
            "--directory",
            directory.resolve("refused"))
        .assertFailure("use a release that supports that cluster version");
    restoreController(Backup.read(backupFile, NEW_RELEASE));
    assertStartRefused("c1", OLD_RELEASE, "format version is " + NEW_VERSION);
    processesById.put("c1", cluster.startRelease("c1", NEW_RELEASE));
    assertFinalized("c1");
  }

  private void installRelease(String id, VersionRange release) throws Exception {
    stopController(id);
    startController(id, release);
  }

  private void stopController(String id) throws IOException {
    Process process = processesById.remove(id);
    if (process == null) {
      cluster.injectFault(Fault.KILL, id);
    } else {
      process.destroyForcibly().onExit().join();
    }
  }

  private void startController(String id, VersionRange release) throws Exception {
    processesById.put(id, cluster.startRelease(id, release));
    cluster.waitUntilHealthy(CONTROLLERS);
    load.waitForWrites();
  }

  /** Replaces all controllers with a new cluster that consists of c1. */
  private void restoreController(Backup backup) throws IOException {
    Member member = ConfigFile.read(cluster.getConfigFile("c1")).getLocalMember();
    for (String id : List.copyOf(processesById.keySet())) {
      stopController(id);
    }
    Files.move(cluster.directory.resolve("c1"), directory.resolve("old-c1"));
    ClusterInitializer.initialize(
        cluster.directory,
        List.of(member),
        /* secure= */ false,
        InitialState.restoreBackup(backup, backup.firstMeterId()));
  }

  private Path exportBackup() throws IOException {
    Path file = directory.resolve("backup");
    try (var output = Files.newOutputStream(file)) {
      cluster.client.exportBackup(output);
    }
    return file;
  }

  /** Waits until both the controller {@code id} and c1 report why they do not connect. */
  private void waitUntilRefused(String id) throws Exception {
    String problem = OLD_RELEASE.describeExclusion(id, NEW_VERSION);
    for (String reporterId : List.of(id, "c1")) {
      waitUntil(
          cluster.connect(reporterId)::getStatus,
          status -> status.getProblemsList().contains(problem));
    }
    assertEquals(0, cluster.connect(id).getStatus().getAppliedIndex());
    String problems = cluster.connect(id).getStatus().getProblemsList().toString();
    assertTrue(problems.contains("its release is older than the cluster version"), problems);
    assertFalse(problems.contains("restore a backup") || problems.contains("no leader"), problems);
    problems = cluster.connect("c1").getStatus().getProblemsList().toString();
    assertFalse(problems.contains("its release is older"), problems);
  }

  private void assertStartRefused(String id, VersionRange release, String expectedMessage)
      throws Exception {
    Map<Path, String> hashesBefore = hashDataFiles(id);
    assertEquals(1, cluster.startRelease(id, release).waitFor());
    String lastLine = Files.readAllLines(cluster.getLogFile(id)).getLast();
    assertTrue(lastLine.contains(expectedMessage), lastLine);
    assertEquals(hashesBefore, hashDataFiles(id));
  }

  private Map<Path, String> hashDataFiles(String id) throws IOException {
    Map<Path, String> hashes = new TreeMap<>();
    try (Stream<Path> files = Files.list(cluster.getDataDirectory(id))) {
      for (Path file : files.toList()) {
        hashes.put(file, MoreFiles.asByteSource(file).hash(Hashing.sha256()).toString());
      }
    }
    return hashes;
  }

  private void assertFinalized(String id) throws Exception {
    List<Event> events =
        cluster
            .connect(id)
            .listEvents(
                ListEventsRequest.newBuilder().setKind(Event.Kind.UPGRADE_FINALIZED).build())
            .getEventsList();
    assertEquals(1, events.size(), events::toString);
    assertEquals(
        List.of(
            Event.Change.newBuilder()
                .setField("cluster_version")
                .setOldValue(Integer.toString(OLD_VERSION))
                .setNewValue(Integer.toString(NEW_VERSION))
                .build()),
        events.getFirst().getChangesList());
    assertEquals(NEW_VERSION, cluster.connect(id).getStatus().getClusterVersion());
  }
}
