package org.netquorum.openvswitch;

import static org.netquorum.openvswitch.OpenVSwitchNetwork.SWITCHES;

import java.util.List;
import org.netquorum.api.Link;
import org.netquorum.api.Node;
import org.netquorum.api.Topology;

/**
 * Two paths between two hosts.
 *
 * <pre>
 * h1 - edge1 - s1 - s2 - s4 - edge2 - h2
 *                \- s3 -/   (longer delay)
 * </pre>
 *
 * The edge bridges have fixed rules. They add a VLAN tag or a binding label according to the UDP
 * port, and remove the tag again, so that the hosts need no kernel module.
 */
final class DiamondTopology {
  static final List<String> BRIDGES = List.of("s1", "s2", "s3", "s4");
  static final int ACCESS_PORT = 10;
  static final int UNTAGGED_UDP_PORT = 5000;
  static final int VLAN_UDP_PORT = 5001;
  static final int LABEL_UDP_PORT = 5002;
  static final String H2_ADDRESS = "192.0.2.2";
  static final String S4_ADDRESS = "192.0.2.4";

  private DiamondTopology() {}

  static Topology createTopology() {
    Topology.Builder topology = Topology.newBuilder();
    for (String bridge : BRIDGES) {
      topology.addNodes(
          Node.newBuilder().setId(bridge).setDpid(BRIDGES.indexOf(bridge) + 1).setRegion("west"));
    }
    return topology
        .addLinks(createLink("s1", 1, "s2", 1, 100))
        .addLinks(createLink("s2", 2, "s4", 1, 100))
        .addLinks(createLink("s1", 2, "s3", 1, 500))
        .addLinks(createLink("s3", 2, "s4", 2, 500))
        .build();
  }

  private static Link.Builder createLink(
      String source, int sourcePort, String target, int targetPort, int delayMicros) {
    return Link.newBuilder()
        .setSource(source)
        .setSourcePort(sourcePort)
        .setTarget(target)
        .setTargetPort(targetPort)
        .setCapacityMbps(1000)
        .setDelayUs(delayMicros);
  }

  static void createNetwork(OpenVSwitchNetwork network, Topology topology) {
    network.start();
    topology.getNodesList().forEach(node -> network.addBridge(node.getId(), node.getDpid()));
    for (Link link : topology.getLinksList()) {
      network.addLink(
          link.getSource(), link.getSourcePort(), link.getTarget(), link.getTargetPort());
    }
    network.addBridge("edge1", 101);
    network.addBridge("edge2", 102);
    network.addLink("edge1", 2, "s1", ACCESS_PORT);
    network.addLink("edge2", 2, "s4", ACCESS_PORT);
    network.addHost("h1", "edge1", 1);
    network.addHost("h2", "edge2", 1);
    network.runOfctl("add-flow edge1 priority=1,in_port=1,actions=output:2");
    network.runOfctl(
        "add-flow edge1 priority=2,in_port=1,udp,udp_dst=%d,".formatted(VLAN_UDP_PORT)
            + "actions=push_vlan:0x8100,mod_vlan_vid:100,output:2");
    network.runOfctl(
        "add-flow edge2 in_port=2,udp,udp_dst=%d,actions=output:1".formatted(UNTAGGED_UDP_PORT));
    network.runOfctl(
        "add-flow edge2 in_port=2,dl_vlan=100,udp,udp_dst=%d,actions=pop_vlan,output:1"
            .formatted(VLAN_UDP_PORT));
    network.run(SWITCHES, "ovs-vsctl set bridge s4 other-config:hwaddr=02:00:00:00:00:04");
    network.run(SWITCHES, "ip address add " + S4_ADDRESS + "/24 dev s4 && ip link set s4 up");
    network.run("h2", "ip link set eth0 address 02:00:00:00:00:02 up");
    network.run("h2", "ip address add " + H2_ADDRESS + "/24 dev eth0");
    network.run("h1", "ip link set eth0 up && ip address add 192.0.2.1/24 dev eth0");
    // Reservations are unidirectional and carry no ARP.
    network.run("h1", "ip neighbour add " + H2_ADDRESS + " lladdr 02:00:00:00:00:02 dev eth0");
    network.run("h1", "ip neighbour add " + S4_ADDRESS + " lladdr 02:00:00:00:00:04 dev eth0");
  }
}
