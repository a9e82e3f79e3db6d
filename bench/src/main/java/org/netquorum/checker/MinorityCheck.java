package org.netquorum.checker;

import java.util.List;
import java.util.Set;
import org.netquorum.api.Reason;
import org.netquorum.history.History;
import org.netquorum.history.wire.Call;
import org.netquorum.history.wire.Entry;

/** P5: a controller that is cut off from a majority neither acknowledges nor decides a write. */
final class MinorityCheck {
  /** These refusals depend on the replicated state, which a minority cannot know. */
  private static final Set<Reason> DEFINITE_REFUSALS =
      Set.of(Reason.NOT_FOUND, Reason.ALREADY_EXISTS, Reason.NO_PATH, Reason.NO_CAPACITY);

  private MinorityCheck() {}

  static List<Finding> check(History history, Isolations isolations) {
    Finding finding =
        new Finding("P5 minority refuses writes", "writes answered by a minority side");
    for (Entry entry : history.getEntries(Entry.EventCase.CALL)) {
      Call call = entry.getCall();
      if (History.isWrite(call)
          && isolations.findStartMicros(call.getController(), entry).isPresent()) {
        finding.addEvidence(1);
        if (History.isSuccess(call)
            ? !returnsEarlierRevision(history, entry)
            : DEFINITE_REFUSALS.contains(call.getReason())) {
          finding.addViolation(
              "%s answered %s %s with %s while cut off from a majority",
              call.getController(),
              call.getKind(),
              call.getId(),
              History.isSuccess(call) ? "OK" : call.getReason());
        }
      }
    }
    return List.of(finding);
  }

  /** A repeated request that changes nothing is a read, which a read lease may serve. */
  private static boolean returnsEarlierRevision(History history, Entry entry) {
    return entry.getCall().hasReply()
        && Replies.filterReplies(history.getCalls(entry.getCall().getId())).stream()
            .anyMatch(other ->
                other.getEndUs() < entry.getStartUs()
                    && Replies.getRevision(other) == Replies.getRevision(entry));
  }
}
