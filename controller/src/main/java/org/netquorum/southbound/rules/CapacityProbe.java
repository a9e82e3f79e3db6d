package org.netquorum.southbound.rules;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.TableKind;
import org.netquorum.southbound.openflow.FlowKey;
import org.netquorum.southbound.openflow.FlowMatch;
import org.netquorum.southbound.openflow.FlowRule;
import org.netquorum.southbound.openflow.MatchField;
import org.netquorum.southbound.openflow.Pipeline;
import org.netquorum.southbound.openflow.TransitRules;
import org.netquorum.southbound.rules.DesiredState.MeterRate;

/**
 * Tests whether a switch accepts further rules or meters. It adds some that no packet uses, behind
 * all other commands, and deletes them at the first refusal or once it needs no further one.
 */
final class CapacityProbe {
  // No path uses a label below 16.
  private static final int IN_LABEL = 15;
  private static final int OUT_LABEL = 14;

  /** No packet has this metadata. A private table also sees the labels of customers' frames. */
  private static final FlowMatch UNUSED_MATCH =
      FlowMatch.ANY.withField(MatchField.ofMetadata(0x4e51L << 48, -1));

  private static final DesiredState METER_STATE =
      new DesiredState(null, new MeterRate(true, 1000), null);

  /** A limit that is further away is probed once the table has filled. */
  static final int MAX_ENTRY_COUNT = 16_384;

  private final RuleTable table;
  private final Reconciler reconciler;
  private final TableKind kind;
  private final int flowTable;
  private final FlowRule hopRule;
  private final LongSupplier missingCount;
  private final IntConsumer listener;
  private final List<ProbeEntry> entries = new ArrayList<>();
  private int acceptedCount;
  private int lastPriority;

  private final class ProbeEntry extends FixedEntry {
    ProbeEntry(RuleTable table, FlowRule rule) {
      super(table, rule.getKey());
    }

    @Override
    EntryPriority getPriority() {
      return EntryPriority.PROBE;
    }

    @Override
    Deletion getDeletion() {
      return !isClaimed() && hasInstalledRule() ? Deletion.AT_ONCE : Deletion.NONE;
    }

    @Override
    void onSucceeded(TableChange change) {
      super.onSucceeded(change);
      if (isClaimed() && ++acceptedCount == entries.size()) {
        // Deletions may have preceded the probe, which then has not reached the limit.
        long count = missingCount.getAsLong();
        if (count > 0 && count <= MAX_ENTRY_COUNT - acceptedCount) {
          addEntries((int) count);
        } else {
          finish();
        }
      }
    }

    @Override
    void onRefused(TableChange change, boolean isFinal) {
      super.onRefused(change, isFinal);
      if (isClaimed()) {
        finish();
      }
    }
  }

  /**
   * Starts the test, whose rules go to {@code flowTable}. {@code missingCount} supplies the further
   * entries that exceed the tested limit, and {@code listener} gets the number of entries that the
   * switch accepted.
   */
  CapacityProbe(
      OwnedSwitchState owned,
      Reconciler reconciler,
      TableKind kind,
      int flowTable,
      LongSupplier missingCount,
      IntConsumer listener) {
    this.reconciler = reconciler;
    this.kind = kind;
    this.flowTable = flowTable;
    this.missingCount = missingCount;
    this.listener = listener;
    table = owned.getRules();
    Inventory inventory = table.getContext().inventory().get();
    int[] links = inventory.getOutgoingLinks(owned.getIndex());
    int port = links.length == 0 ? FlowRule.LOCAL_PORT : inventory.getSourcePort(links[0]);
    hopRule = TransitRules.createHopRule(table.getPipeline(), port, IN_LABEL, 0, OUT_LABEL, port);
    addEntries((int) Math.max(1, missingCount.getAsLong()));
  }

  private void addEntries(int count) {
    int totalCount = entries.size() + count;
    while (entries.size() < totalCount) {
      lastPriority++;
      FlowRule rule =
          flowTable == 0
              ? hopRule.withPriority(lastPriority)
              : Pipeline.createOwnRule(
                  new FlowKey(flowTable, lastPriority, UNUSED_MATCH), 0, List.of());
      ProbeEntry entry = new ProbeEntry(table, rule);
      // An earlier probe may still hold the key.
      if (kind == TableKind.METERS || table.tryAddFixedEntry(rule.getKey(), entry)) {
        entry.setDesiredState(kind == TableKind.METERS ? METER_STATE : DesiredState.of(rule));
        entries.add(entry);
        reconciler.getRefusals().addRetry(entry, EntryPriority.PROBE);
      }
    }
  }

  boolean hasInstalledRules() {
    return entries.stream().anyMatch(ProbeEntry::hasInstalledRule);
  }

  /** Frees the entries, and reports the result so far. */
  void finish() {
    for (ProbeEntry entry : entries) {
      entry.setDesiredState(DesiredState.EMPTY);
      entry.attemptedSteps = 0;
      reconciler.evaluate(entry);
    }
    listener.accept(acceptedCount);
  }
}
