package org.netquorum.southbound.rules;

import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Table entries by priority, and within a priority in the order of their addition. */
final class EntryQueue {
  private static final EntryPriority[] PRIORITIES = EntryPriority.values();

  private final EnumMap<EntryPriority, ArrayDeque<TableEntry>> entries =
      new EnumMap<>(EntryPriority.class);
  private int size;

  void add(TableEntry entry, EntryPriority priority) {
    entries.computeIfAbsent(priority, _ -> new ArrayDeque<>()).add(entry);
    size++;
  }

  int getSize() {
    return size;
  }

  boolean isEmpty() {
    return size == 0;
  }

  /** Returns the highest priority that has an entry, or the lowest priority if none has. */
  EntryPriority getFirstPriority() {
    for (EntryPriority priority : PRIORITIES) {
      ArrayDeque<TableEntry> queue = entries.get(priority);
      if (queue != null && !queue.isEmpty()) {
        return priority;
      }
    }
    return EntryPriority.PROBE;
  }

  /** Removes the first entry, or returns null if none has at least {@code lowestPriority}. */
  @Nullable TableEntry poll(EntryPriority lowestPriority) {
    EntryPriority priority = size == 0 ? null : getFirstPriority();
    if (priority == null || lowestPriority.precedes(priority)) {
      return null;
    }
    size--;
    return Objects.requireNonNull(entries.get(priority)).remove();
  }

  @Nullable TableEntry poll() {
    return poll(EntryPriority.PROBE);
  }
}
