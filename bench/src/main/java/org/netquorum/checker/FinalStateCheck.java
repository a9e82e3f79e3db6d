package org.netquorum.checker;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multiset;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.netquorum.history.History;
import org.netquorum.history.NetworkIndex;
import org.netquorum.history.wire.Entry;
import org.netquorum.history.wire.LinkRead;
import org.netquorum.history.wire.PacketTrace;
import org.netquorum.history.wire.PacketTrace.Origin;
import org.netquorum.history.wire.ReservationValue;
import org.netquorum.history.wire.SwitchAudit;
import org.netquorum.history.wire.SwitchAudit.EgressRule;

/**
 * After the run, rules, meters and bookings equal the committed paths.
 *
 * <p>In each direction, a reservation's packet follows its path, and the rules of a standby path
 * deliver one too. If a switch holds no more rules than those packets use, none is an orphan. A
 * switch that is still down cannot retire its paths, so orphan rules, gates and retiring bandwidth
 * are checked only if every switch is up.
 */
final class FinalStateCheck {
  /** The time after a repair that a gate is allowed to stay closed. */
  private static final long GATE_OPENING_MICROS = 2_000_000;

  private record TracedPath(String id, boolean isReverse, Origin origin) {
    static TracedPath of(PacketTrace trace) {
      return new TracedPath(trace.getId(), trace.getReverse(), trace.getOrigin());
    }
  }

  private static final int FIRST_SEGMENT_LABEL = 1 << 19;

  private final History history;
  private final NetworkIndex network;
  private final Outages outages;
  private final Finding paths = new Finding("final rules equal paths", "reservations traced");
  private final Finding orphans = new Finding("final no orphan rule", "switches");
  private final Finding bookings = new Finding("final no leaked bandwidth", "link directions");
  private final Map<String, ReservationValue> reservations = new HashMap<>();
  private final LongOpenHashSet tracedSharedRules = new LongOpenHashSet();

  private FinalStateCheck(History history, Outages outages) {
    this.outages = outages;
    this.history = history;
    network = history.getNetwork();
  }

  static List<Finding> check(History history, Outages outages) {
    FinalStateCheck check = new FinalStateCheck(history, outages);
    for (Entry footer : history.getEntries(Entry.EventCase.FOOTER)) {
      if (footer.getFooter().getSettled()) {
        check.checkAudit(footer);
      } else if (footer.getFooter().getAudited()) {
        check.paths.addViolation(
            "reservations were still pending or changing at the end of the run");
      }
    }
    return List.of(check.paths, check.orphans, check.bookings);
  }

  private void checkAudit(Entry footer) {
    reservations.clear();
    tracedSharedRules.clear();
    for (Entry entry : history.getEntries(Entry.EventCase.CALL)) {
      if (History.isListedBy(entry, footer)) {
        reservations.put(entry.getCall().getId(), entry.getCall().getReply());
      }
    }
    List<SwitchAudit> audits =
        history.getEntries(Entry.EventCase.SWITCH_AUDIT).stream()
            .map(Entry::getSwitchAudit)
            .toList();
    Set<Integer> downSwitches =
        audits.stream()
            .filter(SwitchAudit::getDown)
            .map(SwitchAudit::getSwitch)
            .collect(Collectors.toSet());
    checkPaths(downSwitches);
    checkPathPairs(downSwitches);
    checkBookings(downSwitches.isEmpty());
    if (downSwitches.isEmpty()) {
      checkTableSizes(audits);
      audits.forEach(audit -> checkGates(audit, footer.getStartUs()));
    }
  }

  private void checkPaths(Set<Integer> downSwitches) {
    for (Entry entry : history.getEntries(Entry.EventCase.PACKET_TRACE)) {
      PacketTrace trace = entry.getPacketTrace();
      ReservationValue value = reservations.get(trace.getId());
      if (!trace.getFinal() || value == null || trace.getOrigin() != Origin.INGRESS) {
        continue;
      }
      value = NetworkIndex.selectDirection(value, trace.getReverse());
      if (downSwitches.contains(value.getSource())) {
        continue;
      }
      paths.addEvidence(1);
      // The ingress stays on the standby path while the other one is damped.
      if (!followsPath(trace, value)
          && !(outages.mayHaveSwitchedOver(value, entry.getEndUs())
              && followsPath(trace, NetworkIndex.selectStandby(value)))) {
        paths.addViolation(
            "%s is %s on %s, but its packet has outcome %s via %s",
            trace.getId(),
            value.getState(),
            Arrays.stream(network.getDirections(value)).mapToObj(network::formatDirection).toList(),
            trace.getOutcome(),
            trace.getSwitchesList().stream().map(network::getSwitchId).toList());
      }
    }
  }

  private void checkPathPairs(Set<Integer> downSwitches) {
    Map<TracedPath, PacketTrace> traces = new HashMap<>();
    for (Entry entry : history.getEntries(Entry.EventCase.PACKET_TRACE)) {
      if (entry.getPacketTrace().getOrigin() != Origin.INGRESS) {
        traces.put(TracedPath.of(entry.getPacketTrace()), entry.getPacketTrace());
      }
    }
    reservations.forEach((id, twoWay) ->
        listTracedPaths(id, twoWay)
            .forEach((path, value) -> {
              if (path.origin() == Origin.INGRESS || downSwitches.contains(value.getSource())) {
                return;
              }
              PacketTrace trace = traces.get(path);
              if (trace == null || !followsPath(trace, value)) {
                paths.addViolation(
                    "the rules of %s deliver no packet along its %s path %s",
                    id,
                    path.origin(),
                    Arrays.stream(network.getDirections(value))
                        .mapToObj(network::formatDirection)
                        .toList());
              }
            }));
  }

  /** Returns each path of a reservation as a one-way value, by the traces that show its rules. */
  private static Map<TracedPath, ReservationValue> listTracedPaths(
      String id, ReservationValue twoWay) {
    Map<TracedPath, ReservationValue> values = new LinkedHashMap<>();
    for (boolean isReverse : twoWay.getBidirectional() ? List.of(false, true) : List.of(false)) {
      ReservationValue value = NetworkIndex.selectDirection(twoWay, isReverse);
      if (value.getStandbyHopsCount() == 0) {
        values.put(new TracedPath(id, isReverse, Origin.INGRESS), value);
      } else {
        values.put(new TracedPath(id, isReverse, Origin.PRIMARY), value);
        values.put(
            new TracedPath(id, isReverse, Origin.STANDBY), NetworkIndex.selectStandby(value));
      }
    }
    return values;
  }

  private static boolean followsPath(PacketTrace trace, ReservationValue value) {
    int firstHop = trace.getOrigin() == Origin.INGRESS ? 0 : 1;
    int hopCount = value.getHopsCount() / 3;
    if (hopCount == 0) {
      return trace.getOutcome() == PacketTrace.Outcome.NO_RULE && trace.getSwitchesCount() <= 1;
    }
    return trace.getOutcome() == PacketTrace.Outcome.DELIVERED
        && trace.getSwitchesCount() == hopCount - firstHop
        && IntStream.range(firstHop, hopCount)
            .allMatch(hop ->
                trace.getSwitches(hop - firstHop) == value.getHops(3 * hop)
                    && trace.getOutPorts(hop - firstHop) == value.getHops(3 * hop + 2));
  }

  private void checkBookings(boolean allSwitchesUp) {
    long[] expectedMbps = new long[network.getDirectionCount()];
    for (ReservationValue value : reservations.values()) {
      for (int direction : network.getBookedDirections(value)) {
        expectedMbps[direction] += value.getBandwidthMbps();
      }
    }
    for (Entry entry : history.getEntries(Entry.EventCase.LINK_READ)) {
      if (!entry.getLinkRead().getFinal()) {
        continue;
      }
      for (LinkRead.Booking booking : entry.getLinkRead().getBookingsList()) {
        bookings.addEvidence(1);
        long expected = expectedMbps[booking.getDirection()];
        if (booking.getReservedMbps() != expected
            || (allSwitchesUp && booking.getRetiringMbps() != 0)) {
          bookings.addViolation(
              "%s: reserved_mbps %d and retiring_mbps %d, but its reservations sum to %d",
              network.formatDirection(booking.getDirection()),
              booking.getReservedMbps(),
              booking.getRetiringMbps(),
              expected);
        }
      }
    }
  }

  /** A gate that stays closed on a working link takes that link out of service. */
  private void checkGates(SwitchAudit audit, long auditMicros) {
    for (int port : audit.getGatedPortsList()) {
      int direction = network.findDirection(audit.getSwitch(), port);
      if (direction != NetworkIndex.UNKNOWN
          && outages.findPortVersion(
                  direction, /* up= */ false, 0, auditMicros - GATE_OPENING_MICROS, auditMicros)
              == Outages.NO_VERSION) {
        orphans.addViolation(
            "%s is gated although its link is up", network.formatDirection(direction));
      }
    }
  }

  /** Adds each shared rule of the final traces once, and returns the paths that use them. */
  private Set<TracedPath> countSharedRules(int[] ruleCounts) {
    Set<TracedPath> segmentPaths = new HashSet<>();
    for (Entry entry : history.getEntries(Entry.EventCase.PACKET_TRACE)) {
      PacketTrace trace = entry.getPacketTrace();
      if (!trace.getFinal() || trace.getSharedRulesCount() == 0) {
        continue;
      }
      segmentPaths.add(TracedPath.of(trace));
      for (int offset = 0; offset < trace.getSharedRulesCount(); offset += 2) {
        int switchIndex = trace.getSharedRules(offset);
        if (tracedSharedRules.add(createRuleKey(switchIndex, trace.getSharedRules(offset + 1)))) {
          ruleCounts[switchIndex]++;
        }
      }
    }
    return segmentPaths;
  }

  private void checkTableSizes(List<SwitchAudit> audits) {
    int[] ruleCounts = new int[network.getSwitchCount()];
    int[] meterCounts = new int[network.getSwitchCount()];
    Set<TracedPath> segmentPaths = countSharedRules(ruleCounts);
    ListMultimap<Integer, Integer> downPortsBySwitch = ArrayListMultimap.create();
    reservations.forEach((id, twoWay) -> {
      listTracedPaths(id, twoWay)
          .forEach((path, value) -> {
            if (path.origin() != Origin.STANDBY) {
              ruleCounts[value.getSource()]++; // The ingress rule, or the drop rule if it is DOWN.
              meterCounts[value.getSource()] += value.getHopsCount() > 0 ? 1 : 0;
            }
            if (value.getHopsCount() == 0) {
              downPortsBySwitch.put(value.getDestination(), value.getServicePort());
            }
            if (!segmentPaths.contains(path)) {
              Arrays.stream(network.getDirections(value))
                  .forEach(direction -> ruleCounts[network.getTarget(direction)]++);
            }
          });
    });
    for (SwitchAudit audit : audits) {
      int index = audit.getSwitch();
      orphans.addEvidence(1);
      ruleCounts[index] += countKeptRules(audit, downPortsBySwitch.get(index));
      if (audit.getRuleCount() != ruleCounts[index]
          || audit.getMeterCount() != meterCounts[index]) {
        orphans.addViolation(
            "%s has %d rules and %d meters, expected %d and %d",
            network.getSwitchId(index),
            audit.getRuleCount(),
            audit.getMeterCount(),
            ruleCounts[index],
            meterCounts[index]);
      }
    }
  }

  private static long createRuleKey(int switchIndex, int label) {
    return (long) switchIndex << 32 | label;
  }

  /**
   * Counts the rules that no trace shows and that {@code DOWN} reservations keep: the end of their
   * segments, and the service rules of {@code downPorts}. Equal rules are one rule.
   */
  private int countKeptRules(SwitchAudit audit, List<Integer> downPorts) {
    Multiset<Integer> unmatchedPorts = HashMultiset.create(downPorts);
    int keptCount = 0;
    for (EgressRule rule : audit.getEgressRulesList()) {
      if (!tracedSharedRules.contains(createRuleKey(audit.getSwitch(), rule.getLabel()))
          && !downPorts.isEmpty()
          && audit.getEgressRulesList().stream().noneMatch(other -> isDuplicate(rule, other))
          && (isSegmentEnd(rule) || unmatchedPorts.remove(rule.getOutPort()))) {
        keptCount++;
      }
    }
    return keptCount;
  }

  private static boolean isSegmentEnd(EgressRule rule) {
    return rule.getLabel() >= FIRST_SEGMENT_LABEL;
  }

  /** The audit does not show the port of an Ethernet service rule. */
  private static boolean isDuplicate(EgressRule rule, EgressRule other) {
    return rule.getLabel() != other.getLabel()
        && (isSegmentEnd(rule)
            ? isSegmentEnd(other)
            : rule.getOutPort() != 0 && rule.getOutPort() == other.getOutPort());
  }
}
