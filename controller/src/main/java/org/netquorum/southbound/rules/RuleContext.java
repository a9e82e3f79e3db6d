package org.netquorum.southbound.rules;

import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.IntSupplier;
import java.util.function.IntUnaryOperator;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.GateListener;
import org.netquorum.model.InstallListener;
import org.netquorum.model.IsolationState;
import org.netquorum.model.LostTrafficPolicy;
import org.netquorum.model.MeterBurst;
import org.netquorum.model.MissingRuleListener;
import org.netquorum.model.SwitchObserver;
import org.netquorum.model.TableKind;
import org.netquorum.model.TableLimitListener;
import org.netquorum.model.TrafficLimit;
import org.netquorum.runtime.Scheduler;
import org.netquorum.runtime.TimeSlicedExecutor;
import org.netquorum.southbound.confirmation.HopConfirmationTracker;
import org.netquorum.southbound.confirmation.HopExchange;
import org.netquorum.southbound.confirmation.RuleId;
import org.netquorum.southbound.probe.LinkProbes;

/**
 * The collaborators that the rule tables of all switches share, each callable on the switch thread.
 */
public record RuleContext(
    Scheduler scheduler,
    TimeSlicedExecutor ruleTasks,
    Supplier<Inventory> inventory,
    IntSupplier firstMeterId,
    IntSupplier lowestMeterId,
    LongSupplier recoverySequence,
    Supplier<LostTrafficPolicy> lostTrafficPolicy,
    Consumer<TrafficLimit> trafficLimitListener,
    MeterBurst meterBurst,
    HopConfirmationTracker hopConfirmations,
    HopExchange hopExchange,
    InstallListener installListener,
    LearnedLimits learnedLimits,
    IntPredicate isOverbooked,
    IntUnaryOperator pathRuleCounts,
    IntPredicate isLinkBooked,
    LinkProbes linkProbes,
    TableLimitListener tableLimitListener,
    MissingRuleListener missingRuleListener,
    Consumer<RuleId> lostRuleListener,
    GateListener gateListener,
    SwitchObserver observer,
    IsolationState isolation,
    SwitchoverIndex switchovers) {
  /** The learned limits in the replicated state. */
  public interface LearnedLimits {
    int get(int switchIndex, TableKind kind);
  }
}
