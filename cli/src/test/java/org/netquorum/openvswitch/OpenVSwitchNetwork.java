package org.netquorum.openvswitch;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.netquorum.operations.Prerequisites;

/**
 * Open vSwitch with the userspace datapath, and its hosts, in private network namespaces. The
 * namespace of the bridges is named {@link #SWITCHES}.
 */
final class OpenVSwitchNetwork implements AutoCloseable {
  static final String SWITCHES = "switches";

  private final Path directory;
  private final String namespacePrefix = "nq-" + UUID.randomUUID().toString().substring(0, 8) + "-";
  private final List<String> namespaces = new ArrayList<>();
  private final List<Process> processes = new ArrayList<>();

  OpenVSwitchNetwork(Path directory) {
    this.directory = directory;
  }

  /** Skips the test without root or a program; fails it instead if {@code CI} is true. */
  static void requirePrerequisites() {
    Prerequisites.requireRoot(
        "ip", "ethtool", "ovs-vswitchd", "ovsdb-server", "ovs-vsctl", "ovs-ofctl");
  }

  void start() {
    addNamespace(SWITCHES);
    run(SWITCHES, "ovsdb-tool create conf.db /usr/share/openvswitch/vswitch.ovsschema");
    startProcess(SWITCHES, "ovsdb-server", "ovsdb-server conf.db --remote=punix:db.sock");
    run(SWITCHES, "ovs-vsctl --retry --timeout=60 --no-wait init");
    startProcess(SWITCHES, "ovs-vswitchd", "ovs-vswitchd --disable-system --pidfile");
  }

  void addBridge(String bridge, long dpid) {
    run(
        SWITCHES,
        "ovs-vsctl --timeout=60 add-br %s -- set bridge %1$s datapath_type=netdev".formatted(bridge)
            + " protocols=OpenFlow13 fail_mode=secure other-config:disable-in-band=true"
            + " other-config:datapath-id=%016x".formatted(dpid));
  }

  /** Connects two bridges by a veth pair, whose MTU leaves room for a label and a VLAN tag. */
  void addLink(String source, int sourcePort, String target, int targetPort) {
    run(
        SWITCHES,
        "ip link add %s-%d mtu 1600 type veth peer name %s-%d mtu 1600"
            .formatted(source, sourcePort, target, targetPort));
    addPort(source, sourcePort);
    addPort(target, targetPort);
  }

  /** Creates the namespace {@code host}, whose {@code eth0} is connected to the bridge's port. */
  void addHost(String host, String bridge, int port) {
    addNamespace(host);
    run(
        SWITCHES,
        "ip link add %s-%d type veth peer name eth0 netns %s"
            .formatted(bridge, port, namespacePrefix + host));
    // The userspace datapath does not complete offloaded checksums.
    run(host, "ethtool -K eth0 tx off");
    addPort(bridge, port);
  }

  private void addPort(String bridge, int port) {
    run(
        SWITCHES,
        "ip link set %s-%d up && ovs-vsctl add-port %1$s %1$s-%2$d".formatted(bridge, port)
            + " -- set interface %s-%d ofport_request=%2$d".formatted(bridge, port));
  }

  /** Returns the lines of an {@code ovs-ofctl} command's output. */
  List<String> runOfctl(String arguments) {
    return run(SWITCHES, "ovs-ofctl -O OpenFlow13 " + arguments).lines().toList();
  }

  /** Sends UDP datagrams with 1,000 bytes of payload, as fast as the shell can. */
  void sendDatagrams(String host, String address, int port, int count) {
    run(
        host,
        "for ((i = 0; i < %d; i++)); do printf %%1000s >/dev/udp/%s/%d; done"
            .formatted(count, address, port));
  }

  /** Returns the valid datagrams that reached a closed UDP port: the kernel's NoPorts counter. */
  long countDatagrams(String host) {
    return Long.parseLong(run(host, "awk '/^Udp: [0-9]/ { print $3 }' /proc/net/snmp").strip());
  }

  /** Runs a shell command in a namespace, and returns its output. */
  String run(String namespace, String command) {
    return execute(createBuilder(namespace, command));
  }

  /** Starts a process that {@link #close} kills; a null namespace is that of the test. */
  Process startProcess(String namespace, String logName, String command) {
    try {
      File log = directory.resolve(logName + ".log").toFile();
      processes.add(createBuilder(namespace, "exec " + command).redirectOutput(log).start());
      return processes.getLast();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  @Override
  public void close() {
    processes.reversed().forEach(process -> process.destroyForcibly().onExit().join());
    namespaces.forEach(name -> run(null, "ip netns delete " + name));
  }

  private void addNamespace(String name) {
    run(null, "ip netns add " + namespacePrefix + name);
    namespaces.add(namespacePrefix + name);
    run(name, "ip link set lo up");
  }

  private ProcessBuilder createBuilder(String namespace, String command) {
    List<String> arguments = new ArrayList<>(List.of("bash", "-c", command));
    if (namespace != null) {
      arguments.addAll(0, List.of("ip", "netns", "exec", namespacePrefix + namespace));
    }
    ProcessBuilder builder =
        new ProcessBuilder(arguments).directory(directory.toFile()).redirectErrorStream(true);
    for (String name : List.of("OVS_RUNDIR", "OVS_DBDIR", "OVS_LOGDIR", "OVS_SYSCONFDIR")) {
      builder.environment().put(name, directory.toString());
    }
    return builder;
  }

  private static String execute(ProcessBuilder builder) {
    try {
      Process process = builder.start();
      String output = new String(process.getInputStream().readAllBytes(), UTF_8);
      assertEquals(0, process.onExit().join().exitValue(), builder.command() + ": " + output);
      return output;
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
