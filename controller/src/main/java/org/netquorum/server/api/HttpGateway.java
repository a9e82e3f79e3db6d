package org.netquorum.server.api;

import com.google.protobuf.Message;
import com.linecorp.armeria.common.HttpData;
import com.linecorp.armeria.common.HttpHeaderNames;
import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.common.MediaType;
import com.linecorp.armeria.common.ResponseHeaders;
import com.linecorp.armeria.common.stream.StreamMessage;
import com.linecorp.armeria.common.util.TimeoutMode;
import com.linecorp.armeria.server.HttpService;
import com.linecorp.armeria.server.ServiceOptions;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.grpc.MethodDescriptor;
import io.grpc.ServerMethodDefinition;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.ApiException;
import org.netquorum.api.FenceToken;
import org.netquorum.api.Reason;
import org.netquorum.server.api.SessionCookies.JsonReply;
import org.netquorum.view.read.ViewReply;

/** Serves the {@link HttpRoute}s by calling the gRPC handlers in this process. */
final class HttpGateway implements HttpService {
  /** The approximate protobuf size of one link of a view. */
  private static final int VIEW_LINK_BYTES = 64;

  /** With more threads than cores, the views of a burst would all age while they are encoded. */
  private static final Executor VIEW_ENCODERS =
      Executors.newFixedThreadPool(
          Runtime.getRuntime().availableProcessors(),
          Thread.ofPlatform().daemon().name("view-encoder-", 0).factory());

  private static final int CHUNK_BYTES = 64 << 10;

  /**
   * A refusal can precede the end of the request body. An HTTP/2 client discards the refusal if the
   * stream is then reset at once.
   */
  static final ServiceOptions OPTIONS =
      ServiceOptions.builder().closeHttp2StreamDelayMillis(2_000).build();

  private final Map<String, ServerMethodDefinition<?, ?>> methods;
  private final Authorizer authorizer;
  private final InventoryRequestLimiter inventories;

  /** {@code methods} has the full name of each method as its key. */
  HttpGateway(
      Map<String, ServerMethodDefinition<?, ?>> methods,
      Authorizer authorizer,
      InventoryRequestLimiter inventories) {
    this.methods = methods;
    this.authorizer = authorizer;
    this.inventories = inventories;
  }

  @Override
  public ServiceOptions options() {
    return OPTIONS;
  }

  @Override
  public HttpResponse serve(ServiceRequestContext context, HttpRequest request) {
    // The library's normalized path would drop ";x" and merge "//", so ids come from the raw one.
    QueryStringDecoder target =
        QueryStringDecoder.builder().semicolonIsNormalChar(true).build(context.rawPath());
    List<String> allowedVerbs = new ArrayList<>();
    for (HttpRoute route : HttpRoute.ALL) {
      Matcher match = route.path().matcher(target.rawPath());
      ServerMethodDefinition<?, ?> method = methods.get(route.method().getFullMethodName());
      if (method == null || !match.matches()) {
        continue;
      }
      if (route.verb() == request.method()) {
        Authorizer.Caller caller =
            authorizer.getCaller(request.headers().get(HttpHeaderNames.AUTHORIZATION));
        ApiCall.getCurrent().setGrant(caller.authorizeMethod(route.method()));
        return serveMethod(context, request, caller, method, getParameters(route, match, target));
      }
      allowedVerbs.add(route.verb().name());
    }
    String path = JsonMessageReader.quoteText(target.rawPath());
    if (allowedVerbs.isEmpty()) {
      throw HttpErrors.createPathError(target.rawPath());
    }
    return HttpErrors.createResponse(
            ResponseHeaders.of(
                HttpStatus.METHOD_NOT_ALLOWED,
                HttpHeaderNames.ALLOW,
                String.join(", ", allowedVerbs)),
            new ApiException(
                Reason.INVALID_ARGUMENT,
                "the method for %s must be one of %s, but is %s"
                    .formatted(path, allowedVerbs, request.method())))
        .toHttpResponse();
  }

  private static List<Map.Entry<String, String>> getParameters(
      HttpRoute route, Matcher match, QueryStringDecoder target) {
    // The server library reads unescaped bytes as Latin-1, which would alter an id in UTF-8.
    if (target.uri().chars().anyMatch(character -> character > 0x7f)) {
      throw createEncodingError("each non-ASCII character", target);
    }
    List<Map.Entry<String, String>> parameters = new ArrayList<>();
    String field = "the query";
    try {
      target
          .parameters()
          .forEach(
              (name, values) -> values.forEach(value -> parameters.add(Map.entry(name, value))));
      // An empty segment leaves the id to the query, since a path cannot hold an id such as "..".
      if (route.pathField() != null && !match.group(1).isEmpty()) {
        field = route.pathField();
        parameters.add(Map.entry(field, new QueryStringDecoder(match.group(1)).path()));
      }
    } catch (IllegalArgumentException malformedEscape) {
      throw createEncodingError(field, target);
    }
    for (Map.Entry<String, String> parameter : parameters) {
      // The decoder substitutes U+FFFD for malformed UTF-8, which would merge distinct ids.
      if (parameter.getValue().contains("\uFFFD")) {
        throw createEncodingError(JsonMessageReader.quoteText(parameter.getKey()), target);
      }
    }
    return parameters;
  }

  private static ApiException createEncodingError(String field, QueryStringDecoder target) {
    return new ApiException(
        Reason.INVALID_ARGUMENT,
        field
            + " must be percent-encoded UTF-8, but the URL is "
            + JsonMessageReader.quoteText(target.uri()));
  }

  private <Q, R> HttpResponse serveMethod(
      ServiceRequestContext context,
      HttpRequest request,
      Authorizer.Caller caller,
      ServerMethodDefinition<Q, R> method,
      List<Map.Entry<String, String>> parameters) {
    MethodDescriptor<Q, R> descriptor = method.getMethodDescriptor();
    Q prototype =
        ((MethodDescriptor.PrototypeMarshaller<Q>) descriptor.getRequestMarshaller())
            .getMessagePrototype();
    // Pipelined requests take effect in their order (RFC 9112, section 9.3.2).
    CompletableFuture<?> earlierCalls =
        context.sessionProtocol().isMultiplex()
            ? CompletableFuture.completedFuture(true)
            : ApiCall.getCurrent().enqueueOnConnection();
    if (!earlierCalls.isDone()) {
      // Each earlier call has its own timeout, which bounds the wait.
      context.clearRequestTimeout();
      earlierCalls =
          earlierCalls.thenRun(() ->
              context.setRequestTimeoutMillis(
                  TimeoutMode.SET_FROM_NOW, context.config().requestTimeoutMillis()));
    }
    Function<byte[], CompletableFuture<JsonReply>> serveBody =
        body ->
            convertMessage(context, body.length, () -> parseRequest(prototype, body, parameters))
                .thenComposeAsync(
                    message -> {
                      // The token may have been revoked while the body arrived.
                      caller.authorizeMethod(descriptor);
                      Authorizer.cancelOnRevocation(
                          caller, descriptor, context, refusal -> refusal);
                      return SessionCookies.callInSession(
                          context,
                          descriptor,
                          message,
                          sent ->
                              startCall(context, method, sent)
                                  .thenCompose(response -> convertResponse(context, response)));
                    },
                    context.eventLoop());
    return HttpResponse.of(
        request
            .aggregate()
            .thenCombine(earlierCalls, (body, _) -> body.content().array())
            .thenCompose(body ->
                LoadTopologyMethod.matchesMethod(method)
                    ? inventories.runRequest(
                        body.length,
                        JsonMessageReader.getMaxElementCount(body),
                        () -> serveBody.apply(body))
                    : serveBody.apply(body))
            .thenApply(reply -> createResponse(reply.parts())));
  }

  /** The call is cancelled if the connection closes first. */
  private static <Q, R> CompletableFuture<R> startCall(
      ServiceRequestContext context, ServerMethodDefinition<Q, R> method, Q request) {
    // Armeria completes an HTTP/1 request only 1 s after its connection has closed.
    ChannelFuture closed = Objects.requireNonNull(context.log().partial().channel()).closeFuture();
    if (closed.isDone() || context.isCancelled()) {
      throw new ApiException(Reason.OVERLOADED, "the request was cancelled before it started");
    }
    LocalCall<Q, R> call =
        LocalCall.start(
            context.eventLoop().withoutContext(),
            method,
            request,
            context.request().headers().get(FenceToken.HEADER.name()));
    ChannelFutureListener canceller = _ -> call.cancel();
    closed.addListener(canceller);
    context
        .log()
        .whenComplete()
        .thenRun(() -> {
          closed.removeListener(canceller);
          call.cancel();
        });
    return call.getResult();
  }

  private static CompletableFuture<JsonReply> convertResponse(
      ServiceRequestContext context, Object response) {
    if (response instanceof ViewReply view) {
      return view.encodeAsync(
          reply -> new JsonReply(JsonMessageWriter.toJsonParts(reply), reply.getSessionToken()),
          VIEW_LINK_BYTES * view.getLinkCount() <= ApiServer.MAX_REQUEST_BYTES
              ? context.eventLoop()
              : VIEW_ENCODERS);
    }
    Message message = (Message) response;
    return convertMessage(
        context,
        message.getSerializedSize(),
        () -> new JsonReply(List.of(JsonMessageWriter.toJson(message)), ""));
  }

  /** Takes arrays, since Armeria fails to send a large {@code ByteBuf} over HTTP/1.1 with TLS. */
  private static HttpResponse createResponse(List<byte[]> jsonParts) {
    return HttpResponse.of(
        ResponseHeaders.builder(HttpStatus.OK)
            .contentType(MediaType.JSON)
            .contentLength(jsonParts.stream().mapToLong(part -> part.length).sum())
            .build(),
        StreamMessage.of(
            jsonParts.stream().flatMap(HttpGateway::splitIntoChunks).toArray(HttpData[]::new)));
  }

  /** The transport copies one chunk at a time to direct memory, as the client reads. */
  private static Stream<HttpData> splitIntoChunks(byte[] data) {
    return IntStream.iterate(0, offset -> offset < data.length, offset -> offset + CHUNK_BYTES)
        .mapToObj(
            offset -> HttpData.wrap(data, offset, Math.min(CHUNK_BYTES, data.length - offset)));
  }

  /** Converts a small message at once, and a large one off the event loop. */
  private static <T> CompletableFuture<T> convertMessage(
      ServiceRequestContext context, int sizeBytes, Supplier<T> conversion) {
    return sizeBytes <= ApiServer.MAX_REQUEST_BYTES
        ? CompletableFuture.completedFuture(conversion.get())
        : CompletableFuture.supplyAsync(conversion, context.blockingTaskExecutor());
  }

  @SuppressWarnings("unchecked") // The builder of a Q builds a Q.
  private static <Q> Q parseRequest(
      @Nullable Q prototype, byte[] body, List<Map.Entry<String, String>> parameters) {
    Message.Builder builder = ((Message) Objects.requireNonNull(prototype)).newBuilderForType();
    if (body.length > 0) {
      JsonMessageReader.mergeBody(body, builder);
    }
    parameters.forEach(parameter ->
        JsonMessageReader.mergeParameter(parameter.getKey(), parameter.getValue(), builder));
    return (Q) builder.build();
  }
}
