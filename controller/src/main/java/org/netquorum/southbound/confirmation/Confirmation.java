package org.netquorum.southbound.confirmation;

import org.netquorum.model.LabelRule;

/**
 * The statement of an owner that its switch holds a rule.
 *
 * @param revision with {@code actionCode}, tells the rule from others with the same id
 * @param position the last decision that the owner had seen. For a rule that is not committed
 *     there, its term is that of the rule's block
 */
record Confirmation(
    RuleId id,
    long revision,
    long actionCode,
    SwitchConnectionId connection,
    DecisionPosition position) {

  /**
   * Returns whether this confirms {@code rule} for the committed path of {@code decision}, whose
   * term may be a later one. An older statement does not count, since the end of its connection may
   * be unknown here. Nor does one of an earlier term, whose sender removes its uncommitted rules.
   */
  boolean confirmsRule(LabelRule rule, DecisionPosition decision) {
    return revision == rule.revision()
        && actionCode == encodeAction(rule.action())
        && position.term() >= decision.term()
        && position.sequence() >= decision.sequence();
  }

  /** Different actions have different codes. */
  static long encodeAction(LabelRule.Action action) {
    return switch (action) {
      case LabelRule.Pop _ -> 0;
      case LabelRule.Swap swap -> (long) swap.outLink() << 32 | (long) swap.nextLabel() << 2 | 1;
      case LabelRule.Deliver deliver ->
          (long) deliver.egressPort() << 32 | (long) deliver.payload().ordinal() << 2 | 2;
    };
  }
}
