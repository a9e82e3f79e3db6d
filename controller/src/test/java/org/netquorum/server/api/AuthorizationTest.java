package org.netquorum.server.api;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.netquorum.api.ApiException;
import org.netquorum.api.ClusterServiceGrpc;
import org.netquorum.api.GetReservationRequest;
import org.netquorum.api.Reason;
import org.netquorum.api.ReserveRequest;
import org.netquorum.api.Topology;
import org.netquorum.client.NetquorumClient;
import org.netquorum.config.ControllerConfig.Credentials;
import org.netquorum.security.CertificateAuthority;
import org.netquorum.security.PemFiles;
import org.netquorum.security.Role;
import org.netquorum.security.TokenFile;
import org.netquorum.token.TokenSource;
import org.netquorum.token.TokenTable;

@Timeout(60)
@ExtendWith(BufferLeakCheck.class)
class AuthorizationTest {
  private static Path authorityFile;
  private static Credentials credentials;
  private static ApiServer server;
  private static URI url;
  private static HttpClient http;

  @BeforeAll
  static void startServer(@TempDir Path directory) throws Exception {
    CertificateAuthority authority =
        CertificateAuthority.create(
            "authority", Files.createDirectory(directory.resolve("authority")));
    authority.issueCertificate("c1", List.of("127.0.0.1"), directory);
    authorityFile = directory.resolve("authority").resolve(PemFiles.CERTIFICATE);
    Path tokens =
        Files.writeString(
            directory.resolve("tokens.json"),
            TokenFile.format(
                Map.of(
                    Role.READER,
                    "reader",
                    Role.APPLICATION,
                    "application",
                    Role.OPERATOR,
                    "operator")));
    credentials =
        new Credentials(
            authorityFile,
            directory.resolve(PemFiles.CERTIFICATE),
            directory.resolve(PemFiles.PRIVATE_KEY),
            tokens,
            authorityFile);
    TokenTable table = TokenTable.readFile(tokens);
    server =
        new ApiServer(
            "127.0.0.1",
            0,
            credentials,
            _ -> table,
            new EchoServices().createServices(),
            new PrometheusMeterRegistry(PrometheusConfig.DEFAULT),
            () -> true);
    server.start();
    url = URI.create("https://127.0.0.1:" + server.getPort());
    JdkSslContext tls =
        (JdkSslContext)
            SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(authorityFile.toFile())
                .build();
    http = HttpClient.newBuilder().sslContext(tls.context()).build();
  }

  @AfterAll
  static void stopServer() {
    http.close();
    server.close();
  }

  private static int getHttpStatus(String token, String verb, String path) throws Exception {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(url.resolve(path)).method(verb, HttpRequest.BodyPublishers.noBody());
    if (token != null) {
      request.header("Authorization", "Bearer " + token);
    }
    return http.send(request.build(), HttpResponse.BodyHandlers.discarding()).statusCode();
  }

  private static int getGrpcStatus(CompletableFuture<?> call) {
    return call.handle((response, failure) ->
            failure == null
                ? 200
                : HttpErrors.createResponse(ApiException.fromThrowable(failure)).status().code())
        .join();
  }

  @ParameterizedTest
  @CsvSource({
    ",401,401,401",
    "wrong,401,401,401",
    "reader,200,403,403",
    "application,200,200,403",
    "operator,200,200,200"
  })
  void roleLimitsBothProtocols(String token, int read, int reserve, int loadTopology)
      throws Exception {
    assertEquals(read, getHttpStatus(token, "GET", "/v1/reservations/r1"));
    assertEquals(read, getHttpStatus(token, "GET", "/metrics"));
    assertEquals(reserve, getHttpStatus(token, "PUT", "/v1/reservations/r1"));
    assertEquals(loadTopology, getHttpStatus(token, "PUT", "/v1/inventory"));
    try (NetquorumClient client =
        NetquorumClient.newBuilder(List.of(url))
            .setAuthorityCertificate(authorityFile)
            .setToken(token)
            .build()) {
      assertEquals(
          read,
          getGrpcStatus(client.getReservationAsync(GetReservationRequest.getDefaultInstance())));
      // The later calls use the multiplexed stream.
      for (int count = 0; count < 40; count++) {
        assertEquals(
            reserve, getGrpcStatus(client.reserveAsync(ReserveRequest.getDefaultInstance())));
      }
      assertEquals(
          loadTopology, getGrpcStatus(client.loadTopologyAsync(Topology.getDefaultInstance())));
    }
  }

  @Test
  void refusalReachesAnHttp2ClientThatIsStillSendingItsBody() throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(url.resolve("/v1/reservations/r1"))
            .PUT(HttpRequest.BodyPublishers.ofString(" ".repeat(60_000)))
            .build();
    for (int count = 0; count < 200; count++) {
      assertEquals(401, http.send(request, HttpResponse.BodyHandlers.ofString()).statusCode());
    }
  }

  @Test
  void tokenThatIsRevokedAfterTheHeadersStartsNoCall(@TempDir Path directory) throws Exception {
    Path file = directory.resolve("tokens.json");
    TokenTable before =
        TokenTable.readFile(
            Files.writeString(file, TokenFile.format(Map.of(Role.OPERATOR, "operator"))));
    TokenTable after = TokenTable.readFile(Files.writeString(file, TokenFile.format(Map.of())));
    AtomicBoolean revoked = new AtomicBoolean();
    TokenSource tokens = _ -> revoked.getAndSet(true) ? after : before;
    try (ApiServer revokingServer =
        new ApiServer(
            "127.0.0.1",
            0,
            credentials,
            tokens,
            new EchoServices().createServices(),
            new PrometheusMeterRegistry(PrometheusConfig.DEFAULT),
            () -> true)) {
      revokingServer.start();
      URI revokingUrl = URI.create("https://127.0.0.1:" + revokingServer.getPort());
      assertEquals(401, getHttpStatus("operator", "PUT", revokingUrl + "/v1/reservations/r1"));
      revoked.set(false);
      try (NetquorumClient client =
          NetquorumClient.newBuilder(List.of(revokingUrl))
              .setAuthorityCertificate(authorityFile)
              .setToken("operator")
              .build()) {
        assertEquals(401, getGrpcStatus(client.reserveAsync(ReserveRequest.getDefaultInstance())));
      }
    }
  }

  @Test
  void isolatedControllerRefusesUnknownTokensAndAllChangesWithNoQuorum() throws Exception {
    TokenTable table = TokenTable.readFile(credentials.tokens());
    Authorizer authorizer =
        new Authorizer(
            new TokenSource() {
              @Override
              public TokenTable getTable(boolean needsQuorum) {
                if (needsQuorum) {
                  throw new ApiException(Reason.NO_QUORUM, "isolated");
                }
                return table;
              }

              @Override
              public boolean hasAllChanges() {
                return false;
              }
            });
    Authorizer.Caller operator = authorizer.getCaller("Bearer operator");
    operator.authorizeMethod(ClusterServiceGrpc.getGetStatusMethod());
    List<Executable> refusedCalls =
        List.of(
            () ->
                authorizer
                    .getCaller("Bearer new")
                    .authorizeMethod(ClusterServiceGrpc.getGetStatusMethod()),
            () -> operator.authorizeMethod(ClusterServiceGrpc.getAcceptDisksMethod()),
            () -> operator.authorizeMethod(ClusterServiceGrpc.getDrainMethod()));
    for (Executable call : refusedCalls) {
      assertEquals(Reason.NO_QUORUM, assertThrows(ApiException.class, call).getReason());
    }
  }

  @Test
  void healthChecksAndThePageNeedNoToken() throws Exception {
    for (String path : List.of("/healthz", "/readyz", "/", "/console.js")) {
      assertEquals(200, getHttpStatus(null, "GET", path), path);
    }
  }

  @Test
  void unlistedMethodNeedsTheOperatorRole() {
    assertEquals(
        Role.OPERATOR,
        Authorizer.getRequiredRole(
            ClusterServiceGrpc.getGetStatusMethod().toBuilder()
                .setFullMethodName("netquorum.v1.ClusterService/GetBackup")
                .build()));
  }

  @Test
  void clientRefusesACertificateOfAnotherAuthority() {
    try (NetquorumClient client =
        NetquorumClient.newBuilder(List.of(url)).setToken("operator").build()) {
      ApiException error =
          assertThrows(
              ApiException.class,
              () -> client.withSingleAttempt().reserve(ReserveRequest.getDefaultInstance()));
      assertEquals(Reason.NO_QUORUM, error.getReason());
      assertTrue(error.getMessage().contains("certif"), error.getMessage());
    }
  }
}
