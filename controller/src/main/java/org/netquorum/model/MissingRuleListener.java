package org.netquorum.model;

/** Receives the rules that a switch of this controller lacks and cannot be given. */
public interface MissingRuleListener {
  /** Repeated at least every 3 s. The path may be unconfirmed, or no longer the current one. */
  void onRuleMissing(int slot, long pathRevision);
}
