package org.netquorum.reservation.admission;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Objects;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.EncodedRecord;
import org.netquorum.model.LabelRule;
import org.netquorum.model.SwitchStateTable;
import org.netquorum.reservation.state.LinkBookings;
import org.netquorum.reservation.state.ReplicaState;

/**
 * Bounds the {@link LostTraffic} after a break in the history (journal/lost-traffic.md). A switch
 * that has not been listed since then forwards with unknown rules and meters. Its packets reach the
 * listed switches over <em>entry links</em>, at most at their capacity, and can then follow only
 * the rules that are older than the break, since all others are deleted or have new labels.
 */
final class LostTrafficTracker {
  /** Beyond these limits, the traffic of all entry links is assumed on each booked link. */
  private static final int MAX_TRACED_LINK_COUNT = 64;

  private static final int MAX_TRACED_RULE_COUNT = 1 << 19;

  private final ReplicaState state;
  private final SwitchStateTable switchStates;

  // The inputs from which entryLinks was computed.
  private long viewChangeCount = -1;
  private long inventoryRevision = -1;
  private int listedSwitchCount = -1;

  private IntList entryLinks = IntList.of();
  private IntToLongFunction maxMbps = _ -> 0;

  LostTrafficTracker(ReplicaState state, SwitchStateTable switchStates) {
    this.state = state;
    this.switchStates = switchStates;
  }

  /** Returns null if there is none. */
  @Nullable LostTraffic findLostTraffic() {
    if (state.getRecoverySwitchCount() == 0) {
      return null;
    }
    long changeCount = switchStates.getChangeCount();
    int listedCount = state.countListedSwitches();
    boolean hasNewInventory = inventoryRevision != state.getInventory().getRevision();
    if (hasNewInventory || viewChangeCount != changeCount || listedSwitchCount != listedCount) {
      inventoryRevision = state.getInventory().getRevision();
      viewChangeCount = changeCount;
      listedSwitchCount = listedCount;
      IntList links = findEntryLinks();
      if (hasNewInventory || !links.equals(entryLinks)) {
        entryLinks = links;
        maxMbps = computeBounds();
      }
    }
    return entryLinks.isEmpty() ? null : new LostTraffic(state.getBookings(), maxMbps);
  }

  private IntList findEntryLinks() {
    Inventory inventory = state.getInventory();
    IntList links = new IntArrayList();
    for (int source = 0; source < state.getRecoverySwitchCount(); source++) {
      if (!state.awaitsLostLabels(source)) {
        continue;
      }
      for (int link : inventory.getOutgoingLinks(source)) {
        if (!state.awaitsLostLabels(inventory.getTarget(link))
            && !switchStates.hasLostCarrier(inventory, link)) {
          links.add(link);
        }
      }
    }
    return links;
  }

  private IntToLongFunction computeBounds() {
    Inventory inventory = state.getInventory();
    Int2LongMap mbpsByLink = new Int2LongOpenHashMap();
    int remainingRuleCount = entryLinks.size() > MAX_TRACED_LINK_COUNT ? 0 : MAX_TRACED_RULE_COUNT;
    for (int index = 0; index < entryLinks.size() && remainingRuleCount > 0; index++) {
      int entryLink = entryLinks.getInt(index);
      var trace = new Trace(remainingRuleCount);
      trace.followEntryLink(entryLink);
      trace.links.forEach(
          link -> mbpsByLink.mergeLong(link, inventory.getCapacityMbps(entryLink), Long::sum));
      remainingRuleCount = trace.remainingRuleCount;
    }
    if (remainingRuleCount > 0) {
      return mbpsByLink::get;
    }
    LinkBookings bookings = state.getBookings();
    long totalMbps = entryLinks.intStream().mapToLong(inventory::getCapacityMbps).sum();
    return link -> bookings.getBookedMbps(link) > 0 ? totalMbps : 0;
  }

  /** Finds the links that the packets of one entry link can reach. */
  private final class Trace {
    final IntSet links = new IntOpenHashSet();
    int remainingRuleCount;

    /** Each holds a switch index and a label. */
    private final LongSet visitedRules = new LongOpenHashSet();

    private final IntSet segmentEnds = new IntOpenHashSet();

    Trace(int maxRuleCount) {
      remainingRuleCount = maxRuleCount;
    }

    /** A path has at most two segments, and any rule of a switch can start one. */
    void followEntryLink(int entryLink) {
      int target = state.getInventory().getTarget(entryLink);
      state.getSharedRules().forEachRule(target, this::followSegment);
      for (int splitSwitch : segmentEnds.toIntArray()) {
        if (remainingRuleCount > 0) {
          state.getSharedRules().forEachRule(splitSwitch, this::followSegment);
        }
      }
      if (state.hasPerHopPaths()) {
        state.getIndex().forEachOnLink(entryLink, slot -> addPerHopPaths(slot, entryLink));
      }
    }

    private void followSegment(LabelRule firstRule) {
      LabelRule rule = firstRule;
      while (rule != null
          && remainingRuleCount-- > 0
          && rule.revision() < state.getRecoverySequence()
          && visitedRules.add(((long) rule.switchIndex() << Integer.SIZE) | rule.label())) {
        if (rule.action() instanceof LabelRule.Pop) {
          segmentEnds.add(rule.switchIndex());
        } else if (rule.action() instanceof LabelRule.Swap(int outLink, int nextLabel)) {
          links.add(outLink);
          rule =
              state.getSharedRules().findRule(state.getInventory().getTarget(outLink), nextLabel);
        }
      }
    }

    /** A per-hop rule matches its link, so it takes only the packets of its own path. */
    private void addPerHopPaths(int slot, int entryLink) {
      EncodedRecord record = Objects.requireNonNull(state.viewRecord(slot));
      for (int path = record.getFirstPath();
          path < record.getLength();
          path = record.getNextPath(path)) {
        if (!record.hasSegments(path)
            && record.crossesLink(path, entryLink)
            && state.awaitsLostLabels(record.getIngress(record.getPathRole(path)))) {
          links.addAll(IntList.of(record.decodePath(path).links()));
        }
      }
    }
  }
}
