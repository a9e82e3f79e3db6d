package org.netquorum.operations;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.netquorum.operations.Polling.waitUntil;

import com.google.protobuf.TextFormat;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.netquorum.api.ClusterStatus;
import org.netquorum.api.ListReservationsResponse;
import org.netquorum.api.OwnerEvents;
import org.netquorum.api.Quorum;
import org.netquorum.api.ReleaseRequest;
import org.netquorum.api.Reservation;
import org.netquorum.api.ReservationState;
import org.netquorum.api.SwitchOwner;
import org.netquorum.api.Topology;
import org.netquorum.backup.Backup;
import org.netquorum.client.NetquorumClient;
import org.netquorum.config.ConfigFile;
import org.netquorum.config.ControllerConfig;
import org.netquorum.config.JsonFiles;
import org.netquorum.init.ClusterDescription;
import org.netquorum.model.Member;

/**
 * Opens the files that each released version wrote. Never change a fixture; {@link FixtureWriter}
 * writes one for a new version.
 */
@Tag("cluster")
@Timeout(300)
class CompatibilityTest {
  @TempDir Path directory;
  private Process controller;
  private NetquorumClient client;

  @AfterEach
  void stopController() {
    if (controller != null) {
      controller.destroyForcibly().onExit().join();
      client.close();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = "0.1.0")
  void dataDirectoryIsOpened(String version) throws Exception {
    unpackFixture(version);
    CommandResult.runCommand("verify", directory.resolve("data")).assertSuccess();
    ControllerConfig config = ConfigFile.read(directory.resolve("config.json"));
    Member member =
        JsonFiles.read(TestCluster.writeDescription(directory), ClusterDescription.class)
            .appendMembers(List.of())
            .getFirst();
    Path configFile = directory.resolve("free-ports.json");
    ConfigFile.write(
        new ControllerConfig(
            config.clusterId(),
            config.id(),
            config.dataDirectory(),
            List.of(member),
            config.bindAddress(),
            null,
            null,
            ConfigFile.DEFAULT_WRITE_BUDGET_MILLIS),
        configFile);
    startController(configFile);

    assertStateIsExpected();
    Quorum pinned =
        client.getQuorums().getQuorumsList().stream()
            .filter(quorum -> !quorum.getAdaptive())
            .findFirst()
            .orElseThrow();
    assertEquals("ownership", pinned.getClass_());
  }

  @ParameterizedTest
  @ValueSource(strings = "0.1.0")
  void backupIsRestored(String version) throws Exception {
    unpackFixture(version);
    assertEquals(1, Backup.read(directory.resolve("backup")).firstMeterId());
    Path restored = directory.resolve("restored");
    CommandResult.runCommand(
            "init",
            TestCluster.writeDescription(directory),
            "--insecure",
            "--restore",
            directory.resolve("backup"),
            "--directory",
            restored)
        .assertSuccess();
    startController(restored.resolve("c1/config.json"));
    assertStateIsExpected();
  }

  private void assertStateIsExpected() throws Exception {
    List<Reservation> expected =
        TextFormat.parse(
                Files.readString(directory.resolve("reservations.txtpb")),
                ListReservationsResponse.class)
            .getReservationsList();
    assertEquals(expected, List.copyOf(TestCluster.listReservations(client).values()));
    assertEquals(
        TextFormat.parse(Files.readString(directory.resolve("inventory.txtpb")), Topology.class),
        client.getInventory());
    for (SwitchOwner earlier :
        TextFormat.parse(Files.readString(directory.resolve("owners.txtpb")), OwnerEvents.class)
            .getChangedList()) {
      SwitchOwner next =
          waitUntil(
              () -> TestCluster.listOwners(client).get(earlier.getSwitch()),
              owner -> owner.getEpoch() > 0 && !owner.equals(earlier));
      assertTrue(next.getEpoch() > earlier.getEpoch(), next + " follows " + earlier);
    }
    client.release(
        ReleaseRequest.newBuilder()
            .setId(expected.getFirst().getId())
            .setWaitFor(ReservationState.COMMITTED)
            .build());
    assertEquals(expected.size() - 1, TestCluster.listReservations(client).size());
  }

  private void startController(Path configFile) throws Exception {
    ControllerConfig config = ConfigFile.read(configFile);
    client =
        NetquorumClient.newBuilder(List.of(URI.create(config.getApiUrl(config.getLocalMember()))))
            .build();
    controller =
        TestCluster.startProcess(
            directory.resolve("controller.log"), List.of(), "controller", "--config", configFile);
    waitUntil(client::getStatus, ClusterStatus::getReady);
  }

  private void unpackFixture(String version) throws IOException {
    try (ZipInputStream input =
        new ZipInputStream(getClass().getResourceAsStream("/fixtures/" + version + ".zip"))) {
      for (ZipEntry entry = input.getNextEntry(); entry != null; entry = input.getNextEntry()) {
        Path file = directory.resolve(entry.getName());
        Files.createDirectories(file.getParent());
        Files.copy(input, file);
      }
    }
  }
}
