package org.netquorum.client;

import com.google.common.base.Throwables;
import com.google.common.primitives.UnsignedInts;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.grpc.Context;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.FailureScenario;
import org.netquorum.api.FenceToken;
import org.netquorum.api.Reason;
import org.netquorum.api.ReleaseRequest;
import org.netquorum.api.ViewRequest;
import org.netquorum.client.ConnectionPool.Timer;

/**
 * The sequential attempts of one unary call.
 *
 * <p>Invariant: a write fails with a reason other than {@code OUTCOME_UNKNOWN} only if no attempt
 * took effect or still can.
 *
 * <p>Invariant: each attempt of a write carries a fence that the client received before the result
 * was complete. So no attempt undoes a write that began after the caller gave up.
 */
final class RetryingCall<Q, R> {
  /** A controller starts to answer within 5 s, except for a simulation. */
  static final long ATTEMPT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(6);

  private static final long MAX_BACKOFF_MILLIS = 500;
  private static final long FAILOVER_BACKOFF_MILLIS = 5;
  private static final long OVERLOAD_BACKOFF_MILLIS = 100;
  private static final long OVER_BUDGET_BACKOFF_MILLIS = 2_000;
  private static final int MAX_IMMEDIATE_RENEWAL_COUNT = 8;

  enum Kind {
    READ,
    /** A read that ends once a controller has answered NO_QUORUM and no other is healthy. */
    PROBE,
    /** A write with a request_id, of which at most one attempt takes effect. */
    IDEMPOTENT_WRITE,
    /** A write that is never repeated after an attempt with an unknown outcome. */
    WRITE;

    boolean isWrite() {
      return this == IDEMPOTENT_WRITE || this == WRITE;
    }
  }

  record Settings(
      ConnectionPool pool, EndpointSelector selector, long timeoutNanos, boolean singleAttempt) {}

  private final Settings settings;
  private final MethodDescriptor<Q, R> method;
  private final Q request;
  private final Kind kind;
  private final @Nullable ReadSession<Q, R> session;
  private final long startNanos = System.nanoTime();
  private final long deadlineNanos;

  /** The time for which the request asks the controller to delay its reply. */
  private final long longPollNanos;

  private final CompletableFuture<Reply<R>> result = new CompletableFuture<>();

  /** The future that the caller holds. It may complete it, to abandon the call. */
  private CompletableFuture<?> callerResult = result;

  private volatile @Nullable Attempt lastAttempt;

  /** The fence of the first attempt that may have taken effect, or else of the last attempt. */
  private long firstSequence;

  private final long callId = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);

  private int attemptCount;
  private int renewalCount;
  private long attemptStartNanos;
  private boolean outcomeUnknown;
  private @Nullable NetquorumException lastRefusal;

  RetryingCall(Settings settings, MethodDescriptor<Q, R> method, Q request, Kind kind) {
    this(settings, method, request, kind, null);
  }

  RetryingCall(
      Settings settings,
      MethodDescriptor<Q, R> method,
      Q request,
      Kind kind,
      @Nullable ReadSession<Q, R> session) {
    this.session = session;
    this.settings = settings;
    this.method = method;
    this.request = request;
    this.kind = kind;
    longPollNanos =
        request instanceof ViewRequest read
            ? TimeUnit.MILLISECONDS.toNanos(Integer.toUnsignedLong(read.getWaitForChangeMs()))
            : 0;
    deadlineNanos = startNanos + settings.timeoutNanos() + longPollNanos;
  }

  /** Returns {@code converter}'s value for the reply. Completing that future ends the attempts. */
  <T> CompletableFuture<T> start(Function<Reply<R>, T> converter) {
    CompletableFuture<T> converted = result.thenApply(converter);
    callerResult = converted;
    converted.whenComplete((_, _) -> {
      Attempt started = lastAttempt;
      if (started != null && !result.isDone()) {
        started.cancel("the caller has abandoned the call");
      }
    });
    NetquorumException textError = RequestText.findError((Message) request);
    if (textError == null) {
      startAttempt(null);
    } else {
      result.completeExceptionally(textError);
    }
    return converted;
  }

  /** Returns whether another controller, or a later attempt, may give a different answer. */
  static boolean isTransient(Reason reason) {
    return switch (reason) {
      case NO_QUORUM, OVERLOADED, STALE_VIEW, OUTCOME_UNKNOWN -> true;
      default -> false;
    };
  }

  /** Returns whether the log records such a refusal, so that no other attempt can take effect. */
  private static boolean isLoggedRefusal(Reason reason) {
    return switch (reason) {
      case NOT_FOUND,
          ALREADY_EXISTS,
          NO_PATH,
          NO_CAPACITY,
          REVISION_MISMATCH,
          MATCH_CONFLICT,
          QUOTA_EXCEEDED ->
          true;
      default -> false;
    };
  }

  private void startAttempt(@Nullable Endpoint previous) {
    if (session == null) {
      runAttempt(previous);
      return;
    }
    AtomicBoolean isWaiting = new AtomicBoolean(true);
    Timer timer =
        settings
            .pool()
            .scheduleTask(
                () -> {
                  if (isWaiting.getAndSet(false)) {
                    result.completeExceptionally(getFinalFailure(createQueueTimeout()));
                  }
                },
                deadlineNanos - System.nanoTime());
    session.enqueueAttempt(() -> {
      timer.cancel();
      if (isWaiting.getAndSet(false)) {
        runAttempt(previous);
      } else {
        endAttempt();
      }
    });
  }

  private NetquorumException createQueueTimeout() {
    return settings.pool().isClosed()
        ? new NetquorumException(Reason.NO_QUORUM, "the client is closed")
        : new NetquorumException(
            Reason.OVERLOADED, "timeout while waiting for the earlier view reads of this client");
  }

  private void endAttempt() {
    if (session != null) {
      session.endAttempt();
    }
  }

  private void runAttempt(@Nullable Endpoint previous) {
    if (callerResult.isDone()) {
      endAttempt();
      return;
    }
    attemptCount++;
    attemptStartNanos = System.nanoTime();
    Endpoint endpoint;
    try {
      endpoint = settings.selector().selectEndpoint(previous);
    } catch (NetquorumException unresolvedHosts) {
      handleFailure(null, unresolvedHosts);
      return;
    }
    sendAttempt(endpoint);
  }

  private void sendAttempt(Endpoint endpoint) {
    Attempt attempt = new Attempt(endpoint);
    lastAttempt = attempt;
    attempt.submit();
  }

  private void handleFailure(@Nullable Endpoint endpoint, NetquorumException failure) {
    Reason reason = failure.getReason();
    if (reason == Reason.STALE_FENCE && endpoint != null && canRenewFence()) {
      // This controller has applied the newer write, and the leader holds the call's turn briefly.
      sendAttempt(endpoint);
      return;
    }
    outcomeUnknown |= reason == Reason.OUTCOME_UNKNOWN && kind.isWrite();
    // Quick retries suit a failed controller, but would add to an overload.
    long baseMillis =
        reason == Reason.OVERLOADED ? OVERLOAD_BACKOFF_MILLIS : FAILOVER_BACKOFF_MILLIS;
    boolean exceedsBudget =
        reason == Reason.OVERLOADED
            && !settings.singleAttempt()
            && !settings.pool().getRetryBudget().tryAcquireRetry();
    long maxBackoffMillis =
        exceedsBudget
            ? OVER_BUDGET_BACKOFF_MILLIS
            : Math.min(MAX_BACKOFF_MILLIS, baseMillis << Math.min(attemptCount, 10));
    long backoffNanos =
        TimeUnit.MILLISECONDS.toNanos(
            ThreadLocalRandom.current().nextLong(maxBackoffMillis / 2, maxBackoffMillis));
    // An attempt that the deadline cuts off would turn a definite refusal into an unknown outcome.
    long requiredNanos =
        failure.equals(lastRefusal) && kind.isWrite() && !outcomeUnknown
            ? backoffNanos + (System.nanoTime() - attemptStartNanos)
            : backoffNanos;
    boolean retry =
        (reason == Reason.STALE_FENCE || (isTransient(reason) && !settings.singleAttempt()))
            && !(outcomeUnknown && kind == Kind.WRITE)
            && !isProbeAnswered(endpoint)
            && !settings.pool().isClosed()
            && !callerResult.isDone()
            && deadlineNanos - System.nanoTime() > 2 * requiredNanos
            // Only a retry can settle an unknown outcome, so the budget delays it instead.
            && (!exceedsBudget || outcomeUnknown);
    if (retry) {
      settings.pool().scheduleTask(() -> startAttempt(endpoint), backoffNanos);
    } else {
      result.completeExceptionally(getFinalFailure(failure));
    }
    endAttempt();
  }

  /** Returns whether to repeat a write with a new fence at once, instead of after a backoff. */
  private boolean canRenewFence() {
    long nowNanos = System.nanoTime();
    return ++renewalCount <= MAX_IMMEDIATE_RENEWAL_COUNT
        && deadlineNanos - nowNanos > nowNanos - attemptStartNanos;
  }

  private @Nullable String encodeFence(FenceToken received) {
    if (callerResult.isDone()) {
      return null;
    }
    if (!outcomeUnknown) {
      firstSequence = received.sequence();
    }
    boolean coversRetryAge = outcomeUnknown && !hasRetryAge((Message) request);
    return received.withCall(callId, firstSequence, coversRetryAge).formatText();
  }

  private boolean isProbeAnswered(@Nullable Endpoint endpoint) {
    return kind == Kind.PROBE
        && lastRefusal != null
        && lastRefusal.getReason() == Reason.NO_QUORUM
        && endpoint != null
        && !settings.selector().hasAlternative(endpoint);
  }

  private NetquorumException getFinalFailure(NetquorumException failure) {
    Reason reason = failure.getReason();
    if (outcomeUnknown && !isLoggedRefusal(reason) && reason != Reason.OUTCOME_UNKNOWN) {
      return new NetquorumException(
          Reason.OUTCOME_UNKNOWN,
          "an earlier attempt may have taken effect; the last one failed with %s: %s"
              .formatted(reason, failure.getMessage()),
          failure.getControllerUrl());
    }
    // A controller's explanation says more than a later connection failure.
    return outcomeUnknown || lastRefusal == null ? failure : lastRefusal;
  }

  private long getRemainingPollNanos() {
    return Math.max(0, startNanos + longPollNanos - System.nanoTime());
  }

  /** Returns the request with the part of its wait_for_change_ms that has not passed. */
  @SuppressWarnings("unchecked") // Only a ViewRequest is a long poll.
  private Q shortenLongPoll() {
    int waitMillis = (int) Math.ceilDiv(getRemainingPollNanos(), 1_000_000);
    return (Q) ((ViewRequest) request).toBuilder().setWaitForChangeMs(waitMillis).build();
  }

  private static boolean hasRetryAge(Message write) {
    FieldDescriptor field = write.getDescriptorForType().findFieldByName("retry_age_ms");
    return field != null && write.hasField(field);
  }

  /** Adds {@code elapsedNanos} to the write's retry_age_ms, which the caller may have set too. */
  @SuppressWarnings("unchecked") // The builder of a Q builds a Q.
  private static <Q> Q addRetryAge(Q request, long elapsedNanos) {
    Message write = (Message) request;
    FieldDescriptor field = write.getDescriptorForType().findFieldByName("retry_age_ms");
    long ageMillis =
        Integer.toUnsignedLong((Integer) write.getField(field))
            + Math.ceilDiv(elapsedNanos, 1_000_000);
    return (Q) write.toBuilder().setField(field, UnsignedInts.saturatedCast(ageMillis)).build();
  }

  private static String describeStatus(Status status) {
    if (status.getCode() == Status.Code.DEADLINE_EXCEEDED) {
      return "timeout";
    }
    Throwable cause = status.getCause();
    String detail =
        cause == null ? status.getDescription() : Throwables.getRootCause(cause).getMessage();
    return detail == null ? status.getCode().name() : detail.lines().findFirst().orElse("");
  }

  private final class Attempt
      implements Transmission.Listener<R>, Endpoint.ActiveCall, CallQueue.Entry {
    private final Endpoint endpoint;
    private final long enqueueNanos = System.nanoTime();
    private volatile boolean occupiesWindow;
    private volatile boolean isAcknowledged;
    private volatile @Nullable Timer queueTimer;
    private volatile @Nullable Transmission transmission;
    private volatile @Nullable Timer stallTimer;
    private volatile long lastProgressNanos = System.nanoTime();
    private volatile boolean isEnded;

    /** Above that of every connection until the attempt is sent. */
    private volatile int connectionNumber = Integer.MAX_VALUE;

    Attempt(Endpoint endpoint) {
      this.endpoint = endpoint;
    }

    void submit() {
      endpoint.addCall(this);
      boolean isUrgent = kind == Kind.PROBE || request instanceof ReleaseRequest;
      if (settings.singleAttempt()) {
        // The caller does its own pacing, as it does its own retries.
        Context.ROOT.run(this::send);
      } else if (endpoint.getCallQueue().startOrEnqueue(this, isUrgent)) {
        start();
      } else {
        // The other half of the time is left for the answer.
        queueTimer =
            settings.pool().scheduleTask(this::onQueueTimeout, (deadlineNanos - enqueueNanos) / 2);
      }
    }

    private void onQueueTimeout() {
      if (!endpoint.isSuspended() && !settings.pool().isClosed()) {
        endpoint.getCallQueue().expireEntry(this);
      } else if (endpoint.getCallQueue().removeEntry(this)) {
        onFailure(Status.DEADLINE_EXCEEDED, /* transmitted= */ false);
      }
    }

    @Override
    public long getEnqueueNanos() {
      return enqueueNanos;
    }

    @Override
    public String getMethodName() {
      return method.getFullMethodName();
    }

    @Override
    public void start() {
      occupiesWindow = true;
      cancelTimer(queueTimer);
      // An attempt must not inherit the cancellation of the call whose callback started it.
      Context.ROOT.run(this::send);
    }

    @Override
    public void shed() {
      unregisterCall(/* isAnswered= */ false);
      lastRefusal =
          new NetquorumException(
              Reason.OVERLOADED,
              "this client starts calls faster than %s answers them".formatted(endpoint.getUrl()),
              endpoint.getUrl());
      handleFailure(endpoint, lastRefusal);
    }

    void cancel(String description) {
      Transmission started = transmission;
      if (started != null) {
        started.cancel(description);
      } else if (endpoint.getCallQueue().removeEntry(this)) {
        onFailure(Status.CANCELLED.withDescription(description), /* transmitted= */ false);
      }
    }

    private void send() {
      Q attemptRequest = longPollNanos > 0 && attemptCount > 1 ? shortenLongPoll() : request;
      lastProgressNanos = System.nanoTime() + getRemainingPollNanos();
      connectionNumber = endpoint.getConnectionNumber();
      long remainingNanos = deadlineNanos - System.nanoTime();
      boolean canHaveLargeReply = !kind.isWrite() && !CallMultiplexer.canCarry(request);
      Q sessionRequest = session == null ? attemptRequest : session.startRead(attemptRequest);
      // The probes alone decide whether a controller still works on a simulation.
      if (canHaveLargeReply && !(request instanceof FailureScenario)) {
        checkProgress();
      }
      Supplier<Q> sent =
          outcomeUnknown
              ? () -> addRetryAge(request, System.nanoTime() - startNanos)
              : () -> sessionRequest;
      transmission =
          endpoint.startCall(
              method,
              sent,
              kind.isWrite() ? RetryingCall.this::encodeFence : null,
              kind == Kind.WRITE || canHaveLargeReply
                  ? remainingNanos
                  : Math.min(remainingNanos, ATTEMPT_TIMEOUT_NANOS),
              this);
    }

    /** A reply that keeps arriving may use all the time of the call. */
    private void checkProgress() {
      long delayNanos = lastProgressNanos + ATTEMPT_TIMEOUT_NANOS - System.nanoTime();
      Transmission started = transmission;
      if (isEnded || settings.pool().isClosed()) {
        return;
      }
      if (delayNanos > 0) {
        stallTimer = settings.pool().scheduleTask(this::checkProgress, delayNanos);
      } else if (started != null) {
        started.cancel("timeout");
      }
    }

    @Override
    public void onAcknowledged() {
      if (occupiesWindow) {
        isAcknowledged = true;
        endpoint.getCallQueue().acknowledgeCall();
      }
    }

    @Override
    public void onProgress() {
      lastProgressNanos = System.nanoTime();
      endpoint.recordActivity();
    }

    private void unregisterCall(boolean isAnswered) {
      isEnded = true;
      endpoint.removeCall(this);
      cancelTimer(stallTimer);
      cancelTimer(queueTimer);
      if (occupiesWindow) {
        endpoint.getCallQueue().endCall(this, isAnswered, isAcknowledged);
      }
    }

    private static void cancelTimer(@Nullable Timer timer) {
      if (timer != null) {
        timer.cancel();
      }
    }

    @Override
    public void failOver() {
      if (canRepeat() && settings.selector().hasAlternative(endpoint)) {
        cancel("the controller is unresponsive or not ready");
      }
    }

    @Override
    public void leaveConnectionsBefore(int readyConnectionNumber) {
      if (connectionNumber < readyConnectionNumber && canRepeat()) {
        cancel("the controller is unresponsive");
      }
    }

    private boolean canRepeat() {
      Transmission started = transmission;
      return !settings.singleAttempt()
          && (kind != Kind.WRITE || started == null || !started.isTransmitted());
    }

    @Override
    public void onResponse(R response) {
      unregisterCall(/* isAnswered= */ true);
      endpoint.recordActivity();
      settings.pool().getRetryBudget().recordResponse();
      if (session != null) {
        session.recordReply(response);
      }
      result.complete(new Reply<>(response, endpoint.getUrl()));
      endAttempt();
    }

    @Override
    public void onRefusal(NetquorumException refusal) {
      unregisterCall(/* isAnswered= */ true);
      if (session != null) {
        session.recordRefusal(refusal);
      }
      endpoint.recordActivity();
      lastRefusal = new NetquorumException(refusal, endpoint.getUrl());
      if (refusal.getReason() == Reason.NO_QUORUM) {
        endpoint.suspend();
      }
      handleFailure(endpoint, lastRefusal);
    }

    @Override
    public void onFailure(Status status, boolean transmitted) {
      unregisterCall(/* isAnswered= */ false);
      if (callerResult.isDone()) {
        // The caller may have had any reason to abandon the call.
        endpoint.requestProbe();
        endAttempt();
        return;
      }
      boolean isExpired = deadlineNanos - System.nanoTime() <= 0;
      if (isExpired) {
        // The caller's timeout may be shorter than the response time of a healthy controller.
        endpoint.requestProbe();
      } else {
        endpoint.suspend();
      }
      // A failed connection is not an attempt yet, since a host may listen on only one address.
      Endpoint sibling =
          settings
              .pool()
              .getGroup(endpoint.getUrl())
              .findHealthyEndpoint(0, other -> !other.equals(endpoint));
      if (!transmitted && sibling != null && !isExpired) {
        sendAttempt(sibling);
        return;
      }
      handleFailure(
          endpoint,
          new NetquorumException(
              transmitted && kind.isWrite() ? Reason.OUTCOME_UNKNOWN : Reason.NO_QUORUM,
              "no answer from %s: %s".formatted(endpoint.getUrl(), describeStatus(status)),
              endpoint.getUrl()));
    }
  }
}
