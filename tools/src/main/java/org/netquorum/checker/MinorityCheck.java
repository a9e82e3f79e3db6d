package org.netquorum.checker;

import java.util.List;
import java.util.Set;
import org.netquorum.history.History;
import org.netquorum.history.wire.Call;
import org.netquorum.history.wire.ControllerFault;
import org.netquorum.history.wire.Entry;

/** P5: a controller that is cut off from a majority acknowledges no write. */
final class MinorityCheck {
  private MinorityCheck() {}

  static List<Finding> check(History history) {
    Finding finding =
        new Finding("P5 minority refuses writes", "writes answered by a minority side");
    // A partition lasts until the next partition or heal.
    List<Entry> changes =
        history.getEntries(Entry.EventCase.CONTROLLER_FAULT).stream()
            .filter(entry ->
                Set.of("partition", "heal").contains(entry.getControllerFault().getFault()))
            .toList();
    for (int index = 0; index < changes.size(); index++) {
      ControllerFault fault = changes.get(index).getControllerFault();
      if (fault.getFault().equals("partition")) {
        long untilMicros =
            index + 1 < changes.size() ? changes.get(index + 1).getStartUs() : Long.MAX_VALUE;
        checkPartition(
            history,
            Set.copyOf(fault.getControllersList()),
            changes.get(index).getEndUs(),
            untilMicros,
            finding);
      }
    }
    return List.of(finding);
  }

  private static void checkPartition(
      History history, Set<String> side, long fromMicros, long untilMicros, Finding finding) {
    int controllerCount = history.getControllerCount();
    for (Entry entry : history.getEntries(Entry.EventCase.CALL)) {
      Call call = entry.getCall();
      if (!History.isWrite(call)
          || call.getController().isEmpty()
          || entry.getStartUs() <= fromMicros
          || entry.getEndUs() >= untilMicros) {
        continue;
      }
      int sideSize =
          side.contains(call.getController()) ? side.size() : controllerCount - side.size();
      if (sideSize <= controllerCount / 2) {
        finding.addEvidence(1);
        if (History.isSuccess(call) && !returnsEarlierRevision(history, entry)) {
          finding.addViolation(
              "%s acknowledged %s %s on a side with %d of %d controllers",
              call.getController(), call.getKind(), call.getId(), sideSize, controllerCount);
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
