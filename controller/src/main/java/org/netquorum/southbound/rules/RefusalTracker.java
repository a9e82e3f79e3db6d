package org.netquorum.southbound.rules;

import static org.netquorum.model.SwitchCondition.REFUSED_ETHERNET;
import static org.netquorum.model.SwitchCondition.REFUSED_METER;
import static org.netquorum.model.SwitchCondition.REFUSED_REQUEST;
import static org.netquorum.model.SwitchCondition.REFUSED_RULE;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.netquorum.model.SwitchCondition;
import org.netquorum.southbound.openflow.ControllerMessage.AddMeter;
import org.netquorum.southbound.openflow.ControllerMessage.AddRule;
import org.netquorum.southbound.openflow.ControllerMessage.Command;
import org.netquorum.southbound.openflow.ControllerMessage.ModifyMeter;
import org.netquorum.southbound.openflow.SwitchMessage.ErrorReply;
import org.netquorum.southbound.rules.TableEntry.Stage;

/** Reports the commands that a switch refused as conditions, and schedules their retries. */
final class RefusalTracker {
  private static final long MIN_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long MAX_RETRY_NANOS = TimeUnit.SECONDS.toNanos(3);

  private record Refusal(TableEntry entry, SwitchCondition condition, EntryPriority priority) {}

  private final OwnedSwitchState owned;
  private final Runnable rereadTables;

  /** The last refusal of each entry that has not converged since. */
  private final Map<TableEntry, Refusal> refusals = new LinkedHashMap<>();

  private final EntryQueue retries = new EntryQueue();
  private long retryDelayNanos = MIN_RETRY_NANOS;
  private long retryNanos;
  private boolean metersDiffer;

  RefusalTracker(OwnedSwitchState owned, Runnable rereadTables) {
    this.owned = owned;
    this.rereadTables = rereadTables;
  }

  void addRefusal(TableEntry entry, Command command, ErrorReply error, long nowNanos) {
    SwitchCondition condition =
        switch (command) {
          // The payload, port or match of one reservation must not close the switch to all others.
          case AddRule add when add.rule().isEthernetEnd() && error.isUnsupportedAction() ->
              REFUSED_ETHERNET;
          case AddRule _ when !error.isInvalidValue() -> REFUSED_RULE;
          case AddMeter _, ModifyMeter _ -> REFUSED_METER;
          default -> REFUSED_REQUEST;
        };
    String subject =
        switch (command) {
          case AddRule _ -> condition == REFUSED_ETHERNET ? "an Ethernet service" : "a rule";
          case AddMeter _, ModifyMeter _ -> "a meter";
          default -> "a deletion";
        };
    recordRefusal(entry, condition, "refused " + subject + " with " + error, nowNanos);
    metersDiffer |= error.isMeterMismatch();
  }

  /** Treats the missing static rule of {@code entry} as refused by a full table, unsent. */
  void addPresumedRefusal(RuleEntry entry) {
    entry.wasTableFull = true;
    entry.attemptedSteps = (byte) TableChange.Step.RULE.getBit();
    if (!refusals.containsKey(entry)) {
      recordRefusal(
          entry,
          REFUSED_RULE,
          "has no table entries for some of its static rules",
          owned.getRules().getContext().scheduler().getNanos());
    }
    entry.onPresumedRefusal();
  }

  private void recordRefusal(
      TableEntry entry, SwitchCondition condition, String detail, long nowNanos) {
    owned.raiseCondition(condition, detail);
    if (refusals.isEmpty()) {
      retryNanos = nowNanos + retryDelayNanos;
    }
    refusals.put(entry, new Refusal(entry, condition, entry.getPriority()));
  }

  /** {@code entry} has no change to send, and has converged unless one was refused. */
  void removeIfConverged(TableEntry entry) {
    if (!refusals.isEmpty() && entry.attemptedSteps == 0) {
      refusals.remove(entry);
    }
  }

  boolean hasRefusal(SwitchCondition condition) {
    return refusals.values().stream().anyMatch(refusal -> refusal.condition() == condition);
  }

  /** Returns whether a retry will show when the switch ends {@code condition}. */
  boolean hasRetriedRefusal(SwitchCondition condition) {
    return refusals.values().stream()
        .anyMatch(refusal -> refusal.condition() == condition && !refusal.entry().isWithheld());
  }

  /** Returns up to {@code count} idle entries with that condition, the highest priorities first. */
  List<TableEntry> selectRefused(SwitchCondition condition, int count) {
    return refusals.isEmpty()
        ? List.of()
        : refusals.values().stream()
            .filter(
                refusal -> refusal.condition() == condition && refusal.entry().stage == Stage.IDLE)
            .filter(refusal -> !refusal.entry().isWithheld())
            .sorted(Comparator.comparing(Refusal::priority))
            .limit(count)
            .map(Refusal::entry)
            .toList();
  }

  void tick(long nowNanos) {
    clearIfEnded(REFUSED_REQUEST);
    clearIfEnded(REFUSED_ETHERNET);
    if (refusals.isEmpty()) {
      retryDelayNanos = MIN_RETRY_NANOS;
      metersDiffer = false;
    } else if (nowNanos - retryNanos >= 0) {
      retryDelayNanos = Math.min(2 * retryDelayNanos, MAX_RETRY_NANOS);
      retryNanos = nowNanos + retryDelayNanos;
      if (metersDiffer && retryDelayNanos >= MAX_RETRY_NANOS / 2) {
        rereadTables.run();
      }
      refusals.keySet().forEach(entry -> addRetry(entry, entry.getPriority()));
    }
  }

  private void clearIfEnded(SwitchCondition condition) {
    if (owned.hasCondition(condition) && !hasRefusal(condition)) {
      owned.clearCondition(condition);
    }
  }

  void addRetry(TableEntry entry, EntryPriority priority) {
    if (!entry.awaitsRetry) {
      entry.awaitsRetry = true;
      retries.add(entry, priority);
    }
  }

  boolean hasRetries() {
    return !retries.isEmpty();
  }

  EntryPriority getRetryPriority() {
    return retries.getFirstPriority();
  }

  /** Returns the next idle entry of {@code priority} to retry, or null. */
  @Nullable TableEntry pollRetry(EntryPriority priority) {
    TableEntry entry;
    while ((entry = retries.poll(priority)) != null) {
      entry.awaitsRetry = false;
      if (entry.stage == Stage.IDLE && !entry.isWithheld()) {
        entry.attemptedSteps = 0;
        break;
      }
    }
    return entry;
  }
}
