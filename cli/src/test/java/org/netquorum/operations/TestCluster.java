package org.netquorum.operations;

import static org.netquorum.operations.Polling.waitUntil;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.netquorum.api.GetOwnerRequest;
import org.netquorum.api.Reservation;
import org.netquorum.api.ReserveRequest;
import org.netquorum.api.SwitchOwner;
import org.netquorum.cli.Main;
import org.netquorum.client.NetquorumClient;
import org.netquorum.config.ConfigFile;
import org.netquorum.config.ControllerConfig;
import org.netquorum.config.JsonFiles;
import org.netquorum.emulator.ClusterFile;
import org.netquorum.emulator.EmulatorClient;
import org.netquorum.emulator.wire.Trace;
import org.netquorum.local.FaultInjector;
import org.netquorum.local.FaultInjector.Fault;
import org.netquorum.local.LocalCluster;
import org.netquorum.local.TestMembers;
import org.netquorum.model.Member;
import org.netquorum.model.VersionRange;

/** A local cluster of three controllers, with the actions of its operator. */
final class TestCluster implements AutoCloseable {
  /** A ring a-b-c-d, in which a-b-c has the lower delay, and the leaf e. */
  static final String TOPOLOGY =
      """
      {"nodes": [{"id": "a", "dpid": 1, "region": "east"}, {"id": "b", "dpid": 2, "region": "east"},
                 {"id": "c", "dpid": 3, "region": "east"}, {"id": "d", "dpid": 4, "region": "east"},
                 {"id": "e", "dpid": 5, "region": "east"}],
       "links": [
        {"source": "a", "source_port": 1, "target": "b", "target_port": 1, "capacity_mbps": 1000000, "delay_us": 10},
        {"source": "b", "source_port": 2, "target": "c", "target_port": 1, "capacity_mbps": 1000000, "delay_us": 10},
        {"source": "c", "source_port": 2, "target": "d", "target_port": 1, "capacity_mbps": 1000000, "delay_us": 50},
        {"source": "d", "source_port": 2, "target": "a", "target_port": 2, "capacity_mbps": 1000000, "delay_us": 50},
        {"source": "d", "source_port": 3, "target": "e", "target_port": 1, "capacity_mbps": 1000000, "delay_us": 10}]}
      """;

  static final List<String> SWITCHES = List.of("a", "b", "c", "d", "e");
  static final List<String> CONTROLLERS = List.of("c1", "c2", "c3");

  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  final Path directory;
  final NetquorumClient client;
  private final Map<URI, NetquorumClient> clientsByUrl = new HashMap<>();
  private final List<Process> processes = new ArrayList<>();

  /** Creates a cluster in {@code directory}, or restarts the one that is there. */
  TestCluster(Path directory) throws IOException {
    this(directory, TOPOLOGY);
  }

  TestCluster(Path directory, String topologyJson) throws IOException {
    Path topologyFile =
        Files.writeString(
            Files.createDirectories(directory).resolve("topology.json"), topologyJson);
    this(directory, LocalCluster.start(directory, topologyFile, CONTROLLERS.size(), null, _ -> {}));
  }

  /** Connects to a cluster that is running. */
  TestCluster(Path directory, ClusterFile clusterFile) throws IOException {
    this.directory = directory;
    client = clusterFile.createClientBuilder().build().withTimeout(TIMEOUT);
  }

  /** Avoids the JDK's cleartext upgrade to HTTP/2 (journal/api-server-and-client.md). */
  static HttpClient createHttpClient() {
    return HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  }

  static ReserveRequest.Builder createRequest(String id) {
    return ReserveRequest.newBuilder()
        .setId(id)
        .setSource("a")
        .setDestination("c")
        .setBandwidthMbps(1)
        .setMaxDelayUs(1000);
  }

  static Map<String, Reservation> listReservations(NetquorumClient client) {
    Map<String, Reservation> reservations = new TreeMap<>();
    client.forEachReservation(reservation -> reservations.put(reservation.getId(), reservation));
    return reservations;
  }

  static Map<String, SwitchOwner> listOwners(NetquorumClient client) {
    return SWITCHES.stream()
        .map(id -> client.getOwner(GetOwnerRequest.newBuilder().setId(id).build()))
        .collect(Collectors.toMap(SwitchOwner::getSwitch, Function.identity()));
  }

  /** Writes {@code init}'s description of one controller on free loopback ports. */
  static Path writeDescription(Path directory) throws IOException {
    return writeDescription(directory, TestMembers.createMembers(1, "east"));
  }

  static Path writeDescription(Path directory, List<Member> members) throws IOException {
    Path file = directory.resolve("controllers.json");
    JsonFiles.write(TestMembers.describeCluster(members), file);
    return file;
  }

  /** Replaces c1 to c3 with a new cluster at the same addresses. The switches keep running. */
  void restoreControllers(Path backupFile, String... options) throws Exception {
    Path description = writeDescription(directory, ConfigFile.read(getConfigFile("c1")).members());
    injectFault(Fault.KILL, "c1", "c2", "c3");
    FaultInjector.deleteRuntimeRecords(directory, CONTROLLERS.stream().mapToInt(Member::parseId));
    Path oldDirectory = Files.createTempDirectory(directory, "old-");
    for (String id : CONTROLLERS) {
      Files.move(directory.resolve(id), oldDirectory.resolve(id));
    }
    Stream<Object> arguments =
        Stream.of("init", description, "--insecure", "--restore", backupFile);
    runCommand(Stream.concat(arguments, Stream.of(options)).toArray()).assertSuccess();
    injectFault(Fault.RESTART, "c1", "c2", "c3");
    waitUntilHealthy(CONTROLLERS);
  }

  /** Runs a client command against the cluster. */
  CommandResult runCommand(Object... arguments) {
    return CommandResult.runCommand(
        Stream.concat(Stream.of(arguments), Stream.of("--directory", directory)).toArray());
  }

  void injectFault(Fault fault, String... ids) throws IOException {
    new FaultInjector(directory).injectFault(fault, List.of(ids));
  }

  Path getConfigFile(String id) {
    return directory.resolve(id).resolve("config.json");
  }

  Path getDataDirectory(String id) {
    return directory.resolve(id).resolve("data");
  }

  /** Inverts a byte in the middle of the controller's snapshot. */
  void corruptSnapshot(String id) throws IOException {
    try (Stream<Path> files = Files.list(getDataDirectory(id))) {
      Path file =
          files
              .filter(path -> path.getFileName().toString().startsWith("snapshot-"))
              .findFirst()
              .orElseThrow();
      byte[] content = Files.readAllBytes(file);
      content[content.length / 2] ^= (byte) 0xff;
      Files.write(file, content);
    }
  }

  Path getLogFile(String id) {
    return directory.resolve("logs").resolve(id + ".log");
  }

  URI getUrl(String id) throws IOException {
    ControllerConfig config = ConfigFile.read(getConfigFile(id));
    return URI.create(config.getApiUrl(config.getLocalMember()));
  }

  /** Returns a client that uses only the controller {@code id}. */
  NetquorumClient connect(String id) throws IOException {
    return clientsByUrl
        .computeIfAbsent(
            getUrl(id), url -> NetquorumClient.newBuilder(List.of(url)).setThreadCount(1).build())
        .withTimeout(TIMEOUT);
  }

  /** Starts the {@code controller} command, as on a real host. {@link #close} kills it. */
  Process startController(String id, List<String> prefix) throws IOException {
    processes.add(
        startProcess(getLogFile(id), prefix, "controller", "--config", getConfigFile(id)));
    return processes.getLast();
  }

  /** Starts the controller as a release that supports {@code versions}. {@link #close} kills it. */
  Process startRelease(String id, VersionRange versions) throws IOException {
    processes.add(
        startJvm(
            getLogFile(id),
            List.of(),
            VersionedController.class,
            getConfigFile(id),
            versions.min(),
            versions.max()));
    return processes.getLast();
  }

  /** Starts the controller with the launcher of another release. {@link #close} kills it. */
  Process startRelease(String id, Path launcher) throws IOException {
    processes.add(
        new ProcessBuilder(launcher.toString(), "controller", "--config=" + getConfigFile(id))
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(getLogFile(id).toFile()))
            .start());
    return processes.getLast();
  }

  /** Starts a CLI command in its own process, through the programs in {@code prefix}. */
  static Process startProcess(Path logFile, List<String> prefix, Object... arguments)
      throws IOException {
    return startJvm(logFile, prefix, Main.class, arguments);
  }

  private static Process startJvm(
      Path logFile, List<String> prefix, Class<?> mainClass, Object... arguments)
      throws IOException {
    List<String> command = new ArrayList<>(prefix);
    command.addAll(
        List.of(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "--sun-misc-unsafe-memory-access=allow",
            "--enable-native-access=ALL-UNNAMED",
            "-XX:TieredStopAtLevel=1",
            "-XX:+UseSerialGC",
            "-Xmx256m",
            "-XX:+ExitOnOutOfMemoryError",
            "-cp",
            System.getProperty("java.class.path"),
            mainClass.getName()));
    Stream.of(arguments).map(Object::toString).forEach(command::add);
    return new ProcessBuilder(command)
        .redirectErrorStream(true)
        .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()))
        .start();
  }

  /** Waits until each of the controllers is ready and reports no problem. */
  void waitUntilHealthy(List<String> ids) throws Exception {
    for (String id : ids) {
      waitUntil(
          connect(id)::getStatus, status -> status.getReady() && status.getProblemsCount() == 0);
    }
  }

  /** Waits until the switches deliver a packet of each reservation. */
  static void waitUntilDelivered(Path directory, Collection<Reservation> reservations)
      throws Exception {
    try (EmulatorClient emulators = EmulatorClient.connect(ClusterFile.read(directory))) {
      waitUntil(
          () ->
              emulators
                  .tracePackets(reservations.stream().map(EmulatorClient::createPacket).toList())
                  .stream()
                  .filter(trace -> trace.getOutcome() != Trace.Outcome.DELIVERED)
                  .findFirst(),
          Optional::isEmpty);
    }
  }

  @Override
  public void close() throws IOException {
    client.close();
    clientsByUrl.values().forEach(NetquorumClient::close);
    for (Process process : processes) {
      process.descendants().forEach(ProcessHandle::destroyForcibly);
      process.destroyForcibly().onExit().join();
    }
    LocalCluster.stop(directory);
  }
}
