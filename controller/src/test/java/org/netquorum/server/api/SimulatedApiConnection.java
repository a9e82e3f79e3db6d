package org.netquorum.server.api;

import com.google.protobuf.ByteString;
import com.linecorp.armeria.common.HttpMethod;
import com.linecorp.armeria.common.metric.NoopMeterRegistry;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.grpc.Context;
import io.grpc.MethodDescriptor;
import io.grpc.ServerMethodDefinition;
import io.grpc.StatusRuntimeException;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.netquorum.api.ApiException;
import org.netquorum.model.Grant;
import org.netquorum.reservation.state.ReservationKeys;
import org.netquorum.transport.ConnectionLimiter;

/** A client's connection without a socket, on which a test calls the services of a controller. */
public final class SimulatedApiConnection {
  private static final int LARGE_REPLY_BYTES = 1 << 28;

  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final ServiceRequestContext context;
  private final CallMemoryLimiter.Account account;
  private LargeReplyLimiter largeReplies;

  private long callCount;
  private Grant grant = Grant.UNRESTRICTED;

  /** The services tell clients apart by {@code clientPort}. */
  public SimulatedApiConnection(int clientPort) {
    channel.freezeTime();
    context =
        ServiceRequestContext.builder(
                com.linecorp.armeria.common.HttpRequest.of(HttpMethod.POST, "/"))
            .eventLoop(channel.eventLoop())
            .meterRegistry(NoopMeterRegistry.get())
            .remoteAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), clientPort))
            .build();
    ApiConnection connection = new ApiConnection(channel, new ConnectionLimiter(1 << 20, 1 << 20));
    account = new CallMemoryLimiter(Long.MAX_VALUE).openAccount(connection);
  }

  /** The id is sent to the leader, so it must be equal in all runs with one seed. */
  private long createCallId(long arrivalNanos) {
    return ReservationKeys.hashValues(context.remoteAddress().getPort(), arrivalNanos, ++callCount)
        >>> 1;
  }

  /** Makes the following calls those of a token with {@code newGrant}. */
  public void setGrant(Grant newGrant) {
    grant = newGrant;
  }

  /** Makes the following calls name {@code secret}, which only the leader checks. */
  public void setBearerToken(String secret) {
    context.updateRequest(
        context
            .request()
            .withHeaders(
                context.request().headers().toBuilder()
                    .scheme("https")
                    .authority("localhost")
                    .set("authorization", "Bearer " + secret)));
  }

  /**
   * Starts a unary call, and returns the action that cancels it.
   *
   * @param apiThread runs the callbacks
   * @param isCallerWaiting the result of a round trip to the caller
   * @param onResponse receives the encoded response
   */
  public <Q, R> Runnable startCall(
      ServerMethodDefinition<Q, R> method,
      ByteString request,
      FenceSource fenceSource,
      long arrivalNanos,
      Executor apiThread,
      BooleanSupplier isCallerWaiting,
      Consumer<ByteString> onResponse,
      Consumer<ApiException> onError) {
    MethodDescriptor<Q, R> descriptor = method.getMethodDescriptor();
    // The one request context never completes, so the limiter never gets its memory back.
    if (largeReplies == null || largeReplies.getTotalBytes() > LARGE_REPLY_BYTES / 2) {
      largeReplies = new LargeReplyLimiter(LARGE_REPLY_BYTES);
    }
    new ApiCall(context, apiThread, account, largeReplies).setGrant(grant);
    Context.CancellableContext grpcContext = Context.ROOT.withCancellation();
    Context previous = grpcContext.attach();
    LocalCall<Q, R> call;
    try (var _ = context.push()) {
      Executor requestThread =
          task ->
              apiThread.execute(() -> {
                new ApiCall(context, apiThread, account, largeReplies).setGrant(grant);
                try (var _ = context.push()) {
                  task.run();
                }
              });
      call =
          LocalCall.start(
              apiThread,
              new CallFences(fenceSource, () -> createCallId(arrivalNanos))
                  .fenceMethod(
                      method,
                      () -> arrivalNanos,
                      () -> requestThread,
                      _ -> CompletableFuture.completedFuture(isCallerWaiting.getAsBoolean())),
              descriptor.parseRequest(request.newInput()),
              null);
      channel.runPendingTasks();
    } finally {
      grpcContext.detach(previous);
    }
    // The callbacks run in a task of their own, since a future would swallow their exceptions.
    var _ =
        call.getResult()
            .whenComplete((response, failure) ->
                apiThread.execute(() -> {
                  if (failure != null) {
                    onError.accept(ApiException.fromThrowable(failure));
                    return;
                  }
                  try {
                    onResponse.accept(ByteString.readFrom(descriptor.streamResponse(response)));
                  } catch (IOException | StatusRuntimeException encodingFailure) {
                    onError.accept(ApiException.fromThrowable(encodingFailure));
                  }
                }));
    return () -> {
      grpcContext.cancel(null);
      call.cancel();
    };
  }
}
