package org.netquorum.runtime;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A queue that is round-robin over sources, round-robin over the connections of a source, and FIFO
 * within a connection. Thread-safe.
 */
public final class FairQueue<T> {
  private static final class Source<T> {
    final SequencedMap<Integer, ArrayDeque<T>> connections = new LinkedHashMap<>();
    int size;
  }

  private final SequencedMap<Integer, Source<T>> sources = new LinkedHashMap<>();

  public synchronized void add(ClientId client, T element) {
    Source<T> source = sources.computeIfAbsent(client.sourceHash(), _ -> new Source<>());
    source.connections.computeIfAbsent(client.port(), _ -> new ArrayDeque<>()).add(element);
    source.size++;
  }

  /** Returns the number of elements from all connections of the source of {@code client}. */
  public synchronized int getSourceSize(ClientId client) {
    Source<T> source = sources.get(client.sourceHash());
    return source == null ? 0 : source.size;
  }

  public synchronized int getConnectionSize(ClientId client) {
    Source<T> source = sources.get(client.sourceHash());
    ArrayDeque<T> elements = source == null ? null : source.connections.get(client.port());
    return elements == null ? 0 : elements.size();
  }

  /** Removes the oldest elements of each connection for as long as {@code filter} accepts them. */
  public synchronized void removeOldestWhile(Predicate<T> filter, Consumer<T> onRemoved) {
    for (Source<T> source : sources.values()) {
      for (ArrayDeque<T> elements : source.connections.values()) {
        while (!elements.isEmpty() && filter.test(elements.getFirst())) {
          source.size--;
          onRemoved.accept(elements.removeFirst());
        }
      }
      source.connections.values().removeIf(ArrayDeque::isEmpty);
    }
    sources.values().removeIf(source -> source.size == 0);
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
      var connections = source.getValue().connections;
      for (var connection : (newestFirst ? connections.reversed() : connections).entrySet()) {
        ArrayDeque<T> elements = connection.getValue();
        if (filter.test(elements.getFirst())) {
          T element = elements.removeFirst();
          source.getValue().size--;
          moveToEnd(connections, connection.getKey(), elements.isEmpty());
          moveToEnd(sources, source.getKey(), connections.isEmpty());
          return element;
        }
      }
    }
    return null;
  }

  private static <V> void moveToEnd(SequencedMap<Integer, V> queues, Integer key, boolean isEmpty) {
    if (isEmpty) {
      queues.remove(key);
    } else {
      queues.putLast(key, queues.get(key));
    }
  }
}
