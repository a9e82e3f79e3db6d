package org.netquorum.model;

/** Receives the rules that a switch of this controller lacks and cannot be given. */
public interface MissingRuleListener {
  /** Repeated at each refused retry. The path may be unconfirmed, or no longer the current one. */
  void onRuleMissing(int slot, long pathRevision);
}
