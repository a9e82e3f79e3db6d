package org.netquorum.checker;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.netquorum.api.Reason;
import org.netquorum.history.History;
import org.netquorum.history.Partitions;
import org.netquorum.history.wire.Call;
import org.netquorum.history.wire.ControllerFault;
import org.netquorum.history.wire.Entry;

/** P5: a controller that is cut off from a majority neither acknowledges nor decides a write. */
final class MinorityCheck {
  /** These refusals depend on the replicated state, which a minority cannot know. */
  private static final Set<Reason> DEFINITE_REFUSALS =
      Set.of(Reason.NOT_FOUND, Reason.ALREADY_EXISTS, Reason.NO_PATH, Reason.NO_CAPACITY);

  private MinorityCheck() {}

  static List<Finding> check(History history) {
    Finding finding =
        new Finding("P5 minority refuses writes", "writes answered by a minority side");
    Partitions partitions = new Partitions(history.getControllers());
    List<Entry> faults = history.getEntries(Entry.EventCase.CONTROLLER_FAULT);
    // The time since which each controller has been cut off from a majority.
    Map<String, Long> isolationMicros = new HashMap<>();
    for (Entry entry : faults) {
      ControllerFault fault = entry.getControllerFault();
      partitions.applyFault(fault.getFault(), fault.getControllersList());
      List<String> minority = partitions.getMinority();
      Map<String, Long> rejoined = new HashMap<>(isolationMicros);
      minority.forEach(rejoined::remove);
      checkWrites(history, rejoined, entry.getStartUs(), finding);
      isolationMicros.keySet().retainAll(minority);
      minority.forEach(id -> isolationMicros.putIfAbsent(id, entry.getEndUs()));
    }
    checkWrites(history, isolationMicros, Long.MAX_VALUE, finding);
    return List.of(finding);
  }

  private static void checkWrites(
      History history, Map<String, Long> isolationMicros, long untilMicros, Finding finding) {
    if (isolationMicros.isEmpty()) {
      return;
    }
    for (Entry entry : history.getEntries(Entry.EventCase.CALL)) {
      Call call = entry.getCall();
      if (History.isWrite(call)
          && entry.getStartUs() > isolationMicros.getOrDefault(call.getController(), Long.MAX_VALUE)
          && entry.getEndUs() < untilMicros) {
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
