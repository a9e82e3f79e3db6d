package org.netquorum.fairness;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A queue that is round-robin over sources, round-robin over the connections of a source, and FIFO
 * within a connection. Thread-safe.
 */
public final class FairQueue<T> {
  private final SequencedMap<Integer, SequencedMap<Integer, ArrayDeque<T>>> sources =
      new LinkedHashMap<>();

  public synchronized void add(ClientId client, T element) {
    sources
        .computeIfAbsent(client.sourceHash(), _ -> new LinkedHashMap<>())
        .computeIfAbsent(client.port(), _ -> new ArrayDeque<>())
        .add(element);
  }

  /**
   * Removes the next element that {@code filter} accepts. Only the oldest element of each
   * connection is tested.
   */
  public @Nullable T poll(Predicate<T> filter) {
    return removeElement(filter, /* newestFirst= */ false);
  }

  /** Like {@link #poll}, but begins with the last connection of each source. */
  public @Nullable T pollNewest(Predicate<T> filter) {
    return removeElement(filter, /* newestFirst= */ true);
  }

  private synchronized @Nullable T removeElement(Predicate<T> filter, boolean newestFirst) {
    for (var source : sources.entrySet()) {
      var connections = source.getValue();
      for (var connection : (newestFirst ? connections.reversed() : connections).entrySet()) {
        ArrayDeque<T> elements = connection.getValue();
        if (filter.test(elements.getFirst())) {
          T element = elements.removeFirst();
          moveToEnd(connections, connection.getKey(), elements.isEmpty());
          moveToEnd(sources, source.getKey(), connections.isEmpty());
          return element;
        }
      }
    }
    return null;
  }

  private static <V> void moveToEnd(SequencedMap<Integer, V> queues, Integer key, boolean isEmpty) {
    V queue = queues.remove(key);
    if (!isEmpty) {
      queues.put(key, queue);
    }
  }
}
