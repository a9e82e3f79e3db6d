package org.netquorum.server.api;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.linecorp.armeria.client.WebClient;
import com.linecorp.armeria.common.AggregatedHttpResponse;
import com.linecorp.armeria.common.HttpHeaders;
import com.linecorp.armeria.common.HttpMethod;
import com.linecorp.armeria.common.RequestHeaders;
import io.grpc.Status;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.netquorum.api.ApiException;
import org.netquorum.api.GetReservationRequest;
import org.netquorum.api.Reason;

@Timeout(60)
@ExtendWith(BufferLeakCheck.class)
class GrpcProtocolErrorsTest {
  private final EchoServices services = new EchoServices();
  private ApiServer server;

  @BeforeEach
  void startServer() throws IOException {
    server = LoopbackServers.startServer(services.createServices(), () -> true);
  }

  @AfterEach
  void stopServer() {
    server.close();
  }

  @Test
  void callWithOneMessageSucceeds() {
    assertEquals("0", sendCall("GetReservation", createBody("r", 1)).get("grpc-status"));
  }

  @ParameterizedTest
  @CsvSource({"Release, 0", "Release, 2", "WatchReservations, 0", "WatchReservations, 2"})
  void callWithoutExactlyOneMessageIsRefusedAndNotRun(String method, int messageCount) {
    assertError(
        Status.Code.UNIMPLEMENTED,
        Reason.INVALID_ARGUMENT,
        sendCall(method, createBody("", messageCount)));
    assertTrue(services.releases.isEmpty() && services.hangingCalls.isEmpty());
  }

  @Test
  void unsupportedCompressionIsRefusedWithTheSupportedOnes() {
    HttpHeaders reply = sendCall("GetReservation", createBody("r", 1), "grpc-encoding", "deflate");
    assertError(Status.Code.UNIMPLEMENTED, Reason.INVALID_ARGUMENT, reply);
    assertEquals("gzip", reply.get("grpc-accept-encoding"));
  }

  @ParameterizedTest
  @CsvSource({"GetReservation, hang", "WatchReservations, ''"})
  void expiredTimeoutHasAnUnknownOutcome(String method, String id) {
    assertError(
        Status.Code.DEADLINE_EXCEEDED,
        Reason.OUTCOME_UNKNOWN,
        sendCall(method, createBody(id, 1), "grpc-timeout", "300m"));
  }

  private static byte[] createBody(String id, int messageCount) {
    byte[] message = GetReservationRequest.newBuilder().setId(id).build().toByteArray();
    ByteBuffer body = ByteBuffer.allocate(messageCount * (5 + message.length));
    while (body.hasRemaining()) {
      body.put((byte) 0).putInt(message.length).put(message);
    }
    return body.array();
  }

  /** Returns the headers and trailers of the reply. */
  private HttpHeaders sendCall(String method, byte[] body, String... header) {
    var headers =
        RequestHeaders.builder(HttpMethod.POST, "/netquorum.v1.ReservationService/" + method)
            .add("content-type", "application/grpc")
            .add("te", "trailers");
    if (header.length > 0) {
      headers.add(header[0], header[1]);
    }
    AggregatedHttpResponse response =
        WebClient.of("h2c://127.0.0.1:" + server.getPort())
            .blocking()
            .execute(headers.build(), body);
    return HttpHeaders.builder().add(response.headers()).add(response.trailers()).build();
  }

  private static void assertError(Status.Code code, Reason reason, HttpHeaders reply) {
    assertEquals(code.value(), reply.getInt("grpc-status"), reply::toString);
    assertEquals(reason.name(), reply.get(ApiException.REASON_TRAILER), reply::toString);
  }
}
