package org.netquorum.checker;

import java.util.Collection;
import java.util.List;
import java.util.stream.Collectors;
import org.netquorum.api.ReservationState;
import org.netquorum.history.wire.Entry;

/** Selects the calls of one id that returned the reservation. */
final class Replies {
  private Replies() {}

  static List<Entry> filterReplies(List<Entry> calls) {
    return calls.stream().filter(entry -> entry.getCall().hasReply()).toList();
  }

  static long getRevision(Entry entry) {
    return entry.getCall().getReply().getRevision();
  }

  /** Orders replies by revision, and within one revision puts {@code INSTALLED} last. */
  static long getVersion(Entry entry) {
    boolean isInstalled = entry.getCall().getReply().getState() == ReservationState.INSTALLED;
    return 2 * getRevision(entry) + (isInstalled ? 1 : 0);
  }

  static Collection<List<Entry>> groupByRevision(List<Entry> calls) {
    return filterReplies(calls).stream()
        .collect(Collectors.groupingBy(Replies::getRevision))
        .values();
  }
}
