package org.netquorum.southbound.openflow;

import static org.netquorum.southbound.openflow.WireFormat.OXM_VLAN_VID;
import static org.netquorum.southbound.openflow.WireFormat.VLAN_PRESENT;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * The two ends of an Ethernet service, which need Open vSwitch (journal/ethernet-pseudowire.md).
 *
 * <p>On a link, the frame follows an outer Ethernet header and the labels. Its VLAN tag moves to
 * the outer header, because the Linux datapath keeps a tag outside the packet data. Frames that
 * would not survive that are dropped by a static rule of the <em>frame table</em>, which counts
 * them: those with a second tag, and MPLS frames, whose labels count against the limit of three.
 */
final class Pseudowire {
  /** Marks a decapsulated frame. The lower 16 bits of the metadata are its egress port. */
  private static final long EGRESS_FLAG = 1 << 16;

  /** Marks a frame that gets a tag. It passes the frame table with its first tag, too. */
  private static final long PUSH_FLAG = 1 << 17;

  private static final int ETH_TYPE_MULTICAST_MPLS = 0x8848;
  private static final FlowMatch MULTICAST_MPLS_MATCH =
      FlowMatch.ANY.withEthType(ETH_TYPE_MULTICAST_MPLS);
  private static final FlowMatch PRIORITY_TAG_MATCH =
      FlowMatch.ANY
          .withField(MatchField.ofMetadata(PUSH_FLAG, PUSH_FLAG))
          .withField(MatchField.of(OXM_VLAN_VID, VLAN_PRESENT, -1));

  /** A bridge along a link never learns a multicast address, so no host can make it filter one. */
  static final Action SET_OUTER_DESTINATION =
      new Action.SetField(MatchField.ofEthernetDestination(0x034e_5100_0002L, -1));

  /** The outer destination of cluster version 4. */
  static final Action SET_UNICAST_DESTINATION =
      new Action.SetField(MatchField.ofEthernetDestination(0x024e_5100_0002L, -1));

  private static final Action SET_OUTER_SOURCE =
      new Action.SetField(MatchField.ofEthernetSource(0x024e_5100_0001L, -1));

  private Pseudowire() {}

  static List<Action> createIngressActions(
      Pipeline pipeline, FlowMatch match, int[] labels, int outPort, int egressVlan) {
    List<Action> actions = new ArrayList<>(20);
    boolean pushesTag = match.vlan() == 0 && egressVlan != 0;
    if (pushesTag) {
      // As in IEEE 802.1Q, a priority tag gets the VLAN id. Any other tag would become a second
      // one.
      Collections.addAll(
          actions,
          createSetMetadata(PUSH_FLAG),
          NiciraActions.createResubmit(pipeline.getFrameTable()),
          NiciraActions.createLoadVlan(egressVlan));
    } else if (egressVlan != match.vlan()) {
      actions.add(
          egressVlan == 0
              ? Action.POP_VLAN
              : new Action.SetField(MatchField.of(OXM_VLAN_VID, VLAN_PRESENT | egressVlan, -1)));
    }
    // Open vSwitch loses the innermost of three tags, so a local service filters after a push too.
    if (labels.length > 0 || pushesTag) {
      // OVERWRITE_TAG gives an untagged frame the tag that POP_VLAN requires.
      Collections.addAll(
          actions,
          NiciraActions.SAVE_TAG,
          NiciraActions.OVERWRITE_TAG,
          Action.POP_VLAN,
          NiciraActions.createResubmit(pipeline.getFrameTable()));
      addEncapsulation(labels, actions);
      actions.add(NiciraActions.RESTORE_TAG);
    }
    if (labels.length > 0) {
      actions.add(LabelActions.SET_RESERVED_QUEUE);
    }
    actions.add(LabelActions.createOutput(match, outPort));
    return actions;
  }

  private static Action createSetMetadata(long value) {
    return new Action.SetField(MatchField.ofMetadata(value, -1));
  }

  private static void addEncapsulation(int[] labels, List<Action> actions) {
    if (labels.length > 0) {
      Collections.addAll(
          actions,
          NiciraActions.ENCAP_MPLS,
          new Action.SetLabel(labels[labels.length - 1]),
          NiciraActions.ENCAP_ETHERNET,
          SET_OUTER_SOURCE,
          SET_OUTER_DESTINATION);
      LabelActions.addUpperLabels(labels, actions);
    }
  }

  /**
   * Returns the instructions for a packet with one label. Open vSwitch refuses to write a tag after
   * a decapsulation in the same rule, so the frame table restores it.
   */
  static List<Instruction> createEgressInstructions(Pipeline pipeline, int egressPort) {
    return List.of(
        new Instruction.ApplyActions(
            NiciraActions.SAVE_TAG,
            NiciraActions.REMOVE_TAGS,
            NiciraActions.DECAP_HEADER,
            NiciraActions.DECAP_TO_ETHERNET),
        new Instruction.WriteMetadata(EGRESS_FLAG | (egressPort & 0xffff), -1),
        new Instruction.GotoTable(pipeline.getFrameTable()));
  }

  static boolean isEndRule(FlowRule rule) {
    return !rule.isDropRule()
        && (rule.match().isEthernet() || rule.getActions().contains(NiciraActions.DECAP_HEADER));
  }

  /** Creates the rules of the frame table, which sees a frame without its first tag. */
  static List<FlowRule> createStaticRules(Pipeline pipeline) {
    return List.of(
        createFrameRule(pipeline, 4, PRIORITY_TAG_MATCH, createSetMetadata(0)),
        createFrameRule(pipeline, 3, FlowMatch.ANY_MPLS, NiciraActions.EXIT),
        createFrameRule(pipeline, 3, MULTICAST_MPLS_MATCH, NiciraActions.EXIT),
        createFrameRule(
            pipeline,
            2,
            FlowMatch.ANY.withField(MatchField.of(OXM_VLAN_VID, VLAN_PRESENT, VLAN_PRESENT)),
            NiciraActions.EXIT),
        createFrameRule(
            pipeline,
            1,
            FlowMatch.ANY.withField(MatchField.ofMetadata(EGRESS_FLAG, EGRESS_FLAG)),
            NiciraActions.RESTORE_TAG,
            NiciraActions.OUTPUT_TO_METADATA));
  }

  /**
   * Returns whether {@code rule} is a rule of the frame table that release 0.4.0 lacks. Without it,
   * a service loses the frames that it matches, and carries all others.
   */
  static boolean isOptionalRule(Pipeline pipeline, FlowRule rule) {
    return rule.table() == pipeline.getFrameTable()
        && (rule.match().equals(PRIORITY_TAG_MATCH) || rule.match().equals(MULTICAST_MPLS_MATCH));
  }

  private static FlowRule createFrameRule(
      Pipeline pipeline, int priority, FlowMatch match, Action... actions) {
    return Pipeline.createOwnRule(
        new FlowKey(pipeline.getFrameTable(), priority, match),
        0,
        List.of(new Instruction.ApplyActions(actions)));
  }
}
