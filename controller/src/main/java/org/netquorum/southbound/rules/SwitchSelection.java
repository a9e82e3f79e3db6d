package org.netquorum.southbound.rules;

import java.util.BitSet;
import org.jspecify.annotations.Nullable;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.EncodedRecord;
import org.netquorum.model.RecordChange;

/** A set of switches, and the directed links that end at them: a filter that fits the cache. */
public final class SwitchSelection {
  final BitSet switches = new BitSet();
  final BitSet incomingLinks = new BitSet();

  void setSelected(Inventory inventory, int switchIndex, boolean selected) {
    switches.set(switchIndex, selected);
    for (int link : inventory.getAllOutgoingLinks(switchIndex)) {
      incomingLinks.set(link ^ 1, selected);
    }
  }

  /**
   * Returns whether {@code change} concerns a selected ingress, or adds, confirms, truncates or
   * removes a path with a selected hop. Decodes nothing.
   */
  boolean hasChangedRule(RecordChange change) {
    return hasChangedRule(change.getAfter(), change.getBefore())
        || hasChangedRule(change.getBefore(), change.getAfter());
  }

  private static boolean isTruncation(EncodedRecord before, EncodedRecord after) {
    return before.getPathCount() == after.getPathCount()
        && before.getTotalHopCount() > after.getTotalHopCount();
  }

  private static boolean isConfirmation(
      EncodedRecord before, EncodedRecord after, long pathRevision) {
    return before.getConfirmedRevision() < pathRevision
        && pathRevision <= after.getConfirmedRevision();
  }

  private boolean hasChangedRule(@Nullable EncodedRecord record, @Nullable EncodedRecord other) {
    if (record == null) {
      return false;
    }
    for (int path = record.getFirstPath();
        path < record.getLength();
        path = record.getNextPath(path)) {
      if (other == null
          || !other.hasPath(record.getPathRevision(path))
          || isTruncation(record, other)
          || isConfirmation(other, record, record.getPathRevision(path))) {
        for (int hop = 0; hop < record.getHopCount(path); hop++) {
          if (incomingLinks.get(record.getLink(path, hop))) {
            return true;
          }
        }
      }
    }
    return switches.get(record.getSource());
  }
}
