package org.netquorum.switchmodel;

import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Rules by the hash code of their match, chained through {@link FlowRule#next} with the newest
 * first. A library map would read a match and its values for each probe, and each is a cache miss
 * (journal/emulator-cost.md).
 */
final class RuleHash {
  /** The length is a power of two. */
  private @Nullable FlowRule[] buckets = new FlowRule[8];

  private int size;

  /** Returns the head of the chain that holds all rules with {@code matchHash}, among others. */
  @Nullable FlowRule getChain(int matchHash) {
    return buckets[matchHash & (buckets.length - 1)];
  }

  void addRule(FlowRule rule) {
    if (++size > buckets.length) {
      @Nullable FlowRule[] previous = buckets;
      buckets = new FlowRule[2 * previous.length];
      for (FlowRule head : previous) {
        // Linking reverses a chain again.
        for (FlowRule moved = reverseChain(head); moved != null; ) {
          FlowRule next = moved.next;
          linkRule(moved);
          moved = next;
        }
      }
    }
    linkRule(rule);
  }

  void removeRule(FlowRule rule) {
    size--;
    FlowRule previous = getChain(rule.matchHash);
    if (previous == rule) {
      buckets[rule.matchHash & (buckets.length - 1)] = rule.next;
      return;
    }
    while (Objects.requireNonNull(previous).next != rule) {
      previous = previous.next;
    }
    previous.next = rule.next;
  }

  void forEachRule(Consumer<FlowRule> action) {
    for (FlowRule head : buckets) {
      for (FlowRule rule = head; rule != null; rule = rule.next) {
        action.accept(rule);
      }
    }
  }

  private void linkRule(FlowRule rule) {
    rule.next = getChain(rule.matchHash);
    buckets[rule.matchHash & (buckets.length - 1)] = rule;
  }

  private static @Nullable FlowRule reverseChain(@Nullable FlowRule head) {
    FlowRule reversed = null;
    for (FlowRule rule = head; rule != null; ) {
      FlowRule next = rule.next;
      rule.next = reversed;
      reversed = rule;
      rule = next;
    }
    return reversed;
  }
}
