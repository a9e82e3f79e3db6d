package org.netquorum.openvswitch;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;

/** The commands of docs/deployment.md, with values for their variables. */
final class DeploymentGuide {
  private final String text;

  DeploymentGuide() throws IOException {
    text = Files.readString(Path.of(System.getProperty("netquorum.home"), "docs", "deployment.md"));
  }

  /** Returns the only code block that has the language and contains {@code keyword}. */
  String getBlock(String language, String keyword) {
    List<String> blocks =
        Pattern.compile("(?s)```" + language + "\n(.*?)```")
            .matcher(text)
            .results()
            .map(match -> match.group(1))
            .filter(block -> block.contains(keyword))
            .toList();
    assertEquals(1, blocks.size(), keyword);
    return blocks.getFirst();
  }

  String getSwitchScript(String bridge, long dpid) {
    return "bridge=%s dpid=%d\n".formatted(bridge, dpid) + getBlock("sh", "set-controller");
  }

  /** The port's network device has the name {@code BRIDGE-PORT}. */
  String getLinkPortScript(Datapath datapath, String bridge, int port, long speedMbps) {
    return formatPortVariables(bridge, port)
        + "speed_mbps=%d reservation_count=2\n".formatted(speedMbps)
        + getBlock("sh", "each switch, for each link port")
        + (datapath == Datapath.USERSPACE ? getBlock("sh", "datapath, for each link port") : "");
  }

  String getAccessPortScript(String bridge, int port) {
    return formatPortVariables(bridge, port) + getBlock("sh", "for each access port");
  }

  String getHostScript(Datapath datapath, String peerAddress, String peerMac) {
    return "interface=eth0 peer_address=%s peer_mac=%s\n".formatted(peerAddress, peerMac)
        + getBlock("sh", "the host at each end")
        + (datapath == Datapath.USERSPACE ? getVirtualDeviceScript() : "");
  }

  String getVirtualDeviceScript() {
    return "interface=eth0\n" + getBlock("sh", "each virtual host");
  }

  private static String formatPortVariables(String bridge, int port) {
    return "bridge=%s port=%d interface=%1$s-%2$d\n".formatted(bridge, port);
  }
}
