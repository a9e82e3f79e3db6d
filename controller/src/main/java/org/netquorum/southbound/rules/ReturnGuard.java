package org.netquorum.southbound.rules;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.netquorum.model.LabelRule;
import org.netquorum.model.Leg;
import org.netquorum.model.PathVersion;
import org.netquorum.model.ReservationRecord;
import org.netquorum.southbound.confirmation.DecisionPosition;
import org.netquorum.southbound.confirmation.HopConfirmationTracker;
import org.netquorum.southbound.confirmation.HopConfirmationTracker.HopStatus;
import org.netquorum.southbound.openflow.FlowRule;

/**
 * Keeps one ingress on its standby path until the hops of the recovered primary path have confirmed
 * their rules again. The links of a restarted switch are up before it has those rules.
 */
public final class ReturnGuard {
  /** The transit and egress rules of the primary path that {@code decision} created. */
  public record PrimaryRules(DecisionPosition decision, List<LabelRule> rules) {}

  private final RuleContext context;
  private PrimaryRules primaryRules;

  /** False only if the ingress has used the primary path since that was last not up. */
  private boolean mayLackRules = true;

  private boolean isQuerying;

  ReturnGuard(RuleContext context, PrimaryRules primaryRules) {
    this.context = context;
    this.primaryRules = primaryRules;
  }

  void setPrimaryRules(PrimaryRules rules) {
    primaryRules = rules;
  }

  /** The switch is listed again, so an earlier owner may have switched over. */
  void reset() {
    mayLackRules = true;
  }

  /**
   * Returns whether only missing confirmations delay the return; if so, it runs {@code listener}
   * when they have arrived. {@code record} must have a standby path.
   */
  boolean awaitsHops(
      ReservationRecord record, @Nullable FlowRule installedRule, Runnable listener) {
    Leg primary = record.legs().getFirst();
    PathVersion standby = record.legs().getLast().paths().getLast();
    boolean isUp =
        PathCondition.of(context.switchovers().getLinkStates(), primary.paths().getLast())
            == PathCondition.UP;
    boolean isOnStandby =
        installedRule != null
            && installedRule.outPort()
                == context.inventory().get().getSourcePort(standby.links()[0]);
    mayLackRules = !isUp || (mayLackRules && isOnStandby);
    HopConfirmationTracker tracker = context.hopConfirmations();
    boolean wasQuerying = isQuerying;
    // The hops of an unconfirmed path are awaited anyway.
    isQuerying = isUp && mayLackRules && primary.isPathConfirmed();
    if (!isQuerying) {
      if (wasQuerying && primary.isPathConfirmed()) {
        tracker.removePath(record, primary.role());
      }
      return false;
    }
    tracker.putPath(record, primary.role(), primaryRules.decision(), primaryRules.rules());
    return tracker.awaitConfirmations(record, primary, /* queriesAtOnce= */ true, listener)
        != HopStatus.CONFIRMED;
  }
}
