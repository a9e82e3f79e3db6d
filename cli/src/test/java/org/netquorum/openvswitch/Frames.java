package org.netquorum.openvswitch;

import java.net.Inet4Address;
import java.nio.ByteBuffer;
import java.util.HexFormat;

/** Builds the Ethernet frames that h1 sends to h2. */
final class Frames {
  static final int PACKET_BYTES = 1500;

  /** An 802.1Q tag with priority 5 and VLAN 7. */
  static final String VLAN_7 = "8100a007";

  static final String VLAN_8 = "81000008";

  /** An 802.1ad tag with VLAN 7. */
  static final String SERVICE_VLAN_7 = "88a80007";

  private Frames() {}

  /** Returns a frame with a full-size UDP packet; {@code tags} starts with the outer tag. */
  static byte[] createFrame(String... tags) {
    return encodeFrame(String.join("", tags) + "0800");
  }

  /** {@code labels} starts with the top of the stack. */
  static byte[] createLabeledFrame(int... labels) {
    StringBuilder headers = new StringBuilder("8847");
    for (int index = 0; index < labels.length; index++) {
      int bottomOfStackAndTtl = index == labels.length - 1 ? 0x140 : 0x40;
      headers.append("%08x".formatted(labels[index] << 12 | bottomOfStackAndTtl));
    }
    return encodeFrame(headers.toString());
  }

  /** Returns a full-size frame whose tags and Ethernet type are {@code headersHex}. */
  static byte[] encodeFrame(String headersHex) {
    return encodeFrame(headersHex, DiamondNetwork.H2_ADDRESS);
  }

  static byte[] createFrameTo(String destination) {
    return encodeFrame("0800", destination);
  }

  private static byte[] encodeFrame(String headersHex, String destination) {
    String addressesHex = (DiamondNetwork.H2_MAC + DiamondNetwork.H1_MAC).replace(":", "");
    byte[] headers = HexFormat.of().parseHex(addressesHex + headersHex);
    return ByteBuffer.allocate(headers.length + PACKET_BYTES)
        .put(headers)
        .put(encodePacket(destination))
        .array();
  }

  private static byte[] encodePacket(String destination) {
    // IPv4 with TTL 64, and UDP to the discard port without a checksum.
    ByteBuffer packet =
        ByteBuffer.allocate(PACKET_BYTES)
            .putInt(0x45000000 | PACKET_BYTES)
            .putInt(0)
            .putInt(0x40110000)
            .put(Inet4Address.ofLiteral(DiamondNetwork.H1_ADDRESS).getAddress())
            .put(Inet4Address.ofLiteral(destination).getAddress())
            .putInt(0x00090009)
            .putShort((short) (PACKET_BYTES - 20));
    int sum = 0;
    for (int offset = 0; offset < 20; offset += 2) {
      sum += packet.getChar(offset);
    }
    return packet.putShort(10, (short) ~(sum % 0xffff)).array();
  }
}
