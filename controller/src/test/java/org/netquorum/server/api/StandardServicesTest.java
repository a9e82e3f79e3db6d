package org.netquorum.server.api;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.linecorp.armeria.client.WebClient;
import com.linecorp.armeria.client.grpc.GrpcClients;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.health.v1.HealthCheckRequest;
import io.grpc.health.v1.HealthCheckResponse;
import io.grpc.health.v1.HealthCheckResponse.ServingStatus;
import io.grpc.health.v1.HealthGrpc;
import io.grpc.reflection.v1.ServerReflectionGrpc;
import io.grpc.reflection.v1.ServerReflectionRequest;
import java.io.IOException;
import java.util.Iterator;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.netquorum.api.ReservationServiceGrpc;

/** gRPC health and reflection, and the OpenAPI document. */
@Timeout(120)
class StandardServicesTest {
  private final AtomicBoolean isReady = new AtomicBoolean();
  private ApiServer server;
  private String url;

  @BeforeEach
  void startServer() throws IOException {
    server = LoopbackServers.startServer(new EchoServices().createServices(), isReady::get);

    url = "http://127.0.0.1:" + server.getPort();
  }

  @AfterEach
  void stopServer() {
    server.close();
  }

  private <T> T createStub(Class<T> type) {
    return GrpcClients.builder(url).responseTimeoutMillis(0).build(type);
  }

  @Test
  void healthFollowsTheReadiness() {
    var health = createStub(HealthGrpc.HealthBlockingStub.class);
    HealthCheckRequest.Builder request = HealthCheckRequest.newBuilder();
    Iterator<HealthCheckResponse> changes = health.watch(request.build());
    assertEquals(ServingStatus.NOT_SERVING, changes.next().getStatus());
    isReady.set(true);
    assertEquals(ServingStatus.SERVING, changes.next().getStatus());
    request.setService(ReservationServiceGrpc.SERVICE_NAME);
    assertEquals(ServingStatus.SERVING, health.check(request.build()).getStatus());
    assertEquals(
        Status.Code.NOT_FOUND,
        assertThrows(
                StatusRuntimeException.class, () -> health.check(request.setService("x").build()))
            .getStatus()
            .getCode());
  }

  @Test
  void reflectionFindsTheServicesAndTheirSchema() throws Exception {
    var call =
        createStub(ServerReflectionGrpc.ServerReflectionBlockingV2Stub.class)
            .serverReflectionInfo();
    call.write(ServerReflectionRequest.newBuilder().setListServices("").build());
    String listing = call.read().toString();
    assertTrue(listing.contains(ReservationServiceGrpc.SERVICE_NAME), listing);
    call.write(
        ServerReflectionRequest.newBuilder()
            .setFileContainingSymbol(ReservationServiceGrpc.SERVICE_NAME + ".Resize")
            .build());
    FileDescriptorProto file =
        FileDescriptorProto.parseFrom(
            call.read().getFileDescriptorResponse().getFileDescriptorProto(0));
    assertEquals("netquorum/v1/reservation.proto", file.getName());
    assertTrue(file.getOptions().hasGoPackage());
    call.halfClose();
  }

  @Test
  void openApiDocumentHasEveryRouteWithItsTypesAndComments() throws IOException {
    WebClient client = WebClient.builder(url).responseTimeoutMillis(0).build();
    JsonNode document =
        new ObjectMapper().readTree(client.blocking().get("/openapi.json").contentUtf8());
    assertEquals(HttpRoute.ALL.size(), document.findValues("operationId").size());
    for (String reference : document.findValuesAsText("$ref")) {
      assertFalse(document.at(reference.substring(1)).isMissingNode(), reference);
    }
    JsonNode release = document.path("paths").path("/v1/reservations/{id}").path("delete");
    assertEquals("path", release.at("/parameters/0/in").asText());
    assertTrue(release.findValuesAsText("name").contains("netquorum-fence"));
    JsonNode priority = document.at("/components/schemas/ReserveRequest/properties/priority");
    assertEquals("integer", priority.path("type").asText());
    assertTrue(priority.path("description").asText().contains("the highest"), priority::toString);
  }
}
