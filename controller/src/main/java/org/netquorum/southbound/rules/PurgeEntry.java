package org.netquorum.southbound.rules;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;
import org.netquorum.southbound.channel.SwitchChannel;
import org.netquorum.southbound.confirmation.FlowCache;
import org.netquorum.southbound.openflow.ControllerMessage.AddRule;
import org.netquorum.southbound.openflow.ControllerMessage.DeleteRule;
import org.netquorum.southbound.openflow.FlowKey;
import org.netquorum.southbound.openflow.FlowRule;
import org.netquorum.southbound.openflow.PurgeRules;
import org.netquorum.southbound.rules.TableChange.Step;

/**
 * Replaces the {@link PurgeRules purge rule} behind each change that can affect a cached flow, and
 * delays the wait for a revalidation until then. Open vSwitch executes commands in their order. A
 * switch that needs no purges, or refuses the rule, delays nothing.
 */
final class PurgeEntry extends RuleEntry implements FlowCache {
  /** Far below {@link PurgeRules#COUNT}, so no cached flow outlives a cycle through the rules. */
  private static final int MAX_UNREVALIDATED_COUNT = 8;

  private record Wait(long changeCount, Runnable task) {}

  private final SwitchChannel channel;
  private final FlowCache cache;
  private final ArrayDeque<Wait> waits = new ArrayDeque<>(0);
  private @Nullable FlowRule installedRule;
  private boolean isEnabled;
  private boolean isRefused;
  private int unrevalidatedCount;

  /** The sent changes. The first stands for those of earlier owners. */
  private long changeCount = 1;

  /** The changes that precede the last sent purge rule, and the last confirmed one. */
  private long sentCount;

  private long purgedCount;

  PurgeEntry(RuleTable table, SwitchChannel channel, FlowCache cache) {
    super(table);
    this.channel = channel;
    this.cache = cache;
  }

  /** Returns whether the switch needs purges while the entry is enabled. */
  boolean isNeeded() {
    return channel.needsCachePurges();
  }

  /** Returns whether {@code value} is a change. */
  boolean setEnabled(boolean value) {
    boolean isChange = value != isEnabled;
    isEnabled = value;
    return isChange;
  }

  void onChangeSent() {
    changeCount++;
    if (isEnabled && !isRefused && !isWithheld()) {
      table.enqueue(this);
    }
  }

  @Override
  public void runWhenRevalidated(Runnable task) {
    if (waits.isEmpty()
        && (!isEnabled || isRefused || isWithheld() || purgedCount == changeCount)) {
      cache.runWhenRevalidated(task);
    } else {
      waits.add(new Wait(changeCount, task));
    }
  }

  @Override
  public void prepareRevalidation() {
    cache.prepareRevalidation();
  }

  private void releaseWaits(long maxChangeCount) {
    while (!waits.isEmpty() && waits.element().changeCount() <= maxChangeCount) {
      // It stays queued meanwhile, so the task of a nested call cannot overtake it.
      cache.runWhenRevalidated(waits.element().task());
      waits.remove();
    }
  }

  @Override
  DesiredState update() {
    if (!isEnabled) {
      releaseWaits(Long.MAX_VALUE);
      return DesiredState.EMPTY;
    }
    if (installedRule == null) {
      return DesiredState.of(PurgeRules.createRule(0));
    }
    if (purgedCount == changeCount || unrevalidatedCount >= MAX_UNREVALIDATED_COUNT) {
      return DesiredState.of(installedRule);
    }
    int index = PurgeRules.findIndex(installedRule.getKey());
    return DesiredState.of(PurgeRules.createRule((index + 1) % PurgeRules.COUNT));
  }

  /** The deletion of {@link #onSent} frees the entry, so a full table accepts the replacement. */
  @Override
  boolean needsFreeEntry(FlowRule rule) {
    return installedRule == null;
  }

  @Override
  void onSent(TableChange change) {
    sentCount = changeCount;
    if (installedRule != null && change.command() instanceof AddRule) {
      channel.send(new DeleteRule(installedRule.getKey()));
    }
  }

  @Override
  void onSucceeded(TableChange change) {
    super.onSucceeded(change);
    listedPriority = EntryPriority.STATIC;
    if (change.command() instanceof AddRule) {
      isRefused = false;
      purgedCount = sentCount;
      unrevalidatedCount++;
      cache.runWhenRevalidated(() -> {
        unrevalidatedCount--;
        if (table.isAttached() && equals(table.getPurgeEntry())) {
          table.enqueue(this);
        }
      });
      releaseWaits(purgedCount);
    }
  }

  @Override
  void onRefused(TableChange change, boolean isFinal) {
    if (isFinal || isRefused) {
      markRefused();
    }
  }

  @Override
  void onPresumedRefusal() {
    markRefused();
  }

  private void markRefused() {
    isRefused = true;
    releaseWaits(Long.MAX_VALUE);
  }

  @Override
  boolean needsRevalidation(TableChange change) {
    return change.step() == Step.RULE;
  }

  @Override
  boolean isUrgent() {
    return installedRule != null && isEnabled;
  }

  @Override
  boolean isWithheld() {
    return wasTableFull && table.isOverbooked();
  }

  @Override
  EntryPriority getPriority() {
    return EntryPriority.STATIC;
  }

  @Override
  boolean needsRule(FlowKey key, long cookie) {
    return false;
  }

  @Override
  boolean isClaimed() {
    return isEnabled;
  }

  @Override
  @Nullable FlowRule getInstalledRule() {
    return installedRule;
  }

  @Override
  void setInstalledRule(@Nullable FlowRule rule) {
    installedRule = rule;
  }

  /** The entry lasts as long as the listing. */
  @Override
  void remove() {}
}
