package org.netquorum.view;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.grpc.MethodDescriptor;
import io.grpc.StatusRuntimeException;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.net.CookieManager;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.netquorum.api.ApiException;
import org.netquorum.api.LinkLoad;
import org.netquorum.api.LinkStatus;
import org.netquorum.api.LoadView;
import org.netquorum.api.Reason;
import org.netquorum.api.TopologyView;
import org.netquorum.api.ViewRequest;
import org.netquorum.api.ViewServiceGrpc;
import org.netquorum.client.NetquorumClient;
import org.netquorum.client.Watch;
import org.netquorum.client.wire.Session;
import org.netquorum.inventory.Inventory;
import org.netquorum.server.api.ApiServer;
import org.netquorum.server.api.JsonMessageWriter;
import org.netquorum.server.service.ViewGrpcService;
import org.netquorum.view.peer.ViewClock;
import org.netquorum.view.read.LinkWriter;
import org.netquorum.view.read.ReplyLabel;
import org.netquorum.view.read.ViewReply;

/** Sends replies whose encoding takes simulated time through the real gRPC and HTTP server. */
@Timeout(120)
class ViewEncodingTest {
  private static final String SOURCE = "caf\u00e9 \"1\"\\";
  private static final String TOKEN =
      encodeToken(createSession(5).addPositions(Session.Position.newBuilder().setStream(1)));
  private static final ViewRequest REQUEST = ViewRequest.getDefaultInstance();
  private static final String REMOVAL_TOKEN = encodeToken(createSession(7));
  private static final Inventory INVENTORY =
      new Inventory(
          1,
          List.of(new Inventory.Switch(SOURCE, 1, "r"), new Inventory.Switch("b", 2, "r")),
          new int[] {0, 1},
          new int[] {7, 0xffff_ff00},
          new long[] {1000},
          new int[] {1});

  /** Is 100 ms old at first, and ages by {@code encodingMillis} while its links are written. */
  private final class SlowReply implements ViewReply {
    private final Message otherFields;
    private long ageMillis = 100;

    SlowReply(Message otherFields) {
      this.otherFields = otherFields;
    }

    @Override
    public Inventory getInventory() {
      return INVENTORY;
    }

    @Override
    public int getLinkCount() {
      return 2;
    }

    @Override
    public void writeLinks(LinkWriter writer) throws IOException {
      if (otherFields instanceof LoadView) {
        writer.writeLoad(0, 12.5, 0.0125, -1);
      } else {
        writer.writeStatus(
            0,
            LinkStatus.newBuilder()
                .setState(LinkStatus.State.UP)
                .setDamped(true)
                .setVerification(LinkStatus.Verification.VERIFIED)
                .setVerifiedMtu(1512)
                .build());
        writer.writeStatus(0, LinkStatus.newBuilder().setState(LinkStatus.State.DOWN).build());
      }
      ageMillis += encodingMillis;
    }

    @Override
    public Message buildOtherFields() {
      return otherFields;
    }

    @Override
    public double getInventoryAgeMillis() {
      return 1000 + ageMillis;
    }

    @Override
    public String getSessionToken() {
      return TOKEN;
    }

    @Override
    public double checkAgeMillis() {
      return ReplyLabel.checkAgeMillis(ageMillis * ViewClock.MILLISECOND_NANOS);
    }
  }

  private final TopologyView topologyFields =
      TopologyView.newBuilder().setSessionToken(TOKEN).addStaleSwitches("c").build();
  private final List<String> receivedTokens = new CopyOnWriteArrayList<>();
  private volatile long encodingMillis = 25;
  private ApiServer server;
  private NetquorumClient client;

  @BeforeEach
  void startServer() throws IOException {
    server =
        new ApiServer(
            "127.0.0.1",
            0,
            null,
            null,
            List.of(() ->
                ViewGrpcService.bindMethods(
                    (request, observer) -> {
                      receivedTokens.add(request.getSessionToken());
                      if (request.getSwitch().equals("removed")) {
                        observer.onError(
                            new ApiException(Reason.NOT_FOUND, "removed", REMOVAL_TOKEN)
                                .toStatusException());
                        return;
                      }
                      observer.onNext(new SlowReply(topologyFields));
                      observer.onCompleted();
                    },
                    (request, observer) -> {
                      receivedTokens.add(request.getSessionToken());
                      observer.onNext(new SlowReply(LoadView.getDefaultInstance()));
                      observer.onCompleted();
                    },
                    (_, observer) -> observer.onNext(new SlowReply(topologyFields)))),
            new PrometheusMeterRegistry(PrometheusConfig.DEFAULT),
            () -> true);
    server.start();
    client =
        NetquorumClient.newBuilder(List.of(createUrl("")))
            .build()
            .withSingleAttempt()
            .withTimeout(Duration.ofSeconds(60));
  }

  @AfterEach
  void stopServer() {
    client.close();
    server.close();
  }

  @Test
  void topologyHasAllFieldsAndAnAgeThatIncludesItsEncoding() throws Exception {
    LinkStatus.Builder link =
        LinkStatus.newBuilder()
            .setSource(SOURCE)
            .setTarget("b")
            .setSourcePort(7)
            .setTargetPort(0xffff_ff00);
    TopologyView expected =
        topologyFields.toBuilder()
            .addLinks(
                link.setState(LinkStatus.State.UP)
                    .setDamped(true)
                    .setVerification(LinkStatus.Verification.VERIFIED)
                    .setVerifiedMtu(1512))
            .addLinks(
                link.setState(LinkStatus.State.DOWN)
                    .setDamped(false)
                    .clearVerification()
                    .clearVerifiedMtu())
            .setAgeMs(125)
            .setInventoryAgeMs(1125)
            .build();
    assertEquals(expected, client.getTopology(REQUEST));
    assertJsonEquals(expected, "/v1/topology");
    CompletableFuture<TopologyView> watched = new CompletableFuture<>();
    try (Watch _ = client.watchTopology(REQUEST, watched::complete)) {
      // A watch keeps a link's last state, and adds its time in the client to both ages.
      TopologyView message = watched.get();
      assertTrue(message.getAgeMs() >= 125, message.toString());
      assertEquals(message.getAgeMs() + 1000, message.getInventoryAgeMs(), 1e-6);
      assertEquals(
          expected.toBuilder().removeLinks(0).build(),
          message.toBuilder().setAgeMs(125).setInventoryAgeMs(1125).build());
    }
  }

  @Test
  void cookieJarKeepsOneSessionPerClassUnlessARequestHasAToken() throws Exception {
    try (HttpClient http =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .cookieHandler(new CookieManager())
            .build()) {
      for (String path :
          List.of("topology", "topology", "topology?session_token=own", "load", "load")) {
        http.send(
            HttpRequest.newBuilder(createUrl("/v1/" + path)).build(),
            HttpResponse.BodyHandlers.discarding());
      }
    }
    assertEquals(List.of("", TOKEN, "own", encodeToken(createSession(5)), TOKEN), receivedTokens);
  }

  @Test
  void cookieJarKeepsTheInventoryRevisionOfNotFoundForBothClasses() throws Exception {
    try (HttpClient http = HttpClient.newBuilder().cookieHandler(new CookieManager()).build()) {
      List<String> bodies = new ArrayList<>();
      for (String path : List.of("topology?switch=removed", "load", "topology")) {
        HttpRequest request =
            HttpRequest.newBuilder(createUrl("/v1/" + path))
                .version(HttpClient.Version.HTTP_1_1)
                .build();
        bodies.add(http.send(request, HttpResponse.BodyHandlers.ofString()).body());
      }
      assertTrue(bodies.getFirst().contains(REMOVAL_TOKEN), bodies.getFirst());
    }
    assertEquals(List.of("", REMOVAL_TOKEN, REMOVAL_TOKEN), receivedTokens);
  }

  @Test
  void clientKeepsTheInventoryRevisionOfNotFoundForBothClasses() {
    ViewRequest removed = ViewRequest.newBuilder().setSwitch("removed").build();
    assertEquals(
        REMOVAL_TOKEN,
        assertThrows(ApiException.class, () -> client.getTopology(removed)).getSessionToken());
    client.getLoad(REQUEST);
    client.getTopology(REQUEST);
    assertEquals(List.of("", REMOVAL_TOKEN, REMOVAL_TOKEN), receivedTokens);
  }

  private static Session.Builder createSession(long inventoryRevision) {
    return Session.newBuilder().setInventoryRevision(inventoryRevision);
  }

  private static String encodeToken(Session.Builder session) {
    return Base64.getUrlEncoder().withoutPadding().encodeToString(session.build().toByteArray());
  }

  @Test
  void loadHasAllFieldsAndAnAgeThatIncludesItsEncoding() throws Exception {
    LoadView expected =
        LoadView.newBuilder()
            .addLinks(
                LinkLoad.newBuilder()
                    .setSource(SOURCE)
                    .setTarget("b")
                    .setSourcePort(7)
                    .setTargetPort(0xffff_ff00)
                    .setLoadMbps(12.5)
                    .setUtilization(0.0125)
                    .setTransmittedBytes(-1))
            .setAgeMs(125)
            .setInventoryAgeMs(1125)
            .build();
    assertEquals(expected, client.getLoad(REQUEST));
    assertJsonEquals(expected, "/v1/load");
  }

  @Test
  void replyThatExceedsTheAgeBoundDuringItsEncodingIsRefused() throws Exception {
    encodingMillis = 401;
    assertEquals(
        Reason.STALE_VIEW,
        assertThrows(ApiException.class, () -> client.getTopology(REQUEST)).getReason());
    CompletableFuture<?> watch = client.call(ViewServiceGrpc.getWatchTopologyMethod(), REQUEST);
    assertTrue(
        assertThrows(ApiException.class, () -> NetquorumClient.await(watch))
            .getMessage()
            .contains("age_ms 501.0"));
    assertEquals("STALE_VIEW", readJson("/v1/topology").get("reason").asText());
  }

  @Test
  @SuppressWarnings("unchecked")
  void staleReplyFailsBeforeTheTransportBuffersAnyOfIt() throws Exception {
    ViewReply reply =
        Reflection.newProxy(
            ViewReply.class,
            (_, method, _) -> {
              if (method.getName().equals("checkAgeMillis")) {
                throw new ApiException(Reason.STALE_VIEW, "age_ms is 501");
              }
              return ByteString.copyFromUtf8("links");
            });
    var descriptor =
        (MethodDescriptor<?, ViewReply>)
            ViewGrpcService.bindMethods((_, _) -> {}, (_, _) -> {}, (_, _) -> {})
                .getMethod(ViewServiceGrpc.getGetTopologyMethod().getFullMethodName())
                .getMethodDescriptor();

    assertThrows(StatusRuntimeException.class, () -> descriptor.streamResponse(reply));
  }

  private void assertJsonEquals(Message expected, String path) throws Exception {
    assertEquals(new ObjectMapper().readTree(JsonMessageWriter.toJson(expected)), readJson(path));
  }

  private JsonNode readJson(String path) throws Exception {
    try (HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      HttpRequest request = HttpRequest.newBuilder(createUrl(path)).build();
      return new ObjectMapper()
          .readTree(http.send(request, HttpResponse.BodyHandlers.ofString()).body());
    }
  }

  private URI createUrl(String path) {
    return URI.create("http://127.0.0.1:" + server.getPort() + path);
  }
}
