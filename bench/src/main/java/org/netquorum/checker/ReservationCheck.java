package org.netquorum.checker;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import org.netquorum.api.Reason;
import org.netquorum.checker.LinearizabilitySearch.Verdict;
import org.netquorum.history.History;
import org.netquorum.history.wire.Call;
import org.netquorum.history.wire.Entry;
import org.netquorum.history.wire.ReservationValue;

/** P1, P2 and P6: the calls on each id are linearizable, and the final listing reflects them. */
final class ReservationCheck {
  private static final int MAX_PRINTED_CALL_COUNT = 30;

  private final History history;
  private final Finding durability =
      new Finding("P1 durability", "ids compared with the final listing");
  private final Finding linearizability = new Finding("P2 linearizable reservations", "calls");
  private final Finding revisions = new Finding("P2 revision order", "replies");

  private ReservationCheck(History history) {
    this.history = history;
  }

  static List<Finding> check(History history) {
    ReservationCheck check = new ReservationCheck(history);
    // Of the listings of several bench processes, the last one follows the most calls.
    Entry footer = history.getEntries(Entry.EventCase.FOOTER).getLast();
    for (List<Entry> calls : history.getCallsById()) {
      if (history.coversId(getId(calls))) {
        check.checkValues(calls, footer);
      }
      check.checkRevisions(calls);
    }
    return List.of(check.durability, check.linearizability, check.revisions);
  }

  private void checkValues(List<Entry> calls, Entry footer) {
    List<Entry> duringRun =
        calls.stream().filter(entry -> entry.getCall().getKind() != Call.Kind.FINAL).toList();
    linearizability.addEvidence(
        duringRun.stream().filter(entry -> entry.getCall().getKind() != Call.Kind.INITIAL).count());
    List<Entry> withListing = new ArrayList<>(calls);
    if (footer.getFooter().getListed()) {
      durability.addEvidence(1);
      if (calls.stream().noneMatch(entry -> History.isListedBy(entry, footer))) {
        Call.Builder absent =
            Call.newBuilder().setKind(Call.Kind.FINAL).setReason(Reason.NOT_FOUND);
        withListing.add(footer.toBuilder().setCall(absent).build());
        withListing.sort(Comparator.comparingLong(Entry::getStartUs));
      }
    }
    Verdict verdict = LinearizabilitySearch.search(withListing);
    if (verdict != Verdict.LINEARIZABLE) {
      Finding finding =
          LinearizabilitySearch.search(duringRun) == Verdict.LINEARIZABLE
              ? durability
              : linearizability;
      finding.addViolation("%s: %s%s", getId(calls), verdict, formatCalls(withListing));
    }
  }

  private void checkRevisions(List<Entry> calls) {
    List<Entry> replies = Replies.filterReplies(calls);
    revisions.addEvidence(replies.size());
    if (replies.size() < 2) {
      return;
    }
    VersionOrder.findRegressions(
        replies,
        Replies::getVersion,
        (earlier, later) ->
            revisions.addViolation(
                "%s: (revision, state) went backwards%s",
                getId(calls), formatCalls(List.of(earlier, later))));
    for (List<Entry> group : Replies.groupByRevision(replies)) {
      ReservationValue expected = group.getFirst().getCall().getReply();
      for (Entry entry : group) {
        ReservationValue actual = entry.getCall().getReply();
        if (actual.getBandwidthMbps() != expected.getBandwidthMbps()
            || !actual.getHopsList().equals(expected.getHopsList())
            || !actual.getStandbyHopsList().equals(expected.getStandbyHopsList())) {
          revisions.addViolation(
              "%s: one revision has two paths or bandwidths%s",
              getId(calls), formatCalls(List.of(group.getFirst(), entry)));
        }
      }
    }
  }

  private static String getId(List<Entry> calls) {
    return calls.getFirst().getCall().getId();
  }

  private String formatCalls(List<Entry> calls) {
    return calls.stream()
        .limit(MAX_PRINTED_CALL_COUNT)
        .map(this::formatCall)
        .collect(Collectors.joining());
  }

  private String formatCall(Entry entry) {
    Call call = entry.getCall();
    ReservationValue reply = call.getReply();
    return String.format(
        Locale.ROOT,
        "%n      %.3f..%.3f ms %s %s%s -> %s",
        (entry.getStartUs() - history.getStartMicros()) / 1e3,
        (entry.getEndUs() - history.getStartMicros()) / 1e3,
        call.getController(),
        call.getKind(),
        call.getBandwidthMbps() == 0 ? "" : " " + call.getBandwidthMbps() + " Mbit/s",
        call.hasReply()
            ? reply.getState()
                + " "
                + reply.getBandwidthMbps()
                + " Mbit/s, revision "
                + reply.getRevision()
            : History.isSuccess(call) ? "OK" : call.getReason());
  }
}
