package org.netquorum.southbound.openflow;

import static org.netquorum.southbound.openflow.WireFormat.ETH_TYPE_IPV4;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The rules of table 0 that keep a host's packets from links and from other tenants. */
public final class IsolationRules {
  private static final int ETH_TYPE_8021Q = 0x8100;
  private static final int ETH_TYPE_8021AD = 0x88a8;

  /** The types of a frame with more tags than Open vSwitch parses, behind which labels can hide. */
  public static final List<Integer> TAG_TYPES = List.of(ETH_TYPE_8021Q, ETH_TYPE_8021AD);

  private static final int IP_PROTOCOL_UDP = 17;
  private static final int BFD_PORT = 3784;

  /** The default destination of the BFD packets of Open vSwitch. */
  private static final long BFD_ADDRESS = 0x0023_2000_0001L;

  /**
   * The bit of {@code reg13} that marks a packet from a restricted port. Foreign rules of table 0
   * see the flags, so they are not in the metadata, which their pipelines match exactly.
   */
  public static final long PORT_FLAG = 1L << 31;

  /** The bit that marks an IPv4 packet from a link. */
  public static final long LINK_FLAG = 1L << 30;

  private static final long ALL_FLAGS = PORT_FLAG | LINK_FLAG;

  static final MatchField UNRESTRICTED = createExclusionField(PORT_FLAG);
  private static final MatchField NOT_FROM_LINK = createExclusionField(LINK_FLAG);

  /** The fields with which the rule of a reservation excludes the packets that have a flag. */
  static final List<MatchField> EXCLUSION_FIELDS =
      List.of(UNRESTRICTED, NOT_FROM_LINK, createExclusionField(ALL_FLAGS));

  /**
   * Selects every packet of table 0. It gives a label filter a key that no other rule has, and
   * identifies it.
   */
  private static final MatchField LABEL_FILTER_FIELD = MatchField.ofMetadata(0, 0x4e46);

  /** The priorities below the Ethernet selectors of the rules that forward MPLS. */
  private static final List<Integer> MPLS_PRIORITIES =
      List.of(
          Pipeline.LABEL_PRIORITY,
          Pipeline.BINDING_PRIORITY,
          Pipeline.RESTRICTED_PORT_PRIORITY,
          Pipeline.SEGMENT_ENTRY_PRIORITY,
          Pipeline.SEGMENT_ENTRY_PRIORITY + 1);

  /** The fields that a label filter can copy, since every switch lists them as they are written. */
  private static final List<Integer> LINK_LAYER_HEADERS =
      List.of(WireFormat.OXM_ETH_DST, WireFormat.OXM_ETH_SRC, WireFormat.OXM_VLAN_VID);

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
   * again, where it misses each {@link #getRestrictedKey}. Other switches drop its labels.
   */
  public static FlowRule createPortRule(Dialect dialect, int port) {
    boolean canResubmit = dialect == Dialect.OPEN_VSWITCH;
    FlowMatch match = canResubmit ? FlowMatch.ANY.withField(UNRESTRICTED) : FlowMatch.ANY_MPLS;
    return Pipeline.createOwnRule(
        new FlowKey(0, Pipeline.RESTRICTED_PORT_PRIORITY, match.withInPort(port)),
        0,
        canResubmit ? createResubmission(PORT_FLAG) : List.of());
  }

  /**
   * Creates the corresponding rule of Open vSwitch for the IPv4 packets of the link on {@code
   * port}. It sets both flags: a restricted port that becomes a link has both rules for a moment,
   * and they would otherwise resubmit to each other.
   */
  public static FlowRule createLinkRule(int port) {
    FlowMatch match = FlowMatch.ANY.withEthType(ETH_TYPE_IPV4).withField(NOT_FROM_LINK);
    return Pipeline.createOwnRule(
        new FlowKey(0, Pipeline.RESTRICTED_PORT_PRIORITY, match.withInPort(port)),
        0,
        createResubmission(ALL_FLAGS));
  }

  /**
   * Creates the rule with which another switch hands off the IPv4 packets of a restricted port or a
   * link. Only a rule with {@link #getRaisedKey} outranks it.
   */
  public static FlowRule createBypassRule(Pipeline pipeline, int port) {
    // Every packet has this field, which keeps the match from being that of a reservation.
    FlowMatch match =
        FlowMatch.ANY
            .withEthType(ETH_TYPE_IPV4)
            .withField(MatchField.ofMetadata(0, 1L << 47))
            .withInPort(port);
    return Pipeline.createOwnRule(
        new FlowKey(0, Pipeline.RESTRICTED_PORT_PRIORITY, match),
        0,
        List.of(new Instruction.GotoTable(pipeline.handoffTable())));
  }

  /** Returns the key above the bypass rules for an IPv4 {@code match} that names a port. */
  public static FlowKey getRaisedKey(FlowMatch match) {
    int rank = match.getPriority() - Pipeline.IPV4_BASE_PRIORITY;
    return new FlowKey(0, Pipeline.RESTRICTED_PORT_PRIORITY + 1 + rank, match);
  }

  private static MatchField createExclusionField(long flags) {
    return MatchField.of(WireFormat.NXM_REGISTER_13, 0, flags);
  }

  private static List<Instruction> createResubmission(long flags) {
    return List.of(
        new Instruction.ApplyActions(
            NiciraActions.createLoadFlags(flags), NiciraActions.createResubmit(0)));
  }

  public static boolean isPortRule(FlowRule rule) {
    return rule.table() == 0 && rule.priority() == Pipeline.RESTRICTED_PORT_PRIORITY;
  }

  /**
   * Returns whether a label filter can copy the match of {@code foreignKey}, ranks below the
   * Ethernet selectors, and shares no priority with a rule of netquorum that forwards MPLS.
   */
  public static boolean canFilterLabels(FlowKey foreignKey) {
    return foreignKey.match().ethType() == 0
        && foreignKey.priority() + 1 < Pipeline.ETHERNET_BASE_PRIORITY
        && !MPLS_PRIORITIES.contains(foreignKey.priority())
        && !MPLS_PRIORITIES.contains(foreignKey.priority() + 1)
        && foreignKey.match().otherFields().stream()
            .allMatch(field -> LINK_LAYER_HEADERS.contains(field.getExactHeader()));
  }

  /** Creates the rule that drops a foreign rule's {@code ethType}, one priority above it. */
  public static FlowRule createLabelFilter(FlowKey foreignKey, int ethType) {
    FlowMatch match = foreignKey.match().withEthType(ethType).withField(LABEL_FILTER_FIELD);
    return Pipeline.createOwnRule(new FlowKey(0, foreignKey.priority() + 1, match), 0, List.of());
  }

  /**
   * Creates the MPLS filter of Open vSwitch for a {@code foreignKey} that names an access port. It
   * searches table 0 again without the port, so a packet misses the filter and its foreign rule,
   * and reaches the rule of its binding label or the MPLS drop rule. It misses the port rule too,
   * so the filter sets that rule's flag.
   */
  public static FlowRule createResubmittingLabelFilter(
      FlowKey foreignKey, boolean isRestrictedPort) {
    List<Action> actions = new ArrayList<>();
    if (isRestrictedPort) {
      actions.add(NiciraActions.createLoadFlags(PORT_FLAG));
    }
    actions.add(NiciraActions.CLEAR_IN_PORT);
    actions.add(NiciraActions.createResubmit(0));
    return createLabelFilter(foreignKey, WireFormat.ETH_TYPE_MPLS)
        .withInstructions(List.of(new Instruction.ApplyActions(actions)));
  }

  public static boolean isLabelFilter(FlowRule rule) {
    return rule.match().otherFields().contains(LABEL_FILTER_FIELD);
  }

  static boolean isFilterOrPortRule(FlowRule rule) {
    return rule.table() == 0
        && (isLabelFilter(rule)
            || rule.priority() == Pipeline.HOST_FILTER_PRIORITY
            || rule.priority() == Pipeline.SOURCE_FILTER_PRIORITY
            || isPortRule(rule));
  }

  /** Creates the handoff rule of a switch with port or link rules, which clears their flags. */
  public static FlowRule createHandoffRule(Pipeline pipeline) {
    return pipeline
        .createHandoffRule()
        .withInstructions(
            List.of(
                new Instruction.ApplyActions(NiciraActions.createLoadFlags(0)),
                new Instruction.GotoTable(pipeline.handoffTable())));
  }

  /** Returns the key for {@code match} without the packets that have one of {@code flags}. */
  public static FlowKey getRestrictedKey(FlowMatch match, long flags) {
    FlowKey key = Pipeline.getKey(match);
    return flags == 0
        ? key
        : new FlowKey(
            key.table(), key.priority(), key.match().withField(createExclusionField(flags)));
  }

  /** Returns the flags of {@link #getRestrictedKey} in the {@code key} of a reservation's rule. */
  public static long getExcludedFlags(FlowKey key) {
    for (MatchField field : key.match().otherFields()) {
      if (field.getExactHeader() == WireFormat.NXM_REGISTER_13) {
        return field.getMask();
      }
    }
    return 0;
  }
}
