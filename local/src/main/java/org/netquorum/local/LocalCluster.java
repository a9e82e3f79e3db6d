package org.netquorum.local;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.Topology;
import org.netquorum.client.NetquorumClient;
import org.netquorum.config.ConfigFile;
import org.netquorum.config.JsonFiles;
import org.netquorum.emulator.ClusterFile;
import org.netquorum.emulator.ClusterFile.ControllerEntry;
import org.netquorum.emulator.ClusterFile.EmulatorEntry;
import org.netquorum.emulator.WanFile;
import org.netquorum.init.ClusterInitializer;
import org.netquorum.init.SwitchCredentials;
import org.netquorum.model.Member;
import org.netquorum.topologyfile.ImportDefaults;
import org.netquorum.topologyfile.TopologyFile;
import org.netquorum.topologyfile.TopologyFiles;

/** Starts and stops a cluster of controller and emulator processes on this machine. */
public final class LocalCluster {
  /** One thread serves an emulator's switches, and each needs up to 4 file descriptors. */
  private static final int SWITCHES_PER_EMULATOR = 2500;

  private static final int MAX_EMULATOR_COUNT = 1000;
  static final String HOST = "127.0.0.1";
  private static final String SWITCH_DIRECTORY = "switch";
  private static final String TOPOLOGY_FILE = "emulated-topology.json";
  private static final String LOADED_TOPOLOGY_FILE = "loaded-topology";
  private static final String WAN_FILE = "region-delays.json";

  /**
   * The arguments of {@code local up}.
   *
   * @param emulatorCount 0 to derive it from the number of switches
   * @param secure whether to use TLS and tokens
   */
  public record Options(
      Path topologyFile,
      int controllerCount,
      @Nullable Path wanFile,
      int emulatorCount,
      boolean secure) {
    public Options {
      if (controllerCount < 1 || controllerCount > Member.MAX_ID) {
        throw new IllegalArgumentException(
            "--controllers must be in the range 1 to "
                + Member.MAX_ID
                + ", but is "
                + controllerCount);
      }
      if (emulatorCount < 0 || emulatorCount > MAX_EMULATOR_COUNT) {
        throw new IllegalArgumentException(
            "--emulators must be in the range 0 (automatic) to "
                + MAX_EMULATOR_COUNT
                + ", but is "
                + emulatorCount);
      }
    }
  }

  private final Path directory;
  private final Options options;
  private final Consumer<String> progress;
  private final ProcessTable processes;
  private boolean aborted;

  private LocalCluster(Path directory, Options options, Consumer<String> progress) {
    this.directory = directory.toAbsolutePath().normalize();
    this.options = options;
    this.progress = progress;
    processes = new ProcessTable(this.directory);
  }

  /** As {@link #start(Path, Options, Consumer)}, without TLS and with the default emulators. */
  public static ClusterFile start(
      Path directory,
      Path topologyFile,
      int controllerCount,
      @Nullable Path wanFile,
      Consumer<String> progress)
      throws IOException {
    return start(
        directory, new Options(topologyFile, controllerCount, wanFile, 0, false), progress);
  }

  /**
   * Creates a cluster, or restarts the stopped one in {@code directory} with its data. Returns when
   * every switch is reconciled and every link is fresh. A failure stops the processes again, and so
   * does the exit of this JVM, since a terminal's SIGINT does not reach them.
   */
  public static ClusterFile start(Path directory, Options options, Consumer<String> progress)
      throws IOException {
    return new LocalCluster(directory, options, progress).startCluster(false);
  }

  /**
   * As {@link #start(Path, Options, Consumer)}, but a cluster that has started outlives this JVM.
   */
  public static ClusterFile startDetached(
      Path directory, Options options, Consumer<String> progress) throws IOException {
    return new LocalCluster(directory, options, progress).startCluster(true);
  }

  /**
   * Kills the processes of the cluster, deletes their runtime records, keeps its files, and returns
   * how many were running.
   */
  public static int stop(Path directory) throws IOException {
    ProcessTable processes = new ProcessTable(directory);
    List<String> ids = processes.listRunningIds();
    processes.killProcesses(ids);
    if (Files.exists(LocalController.getConfigFile(directory, "c1"))) {
      FaultInjector.deleteRuntimeRecords(directory, IntStream.rangeClosed(1, Member.MAX_ID));
    }
    return ids.size();
  }

  private ClusterFile startCluster(boolean detached) throws IOException {
    WanFile wan = options.wanFile == null ? null : WanFile.read(options.wanFile.toString());
    ImportDefaults defaults =
        wan == null
            ? ImportDefaults.STANDARD
            : ImportDefaults.STANDARD.withRegions(
                wan.regions().stream().limit(options.controllerCount).toList());
    TopologyFile topology = TopologyFiles.read(options.topologyFile, defaults);
    RegionPlan plan = RegionPlan.create(topology.topology(), wan);
    topology.summary().forEach(progress);
    plan.notes().forEach(progress);
    int switchCount = topology.topology().getNodesCount();
    int emulatorCount =
        options.emulatorCount > 0
            ? options.emulatorCount
            : Math.ceilDiv(switchCount, SWITCHES_PER_EMULATOR);
    Files.createDirectories(directory);
    try (FileChannel lock =
            FileChannel.open(
                directory.resolve("start.lock"),
                StandardOpenOption.CREATE,
                StandardOpenOption.WRITE);
        PortBlock ports =
            new PortBlock(3 * options.controllerCount + emulatorCount, readControllerPorts())) {
      if (lock.tryLock() == null || !processes.listRunningIds().isEmpty()) {
        throw new IOException(
            "the cluster in " + directory + " is running; stop it with \"local down\"");
      }
      List<ControllerEntry> controllers =
          Files.exists(directory.resolve(ClusterFile.FILE_NAME))
              ? readControllers()
              : createControllers(
                  directory, options.controllerCount, options.secure, plan.regions(), ports);
      List<EmulatorEntry> emulators =
          IntStream.rangeClosed(1, emulatorCount)
              .mapToObj(
                  number -> new EmulatorEntry("e" + number, HOST + ":" + ports.takePort(), null, 0))
              .toList();
      if (!Files.exists(directory.resolve(TOPOLOGY_FILE))) {
        TopologyFiles.write(topology, directory.resolve(TOPOLOGY_FILE));
      }
      if (plan.delays() != null) {
        JsonFiles.write(plan.delays(), directory.resolve(WAN_FILE));
      }
      JavaOptions javaOptions = JavaOptions.compute(controllers.size(), emulatorCount, switchCount);
      JsonFiles.write(javaOptions, directory.resolve(JavaOptions.FILE_NAME));
      writeClusterFile(controllers, emulators);
      Thread shutdownHook = new Thread(this::abortCluster);
      Runtime.getRuntime().addShutdownHook(shutdownHook);
      try {
        startProcesses(defaults, javaOptions);
      } catch (IOException | RuntimeException failure) {
        abortCluster();
        throw failure;
      }
      if (detached) {
        Runtime.getRuntime().removeShutdownHook(shutdownHook);
      }
    }
    return ClusterFile.read(directory);
  }

  private void startProcesses(ImportDefaults defaults, JavaOptions javaOptions) throws IOException {
    ClusterFile cluster = ClusterFile.read(directory);
    List<String> processIds =
        cluster.controllers().stream()
            .map(ControllerEntry::id)
            .collect(Collectors.toCollection(ArrayList::new));
    progress.accept(
        "starting %d controllers in %d regions"
            .formatted(
                processIds.size(),
                cluster.controllers().stream().map(ControllerEntry::region).distinct().count()));
    synchronized (this) {
      requireNotAborted();
      FaultInjector injector = new FaultInjector(directory);
      injector.injectFault(FaultInjector.Fault.HEAL, processIds);
      injector.injectFault(FaultInjector.Fault.RESTART, processIds);
    }
    try (NetquorumClient client = cluster.createClientBuilder().setThreadCount(1).build()) {
      StartupMonitor monitor = new StartupMonitor(cluster, client, processes, progress);
      monitor.awaitReadiness(processIds, 0, 0);
      Topology inventory =
          new InitialInventory(
                  options.topologyFile,
                  defaults,
                  directory.resolve(LOADED_TOPOLOGY_FILE),
                  directory.resolve(TOPOLOGY_FILE))
              .loadIfChanged(client.withTimeout(Duration.ofMinutes(2)), progress);
      List<EmulatorEntry> emulators = new ArrayList<>();
      for (EmulatorEntry entry : cluster.emulators()) {
        emulators.add(startEmulator(entry, javaOptions));
        processIds.add(entry.id());
      }
      writeClusterFile(ClusterFile.read(directory).controllers(), emulators);
      Topology topology = TopologyFiles.read(directory.resolve(TOPOLOGY_FILE)).topology();
      monitor.awaitReadiness(
          processIds,
          InitialInventory.countCommonSwitches(topology, inventory),
          InitialInventory.countCommonLinks(topology, inventory));
    }
  }

  private synchronized EmulatorEntry startEmulator(EmulatorEntry entry, JavaOptions javaOptions)
      throws IOException {
    requireNotAborted();
    List<String> command =
        JavaOptions.createCommand(
            javaOptions.emulator(),
            "org.netquorum.cli.Main",
            List.of("emulator", "--directory", directory.toString(), "--id", entry.id()));
    return new EmulatorEntry(
        entry.id(),
        entry.controlAddress(),
        entry.region(),
        processes.startProcess(entry.id(), command));
  }

  private synchronized void abortCluster() {
    aborted = true;
    try {
      stop(directory);
    } catch (IOException failure) {
      progress.accept("cannot stop the cluster: " + failure.getMessage());
    }
  }

  private void requireNotAborted() throws IOException {
    if (aborted) {
      throw new IOException("the start was interrupted");
    }
  }

  private List<ControllerEntry> readControllers() throws IOException {
    ClusterFile cluster = ClusterFile.read(directory);
    boolean secure = cluster.tokenFile() != null;
    if (!Files.exists(directory.resolve(JavaOptions.FILE_NAME))) {
      throw new IOException(
          directory.resolve(ClusterFile.FILE_NAME)
              + " was not written by \"local up\"; use another directory");
    }
    if (cluster.controllers().size() != options.controllerCount || secure != options.secure) {
      throw new IOException(
          "%s holds a cluster of %d controllers %s --tls; pass the same options or use another directory"
              .formatted(directory, cluster.controllers().size(), secure ? "with" : "without"));
    }
    progress.accept("restarting the cluster in " + directory + " with its data");
    return cluster.controllers();
  }

  /** Returns the ports of the controllers that an earlier start created, if any. */
  private List<Integer> readControllerPorts() throws IOException {
    Path configFile = LocalController.getConfigFile(directory, "c1");
    return !Files.exists(configFile)
        ? List.of()
        : ConfigFile.read(configFile).members().stream()
            .flatMap(
                member -> Stream.of(member.peerPort(), member.apiPort(), member.openflowPort()))
            .toList();
  }

  static List<ControllerEntry> createControllers(
      Path directory, int count, boolean secure, List<String> regions, PortBlock ports)
      throws IOException {
    List<Member> members =
        IntStream.range(0, count)
            .mapToObj(index ->
                new Member(
                    index + 1,
                    regions.get(index * Math.min(count, regions.size()) / count),
                    HOST,
                    ports.takePort(),
                    ports.takePort(),
                    ports.takePort()))
            .toList();
    List<Path> configFiles = ClusterInitializer.initialize(directory, members, secure);
    if (secure) {
      SwitchCredentials.issueSharedCertificate(directory, directory.resolve(SWITCH_DIRECTORY));
    }
    List<ControllerEntry> entries = new ArrayList<>();
    for (Member member : members) {
      entries.add(
          new ControllerEntry(
              Member.formatId(member.id()),
              member.region(),
              (secure ? "https://" : "http://") + HOST + ":" + member.apiPort(),
              HOST + ":" + member.openflowPort(),
              0,
              ConfigFile.read(configFiles.get(member.id() - 1)).dataDirectory().toString()));
    }
    return entries;
  }

  private void writeClusterFile(List<ControllerEntry> controllers, List<EmulatorEntry> emulators)
      throws IOException {
    new ClusterFile(
            controllers,
            emulators,
            directory.resolve(TOPOLOGY_FILE).toString(),
            getPathIf(options.wanFile != null, WAN_FILE),
            getPathIf(options.secure, "client/authority.pem"),
            getPathIf(options.secure, "client/operator.token"),
            getPathIf(options.secure, SWITCH_DIRECTORY))
        .write(directory);
  }

  private @Nullable String getPathIf(boolean exists, String name) {
    return exists ? directory.resolve(name).toString() : null;
  }
}
