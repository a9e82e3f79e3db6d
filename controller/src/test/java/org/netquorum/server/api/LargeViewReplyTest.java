package org.netquorum.server.api;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.Message;
import io.grpc.stub.StreamObserver;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.netquorum.api.LinkStatus;
import org.netquorum.api.TopologyView;
import org.netquorum.api.ViewRequest;
import org.netquorum.config.ControllerConfig.Credentials;
import org.netquorum.inventory.Inventory;
import org.netquorum.security.CertificateAuthority;
import org.netquorum.security.PemFiles;
import org.netquorum.server.service.ViewGrpcService;
import org.netquorum.view.read.LinkWriter;
import org.netquorum.view.read.ViewReply;

/** Sends topology replies that span many TLS records. */
@Timeout(120)
@ExtendWith(BufferLeakCheck.class)
class LargeViewReplyTest {
  private static final Inventory INVENTORY =
      new Inventory(
          1,
          List.of(new Inventory.Switch("a", 1, "r"), new Inventory.Switch("b", 2, "r")),
          new int[] {0, 1},
          new int[] {1, 1},
          new long[] {1000},
          new int[] {1});

  private record RepeatedLinks(int linkCount) implements ViewReply {
    @Override
    public Inventory getInventory() {
      return INVENTORY;
    }

    @Override
    public int getLinkCount() {
      return linkCount;
    }

    @Override
    public void writeLinks(LinkWriter writer) throws IOException {
      for (int count = 0; count < linkCount; count++) {
        writer.writeStatus(0, LinkStatus.newBuilder().setState(LinkStatus.State.UP).build());
      }
    }

    @Override
    public Message buildOtherFields() {
      return TopologyView.getDefaultInstance();
    }

    @Override
    public double getInventoryAgeMillis() {
      return 0;
    }

    @Override
    public String getSessionToken() {
      return "token";
    }

    @Override
    public double checkAgeMillis() {
      return 100.5;
    }
  }

  private static ApiServer server;
  private static JdkSslContext tls;

  @BeforeAll
  static void startServer(@TempDir Path directory) throws Exception {
    Path authorityDirectory = Files.createDirectory(directory.resolve("authority"));
    CertificateAuthority.create("authority", authorityDirectory)
        .issueCertificate("c1", List.of("127.0.0.1"), directory);
    Path authorityFile = authorityDirectory.resolve(PemFiles.CERTIFICATE);

    server =
        new ApiServer(
            "127.0.0.1",
            0,
            new Credentials(
                authorityFile,
                directory.resolve(PemFiles.CERTIFICATE),
                directory.resolve(PemFiles.PRIVATE_KEY),
                directory.resolve("unused"),
                authorityFile),
            null,
            List.of(() ->
                ViewGrpcService.bindMethods(
                    LargeViewReplyTest::sendLinks,
                    LargeViewReplyTest::sendLinks,
                    LargeViewReplyTest::sendLinks)),
            new PrometheusMeterRegistry(PrometheusConfig.DEFAULT),
            () -> true);
    server.start();
    tls =
        (JdkSslContext)
            SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(authorityFile.toFile())
                .build();
  }

  @AfterAll
  static void stopServer() {
    server.close();
  }

  /** Uses the request's {@code port} as the link count. */
  private static void sendLinks(ViewRequest request, StreamObserver<ViewReply> observer) {
    observer.onNext(new RepeatedLinks(request.getPort()));
    observer.onCompleted();
  }

  @ParameterizedTest
  @EnumSource
  void replyIsComplete(HttpClient.Version version) throws Exception {
    try (HttpClient http =
        HttpClient.newBuilder().sslContext(tls.context()).version(version).build()) {
      for (int linkCount : new int[] {0, 1, 300, 50_000}) {
        URI url =
            URI.create("https://127.0.0.1:" + server.getPort() + "/v1/topology?port=" + linkCount);
        HttpResponse<String> response =
            http.send(
                HttpRequest.newBuilder(url).header("Authorization", "Bearer reader").build(),
                HttpResponse.BodyHandlers.ofString());
        JsonNode body = new ObjectMapper().readTree(response.body());
        assertEquals(version, response.version());
        assertEquals(linkCount, body.get("links").size());
        assertEquals(100.5, body.get("age_ms").doubleValue());
      }
    }
  }
}
