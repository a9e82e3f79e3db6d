package org.netquorum.server.watch;

import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A copy of the full state, which several watchers read on their own threads. */
interface StateCopy<T> {
  /** Returns an upper bound on the number of elements. */
  int getElementCount();

  /** Returns the memory that the copy holds per element. */
  int getElementBytes();

  /** May take as long as a pass over all elements. */
  Reader<T> createReader(WatchScope scope);

  /** Follows the last use of all readers. */
  default void close() {}

  /** Visits each element once, in any order. */
  interface Reader<T> {
    boolean hasRemaining();

    /** Returns null if the visited index has no element in the reader's scope. */
    @Nullable T readNext();
  }

  /** Returns a copy whose {@code elements} are in every scope. */
  static <T> StateCopy<T> ofList(List<T> elements, int elementBytes) {
    return new StateCopy<>() {
      @Override
      public int getElementCount() {
        return elements.size();
      }

      @Override
      public int getElementBytes() {
        return elementBytes;
      }

      @Override
      public Reader<T> createReader(WatchScope scope) {
        Iterator<T> remaining = elements.iterator();
        return new Reader<>() {
          @Override
          public boolean hasRemaining() {
            return remaining.hasNext();
          }

          @Override
          public T readNext() {
            return remaining.next();
          }
        };
      }
    };
  }
}
