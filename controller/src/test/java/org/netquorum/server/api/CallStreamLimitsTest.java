package org.netquorum.server.api;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.grpc.Context;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.StatusException;
import io.grpc.stub.BlockingClientCall;
import io.grpc.stub.MetadataUtils;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.netquorum.api.ApiException;
import org.netquorum.api.Call;
import org.netquorum.api.CallBatch;
import org.netquorum.api.CallHeartbeats;
import org.netquorum.api.CallServiceGrpc;
import org.netquorum.api.GetReservationRequest;
import org.netquorum.api.Reason;
import org.netquorum.api.ReleaseRequest;
import org.netquorum.api.ReservationServiceGrpc;
import org.netquorum.api.ResultBatch;

/** A call stream at its limits, driven by a plain gRPC client. */
@Timeout(120)
@ExtendWith(BufferLeakCheck.class)
class CallStreamLimitsTest {
  private final EchoServices services = new EchoServices();
  private ApiServer server;
  private ManagedChannel channel;
  private BlockingClientCall<CallBatch, ResultBatch> stream;

  @BeforeEach
  void openStream() throws Exception {
    var registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    server = LoopbackServers.startServer(services.createServices(), registry, () -> true);
    channel = LoopbackServers.openChannel(server);
    stream = CallServiceGrpc.newBlockingV2Stub(channel).multiplexCalls();
    assertEquals(0, stream.read().getResultsCount());
  }

  @AfterEach
  void stopServer() {
    channel.shutdownNow();
    server.close();
  }

  @Test
  void streamThatIsNotReadDoesNotBlockItsConnection() throws Exception {
    CallBatch.Builder batch = CallBatch.newBuilder();
    for (int callId = 1; callId <= ApiServer.MAX_CALLS_PER_CONNECTION; callId++) {
      batch.addCalls(createCall(callId, "hang"));
    }
    stream.write(batch.build());
    for (int count = 0; count < batch.getCallsCount(); count++) {
      services.hangingCalls.take();
    }
    CallBatch unread = CallBatch.newBuilder().addCalls(createCall(0, "x".repeat(60_000))).build();
    assertThrows(
        TimeoutException.class,
        () -> {
          for (int count = 0; count < 100; count++) {
            stream.write(unread, 1, TimeUnit.SECONDS);
          }
        });

    var unary =
        ReservationServiceGrpc.newBlockingV2Stub(channel).withDeadlineAfter(30, TimeUnit.SECONDS);
    assertEquals("r", unary.getReservation(createCall(0, "r").getGetReservation()).getId());
  }

  @Test
  void streamThatIsNotReadGetsHeartbeatsOnlyOnRequest() throws Exception {
    stream.write(CallBatch.newBuilder().addCalls(createCall(1, "hang")).build());
    services.hangingCalls.take();
    var headers = new Metadata();
    headers.put(CallHeartbeats.HEADER, "true");
    BlockingClientCall<CallBatch, ResultBatch> blocked =
        CallServiceGrpc.newBlockingV2Stub(channel)
            .withInterceptors(MetadataUtils.newAttachHeadersInterceptor(headers))
            .multiplexCalls();
    assertFalse(blocked.read().getHeartbeat());
    CallBatch.Builder batch = CallBatch.newBuilder();
    for (int callId = 0; callId <= ApiServer.MAX_CALLS_PER_CONNECTION; callId++) {
      batch.addCalls(createCall(callId, "hang"));
    }
    blocked.write(batch.build());
    blocked.write(CallBatch.getDefaultInstance());
    for (int count = 0; count < 3; count++) {
      assertEquals(CallHeartbeats.MESSAGE, blocked.read());
    }
    assertThrows(TimeoutException.class, () -> stream.read(100, TimeUnit.MILLISECONDS));
  }

  @Test
  void oversizedBatchLeavesTheOutcomeOfRunningCallsUnknown() throws Exception {
    stream.write(CallBatch.newBuilder().addCalls(createCall(1, "hang")).build());
    Context context = services.hangingCalls.take();
    stream.write(
        CallBatch.newBuilder()
            .addCalls(createCall(2, "x".repeat(CallStream.MAX_BATCH_BYTES)))
            .build());

    StatusException failure = assertThrows(StatusException.class, stream::read);
    assertEquals(Reason.OUTCOME_UNKNOWN, ApiException.fromThrowable(failure).getReason());
    CountDownLatch cancelled = new CountDownLatch(1);
    context.addListener(_ -> cancelled.countDown(), Runnable::run);
    cancelled.await();
  }

  @Test
  void cancellationDoesNotAffectALaterCallWithTheSameId() throws Exception {
    stream.write(
        CallBatch.newBuilder()
            .addCalls(Call.newBuilder().setCallId(1).setCancel(true))
            .addCalls(createCall(1, "r"))
            .build());
    stream.halfClose();
    assertEquals("r", stream.read().getResults(0).getReservation().getId());
  }

  @Test
  void batchStartsNoMoreCallsThanTheLimit() throws Exception {
    CallBatch.Builder batch = CallBatch.newBuilder();
    for (int callId = 0; callId < 40_000; callId++) {
      batch.addCalls(createCall(callId, "hang"));
    }
    stream.write(batch.build());
    for (int count = 0; count < ApiServer.MAX_CALLS_PER_CONNECTION; count++) {
      services.hangingCalls.take();
    }
    // This call runs on the stream's event loop, after the batch.
    ReservationServiceGrpc.newBlockingV2Stub(channel)
        .getReservation(createCall(0, "r").getGetReservation());
    assertEquals(0, services.hangingCalls.size());
  }

  @Test
  void callsBeyondTheLimitAreRefusedOnceTheControllerSheds() throws Exception {
    CallBatch.Builder batch = CallBatch.newBuilder();
    batch.addCalls(
        Call.newBuilder().setCallId(0).setRelease(ReleaseRequest.newBuilder().setId("r")));
    for (int callId = 1; callId <= ApiServer.MAX_CALLS_PER_CONNECTION + 10; callId++) {
      batch.addCalls(createCall(callId, "hang"));
    }
    stream.write(batch.build());
    for (int count = 1; count < ApiServer.MAX_CALLS_PER_CONNECTION; count++) {
      services.hangingCalls.take();
    }
    services
        .releases
        .take()
        .onError(new ApiException(Reason.OVERLOADED, "shed").toStatusException());
    List<Reason> reasons = new ArrayList<>();
    while (reasons.size() < 11) {
      stream
          .read(30, TimeUnit.SECONDS)
          .getResultsList()
          .forEach(result -> reasons.add(result.getFailure().getReason()));
    }
    assertEquals(Collections.nCopies(11, Reason.OVERLOADED), reasons);
  }

  @Test
  void eachCallOfQueuedBatchesGetsOneResult() throws Exception {
    for (int firstId = 0; firstId < 30_000; firstId += 1000) {
      CallBatch.Builder batch =
          CallBatch.newBuilder().addCalls(Call.newBuilder().setCallId(firstId));
      for (int callId = firstId + 1; callId < firstId + 1000; callId++) {
        batch.addCalls(createCall(callId, "r"));
      }
      stream.write(batch.build());
    }
    stream.halfClose();
    int[] resultCounts = new int[30_000];
    for (ResultBatch batch = stream.read(); batch != null; batch = stream.read()) {
      batch.getResultsList().forEach(result -> resultCounts[(int) result.getCallId()]++);
    }
    assertEquals(0, Arrays.stream(resultCounts).filter(count -> count != 1).count());
  }

  private static Call.Builder createCall(long callId, String id) {
    return Call.newBuilder()
        .setCallId(callId)
        .setGetReservation(GetReservationRequest.newBuilder().setId(id));
  }
}
