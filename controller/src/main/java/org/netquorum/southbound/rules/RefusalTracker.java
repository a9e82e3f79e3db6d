package org.netquorum.southbound.rules;

import static org.netquorum.model.SwitchCondition.REFUSED_METER;
import static org.netquorum.model.SwitchCondition.REFUSED_REQUEST;
import static org.netquorum.model.SwitchCondition.REFUSED_RULE;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.SwitchCondition;
import org.netquorum.southbound.openflow.ControllerMessage.AddMeter;
import org.netquorum.southbound.openflow.ControllerMessage.AddRule;
import org.netquorum.southbound.openflow.ControllerMessage.Command;
import org.netquorum.southbound.openflow.ControllerMessage.DeleteRule;
import org.netquorum.southbound.openflow.ControllerMessage.ModifyMeter;
import org.netquorum.southbound.openflow.FlowRule;
import org.netquorum.southbound.openflow.Pipeline;
import org.netquorum.southbound.openflow.SwitchMessage.ErrorReply;
import org.netquorum.southbound.rules.TableEntry.Stage;
import org.netquorum.southbound.session.OwnedSwitch;

/**
 * Retries the commands that a switch refused, and reports them as conditions.
 *
 * <p>Retries take only the capacity that other commands leave, urgent ones first.
 *
 * <p>Paths avoid a switch that refuses rules, so soon no command tests it any more. The condition
 * therefore ends only when the switch has accepted a probe rule or meter.
 */
final class RefusalTracker {
  private static final long MIN_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long MAX_RETRY_NANOS = TimeUnit.SECONDS.toNanos(3);

  // No path uses a label below 16.
  private static final int PROBE_IN_LABEL = 15;
  private static final int PROBE_OUT_LABEL = 14;
  private static final long PROBE_RATE_KBPS = 1000;

  private final OwnedSwitch owned;
  private final RuleTable table;
  private final Runnable rereadTables;
  private final List<Probe> probes = List.of(new Probe(REFUSED_RULE), new Probe(REFUSED_METER));

  /** The entries that were refused and have not been idle since. */
  private final Map<TableEntry, SwitchCondition> refused = new LinkedHashMap<>();

  /** The refused entries whose retry is due. */
  private final ArrayDeque<TableEntry> retries = new ArrayDeque<>();

  /** The refused entries that were urgent at their last refusal or retry period. */
  private final SequencedSet<TableEntry> urgentEntries = new LinkedHashSet<>();

  private long retryDelayNanos = MIN_RETRY_NANOS;
  private long retryNanos;
  private boolean metersDiffer;

  RefusalTracker(OwnedSwitch owned, Runnable rereadTables) {
    this.owned = owned;
    this.rereadTables = rereadTables;
    table = owned.getRules();
  }

  void addRefusal(TableEntry entry, Command command, ErrorReply error, long nowNanos) {
    SwitchCondition condition =
        switch (command) {
          case AddRule add when Pipeline.isMplsDropRule(add.rule()) -> REFUSED_REQUEST;
          // The port or match of one reservation must not close the switch to all others.
          case AddRule _ when !error.isInvalidValue() || entry instanceof Probe -> REFUSED_RULE;
          case AddMeter _, ModifyMeter _ -> REFUSED_METER;
          default -> REFUSED_REQUEST;
        };
    String subject =
        switch (command) {
          case AddRule _ -> "a rule";
          case AddMeter _, ModifyMeter _ -> "a meter";
          default -> "a deletion";
        };
    owned.raiseCondition(condition, "refused " + subject + " with " + error);
    retryNanos = refused.isEmpty() ? nowNanos + retryDelayNanos : retryNanos;
    refused.put(entry, condition);
    if (entry.isUrgent()) {
      urgentEntries.add(entry);
    }
    // A full meter table refuses the probe indefinitely, and a listing would find no difference.
    metersDiffer |= error.isMeterMismatch() && !(entry instanceof Probe && error.isInvalidMeter());
  }

  void tick(long nowNanos) {
    // This runs for every owned switch, so a healthy one must not load its probes from memory.
    if (!refused.isEmpty()
        || owned.hasCondition(REFUSED_REQUEST)
        || owned.hasCondition(REFUSED_RULE)
        || owned.hasCondition(REFUSED_METER)) {
      updateConditions();
    }
    if (refused.isEmpty()) {
      retryDelayNanos = MIN_RETRY_NANOS;
      metersDiffer = false;
      urgentEntries.clear();
    } else if (nowNanos - retryNanos >= 0) {
      retryEntries(nowNanos);
    }
  }

  private void updateConditions() {
    refused.keySet().removeIf(entry -> entry.stage == Stage.IDLE);
    clearUnlessRefused(REFUSED_REQUEST);
    for (Probe probe : probes) {
      if (owned.hasCondition(probe.condition) && !refused.containsValue(probe.condition)) {
        probe.start();
      }
    }
  }

  private void retryEntries(long nowNanos) {
    retryDelayNanos = Math.min(2 * retryDelayNanos, MAX_RETRY_NANOS);
    retryNanos = nowNanos + retryDelayNanos;
    if (metersDiffer && retryDelayNanos >= MAX_RETRY_NANOS / 2) {
      rereadTables.run();
    }
    for (TableEntry entry : refused.keySet()) {
      if (entry.stage == Stage.REFUSED) {
        entry.stage = Stage.RETRYING;
        if (entry.isUrgent()) {
          urgentEntries.add(entry);
          retries.addFirst(entry);
        } else {
          retries.addLast(entry);
        }
      }
    }
  }

  boolean hasRetries() {
    return !retries.isEmpty();
  }

  /** Returns the next entry to retry, or null. */
  @Nullable TableEntry pollRetry() {
    TableEntry entry = retries.poll();
    while (entry != null && entry.stage != Stage.RETRYING) {
      entry = retries.poll();
    }
    return entry;
  }

  /** Gives the table entry that a deletion has freed to an urgent rule. */
  void onRuleDeleted() {
    while (!urgentEntries.isEmpty()) {
      TableEntry entry = urgentEntries.removeFirst();
      if (entry.stage == Stage.REFUSED || entry.stage == Stage.RETRYING) {
        table.enqueue(entry);
        return;
      }
    }
  }

  private void clearUnlessRefused(SwitchCondition condition) {
    if (owned.hasCondition(condition) && !refused.containsValue(condition)) {
      owned.clearCondition(condition);
    }
  }

  /** Adds a rule or meter that no packet uses, and deletes it again. */
  private final class Probe extends TableEntry {
    final SwitchCondition condition;
    private @Nullable Command nextCommand;

    Probe(SwitchCondition condition) {
      this.condition = condition;
    }

    void start() {
      if (nextCommand == null) {
        nextCommand = condition == REFUSED_RULE ? createRuleCommand() : createMeterCommand();
        table.enqueue(this);
      }
    }

    private Command createRuleCommand() {
      Inventory inventory = table.getContext().inventory().get();
      int[] links = inventory.getOutgoingLinks(owned.getIndex());
      int port = links.length == 0 ? FlowRule.LOCAL_PORT : inventory.getSourcePort(links[0]);
      return new AddRule(
          table.getPipeline().createHopRule(port, PROBE_IN_LABEL, 0, PROBE_OUT_LABEL, port));
    }

    private Command createMeterCommand() {
      long burstKilobits = table.getContext().meterBurst().computeKilobits(PROBE_RATE_KBPS);
      return new AddMeter(table.getMeters().allocate(), PROBE_RATE_KBPS, burstKilobits);
    }

    @Override
    @Nullable Command getNextCommand() {
      return nextCommand;
    }

    /** A lower meter id may have become free since the last attempt. */
    @Override
    boolean onRefused() {
      if (nextCommand instanceof AddMeter add) {
        table.getMeters().free(add.meterId());
        nextCommand = createMeterCommand();
      }
      return false;
    }

    @Override
    void onSucceeded(Command command) {
      nextCommand = command instanceof AddRule add ? new DeleteRule(add.rule().getKey()) : null;
      if (command instanceof AddMeter add) {
        table.getMeters().setRate(add.meterId(), add.rateKbps());
        table.releaseMeter(add.meterId());
      }
      refused.remove(this);
      if (nextCommand == null) {
        clearUnlessRefused(condition);
      }
    }
  }
}
