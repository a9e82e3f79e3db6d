package org.netquorum.simulation;

import com.google.protobuf.Message;
import com.google.protobuf.TextFormat;
import io.grpc.MethodDescriptor;
import io.grpc.ServerMethodDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Executor;
import org.netquorum.api.ApiException;
import org.netquorum.api.DrainRequest;
import org.netquorum.api.Reason;
import org.netquorum.model.EventQueue;
import org.netquorum.server.api.FenceSource;
import org.netquorum.server.api.SimulatedApiConnection;

/**
 * One attempt of a unary API call. Clients have no delay to their controller, which orders the
 * calls as strictly as possible. A timestamp is a number that orders events, also those of one
 * instant.
 */
public final class ClientCall<Q extends Message, R extends Message> {
  /** The Java client's timeout of one attempt. */
  public static final long TIMEOUT_MILLIS = 6000;

  /** Its timeout of a whole call. A controller's drain needs two decisions of up to 5 s each. */
  private static final long DRAIN_TIMEOUT_MILLIS = 15_000;

  private final SimulatedDeployment deployment;
  private final ControllerHost host;
  private final SimulatedProcess process;
  private final Executor apiThread;
  private final MethodDescriptor<Q, R> method;
  private final Q request;
  private final long startNanos;
  private final long startTimestamp;
  private final List<Runnable> callbacks = new ArrayList<>();
  private Runnable cancellation = () -> {};
  private long endNanos;
  private long endTimestamp = Long.MAX_VALUE;
  private R response;
  private ApiException error;
  private boolean answered;

  ClientCall(
      SimulatedDeployment deployment,
      ControllerHost host,
      MethodDescriptor<Q, R> method,
      Q request) {
    this.deployment = deployment;
    this.host = host;
    this.method = method;
    this.request = request;
    process = host.getProcess();
    apiThread = host.getApiThread();
    startNanos = deployment.getNanos();
    startTimestamp = deployment.takeTimestamp();
  }

  void sendRequest(SimulatedApiConnection connection) {
    if (!process.isAlive()) {
      deployment
          .getEvents()
          .schedule(
              0,
              () ->
                  completeCall(
                      null, new ApiException(Reason.NO_QUORUM, "connection refused"), false));
      return;
    }
    ServerMethodDefinition<?, ?> definition = host.findMethod(method.getFullMethodName());
    FenceSource fenceSource = host.getAssembly().getFenceSource();
    long arrivalNanos = fenceSource.getNanos();
    apiThread.execute(() ->
        cancellation =
            connection.startCall(
                definition,
                request.toByteString(),
                fenceSource,
                arrivalNanos,
                apiThread,
                () -> !isComplete(),
                bytes -> completeCall(method.parseResponse(bytes.newInput()), null, true),
                failure -> completeCall(null, failure, true)));
    deployment.getEvents().schedule(getTimeoutMillis() * EventQueue.MILLISECOND, this::abandon);
  }

  /** Stops waiting, while the network loses the cancellation. */
  public void abandonWithoutCancellation() {
    completeCall(null, new ApiException(Reason.OUTCOME_UNKNOWN, "abandoned by the client"), false);
  }

  /** Stops waiting and cancels the call, unless it is complete. */
  public void abandon() {
    if (isComplete()) {
      return;
    }
    abandonWithoutCancellation();
    apiThread.execute(() -> cancellation.run());
  }

  private void completeCall(R result, ApiException failure, boolean isAnswer) {
    if (!isComplete()) {
      response = result;
      error = failure;
      answered = isAnswer;
      endNanos = deployment.getNanos();
      endTimestamp = deployment.takeTimestamp();
      deployment.notifyObservers(observer -> observer.onCallCompleted(this));
      callbacks.forEach(Runnable::run);
    }
  }

  /** Runs {@code callback} when the call completes, which is never inside its start. */
  public void addCallback(Runnable callback) {
    callbacks.add(callback);
  }

  /** Runs the simulation until the call is complete. */
  public ClientCall<Q, R> awaitCompletion() {
    deployment.runUntil(getTimeoutMillis() + 1, "the call is complete", this::isComplete);
    return this;
  }

  /**
   * Runs the simulation until the call is complete, and returns its response or throws its error.
   */
  public R awaitResponse() {
    if (!awaitCompletion().isSuccessful()) {
      throw error;
    }
    return response;
  }

  public long getTimeoutMillis() {
    return request instanceof DrainRequest ? DRAIN_TIMEOUT_MILLIS : TIMEOUT_MILLIS;
  }

  public int getControllerId() {
    return host.getId();
  }

  /** Returns the boot to which the call was sent. */
  public SimulatedProcess getProcess() {
    return process;
  }

  public Q getRequest() {
    return request;
  }

  /** Returns null unless the call has succeeded. */
  public R getResponse() {
    return response;
  }

  /**
   * Returns {@code REASON_UNSPECIFIED} after success, and {@code OUTCOME_UNKNOWN} before the end.
   */
  public Reason getReason() {
    return !isComplete()
        ? Reason.OUTCOME_UNKNOWN
        : error == null ? Reason.REASON_UNSPECIFIED : error.getReason();
  }

  public String getErrorMessage() {
    return error == null ? "" : error.getMessage();
  }

  public boolean isComplete() {
    return endTimestamp != Long.MAX_VALUE;
  }

  public boolean isSuccessful() {
    return response != null;
  }

  /** Returns whether the result came from the controller. */
  public boolean isAnswered() {
    return answered;
  }

  /** Returns whether another attempt may give a different result. */
  public boolean isRetryable() {
    return switch (getReason()) {
      case NO_QUORUM, OVERLOADED, STALE_VIEW, OUTCOME_UNKNOWN -> true;
      default -> false;
    };
  }

  public long getStartNanos() {
    return startNanos;
  }

  public long getEndNanos() {
    return endNanos;
  }

  public long getStartTimestamp() {
    return startTimestamp;
  }

  /** Returns {@code Long.MAX_VALUE} until the call is complete. */
  public long getEndTimestamp() {
    return endTimestamp;
  }

  @Override
  public String toString() {
    TextFormat.Printer printer = TextFormat.printer().emittingSingleLine(true);
    return String.format(
        Locale.ROOT,
        "%.3f..%.3f ms c%d %s %.400s-> %.600s",
        startNanos / 1e6,
        endNanos / 1e6,
        host.getId(),
        method.getBareMethodName(),
        printer.printToString(request),
        response != null ? printer.printToString(response) : getReason() + " " + getErrorMessage());
  }
}
