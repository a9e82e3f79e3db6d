package org.netquorum.server.api;

import com.google.common.base.Strings;
import com.google.protobuf.Message;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerMethodDefinition;
import io.grpc.Status;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.ApiException;
import org.netquorum.api.Call;
import org.netquorum.api.CallHeartbeats;
import org.netquorum.api.CallResult;
import org.netquorum.api.CallServiceGrpc;
import org.netquorum.api.Reason;
import org.netquorum.api.ReleaseResponse;
import org.netquorum.api.Reservation;
import org.netquorum.api.ReservationServiceGrpc;
import org.netquorum.api.ResultBatch;
import org.netquorum.runtime.WorkScheduler;
import org.netquorum.transport.ProcessClock;

/**
 * Serves one {@code MultiplexCalls} stream by calling the unary handlers in this process. Confined
 * to the stream's event loop. It starts no call while the client does not read its results or
 * memory is short, and reads the next batch only once the previous one has started. Every call
 * therefore has the arrival time of its own batch.
 *
 * <p>While the controller sheds this stream's calls, one that cannot start is refused too. It would
 * otherwise wait in the connection until its caller timed out.
 */
final class CallStream extends ServerCall.Listener<CallBatchReader> {
  static final int MAX_BATCH_BYTES = 1 << 20;

  /** The approximate size of the objects of one call in progress, without its request. */
  private static final long CALL_BYTES = 1 << 10;

  /** A stream may run this many calls whatever memory the other clients hold. */
  private static final int MIN_CONCURRENT_CALLS = 64;

  private static final long SHEDDING_NANOS = WorkScheduler.MAX_DELAY_NANOS / 2;

  private final ServerCall<CallBatchReader, ResultBatch> stream;
  private final Map<String, ServerMethodDefinition<?, ?>> methodsByName;
  private final Authorizer.Caller caller;
  private final CallFences fences;
  private final BooleanSupplier isReady;
  private final ScheduledExecutorService eventLoop;
  private final boolean sendsHeartbeats;
  private final ApiCall apiCall = ApiCall.getCurrent();
  private final Long2ObjectOpenHashMap<LocalCall<?, ?>> callsById = new Long2ObjectOpenHashMap<>();
  private ResultBatch.Builder results = ResultBatch.newBuilder();
  private int resultBytes;
  private @Nullable CallBatchReader pendingBatch;

  /** The memory that the stream has used since it was last ready. */
  private long backlogBytes;

  /** The connection's read event in or after which the next batch was requested. */
  private long requestEventCount = apiCall.connection.arrivals.getEventCount();

  /** Until this time, the controller counts as shedding the calls of this stream. */
  private long sheddingEndNanos = ProcessClock.getNanos();

  private boolean batchRequested = true;
  private boolean isHeartbeatScheduled;
  private boolean halfClosed;
  private boolean closed;

  private CallStream(
      ServerCall<CallBatchReader, ResultBatch> stream,
      Map<String, ServerMethodDefinition<?, ?>> methodsByName,
      Authorizer.Caller caller,
      CallFences fences,
      BooleanSupplier isReady,
      ScheduledExecutorService eventLoop,
      boolean sendsHeartbeats) {
    this.sendsHeartbeats = sendsHeartbeats;
    this.isReady = isReady;
    this.fences = fences;
    this.stream = stream;
    this.methodsByName = methodsByName;
    this.caller = caller;
    this.eventLoop = eventLoop;
    apiCall.setUnreadInputTest(() -> !batchRequested);
  }

  /** {@code methodsByName} has the full name of each unary method as its key. */
  static ServerMethodDefinition<CallBatchReader, ResultBatch> createMethod(
      Map<String, ServerMethodDefinition<?, ?>> methodsByName,
      Authorizer authorizer,
      CallFences fences,
      BooleanSupplier isReady) {
    return ServerMethodDefinition.create(
        CallServiceGrpc.getMultiplexCallsMethod().toBuilder(
                CallBatchReader.MARSHALLER,
                CallServiceGrpc.getMultiplexCallsMethod().getResponseMarshaller())
            .build(),
        (stream, headers) -> {
          // Only HTTP/2 data is charged while it waits for the stream.
          if (!ServiceRequestContext.current().sessionProtocol().isMultiplex()) {
            CallTracker.closeCall(
                stream, new ApiException(Reason.INVALID_ARGUMENT, "MultiplexCalls needs HTTP/2"));
            return new ServerCall.Listener<>() {};
          }
          ApiCall.getCurrent().startRequestStream();
          stream.sendHeaders(new Metadata());
          // The library holds headers until a message follows, and they tell the client that calls
          // may have run.
          stream.sendMessage(ResultBatch.newBuilder().setFence(fences.issueFence()).build());
          stream.request(1);
          return new CallStream(
              stream,
              methodsByName,
              authorizer.getCaller(headers),
              fences,
              isReady,
              ServiceRequestContext.current().eventLoop().withoutContext(),
              headers.containsKey(CallHeartbeats.HEADER));
        });
  }

  /** Returns an error that ends a stream, whose calls in progress may still take effect. */
  static ApiException createStreamError(String cause) {
    return new ApiException(Reason.OUTCOME_UNKNOWN, cause + "; the stream's calls are cancelled");
  }

  @Override
  public void onMessage(CallBatchReader batch) {
    if (closed) {
      return;
    }
    batchRequested = false;
    // Any other batch may have waited in the stream since the previous one arrived.
    if (apiCall.connection.arrivals.getEventCount() > requestEventCount) {
      apiCall.updateArrival();
    }
    apiCall.releaseRequestData();
    pendingBatch = batch;
    apiCall.addBytes(batch.getHeapBytes());
    if (batch.isEmpty()) {
      stream.sendMessage(ResultBatch.newBuilder().setFence(fences.issueFence()).build());
    }
    startCalls();
  }

  @Override
  public void onReady() {
    apiCall.addBytes(-backlogBytes);
    backlogBytes = 0;
    startCalls();
  }

  @Override
  public void onHalfClose() {
    halfClosed = true;
    sendResults();
  }

  @Override
  public void onCancel() {
    closed = true;
    List.copyOf(callsById.values()).forEach(LocalCall::cancel);
    // The library releases the buffer of a batch only when it delivers it.
    stream.request(Integer.MAX_VALUE);
  }

  private void startCalls() {
    while (pendingBatch != null && canReadCall()) {
      Call call = pendingBatch.readCall();
      if (call == null) {
        apiCall.addBytes(-pendingBatch.getHeapBytes());
        pendingBatch = null;
      } else if (call.hasCancel()) {
        LocalCall<?, ?> running = callsById.get(call.getCallId());
        if (running != null) {
          running.cancel();
        }
      } else {
        try (var _ = apiCall.context.push()) {
          startCall(call);
        }
      }
    }
    if (pendingBatch != null || closed) {
      return;
    }
    if (halfClosed && callsById.isEmpty() && results.getResultsCount() == 0) {
      closed = true;
      stream.close(Status.OK, new Metadata());
    }
    requestBatch();
  }

  private boolean canReadCall() {
    return !closed && stream.isReady() && (canStartCall() || isShedding());
  }

  private boolean isShedding() {
    return ProcessClock.getNanos() - sheddingEndNanos < 0;
  }

  private boolean canStartCall() {
    return callsById.size() < ApiServer.MAX_CALLS_PER_CONNECTION
        && (callsById.size() < MIN_CONCURRENT_CALLS || apiCall.hasSpareMemory());
  }

  private void requestBatch() {
    if (!batchRequested && canReadCall()) {
      batchRequested = true;
      requestEventCount = apiCall.connection.arrivals.getEventCount();
      stream.request(1);
    }
  }

  private void startCall(Call call) {
    long callId = call.getCallId();
    if (callsById.containsKey(callId)) {
      // A failed result would be taken for the result of the running call.
      onCancel();
      CallTracker.closeCall(
          stream,
          createStreamError(
              "call_id " + Long.toUnsignedString(callId) + " is already in progress"));
      return;
    }
    try {
      if (isShedding() && !canStartCall()) {
        throw new ApiException(
            Reason.OVERLOADED,
            "this stream already has " + callsById.size() + " calls in progress");
      }
      switch (call.getActionCase()) {
        case RESERVE ->
            startMethod(call, ReservationServiceGrpc.getReserveMethod(), call.getReserve());
        case RESIZE ->
            startMethod(call, ReservationServiceGrpc.getResizeMethod(), call.getResize());
        case RELEASE ->
            startMethod(call, ReservationServiceGrpc.getReleaseMethod(), call.getRelease());
        case GET_RESERVATION ->
            startMethod(
                call, ReservationServiceGrpc.getGetReservationMethod(), call.getGetReservation());
        case CANCEL, ACTION_NOT_SET ->
            throw new ApiException(Reason.INVALID_ARGUMENT, "action is required");
      }
    } catch (ApiException refusal) {
      addResult(createFailure(refusal).setCallId(callId).build());
    }
  }

  @SuppressWarnings("unchecked") // The method of that name has the descriptor's types.
  private <Q extends Message, R> void startMethod(
      Call envelope, MethodDescriptor<Q, R> descriptor, Q request) {
    long callId = envelope.getCallId();
    caller.authorizeMethod(descriptor);
    if (request.getSerializedSize() > ApiServer.MAX_REQUEST_BYTES) {
      throw HttpErrors.createSizeError(ApiServer.MAX_REQUEST_BYTES);
    }
    var method =
        (ServerMethodDefinition<Q, R>)
            Objects.requireNonNull(methodsByName.get(descriptor.getFullMethodName()));
    LocalCall<Q, R> call =
        LocalCall.start(eventLoop, method, request, Strings.emptyToNull(envelope.getFence()));
    callsById.put(callId, call);
    scheduleHeartbeat();
    long callBytes = CALL_BYTES + envelope.getSerializedSize();
    apiCall.addBytes(callBytes);
    call.getResult()
        .whenComplete((response, failure) -> {
          callsById.remove(callId);
          apiCall.addBytes(-callBytes);
          CallResult.Builder result =
              failure != null
                  ? createFailure(ApiException.fromThrowable(failure))
                  : response instanceof Reservation reservation
                      ? CallResult.newBuilder().setReservation(reservation)
                      : CallResult.newBuilder().setReleased((ReleaseResponse) response);
          if (result.getFailure().getReason() == Reason.OVERLOADED) {
            sheddingEndNanos = ProcessClock.getNanos() + SHEDDING_NANOS;
          }
          addResult(result.setCallId(callId).build());
        });
  }

  /** A stream that is not being read answers no empty batch, and would look like a paused one. */
  private void scheduleHeartbeat() {
    if (sendsHeartbeats && !isHeartbeatScheduled) {
      isHeartbeatScheduled = true;
      var _ =
          eventLoop.schedule(
              this::sendHeartbeat, CallHeartbeats.PERIOD_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  private void sendHeartbeat() {
    isHeartbeatScheduled = false;
    if (!closed && !callsById.isEmpty()) {
      scheduleHeartbeat();
      if (stream.isReady()) {
        stream.sendMessage(CallHeartbeats.MESSAGE);
      }
    }
  }

  private static CallResult.Builder createFailure(ApiException error) {
    return CallResult.newBuilder()
        .setFailure(
            CallResult.Failure.newBuilder()
                .setReason(error.getReason())
                .setDetails(error.getDetails())
                .setMessage(Objects.requireNonNull(error.getMessage())));
  }

  /** The results that are queued on the event loop at the same time share a message. */
  private void addResult(CallResult result) {
    if (results.getResultsCount() == 0) {
      eventLoop.execute(this::sendResults);
    }
    results.addResults(result);
    resultBytes += result.getSerializedSize();
    if (resultBytes >= MAX_BATCH_BYTES) {
      sendResults();
    }
  }

  private void sendResults() {
    // Sending can call this listener, which then adds further results.
    ResultBatch.Builder batch = results;
    int batchBytes = resultBytes;
    results = ResultBatch.newBuilder();
    resultBytes = 0;
    if (batch.getResultsCount() > 0 && !closed) {
      stream.sendMessage(
          batch.setFence(fences.issueFence()).setUnready(!isReady.getAsBoolean()).build());
      if (!stream.isReady()) {
        backlogBytes += batchBytes;
        apiCall.addBytes(batchBytes);
      }
    }
    startCalls();
  }
}
