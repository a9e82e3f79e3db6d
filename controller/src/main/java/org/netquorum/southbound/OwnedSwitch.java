package org.netquorum.southbound;

import org.jspecify.annotations.Nullable;
import org.netquorum.model.Inventory;

/** One switch in one epoch: its expected rules, which outlast connections, and its fencing. */
final class OwnedSwitch {
  private final SwitchContext context;
  private final int switchIndex;
  private final long epoch;
  private final Inventory.Switch identity;
  private final RuleTable rules;
  private @Nullable MasterSession master;
  private @Nullable Takeover takeover;
  private boolean recordsLoaded;

  OwnedSwitch(SwitchContext context, int switchIndex, long epoch) {
    this.context = context;
    this.switchIndex = switchIndex;
    this.epoch = epoch;
    identity = context.inventory().get().getSwitch(switchIndex);
    rules = new RuleTable(context);
  }

  int getIndex() {
    return switchIndex;
  }

  long getEpoch() {
    return epoch;
  }

  RuleTable getRules() {
    return rules;
  }

  /** Drops all queued commands, and fences {@code session} unless it is null. */
  void setSession(@Nullable SwitchSession session) {
    close();
    if (session == null) {
      context.observer().onUnreachable(switchIndex, epoch);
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

  void onRecordsLoaded() {
    recordsLoaded = true;
    recordStep(Takeover.Step.RECORDS_LOADED);
    if (master != null) {
      master.reconcileIfReady();
    }
  }

  boolean hasRecords() {
    return recordsLoaded;
  }

  boolean isReconciled() {
    return master != null && master.isReconciled();
  }

  void tick(long nowNanos) {
    if (master != null) {
      master.tick(nowNanos);
    }
  }

  void requestPortStatistics() {
    if (master != null) {
      master.requestPortStatistics();
    }
  }

  void reportProblem(Problems.Kind kind, String predicate) {
    context
        .problems()
        .report(identity.dpid(), kind, "switch \"" + identity.id() + "\" " + predicate);
  }

  void clearProblem(Problems.Kind kind) {
    context.problems().clear(identity.dpid(), kind);
  }
}
