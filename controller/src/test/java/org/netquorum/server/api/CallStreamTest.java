package org.netquorum.server.api;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.netquorum.server.api.EchoServices.awaitCancellation;

import io.grpc.Context;
import io.grpc.ManagedChannel;
import io.grpc.StatusException;
import io.grpc.stub.BlockingClientCall;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.netquorum.api.ApiException;
import org.netquorum.api.Call;
import org.netquorum.api.CallBatch;
import org.netquorum.api.CallResult;
import org.netquorum.api.CallServiceGrpc;
import org.netquorum.api.GetReservationRequest;
import org.netquorum.api.Reason;
import org.netquorum.api.Reservation;
import org.netquorum.api.ReserveRequest;
import org.netquorum.api.ResultBatch;
import org.netquorum.client.NetquorumClient;

@Timeout(120)
@ExtendWith(BufferLeakCheck.class)
class CallStreamTest {
  private final EchoServices services = new EchoServices();
  private ApiServer server;
  private NetquorumClient client;
  private ManagedChannel channel;

  @BeforeEach
  void startServer() throws IOException {
    server = LoopbackServers.startServer(services.createServices(), () -> true);

    channel = LoopbackServers.openChannel(server);
    client =
        NetquorumClient.newBuilder(List.of(URI.create("http://127.0.0.1:" + server.getPort())))
            .build()
            .withSingleAttempt();
    // Only the first calls of a client are unary.
    for (int count = 0; count < 20; count++) {
      client.getReservation(createGet("r1"));
    }
  }

  @AfterEach
  void stopServer() {
    client.close();
    channel.shutdownNow();
    server.close();
  }

  /** All calls must end within the 6 s of one attempt, with every buffer tracked for leaks. */
  @Test
  @Tag("timed")
  void eachOfManyConcurrentCallsGetsItsOwnResult() {
    // Together they exceed the size limit of a message and the limit on calls in progress.
    String prefix = "x".repeat(100);
    List<CompletableFuture<Reservation>> results =
        IntStream.range(0, 30_000)
            .mapToObj(index ->
                client
                    .withTimeout(Duration.ofMinutes(1))
                    .reserveAsync(ReserveRequest.newBuilder().setId(prefix + index).build()))
            .toList();
    for (int index = 0; index < results.size(); index++) {
      assertEquals(prefix + index, results.get(index).join().getId());
    }
  }

  @Test
  void refusalKeepsItsReasonAndMessage() {
    ApiException refusal =
        assertThrows(ApiException.class, () -> client.getReservation(createGet("fail-NO_PATH")));
    assertEquals(Reason.NO_PATH, refusal.getReason());
    assertEquals("caf\u00e9", refusal.getMessage());
  }

  @Test
  void timeoutCancelsTheCallAtTheController() throws Exception {
    var result = client.withTimeout(Duration.ofSeconds(2)).getReservationAsync(createGet("hang"));
    awaitCancellation(services.hangingCalls.take());
    assertTrue(
        assertThrows(ApiException.class, () -> NetquorumClient.await(result))
            .getMessage()
            .endsWith("timeout"));
  }

  @Test
  void closingTheClientEndsItsCalls() throws Exception {
    var result = client.getReservationAsync(createGet("hang"));
    Context context = services.hangingCalls.take();
    client.close();
    assertThrows(ApiException.class, () -> NetquorumClient.await(result));
    awaitCancellation(context);
  }

  @Test
  void writeThatReachedNoControllerHasAKnownOutcome() {
    client.close();
    client =
        NetquorumClient.newBuilder(List.of(URI.create("http://127.0.0.1:" + server.getPort())))
            .build()
            .withSingleAttempt();
    server.close();
    for (int count = 0; count < 40; count++) {
      assertEquals(
          Reason.NO_QUORUM,
          assertThrows(
                  ApiException.class, () -> client.reserve(ReserveRequest.getDefaultInstance()))
              .getReason());
    }
  }

  @Test
  void invalidCallsFailAloneAndAHalfClosedStreamDeliversAllResults() throws Exception {
    var stream = openStream();
    stream.write(
        CallBatch.newBuilder()
            .addCalls(Call.newBuilder().setCallId(1))
            .addCalls(createCall(2, "x".repeat(70_000)))
            .addCalls(createCall(3, "r3"))
            .addCalls(createCall(4, "hang"))
            .addCalls(Call.newBuilder().setCallId(4).setCancel(true))
            .build());
    stream.halfClose();
    Map<Long, CallResult> results = new HashMap<>();
    for (ResultBatch batch = stream.read(); batch != null; batch = stream.read()) {
      batch.getResultsList().forEach(result -> results.put(result.getCallId(), result));
    }
    assertEquals("action is required", results.get(1L).getFailure().getMessage());
    assertEquals(Reason.INVALID_ARGUMENT, results.get(2L).getFailure().getReason());
    assertEquals("r3", results.get(3L).getReservation().getId());
    assertFalse(results.containsKey(4L));
  }

  @Test
  void repeatedCallIdEndsTheStream() throws Exception {
    var stream = openStream();
    stream.write(
        CallBatch.newBuilder()
            .addCalls(createCall(7, "hang"))
            .addCalls(createCall(7, "r1"))
            .build());
    assertEquals(0, stream.read().getResultsCount());
    assertTrue(
        assertThrows(StatusException.class, stream::read).getMessage().contains("call_id 7"));
    awaitCancellation(services.hangingCalls.take());
  }

  private BlockingClientCall<CallBatch, ResultBatch> openStream() {
    return CallServiceGrpc.newBlockingV2Stub(channel).multiplexCalls();
  }

  private static Call.Builder createCall(long callId, String id) {
    return Call.newBuilder().setCallId(callId).setGetReservation(createGet(id));
  }

  private static GetReservationRequest createGet(String id) {
    return GetReservationRequest.newBuilder().setId(id).build();
  }
}
