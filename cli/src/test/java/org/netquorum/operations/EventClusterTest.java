package org.netquorum.operations;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.netquorum.operations.TestCluster.CONTROLLERS;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.netquorum.api.Event;
import org.netquorum.api.ListEventsRequest;
import org.netquorum.local.TestMembers;

/** The actors of events, and their HTTP and CLI forms, on a cluster with tokens. */
@Tag("cluster")
@Timeout(300)
class EventClusterTest {
  private static final String TOPOLOGY =
      """
      {"nodes": [{"id": "a", "dpid": 1, "region": "east"}], "links": []}
      """;

  @Test
  void eventsNameTheirTokensAfterARevocationAndARestart(@TempDir Path directory) throws Exception {
    try (var cluster = new SecuredCluster(directory, TestMembers.createMembers(3, "east"))) {
      cluster.startControllers(CONTROLLERS);
      String operator = cluster.operatorToken;
      cluster.waitUntilReady(CONTROLLERS, operator);
      String shift = createToken(cluster, "night-shift", "operator");
      String reader = createToken(cluster, "dashboard", "reader");
      cluster.sendRequest("c2", shift, "PUT", "inventory", TOPOLOGY);
      cluster.sendRequest("c2", shift, "PUT", "drains?switch=a", "");
      cluster.sendRequest("c3", operator, "DELETE", "tokens/night-shift", "");

      JsonNode events =
          cluster.sendRequest("c1", operator, "GET", "events?cause=REQUEST", "").get("events");
      assertEquals(
          List.of("TOKEN_CREATED", "TOKEN_CREATED", "TOKEN_REVOKED"),
          events.findValuesAsText("kind"));
      assertEquals(
          List.of("night-shift", "dashboard", "night-shift"), events.findValuesAsText("token"));
      assertEquals(List.of("operator", "operator", "operator"), events.findValuesAsText("actor"));
      assertEquals(List.of("c1", "c1", "c3"), events.findValuesAsText("controller"));
      assertEquals(
          List.of("INVENTORY_LOADED", "DRAIN_STARTED"),
          cluster.sendRequest("c1", reader, "GET", "events", "").findValuesAsText("kind"));
      assertEquals(
          "NOT_FOUND",
          cluster
              .sendRequest("c1", reader, "GET", "reservations/absent/history", "")
              .get("reason")
              .asText());

      List<Event> expected = listEvents(cluster, "c1");
      cluster.killProcesses(CONTROLLERS);
      cluster.startControllers(CONTROLLERS);
      cluster.waitUntilReady(CONTROLLERS, operator);
      for (String id : CONTROLLERS) {
        assertEquals(expected, listEvents(cluster, id));
      }
      CommandResult result = cluster.runCommand("c2", reader, "events", "--kind=drain_started");
      result.assertSuccess();
      assertTrue(
          result.output().matches("TIME .*\n\\S+Z +DRAIN_STARTED +a +night-shift .*\n"),
          result.output());
    }
  }

  private static String createToken(SecuredCluster cluster, String name, String role)
      throws Exception {
    String body = "{\"role\": \"" + role + "\"}";
    return cluster
        .sendRequest("c1", cluster.operatorToken, "PUT", "tokens/" + name, body)
        .get("secret")
        .asText();
  }

  private static List<Event> listEvents(SecuredCluster cluster, String id) throws Exception {
    return cluster
        .connect(id, cluster.operatorToken)
        .listEvents(ListEventsRequest.getDefaultInstance())
        .getEventsList();
  }
}
