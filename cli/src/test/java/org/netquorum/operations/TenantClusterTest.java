package org.netquorum.operations;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.netquorum.operations.Polling.waitUntil;
import static org.netquorum.operations.TestCluster.CONTROLLERS;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.netquorum.api.GetTenantRequest;
import org.netquorum.api.Match;
import org.netquorum.api.Node;
import org.netquorum.api.Reason;
import org.netquorum.api.ReleaseRequest;
import org.netquorum.api.ReservationState;
import org.netquorum.api.ReserveRequest;
import org.netquorum.api.Tenant;
import org.netquorum.api.Topology;
import org.netquorum.client.NetquorumClient;
import org.netquorum.client.NetquorumException;
import org.netquorum.client.Watch;
import org.netquorum.local.TestMembers;

/** The tokens of tenants on real controllers. Each test has its own tenants and ports. */
@Tag("cluster")
@Timeout(600)
class TenantClusterTest {
  private static SecuredCluster cluster;
  private static NetquorumClient operator;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    cluster = new SecuredCluster(directory, TestMembers.createMembers(3, "east"));
    cluster.startControllers(CONTROLLERS);
    cluster.waitUntilReady(CONTROLLERS, cluster.operatorToken);
    operator = cluster.connect("c1", cluster.operatorToken);
    operator.loadTopology(
        Topology.newBuilder()
            .addNodes(Node.newBuilder().setId("a").setDpid(1).setRegion("east"))
            .build());
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void watchShowsOnlyTheTenantsOwnReservationsByTheirOwnIds() throws Exception {
    NetquorumClient red = cluster.connect("c2", createTenant("red"));
    NetquorumClient blue = cluster.connect("c3", createTenant("blue"));
    red.reserve(createService("first", 10));
    blue.reserve(createService("hidden", 12));
    List<String> events = new CopyOnWriteArrayList<>();
    try (Watch _ =
        red.watchReservations(
            0,
            message -> {
              message.getChangedList().forEach(changed -> events.add("+" + changed.getId()));
              message.getReleasedIdsList().forEach(id -> events.add("-" + id));
            })) {
      waitUntil(events::size, size -> size > 0);
      blue.reserve(createService("first", 14));
      blue.release(createRelease("hidden"));
      red.release(createRelease("first"));
      waitUntil(() -> events, received -> received.contains("-first"));
    }
    assertEquals(List.of("+first", "-first"), events);
    assertEquals(Set.of("first"), TestCluster.listReservations(blue).keySet());

    String all = runCommand("token", "create", "all", "--role=reader", "--tenant=*").strip();
    assertTrue(TestCluster.listReservations(cluster.connect("c2", all)).containsKey("blue:first"));
    String plain = runCommand("token", "create", "plain", "--role=reader").strip();
    assertEquals(Set.of(), TestCluster.listReservations(cluster.connect("c2", plain)).keySet());
  }

  @Test
  void tokenOfATenantReadsNothingAboutTheNetwork() throws Exception {
    String secret = createTenant("green");
    for (String path :
        List.of(
            "topology",
            "load",
            "links",
            "inventory",
            "drains",
            "quorums",
            "switches/a/owner",
            "tenants",
            "tenants/default",
            "reservations?tenant=default",
            "../metrics")) {
      JsonNode reply = cluster.sendRequest("c2", secret, "GET", path, "");
      assertEquals("PERMISSION_DENIED", reply.path("reason").asText(), path);
    }
    JsonNode status = cluster.sendRequest("c2", secret, "GET", "status", "");
    assertEquals(0, status.path("switch_count").asInt());
    assertFalse(status.toString().contains("c3\""), status::toString);
    JsonNode own = cluster.sendRequest("c2", secret, "GET", "tenants/green", "");
    assertEquals("green", own.path("name").asText());

    cluster
        .runCommand("c1", cluster.operatorToken, "tenant", "delete", "green")
        .assertFailure("has tokens");
    runCommand("token", "revoke", "green");
    runCommand("tenant", "delete", "green");
    assertFalse(runCommand("tenant", "list").contains("green"));
  }

  @Test
  void restoredClusterEnforcesTheQuotasOfItsBackup(@TempDir Path directory) throws Exception {
    runCommand(
        "tenant", "put", "gray", "--max-reservations=1", "--endpoint=a:20", "--endpoint=a:21");
    operator.reserve(createService("gray:r", 20));
    GetTenantRequest request = GetTenantRequest.newBuilder().setName("gray").build();
    Tenant expected = operator.getTenant(request);
    assertEquals(1, expected.getReservationCount());
    Path backupFile = directory.resolve("backup");
    runCommand("backup", backupFile);

    try (SecuredCluster restored =
        new SecuredCluster(
            directory.resolve("restored"),
            TestMembers.createMembers(1, "east"),
            "--restore",
            backupFile)) {
      restored.startControllers(List.of("c1"));
      restored.waitUntilReady(List.of("c1"), restored.operatorToken);
      NetquorumClient client = restored.connect("c1", restored.operatorToken);
      assertEquals(expected, client.getTenant(request));
      NetquorumException refusal =
          assertThrows(NetquorumException.class, () -> client.reserve(createService("gray:s", 20)));
      assertEquals(Reason.QUOTA_EXCEEDED, refusal.getReason());
    }
  }

  @Test
  void tenantSeesNothingOfADeletedTenantOfItsName() throws Exception {
    NetquorumClient first = cluster.connect("c2", createTenant("pink"));
    long resumeIndex = readResumeIndex(first);
    first.reserve(createService("old", 30));
    first.release(createRelease("old"));
    runCommand("token", "revoke", "pink");
    runCommand("tenant", "delete", "pink");

    String secret = createTenant("pink");
    NetquorumClient second = cluster.connect("c2", secret);
    second.reserve(createService("new", 32));
    runCommand("tenant", "put", "pink", "--max-reservations=5");
    assertEquals(List.of("+new"), resumeWatch(second, resumeIndex, "new"));
    assertEquals(
        List.of("new"),
        cluster.sendRequest("c2", secret, "GET", "events", "").findValuesAsText("reservation_id"));
    JsonNode history = cluster.sendRequest("c2", secret, "GET", "reservations/old/history", "");
    assertEquals("NOT_FOUND", history.path("reason").asText());
  }

  @Test
  void resumedWatchHasTheReleaseOfAnIdThatATenantHasTakenSince() throws Exception {
    NetquorumClient plain =
        cluster.connect("c2", runCommand("token", "create", "older", "--role=application").strip());
    plain.reserve(createService("teal:r", 40));
    long resumeIndex = readResumeIndex(plain);
    NetquorumClient teal = cluster.connect("c2", createTenant("teal"));
    plain.release(createRelease("teal:r"));
    teal.reserve(createService("r", 42));
    plain.reserve(createService("last", 44));
    List<String> events = resumeWatch(plain, resumeIndex, "last");
    plain.release(createRelease("last"));
    assertEquals(List.of("-teal:r", "+last"), events);
  }

  private static long readResumeIndex(NetquorumClient client) throws Exception {
    AtomicLong resumeIndex = new AtomicLong();
    try (Watch _ =
        client.watchReservations(0, message -> resumeIndex.set(message.getResumeIndex()))) {
      waitUntil(resumeIndex::get, index -> index != 0);
      return resumeIndex.get();
    }
  }

  /** Returns the released and changed ids through the change of {@code lastId}. */
  private static List<String> resumeWatch(NetquorumClient client, long resumeIndex, String lastId)
      throws Exception {
    List<String> events = new CopyOnWriteArrayList<>();
    try (Watch _ =
        client.watchReservations(
            resumeIndex,
            message -> {
              message.getReleasedIdsList().forEach(id -> events.add("-" + id));
              message.getChangedList().forEach(changed -> events.add("+" + changed.getId()));
            })) {
      waitUntil(() -> events, received -> received.contains("+" + lastId));
    }
    return events;
  }

  /** Returns the secret of an application token that has the name of the tenant. */
  private static String createTenant(String name) throws Exception {
    runCommand("tenant", "put", name);
    return runCommand("token", "create", name, "--role=application", "--tenant", name).strip();
  }

  private static String runCommand(Object... arguments) throws Exception {
    return cluster.runCommand("c1", cluster.operatorToken, arguments).assertSuccess();
  }

  /** A service between two ports of one switch needs no connection to it until its installation. */
  private static ReserveRequest createService(String id, int inPort) {
    return ReserveRequest.newBuilder()
        .setId(id)
        .setSource("a")
        .setDestination("a")
        .setBandwidthMbps(1)
        .setMaxDelayUs(1)
        .setBidirectional(true)
        .setMatch(Match.newBuilder().setInPort(inPort).setEgressPort(inPort + 1))
        .setWaitFor(ReservationState.COMMITTED)
        .build();
  }

  private static ReleaseRequest createRelease(String id) {
    return ReleaseRequest.newBuilder().setId(id).setWaitFor(ReservationState.COMMITTED).build();
  }
}
