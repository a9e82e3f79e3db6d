package org.netquorum.southbound.session;

import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.FlowCacheLag;
import org.netquorum.model.HandoffTable;
import org.netquorum.model.LostLabelListener;
import org.netquorum.model.SwitchObserver;
import org.netquorum.runtime.Scheduler;
import org.netquorum.southbound.probe.LinkProbes;
import org.netquorum.southbound.rules.RuleContext;

/**
 * The collaborators that the sessions of all switches share, each callable on the switch thread.
 */
public record SessionContext(
    RuleContext rules,
    HandoffTable handoffTable,
    FencingReads fencingReads,
    Supplier<FlowCacheLag> clusterFlowCacheLag,
    IntPredicate awaitsLostLabels,
    LostLabelListener lostLabelListener,
    DuplicateDetector duplicates,
    OrphanRuleLimiter orphanRules,
    LinkProbes linkProbes) {
  Scheduler scheduler() {
    return rules.scheduler();
  }

  Supplier<Inventory> inventory() {
    return rules.inventory();
  }

  SwitchObserver observer() {
    return rules.observer();
  }
}
