package org.netquorum.server.api;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.netquorum.server.api.EchoServices.awaitCancellation;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.UnknownFieldSet;
import com.linecorp.armeria.client.grpc.GrpcClients;
import io.grpc.Context;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.netquorum.api.ApiException;
import org.netquorum.api.Call;
import org.netquorum.api.CallBatch;
import org.netquorum.api.GetReservationRequest;
import org.netquorum.api.Match;
import org.netquorum.api.Node;
import org.netquorum.api.Reason;
import org.netquorum.api.ReservationServiceGrpc;
import org.netquorum.api.ReserveRequest;
import org.netquorum.api.Topology;
import org.netquorum.client.NetquorumClient;
import org.netquorum.client.Watch;

@Timeout(60)
@ExtendWith(BufferLeakCheck.class)
class ApiServerTest {
  private static final EchoServices SERVICES = new EchoServices();
  private static final AtomicBoolean READY = new AtomicBoolean();
  private static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private static ApiServer server;
  private static NetquorumClient client;

  @BeforeAll
  static void startServer() throws IOException {
    server = LoopbackServers.startServer(SERVICES.createServices(), READY::get);

    client = NetquorumClient.newBuilder(List.of(createUrl(""))).build().withSingleAttempt();
  }

  @AfterAll
  static void stopServer() {
    client.close();
    server.close();
  }

  private static URI createUrl(String path) {
    return URI.create("http://127.0.0.1:" + server.getPort() + path);
  }

  private static HttpResponse<String> sendRequest(String verb, String path, String body)
      throws Exception {
    return HTTP.send(
        HttpRequest.newBuilder(createUrl(path))
            .header("Content-Type", "application/x-www-form-urlencoded")
            .method(verb, HttpRequest.BodyPublishers.ofString(body))
            .build(),
        HttpResponse.BodyHandlers.ofString());
  }

  private static JsonNode parseBody(HttpResponse<String> response) throws IOException {
    return new ObjectMapper().readTree(response.body());
  }

  private static void assertError(
      HttpResponse<String> response, int status, Reason reason, String text) throws IOException {
    assertEquals(status, response.statusCode(), response.body());
    assertEquals(reason.name(), parseBody(response).get("reason").asText());
    assertTrue(parseBody(response).get("message").asText().contains(text), response.body());
  }

  @Test
  void unknownFieldsOfARequestAreDiscarded() {
    Match match = Match.newBuilder().setVlan(7).build();
    UnknownFieldSet unknown =
        UnknownFieldSet.newBuilder()
            .addField(3000, UnknownFieldSet.Field.newBuilder().addVarint(1).build())
            .build();
    ReserveRequest request =
        ReserveRequest.newBuilder().setMatch(match.toBuilder().setUnknownFields(unknown)).build();
    var stub =
        GrpcClients.newClient(
            createUrl(""), ReservationServiceGrpc.ReservationServiceBlockingStub.class);
    assertEquals(match, stub.reserve(request).getMatch());

    CallBatch batch =
        CallBatch.newBuilder().addCalls(Call.newBuilder().setReserve(request)).build();
    Call call = CallBatchReader.MARSHALLER.parse(batch.toByteString().newInput()).readCall();
    assertEquals(match, call.getReserve().getMatch());
  }

  @ParameterizedTest
  @CsvSource({"caf\u00e9", "?id=caf\u00e9"})
  void unescapedUtf8InTheUrlIsRefused(String target) throws Exception {
    String request =
        "GET /v1/reservations/" + target + " HTTP/1.1\r\nHost: a\r\nConnection: close\r\n\r\n";
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.getPort())) {
      socket.getOutputStream().write(request.getBytes(StandardCharsets.UTF_8));
      String response = new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
      assertTrue(response.startsWith("HTTP/1.1 400"), response);
      assertTrue(response.contains("percent-encoded UTF-8"), response);
    }
  }

  @Test
  void cleartextUpgradeIsDeclined() throws Exception {
    try (HttpClient http = HttpClient.newHttpClient()) {
      for (int count = 0; count < 2; count++) {
        HttpResponse<String> response =
            http.send(
                HttpRequest.newBuilder(createUrl("/healthz")).build(),
                HttpResponse.BodyHandlers.ofString());
        assertEquals(HttpClient.Version.HTTP_1_1, response.version());
        assertEquals("ok\n", response.body());
      }
    }
  }

  @Test
  void pipelinedRequestStartsOnlyAfterTheResponseToTheOneBeforeIt() throws Exception {
    String release = "DELETE /v1/reservations/r HTTP/1.1\r\nHost: a\r\n\r\n";
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.getPort())) {
      socket.getOutputStream().write(release.repeat(3).getBytes(StandardCharsets.US_ASCII));
      for (int count = 0; count < 3; count++) {
        var observer = SERVICES.releases.take();
        assertNull(SERVICES.releases.poll(100, TimeUnit.MILLISECONDS));
        observer.onError(new ApiException(Reason.NOT_FOUND, "absent").toStatusException());
      }
    }
  }

  @Test
  void timeoutOfAStartedWriteGetsStatus504() throws Exception {
    String release = "DELETE /v1/reservations/r HTTP/1.1\r\nHost: a\r\nConnection: close\r\n\r\n";
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.getPort())) {
      socket.getOutputStream().write(release.getBytes(StandardCharsets.US_ASCII));
      SERVICES.releases.take();
      SERVICES.lastReleaseContext.timeoutNow();
      String response = new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
      assertTrue(response.startsWith("HTTP/1.1 504"), response);
      assertTrue(response.contains("OUTCOME_UNKNOWN"), response);
    }
  }

  @Test
  void timeoutOfAPipelinedRequestExcludesItsWait() throws Exception {
    String release = "DELETE /v1/reservations/r HTTP/1.1\r\nHost: a\r\n\r\n";
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.getPort())) {
      socket.getOutputStream().write(release.repeat(2).getBytes(StandardCharsets.US_ASCII));
      var first = SERVICES.releases.take();
      assertNull(SERVICES.releases.poll(300, TimeUnit.MILLISECONDS));
      long endNanos = System.nanoTime();
      first.onError(new ApiException(Reason.NOT_FOUND, "absent").toStatusException());
      SERVICES.releases.take();

      var context = SERVICES.lastReleaseContext;
      long deadlineNanos =
          context.log().partial().requestStartTimeNanos()
              + TimeUnit.MILLISECONDS.toNanos(context.requestTimeoutMillis());
      long remainingMillis = TimeUnit.NANOSECONDS.toMillis(deadlineNanos - endNanos);
      assertTrue(remainingMillis > 59_850, "remainingMillis is " + remainingMillis);
    }
  }

  @ParameterizedTest
  @CsvSource({"x,9000", "%,3000", "\ud83d\ude00,700", "\ud83d\ude00,9000"})
  void refusalThatQuotesALongValueKeepsItsReason(String character, int count) {
    String id = "quote-" + character.repeat(count);
    ApiException error =
        assertThrows(
            ApiException.class,
            () -> client.getReservation(GetReservationRequest.newBuilder().setId(id).build()));
    assertEquals(Reason.INVALID_ARGUMENT, error.getReason());
    assertTrue(error.getMessage().matches("id \"quote-.*\\.{3}.*\" is too long"));
  }

  @Test
  void responseHasSnakeCaseNamesDefaultsAndNumbers() throws Exception {
    JsonNode reservation =
        parseBody(
            sendRequest(
                "PUT",
                "/v1/reservations/r1?wait_for=COMMITTED",
                "{\"bandwidth_mbps\": 5e9, \"source\": null, \"match\": {\"in_port\": 4294967295}}"));
    assertEquals("r1", reservation.get("id").textValue());
    assertEquals("COMMITTED", reservation.get("state").textValue());
    assertEquals(5_000_000_000L, reservation.get("bandwidth_mbps").longValue());
    assertEquals(4_294_967_295L, reservation.at("/match/in_port").longValue());
    assertEquals("0", reservation.get("delay_us").toString());
    assertEquals("[]", reservation.get("path").toString());
  }

  @ParameterizedTest
  @CsvSource({
    "a%2Fb,a/b",
    "a%20b+c,a b+c",
    "a;b,a;b",
    "%25%32,%2",
    "caf%C3%A9,caf\u00e9",
    "a..b,a..b",
    "%3F%23,?#",
    "a:b,a:b",
    "%F0%9F%98%80,\ud83d\ude00",
    "?id=..%2Fa,../a",
    "?id=..,.."
  })
  void idIsPercentDecodedOnce(String encoded, String expected) throws Exception {
    HttpResponse<String> response = sendRequest("GET", "/v1/reservations/" + encoded, "");
    assertEquals(expected, parseBody(response).path("id").textValue(), response.body());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"bandwidth_mbps": "fast"}       | bandwidth_mbps must be a 64-bit integer, but is "fast"
          {"bandwidth_mbps": 1.5}          | bandwidth_mbps must be a 64-bit integer, but is "1.5"
          {"bandwidth_mbps": 1e19}         | bandwidth_mbps must be a 64-bit integer, but is "1e19"
          {"bandwidth_mbps": 1e999999999}  | bandwidth_mbps must be a 64-bit integer
          {"bandwidth_mbps": 1e-999999999} | bandwidth_mbps must be a 64-bit integer
          {"bandwidth_mbps": true}         | bandwidth_mbps must be a 64-bit integer, but is true
          {"source": 7}                    | source must be a Unicode string, but is 7
          {"source": "\\ud800"}            | source must be a Unicode string
          {"match": {"vlan": -1}}          | match.vlan must be an unsigned 32-bit integer, but is "-1"
          {"match": {"tag": 3}}            | unknown field "match.tag" with value 3
          {"match": []}                    | match must be a JSON object, but is [...]
          {"wait_for": "SOON"}             | wait_for must be one of
          {"id": "other"}                  | id has two values: "other" and "r1"
          {"source": "a", "source": "b"}   | source
          {"source": "a"                   | body is not valid JSON at line 1
          {} {}                            | body must be one JSON object
          [1]                              | body must be a JSON object
          """)
  void badBodyIsRefusedWithItsFieldAndValue(String body, String message) throws Exception {
    assertError(
        sendRequest("PUT", "/v1/reservations/r1", body), 400, Reason.INVALID_ARGUMENT, message);
  }

  @ParameterizedTest
  @CsvSource({
    "GET,/v1/links?port=x,400,INVALID_ARGUMENT,port must be",
    "GET,/v1/links?colour=red,400,INVALID_ARGUMENT,colour",
    "GET,/v1/reservations/%FF,400,INVALID_ARGUMENT,%FF",
    "POST,/v1/reservations/r1,405,INVALID_ARGUMENT,POST",
    "GET,/v1/reservations/%2E%2E,400,INVALID_ARGUMENT,path",
    "GET,/v1/nothing,404,NOT_FOUND,/v1/nothing",
    "GET,/nothing,404,NOT_FOUND,/nothing",
    "GET,/v1/reservations/throw,404,NOT_FOUND,thrown"
  })
  void badUrlIsRefusedWithAReason(String verb, String path, int status, Reason reason, String text)
      throws Exception {
    assertError(sendRequest(verb, path, ""), status, reason, text);
  }

  @ParameterizedTest
  @CsvSource({
    "NOT_FOUND,404",
    "ALREADY_EXISTS,409",
    "NO_PATH,409",
    "NO_CAPACITY,409",
    "NO_QUORUM,503",
    "STALE_VIEW,503",
    "OVERLOADED,429",
    "OUTCOME_UNKNOWN,504"
  })
  void serviceErrorKeepsItsReasonInBothProtocols(Reason reason, int status) throws Exception {
    assertError(
        sendRequest("GET", "/v1/reservations/fail-" + reason, ""), status, reason, "caf\u00e9");
    ApiException error =
        assertThrows(
            ApiException.class,
            () ->
                client.getReservation(
                    GetReservationRequest.newBuilder().setId("fail-" + reason).build()));
    assertEquals(reason, error.getReason());
    assertEquals("caf\u00e9", error.getMessage());
  }

  @Test
  void oversizedRequestIsRefusedInBothProtocols() throws Exception {
    String source = "x".repeat(70_000);
    assertError(
        sendRequest("PUT", "/v1/reservations/r1", "{\"source\": \"" + source + "\"}"),
        413,
        Reason.INVALID_ARGUMENT,
        "65536");
    ApiException error =
        assertThrows(
            ApiException.class,
            () -> client.reserve(ReserveRequest.newBuilder().setSource(source).build()));
    assertEquals(Reason.INVALID_ARGUMENT, error.getReason(), error.getMessage());
  }

  @Test
  void topologyMayExceedTheLimitOfOtherRequests() throws Exception {
    Topology topology =
        Topology.newBuilder()
            .addAllNodes(
                Collections.nCopies(
                    100_000, Node.newBuilder().setId("x".repeat(120)).setDpid(-1).build()))
            .build();
    assertEquals(100_000, client.loadTopology(topology).getSwitchCount());
    String json = new String(JsonMessageWriter.toJson(topology), StandardCharsets.UTF_8);
    assertEquals(
        100_000,
        parseBody(sendRequest("PUT", "/v1/inventory", json)).get("switch_count").intValue());
  }

  @Test
  void unknownGrpcMethodIsAPermanentError() {
    assertEquals(
        Reason.INVALID_ARGUMENT, assertThrows(ApiException.class, client::getQuorums).getReason());
  }

  @Test
  void closedHttpConnectionCancelsTheContext() throws Exception {
    Context context;
    try (Socket socket = new Socket(java.net.InetAddress.getLoopbackAddress(), server.getPort())) {
      socket
          .getOutputStream()
          .write(
              "GET /v1/reservations/hang HTTP/1.1\r\nHost: a\r\n\r\n"
                  .getBytes(StandardCharsets.UTF_8));
      context = SERVICES.hangingCalls.take();
      assertFalse(context.isCancelled());
    }
    awaitCancellation(context);
  }

  @Test
  void expiredGrpcDeadlineCancelsTheContext() throws Exception {
    client
        .withTimeout(Duration.ofSeconds(2))
        .getReservationAsync(GetReservationRequest.newBuilder().setId("hang").build());
    awaitCancellation(SERVICES.hangingCalls.take());
  }

  @Test
  void closedWatchCancelsTheContext() throws Exception {
    Watch watch = client.watchReservations(0, events -> {});
    Context context = SERVICES.hangingCalls.take();
    assertFalse(context.isCancelled());
    watch.close();
    awaitCancellation(context);
  }

  @Test
  void readinessFollowsItsSupplier() throws Exception {
    assertEquals(200, sendRequest("GET", "/healthz", "").statusCode());
    assertEquals(503, sendRequest("GET", "/readyz", "").statusCode());
    READY.set(true);
    assertEquals(200, sendRequest("GET", "/readyz", "").statusCode());
  }

  @Test
  void metricsCountCallsByMethodAndOutcome() throws Exception {
    sendRequest("GET", "/v1/reservations/fail-PERMISSION_DENIED", "");
    String metrics = sendRequest("GET", "/metrics", "").body();
    assertTrue(
        metrics.contains(
            "netquorum_api_requests_total{method=\"GetReservation\",outcome=\"PERMISSION_DENIED\"} 1.0"),
        metrics);
  }

  @Test
  void portInUseIsReportedWithItsAddress() throws IOException {
    try (ApiServer other =
        new ApiServer(
            "127.0.0.1",
            server.getPort(),
            null,
            null,
            List.of(),
            new PrometheusMeterRegistry(PrometheusConfig.DEFAULT),
            READY::get)) {
      assertTrue(
          assertThrows(IOException.class, other::start)
              .getMessage()
              .contains("127.0.0.1:" + server.getPort()));
    }
  }
}
