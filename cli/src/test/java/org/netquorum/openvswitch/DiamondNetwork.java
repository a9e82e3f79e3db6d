package org.netquorum.openvswitch;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.netquorum.api.Link;
import org.netquorum.api.Node;
import org.netquorum.api.Topology;

/**
 * Four switches, each with its own daemons, and four hosts. The commands of docs/deployment.md
 * configure them; only the controllers' addresses are replaced.
 *
 * <pre>
 * h1 -(10) s1 (1)- s2 -(1) s4 (10)- h2     short path: 4 Mbit/s, of which 3 may be booked
 * h4 -(11)    (2)- s3 -(2)    (11)- h3     long path: 40 Mbit/s, of which 30 may be booked
 * </pre>
 */
final class DiamondNetwork {
  static final List<String> SWITCHES = List.of("s1", "s2", "s3", "s4");
  static final List<String> SHORT_PATH = List.of("s1", "s2", "s4");
  static final List<String> LONG_PATH = List.of("s1", "s3", "s4");
  static final int H1_PORT = 10;
  static final int H2_PORT = 10;
  static final int H3_PORT = 11;
  static final int H4_PORT = 11;
  static final String STATIC_COOKIE = "cookie=0x4e51000000000000";
  static final String SENTINEL_MATCH = "metadata=0x4e51";
  static final String H1_ADDRESS = "198.51.100.1";
  static final String H2_ADDRESS = "198.51.100.2";
  static final String H3_ADDRESS = "198.51.100.3";
  static final String H1_MAC = "02:00:00:00:00:01";
  static final String H2_MAC = "02:00:00:00:00:02";

  private final Testbed testbed;
  private final Datapath datapath;
  private final Map<String, List<String>> controllerTargets;
  private final DeploymentGuide guide = new DeploymentGuide();

  DiamondNetwork(Testbed testbed, Datapath datapath, Map<String, List<String>> controllerTargets)
      throws IOException {
    this.testbed = testbed;
    this.datapath = datapath;
    this.controllerTargets = controllerTargets;
    Topology topology = createTopology();
    for (Node node : topology.getNodesList()) {
      // The guide restarts the daemon after it has set vlan-limit.
      testbed.runScript(
          node.getId(),
          """
          ovsdb-tool create conf.db /usr/share/openvswitch/vswitch.ovsschema
          ovsdb-server conf.db --remote=punix:db.sock --detach --no-chdir -vsyslog:off
          ovs-vsctl --no-wait init -- set open_vswitch . other-config:vlan-limit=2
          """);
      startSwitchDaemon(node.getId());
      addBridge(node.getId(), node.getId(), node.getDpid());
    }
    topology.getLinksList().forEach(this::addLink);
    addHost("h1", H1_ADDRESS, H1_MAC, "s1", H1_PORT);
    addHost("h2", H2_ADDRESS, H2_MAC, "s4", H2_PORT);
    addHost("h3", H3_ADDRESS, "02:00:00:00:00:03", "s4", H3_PORT);
    addHost("h4", "198.51.100.4", "02:00:00:00:00:04", "s1", H4_PORT);
    testbed.runScript("h1", guide.getHostScript(datapath, H2_ADDRESS, H2_MAC));
    testbed.runScript("h2", guide.getHostScript(datapath, H1_ADDRESS, H1_MAC));
    // These two have no neighbor entries, and on the kernel datapath no set-up at all.
    if (datapath == Datapath.USERSPACE) {
      List.of("h3", "h4").forEach(host -> testbed.runScript(host, guide.getVirtualDeviceScript()));
    }
  }

  static Topology createTopology() {
    Topology.Builder topology = Topology.newBuilder();
    for (String id : SWITCHES) {
      topology.addNodes(
          Node.newBuilder().setId(id).setDpid(SWITCHES.indexOf(id) + 1).setRegion("west"));
    }
    return topology
        .addLinks(createLink("s1", 1, "s2", 1).setCapacityMbps(3).setDelayUs(100))
        .addLinks(createLink("s2", 2, "s4", 1).setCapacityMbps(3).setDelayUs(100))
        .addLinks(createLink("s1", 2, "s3", 1).setCapacityMbps(30).setDelayUs(500))
        .addLinks(createLink("s3", 2, "s4", 2).setCapacityMbps(30).setDelayUs(500))
        .build();
  }

  void startSwitchDaemon(String switchId) {
    testbed.runScript(
        switchId, "ovs-vswitchd --pidfile --log-file --detach --unixctl=control.sock -vsyslog:off");
  }

  void killSwitchDaemon(String switchId) {
    testbed.runScript(switchId, "kill -KILL $(<ovs-vswitchd.pid); rm control.sock");
  }

  /** Adds a bridge to the daemon of {@code switchId}, and connects it to the controllers. */
  void addBridge(String switchId, String bridge, long dpid) {
    testbed.runScript(
        switchId,
        "ovs-vsctl add-br %s -- set bridge %1$s datapath_type=%s".formatted(bridge, datapath.type));
    connectBridge(switchId, bridge, dpid);
  }

  void connectBridge(String switchId, String bridge, long dpid) {
    testbed.runScript(
        switchId,
        guide
            .getSwitchScript(bridge, dpid)
            .replaceFirst("ssl:.*", String.join(" ", controllerTargets.get(switchId))));
  }

  /** Returns the output lines of {@code ovs-ofctl}. */
  List<String> runOfctl(String switchId, String arguments) {
    return testbed.runScript(switchId, "ovs-ofctl -O OpenFlow13 " + arguments).lines().toList();
  }

  /** Returns the rules of a switch without counters, except its static rules and sentinels. */
  List<String> listFlows(String switchId) {
    return runOfctl(switchId, "--no-stats --sort dump-flows " + switchId).stream()
        .filter(line -> !line.contains(STATIC_COOKIE) && !line.contains(SENTINEL_MATCH))
        .toList();
  }

  int countCachedFlows(String switchId) {
    return Integer.parseInt(
        testbed
            .runScript(
                switchId,
                "ovs-appctl -t $PWD/control.sock dpctl/show | awk '$1 == \"flows:\" { print $2 }'")
            .strip());
  }

  /** Returns the static rules of table 0. */
  List<String> listStaticRules(String switchId) {
    return runOfctl(
        switchId,
        "--no-stats --sort dump-flows %s table=0,%s/-1".formatted(switchId, STATIC_COOKIE));
  }

  /** Returns {@link #listFlows} and the meters. */
  List<String> listRules(String switchId) {
    List<String> lines = new ArrayList<>(listFlows(switchId));
    runOfctl(switchId, "dump-meters " + switchId).stream()
        .filter(line -> line.startsWith("meter="))
        .forEach(lines::add);
    return lines;
  }

  /** Sorts the lines of each switch, since it lists rules of equal priority in a random order. */
  List<String> listAllRules() {
    return SWITCHES.stream().flatMap(id -> listRules(id).stream().sorted()).toList();
  }

  private static Link.Builder createLink(
      String source, int sourcePort, String target, int targetPort) {
    return Link.newBuilder()
        .setSource(source)
        .setSourcePort(sourcePort)
        .setTarget(target)
        .setTargetPort(targetPort);
  }

  private void addLink(Link link) {
    testbed.runScript(
        link.getSource(),
        "ip link add %s-%d type veth peer name %s-%d netns %3$s"
            .formatted(
                link.getSource(), link.getSourcePort(), link.getTarget(), link.getTargetPort()));
    long speedMbps = link.getCapacityMbps() * 4 / 3;
    addLinkPort(link.getSource(), link.getSourcePort(), speedMbps);
    addLinkPort(link.getTarget(), link.getTargetPort(), speedMbps);
  }

  /** Without offloads a veth device, like a real link, carries only complete frames. */
  private void addLinkPort(String switchId, int port, long speedMbps) {
    testbed.runScript(
        switchId,
        "ethtool -K %s-%d tx off; ip link set %1$s-%2$d up\n".formatted(switchId, port)
            + guide.getLinkPortScript(datapath, switchId, port, speedMbps));
  }

  private void addHost(String host, String address, String mac, String switchId, int port) {
    testbed.runScript(
        host,
        "ip link add eth0 address %s mtu 1508 up type veth peer name %s-%d netns %2$s\n"
                .formatted(mac, switchId, port)
            + "ip address add %s/24 dev eth0".formatted(address));
    testbed.runScript(
        switchId,
        "ip link set %s-%d up\n".formatted(switchId, port)
            + guide.getAccessPortScript(switchId, port));
    testbed.startCapture(host);
  }
}
