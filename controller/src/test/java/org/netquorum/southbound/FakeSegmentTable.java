package org.netquorum.southbound;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.LabelRule;
import org.netquorum.model.PathVersion;
import org.netquorum.model.SegmentStack;
import org.netquorum.model.SharedRuleTable;

/**
 * Allocates the shared rules of a {@link DataPlaneFixture}. It takes the lowest free label of each
 * switch, so all switches have the same labels, and each is reused right after its quarantine.
 */
final class FakeSegmentTable {
  private static final long QUARANTINE_NANOS = 3_000_000_000L;
  private static final int FIRST_SERVICE_LABEL = 16;
  private static final int FIRST_SEGMENT_LABEL = 1 << 19;

  private record SwitchLabel(int switchIndex, int label) {}

  private record SwitchAction(int switchIndex, LabelRule.Action action) {}

  /** The shared rules of one replica. */
  static final class Rules implements SharedRuleTable {
    private final Map<SwitchLabel, LabelRule> rulesByLabel = new HashMap<>();

    void addRule(LabelRule rule) {
      rulesByLabel.put(new SwitchLabel(rule.switchIndex(), rule.label()), rule);
    }

    void removeRule(LabelRule rule) {
      rulesByLabel.remove(new SwitchLabel(rule.switchIndex(), rule.label()));
    }

    @Override
    public LabelRule findRule(int switchIndex, int label) {
      return rulesByLabel.get(new SwitchLabel(switchIndex, label));
    }

    @Override
    public void forEachRule(int switchIndex, Consumer<LabelRule> action) {
      rulesByLabel.values().stream()
          .filter(rule -> rule.switchIndex() == switchIndex)
          .forEach(action);
    }

    @Override
    public int getRuleCount() {
      return rulesByLabel.size();
    }
  }

  /** A path, and those of its rules that are not committed. */
  record LabelledPath(PathVersion path, List<LabelRule> newRules) {}

  final Rules committed = new Rules();
  int reusedLabelCount;

  private final Inventory inventory;
  private final LongSupplier nanoClock;
  private final Map<SwitchAction, LabelRule> rulesByAction = new HashMap<>();
  private final Map<LabelRule, Integer> referenceCounts = new HashMap<>();
  private final Map<SwitchLabel, Long> removalNanos = new HashMap<>();

  /** The allocations of the appended decisions. A commit keeps their labels. */
  private final Map<SwitchAction, LabelRule> plannedRules = new HashMap<>();

  FakeSegmentTable(Inventory inventory, LongSupplier nanoClock) {
    this.inventory = inventory;
    this.nanoClock = nanoClock;
  }

  LabelledPath labelPath(
      long revision, int[] links, int splitHop, LabelRule.Deliver service, long bookedMbps) {
    List<LabelRule> newRules = new ArrayList<>();
    int[] labels = new int[links.length];
    int serviceLabel = 0;
    int secondLabel = 0;
    for (int hop = links.length - 1; hop >= 0; hop--) {
      int switchIndex = inventory.getTarget(links[hop]);
      LabelRule.Action action = new LabelRule.Pop();
      if (hop + 1 == links.length) {
        serviceLabel = findLabel(switchIndex, service, revision, newRules);
      } else if (hop + 1 == splitHop) {
        LabelRule.Swap swap = new LabelRule.Swap(links[hop + 1], labels[hop + 1]);
        secondLabel = findLabel(switchIndex, swap, revision, newRules);
      } else {
        action = new LabelRule.Swap(links[hop + 1], labels[hop + 1]);
      }
      labels[hop] = findLabel(switchIndex, action, revision, newRules);
    }
    SegmentStack segments = new SegmentStack(splitHop, secondLabel, serviceLabel);
    return new LabelledPath(
        new PathVersion(revision, links, labels, bookedMbps, segments), newRules);
  }

  private int findLabel(
      int switchIndex, LabelRule.Action action, long revision, List<LabelRule> newRules) {
    SwitchAction key = new SwitchAction(switchIndex, action);
    if (rulesByAction.containsKey(key)) {
      return rulesByAction.get(key).label();
    }
    if (!plannedRules.containsKey(key)) {
      int label = findFreeLabel(switchIndex, action);
      plannedRules.put(
          key, new LabelRule(switchIndex, LabelRule.ANY_LINK, label, revision, action));
    }
    newRules.add(plannedRules.get(key));
    return newRules.getLast().label();
  }

  private int findFreeLabel(int switchIndex, LabelRule.Action action) {
    int label = action instanceof LabelRule.Deliver ? FIRST_SERVICE_LABEL : FIRST_SEGMENT_LABEL;
    while (!isFree(switchIndex, label)) {
      label++;
    }
    return label;
  }

  private boolean isFree(int switchIndex, int label) {
    Long nanos = removalNanos.get(new SwitchLabel(switchIndex, label));
    return committed.findRule(switchIndex, label) == null
        && (nanos == null || nanoClock.getAsLong() - nanos >= QUARANTINE_NANOS)
        && plannedRules.values().stream()
            .noneMatch(rule -> rule.switchIndex() == switchIndex && rule.label() == label);
  }

  /** The appended decisions are committed or truncated. */
  void clearPlannedRules() {
    plannedRules.clear();
  }

  void commitRule(LabelRule rule) {
    SwitchAction key = new SwitchAction(rule.switchIndex(), rule.action());
    plannedRules.remove(key);
    rulesByAction.put(key, rule);
    committed.addRule(rule);
    reusedLabelCount +=
        removalNanos.containsKey(new SwitchLabel(rule.switchIndex(), rule.label())) ? 1 : 0;
  }

  /** Replaces the references of one record, and returns the rules that lose their last one. */
  List<LabelRule> replacePaths(List<PathVersion> before, List<PathVersion> after) {
    listRules(after).forEach(rule -> referenceCounts.merge(rule, 1, Integer::sum));
    List<LabelRule> removed = new ArrayList<>();
    for (LabelRule rule : listRules(before)) {
      if (referenceCounts.merge(rule, -1, Integer::sum) == 0) {
        referenceCounts.remove(rule);
        rulesByAction.remove(new SwitchAction(rule.switchIndex(), rule.action()));
        committed.removeRule(rule);
        removalNanos.put(new SwitchLabel(rule.switchIndex(), rule.label()), nanoClock.getAsLong());
        removed.add(rule);
      }
    }
    return removed;
  }

  private List<LabelRule> listRules(List<PathVersion> paths) {
    return paths.stream()
        .filter(path -> path.segments() != null)
        .flatMap(path -> path.listRules(inventory, committed, null).stream())
        .toList();
  }
}
