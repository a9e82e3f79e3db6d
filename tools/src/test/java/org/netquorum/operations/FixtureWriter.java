package org.netquorum.operations;

import static org.netquorum.operations.Polling.waitUntil;

import com.google.protobuf.Message;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.netquorum.api.ClusterStatus;
import org.netquorum.api.ListReservationsResponse;
import org.netquorum.api.Match;
import org.netquorum.api.OwnerEvents;
import org.netquorum.api.ReleaseRequest;
import org.netquorum.api.ResizeRequest;
import org.netquorum.client.NetquorumClient;
import org.netquorum.emulator.ClusterFile;
import org.netquorum.emulator.EmulatorClient;
import org.netquorum.local.FaultInjector.Fault;

/**
 * Writes a fixture of {@link CompatibilityTest}. It runs only by name: {@code mvn test -pl tools
 * -am -Dtest=FixtureWriter -Dfixture.version=0.2.0}.
 */
@Tag("cluster")
@Timeout(600)
class FixtureWriter {
  @TempDir Path directory;

  @Test
  void writeFixture() throws Exception {
    Path output =
        Path.of(
            "src/test/resources/fixtures",
            Objects.requireNonNull(System.getProperty("fixture.version")) + ".zip");
    try (TestCluster cluster = new TestCluster(directory.resolve("cluster"));
        EmulatorClient emulators = EmulatorClient.connect(ClusterFile.read(cluster.directory))) {
      // Only a restored cluster has a snapshot while its log is short.
      Path backupFile = directory.resolve("backup");
      cluster.runCommand("backup", backupFile).assertSuccess();
      cluster.restoreControllers(backupFile);
      cluster.client.reserve(TestCluster.createRequest("down").setDestination("e").build());
      emulators.setLinkUp("e", 1, false).get();
      waitUntil(cluster.client::getStatus, status -> status.getDownReservationCount() == 1);
      writeState(cluster, "snapshot", 10);
      forceSnapshot(cluster);

      cluster.runCommand("remove-controller", "c3").assertSuccess();
      cluster.runCommand("remove-controller", "c2").assertSuccess();
      cluster.injectFault(Fault.KILL, "c2", "c3");
      writeState(cluster, "log", 11);
      waitUntil(
          cluster.connect("c1")::getStatus, status -> status.getPendingReservationCount() == 0);
      cluster.runCommand("backup", backupFile).assertSuccess();
      Map<String, byte[]> files = new TreeMap<>();
      files.put("backup", Files.readAllBytes(backupFile));
      files.put("config.json", Files.readAllBytes(cluster.getConfigFile("c1")));
      files.put("inventory.txtpb", formatMessage(cluster.client.getInventory()));
      files.put(
          "reservations.txtpb",
          formatMessage(
              ListReservationsResponse.newBuilder()
                  .addAllReservations(TestCluster.listReservations(cluster.client).values())
                  .build()));
      files.put(
          "owners.txtpb",
          formatMessage(
              OwnerEvents.newBuilder()
                  .addAllChanged(TestCluster.listOwners(cluster.client).values())
                  .build()));
      cluster.injectFault(Fault.KILL, "c1");
      for (String name : cluster.getDataDirectory("c1").toFile().list()) {
        files.put("data/" + name, Files.readAllBytes(cluster.getDataDirectory("c1").resolve(name)));
      }
      writeArchive(files, output);
    }
  }

  private static void writeState(TestCluster cluster, String idPrefix, int inPort) {
    NetquorumClient client = cluster.client;
    client.reserve(TestCluster.createRequest(idPrefix + "-label").build());
    client.reserve(
        TestCluster.createRequest(idPrefix + "-match")
            .setMatch(
                Match.newBuilder()
                    .setInPort(inPort)
                    .setVlan(100)
                    .setIpv4Source("192.0.2.0/24")
                    .setIpv4Destination("198.51.100.0/25")
                    .setEgressPort(10))
            .build());
    client.resize(
        ResizeRequest.newBuilder().setId(idPrefix + "-match").setBandwidthMbps(50).build());
    client.reserve(TestCluster.createRequest(idPrefix + "-released").build());
    client.release(ReleaseRequest.newBuilder().setId(idPrefix + "-released").build());
    int memberCount = cluster.client.getStatus().getControllersCount();
    cluster
        .runCommand(
            "quorum", "ownership", "--write-quorum", memberCount, "--read-quorum", memberCount)
        .assertSuccess();
  }

  /** An empty follower reports that the leader's snapshot is corrupt, and gets a new one. */
  private static void forceSnapshot(TestCluster cluster) throws Exception {
    cluster.runCommand("drain", "c1").assertSuccess();
    cluster.runCommand("drain", "c1", "--cancel").assertSuccess();
    cluster.corruptSnapshot("c2");
    cluster.corruptSnapshot("c3");
    cluster.injectFault(Fault.WIPE_DISK, "c1");
    cluster.injectFault(Fault.RESTART, "c1");
    waitUntil(cluster.connect("c1")::getStatus, ClusterStatus::getReady);
  }

  private static byte[] formatMessage(Message message) {
    return message.toString().getBytes(StandardCharsets.UTF_8);
  }

  private static void writeArchive(Map<String, byte[]> files, Path output) throws IOException {
    Files.createDirectories(output.getParent());
    try (ZipOutputStream archive =
        new ZipOutputStream(Files.newOutputStream(output, StandardOpenOption.CREATE_NEW))) {
      for (Map.Entry<String, byte[]> file : files.entrySet()) {
        archive.putNextEntry(new ZipEntry(file.getKey()));
        archive.write(file.getValue());
      }
    }
  }
}
