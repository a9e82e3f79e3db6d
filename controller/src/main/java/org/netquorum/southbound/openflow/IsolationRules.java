package org.netquorum.southbound.openflow;

import static org.netquorum.southbound.openflow.WireFormat.ETH_TYPE_IPV4;

import java.util.List;
import java.util.stream.Stream;

/** The rules of table 0 that keep a host's packets from links and from other tenants. */
public final class IsolationRules {
  private static final int ETH_TYPE_8021Q = 0x8100;
  private static final int ETH_TYPE_8021AD = 0x88a8;
  private static final int IP_PROTOCOL_UDP = 17;
  private static final int BFD_PORT = 3784;

  /** The default destination of the BFD packets of Open vSwitch. */
  private static final long BFD_ADDRESS = 0x0023_2000_0001L;

  /** The bit of the metadata that marks a packet from a restricted port. */
  private static final long RESTRICTED_FLAG = 1L << 47;

  static final MatchField UNRESTRICTED = MatchField.ofMetadata(0, RESTRICTED_FLAG);

  private IsolationRules() {}

  /**
   * Creates the <em>host filters</em> of Open vSwitch, which drop what another writer's rule could
   * forward to a link. A frame has a VLAN type only if it has more tags than the switch parses, and
   * the next switch would read its labels once NORMAL has removed one. The BFD session of a link
   * takes every packet to its UDP port, and a learning bridge along the link stops forwarding BFD
   * once its destination was a source.
   */
  public static List<FlowRule> createHostFilters() {
    FlowMatch bfd =
        FlowMatch.ANY
            .withEthType(ETH_TYPE_IPV4)
            .withField(MatchField.of(WireFormat.OXM_IP_PROTO, IP_PROTOCOL_UDP, -1))
            .withField(MatchField.of(WireFormat.OXM_UDP_DST, BFD_PORT, -1));
    return Stream.of(
            new FlowKey(
                0, Pipeline.HOST_FILTER_PRIORITY, FlowMatch.ANY.withEthType(ETH_TYPE_8021Q)),
            new FlowKey(
                0, Pipeline.HOST_FILTER_PRIORITY, FlowMatch.ANY.withEthType(ETH_TYPE_8021AD)),
            new FlowKey(0, Pipeline.HOST_FILTER_PRIORITY, bfd),
            new FlowKey(
                0,
                Pipeline.SOURCE_FILTER_PRIORITY,
                FlowMatch.ANY.withField(MatchField.ofEthernetSource(BFD_ADDRESS, -1))))
        .map(key -> Pipeline.createOwnRule(key, 0, List.of()))
        .toList();
  }

  /**
   * Creates the rule of a restricted port. Open vSwitch marks the packet and searches table 0
   * again, where it misses each {@link #getRestrictedKey}. Other switches only drop its labels.
   */
  public static FlowRule createPortRule(Dialect dialect, int port) {
    boolean canResubmit = dialect == Dialect.OPEN_VSWITCH;
    FlowMatch match = canResubmit ? FlowMatch.ANY.withField(UNRESTRICTED) : FlowMatch.ANY_MPLS;
    return Pipeline.createOwnRule(
        new FlowKey(0, Pipeline.RESTRICTED_PORT_PRIORITY, match.withInPort(port)),
        0,
        canResubmit
            ? List.of(
                new Instruction.ApplyActions(
                    new Action.SetField(MatchField.ofMetadata(RESTRICTED_FLAG, -1)),
                    NiciraActions.createResubmit(0)))
            : List.of());
  }

  static boolean isFilterOrPortRule(FlowRule rule) {
    return rule.table() == 0
        && (rule.priority() == Pipeline.HOST_FILTER_PRIORITY
            || rule.priority() == Pipeline.SOURCE_FILTER_PRIORITY
            || rule.priority() == Pipeline.RESTRICTED_PORT_PRIORITY);
  }

  /** Creates the handoff rule of a switch with port rules, which removes their mark. */
  public static FlowRule createHandoffRule(Pipeline pipeline) {
    return pipeline
        .createHandoffRule()
        .withInstructions(
            List.of(
                new Instruction.WriteMetadata(0, RESTRICTED_FLAG),
                new Instruction.GotoTable(pipeline.handoffTable())));
  }

  /** Returns the key for {@code match}, which names no port, without the restricted ports. */
  public static FlowKey getRestrictedKey(FlowMatch match) {
    FlowKey key = Pipeline.getKey(match);
    return new FlowKey(key.table(), key.priority(), key.match().withField(UNRESTRICTED));
  }

  /** {@code key} must be that of a reservation's rule. */
  public static boolean isRestrictedKey(FlowKey key) {
    return key.match().otherFields().contains(UNRESTRICTED);
  }
}
