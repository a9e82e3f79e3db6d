package org.netquorum.operations;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.netquorum.operations.Polling.waitUntil;

import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.netquorum.api.Reservation;
import org.netquorum.api.ReservationEvents;
import org.netquorum.api.ReservationState;
import org.netquorum.api.SwitchOwner;
import org.netquorum.backup.Backup;
import org.netquorum.client.Watch;

class BackupTest extends ClusterUnderLoad {
  @Test
  void backupUnderLoadIsRestoredIntoANewCluster() throws Exception {
    load.waitForWrites();
    Set<String> acknowledgedIds = load.getPermanentIds();
    Path backupFile = directory.resolve("online.backup");
    cluster.runCommand("backup", backupFile).assertSuccess();
    // The old cluster continues, with writes and epochs that the backup does not have.
    cluster
        .runCommand("drain", TestCluster.listOwners(cluster.client).get("a").getController())
        .assertSuccess();
    load.waitForWrites();
    Map<String, Reservation> before = load.assertNoWriteLost(cluster.client);
    Map<String, SwitchOwner> oldOwners = TestCluster.listOwners(cluster.client);
    long oldIndex = cluster.client.getStatus().getAppliedIndex();
    String oldClusterId = cluster.client.getStatus().getClusterId();

    // The new controllers take over the addresses of the old ones, and thus the running switches.
    cluster.restoreControllers(backupFile);
    assertNotEquals(oldClusterId, cluster.client.getStatus().getClusterId());
    // A restored reservation is COMMITTED until its confirmation is logged.
    Map<String, Reservation> restored =
        waitUntil(
            () -> TestCluster.listReservations(cluster.client),
            listed ->
                listed.values().stream()
                    .noneMatch(each -> each.getState() == ReservationState.COMMITTED));
    assertFalse(acknowledgedIds.isEmpty());
    long lastLostRevision =
        before.values().stream().mapToLong(Reservation::getRevision).max().orElseThrow();
    for (String id : acknowledgedIds) {
      Reservation actual = restored.get(id);
      assertTrue(actual.getRevision() > lastLostRevision, actual::toString);
      assertEquals(
          before.get(id).toBuilder()
              .setRevision(actual.getRevision())
              .setChangedAt(actual.getChangedAt())
              .build(),
          actual);
    }
    TestCluster.listOwners(cluster.client)
        .forEach((id, owner) ->
            assertTrue(owner.getEpoch() > oldOwners.get(id).getEpoch(), owner::toString));
    TestCluster.waitUntilDelivered(cluster.directory, restored.values());

    load = new WriteLoad(cluster.client);
    // A watcher of the old cluster has state that the new one lacks, whatever its resume_index.
    waitUntil(() -> cluster.client.getStatus().getAppliedIndex(), index -> index > oldIndex);
    CompletableFuture<ReservationEvents> firstEvents = new CompletableFuture<>();
    try (Watch _ = cluster.client.watchReservations(oldIndex, firstEvents::complete)) {
      assertTrue(firstEvents.get().getReset());
    }
    assertRecovered("c2");
  }

  @Test
  void backupToASymbolicLinkReplacesItsTarget() throws Exception {
    Path target = Files.writeString(directory.resolve("target.backup"), "an older backup");
    Path link = Files.createSymbolicLink(directory.resolve("latest.backup"), target.getFileName());
    cluster.runCommand("backup", link).assertSuccess();
    assertTrue(Files.isSymbolicLink(link));
    assertTrue(Backup.read(target).index() > 1);
  }

  @Test
  void truncatedBackupIsRefusedBeforeAnythingIsWritten() throws Exception {
    Path backupFile = directory.resolve("truncated.backup");
    cluster.runCommand("backup", backupFile).assertSuccess();
    try (RandomAccessFile file = new RandomAccessFile(backupFile.toFile(), "rw")) {
      file.setLength(file.length() - 1);
    }
    Path output = directory.resolve("restored");
    CommandResult.runCommand(
            "init",
            TestCluster.writeDescription(directory),
            "--restore",
            backupFile,
            "--directory",
            output)
        .assertFailure("truncated.backup is not a complete netquorum backup");
    assertFalse(Files.exists(output));
  }
}
