package org.netquorum.server.api;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.linecorp.armeria.common.RpcRequest;
import io.grpc.Context;
import io.grpc.ManagedChannel;
import io.grpc.StatusException;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.Collections;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.netquorum.api.ApiException;
import org.netquorum.api.InventoryServiceGrpc;
import org.netquorum.api.Node;
import org.netquorum.api.Reason;
import org.netquorum.api.Topology;

@Timeout(120)
class InventoryRequestLimiterTest {
  private static final Topology ONE_NODE =
      Topology.newBuilder().addNodes(Node.getDefaultInstance()).build();

  private final EchoServices services = new EchoServices();
  private ApiServer server;
  private ManagedChannel channel;

  @BeforeEach
  void startServer() throws Exception {
    var registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    server = LoopbackServers.startServer(services.createServices(), registry, () -> true);
    channel = LoopbackServers.openChannel(server);
  }

  @AfterEach
  void stopServer() {
    channel.shutdownNow();
    server.close();
  }

  @Test
  void elementsOfACancelledLoadCountUntilItsHandlerEnds() throws Exception {
    var load =
        InventoryServiceGrpc.newFutureStub(channel)
            .loadTopology(
                Topology.newBuilder()
                    .setDryRun(true)
                    .addAllNodes(
                        Collections.nCopies(
                            ApiLimits.MAX_ELEMENT_COUNT - 1, Node.getDefaultInstance()))
                    .build());
    Context context = services.hangingCalls.take();
    load.cancel(true);
    EchoServices.awaitCancellation(context);

    var stub = InventoryServiceGrpc.newBlockingV2Stub(channel);
    var refusal = assertThrows(StatusException.class, () -> stub.loadTopology(ONE_NODE));
    assertEquals(Reason.OVERLOADED, ApiException.fromThrowable(refusal).getReason());
    assertJsonReplyContains("OVERLOADED");

    services.dryRuns.take().onError(new ApiException(Reason.NO_QUORUM, "end").toStatusException());
    // The handler ends in a task of the event loop, which could read the next request first.
    services.lastDryRunContext.eventLoop().submit(() -> {}).get();
    assertEquals(1, stub.loadTopology(ONE_NODE).getSwitchCount());
    assertJsonReplyContains("switch_count");
  }

  @Test
  void serverLibraryRetainsNoDataOfAStartedLoad() throws Exception {
    var _ =
        InventoryServiceGrpc.newFutureStub(channel)
            .loadTopology(ONE_NODE.toBuilder().setDryRun(true).build());
    services.hangingCalls.take();

    var retained = (RpcRequest) services.lastDryRunContext.log().partial().requestContent();
    var request = (LoadTopologyMethod.EncodedTopology) retained.params().getFirst();
    assertEquals(0, request.bytes().get().size());
  }

  @Test
  void requestThatFailsToDecodeReturnsItsMemory() {
    var limiter = new InventoryRequestLimiter(new ApiLimits(300, 300));
    var error = new ApiException(Reason.INVALID_ARGUMENT, "malformed");
    for (int count = 0; count < 2; count++) {
      var result =
          limiter.runRequest(
              100,
              ApiLimits.MAX_ELEMENT_COUNT,
              () -> {
                throw error;
              });
      assertEquals(error, result.exceptionNow());
    }
  }

  private void assertJsonReplyContains(String expectedText) throws Exception {
    try (var client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      var request =
          HttpRequest.newBuilder(
                  URI.create("http://127.0.0.1:" + server.getPort() + HttpRoute.INVENTORY_PATH))
              .PUT(HttpRequest.BodyPublishers.ofString("{\"nodes\": [{}]}"))
              .build();
      String body = client.send(request, HttpResponse.BodyHandlers.ofString()).body();
      assertTrue(body.contains(expectedText), body);
    }
  }
}
