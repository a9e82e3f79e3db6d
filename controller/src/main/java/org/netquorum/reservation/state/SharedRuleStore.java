package org.netquorum.reservation.state;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.EncodedRecord;
import org.netquorum.model.LabelRule;
import org.netquorum.model.LegRole;
import org.netquorum.model.ReservationRecord.Phase;
import org.netquorum.model.SharedRuleTable;
import org.netquorum.reservation.wire.StoredSharedRules;

/**
 * The shared rules and their reference counts (journal/shared-segments.md).
 *
 * <p>A path refers to the first rule of each of its segments and to its service rule, and a
 * referenced rule refers to its successor. So a change of a path stops at the first rule that
 * another path uses. A second count covers only current paths: a rule without such a reference is
 * booked as retiring. An unreleased leg without a current path keeps referring to the two rules at
 * its egress, so that it can return without a free entry there. A rule is removed by the operation
 * that drops its last reference.
 */
public final class SharedRuleStore implements SharedRuleTable {
  /**
   * A host can send a label stack through a per-hop path. Segment labels lie above the link labels,
   * so that stack matches no shared rule.
   */
  private static final int FIRST_SEGMENT_LABEL = 1 << 19;

  private static final int FIRST_SERVICE_LABEL = 16;

  private final SharedRuleEntries entries;
  private final SharedLabelAllocator segmentLabels;
  private final SharedLabelAllocator serviceLabels;
  private int ruleCount;

  /** The switch and the label of each rule that has lost its last reference. */
  private final IntArrayList unreferencedRules = new IntArrayList();

  SharedRuleStore(int maxLabelCount) {
    entries = new SharedRuleEntries();
    segmentLabels = new SharedLabelAllocator(FIRST_SEGMENT_LABEL, maxLabelCount);
    serviceLabels = new SharedLabelAllocator(FIRST_SERVICE_LABEL, maxLabelCount);
  }

  SharedRuleStore(SharedRuleStore original) {
    entries = original.entries.copy();
    segmentLabels = original.segmentLabels.copy();
    serviceLabels = original.serviceLabels.copy();
    ruleCount = original.ruleCount;
  }

  @Override
  public @Nullable LabelRule findRule(int switchIndex, int label) {
    int entry = entries.findEntry(switchIndex, label);
    return entry == SharedRuleEntries.NO_ENTRY ? null : decodeRule(switchIndex, label, entry);
  }

  @Override
  public void forEachRule(int switchIndex, Consumer<LabelRule> action) {
    for (int label : entries.listLabels(switchIndex)) {
      action.accept(decodeRule(switchIndex, label, entries.findEntry(switchIndex, label)));
    }
  }

  @Override
  public int getRuleCount() {
    return ruleCount;
  }

  /** Returns the label of the rule of a switch that has {@code action}, or -1. */
  public int findLabel(int switchIndex, LabelRule.Action action) {
    return entries.findLabel(switchIndex, ActionCodes.encodeAction(action));
  }

  /** Returns the label for a new rule with {@code action}, or -1 if the labels are exhausted. */
  public int findFreeLabel(int switchIndex, LabelRule.Action action, IntPredicate isChosen) {
    return getAllocator(action instanceof LabelRule.Deliver)
        .findFreeLabel(
            switchIndex,
            label ->
                entries.findEntry(switchIndex, label) != SharedRuleEntries.NO_ENTRY
                    || isChosen.test(label));
  }

  /** Adds a rule of a decision. A path of the same operation must refer to it. */
  void allocateRule(TableBookings tables, int switchIndex, int label, long action, long revision) {
    getAllocator(ActionCodes.isDeliver(action)).takeLabel(switchIndex, label);
    addRule(tables, switchIndex, label, action, revision);
  }

  private void addRule(
      TableBookings tables, int switchIndex, int label, long action, long revision) {
    if (entries.findEntry(switchIndex, label) != SharedRuleEntries.NO_ENTRY) {
      throw new IllegalStateException("switch " + switchIndex + " already has label " + label);
    }
    tables.addSharedRule(switchIndex, 1);
    entries.addEntry(switchIndex, label, action, revision);
    ruleCount++;
  }

  /**
   * Replaces the references of {@code before} by those of {@code after}. The caller then calls
   * {@link #removeUnreferencedRules}.
   */
  void replaceRecord(
      LinkBookings bookings, @Nullable EncodedRecord before, @Nullable EncodedRecord after) {
    // Additions come first, so that a rule of both an old and a new path stays referenced.
    if (after != null) {
      changeKeptRules(bookings, after, 1);
      for (int path = after.getFirstPath();
          path < after.getLength();
          path = after.getNextPath(path)) {
        if (after.hasSegments(path)) {
          int previous = findSamePath(after, path, before);
          int wasCurrent =
              before != null && previous != EncodedRecord.NO_PATH && before.isCurrentPath(previous)
                  ? 1
                  : 0;
          changePath(
              bookings,
              after,
              path,
              previous == EncodedRecord.NO_PATH ? 1 : 0,
              (after.isCurrentPath(path) ? 1 : 0) - wasCurrent);
        }
      }
    }
    if (before != null) {
      changeKeptRules(bookings, before, -1);
      for (int path = before.getFirstPath();
          path < before.getLength();
          path = before.getNextPath(path)) {
        if (before.hasSegments(path)
            && findSamePath(before, path, after) == EncodedRecord.NO_PATH) {
          changePath(bookings, before, path, -1, before.isCurrentPath(path) ? -1 : 0);
        }
      }
    }
  }

  private void changeKeptRules(LinkBookings bookings, EncodedRecord record, int delta) {
    for (int index = 0; index < LegRole.ALL.size(); index++) {
      LegRole role = LegRole.ALL.get(index);
      if (record.sharesEgress(role)
          && !role.isStandby()
          && !record.isLegActive(role)
          && record.getPhase() != Phase.RELEASED) {
        int egress = role.isReverse() ? record.getSource() : record.getDestination();
        int serviceLabel = findLabel(egress, LabelRule.Deliver.of(record.decodeDemand(), role));
        changeChain(bookings, egress, entries.findLabel(egress, ActionCodes.POP), delta, delta);
        changeChain(bookings, egress, serviceLabel, delta, delta);
      }
    }
  }

  private static int findSamePath(EncodedRecord record, int path, @Nullable EncodedRecord other) {
    return other == null ? EncodedRecord.NO_PATH : other.findSamePath(record, path);
  }

  private void changePath(
      LinkBookings bookings, EncodedRecord record, int path, int allDelta, int currentDelta) {
    if (allDelta == 0 && currentDelta == 0) {
      return;
    }
    Inventory inventory = bookings.getInventory();
    int firstSwitch = inventory.getTarget(record.getLink(path, 0));
    changeChain(bookings, firstSwitch, record.getLabel(path, 0), allDelta, currentDelta);
    if (record.getSplitHop(path) != 0) {
      int splitSwitch = inventory.getSource(record.getLink(path, record.getSplitHop(path)));
      changeChain(bookings, splitSwitch, record.getSecondLabel(path), allDelta, currentDelta);
    }
    int egress = inventory.getTarget(record.getLink(path, record.getHopCount(path) - 1));
    changeChain(bookings, egress, record.getServiceLabel(path), allDelta, currentDelta);
  }

  /**
   * Changes the counts of a rule, and those of its successors where a count reaches or leaves 0.
   */
  private void changeChain(
      LinkBookings bookings, int switchIndex, int label, int allDelta, int currentDelta) {
    while (true) {
      int entry = entries.findEntry(switchIndex, label);
      if (entry == SharedRuleEntries.NO_ENTRY) {
        throw new IllegalStateException("switch " + switchIndex + " lacks label " + label);
      }
      allDelta = changeCount(switchIndex, entry, SharedRuleEntries.ALL_REFERENCES, allDelta);
      currentDelta =
          changeCount(switchIndex, entry, SharedRuleEntries.CURRENT_REFERENCES, currentDelta);
      if (currentDelta != 0) {
        bookings.getTables().addRetiringRule(switchIndex, -currentDelta);
      }
      if (allDelta < 0) {
        unreferencedRules.add(switchIndex);
        unreferencedRules.add(label);
      }
      long action = entries.getAction(switchIndex, entry);
      if ((allDelta == 0 && currentDelta == 0) || !ActionCodes.isSwap(action)) {
        return;
      }
      switchIndex = bookings.getInventory().getTarget(ActionCodes.getOutLink(action));
      label = ActionCodes.getNextLabel(action);
    }
  }

  /** Returns 1 if the count leaves 0, -1 if it reaches 0, and otherwise 0. */
  private int changeCount(int switchIndex, int entry, int field, int delta) {
    int count = entries.addReferences(switchIndex, entry, field, delta);
    return Integer.signum(count) - Integer.signum(count - delta);
  }

  /** Removes the rules without references, each before its successor. */
  void removeUnreferencedRules(TableBookings tables, Consumer<LabelRule> listener) {
    for (int index = 0; index < unreferencedRules.size(); index += 2) {
      int switchIndex = unreferencedRules.getInt(index);
      int label = unreferencedRules.getInt(index + 1);
      int entry = entries.findEntry(switchIndex, label);
      LabelRule rule = decodeRule(switchIndex, label, entry);
      entries.removeEntry(switchIndex, entry);
      getAllocator(rule.action() instanceof LabelRule.Deliver).releaseLabel(label);
      tables.addSharedRule(switchIndex, -1);
      ruleCount--;
      listener.accept(rule);
    }
    unreferencedRules.clear();
  }

  void advanceTime(long elapsedMillis) {
    segmentLabels.advanceTime(elapsedMillis);
    serviceLabels.advanceTime(elapsedMillis);
  }

  boolean dependsOnLoggedTime() {
    return segmentLabels.dependsOnLoggedTime() || serviceLabels.dependsOnLoggedTime();
  }

  void skipLostLabels(int stepCount) {
    segmentLabels.skipSteps(stepCount);
    serviceLabels.skipSteps(stepCount);
  }

  /** See {@link BlockPrefetcher}. Replaces each of {@code links} by its target. */
  long prefetchRules(LinkBookings bookings, IntArrayList links, IntArrayList labels) {
    Inventory inventory = bookings.getInventory();
    if (inventory.getDirectedLinkCount() == 0) {
      return 0;
    }
    int[] switches = links.elements();
    for (int index = 0; index < links.size(); index++) {
      // An earlier decision of the block may add the link.
      switches[index] =
          inventory.getTarget(Math.min(switches[index], inventory.getDirectedLinkCount() - 1));
    }
    long sum = 0;
    for (int index = 0; index < links.size(); index++) {
      sum +=
          entries.prefetchTable(switches[index])
              + bookings.getTables().prefetchSwitch(switches[index]);
    }
    for (int index = 0; index < links.size(); index++) {
      sum += entries.prefetchEntry(switches[index], labels.getInt(index));
    }
    return sum;
  }

  /** Returns a supplier of the current state without the counts, for any one thread. */
  Supplier<StoredSharedRules> captureRules(int switchCount) {
    SharedRuleEntries copy = entries.copy();
    StoredSharedRules allocatorState =
        StoredSharedRules.newBuilder()
            .setSegmentLabels(segmentLabels.captureState())
            .setServiceLabels(serviceLabels.captureState())
            .build();
    return () -> {
      StoredSharedRules.Builder stored = allocatorState.toBuilder();
      for (int switchIndex = 0; switchIndex < switchCount; switchIndex++) {
        for (int label : copy.listLabels(switchIndex)) {
          int entry = copy.findEntry(switchIndex, label);
          stored
              .addSwitches(switchIndex)
              .addLabels(label)
              .addActions(copy.getAction(switchIndex, entry))
              .addRevisions(copy.getRevision(switchIndex, entry));
        }
      }
      return stored.build();
    };
  }

  /** Fills this new store. The caller then adds the references of each record. */
  void loadRules(TableBookings tables, StoredSharedRules stored) {
    segmentLabels.loadState(stored.getSegmentLabels());
    serviceLabels.loadState(stored.getServiceLabels());
    skipLostLabels(stored.getPendingStepCount());
    for (int index = 0; index < stored.getLabelsCount(); index++) {
      int label = stored.getLabels(index);
      long action = stored.getActions(index);
      getAllocator(ActionCodes.isDeliver(action)).loadLabel(label);
      addRule(tables, stored.getSwitches(index), label, action, stored.getRevisions(index));
    }
  }

  private SharedLabelAllocator getAllocator(boolean isService) {
    return isService ? serviceLabels : segmentLabels;
  }

  private LabelRule decodeRule(int switchIndex, int label, int entry) {
    return new LabelRule(
        switchIndex,
        LabelRule.ANY_LINK,
        label,
        entries.getRevision(switchIndex, entry),
        ActionCodes.decodeAction(entries.getAction(switchIndex, entry)));
  }
}
