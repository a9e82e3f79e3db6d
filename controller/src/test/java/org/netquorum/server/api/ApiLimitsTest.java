package org.netquorum.server.api;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.MetadataUtils;
import io.grpc.stub.StreamObserver;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.netquorum.api.ApiException;
import org.netquorum.api.Call;
import org.netquorum.api.CallBatch;
import org.netquorum.api.CallServiceGrpc;
import org.netquorum.api.ListReservationsRequest;
import org.netquorum.api.ListReservationsResponse;
import org.netquorum.api.Reason;
import org.netquorum.api.ReservationEvents;
import org.netquorum.api.ReservationServiceGrpc;
import org.netquorum.api.WatchReservationsRequest;
import org.netquorum.runtime.ClientId;

/** The limits must return all memory, and disconnect no client without need. */
@Timeout(120)
@ExtendWith(BufferLeakCheck.class)
class ApiLimitsTest {
  private static final int LIMIT_BYTES = ApiLimits.createForProcess().largeReplyBytes();

  /** Exceeds the socket buffers. */
  private static final int PAGE_BYTES = 3 << 20;

  private final PrometheusMeterRegistry registry =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
  private final Set<ClientId> clientIds = ConcurrentHashMap.newKeySet();
  private ApiServer server;
  private ManagedChannel channel;

  /**
   * Uses {@code page_size} as the estimate of the reply's size in bytes, and never answers the
   * {@code page_token} "hang".
   */
  private final class PageService extends ReservationServiceGrpc.ReservationServiceImplBase {
    @Override
    public void listReservations(
        ListReservationsRequest request, StreamObserver<ListReservationsResponse> observer) {
      clientIds.add(ApiCall.getCurrent().getClient());
      int sizeBytes = request.getPageSize();
      ApiCall.getCurrent()
          .startLargeReply(
              sizeBytes,
              () ->
                  request.getPageToken().equals("hang")
                      ? new CompletableFuture<String>()
                      : CompletableFuture.completedFuture(
                          "x".repeat(Math.min(sizeBytes, PAGE_BYTES))))
          .whenComplete((content, failure) -> {
            if (failure == null) {
              observer.onNext(
                  ListReservationsResponse.newBuilder().setNextPageToken(content).build());
              observer.onCompleted();
            } else {
              observer.onError(ApiException.fromThrowable(failure.getCause()).toStatusException());
            }
          });
    }

    @Override
    public void watchReservations(
        WatchReservationsRequest request, StreamObserver<ReservationEvents> observer) {
      observer.onNext(ReservationEvents.getDefaultInstance());
    }
  }

  @BeforeEach
  void startServer() throws IOException {
    server = LoopbackServers.startServer(List.of(new PageService()), registry, () -> true);
    channel = LoopbackServers.openChannel(server);
  }

  @AfterEach
  void stopServer() {
    channel.shutdownNow();
    server.close();
  }

  @Test
  void pausedReaderOfASmallShareSurvivesTheOverloadOfAnotherClient() throws Exception {
    try (Socket reader = requestPage(PAGE_BYTES)) {
      waitForGauge("large.reply", PAGE_BYTES);
      startCall(
              ReservationServiceGrpc.getListReservationsMethod(),
              createRequest(LIMIT_BYTES, "hang"))
          .halfClose();
      waitForGauge("large.reply", PAGE_BYTES + LIMIT_BYTES / 2);
      StatusRuntimeException refusal =
          assertThrows(StatusRuntimeException.class, () -> readPage(LIMIT_BYTES));
      assertEquals(Reason.OVERLOADED, ApiException.fromThrowable(refusal).getReason());
      assertEquals(PAGE_BYTES, reader.getInputStream().readNBytes(PAGE_BYTES).length);
    }
  }

  @Test
  void pausedReaderOfALargeShareIsDisconnectedForAWaitingCall() throws Exception {
    try (Socket reader = requestPage(LIMIT_BYTES)) {
      waitForGauge("large.reply", LIMIT_BYTES / 2);
      waitUntilAdmitted();
      assertThrows(SocketException.class, () -> reader.getInputStream().readNBytes(PAGE_BYTES));
    }
    waitForGauge("large.reply", 0);
  }

  private void waitUntilAdmitted() {
    while (true) {
      try {
        readPage(LIMIT_BYTES);
        return;
      } catch (StatusRuntimeException refusal) {
        assertEquals(Reason.OVERLOADED, ApiException.fromThrowable(refusal).getReason());
      }
    }
  }

  @Test
  void abortedAndRefusedCallsReturnTheirMemoryWhileTheConnectionStaysOpen() throws Exception {
    var list = ReservationServiceGrpc.getListReservationsMethod();
    CallBatch.Builder batch = CallBatch.newBuilder();
    for (int callId = 0; callId < 60_000; callId++) {
      batch.addCalls(Call.newBuilder().setCallId(callId));
    }
    for (int round = 0; round < 8; round++) {
      List<ClientCall<?, ?>> calls =
          List.of(
              startCall(list, createRequest(PAGE_BYTES, "")),
              startCall(list, createRequest(1, "x".repeat(ApiServer.MAX_REQUEST_BYTES))),
              startCall(
                  ReservationServiceGrpc.getWatchReservationsMethod(),
                  WatchReservationsRequest.getDefaultInstance()),
              startCall(CallServiceGrpc.getMultiplexCallsMethod(), batch.build()));
      if (round % 2 == 0) {
        calls.forEach(ClientCall::halfClose);
      }
      if (round >= 4) {
        readPage(1);
      }
      calls.forEach(call -> call.cancel("cancelled by the test", null));
    }
    readPage(1);
    try (HttpClient http = HttpClient.newHttpClient()) {
      for (HttpClient.Version version : HttpClient.Version.values()) {
        for (String path :
            List.of(
                "/healthz", "/absent", "/v1/absent", "/v1/reservations", "/v1/reservations/r1")) {
          http.send(
              HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + server.getPort() + path))
                  .version(version)
                  .PUT(HttpRequest.BodyPublishers.ofString("{"))
                  .build(),
              HttpResponse.BodyHandlers.discarding());
        }
      }
      waitForGauge("call", 0);
      waitForGauge("large.reply", 0);
    }
  }

  @Test
  void equivalentAuthorizationHeadersShareOneQuota() {
    for (String authorization : List.of("Bearer a", "bearer a", "Bearer  a", "Bearer b")) {
      Metadata headers = new Metadata();
      headers.put(
          Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER), authorization);
      ReservationServiceGrpc.newBlockingStub(channel)
          .withInterceptors(MetadataUtils.newAttachHeadersInterceptor(headers))
          .listReservations(createRequest(1, ""));
    }
    assertEquals(2, clientIds.size());
  }

  private static ListReservationsRequest createRequest(int sizeBytes, String pageToken) {
    return ListReservationsRequest.newBuilder()
        .setPageSize(sizeBytes)
        .setPageToken(pageToken)
        .build();
  }

  private void readPage(int sizeBytes) {
    ReservationServiceGrpc.newBlockingStub(channel).listReservations(createRequest(sizeBytes, ""));
  }

  private <Q, R> ClientCall<Q, R> startCall(MethodDescriptor<Q, R> method, Q request) {
    ClientCall<Q, R> call = channel.newCall(method, CallOptions.DEFAULT);
    call.start(new ClientCall.Listener<>() {}, new Metadata());
    call.sendMessage(request);
    return call;
  }

  private Socket requestPage(int sizeBytes) throws IOException {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.getPort());
    String request =
        "GET /v1/reservations?page_size=" + sizeBytes + " HTTP/1.1\r\nHost: c1\r\n\r\n";
    socket.getOutputStream().write(request.getBytes(US_ASCII));
    return socket;
  }

  private void waitForGauge(String name, int expectedBytes) throws InterruptedException {
    var gauge = registry.get("netquorum.api." + name + ".bytes").gauge();
    long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(30);
    while (gauge.value() != expectedBytes) {
      assertTrue(
          System.nanoTime() < deadlineNanos,
          name + " has " + gauge.value() + " bytes, expected " + expectedBytes);
      Thread.sleep(10);
    }
  }
}
