package org.netquorum.operations;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.netquorum.operations.Polling.waitUntil;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.netquorum.api.ClusterStatus;
import org.netquorum.client.NetquorumClient;
import org.netquorum.config.ConfigFile;
import org.netquorum.config.ControllerConfig;
import org.netquorum.emulator.ClusterFile;
import org.netquorum.emulator.ClusterFile.ControllerEntry;
import org.netquorum.emulator.ClusterFile.EmulatorEntry;
import org.netquorum.local.TestMembers;
import org.netquorum.model.Member;

/** Controllers with TLS and tokens, which {@code init} creates and {@code controller} runs. */
final class SecuredCluster implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  final Path directory;
  final String operatorToken;
  private final HttpClient httpClient;
  private final List<NetquorumClient> clients = new ArrayList<>();
  private final Map<String, Process> processesByName = new HashMap<>();

  /** Runs {@code init} with {@code options}, and starts no process. */
  SecuredCluster(Path directory, List<Member> members, Object... options) throws Exception {
    this.directory = Files.createDirectories(directory);
    initializeControllers(members, options);
    operatorToken = Files.readString(directory.resolve("client/operator.token")).strip();
    httpClient = HttpClient.newBuilder().sslContext(createSslContext()).build();
  }

  void initializeControllers(List<Member> members, Object... options) throws IOException {
    Stream<Object> arguments =
        Stream.of(
            "init", TestCluster.writeDescription(directory, members), "--directory", directory);
    CommandResult.runCommand(Stream.concat(arguments, Stream.of(options)).toArray())
        .assertSuccess();
  }

  Path getAuthorityFile() {
    return directory.resolve("client/authority.pem");
  }

  Path getConfigFile(String id) {
    return directory.resolve(id).resolve("config.json");
  }

  URI getUrl(String id) throws IOException {
    ControllerConfig config = ConfigFile.read(getConfigFile(id));
    return URI.create("https://" + config.bindAddress() + ":" + config.getLocalMember().apiPort());
  }

  /**
   * Starts controllers as after a reboot. They resolve {@code localhost} to their {@code
   * bind_address}.
   */
  void startControllers(List<String> ids) throws IOException {
    for (String id : ids) {
      Path hostsFile =
          Files.writeString(
              directory.resolve(id + ".hosts"),
              ConfigFile.read(getConfigFile(id)).bindAddress() + " localhost\n");
      startProcess(
          id,
          List.of(
              "env",
              "NETQUORUM_RUNTIME_DIRECTORY=" + Files.createTempDirectory(directory, "runtime-"),
              "JDK_JAVA_OPTIONS=\"-Djdk.net.hosts.file=" + hostsFile + "\""),
          "controller",
          "--config",
          getConfigFile(id));
    }
  }

  void startProcess(String name, List<String> prefix, Object... arguments) throws IOException {
    processesByName.put(
        name, TestCluster.startProcess(directory.resolve(name + ".log"), prefix, arguments));
  }

  /**
   * Starts e1 with the switches of {@code topology.json}, which dial the controllers {@code ids}.
   */
  void startEmulator(List<String> ids, String switchDirectory, List<String> prefix)
      throws IOException {
    List<ControllerEntry> controllers = new ArrayList<>();
    for (String id : ids) {
      ControllerConfig config = ConfigFile.read(getConfigFile(id));
      String openflowAddress = config.bindAddress() + ":" + config.getLocalMember().openflowPort();
      controllers.add(
          new ControllerEntry(id, "east", getUrl(id).toString(), openflowAddress, 0, null));
    }
    int controlPort = TestMembers.createMembers(1, "east").getFirst().apiPort();
    new ClusterFile(
            controllers,
            List.of(new EmulatorEntry("e1", "127.0.0.1:" + controlPort, null, 0)),
            "topology.json",
            null,
            null,
            null,
            switchDirectory)
        .write(directory);
    startProcess("e1", prefix, "emulator", "--directory", directory, "--id=e1");
  }

  void killProcesses(List<String> names) {
    names.stream()
        .map(processesByName::remove)
        .map(Process::destroyForcibly)
        .toList()
        .forEach(process -> process.onExit().join());
  }

  void pauseProcess(String name, Duration duration) throws Exception {
    String script =
        "kill -STOP %1$d && sleep %2$d && kill -CONT %1$d"
            .formatted(processesByName.get(name).pid(), duration.toSeconds());
    assertEquals(0, new ProcessBuilder("bash", "-c", script).start().waitFor());
  }

  void waitUntilReady(List<String> ids, String token) throws Exception {
    for (String id : ids) {
      waitUntil(connect(id, token)::getStatus, ClusterStatus::getReady);
    }
  }

  /** Returns a client that uses only the controller {@code id}. */
  NetquorumClient connect(String id, String token) throws IOException {
    clients.add(
        NetquorumClient.newBuilder(List.of(getUrl(id)))
            .setAuthorityCertificate(getAuthorityFile())
            .setToken(token)
            .setThreadCount(1)
            .build());
    return clients.getLast().withTimeout(TIMEOUT);
  }

  /** Runs a client command against the controller {@code id}. */
  CommandResult runCommand(String id, String token, Object... arguments) throws IOException {
    Path tokenFile = Files.writeString(directory.resolve("client/command.token"), token);
    Stream<Object> options =
        Stream.of(
            "--url=" + getUrl(id),
            "--authority=" + getAuthorityFile(),
            "--token-file=" + tokenFile,
            "--timeout=" + TIMEOUT.toSeconds());
    return CommandResult.runCommand(Stream.concat(Stream.of(arguments), options).toArray());
  }

  /** Returns the reply or the error of an HTTP request for {@code path}, which follows /v1/. */
  JsonNode sendRequest(String id, String token, String method, String path, String body)
      throws IOException, InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(getUrl(id).resolve("/v1/" + path).normalize())
            .header("Authorization", "Bearer " + token)
            .method(method, HttpRequest.BodyPublishers.ofString(body))
            .timeout(TIMEOUT)
            .build();
    return new ObjectMapper()
        .readTree(httpClient.send(request, HttpResponse.BodyHandlers.ofString()).body());
  }

  Socket openSocket(String id) throws IOException, GeneralSecurityException {
    return createSslContext()
        .getSocketFactory()
        .createSocket(getUrl(id).getHost(), getUrl(id).getPort());
  }

  private SSLContext createSslContext() throws IOException, GeneralSecurityException {
    KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
    store.load(null, null);
    try (InputStream input = Files.newInputStream(getAuthorityFile())) {
      store.setCertificateEntry(
          "authority", CertificateFactory.getInstance("X.509").generateCertificate(input));
    }
    TrustManagerFactory trust =
        TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    trust.init(store);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(null, trust.getTrustManagers(), null);
    return context;
  }

  @Override
  public void close() {
    clients.forEach(NetquorumClient::close);
    httpClient.shutdownNow();
    killProcesses(List.copyOf(processesByName.keySet()));
  }
}
