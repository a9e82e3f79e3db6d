package org.netquorum.server.api;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.netquorum.server.api.ProtocolAccountingTest.encodeFrame;

import io.grpc.ManagedChannel;
import io.grpc.stub.StreamObserver;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.IntegerUnixChannelOption;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersEncoder;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.netquorum.api.ApiException;
import org.netquorum.api.Reason;
import org.netquorum.api.ReleaseRequest;
import org.netquorum.api.ReleaseResponse;
import org.netquorum.api.ReservationServiceGrpc;
import org.netquorum.config.ControllerConfig.Credentials;
import org.netquorum.security.CertificateAuthority;
import org.netquorum.security.PemFiles;

/** A write without a fence is repeated only after a round trip to its caller (LOSS-601). */
@Timeout(60)
class CallerProbeTest {
  private static final String PATH = "/v1/reservations/r";
  private static final String RELEASE_REQUEST = "DELETE " + PATH + " HTTP/1.1\r\nhost: c1\r\n\r\n";

  /** With 255, a socket discards every packet, as if the network were down. */
  private static final IntegerUnixChannelOption IP_MINTTL =
      new IntegerUnixChannelOption("IP_MINTTL", /* level= */ 0, /* optname= */ 21);

  private final EchoServices services = new EchoServices();
  private final EventLoopGroup group =
      new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
  private ApiServer server;

  @AfterEach
  void stopServer() throws InterruptedException {
    group.shutdownGracefully(0, 0, TimeUnit.SECONDS).sync();
    server.close();
  }

  @Test
  void pipelinedResponsesAreIntactAfterProbes() throws Exception {
    startPlainServer();
    try (Socket socket = openSocket()) {
      String request = "DELETE " + PATH + " HTTP/1.1\r\nhost: c1\r\n";
      socket
          .getOutputStream()
          .write((request + "\r\n" + request + "connection: close\r\n\r\n").getBytes(US_ASCII));
      acceptSecondAttempt();
      acceptSecondAttempt();

      String output = new String(socket.getInputStream().readAllBytes(), US_ASCII);
      assertTrue(output.matches("(HTTP/1.1 200 OK\r\n(.+\r\n)+\r\n\\{[^}]*}\\s*){2}"), output);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"HTTP_1_1", "HTTP_2"})
  void waitingCallerSucceedsWithTls(HttpClient.Version version, @TempDir Path directory)
      throws Exception {
    JdkSslContext tls = startTlsServer(directory);
    URI uri = URI.create("https://127.0.0.1:" + server.getPort() + PATH);
    try (var http = HttpClient.newBuilder().sslContext(tls.context()).version(version).build()) {
      for (int count = 0; count < 6; count++) {
        var response =
            http.sendAsync(
                HttpRequest.newBuilder(uri).DELETE().build(), HttpResponse.BodyHandlers.ofString());
        acceptSecondAttempt();
        assertEquals(200, response.get().statusCode());
        assertEquals(version, response.get().version());
      }
    }
  }

  @Test
  void waitingGrpcCallersShareTheirPings() throws Exception {
    startPlainServer();
    ManagedChannel channel = LoopbackServers.openChannel(server);
    try {
      var stub = ReservationServiceGrpc.newFutureStub(channel);
      ReleaseRequest request = ReleaseRequest.newBuilder().setId("r").build();
      var replies = List.of(stub.release(request), stub.release(request), stub.release(request));
      List.of(services.releases.take(), services.releases.take(), services.releases.take())
          .forEach(CallerProbeTest::refuseFence);
      for (int count = 0; count < replies.size(); count++) {
        sendSuccess(services.releases.take());
      }
      for (var reply : replies) {
        assertEquals(ReleaseResponse.getDefaultInstance(), reply.get());
      }
    } finally {
      channel.shutdownNow();
    }
  }

  @Test
  void unreachableHttp1CallerGetsNoNewFence() throws Exception {
    startPlainServer();
    Channel socket = connectChannel(new ChannelInboundHandlerAdapter());
    StreamObserver<ReleaseResponse> firstAttempt = sendRelease(socket);
    socket.config().setOption(IP_MINTTL, 255);

    assertNotRepeated(firstAttempt);
  }

  /** LOSS-815. */
  @Test
  void unreadCloseNotifyGetsNoNewFence(@TempDir Path directory) throws Exception {
    SslHandler tls = startTlsServer(directory).newHandler(ByteBufAllocator.DEFAULT, "127.0.0.1", 1);
    StreamObserver<ReleaseResponse> firstAttempt = sendRelease(connectChannel(tls));
    // The server's event loop runs the tasks that this one adds before it reads its sockets.
    services
        .lastReleaseContext
        .eventLoop()
        .withoutContext()
        .execute(() -> {
          CompletableFuture<Boolean> closed = new CompletableFuture<>();
          tls.closeOutbound().addListener(_ -> closed.complete(true));
          closed.join();
          refuseFence(firstAttempt);
        });
    waitForStatusWithoutRepetition();
  }

  private Channel connectChannel(ChannelHandler handler) throws InterruptedException {
    return new Bootstrap()
        .group(group)
        .channel(EpollSocketChannel.class)
        .handler(handler)
        .connect(InetAddress.getLoopbackAddress(), server.getPort())
        .sync()
        .channel();
  }

  private StreamObserver<ReleaseResponse> sendRelease(Channel socket) throws InterruptedException {
    socket.writeAndFlush(Unpooled.copiedBuffer(RELEASE_REQUEST, US_ASCII));
    return services.releases.take();
  }

  @Test
  void silentHttp2CallerGetsNoNewFence() throws Exception {
    startPlainServer();
    try (Socket socket = openSocket()) {
      ByteBuf block = Unpooled.buffer();
      new DefaultHttp2HeadersEncoder()
          .encodeHeaders(
              1,
              new DefaultHttp2Headers().method("DELETE").scheme("http").authority("c1").path(PATH),
              block);
      var output = socket.getOutputStream();
      output.write("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".getBytes(US_ASCII));
      output.write(encodeFrame(Http2FrameTypes.SETTINGS, 0, 0, new byte[0]));
      // The flags are END_STREAM and END_HEADERS.
      output.write(encodeFrame(Http2FrameTypes.HEADERS, 5, 1, ByteBufUtil.getBytes(block)));

      assertNotRepeated(services.releases.take());
    }
  }

  private void assertNotRepeated(StreamObserver<ReleaseResponse> firstAttempt) throws Exception {
    refuseFence(firstAttempt);
    assertEquals(429, waitForStatusWithoutRepetition());
  }

  private int waitForStatusWithoutRepetition() throws Exception {
    var log = services.lastReleaseContext.log().whenComplete();
    do {
      assertEquals(null, services.releases.poll(10, TimeUnit.MILLISECONDS));
    } while (!log.isDone());
    return log.get().responseStatus().code();
  }

  private void acceptSecondAttempt() throws InterruptedException {
    refuseFence(services.releases.take());
    sendSuccess(services.releases.take());
  }

  private static void refuseFence(StreamObserver<ReleaseResponse> attempt) {
    attempt.onError(new ApiException(Reason.STALE_FENCE, "superseded").toStatusException());
  }

  private static void sendSuccess(StreamObserver<ReleaseResponse> attempt) {
    attempt.onNext(ReleaseResponse.getDefaultInstance());
    attempt.onCompleted();
  }

  /** Returns the context of a client. */
  private JdkSslContext startTlsServer(Path directory) throws Exception {
    Path authorityDirectory = Files.createDirectory(directory.resolve("authority"));
    CertificateAuthority.create("authority", authorityDirectory)
        .issueCertificate("c1", List.of("127.0.0.1"), directory);
    Path authorityFile = authorityDirectory.resolve(PemFiles.CERTIFICATE);
    var credentials =
        new Credentials(
            authorityFile,
            directory.resolve(PemFiles.CERTIFICATE),
            directory.resolve(PemFiles.PRIVATE_KEY),
            directory.resolve("unused"),
            authorityFile);
    var registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    server =
        new ApiServer(
            "127.0.0.1", 0, credentials, null, services.createServices(), registry, () -> true);
    server.start();
    return (JdkSslContext)
        SslContextBuilder.forClient()
            .sslProvider(SslProvider.JDK)
            .trustManager(authorityFile.toFile())
            .build();
  }

  private void startPlainServer() throws IOException {
    server = LoopbackServers.startServer(services.createServices(), () -> true);
  }

  private Socket openSocket() throws IOException {
    return new Socket(InetAddress.getLoopbackAddress(), server.getPort());
  }
}
