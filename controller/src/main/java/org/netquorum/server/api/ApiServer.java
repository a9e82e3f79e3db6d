package org.netquorum.server.api;

import com.google.common.base.Suppliers;
import com.google.common.base.Throwables;
import com.linecorp.armeria.common.HttpHeaderNames;
import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.common.MediaType;
import com.linecorp.armeria.common.SessionProtocol;
import com.linecorp.armeria.common.TlsKeyPair;
import com.linecorp.armeria.common.grpc.GrpcSerializationFormats;
import com.linecorp.armeria.server.Server;
import com.linecorp.armeria.server.ServerBuilder;
import com.linecorp.armeria.server.ServiceRequestContext;
import com.linecorp.armeria.server.grpc.GrpcService;
import io.grpc.BindableService;
import io.grpc.MethodDescriptor;
import io.grpc.ServerInterceptors;
import io.grpc.ServerMethodDefinition;
import io.grpc.ServerServiceDefinition;
import io.grpc.ServiceDescriptor;
import io.grpc.Status;
import io.grpc.protobuf.services.ProtoReflectionServiceV1;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.KeyStore;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.ApiException;
import org.netquorum.api.CallServiceGrpc;
import org.netquorum.api.Reason;
import org.netquorum.config.ControllerConfig.Credentials;
import org.netquorum.security.TlsContexts;
import org.netquorum.token.TokenSource;

/**
 * Serves gRPC, HTTP/JSON, metrics, health checks and the web page on one port.
 *
 * <p>Services are called on an event loop and must not block. They may complete from any thread,
 * and may throw {@link ApiException}. The {@link io.grpc.Context} of a call is cancelled when its
 * caller has gone.
 */
public final class ApiServer implements AutoCloseable {
  static final int MAX_REQUEST_BYTES = 64 << 10;
  private static final int STREAM_WINDOW_BYTES = 1 << 20;
  private static final Duration HTTP_TIMEOUT = Duration.ofSeconds(60);
  static final int MAX_CALLS_PER_CONNECTION = 16_384;

  /**
   * Four stream windows, so that a call stream that is not being read leaves room for the other
   * calls on its connection.
   */
  private static final int CONNECTION_WINDOW_BYTES = 4 * STREAM_WINDOW_BYTES;

  private final String address;
  private final int port;
  private final Server server;

  /** Creates a server for services that have no log. */
  public ApiServer(
      String address,
      int port,
      @Nullable Credentials credentials,
      @Nullable TokenSource tokens,
      List<? extends BindableService> services,
      PrometheusMeterRegistry registry,
      BooleanSupplier ready)
      throws IOException {
    this(address, port, credentials, tokens, services, registry, ready, FenceSource.WITHOUT_LOG);
  }

  /**
   * Creates a server that is not yet listening.
   *
   * @param port the port, or 0 for any free one
   * @param credentials null for no TLS
   * @param tokens null to admit every request
   */
  public ApiServer(
      String address,
      int port,
      @Nullable Credentials credentials,
      @Nullable TokenSource tokens,
      List<? extends BindableService> services,
      PrometheusMeterRegistry registry,
      BooleanSupplier ready,
      FenceSource fenceSource)
      throws IOException {
    this.address = address;
    this.port = port;
    Authorizer authorizer = new Authorizer(tokens);
    ServerBuilder builder =
        Server.builder()
            .port(
                new InetSocketAddress(address, port),
                credentials == null ? SessionProtocol.HTTP : SessionProtocol.HTTPS)
            .defaultHostname("netquorum")
            .disableServerHeader()
            .disableDateHeader()
            .errorHandler(new HttpErrors())
            // The library would log refusals and cancellations with stack traces.
            .unloggedExceptionsReportIntervalMillis(0)
            .maxRequestLength(MAX_REQUEST_BYTES)
            .requestTimeout(HTTP_TIMEOUT)
            // Pings find idle clients that vanished without closing their connection.
            .idleTimeout(Duration.ofMinutes(5), true)
            .pingInterval(Duration.ofSeconds(30))
            .http2InitialStreamWindowSize(STREAM_WINDOW_BYTES)
            .http2InitialConnectionWindowSize(CONNECTION_WINDOW_BYTES)
            .http2MaxStreamsPerConnection(MAX_CALLS_PER_CONNECTION)
            // A client that fails over cancels all its calls at once.
            .http2MaxResetFramesPerWindow(MAX_CALLS_PER_CONNECTION, 1);
    ApiLimits limits = ApiLimits.createForProcess();
    CallAccounting.applyLimits(builder, limits, registry);
    if (credentials != null) {
      KeyStore.PrivateKeyEntry identity = TlsContexts.readApiIdentity(credentials);
      builder.tls(
          TlsKeyPair.of(
              identity.getPrivateKey(), (X509Certificate[]) identity.getCertificateChain()));
    }
    Map<String, ServerMethodDefinition<?, ?>> methods = new HashMap<>();
    CallFences fences = new CallFences(fenceSource);
    methods.put(
        CallServiceGrpc.getGetFenceMethod().getFullMethodName(),
        CallTracker.trackMethod(fences.createGetMethod(), registry));
    for (BindableService service : services) {
      service
          .bindService()
          .getMethods()
          .forEach(method ->
              methods.put(
                  method.getMethodDescriptor().getFullMethodName(),
                  CallTracker.trackMethod(
                      fences.fenceMethod(WatchLimiter.limitMethod(method)), registry)));
    }
    InventoryRequestLimiter inventories = new InventoryRequestLimiter(limits);
    for (ServerMethodDefinition<?, ?> method : methods.values()) {
      addGrpcMethod(
          builder,
          LoadTopologyMethod.matchesMethod(method)
              ? new LoadTopologyMethod<>(method, inventories).createDefinition()
              : method,
          authorizer,
          limits);
    }
    addGrpcMethod(
        builder, CallStream.createMethod(methods, authorizer, fences, ready), authorizer, limits);
    builder.route().post("regex:^/netquorum\\.v1\\..*$").build(ApiServer::refuseUnknownMethod);
    HttpGateway gateway = new HttpGateway(methods, authorizer, inventories);
    builder
        .route()
        .path(HttpRoute.INVENTORY_PATH)
        .maxRequestLength(limits.getMaxTopologyBytes())
        .build(gateway);
    builder.serviceUnder("/v1/", gateway);
    addStandardServices(
        builder,
        methods.keySet().stream()
            .map(MethodDescriptor::extractFullServiceName)
            .collect(Collectors.toSet()),
        ready);
    addMonitoring(builder, authorizer, registry, ready);
    WebPage.addRoutes(builder);
    server = builder.build();
  }

  /** Binds one method; each has its own gRPC service, since the size limit is per service. */
  private static void addGrpcMethod(
      ServerBuilder builder,
      ServerMethodDefinition<?, ?> method,
      Authorizer authorizer,
      ApiLimits limits) {
    MethodDescriptor<?, ?> descriptor = method.getMethodDescriptor();
    boolean isCallStream = !descriptor.getType().clientSendsOneMessage();
    int maxBytes =
        LoadTopologyMethod.matchesMethod(method)
            ? limits.getMaxTopologyBytes()
            : isCallStream ? CallStream.MAX_BATCH_BYTES : MAX_REQUEST_BYTES;
    ApiException sizeError =
        isCallStream
            ? CallStream.createStreamError("a batch exceeds the limit of " + maxBytes + " bytes")
            : HttpErrors.createSizeError(maxBytes);
    GrpcService service =
        GrpcService.builder()
            .addService(
                ServerInterceptors.intercept(
                    defineService(
                        RequestMarshaller.adaptMethod(
                            GrpcProtocolErrors.requireOneMessage(method))),
                    authorizer))
            .supportedSerializationFormats(GrpcSerializationFormats.PROTO)
            .maxRequestMessageLength(maxBytes)
            .exceptionHandler((_, status, cause, trailers) ->
                GrpcProtocolErrors.convertFailure(status, cause, trailers, sizeError))
            .build();
    builder
        .route()
        // 0 lifts the limit on the total of a stream's messages.
        .maxRequestLength(isCallStream ? 0 : maxBytes)
        .path("/" + descriptor.getFullMethodName())
        .build(new RequestStreamingService(new GrpcProtocolErrors(service, descriptor.getType())));
  }

  /** Returns a service of one method. Reflection finds the whole schema through its descriptor. */
  private static ServerServiceDefinition defineService(ServerMethodDefinition<?, ?> method) {
    MethodDescriptor<?, ?> descriptor = method.getMethodDescriptor();
    return ServerServiceDefinition.builder(
            ServiceDescriptor.newBuilder(Objects.requireNonNull(descriptor.getServiceName()))
                .setSchemaDescriptor(descriptor.getSchemaDescriptor())
                .addMethod(descriptor)
                .build())
        .addMethod(method)
        .build();
  }

  /** Adds what generic tools expect. It reveals only the schema and the readiness, to anyone. */
  private static void addStandardServices(
      ServerBuilder builder, Set<String> serviceNames, BooleanSupplier ready) {
    for (BindableService service :
        List.of(new HealthService(serviceNames, ready), ProtoReflectionServiceV1.newInstance())) {
      builder.service(
          GrpcService.builder()
              .addService(service)
              .supportedSerializationFormats(GrpcSerializationFormats.PROTO)
              .build(),
          RequestStreamingService::new);
    }
    Supplier<String> document = Suppliers.memoize(OpenApiDocument::createJson);
    builder.service(
        "/openapi.json",
        (context, _) ->
            HttpResponse.of(
                () -> HttpResponse.of(HttpStatus.OK, MediaType.JSON, document.get()),
                context.blockingTaskExecutor()));
  }

  /** Answers a gRPC method that this version lacks with a reason, so that it is not retried. */
  private static HttpResponse refuseUnknownMethod(
      ServiceRequestContext context, HttpRequest request) {
    return HttpErrors.createGrpcResponse(
        Status.Code.UNIMPLEMENTED,
        new ApiException(
            Reason.INVALID_ARGUMENT, "this controller has no method " + context.path()));
  }

  private static void addMonitoring(
      ServerBuilder builder,
      Authorizer authorizer,
      PrometheusMeterRegistry registry,
      BooleanSupplier ready) {
    builder.service("/healthz", (context, request) -> HttpResponse.of("ok\n"));
    builder.service(
        "/readyz",
        (context, request) -> {
          if (!ready.getAsBoolean()) {
            throw new ApiException(
                Reason.NO_QUORUM, "this controller is not ready; /v1/status lists the problems");
          }
          return HttpResponse.of("ok\n");
        });
    MediaType textFormat = MediaType.PLAIN_TEXT_UTF_8.withParameter("version", "0.0.4");
    builder.service(
        "/metrics",
        (context, request) -> {
          authorizer
              .getCaller(request.headers().get(HttpHeaderNames.AUTHORIZATION))
              .authorizeMetrics();
          return HttpResponse.of(
              () -> HttpResponse.of(HttpStatus.OK, textFormat, registry.scrape()),
              context.blockingTaskExecutor());
        });
  }

  /** Starts listening, and returns when the port is bound. */
  public void start() throws IOException {
    try {
      server.start().join();
    } catch (CompletionException failure) {
      throw new IOException(
          "cannot listen for API requests on %s:%d: %s"
              .formatted(address, port, Throwables.getRootCause(failure).getMessage()),
          failure);
    }
  }

  /** Returns the bound port. */
  public int getPort() {
    return server.activeLocalPort();
  }

  @Override
  public void close() {
    server.close();
  }
}
