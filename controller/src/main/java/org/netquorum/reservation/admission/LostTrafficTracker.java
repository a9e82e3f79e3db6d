package org.netquorum.reservation.admission;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.DemandOptions.Payload;
import org.netquorum.model.Gate;
import org.netquorum.model.LabelRule;
import org.netquorum.model.LostTrafficPolicy;
import org.netquorum.model.PortGates;
import org.netquorum.model.SwitchStateTable;
import org.netquorum.reservation.state.LinkBookings;
import org.netquorum.reservation.state.PathRequirement;
import org.netquorum.reservation.state.ReplicaState;
import org.netquorum.reservation.state.SharedRuleStore;

/**
 * Bounds the {@link LostTraffic} after a break in the history (journal/lost-traffic.md). A switch
 * that has not been listed since then forwards with unknown rules and meters. Its packets reach the
 * listed switches over <em>entry links</em>, at most at their capacity or limit, and can then
 * follow only the rules that are older than the break, since all others have new labels.
 */
final class LostTrafficTracker {
  /** Beyond these limits, the traffic of all entry links is assumed on each link with rules. */
  private static final int MAX_TRACED_LINK_COUNT = 64;

  private static final int MAX_TRACED_RULE_COUNT = 1 << 19;

  private final ReplicaState state;
  private final SwitchStateTable switchStates;
  private final LostTrafficResources resources;

  // The inputs from which entryLinks was computed.
  private long viewChangeCount = -1;
  private long inventoryRevision = -1;
  private int listedSwitchCount = -1;
  private PortGates gates = PortGates.NONE;

  private IntList entryLinks = IntList.of();
  private long[] entryCapacitiesMbps = {};
  private long totalCapacityMbps;

  /** Empty if {@link #entryLinks} exceeds a limit of the trace. */
  private List<EntryLink> tracedLinks = List.of();

  /**
   * The policy from which {@link #excessMbpsByResource} was computed, or null if that is outdated.
   */
  private @Nullable LostTrafficPolicy boundPolicy;

  private Int2LongMap excessMbpsByResource = new Int2LongOpenHashMap();

  LostTrafficTracker(ReplicaState state, SwitchStateTable switchStates) {
    this.state = state;
    this.switchStates = switchStates;
    resources = new LostTrafficResources(state);
  }

  LostTrafficResources getResources() {
    return resources;
  }

  /** Returns whether {@code path} needs bandwidth on an egress port that lost traffic may use. */
  boolean blocksEgressPort(LostTraffic traffic, PathRequirement path) {
    for (var added : resources.computeAddedMbps(new int[0], path).entrySet()) {
      int port = added.getKey();
      long lostMbps =
          tracedLinks.isEmpty()
              ? (resources.getBookedMbps(port) > 0 ? totalCapacityMbps : 0)
              : traffic.maxMbps().applyAsLong(port);
      // A port that is full by its bookings has a refusal of its own.
      long spareMbps = resources.getFreeMbps(port) - added.getValue();
      if (spareMbps >= 0 && spareMbps < lostMbps) {
        return true;
      }
    }
    return false;
  }

  /** Returns null if there is none. */
  @Nullable LostTraffic findLostTraffic() {
    if (state.getRecoverySwitchCount() == 0) {
      return null;
    }
    updateEntryLinks();
    if (entryLinks.isEmpty()) {
      return null;
    }
    LinkBookings bookings = state.getBookings();
    LostTrafficPolicy policy = state.getLostTrafficPolicy();
    if (tracedLinks.isEmpty()) {
      long totalMbps = totalCapacityMbps;
      return new LostTraffic(bookings, link -> bookings.getBookedMbps(link) > 0 ? totalMbps : 0);
    }
    if (!policy.equals(boundPolicy)) {
      boundPolicy = policy;
      excessMbpsByResource = computeExcess(policy);
    }
    Int2LongMap excess = excessMbpsByResource;
    long freedMbps = computeFreedMbps();
    return new LostTraffic(
        bookings, link -> excess.containsKey(link) ? excess.get(link) + freedMbps : 0);
  }

  /** Returns the entry links with their current bookings, or none if they are not traced. */
  List<EntryLink> listTracedLinks() {
    updateEntryLinks();
    List<EntryLink> links =
        tracedLinks.stream()
            .map(entry ->
                entry.bookedMbps == state.getBookings().getBookedMbps(entry.link)
                    ? entry
                    : new EntryLink(
                        state, resources, entry.link, entry.capacityMbps, entry.segmentResources))
            .toList();
    if (!links.equals(tracedLinks)) {
      tracedLinks = links;
      boundPolicy = null;
    }
    return links;
  }

  /** The paths that have left the entry links since their trace no longer cover any traffic. */
  private long computeFreedMbps() {
    long freedMbps = 0;
    for (EntryLink entry : tracedLinks) {
      freedMbps += Math.max(0, entry.bookedMbps - state.getBookings().getBookedMbps(entry.link));
    }
    return freedMbps;
  }

  private Int2LongMap computeExcess(LostTrafficPolicy policy) {
    Int2LongMap mbpsByLink = new Int2LongOpenHashMap();
    for (EntryLink entry : tracedLinks) {
      long boundMbps = policy.getLimit(entry.link).boundMbps();
      entry
          .collectResources()
          .forEach(link ->
              mbpsByLink.mergeLong(link, entry.computeExcessMbps(link, boundMbps), Long::sum));
    }
    return mbpsByLink;
  }

  private void updateEntryLinks() {
    long changeCount = switchStates.getChangeCount();
    int listedCount = state.countListedSwitches();
    Inventory inventory = state.getInventory();
    boolean hasNewState =
        inventoryRevision != inventory.getRevision() || listedSwitchCount != listedCount;
    if (hasNewState || viewChangeCount != changeCount || !gates.equals(state.getGates())) {
      gates = state.getGates();
      inventoryRevision = inventory.getRevision();
      viewChangeCount = changeCount;
      listedSwitchCount = listedCount;
      IntList links = findEntryLinks();
      long[] capacitiesMbps = links.intStream().mapToLong(this::computeCapacityMbps).toArray();
      if (hasNewState
          || !links.equals(entryLinks)
          || !Arrays.equals(capacitiesMbps, entryCapacitiesMbps)) {
        entryCapacitiesMbps = capacitiesMbps;
        entryLinks = links;
        totalCapacityMbps = Arrays.stream(capacitiesMbps).sum();
        tracedLinks = traceEntryLinks();
        boundPolicy = null;
      }
    }
  }

  /** The lost history may have raised the declared capacity, up to the speed of the port. */
  private long computeCapacityMbps(int entryLink) {
    Inventory inventory = state.getInventory();
    return Math.max(
        inventory.getCapacityMbps(entryLink),
        switchStates.getPortSpeedMbps(
            inventory.getTarget(entryLink), inventory.getTargetPort(entryLink)));
  }

  private IntList findEntryLinks() {
    Inventory inventory = state.getInventory();
    IntList links = new IntArrayList();
    for (int source = 0; source < state.getRecoverySwitchCount(); source++) {
      if (!state.awaitsLostLabels(source)) {
        continue;
      }
      for (int link : inventory.getOutgoingLinks(source)) {
        // A gate of this link opens only once its source is listed.
        if (!switchStates.hasLostCarrier(inventory, link)
            && gates.getGate(link).state() != Gate.State.CLOSED
            && !state.awaitsLostLabels(inventory.getTarget(link))) {
          links.add(link);
        }
      }
    }
    return links;
  }

  private List<EntryLink> traceEntryLinks() {
    if (entryLinks.size() > MAX_TRACED_LINK_COUNT) {
      return List.of();
    }
    List<EntryLink> traced = new ArrayList<>();
    int remainingRuleCount = MAX_TRACED_RULE_COUNT;
    for (int entryLink : entryLinks) {
      var trace = new Trace(remainingRuleCount);
      trace.followEntryLink(entryLink);
      remainingRuleCount = trace.remainingRuleCount;
      if (remainingRuleCount <= 0) {
        return List.of();
      }
      traced.add(
          new EntryLink(
              state, resources, entryLink, computeCapacityMbps(entryLink), trace.reached));
    }
    return traced;
  }

  /** Finds the resources that the label stacks of one entry link can reach. */
  private final class Trace {
    final IntSet reached = new IntOpenHashSet();
    int remainingRuleCount;

    /** Each holds a switch index and a label. */
    private final LongSet visitedRules = new LongOpenHashSet();

    private final IntSet visitedSwitches = new IntOpenHashSet();
    private final IntSet segmentEnds = new IntOpenHashSet();

    Trace(int maxRuleCount) {
      remainingRuleCount = maxRuleCount;
    }

    /** A path has at most two segments, and any rule of a switch can start one. */
    void followEntryLink(int entryLink) {
      followAllRules(state.getInventory().getTarget(entryLink));
      for (int splitSwitch : segmentEnds.toIntArray()) {
        followAllRules(splitSwitch);
      }
      segmentEnds.addAll(visitedSwitches);
      segmentEnds.forEach(this::addEgressPorts);
    }

    private void addEgressPorts(int switchIndex) {
      SharedRuleStore rules = state.getSharedRules();
      for (int port :
          state.getInventory().getSwitchAttributes(switchIndex).accessCapacitiesMbps().keySet()) {
        for (Payload payload : List.of(Payload.IPV4, Payload.ETHERNET)) {
          int label = rules.findLabel(switchIndex, new LabelRule.Deliver(port, payload));
          LabelRule rule = label < 0 ? null : rules.findRule(switchIndex, label);
          if (rule != null && rule.revision() < state.getRecoverySequence()) {
            resources.findEgressPort(switchIndex, port).ifPresent(reached::add);
          }
        }
      }
    }

    private void followAllRules(int switchIndex) {
      if (remainingRuleCount-- > 0 && visitedSwitches.add(switchIndex)) {
        state.getSharedRules().forEachRule(switchIndex, this::followSegment);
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
          reached.add(outLink);
          rule =
              state.getSharedRules().findRule(state.getInventory().getTarget(outLink), nextLabel);
        }
      }
    }
  }
}
