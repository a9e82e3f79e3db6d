package org.netquorum.openvswitch;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.netquorum.openvswitch.DiamondNetwork.H3_ADDRESS;
import static org.netquorum.openvswitch.DiamondNetwork.H3_PORT;
import static org.netquorum.openvswitch.DiamondNetwork.H4_PORT;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.netquorum.api.Match;
import org.netquorum.model.Member;

/** Runs the contract on the Linux kernel datapath, in a virtual machine, over TLS. */
class KernelDatapathTest extends IsolationContract {
  /** QEMU maps this address of the guest's network to the loopback address of this machine. */
  private static final String LOOPBACK_ALIAS = "10.0.2.2";

  KernelDatapathTest() {
    super(Datapath.KERNEL);
  }

  /** The expected failure of MINOR-120. */
  @Test
  void ethernetServiceLosesAnUnsegmentedPacket() {
    reserveService(
        createRequest("port", 30),
        Match.newBuilder().setInPort(H4_PORT).setEgressPort(H3_PORT).build());
    changeNetwork("h4", "ethtool -K eth0 tx on", "ethtool -K eth0 tx off");
    assertEquals(1, countDeliveredSegments(1));
    assertEquals(0, countDeliveredSegments(4), "unexpected pass of known issue MINOR-120");
  }

  /** Sends one UDP packet with a segment size (socket option 103) to a closed port of h3. */
  private int countDeliveredSegments(int segmentCount) {
    String readCounter = "awk '/^Udp: [0-9]/ { print $3 }' /proc/net/snmp";
    int initialCount = Integer.parseInt(testbed.runScript("h3", readCounter).strip());
    testbed.runScript(
        "h4",
        """
        ping -c 1 -w 60 %s && python3 -c 'import socket
        sender = socket.socket(type=socket.SOCK_DGRAM)
        sender.setsockopt(socket.SOL_UDP, 103, 200)
        sender.sendto(bytes(%d), ("%1$s", 9))' && ping -c 1 -w 60 %1$s
        """
            .formatted(H3_ADDRESS, 200 * segmentCount));
    return Integer.parseInt(testbed.runScript("h3", readCounter).strip()) - initialCount;
  }

  @Override
  List<String> createControlNetwork(String switchId, List<Member> members) throws IOException {
    return connectGuest(testbed, directory, switchId, members);
  }

  /** Gives a switch the credentials in {@code directory}/cluster/switch, and a control network. */
  static List<String> connectGuest(
      Testbed testbed, Path directory, String switchId, List<Member> members) throws IOException {
    for (String name : List.of("private-key.pem", "certificate.pem", "authority.pem")) {
      String content = Files.readString(directory.resolve("cluster/switch").resolve(name));
      testbed.runScript(switchId, "mkdir -p switch; echo '%s' >switch/%s".formatted(content, name));
    }
    testbed.runScript(
        switchId,
        """
        ip -netns initial link add link eth0 name control netns %s type macvlan
        ip address add 10.0.2.%d/24 dev control
        ip link set control up
        """
            .formatted(switchId, 21 + DiamondNetwork.SWITCHES.indexOf(switchId)));
    return members.stream()
        .map(member -> "ssl:" + LOOPBACK_ALIAS + ":" + member.openflowPort())
        .toList();
  }
}
