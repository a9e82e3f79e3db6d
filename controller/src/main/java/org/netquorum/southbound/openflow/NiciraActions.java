package org.netquorum.southbound.openflow;

import com.google.protobuf.ByteString;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The extension actions of Open vSwitch that the pipeline uses. */
final class NiciraActions {
  /** {@code push:vlan_tci}. */
  static final Action SAVE_TAG = parseAction("ffff001800002320001b0000000008020010000000000000");

  /** {@code set_field:0->vlan_tci}, which removes all tags. */
  static final Action REMOVE_TAGS = new Action.SetField(MatchField.of(0x00000802, 0, -1));

  /** {@code pop:vlan_tci}. */
  static final Action RESTORE_TAG = parseAction("ffff001800002320001c0000000008020010000000000000");

  /**
   * {@code clone(decap())}. Open vSwitch merges header changes until an action needs the packet, so
   * a removal and a restoration would cancel out. This action needs the packet and has no effect.
   */
  static final Action FLUSH_CHANGES =
      parseAction("ffff002000002320002a000000000000" + "ffff001000002320002f00000000fffe");

  /** {@code load:0->in_port}, after which the output may be the port of arrival. */
  static final Action CLEAR_IN_PORT =
      parseAction("ffff0018000023200007000f000000020000000000000000");

  /** The actions that a rule for IPv4 or MPLS packets has only on Open vSwitch. */
  static final List<Action> LABEL_WORKAROUNDS =
      List.of(SAVE_TAG, REMOVE_TAGS, RESTORE_TAG, FLUSH_CHANGES, CLEAR_IN_PORT);

  /** {@code set_field:0x1000->vlan_tci}, which replaces the first tag or adds one. */
  static final Action OVERWRITE_TAG =
      new Action.SetField(MatchField.of(0x00000802, WireFormat.VLAN_PRESENT, -1));

  /** {@code encap(mpls)}, which puts a label before the Ethernet header. */
  static final Action ENCAP_MPLS = parseAction("ffff001000002320002e000000018847");

  /** {@code encap(ethernet)}. */
  static final Action ENCAP_ETHERNET = parseAction("ffff001000002320002e000000000000");

  /** {@code decap()}, which removes the Ethernet header. */
  static final Action DECAP_HEADER = parseAction("ffff001000002320002f00000000fffe");

  /** {@code decap(packet_type(ns=0,type=0))}, which pops the label before an Ethernet frame. */
  static final Action DECAP_TO_ETHERNET = parseAction("ffff001000002320002f000000000000");

  /** {@code exit}, which also skips the remaining actions of a rule that has resubmitted. */
  static final Action EXIT = parseAction("ffff0010000023200011000000000000");

  /** {@code push:pkt_mark[31]}. */
  static final Action READ_LAST_MARK_BIT =
      parseAction("ffff001800002320001b001f000142040001000000000000");

  /** {@code output:metadata[0..15]}. */
  static final Action OUTPUT_TO_METADATA =
      parseAction("ffff001800002320000f000f80000408ffff000000000000");

  private static final Map<Action, Action> CONSTANTS =
      Stream.concat(
              LABEL_WORKAROUNDS.stream(),
              Stream.of(ENCAP_MPLS, ENCAP_ETHERNET, DECAP_HEADER, DECAP_TO_ETHERNET))
          .collect(Collectors.toUnmodifiableMap(action -> action, action -> action));

  private NiciraActions() {}

  /** Creates {@code resubmit(,table)}. Without a matching rule there, it has no effect. */
  static Action createResubmit(int table) {
    return parseAction(
        "ffff001000002320000efff8" + HexFormat.of().toHexDigits((byte) table) + "000000");
  }

  /** Creates {@code load:N->vlan_tci[0..12]}, which adds a tag or keeps the priority of one. */
  static Action createLoadVlan(int vlan) {
    return parseAction(
        "ffff0018000023200007000c00000802"
            + HexFormat.of().toHexDigits((long) (WireFormat.VLAN_PRESENT | vlan)));
  }

  /** Creates {@code load:N->reg13[30..31]} for the bits 30 and 31 of {@code flags}. */
  static Action createLoadFlags(long flags) {
    return parseAction(
        "ffff0018000023200007078100011a04" + HexFormat.of().toHexDigits(flags >>> 30));
  }

  /** Creates {@code controller(max_len=N,id=N)}, whose packet-ins have the reason ACTION. */
  static Action createControllerOutput(int controllerId, int maxLengthBytes) {
    return parseAction(
        "ffff0010000023200014"
            + HexFormat.of().toHexDigits(maxLengthBytes << 16 | controllerId)
            + "0100");
  }

  /** Returns the constant that equals {@code action}, if any, so that listed rules share it. */
  static Action intern(Action action) {
    return CONSTANTS.getOrDefault(action, action);
  }

  private static Action parseAction(String hex) {
    return new Action.Opaque(ByteString.fromHex(hex));
  }
}
