package org.netquorum.southbound.rules;

import org.jspecify.annotations.Nullable;
import org.netquorum.southbound.openflow.FlowRule;

/**
 * What a switch must hold for one match. The rule is written before the meter, so it must not
 * depend on it: a rule names only a meter that the switch holds.
 *
 * @param rule null if the switch must hold none
 * @param meter null if no meter must change, and no spare meter is needed
 * @param fallbackRule replaces {@code rule} while the switch refuses {@code rule} or {@code meter}
 */
record DesiredState(
    @Nullable FlowRule rule, @Nullable MeterRate meter, @Nullable FlowRule fallbackRule) {
  static final DesiredState EMPTY = new DesiredState(null, null, null);

  /**
   * The rate of the installed rule's meter, or with {@code isSpare} that of a second meter, which
   * carries no traffic until a later rule names it.
   *
   * @param pathCount the number of paths whose bursts a transit meter must pass, or 0
   */
  record MeterRate(boolean isSpare, long rateKbps, int pathCount) {
    MeterRate(boolean isSpare, long rateKbps) {
      this(isSpare, rateKbps, 0);
    }
  }

  static DesiredState of(@Nullable FlowRule rule) {
    return new DesiredState(rule, null, null);
  }
}
