package org.netquorum.openvswitch;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.netquorum.model.Member;

/** Runs the contract on the Linux kernel datapath, in a virtual machine, over TLS. */
class KernelDatapathTest extends IsolationContract {
  /** QEMU maps this address of the guest's network to the loopback address of this machine. */
  private static final String LOOPBACK_ALIAS = "10.0.2.2";

  KernelDatapathTest() {
    super(Datapath.KERNEL);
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
