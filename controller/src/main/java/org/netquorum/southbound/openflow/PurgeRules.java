package org.netquorum.southbound.openflow;

import java.util.List;
import java.util.stream.IntStream;

/**
 * The rules that make Open vSwitch delete all cached flows (journal/flow-cache-purge.md).
 *
 * <p>A revalidation deletes a cached flow if the tables now examine a bit that the flow wildcards.
 * A <em>purge rule</em> matches no packet, but makes every lookup examine one bit of {@code
 * pkt_mark}. Replacing it by that of another bit therefore deletes every flow.
 */
public final class PurgeRules {
  /** The last bit of {@code pkt_mark} belongs to the gates. */
  public static final int COUNT = 31;

  private static final int NXM_PKT_MARK = 0x00014204;
  private static final MatchField IMPOSSIBLE_METADATA =
      MatchField.ofMetadata(0x4e51_ffff_0000_0001L, -1);

  private static final List<FlowKey> KEYS =
      IntStream.range(0, COUNT)
          .mapToObj(bit ->
              new FlowKey(
                  0,
                  Pipeline.GATE_PRIORITY,
                  FlowMatch.ANY
                      .withField(IMPOSSIBLE_METADATA)
                      .withField(MatchField.of(NXM_PKT_MARK, 0, 1L << bit))))
          .toList();

  private PurgeRules() {}

  /** The switch does not report the removal of this rule. */
  public static FlowRule createRule(int index) {
    FlowKey key = KEYS.get(index);
    return new FlowRule(
        key.table(), key.priority(), key.match(), FlowRule.createCookie(0), List.of(), 0, 0, 0);
  }

  /** Returns the index of the purge rule with {@code key}, or -1. */
  public static int findIndex(FlowKey key) {
    return key.priority() == Pipeline.GATE_PRIORITY ? KEYS.indexOf(key) : -1;
  }

  /**
   * A lookup that finds a gate can skip the purge rule, which cannot outrank it. The returned form
   * of {@code gate} therefore examines a bit that no other flow has.
   */
  public static FlowRule convertGateRule(FlowRule gate) {
    return gate.withInstructions(
        List.of(new Instruction.ApplyActions(NiciraActions.READ_LAST_MARK_BIT)));
  }
}
