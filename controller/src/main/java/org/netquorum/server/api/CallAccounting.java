package org.netquorum.server.api;

import com.linecorp.armeria.common.FilteredHttpRequest;
import com.linecorp.armeria.common.HttpData;
import com.linecorp.armeria.common.HttpObject;
import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.server.HttpService;
import com.linecorp.armeria.server.ServerBuilder;
import com.linecorp.armeria.server.ServiceRequestContext;
import com.linecorp.armeria.server.SimpleDecoratingHttpService;
import io.grpc.Status;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.channel.Channel;
import io.netty.util.AttributeKey;
import java.util.Objects;
import org.netquorum.api.ApiException;
import org.netquorum.api.Reason;
import org.netquorum.transport.ConnectionLimiter;

/** Gives each request an {@link ApiCall}, and charges it for the data that it buffers. */
final class CallAccounting extends SimpleDecoratingHttpService {
  private static final AttributeKey<ProtocolAccounting> ACCOUNT =
      AttributeKey.valueOf(CallAccounting.class, "account");

  private final LargeReplyLimiter largeReplies;

  private CallAccounting(HttpService service, LargeReplyLimiter largeReplies) {
    super(service);
    this.largeReplies = largeReplies;
  }

  /** Applies {@code limits} to all connections and services of a server. */
  static void applyLimits(ServerBuilder builder, ApiLimits limits, MeterRegistry registry) {
    CallMemoryLimiter memory = new CallMemoryLimiter(limits.callBytes());
    LargeReplyLimiter largeReplies = new LargeReplyLimiter(limits.largeReplyBytes());
    Gauge.builder("netquorum.api.call.bytes", memory::getTotalBytes)
        .description("The memory that is charged to calls in progress")
        .register(registry);
    Gauge.builder("netquorum.api.large.reply.bytes", largeReplies::getTotalBytes)
        .description("The memory that is allotted to large replies in progress")
        .register(registry);
    builder
        // The acceptor thread can be ahead of the event loops, which evict connections.
        .maxNumConnections(2 * ConnectionLimiter.PROCESS.getLimit(ConnectionLimiter.Listener.API))
        .childChannelPipelineCustomizer(pipeline -> {
          Channel channel = pipeline.channel();
          CallMemoryLimiter.Account account =
              memory.openAccount(new ApiConnection(channel, ConnectionLimiter.PROCESS));
          ProtocolAccounting protocol = new ProtocolAccounting(account);
          pipeline.addAfter(pipeline.context(account.connection).name(), null, protocol);
          pipeline.addAfter(pipeline.context(protocol).name(), null, new UpgradeFilter());
          channel.attr(ACCOUNT).set(protocol);
          channel.closeFuture().addListener(_ -> account.close());
        })
        .decorator(service -> new CallAccounting(service, largeReplies));
  }

  @Override
  public HttpResponse serve(ServiceRequestContext context, HttpRequest request) throws Exception {
    try {
      return startCall(context, request);
    } finally {
      if (!request.isEmpty() && request.demand() == 0) {
        // Discards a body that no service reads, since a client can keep the reply from ending.
        // A request accepts only its first subscriber, and creates an exception for each other.
        request.subscribe(context.eventLoop());
      }
    }
  }

  private HttpResponse startCall(ServiceRequestContext context, HttpRequest request)
      throws Exception {
    ProtocolAccounting protocol =
        Objects.requireNonNull(context.log().partial().channel()).attr(ACCOUNT).get();
    CallMemoryLimiter.Account account = protocol.account;
    protocol.addCalls(1);
    context
        .log()
        .whenComplete()
        .thenRunAsync(() -> protocol.addCalls(-1), context.eventLoop().withoutContext());
    ApiCall call =
        new ApiCall(context, context.eventLoop().withoutContext(), account, largeReplies);
    if (account.isFull()) {
      ApiException refusal =
          new ApiException(
              Reason.OVERLOADED,
              "the calls of this connection are at their memory limit; read their replies, then retry");
      return context.path().startsWith("/netquorum.v1.")
          ? HttpErrors.createGrpcResponse(Status.Code.RESOURCE_EXHAUSTED, refusal)
          : HttpResponse.ofFailure(refusal);
    }
    if (!request.isEmpty()) {
      context.updateRequest(chargeRequestData(request, call, protocol));
      if (!context.sessionProtocol().isMultiplex()) {
        account.connection.setLastUpload(request);
      }
    }
    return unwrap().serve(context, context.request()).peekData(call::onResponseData);
  }

  /**
   * {@code peekData} would see the data of an aggregated request only once it is complete. The data
   * is copied, since a pooled chunk retains the whole buffer of its read.
   */
  private static HttpRequest chargeRequestData(
      HttpRequest request, ApiCall call, ProtocolAccounting protocol) {
    return new FilteredHttpRequest(request, /* withPooledObjects= */ false) {
      @Override
      protected HttpObject filter(HttpObject object) {
        if (object instanceof HttpData data) {
          call.onRequestData(data);
          protocol.onDataConsumed(call.getEventLoop());
        }
        return object;
      }
    };
  }
}
