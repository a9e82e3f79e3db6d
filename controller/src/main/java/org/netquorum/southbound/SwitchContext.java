package org.netquorum.southbound;

import java.util.function.IntPredicate;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.FlowCacheLag;
import org.netquorum.model.GateListener;
import org.netquorum.model.HandoffTable;
import org.netquorum.model.InstallListener;
import org.netquorum.model.LostLabelListener;
import org.netquorum.model.MeterBurst;
import org.netquorum.model.MissingRuleListener;
import org.netquorum.model.SwitchObserver;
import org.netquorum.model.TableKind;
import org.netquorum.model.TableLimitListener;
import org.netquorum.runtime.Scheduler;
import org.netquorum.runtime.TimeSlicedExecutor;
import org.netquorum.southbound.confirmation.HopConfirmationTracker;
import org.netquorum.southbound.confirmation.HopExchange;
import org.netquorum.southbound.probe.LinkProbes;
import org.netquorum.southbound.rules.LostRuleReporter;
import org.netquorum.southbound.rules.SurplusRuleLimiter;
import org.netquorum.southbound.rules.SwitchoverIndex;
import org.netquorum.southbound.session.DuplicateDetector;
import org.netquorum.southbound.session.FencingReads;

/** The collaborators that all switches share, each callable on the switch thread. */
public record SwitchContext(
    Scheduler scheduler,
    TimeSlicedExecutor ruleTasks,
    Supplier<Inventory> inventory,
    IntSupplier firstMeterId,
    IntSupplier lowestMeterId,
    MeterBurst meterBurst,
    HandoffTable handoffTable,
    FencingReads fencingReads,
    HopConfirmationTracker hopConfirmations,
    HopExchange hopExchange,
    Supplier<FlowCacheLag> clusterFlowCacheLag,
    InstallListener installListener,
    LearnedLimits learnedLimits,
    IntPredicate isOverbooked,
    TableLimitListener tableLimitListener,
    MissingRuleListener missingRuleListener,
    LostRuleReporter lostRules,
    IntPredicate awaitsLostLabels,
    LostLabelListener lostLabelListener,
    GateListener gateListener,
    SwitchObserver observer,
    SwitchoverIndex switchovers,
    DuplicateDetector duplicates,
    SurplusRuleLimiter surplusRules,
    LinkProbes linkProbes) {
  /** The learned limits in the replicated state. */
  public interface LearnedLimits {
    int get(int switchIndex, TableKind kind);
  }
}
