package org.netquorum.reservation.state;

import java.util.Arrays;

/**
 * A fixed-length array of longs, initially 0, whose copies share each page until one of them writes
 * to it. After the handoff, a copy and its original may be used by different threads.
 */
final class PagedLongArray {
  private static final int OFFSET_BITS = 12;
  private static final int PAGE_LENGTH = 1 << OFFSET_BITS;
  private static final long[] ZERO_PAGE = new long[PAGE_LENGTH];

  private final long[][] pages;

  /** By page: whether no other array refers to it. */
  private final boolean[] exclusive;

  PagedLongArray(int length) {
    this(new long[Math.ceilDiv(length, PAGE_LENGTH)][]);
    Arrays.fill(pages, ZERO_PAGE);
  }

  private PagedLongArray(long[][] pages) {
    this.pages = pages;
    exclusive = new boolean[pages.length];
  }

  long get(int index) {
    return pages[index >> OFFSET_BITS][index & (PAGE_LENGTH - 1)];
  }

  void set(int index, long value) {
    int page = index >> OFFSET_BITS;
    if (!exclusive[page]) {
      pages[page] = pages[page].clone();
      exclusive[page] = true;
    }
    pages[page][index & (PAGE_LENGTH - 1)] = value;
  }

  PagedLongArray copy() {
    Arrays.fill(exclusive, false);
    return new PagedLongArray(pages.clone());
  }

  /** Returns the first {@code length} elements. */
  long[] toArray(int length) {
    long[] values = new long[length];
    for (int start = 0; start < length; start += PAGE_LENGTH) {
      System.arraycopy(
          pages[start >> OFFSET_BITS], 0, values, start, Math.min(PAGE_LENGTH, length - start));
    }
    return values;
  }
}
