package org.netquorum.southbound.openflow;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.netquorum.model.HandoffTable;
import org.netquorum.model.SentinelBudget;
import org.netquorum.model.VersionRange;

/**
 * The table layout of one switch. {@link IngressRules}, {@link TransitRules} and {@link GateRules}
 * build the rules of paths.
 *
 * <p>netquorum owns table 0 and the private tables, which are the {@value #MAX_PRIVATE_TABLE_COUNT}
 * tables below the handoff table. Other writers start at the handoff table. The priorities of table
 * 0 are:
 *
 * <pre>
 * 65535        port gates, and the purge rule
 * 61000-61001  Ethernet selectors
 * 60000-60999  link probes
 * 50001        traffic limits after a break in the history
 * 50000        label stacks from links, to the pop table
 * 45001-49356  IPv4 ingress rules that name a restricted port or a link, except on Open vSwitch
 * 45000        restricted ports and links
 * 40002        the host filter of the BFD address
 * 40001        binding-label rules
 * 40000        per-hop rules
 * 39901-39999  other writers' MPLS entry rules
 * 39900        drops all remaining MPLS
 * 35000-39355  IPv4 ingress rules
 * 34901-34999  other writers' entry rules that bypass the host filters
 * 34900        the other host filters
 * 0            sends all remaining packets to the handoff table
 * </pre>
 *
 * <p>A label filter has the priority above that of its foreign rule.
 *
 * <p>The first three private tables are the pop table, the label table and the frame table. The
 * first also returns probes, and holds the sentinels of Open vSwitch, which match no packet.
 */
public record Pipeline(Dialect dialect, int handoffTable) {
  public static final int MAX_PRIVATE_TABLE_COUNT = 8;

  /** The queue of reserved packets and probes on a link. */
  public static final int RESERVED_QUEUE = 1;

  public static final int GATE_PRIORITY = 65_535;
  public static final int ETHERNET_BASE_PRIORITY = 61_000;
  public static final int PROBE_PRIORITY = 60_000;
  public static final int SEGMENT_ENTRY_PRIORITY = 50_000;
  public static final int RESTRICTED_PORT_PRIORITY = 45_000;
  public static final int SOURCE_FILTER_PRIORITY = 40_002;
  public static final int BINDING_PRIORITY = 40_001;
  public static final int LABEL_PRIORITY = 40_000;
  public static final int MPLS_ENTRY_PRIORITY = 39_950;
  public static final int MPLS_DROP_PRIORITY = 39_900;

  /** Above 32768, the priority of a rule whose writer states none. */
  public static final int IPV4_BASE_PRIORITY = 35_000;

  public static final int HOST_FILTER_PRIORITY = 34_900;

  public static final int FILTER_ENTRY_PRIORITY = 34_950;

  public static final int SENTINEL_TIMEOUT_SECONDS = 1;
  private static final int SENTINEL_PRIORITY = 1;
  private static final long SENTINEL_METADATA = 0x4e51L << 48;

  /** Disjoint from {@code HANDOFF_MATCH}, and in the order of the indexes. */
  private static final List<FlowMatch> SENTINEL_MATCHES =
      IntStream.range(0, SentinelBudget.MAX_COUNT)
          .mapToObj(index ->
              FlowMatch.ANY.withField(
                  MatchField.ofMetadata(SENTINEL_METADATA | (long) index << 16 | 1, -1)))
          .toList();

  private static final Map<FlowMatch, Integer> SENTINEL_INDEXES =
      IntStream.range(0, SENTINEL_MATCHES.size())
          .boxed()
          .collect(Collectors.toUnmodifiableMap(SENTINEL_MATCHES::get, index -> index));

  static final int LEGACY_IPV4_BASE_PRIORITY = 30_000;

  /**
   * Selects every packet that a port delivers, since its metadata is 0. An empty match would give
   * the handoff rule the key of another writer's default rule, which its addition would overwrite.
   */
  private static final FlowMatch HANDOFF_MATCH =
      FlowMatch.ANY.withField(MatchField.ofMetadata(0, 0x4e51));

  /**
   * A switch whose {@code tableCount} excludes {@code handoffTable} hands off to its last table.
   */
  public static Pipeline forSwitch(Dialect dialect, int tableCount, HandoffTable handoffTable) {
    return new Pipeline(
        dialect, Math.clamp(tableCount - 1, HandoffTable.MIN_NUMBER, handoffTable.number()));
  }

  public int getFirstPrivateTable() {
    return Math.max(1, handoffTable - MAX_PRIVATE_TABLE_COUNT);
  }

  int getLabelTable() {
    return getFirstPrivateTable() + 1;
  }

  int getFrameTable() {
    return getFirstPrivateTable() + 2;
  }

  /** Returns the tables that hold the rules of paths. */
  public List<Integer> listPathTables() {
    return List.of(0, getLabelTable(), getFirstPrivateTable());
  }

  public boolean isOwnedTable(int table) {
    return table == 0 || (table >= getFirstPrivateTable() && table < handoffTable);
  }

  /**
   * Returns the key of the ingress, drop or per-hop rule for {@code match}. A binding label must be
   * the only label, since segments use the same numbers.
   */
  public static FlowKey getKey(FlowMatch match) {
    return new FlowKey(
        0,
        match.getPriority(),
        match.isBindingLabel() ? match.withField(MatchField.LAST_LABEL) : match);
  }

  /** Returns the key that the first release gave to the rule with {@code key}. */
  public static FlowKey getLegacyKey(FlowKey key) {
    FlowMatch match = getReservationMatch(key);
    return new FlowKey(0, match.getLegacyPriority(), match);
  }

  /** Returns the argument of {@link #getKey} for a key of {@link #isReservationKey}. */
  public static FlowMatch getReservationMatch(FlowKey key) {
    return key.match().withoutOtherFields();
  }

  /** Returns whether a reservation's rule of this or an earlier release can have {@code key}. */
  public static boolean isReservationKey(FlowKey key) {
    return key.table() == 0
        && key.match().isReservationMatch()
        && (key.equals(getKey(getReservationMatch(key)))
            || key.equals(getLegacyKey(key))
            || (key.match().isIpv4()
                && key.match().inPort() != 0
                && key.equals(IsolationRules.getRaisedKey(key.match())))
            || key.equals(
                IsolationRules.getRestrictedKey(
                    getReservationMatch(key), IsolationRules.getExcludedFlags(key))));
  }

  /** Creates a permanent rule with netquorum's cookie, whose removal the switch reports. */
  public static FlowRule createOwnRule(
      FlowKey key, long createdRevision, List<Instruction> instructions) {
    return new FlowRule(
        key.table(),
        key.priority(),
        key.match(),
        FlowRule.createCookie(createdRevision),
        instructions,
        0,
        0,
        FlowRule.FLAG_SEND_FLOW_REMOVED);
  }

  /** Creates the rule that keeps the packets of {@code match} from every wider match. */
  public static FlowRule createDropRule(FlowMatch match, long createdRevision) {
    return createOwnRule(getKey(match), createdRevision, List.of());
  }

  /**
   * Returns the listed {@code rule} of a reservation with the current key. If its actions are those
   * of an earlier release or of another dialect, they are replaced by the current ones.
   */
  public FlowRule convertRule(FlowRule rule) {
    if (rule.match().isEthernet()) {
      return IngressRules.convertOuterAddress(rule, VersionRange.SECOND_VERSION);
    }
    FlowRule converted =
        createOwnRule(
            getKey(getReservationMatch(rule.getKey())),
            rule.createdRevision(),
            LabelActions.createInstructions(
                rule.meterId(),
                LabelActions.createActions(
                    dialect, rule.match(), rule.getLabels(), rule.outPort())));
    return rule.instructions().size() == converted.instructions().size()
            && listPortableActions(rule).equals(listPortableActions(converted))
        ? converted
        : rule.withKey(converted.getKey());
  }

  private static List<Action> listPortableActions(FlowRule rule) {
    return rule.getActions().stream()
        .filter(action -> !NiciraActions.LABEL_WORKAROUNDS.contains(action))
        .filter(action -> !action.equals(LabelActions.SET_RESERVED_QUEUE))
        .toList();
  }

  /**
   * Creates the rule that drops MPLS packets whose label has no rule. A label has a meaning on one
   * link or source only, so another switch would take such a packet for another reservation's.
   */
  public static FlowRule createMplsDropRule(int priority) {
    return createOwnRule(new FlowKey(0, priority, FlowMatch.ANY_MPLS), 0, List.of());
  }

  public static boolean isMplsDropRule(FlowRule rule) {
    return rule.equals(createMplsDropRule(rule.priority()));
  }

  /** Creates a sentinel whose cookie holds {@code revision}, with an idle timeout if it expires. */
  public FlowRule createSentinelRule(int index, long revision, boolean expires) {
    return new FlowRule(
        getFirstPrivateTable(),
        SENTINEL_PRIORITY,
        SENTINEL_MATCHES.get(index),
        FlowRule.createCookie(revision),
        List.of(),
        expires ? SENTINEL_TIMEOUT_SECONDS : 0,
        0,
        FlowRule.FLAG_SEND_FLOW_REMOVED);
  }

  /** Returns the index of the sentinel with {@code key}, or -1. */
  public int findSentinelIndex(FlowKey key) {
    return key.table() == getFirstPrivateTable() && key.priority() == SENTINEL_PRIORITY
        ? SENTINEL_INDEXES.getOrDefault(key.match(), -1)
        : -1;
  }

  /** Creates the rule that sends every packet that no other rule takes to the handoff table. */
  public FlowRule createHandoffRule() {
    return createOwnRule(
        new FlowKey(0, 0, HANDOFF_MATCH), 0, List.of(new Instruction.GotoTable(handoffTable)));
  }
}
