package org.netquorum.reservation.state;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.Demand;
import org.netquorum.model.LabelRule;
import org.netquorum.model.LegRole;
import org.netquorum.model.SegmentStack;
import org.netquorum.model.TableKind;
import org.netquorum.reservation.state.NewPath.Allocation;

/**
 * Expresses the paths of one decision as shared rules. It works back from the end of each segment,
 * and allocates a rule only if its switch has none with the same action. Changes no state.
 */
public final class SegmentLabeler {
  private final ReplicaState state;
  private final Inventory inventory;

  /** The allocations of all paths so far, which later paths of the decision may use. */
  private final List<Allocation> allocations = new ArrayList<>();

  private boolean areLabelsExhausted;

  public SegmentLabeler(ReplicaState state) {
    this.state = state;
    inventory = state.getInventory();
  }

  /**
   * Returns the path, or null if a switch has no free label.
   *
   * @param splitHop as in {@link SegmentStack}
   */
  public @Nullable NewPath labelPath(Demand demand, LegRole role, int[] links, int splitHop) {
    int firstAllocation = allocations.size();
    int[] labels = new int[links.length];
    int egress = inventory.getTarget(links[links.length - 1]);
    int serviceLabel = findOrAllocate(egress, LabelRule.Deliver.of(demand, role));
    labelSegment(links, splitHop, links.length, labels);
    int secondLabel = 0;
    if (splitHop != 0) {
      secondLabel = findOrAllocateSwap(links[splitHop], labels[splitHop]);
      labelSegment(links, 0, splitHop, labels);
    }
    return areLabelsExhausted
        ? null
        : new NewPath(
            role,
            links,
            labels,
            new SegmentStack(splitHop, secondLabel, serviceLabel),
            List.copyOf(allocations.subList(firstAllocation, allocations.size())));
  }

  /** Returns the number of rules that the paths so far allocate. */
  public int getAllocationCount() {
    return allocations.size();
  }

  /**
   * Returns whether each switch has free entries for its allocations.
   *
   * @param ingressRuleSwitches the switches on which the decision also books an ingress rule
   */
  public boolean fitsTables(boolean mayUseHeadroom, int... ingressRuleSwitches) {
    TableBookings tables = state.getBookings().getTables();
    if (!tables.mayHaveLimits()) {
      return true;
    }
    for (Allocation allocation : allocations) {
      int switchIndex = allocation.switchIndex();
      int freeCount = tables.getFreeCount(switchIndex, TableKind.RULES, mayUseHeadroom);
      for (Allocation other : allocations) {
        freeCount -= other.switchIndex() == switchIndex ? 1 : 0;
      }
      for (int ingress : ingressRuleSwitches) {
        freeCount -= ingress == switchIndex ? 1 : 0;
      }
      if (freeCount < 0) {
        return false;
      }
    }
    return true;
  }

  /** Sets {@code labels} from {@code firstHop} up to but excluding {@code endHop}. */
  private void labelSegment(int[] links, int firstHop, int endHop, int[] labels) {
    labels[endHop - 1] =
        findOrAllocate(inventory.getTarget(links[endHop - 1]), new LabelRule.Pop());
    for (int hop = endHop - 1; hop > firstHop; hop--) {
      labels[hop - 1] = findOrAllocateSwap(links[hop], labels[hop]);
    }
  }

  private int findOrAllocateSwap(int outLink, int nextLabel) {
    return findOrAllocate(inventory.getSource(outLink), new LabelRule.Swap(outLink, nextLabel));
  }

  private int findOrAllocate(int switchIndex, LabelRule.Action action) {
    if (areLabelsExhausted) {
      return LabelAllocator.NO_LABEL;
    }
    int label = state.getSharedRules().findLabel(switchIndex, action);
    if (label != LabelAllocator.NO_LABEL) {
      return label;
    }
    for (Allocation allocation : allocations) {
      if (allocation.switchIndex() == switchIndex && allocation.action().equals(action)) {
        return allocation.label();
      }
    }
    label = state.getSharedRules().findFreeLabel(switchIndex, action, this::isAllocated);
    areLabelsExhausted = label == LabelAllocator.NO_LABEL;
    allocations.add(new Allocation(switchIndex, label, action));
    return label;
  }

  private boolean isAllocated(int label) {
    for (Allocation allocation : allocations) {
      if (allocation.label() == label) {
        return true;
      }
    }
    return false;
  }
}
