package org.netquorum.southbound.session;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.MoveForeignRulesResponse;
import org.netquorum.model.SwitchCondition;
import org.netquorum.southbound.rules.OwnedSwitchState;
import org.netquorum.southbound.rules.RuleTable;
import org.netquorum.southbound.wire.UsageRequest;
import org.netquorum.southbound.wire.UsageSample;

/**
 * One switch in one epoch: its {@link OwnedSwitchState}, and the fencing of its current connection.
 */
final class OwnedSwitch {
  /** Keeps a switch that never converges from holding the memory that others wait for. */
  private static final long CONVERGENCE_TIMEOUT_NANOS = 30_000_000_000L;

  private final SessionContext context;
  private final long epoch;
  private final OwnedSwitchState state;
  private @Nullable MasterSession master;
  private @Nullable Takeover takeover;
  private boolean recordsLoaded;
  private long recordsLoadedNanos;
  private boolean isUnloaded;
  private boolean reconciled;
  private boolean handingOver;
  private int elapsedTicks;
  private long nextTickNanos;

  OwnedSwitch(SessionContext context, int switchIndex, long epoch) {
    this.context = context;

    this.epoch = epoch;
    state = new OwnedSwitchState(context.rules(), switchIndex);
  }

  int getIndex() {
    return state.getIndex();
  }

  OwnedSwitchState getState() {
    return state;
  }

  long getEpoch() {
    return epoch;
  }

  RuleTable getRules() {
    return state.getRules();
  }

  /** Drops all queued commands, and fences {@code session} unless it is null. */
  void setSession(@Nullable SwitchSession session) {
    close();
    if (session == null) {
      context.observer().onUnreachable(getIndex(), epoch);
    } else {
      master = new MasterSession(context, this, session);
      master.start();
    }
  }

  /** Stops writing to the switch. */
  void close() {
    if (master != null) {
      master.close();
      master = null;
    }
    leaveTakeover();
  }

  /** Stops writing but keeps monitoring. Does nothing and returns false unless it is reconciled. */
  boolean startHandover(Runnable finishAction) {
    if (master == null || !master.isReconciled()) {
      return false;
    }
    master.startHandover(finishAction);
    handingOver = true;
    reconciled = false;
    return true;
  }

  boolean isHandingOver() {
    return handingOver;
  }

  /** A switch without a connection is not part of a takeover. */
  void joinTakeover(Takeover joined, int previousOwnerId) {
    if (master != null) {
      takeover = joined;
      joined.addSwitch(previousOwnerId);
    }
  }

  void recordStep(Takeover.Step step) {
    if (takeover != null) {
      takeover.recordStep(step);
    }
    if (step == Takeover.Step.RECONCILED) {
      leaveTakeover();
    }
  }

  private void leaveTakeover() {
    if (takeover != null) {
      takeover.removeSwitch();
      takeover = null;
    }
  }

  boolean canUnloadRules() {
    return recordsLoaded
        && (master == null
            || master.hasConverged()
            || context.scheduler().getNanos() - recordsLoadedNanos > CONVERGENCE_TIMEOUT_NANOS);
  }

  void unloadRules() {
    isUnloaded = true;
    recordsLoaded = false;

    if (master != null) {
      master.onRulesUnloaded();
    }
    state.unloadRules();
  }

  boolean isUnloaded() {
    return isUnloaded;
  }

  void onRecordsLoaded() {
    isUnloaded = false;
    recordsLoadedNanos = context.scheduler().getNanos();
    recordsLoaded = true;
    recordStep(Takeover.Step.RECORDS_LOADED);
    getRules().setAwaitedListener(this::scheduleReconciliation);
    scheduleReconciliation();
  }

  private void scheduleReconciliation() {
    if (master != null) {
      master.scheduleReconciliation();
    }
  }

  boolean hasRecords() {
    return recordsLoaded;
  }

  /** Returns the state at the last {@link #tick}. */
  boolean isReconciled() {
    return reconciled;
  }

  /**
   * Between probes, this touches no other object; with thousands of switches each is a cache miss.
   */
  void tick(long nowNanos) {
    elapsedTicks++;
    if (nowNanos >= nextTickNanos) {
      nextTickNanos = master == null ? 0 : master.tick(nowNanos, elapsedTicks);
      reconciled = master != null && master.isReconciled();
      elapsedTicks = 0;
    }
  }

  void cancelSkippedTicks() {
    nextTickNanos = 0;
  }

  void requestPortStatistics() {
    if (master != null && !handingOver) {
      master.requestPortStatistics();
    }
  }

  /** Returns null without a connection. */
  @Nullable CompletableFuture<UsageSample> measureUsage(UsageRequest request) {
    return master == null ? null : master.measureUsage(request);
  }

  /** See {@link MasterSession#startRuleMove}. */
  @Nullable CompletableFuture<MoveForeignRulesResponse> startRuleMove(boolean isDryRun) {
    return master == null ? null : master.startRuleMove(isDryRun);
  }

  void onDuplicateFound() {
    if (master != null && !handingOver && !state.hasCondition(SwitchCondition.DUPLICATE_DPID)) {
      master.restart();
    }
  }
}
