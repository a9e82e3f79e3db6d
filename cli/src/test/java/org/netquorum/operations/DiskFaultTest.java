package org.netquorum.operations;

import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.netquorum.operations.Polling.waitUntil;

import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.netquorum.local.FaultInjector.Fault;

class DiskFaultTest extends ClusterUnderLoad {
  @Test
  void controllerWithAFullDiskStopsAndRejoinsLater() throws Exception {
    Prerequisites.requireRoot("unshare", "mount");
    cluster.injectFault(Fault.KILL, "c3");
    // The mount is private to the script. Each line on its input starts the next step.
    Path script =
        Files.writeString(
            directory.resolve("full-disk.sh"),
            """
            set -e
            data=$1; shift
            mv "$data" "$data.old"
            mkdir "$data"
            mount -t tmpfs -o size=64m tmpfs "$data"
            cp -a "$data.old"/. "$data"
            "$@" &
            read -r line
            cat /dev/zero >"$data/filler" || echo "the disk is full"
            wait $! || echo "first exit status $?"
            "$@" || echo "second exit status $?"
            read -r line
            rm "$data/filler"
            exec "$@"
            """);
    String dataDirectory = cluster.getDataDirectory("c3").toString();
    Process process =
        cluster.startController(
            "c3", List.of("unshare", "--mount", "sh", script.toString(), dataDirectory));
    PrintWriter input = new PrintWriter(process.outputWriter(), true);
    cluster.waitUntilHealthy(TestCluster.CONTROLLERS);
    input.println();
    waitForLog("the disk is full");
    // Log segments are preallocated, but the vote of a new term needs a new file.
    String drainedId = cluster.client.getStatus().getLeader();
    cluster.runCommand("drain", drainedId);
    String log = waitForLog("second exit status 70");
    for (String run :
        log.substring(0, log.indexOf("second exit")).split("first exit status 70", 2)) {
      assertTrue(
          run.lines()
              .anyMatch(line -> line.contains(dataDirectory) && line.contains("No space left")),
          log);
    }
    assertTrue(log.contains("first exit status 70"), log);
    load.waitForWrites();

    input.println();
    waitUntil(
        () -> cluster.runCommand("drain", drainedId, "--cancel"), result -> result.exitCode() == 0);
    cluster.waitUntilHealthy(TestCluster.CONTROLLERS);
    assertRecovered("c3");
  }

  @Test
  void corruptSnapshotOfOneControllerIsRepairedFromItsPeers() throws Exception {
    // A restored cluster has snapshots without first writing a long log.
    load.close();
    Path backupFile = directory.resolve("backup");
    cluster.runCommand("backup", backupFile).assertSuccess();
    cluster.restoreControllers(backupFile);
    WriteLoad earlierLoad = load;
    load = new WriteLoad(cluster.client);

    cluster.injectFault(Fault.KILL, "c2");
    cluster.corruptSnapshot("c2");
    CommandResult.runCommand("verify", cluster.getDataDirectory("c2")).assertFailure("CORRUPT");
    cluster.injectFault(Fault.RESTART, "c2");
    cluster.waitUntilHealthy(TestCluster.CONTROLLERS);
    assertRecovered("c2");
    earlierLoad.assertNoWriteLost(cluster.connect("c2"));
    CommandResult.runCommand("verify", cluster.getDataDirectory("c2")).assertFailure("lock");
    cluster.injectFault(Fault.KILL, "c2");
    CommandResult.runCommand("verify", cluster.getDataDirectory("c2")).assertSuccess();
  }

  private String waitForLog(String expectedText) throws Exception {
    return waitUntil(
        () -> Files.readString(cluster.getLogFile("c3")), text -> text.contains(expectedText));
  }
}
