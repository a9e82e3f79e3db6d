package org.netquorum.operations;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.netquorum.operations.Polling.waitUntil;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.netquorum.api.ReleaseRequest;
import org.netquorum.api.Reservation;
import org.netquorum.api.ReservationState;
import org.netquorum.api.ResizeRequest;
import org.netquorum.backup.Backup;
import org.netquorum.client.NetquorumClient;
import org.netquorum.config.ConfigFile;
import org.netquorum.config.JsonFiles;
import org.netquorum.init.SwitchCredentials;
import org.netquorum.local.TestMembers;
import org.netquorum.model.Member;

/**
 * Opens the files that a release wrote, which {@code fixtures/README.md} describes. Each release
 * has a subclass, so that they run in parallel.
 */
@Tag("cluster")
@Timeout(600)
abstract class CompatibilityContract {
  private static final List<String> MEMBER_IDS = List.of("c1", "c2", "c4");

  private final String version;
  @TempDir Path fixtureDirectory;
  @TempDir Path clusterDirectory;
  private SecuredCluster cluster;
  private String token;

  /** By id: the revision at which a {@code DOWN} reservation of the release got its reason. */
  private final Map<String, JsonNode> migratedRevisions = new TreeMap<>();

  /** By id: the first reply that the restored cluster returned. */
  private final Map<String, JsonNode> restoredReservations = new TreeMap<>();

  CompatibilityContract(String version) {
    this.version = version;
  }

  @BeforeEach
  void unpackFixture() throws IOException {
    try (ZipInputStream input =
        new ZipInputStream(getClass().getResourceAsStream("/fixtures/" + version + ".zip"))) {
      for (ZipEntry entry = input.getNextEntry(); entry != null; entry = input.getNextEntry()) {
        Path file = fixtureDirectory.resolve(entry.getName());
        Files.createDirectories(file.getParent());
        Files.copy(input, file);
      }
    }
  }

  @AfterEach
  void stopCluster() {
    if (cluster != null) {
      cluster.close();
    }
  }

  @Test
  void killedClusterIsOpenedWholeAndKeepsOperating() throws Exception {
    for (String id : MEMBER_IDS) {
      CommandResult.runCommand("verify", fixtureDirectory.resolve(id + "/data")).assertSuccess();
    }
    installControllers();
    Map<Path, String> installedFiles = readFilesKeptByADowngrade();
    // The second start reads what this version has appended to the files of the release.
    for (int startCount = 0; startCount < 2; startCount++) {
      if (startCount > 0) {
        cluster.killProcesses(MEMBER_IDS);
      }
      cluster.startControllers(MEMBER_IDS);
      cluster.waitUntilReady(MEMBER_IDS, token);
      if (startCount == 0) {
        waitUntilDownReasonsAreSet();
      }
      for (String id : MEMBER_IDS) {
        assertContentsMatch(id);
        assertLoadIsKept(id, "load-before-kill.json");
        assertOwnersMatch(id);
        assertConfigurationMatches(id);
        assertTokensMatch(id);
      }
    }
    sendRetries();
    assertContentsMatch("c1");
    assertOperationsSucceed(MEMBER_IDS);
    cluster.runCommand("c1", token, "finalize-upgrade").assertSuccess();
    assertEquals(installedFiles, readFilesKeptByADowngrade());
  }

  /** Returns the files that a release reads after the changelog's steps for a return to it. */
  private Map<Path, String> readFilesKeptByADowngrade() throws IOException {
    Map<Path, String> contentsByPath = new TreeMap<>();
    for (String id : MEMBER_IDS) {
      for (File file : clusterDirectory.resolve(id).toFile().listFiles()) {
        if (!Set.of("data", "membership.json").contains(file.getName())) {
          contentsByPath.put(file.toPath(), Files.readString(file.toPath()));
        }
      }
    }
    return contentsByPath;
  }

  @Test
  void backupsAreRestoredWholeAndKeepOperating() throws Exception {
    int format = Map.of("0.3.0", 3, "0.4.0", 4).getOrDefault(version, 2);
    assertBackupIsRestored("format-" + format + ".backup", 101);
    if (version.equals("0.1.0")) {
      cluster.close();
      clusterDirectory = Files.createDirectory(clusterDirectory.resolve("format-1"));
      assertBackupIsRestored("format-1.backup", 1);
    }
  }

  private void assertBackupIsRestored(String fileName, int firstMeterId) throws Exception {
    cluster =
        new SecuredCluster(
            clusterDirectory,
            TestMembers.createMembers(1, "east"),
            "--restore",
            fixtureDirectory.resolve(fileName));
    token = cluster.operatorToken;
    cluster.startControllers(List.of("c1"));
    cluster.waitUntilReady(List.of("c1"), token);
    waitUntilDownReasonsAreSet();
    restoredReservations.clear();
    assertRestoredContentsMatch();
    assertLoadIsKept("c1", "load-before-backup.json");
    sendRetries();
    assertRestoredContentsMatch();
    Path newBackupFile = clusterDirectory.resolve("new.backup");
    cluster.runCommand("c1", token, "backup", newBackupFile).assertSuccess();
    assertEquals(firstMeterId, Backup.read(newBackupFile).firstMeterId());
    assertOperationsSucceed(List.of("c1"));
    assertThrows(AssertionError.class, this::assertRestoredContentsMatch);
  }

  /**
   * Gives the recorded directories new certificates, and a random loopback address on which their
   * fixed ports are free.
   */
  private void installControllers() throws Exception {
    String address = "127.%d.%d.%d".formatted(new Random().ints(3, 1, 255).boxed().toArray());
    List<Member> members =
        ConfigFile.read(fixtureDirectory.resolve("c4/config.json")).members().stream()
            .map(member ->
                new Member(
                    member.id(),
                    member.region(),
                    address,
                    member.peerPort(),
                    member.apiPort(),
                    member.openflowPort()))
            .toList();
    cluster = new SecuredCluster(clusterDirectory, members);
    token = readFixture("secrets.json").get("operator").asText();
    for (String id : MEMBER_IDS) {
      Path directory = clusterDirectory.resolve(id);
      Path initDirectory = Files.move(directory, clusterDirectory.resolve("unused-" + id));
      Files.move(fixtureDirectory.resolve(id), directory);
      for (String name : initDirectory.toFile().list((_, fileName) -> fileName.endsWith(".pem"))) {
        Files.move(initDirectory.resolve(name), directory.resolve(name));
      }
      JsonFiles.write(
          JsonFiles.read(cluster.getConfigFile(id), ObjectNode.class).put("bind_address", address),
          cluster.getConfigFile(id));
    }
  }

  /** Releases before 0.4.0 stored no {@code down_reason}, and setting one creates a revision. */
  private void waitUntilDownReasonsAreSet() throws Exception {
    for (JsonNode recorded : readFixture("contents.json").findParents("state")) {
      if (recorded.get("state").asText().equals("DOWN") && !recorded.has("down_reason")) {
        String id = recorded.get("id").asText();
        JsonNode revision =
            waitUntil(
                    () -> getReply("c1", "reservations/" + id),
                    reply -> reply.path("down_reason").asText().equals("NO_PATH"))
                .get("revision");
        assertTrue(revision.asLong() > recorded.get("revision").asLong(), id + ": " + revision);
        migratedRevisions.put(id, revision);
      }
    }
  }

  private JsonNode readMigratedContents() throws IOException {
    JsonNode contents = readFixture("contents.json");
    for (JsonNode reservation : contents.findParents("state")) {
      JsonNode revision = migratedRevisions.get(reservation.path("id").asText());
      if (revision != null) {
        ((ObjectNode) reservation).put("down_reason", "NO_PATH").set("revision", revision);
      }
    }
    return contents;
  }

  /** A restore raises each revision, and no switch has confirmed the restored paths yet. */
  private void assertRestoredContentsMatch() throws Exception {
    JsonNode contents = readMigratedContents();
    long recordedIndex = readFixture("status.json").get("applied_index").asLong();
    for (JsonNode reservation : getReply("c1", "reservations").findParents("state")) {
      restoredReservations.putIfAbsent(reservation.get("id").asText(), reservation);
    }
    for (JsonNode reservation : contents.findParents("state")) {
      String id = reservation.get("id").asText();
      JsonNode revision = restoredReservations.get(id).get("revision");
      assertTrue(revision.asLong() > recordedIndex, id + ": " + revision);
      ((ObjectNode) reservation).set("revision", revision);
      if (reservation.has("changed_at")) {
        ((ObjectNode) reservation)
            .set("changed_at", restoredReservations.get(id).get("changed_at"));
      }
      if (reservation.get("state").asText().equals("INSTALLED")) {
        ((ObjectNode) reservation).put("state", "COMMITTED");
      }
    }
    // No switch has connected, so any path may have moved onto a drain since the backup.
    JsonNode drains = contents.path("drains").path("drains");
    for (int index = 0; index < drains.size(); index++) {
      // The listing omits the two unconfirmed releases.
      List<String> expectedIds =
          Stream.concat(
                  Stream.of("log-releasing", "snapshot-releasing"),
                  getReply("c1", "reservations").findParents("state").stream()
                      .map(reservation -> reservation.get("id").asText()))
              .sorted()
              .toList();
      JsonNode remainingIds =
          getReply("c1", "drains").get("drains").get(index).get("remaining_ids");
      assertEquals(expectedIds, remainingIds.valueStream().map(JsonNode::asText).sorted().toList());
      ((ObjectNode) drains.get(index))
          .put("remaining_count", expectedIds.size())
          .set("remaining_ids", remainingIds);
    }
    assertContentsMatch("c1", contents);
  }

  private void assertContentsMatch(String id) throws Exception {
    assertContentsMatch(id, readMigratedContents());
  }

  private void assertContentsMatch(String id, JsonNode contents) throws Exception {
    for (Map.Entry<String, JsonNode> reply : contents.properties()) {
      assertFieldsMatch(
          id + " " + reply.getKey(),
          removeLoad(reply.getValue()),
          removeLoad(getReply(id, reply.getKey())));
    }
  }

  /** Removes the reservations and bookings that kept changing after they were recorded. */
  private static JsonNode removeLoad(JsonNode reply) {
    for (JsonNode field : reply) {
      if (field instanceof ArrayNode elements && !reply.has("nodes")) {
        elements.removeIf(element -> element.path("source").asText().startsWith("load-"));
        for (JsonNode element : elements) {
          if (reply.has("tenants") && element.get("name").asText().equals("default")) {
            ((ObjectNode) element).remove("reserved_mbps");
          }
        }
      }
    }
    return reply;
  }

  /** Each client raised the bandwidth of its reservation by 1 Mbit/s at a time until the kill. */
  private void assertLoadIsKept(String id, String acknowledgedFileName) throws Exception {
    if (version.equals("0.1.0")) {
      return;
    }
    JsonNode lastMbps = readFixture("load-before-kill.json");
    for (Map.Entry<String, JsonNode> acknowledged :
        readFixture(acknowledgedFileName).properties()) {
      JsonNode reply = getReply(id, "reservations/" + acknowledged.getKey());
      int actualMbps = reply.path("bandwidth_mbps").asInt();
      assertTrue(actualMbps >= acknowledged.getValue().asInt(), reply::toString);
      assertTrue(actualMbps <= lastMbps.get(acknowledged.getKey()).asInt() + 1, reply::toString);
    }
  }

  /** A restart ends each ownership, so a switch may already have a later epoch. */
  private void assertOwnersMatch(String id) throws Exception {
    for (Map.Entry<String, JsonNode> recorded : readFixture("owners.json").properties()) {
      JsonNode owner = getReply(id, recorded.getKey());
      if (owner.get("epoch").asLong() <= recorded.getValue().get("epoch").asLong()) {
        assertFieldsMatch(id + " " + recorded.getKey(), recorded.getValue(), owner);
      }
    }
  }

  /** Ignores the fields that later versions have added to {@code actual}. */
  private static void assertFieldsMatch(String path, JsonNode expected, JsonNode actual) {
    if (expected.isObject()) {
      assertEquals(expected.has("match"), actual.has("match"), path + ".match");
      // The releases returned the match of all traffic without a selector (WRONG-20).
      if (expected.get("match") instanceof ObjectNode match
          && match
              .propertyStream()
              .allMatch(field ->
                  field.getKey().equals("egress_port")
                      || Set.of("", "0").contains(field.getValue().asText()))) {
        match.put("ipv4_destination", "0.0.0.0/0");
      }
      // Faults and link states are observed, not stored.
      ((ObjectNode) expected).remove(List.of("faults", "down"));
      // Without switches, the reason of a preempted reservation becomes NO_PATH.
      if (expected.path("down_reason").asText().equals("PREEMPTED") && expected.has("state")) {
        ((ObjectNode) expected).remove(List.of("down_reason", "revision", "changed_at"));
      }
      expected.forEachEntry(
          (name, value) -> assertFieldsMatch(path + "." + name, value, actual.path(name)));
    } else if (expected.isArray()) {
      assertEquals(expected.size(), actual.size(), "size of " + path);
      for (int index = 0; index < expected.size(); index++) {
        assertFieldsMatch(path + "[" + index + "]", expected.get(index), actual.get(index));
      }
    } else {
      assertEquals(expected, actual, path);
    }
  }

  private void assertConfigurationMatches(String id) throws Exception {
    assertEquals(
        readFixture("status.json").findValues("api_url"),
        getReply(id, "status").findValues("api_url"));
    waitUntil(
        () -> listPins(getReply(id, "quorums")), listPins(readFixture("quorums.json"))::equals);
  }

  private static List<List<JsonNode>> listPins(JsonNode reply) {
    return reply
        .get("quorums")
        .valueStream()
        .filter(quorum -> !quorum.get("adaptive").asBoolean())
        .map(pin -> List.of(pin.get("class"), pin.get("write_quorum"), pin.get("read_quorum")))
        .toList();
  }

  private void assertTokensMatch(String id) throws Exception {
    Map<String, String> expectedReasons =
        Map.of(
            "application",
            "NOT_FOUND",
            "billing",
            "NOT_FOUND",
            "same-name",
            "PERMISSION_DENIED",
            "unnamed",
            "PERMISSION_DENIED",
            "reader",
            "UNAUTHENTICATED",
            "contractor",
            "UNAUTHENTICATED");
    for (Map.Entry<String, String> expected : expectedReasons.entrySet()) {
      String secret = readFixture("secrets.json").get(expected.getKey()).asText();
      JsonNode reply = sendRequest(id, secret, "DELETE", "reservations/absent", "");
      assertEquals(expected.getValue(), reply.path("reason").asText(), id + " " + expected);
    }
  }

  /** Release 0.1.0 stored no ids, so the retry of an overwritten resize has an unknown outcome. */
  private void sendRetries() throws Exception {
    for (JsonNode retry : readFixture("retries.json")) {
      String body = retry.withObject("body").put("wait_for", "COMMITTED").toString();
      String path = retry.get("path").asText();
      boolean isAmbiguous = version.equals("0.1.0") && path.endsWith("-resized");
      waitUntil(
          () -> cluster.sendRequest("c1", token, retry.get("method").asText(), path, body),
          reply ->
              isAmbiguous
                  ? reply.toString().contains("stored without its id")
                  : isFinalReply(reply));
    }
  }

  /** Connects empty switches, and then changes every reservation. */
  private void assertOperationsSucceed(List<String> ids) throws Exception {
    NetquorumClient client = cluster.connect("c1", token);
    // The only link to the destination of log-down was removed, and the victims stay preempted.
    for (String id : TestCluster.listReservations(client).keySet()) {
      if (id.equals("log-down") || id.endsWith("-victim")) {
        client.release(
            ReleaseRequest.newBuilder().setId(id).setWaitFor(ReservationState.COMMITTED).build());
      }
    }
    startEmulator(ids);
    waitUntilInstalled(client);
    for (Map.Entry<String, JsonNode> owner : readFixture("owners.json").properties()) {
      waitUntil(
          () -> getReply("c1", owner.getKey()).get("epoch").asLong(),
          epoch -> epoch > owner.getValue().get("epoch").asLong());
    }
    long recordedIndex = readFixture("status.json").get("applied_index").asLong();
    assertTrue(
        client.reserve(TestCluster.createRequest("new").build()).getRevision() > recordedIndex);
    for (String id : TestCluster.listReservations(client).keySet()) {
      ResizeRequest request = ResizeRequest.newBuilder().setId(id).setBandwidthMbps(20).build();
      assertEquals(20, client.resize(request).getBandwidthMbps());
    }
    Collection<Reservation> reservations = waitUntilInstalled(client);
    TestCluster.waitUntilDelivered(clusterDirectory, reservations);
    for (Reservation reservation : reservations) {
      client.release(ReleaseRequest.newBuilder().setId(reservation.getId()).build());
    }
    for (String field : List.of("reserved_mbps", "retiring_mbps")) {
      waitUntil(
          () -> getReply("c1", "links").findValuesAsText(field).stream().distinct().toList(),
          List.of("0")::equals);
    }
  }

  private static Collection<Reservation> waitUntilInstalled(NetquorumClient client)
      throws Exception {
    return waitUntil(
        () -> TestCluster.listReservations(client).values(),
        reservations ->
            reservations.stream()
                .allMatch(reservation -> reservation.getState() == ReservationState.INSTALLED));
  }

  private void startEmulator(List<String> ids) throws IOException {
    SwitchCredentials.issueSharedCertificate(clusterDirectory, clusterDirectory.resolve("switch"));
    JsonFiles.write(
        readFixture("contents.json").get("inventory"), clusterDirectory.resolve("topology.json"));
    cluster.startEmulator(ids, "switch", List.of());
  }

  private JsonNode getReply(String id, String path) throws Exception {
    return sendRequest(id, token, "GET", path, "");
  }

  /** Repeats the request after a transient error. */
  private JsonNode sendRequest(String id, String secret, String method, String path, String body)
      throws Exception {
    return waitUntil(
        () -> cluster.sendRequest(id, secret, method, path, body),
        CompatibilityContract::isFinalReply);
  }

  private static boolean isFinalReply(JsonNode reply) {
    return !reply.path("reason").asText().matches("NO_QUORUM|OVERLOADED|OUTCOME_UNKNOWN");
  }

  private JsonNode readFixture(String fileName) throws IOException {
    return JsonFiles.read(fixtureDirectory.resolve(fileName), JsonNode.class);
  }
}
