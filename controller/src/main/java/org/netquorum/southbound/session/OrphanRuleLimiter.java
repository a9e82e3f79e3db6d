package org.netquorum.southbound.session;

import java.util.function.LongSupplier;

/** Bounds the listed hop rules that no table expects, over all switches. Switch thread only. */
public final class OrphanRuleLimiter {
  private final LongSupplier maxRuleCount;
  private long ruleCount;

  public OrphanRuleLimiter(LongSupplier maxRuleCount) {
    this.maxRuleCount = maxRuleCount;
  }

  /** The orphan rules of one switch, from their listing until their deletion. */
  public final class Account {
    private int heldCount;
    private boolean hasOmittedRules;

    /** Returns false if the rule must be left on the switch until its next listing. */
    public boolean tryAddRule() {
      if (ruleCount >= maxRuleCount.getAsLong()) {
        hasOmittedRules = true;
        return false;
      }
      ruleCount++;
      heldCount++;
      return true;
    }

    public boolean hasOmittedRules() {
      return hasOmittedRules;
    }

    public void releaseRules() {
      ruleCount -= heldCount;
      heldCount = 0;
      hasOmittedRules = false;
    }
  }
}
