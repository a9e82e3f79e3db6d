package org.netquorum.checker;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.Reason;
import org.netquorum.api.ReservationState;
import org.netquorum.history.History;
import org.netquorum.history.NetworkIndex;
import org.netquorum.history.wire.Call;
import org.netquorum.history.wire.Entry;
import org.netquorum.history.wire.PacketTrace;
import org.netquorum.history.wire.ReservationValue;

/**
 * Traced packets never loop or vanish on healthy links, valid rules are never rewritten, and no
 * reply says INSTALLED before the flow cache forwards by the ingress rule.
 */
final class ForwardingCheck {
  /** The time that a restarted switch is allowed for reconnection and reconciliation. */
  private static final long RECONCILIATION_MICROS = 10_000_000;

  private final History history;
  private final Outages outages;
  private final Finding loops = new Finding("F1 no loop", "packet traces");
  private final Finding blackHoles =
      new Finding("F1 no black hole", "traces of installed reservations");
  private final Finding confirmations =
      new Finding("F1 no early confirmation", "ingress rules of installed reservations");
  private final Finding stability =
      new Finding("F3 no valid rule removed", "rules of unchanged reservations");

  /** Rules of 0.1.0 select no queue, and the upgrade rewrites each of them once. */
  private final long upgradeMicros;

  private final Map<RuleKey, Long> conversionMicros = new HashMap<>();

  /** The lowest number among the priorities of the run; no such reservation is preempted. */
  private final int highestPriority;

  private record RuleKey(String id, long revision, boolean isReverse, int hop) {}

  private ForwardingCheck(History history, Outages outages) {
    upgradeMicros = findUpgradeMicros(history);
    highestPriority =
        history.getEntries(Entry.EventCase.CALL).stream()
            .map(Entry::getCall)
            .filter(call -> call.hasReply() || call.getKind() == Call.Kind.RESERVE)
            .mapToInt(call -> call.hasReply() ? call.getReply().getPriority() : call.getPriority())
            .min()
            .orElse(0);
    this.history = history;
    this.outages = outages;
  }

  static List<Finding> check(History history, Outages outages) {
    ForwardingCheck check = new ForwardingCheck(history, outages);
    history.getEntries(Entry.EventCase.PACKET_TRACE).forEach(check::checkTrace);
    return List.of(check.loops, check.blackHoles, check.confirmations, check.stability);
  }

  /** Returns when the first rule with a queue was written, if the history has a rule of 0.1.0. */
  private static long findUpgradeMicros(History history) {
    boolean hasOldRule = false;
    long firstMicros = Long.MAX_VALUE;
    for (Entry entry : history.getEntries(Entry.EventCase.PACKET_TRACE)) {
      PacketTrace trace = entry.getPacketTrace();
      // The last hop need not use a link.
      for (int hop = 0; hop < trace.getRuleWrittenUsCount() - 1; hop++) {
        if (!hasQueue(trace, hop)) {
          hasOldRule = true;
        } else {
          firstMicros = Math.min(firstMicros, trace.getRuleWrittenUs(hop));
        }
      }
    }
    return hasOldRule ? firstMicros : Long.MIN_VALUE;
  }

  /** The histories of earlier releases record no queues. */
  private static boolean hasQueue(PacketTrace trace, int hop) {
    return hop < trace.getQueueIdsCount() && trace.getQueueIds(hop) != 0;
  }

  /** Returns whether the rule at {@code hop} was written by its one conversion. */
  private boolean isConversion(PacketTrace trace, int hop, Entry installed) {
    long writtenMicros = trace.getRuleWrittenUs(hop);
    return installed.getStartUs() < upgradeMicros
        && hasQueue(trace, hop)
        && writtenMicros
            == conversionMicros.computeIfAbsent(
                new RuleKey(trace.getId(), Replies.getRevision(installed), trace.getReverse(), hop),
                _ -> writtenMicros);
  }

  private void checkTrace(Entry entry) {
    PacketTrace trace = entry.getPacketTrace();
    loops.addEvidence(1);
    if (trace.getOutcome() == PacketTrace.Outcome.LOOP) {
      loops.addViolation("%s loops", formatTrace(entry));
      return;
    }
    List<Entry> calls = history.getCalls(trace.getId());
    Entry installed = findInstallation(calls, entry);
    if (installed == null || trace.getOrigin() != PacketTrace.Origin.INGRESS) {
      return;
    }
    boolean unchanged =
        Replies.filterReplies(calls).stream()
            .anyMatch(reply ->
                reply.getStartUs() > entry.getEndUs()
                    && Replies.getRevision(reply) == Replies.getRevision(installed));
    // Without a failure, a release or a preemption, no gap exists even across revisions.
    if (unchanged
        || (entry.getEndUs() < outages.getFirstFailureMicros()
            && installed.getCall().getReply().getPriority() <= highestPriority
            && !mayBeReleased(calls, installed, entry))) {
      checkDelivery(entry, installed);
    }
    if (unchanged) {
      checkRuleTimes(entry, installed);
      checkCacheTime(entry, installed);
    }
  }

  /**
   * Returns the first INSTALLED reply of the newest revision seen as installed before the trace.
   */
  private static @Nullable Entry findInstallation(List<Entry> calls, Entry trace) {
    return calls.stream()
        .filter(call -> call.getEndUs() < trace.getStartUs())
        .filter(call -> call.getCall().getReply().getState() == ReservationState.INSTALLED)
        .min(
            Comparator.comparingLong(Replies::getRevision)
                .reversed()
                .thenComparingLong(Entry::getEndUs))
        .orElse(null);
  }

  private static boolean mayBeReleased(List<Entry> calls, Entry installed, Entry trace) {
    return calls.stream()
        .filter(call -> call.getCall().getKind() == Call.Kind.RELEASE)
        .filter(call -> call.getStartUs() <= trace.getEndUs())
        .anyMatch(call ->
            call.getEndUs() >= installed.getStartUs()
                || call.getCall().getReason() == Reason.OUTCOME_UNKNOWN);
  }

  private void checkDelivery(Entry entry, Entry installed) {
    PacketTrace trace = entry.getPacketTrace();
    ReservationValue value =
        NetworkIndex.selectDirection(installed.getCall().getReply(), trace.getReverse());
    int lastSwitch =
        trace.getSwitchesCount() == 0 ? value.getSource() : trace.getSwitchesList().getLast();
    blackHoles.addEvidence(1);
    if (trace.getOutcome() == PacketTrace.Outcome.DELIVERED
        && (lastSwitch != value.getDestination()
            || !trace.getOutPortsList().getLast().equals(value.getHopsList().getLast()))) {
      blackHoles.addViolation("%s leaves at the wrong switch or port", formatTrace(entry));
    } else if (trace.getOutcome() == PacketTrace.Outcome.GATED && !hasLastLinkChanged(trace)) {
      blackHoles.addViolation("%s is gated on a link that never failed", formatTrace(entry));
    } else if (trace.getOutcome() == PacketTrace.Outcome.NO_RULE
        && !outages.mayHaveRestarted(
            lastSwitch, entry.getStartUs() - RECONCILIATION_MICROS, entry.getEndUs())) {
      blackHoles.addViolation("%s matches no rule at its last switch", formatTrace(entry));
    }
  }

  private boolean hasLastLinkChanged(PacketTrace trace) {
    int sender = trace.getSwitchesCount() - 2;
    return sender >= 0
        && outages.hasChanges(
            history.getNetwork().findDirection(trace.getSwitches(sender), trace.getOutPorts(sender))
                / 2);
  }

  /** {@link #checkRuleTimes} judges an ingress rule that was written after the reply. */
  private void checkCacheTime(Entry entry, Entry installed) {
    PacketTrace trace = entry.getPacketTrace();
    if (trace.getIngressCachedUs() == 0
        || trace.getRuleWrittenUs(0) > installed.getEndUs()
        || outages.mayHaveRestarted(
            trace.getSwitches(0),
            installed.getStartUs() - RECONCILIATION_MICROS,
            entry.getEndUs())) {
      return;
    }
    confirmations.addEvidence(1);
    if (trace.getIngressCachedUs() > installed.getEndUs()) {
      confirmations.addViolation(
          "%s: the flow cache took the ingress rule %d us after revision %d was reported as installed",
          formatTrace(entry),
          trace.getIngressCachedUs() - installed.getEndUs(),
          Replies.getRevision(installed));
    }
  }

  /** A rule written after its revision was installed had been removed or was overwritten. */
  private void checkRuleTimes(Entry entry, Entry installed) {
    PacketTrace trace = entry.getPacketTrace();
    // A switchover and its return rewrite the ingress rule within one revision.
    int firstHop =
        trace.getRuleWrittenUsCount() > 0
                && outages.mayHaveSwitchedOver(
                    installed.getCall().getReply(), trace.getRuleWrittenUs(0))
            ? 1
            : 0;
    for (int hop = firstHop; hop < trace.getRuleWrittenUsCount(); hop++) {
      int switchIndex = trace.getSwitches(hop);
      if (outages.mayHaveRestarted(
          switchIndex, installed.getStartUs() - RECONCILIATION_MICROS, entry.getEndUs())) {
        continue;
      }
      stability.addEvidence(1);
      if (trace.getRuleWrittenUs(hop) > installed.getEndUs()
          && !isConversion(trace, hop, installed)) {
        stability.addViolation(
            "%s: the rule at %s was written %d us after revision %d was reported as installed",
            formatTrace(entry),
            history.getNetwork().getSwitchId(switchIndex),
            trace.getRuleWrittenUs(hop) - installed.getEndUs(),
            Replies.getRevision(installed));
      }
    }
  }

  private String formatTrace(Entry entry) {
    PacketTrace trace = entry.getPacketTrace();
    return "%s%s at %d ms via %s"
        .formatted(
            trace.getId(),
            trace.getReverse() ? " (reverse)" : "",
            (entry.getStartUs() - history.getStartMicros()) / 1000,
            trace.getSwitchesList().stream().map(history.getNetwork()::getSwitchId).toList());
  }
}
