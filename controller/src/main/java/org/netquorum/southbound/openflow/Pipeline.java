package org.netquorum.southbound.openflow;

import static org.netquorum.southbound.openflow.WireFormat.ETH_TYPE_IPV4;
import static org.netquorum.southbound.openflow.WireFormat.ETH_TYPE_MPLS;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.netquorum.model.HandoffTable;
import org.netquorum.model.SentinelBudget;

/**
 * The table layout of one switch, and the form of each kind of rule in it.
 *
 * <p>netquorum owns table 0 and the private tables, which are the {@value #MAX_PRIVATE_TABLE_COUNT}
 * tables below the handoff table. Other writers start at the handoff table. The priorities of table
 * 0 are:
 *
 * <pre>
 * 65535        kept free for port gates
 * 61000-61999  kept free for Ethernet selectors
 * 60000-60999  link probes
 * 50000        kept free for the entry to the segment tables
 * 40000        transit, egress and binding-label rules
 * 39901-39999  other writers' MPLS entry rules
 * 39900        drops all remaining MPLS
 * 35000-39355  IPv4 ingress rules
 * 0            sends all remaining packets to the handoff table
 * </pre>
 *
 * <p>The first private table holds the sentinels of Open vSwitch. They match a metadata that no
 * packet has in table 0, so that table holds them on a switch without private tables.
 */
public record Pipeline(Dialect dialect, int handoffTable) {
  public static final int DEFAULT_HANDOFF_TABLE = HandoffTable.DEFAULT.number();
  public static final int MAX_PRIVATE_TABLE_COUNT = 8;

  /** The MPLS drop rule and the handoff rule. */
  public static final int STATIC_RULE_COUNT = 2;

  /** The queue of reserved packets and probes on a link. */
  public static final int RESERVED_QUEUE = 1;

  public static final int PROBE_PRIORITY = 60_000;
  public static final int LABEL_PRIORITY = 40_000;
  public static final int MPLS_ENTRY_PRIORITY = 39_950;
  public static final int MPLS_DROP_PRIORITY = 39_900;

  /** Above 32768, the priority of a rule whose writer states none. */
  public static final int IPV4_BASE_PRIORITY = 35_000;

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

  private static final Action PUSH_LABEL = new Action.PushMpls(ETH_TYPE_MPLS);
  private static final Action POP_LABEL = new Action.PopMpls(ETH_TYPE_IPV4);
  private static final Action SET_RESERVED_QUEUE = new Action.SetQueue(RESERVED_QUEUE);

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

  public boolean isOwnedTable(int table) {
    return table == 0 || (table >= getFirstPrivateTable() && table < handoffTable);
  }

  /** Returns the key of the ingress, drop, transit or egress rule with {@code match}. */
  public static FlowKey getKey(FlowMatch match) {
    return new FlowKey(0, match.getPriority(), match);
  }

  /** Returns whether a reservation's rule of this or an earlier release can have {@code key}. */
  public static boolean isReservationKey(FlowKey key) {
    FlowMatch match = key.match();
    return key.table() == 0
        && match.isReservationMatch()
        && (key.priority() == match.getPriority() || key.priority() == match.getLegacyPriority());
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

  /** Creates a transit rule, or an egress rule if {@code outLabel} is 0. */
  public FlowRule createHopRule(
      int inPort, int label, long createdRevision, int outLabel, int outPort) {
    return createPathRule(FlowMatch.ofLabel(inPort, label), createdRevision, 0, outLabel, outPort);
  }

  /** Creates a rule that meters, and pushes {@code outLabel} or swaps it for a binding label. */
  public FlowRule createIngressRule(
      FlowMatch match, long createdRevision, int meterId, int outLabel, int outPort) {
    return createPathRule(match, createdRevision, meterId, outLabel, outPort);
  }

  private FlowRule createPathRule(
      FlowMatch match, long createdRevision, int meterId, int outLabel, int outPort) {
    boolean isOpenVSwitch = dialect == Dialect.OPEN_VSWITCH;
    List<Action> actions = new ArrayList<>();
    if (isOpenVSwitch && match.inPort() == 0) {
      actions.add(NiciraActions.CLEAR_IN_PORT);
    }
    if (isOpenVSwitch) {
      // The datapath restores the tags only after the change of the label. A push flushes by
      // itself.
      addWithoutTags(match.isMpls() ? NiciraActions.FLUSH_CHANGES : PUSH_LABEL, actions);
    } else if (!match.isMpls()) {
      actions.add(PUSH_LABEL);
    }
    if (outLabel == 0) {
      actions.add(POP_LABEL);
    } else {
      Collections.addAll(actions, new Action.SetLabel(outLabel), SET_RESERVED_QUEUE);
    }
    actions.add(new Action.Output(outPort == match.inPort() ? Action.Output.IN_PORT : outPort));
    Instruction apply = new Instruction.ApplyActions(actions);
    return createOwnRule(
        getKey(match),
        createdRevision,
        meterId == 0 ? List.of(apply) : List.of(new Instruction.Meter(meterId), apply));
  }

  private static void addWithoutTags(Action action, List<Action> actions) {
    Collections.addAll(
        actions,
        NiciraActions.SAVE_TAG,
        NiciraActions.REMOVE_TAGS,
        action,
        NiciraActions.RESTORE_TAG);
  }

  /**
   * Returns the listed {@code rule} of a reservation at today's priority. If its actions are those
   * of an earlier release or of another dialect, they are replaced by today's.
   */
  public FlowRule convertRule(FlowRule rule) {
    FlowRule converted =
        createPathRule(
            rule.match(), rule.createdRevision(), rule.meterId(), rule.outLabel(), rule.outPort());
    return rule.instructions().size() == converted.instructions().size()
            && listPortableActions(rule).equals(listPortableActions(converted))
        ? converted
        : rule.withPriority(converted.priority());
  }

  private static List<Action> listPortableActions(FlowRule rule) {
    return rule.getActions().stream()
        .filter(action -> !NiciraActions.ALL.contains(action) && !action.equals(SET_RESERVED_QUEUE))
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
        getSentinelTable(),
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
    return key.table() == getSentinelTable() && key.priority() == SENTINEL_PRIORITY
        ? SENTINEL_INDEXES.getOrDefault(key.match(), -1)
        : -1;
  }

  private int getSentinelTable() {
    return isOwnedTable(getFirstPrivateTable()) ? getFirstPrivateTable() : 0;
  }

  /** Creates the rule that sends every packet that no other rule takes to the handoff table. */
  public FlowRule createHandoffRule() {
    return createOwnRule(
        new FlowKey(0, 0, HANDOFF_MATCH), 0, List.of(new Instruction.GotoTable(handoffTable)));
  }
}
