package org.netquorum.southbound.confirmation;

import org.netquorum.model.LabelRule;
import org.netquorum.southbound.wire.RuleConfirmation;

/** Forges messages between owners. */
public final class HopMessages {
  private HopMessages() {}

  /** The confirmation names a connection that never ends. */
  public static RuleConfirmation createConfirmation(
      LabelRule rule, long epoch, long term, long sequence) {
    return HopExchange.encodeConfirmation(
        rule,
        new SwitchConnectionId(rule.switchIndex(), epoch, Integer.MAX_VALUE),
        new DecisionPosition(term, sequence));
  }
}
