package org.netquorum.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.netquorum.config.Ranges;
import org.netquorum.emulator.ClusterFile;
import org.netquorum.emulator.EmulatorClient;
import org.netquorum.local.FaultInjector;
import org.netquorum.local.LocalCluster;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "local",
    description = "Run a cluster with emulated switches on this machine.",
    subcommands = {
      LocalCommand.Up.class,
      LocalCommand.Down.class,
      LocalCommand.InjectFault.class,
      LocalCommand.ChangeNetwork.class,
      LocalCommand.ChangeSwitch.class,
      CableCommand.class
    })
final class LocalCommand {
  private LocalCommand() {}

  @SuppressWarnings("NullAway.Init")
  abstract static class Subcommand implements Callable<Integer> {
    @Spec CommandSpec command;

    @Option(
        names = "--directory",
        required = true,
        paramLabel = "D",
        defaultValue = "${env:NETQUORUM_DIRECTORY}",
        description = "The directory of the cluster's files. Default: NETQUORUM_DIRECTORY.")
    Path directory;
  }

  @Command(
      name = "up",
      description = "Start the controllers and emulators, and wait until they are ready.")
  @SuppressWarnings("NullAway.Init")
  static final class Up extends Subcommand {
    @Option(
        names = "--topology",
        required = true,
        paramLabel = "FILE",
        description = "Node-link JSON, GraphML or GML.")
    private Path topologyFile;

    @Option(
        names = "--controllers",
        required = true,
        paramLabel = "N",
        description = "The number of controllers.")
    private int controllerCount;

    @Option(
        names = "--wan",
        paramLabel = "FILE",
        description = "Round-trip times to add between regions.")
    private @Nullable Path wanFile;

    @Option(
        names = "--emulators",
        paramLabel = "N",
        description = "The number of emulator processes. Default: one per 2,500 switches.")
    private int emulatorCount;

    @Option(names = "--tls", description = "Use TLS and API tokens.")
    private boolean secure;

    @Override
    public Integer call() throws IOException {
      PrintWriter progress = command.commandLine().getErr();
      ClusterFile cluster =
          LocalCluster.startDetached(
              directory,
              new LocalCluster.Options(
                  topologyFile, controllerCount, wanFile, emulatorCount, secure),
              line -> progress.println(Table.escapeText(line)));
      Table table = new Table("CONTROLLER", "REGION", "API", "PID");
      cluster
          .controllers()
          .forEach(entry -> table.addRow(entry.id(), entry.region(), entry.apiUrl(), entry.pid()));
      table.print(command.commandLine().getOut());
      command.commandLine().getOut().flush();
      return 0;
    }
  }

  @Command(name = "down", description = "Stop the processes of the cluster, and keep its files.")
  static final class Down extends Subcommand {
    @Override
    public Integer call() throws IOException {
      if (!Files.isDirectory(directory)) {
        throw new IOException("--directory " + directory + " does not exist");
      }
      command
          .commandLine()
          .getOut()
          .println("stopped " + LocalCluster.stop(directory) + " processes");
      return 0;
    }
  }

  @Command(name = "fault", description = "Inject a fault into controllers.")
  @SuppressWarnings("NullAway.Init")
  static final class InjectFault extends Subcommand {
    private static final String FAULT_NAMES =
        "kill, restart, reboot, pause, resume, wipe-disk, partition, delay or heal";

    @Parameters(index = "0", paramLabel = "FAULT", description = FAULT_NAMES + ".")
    private String faultName;

    @Parameters(
        index = "1..*",
        paramLabel = "CONTROLLER_ID",
        description = "Such as c1. Default for resume and heal: all.")
    private List<String> controllerIds = new ArrayList<>();

    @Override
    public Integer call() throws IOException {
      FaultInjector.Fault fault =
          Arrays.stream(FaultInjector.Fault.values())
              .filter(value -> value.name().equalsIgnoreCase(faultName.replace('-', '_')))
              .findFirst()
              .orElseThrow(() ->
                  new IllegalArgumentException(
                      "fault \"" + faultName + "\" must be " + FAULT_NAMES));
      new FaultInjector(directory).injectFault(fault, controllerIds);
      return 0;
    }
  }

  @Command(
      name = "network",
      description = "Fail or repair an emulated link, access port or switch.")
  @SuppressWarnings("NullAway.Init")
  static final class ChangeNetwork extends Subcommand {
    private enum State {
      DOWN,
      UP
    }

    @Parameters(index = "0", paramLabel = "STATE", description = "down or up.")
    private State state;

    @Parameters(index = "1", paramLabel = "SWITCH", description = "The switch's id.")
    private String switchId;

    @Parameters(
        index = "2",
        arity = "0..1",
        paramLabel = "PORT",
        description = "A link port or an access port. Default: the whole switch.")
    private @Nullable Integer port;

    @Override
    public Integer call() throws IOException {
      try (EmulatorClient emulators = EmulatorClient.connect(ClusterFile.read(directory))) {
        boolean up = state == State.UP;
        if (port == null) {
          emulators.setSwitchUp(switchId, up).join();
        } else {
          emulators.setPortUp(switchId, port, up);
        }
      }
      return 0;
    }
  }

  @Command(name = "switch", description = "Change the configuration of an emulated switch.")
  @SuppressWarnings("NullAway.Init")
  static final class ChangeSwitch extends Subcommand {
    static final class Change {
      @Option(names = "--add-port", paramLabel = "PORT", description = "Add an access port.")
      @Nullable Integer addedPort;

      @Option(names = "--remove-port", paramLabel = "PORT", description = "Remove an access port.")
      @Nullable Integer removedPort;

      @Option(
          names = "--table-limit",
          paramLabel = "N",
          description = "Refuse new rules while the switch has at least N.")
      @Nullable Integer tableLimit;

      @Option(
          names = "--meter-limit",
          paramLabel = "N",
          description = "Refuse new meters while the switch has at least N.")
      @Nullable Integer meterLimit;

      @Option(
          names = "--extra-flows",
          paramLabel = "N",
          description = "Add N flows to the flow cache, which slows its revalidation.")
      @Nullable Integer extraFlowCount;

      @Option(
          names = "--ovs-version",
          paramLabel = "VERSION",
          description = "Reconnect as this version of Open vSwitch, or as a plain switch for none.")
      @Nullable String openVSwitchVersion;

      @Option(
          names = "--dpid",
          paramLabel = "N",
          description = "Reconnect with this datapath id, in decimal.")
      @Nullable Long datapathId;
    }

    @Parameters(index = "0", paramLabel = "SWITCH", description = "The switch's id.")
    private String switchId;

    @ArgGroup(multiplicity = "1")
    private Change change;

    @Override
    public Integer call() throws IOException {
      try (EmulatorClient emulators = EmulatorClient.connect(ClusterFile.read(directory))) {
        if (change.addedPort != null) {
          emulators.addAccessPort(switchId, change.addedPort);
        } else if (change.removedPort != null) {
          emulators.removeAccessPort(switchId, change.removedPort);
        } else if (change.tableLimit != null) {
          Ranges.requireRange("--table-limit", change.tableLimit, 0, Integer.MAX_VALUE);
          emulators.setTableLimit(switchId, change.tableLimit);
        } else if (change.meterLimit != null) {
          emulators.setMeterLimit(switchId, change.meterLimit);
        } else if (change.extraFlowCount != null) {
          emulators.setExtraFlowCount(switchId, change.extraFlowCount);
        } else if (change.openVSwitchVersion != null) {
          emulators.setOpenVSwitchVersion(
              switchId, change.openVSwitchVersion.equals("none") ? "" : change.openVSwitchVersion);
        } else if (change.datapathId != null) {
          emulators.setDatapathId(switchId, change.datapathId);
        }
      }
      return 0;
    }
  }
}
