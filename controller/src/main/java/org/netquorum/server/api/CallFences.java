package org.netquorum.server.api;

import io.grpc.Context;
import io.grpc.ServerCall;
import io.grpc.ServerMethodDefinition;
import io.grpc.stub.ServerCalls;
import io.grpc.stub.StreamObserver;
import java.security.SecureRandom;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.netquorum.api.ApiException;
import org.netquorum.api.CallServiceGrpc;
import org.netquorum.api.FenceToken;
import org.netquorum.api.GetFenceRequest;
import org.netquorum.api.GetFenceResponse;
import org.netquorum.api.Reason;
import org.netquorum.runtime.ConnectionOrder;
import org.netquorum.runtime.WriteFence;

/**
 * Issues fences, and gives every write its {@link WriteFence}: the one that the caller sent, or
 * else one from the arrival of the request.
 */
public final class CallFences {
  /**
   * One run of the handler of a write.
   *
   * @param callId positive, random, and equal in all runs for one request, and in the requests
   *     whose fences name the same call
   * @param arrivalNanos a time that precedes the arrival of the request
   * @param startNanos the time of the first run
   * @param coversRetryAge see {@link FenceToken}
   */
  public record Attempt(
      WriteFence fence,
      FenceSource source,
      long callId,
      long arrivalNanos,
      long startNanos,
      boolean coversRetryAge) {
    /** Allows for the transmission of a retry whose caller sends no fence. */
    private static final long TRANSMISSION_NANOS = 2_000_000_000L;

    /**
     * Returns a sequence number that precedes all attempts of a retry, or 0 if {@code
     * retryAgeMillis} is 0.
     */
    public long getSequenceBeforeRequest(long retryAgeMillis) {
      if (retryAgeMillis == 0) {
        return 0;
      }
      if (coversRetryAge) {
        return fence.firstSequence();
      }
      return Math.min(
          fence.firstSequence(), source.getFenceAt(getFirstSentNanos(retryAgeMillis)).sequence());
    }

    /** Returns a time that precedes all attempts of a retry. */
    public long getFirstSentNanos(long retryAgeMillis) {
      return arrivalNanos - TRANSMISSION_NANOS - retryAgeMillis * 1_000_000;
    }

    Attempt withFence(WriteFence renewed) {
      return new Attempt(
          renewed.withRequest(fence.tokenId(), fence.order()),
          source,
          callId,
          arrivalNanos,
          startNanos,
          coversRetryAge);
    }
  }

  private static final int API_VERSION = 4;

  static final Context.Key<Attempt> ATTEMPT = Context.key("attempt");

  private final FenceSource source;
  private final LongSupplier callIdGenerator;
  private final long processKey = new SecureRandom().nextLong();

  CallFences(FenceSource source) {
    this(source, () -> ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE));
  }

  /** {@code callIdGenerator} returns positive values that no other call has. */
  CallFences(FenceSource source, LongSupplier callIdGenerator) {
    this.callIdGenerator = callIdGenerator;
    this.source = source;
  }

  /** Returns the fence of the write whose handler is running on this thread. */
  public static WriteFence getCurrent() {
    return getAttempt().fence();
  }

  public static Attempt getAttempt() {
    return Objects.requireNonNull(ATTEMPT.get(), "the current call is not a write");
  }

  /** Returns {@code method} with a fence for each call, if it is a write. */
  <Q, R> ServerMethodDefinition<Q, R> fenceMethod(ServerMethodDefinition<Q, R> method) {
    return fenceMethod(
        method,
        () -> ApiCall.getCurrent().getArrivalNanos(),
        () -> ApiCall.getCurrent().context.eventLoop(),
        ApiCall::probeCaller);
  }

  /**
   * Both suppliers are called at the start of each call.
   *
   * @param probeCaller see {@link ApiCall#probeCaller}
   */
  <Q, R> ServerMethodDefinition<Q, R> fenceMethod(
      ServerMethodDefinition<Q, R> method,
      LongSupplier arrivalTime,
      Supplier<Executor> eventLoop,
      Function<ApiCall, CompletableFuture<Boolean>> probeCaller) {
    if (!FenceToken.isWriteMethod(method.getMethodDescriptor())) {
      return method;
    }
    return method.withServerCallHandler((call, headers) -> {
      long arrivalNanos = arrivalTime.getAsLong();
      String text = headers.get(FenceToken.HEADER);
      FenceToken token;
      try {
        token = text == null ? null : parseToken(text);
      } catch (ApiException refusal) {
        CallTracker.closeCall(call, refusal);
        return new ServerCall.Listener<>() {};
      }
      WriteFence fence = token == null ? source.getFenceAt(arrivalNanos) : convertToken(token);
      ApiCall apiCall = ApiCall.getCurrent();
      // A caller's fence also guards against a proxy that reorders requests on a shared connection.
      ConnectionOrder order = token == null ? apiCall.getConnectionOrder() : ConnectionOrder.NONE;
      Attempt first =
          new Attempt(
              fence.withRequest(apiCall.getTokenId(), order),
              source,
              token != null && token.callId() > 0 ? token.callId() : callIdGenerator.getAsLong(),
              arrivalNanos,
              source.getNanos(),
              token != null && token.coversRetryAge());
      return new FencedCall<>(
              call,
              headers,
              method.getServerCallHandler(),
              eventLoop.get(),
              first,
              () -> probeCaller.apply(apiCall))
          .startCall();
    });
  }

  ServerMethodDefinition<GetFenceRequest, GetFenceResponse> createGetMethod() {
    return ServerMethodDefinition.create(
        CallServiceGrpc.getGetFenceMethod(), ServerCalls.asyncUnaryCall(this::sendFence));
  }

  /** Returns the text of a fence at the applied position. */
  String issueFence() {
    long historyKey = source.getHistoryKey();
    WriteFence fence = source.getFenceAt(source.getNanos());
    return new FenceToken(
            historyKey,
            fence.logIndex(),
            fence.sequence(),
            processKey,
            fence.nanos(),
            fence.sequence(),
            /* callId= */ 0,
            /* coversRetryAge= */ false)
        .formatText();
  }

  private void sendFence(GetFenceRequest request, StreamObserver<GetFenceResponse> observer) {
    CompletableFuture<?> read =
        request.getLocal()
            ? CompletableFuture.completedFuture(true)
            : source.awaitCompletedWrites();
    read.whenComplete((_, failure) -> {
      if (failure == null) {
        observer.onNext(
            GetFenceResponse.newBuilder()
                .setFence(issueFence())
                .setApiVersion(API_VERSION)
                .build());
        observer.onCompleted();
      } else {
        observer.onError(ApiException.fromThrowable(failure).toStatusException());
      }
    });
  }

  /**
   * Limits the log index to the applied one. The entries beyond it may have been discarded by a
   * recovery that this controller has yet to apply, and later writes then reuse their indexes.
   */
  FenceToken parseToken(String text) {
    FenceToken token;
    try {
      token = FenceToken.parseText(text);
    } catch (IllegalArgumentException _) {
      throw new ApiException(
          Reason.INVALID_ARGUMENT,
          "netquorum-fence must be a value from GET /v1/fence, but is "
              + JsonMessageReader.quoteText(text));
    }
    long appliedIndex = source.getFenceAt(source.getNanos()).logIndex();
    if (token.clusterKey() != source.getHistoryKey()) {
      throw new ApiException(
          Reason.STALE_FENCE,
          "the fence is from another cluster, or from before accept-disks; repeat the request with a new fence");
    }
    return new FenceToken(
        token.clusterKey(),
        Math.min(token.logIndex(), appliedIndex),
        token.sequence(),
        token.processKey(),
        token.nanos(),
        token.firstSequence(),
        token.callId(),
        token.coversRetryAge());
  }

  private WriteFence convertToken(FenceToken token) {
    return new WriteFence(
        token.logIndex(),
        token.sequence(),
        token.processKey() == processKey ? token.nanos() : Long.MIN_VALUE,
        /* isFromCaller= */ true,
        token.firstSequence());
  }
}
