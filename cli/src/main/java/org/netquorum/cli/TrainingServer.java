package org.netquorum.cli;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.grpc.BindableService;
import io.grpc.MethodDescriptor;
import io.grpc.ServerServiceDefinition;
import io.grpc.ServiceDescriptor;
import io.grpc.stub.ServerCalls;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.ClusterServiceGrpc;
import org.netquorum.api.InventoryServiceGrpc;
import org.netquorum.api.OwnershipServiceGrpc;
import org.netquorum.api.QuorumServiceGrpc;
import org.netquorum.api.ReleaseResponse;
import org.netquorum.api.Reservation;
import org.netquorum.api.ReservationServiceGrpc;
import org.netquorum.api.ReservationState;
import org.netquorum.api.ViewServiceGrpc;
import org.netquorum.config.ControllerConfig.Credentials;
import org.netquorum.emulator.ClusterFile;
import org.netquorum.security.CertificateAuthority;
import org.netquorum.security.PemFiles;
import org.netquorum.security.Role;
import org.netquorum.security.TokenFile;
import org.netquorum.server.api.ApiServer;
import org.netquorum.token.TokenSource;
import org.netquorum.token.TokenTable;

/** A loopback API server with placeholder responses, for the training runs of the AOT caches. */
public final class TrainingServer {
  private TrainingServer() {}

  /**
   * Takes a temporary directory and a command. Runs the command with two more arguments: the
   * cluster directories of a server without TLS and of one with TLS.
   */
  public static void main(String[] arguments)
      throws IOException, GeneralSecurityException, InterruptedException {
    Path plaintextDirectory = Files.createDirectory(Path.of(arguments[0], "plaintext"));
    Path tlsDirectory = Files.createDirectory(Path.of(arguments[0], "tls"));
    List<String> command = new ArrayList<>(List.of(arguments).subList(1, arguments.length));
    command.addAll(List.of(plaintextDirectory.toString(), tlsDirectory.toString()));
    int exitCode;
    try (ApiServer _ = startPlaintextServer(plaintextDirectory);
        ApiServer _ = startTlsServer(tlsDirectory)) {
      exitCode = new ProcessBuilder(command).inheritIO().start().waitFor();
    }
    System.exit(exitCode);
  }

  /** Starts a server, and writes its {@code cluster.json} to {@code directory}. */
  private static ApiServer startServer(
      Path directory, @Nullable Credentials credentials, @Nullable TokenSource tokens)
      throws IOException {
    List<BindableService> services =
        Stream.of(
                ClusterServiceGrpc.getServiceDescriptor(),
                InventoryServiceGrpc.getServiceDescriptor(),
                OwnershipServiceGrpc.getServiceDescriptor(),
                QuorumServiceGrpc.getServiceDescriptor(),
                ReservationServiceGrpc.getServiceDescriptor(),
                ViewServiceGrpc.getServiceDescriptor())
            .map(TrainingServer::createService)
            .toList();
    PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    ApiServer server =
        new ApiServer("127.0.0.1", 0, credentials, tokens, services, registry, () -> true);
    server.start();
    String url = (credentials == null ? "http" : "https") + "://127.0.0.1:" + server.getPort();
    var controller = new ClusterFile.ControllerEntry("c1", "region", url, "unused:1", 0, null);
    String authorityFile = credentials == null ? null : PemFiles.AUTHORITY;
    String tokenFile = tokens == null ? null : "token";
    try {
      new ClusterFile(
              List.of(controller), List.of(), "unused", null, authorityFile, tokenFile, null)
          .write(directory);
    } catch (IOException failure) {
      server.close();
      throw failure;
    }
    return server;
  }

  static ApiServer startPlaintextServer(Path directory) throws IOException {
    return startServer(directory, null, null);
  }

  static ApiServer startTlsServer(Path directory) throws IOException, GeneralSecurityException {
    CertificateAuthority authority =
        CertificateAuthority.create("training", Files.createDirectory(directory.resolve("keys")));
    Path authorityFile = directory.resolve(PemFiles.AUTHORITY);
    authority.writeCertificate(authorityFile);
    authority.issueCertificate("c1", List.of("127.0.0.1"), directory);
    String token = TokenFile.generateToken();
    Files.writeString(directory.resolve("token"), token);
    Credentials credentials =
        new Credentials(
            authorityFile,
            directory.resolve(PemFiles.CERTIFICATE),
            directory.resolve(PemFiles.PRIVATE_KEY),
            Files.writeString(
                directory.resolve("tokens.json"), TokenFile.format(Map.of(Role.OPERATOR, token))),
            authorityFile);
    TokenTable table = TokenTable.readFile(credentials.tokens());
    return startServer(directory, credentials, _ -> table);
  }

  private static BindableService createService(ServiceDescriptor descriptor) {
    ServerServiceDefinition.Builder service = ServerServiceDefinition.builder(descriptor.getName());
    descriptor.getMethods().stream()
        .filter(method -> method.getType() == MethodDescriptor.MethodType.UNARY)
        .forEach(method -> addMethod(service, method));
    return service::build;
  }

  /**
   * The response has one element in each list of messages, so that tables have a row. A write is
   * confirmed.
   */
  private static <Q, R> void addMethod(
      ServerServiceDefinition.Builder service, MethodDescriptor<Q, R> method) {
    Message.Builder builder =
        ((Message) method.parseResponse(InputStream.nullInputStream())).toBuilder();
    for (FieldDescriptor field : builder.getDescriptorForType().getFields()) {
      if (field.isRepeated() && field.getType() == FieldDescriptor.Type.MESSAGE) {
        builder.addRepeatedField(field, builder.newBuilderForField(field).build());
      }
    }
    if (builder instanceof Reservation.Builder reservation) {
      reservation.setState(ReservationState.INSTALLED);
    } else if (builder instanceof ReleaseResponse.Builder release) {
      release.setConfirmed(true);
    }
    R response = method.parseResponse(builder.build().toByteString().newInput());
    service.addMethod(
        method,
        ServerCalls.asyncUnaryCall((_, observer) -> {
          observer.onNext(response);
          observer.onCompleted();
        }));
  }
}
