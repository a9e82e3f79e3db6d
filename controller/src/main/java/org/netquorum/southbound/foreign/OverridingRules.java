package org.netquorum.southbound.foreign;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.netquorum.southbound.openflow.FlowKey;
import org.netquorum.southbound.openflow.FlowKeyCodec;
import org.netquorum.southbound.openflow.FlowMatch;
import org.netquorum.southbound.openflow.FlowRule;
import org.netquorum.southbound.openflow.Pipeline;

/**
 * The foreign rules of one switch that can take packets from a reservation's rule. The owner
 * publishes their keys, and every controller compares its reservations with them.
 */
public final class OverridingRules {
  /** Bounds the report of a switch, and the comparisons per hop of a reservation that is read. */
  static final int MAX_KEY_COUNT = 256;

  static final FlowMatch ANY_IPV4 = new FlowMatch(0, 0, 0, 0, 0, 0, 0);

  /** By the identity of the encoding, which the view keeps until the switch reports a change. */
  private static final LoadingCache<ByteString, List<FlowKey>> DECODED_KEYS =
      CacheBuilder.newBuilder().weakKeys().build(CacheLoader.from(FlowKeyCodec::decodeKeys));

  private OverridingRules() {}

  /** Returns the rules that outrank the rule of some possible reservation, the highest first. */
  static List<FlowRule> selectRules(List<FlowRule> foreignRules) {
    return foreignRules.stream()
        .filter(rule ->
            rule.table() == 0
                && (rule.priority() >= Pipeline.ETHERNET_BASE_PRIORITY
                    || (rule.priority() >= Pipeline.IPV4_BASE_PRIORITY
                        && rule.match().overlaps(ANY_IPV4))
                    || (rule.priority() >= Pipeline.LABEL_PRIORITY
                        && rule.match().overlaps(FlowMatch.ANY_MPLS))))
        .sorted(Comparator.comparingInt(FlowRule::priority).reversed())
        .toList();
  }

  /** One key that matches every packet stands for the rules beyond {@link #MAX_KEY_COUNT}. */
  static ByteString encodeRules(List<FlowRule> selectedRules) {
    List<FlowKey> keys =
        new ArrayList<>(selectedRules.stream().limit(MAX_KEY_COUNT).map(FlowRule::getKey).toList());
    if (selectedRules.size() > MAX_KEY_COUNT) {
      keys.add(new FlowKey(0, selectedRules.get(MAX_KEY_COUNT).priority(), FlowMatch.ANY));
    }
    return FlowKeyCodec.encodeKeys(keys);
  }

  /** Returns whether one of the encoded rules can take a packet from the rule for {@code match}. */
  public static boolean overridesMatch(ByteString encodedRules, FlowMatch match) {
    return overridesMatch(encodedRules, match, match.getPriority());
  }

  /** Likewise, if the rule of table 0 that takes those packets has {@code priority}. */
  public static boolean overridesMatch(ByteString encodedRules, FlowMatch match, int priority) {
    for (FlowKey key : DECODED_KEYS.getUnchecked(encodedRules)) {
      if (key.priority() >= priority && key.match().overlaps(match)) {
        return true;
      }
    }
    return false;
  }
}
