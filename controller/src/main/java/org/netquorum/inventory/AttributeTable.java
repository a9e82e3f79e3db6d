package org.netquorum.inventory;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;

/**
 * An immutable map from each index to a value. Versions share their unchanged pages, so changing or
 * comparing them costs little more than the changed values.
 */
public final class AttributeTable<T> {
  private static final int PAGE_SIZE = 512;

  private final List<T> defaultPage;
  private final ToLongFunction<T> sizeEstimator;
  private final List<List<T>> pages;
  private final long sizeBytes;

  AttributeTable(T defaultValue, ToLongFunction<T> sizeEstimator) {
    this(Collections.nCopies(PAGE_SIZE, defaultValue), sizeEstimator, List.of(), 0);
  }

  private AttributeTable(
      List<T> defaultPage, ToLongFunction<T> sizeEstimator, List<List<T>> pages, long sizeBytes) {
    this.defaultPage = defaultPage;
    this.sizeEstimator = sizeEstimator;
    this.pages = pages;
    this.sizeBytes = sizeBytes;
  }

  public T get(int index) {
    return getPage(index / PAGE_SIZE).get(index % PAGE_SIZE);
  }

  /** Returns an estimate of the heap that the values take. */
  public long getSizeBytes() {
    return sizeBytes;
  }

  public AttributeTable<T> withValues(Map<Integer, T> valuesByIndex) {
    List<List<T>> newPages = new ArrayList<>(pages);
    Map<Integer, List<T>> copiedPages = new HashMap<>();
    long newSizeBytes = sizeBytes;
    for (Map.Entry<Integer, T> entry : valuesByIndex.entrySet()) {
      int pageIndex = entry.getKey() / PAGE_SIZE;
      while (newPages.size() <= pageIndex) {
        newPages.add(defaultPage);
      }
      List<T> page =
          copiedPages.computeIfAbsent(pageIndex, _ -> new ArrayList<>(getPage(pageIndex)));
      newPages.set(pageIndex, page);
      T previous = page.set(entry.getKey() % PAGE_SIZE, entry.getValue());
      newSizeBytes +=
          sizeEstimator.applyAsLong(entry.getValue()) - sizeEstimator.applyAsLong(previous);
    }
    return new AttributeTable<>(defaultPage, sizeEstimator, newPages, newSizeBytes);
  }

  /** Returns the indexes whose values differ from those of {@code other}, ascending. */
  @SuppressWarnings("ReferenceEquality") // Identical pages need no comparison.
  public int[] findChangedIndexes(AttributeTable<T> other) {
    IntArrayList indexes = new IntArrayList();
    for (int pageIndex = 0; pageIndex < Math.max(pages.size(), other.pages.size()); pageIndex++) {
      List<T> page = getPage(pageIndex);
      List<T> otherPage = other.getPage(pageIndex);
      for (int offset = 0; page != otherPage && offset < PAGE_SIZE; offset++) {
        if (!page.get(offset).equals(otherPage.get(offset))) {
          indexes.add(pageIndex * PAGE_SIZE + offset);
        }
      }
    }
    return indexes.toIntArray();
  }

  private List<T> getPage(int pageIndex) {
    return pageIndex < pages.size() ? pages.get(pageIndex) : defaultPage;
  }
}
