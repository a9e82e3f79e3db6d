package org.netquorum.consensus.log;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import it.unimi.dsi.fastutil.objects.ObjectArrayList;
import java.util.ArrayDeque;

/**
 * A window of a byte stream, in pages that are reused. Its content is therefore neither traced nor
 * copied by the garbage collector.
 */
public final class ByteQueue {
  public static final int PAGE_BYTES = 32 << 10;
  private static final int MAX_SPARE_PAGES = 32;

  private final ObjectArrayList<byte[]> pages = new ObjectArrayList<>();
  private final ArrayDeque<byte[]> sparePages = new ArrayDeque<>();
  private long firstPageNumber;

  /**
   * Stores {@code bytes} at {@code offset}, which must not be before the discarded prefix's end.
   */
  public void write(long offset, ByteString bytes) {
    int copiedCount = 0;
    while (copiedCount < bytes.size()) {
      int pageOffset = (int) ((offset + copiedCount) % PAGE_BYTES);
      int count = Math.min(bytes.size() - copiedCount, PAGE_BYTES - pageOffset);
      bytes
          .substring(copiedCount, copiedCount + count)
          .copyTo(getPage(offset + copiedCount), pageOffset);
      copiedCount += count;
    }
  }

  /** Returns a copy of the bytes from {@code offset} on. */
  public ByteString read(long offset, int length) {
    byte[] bytes = new byte[length];
    int copiedCount = 0;
    while (copiedCount < length) {
      int pageOffset = (int) ((offset + copiedCount) % PAGE_BYTES);
      int count = Math.min(length - copiedCount, PAGE_BYTES - pageOffset);
      System.arraycopy(getPage(offset + copiedCount), pageOffset, bytes, copiedCount, count);
      copiedCount += count;
    }
    return UnsafeByteOperations.unsafeWrap(bytes);
  }

  /** Releases the pages that end at or before {@code offset}. */
  public void discardBefore(long offset) {
    int pageCount = (int) Math.min(offset / PAGE_BYTES - firstPageNumber, pages.size());
    if (pageCount > 0) {
      sparePages.addAll(pages.subList(0, Math.min(pageCount, MAX_SPARE_PAGES - sparePages.size())));
      pages.removeElements(0, pageCount);
      firstPageNumber += pageCount;
    }
  }

  private byte[] getPage(long offset) {
    int position = (int) (offset / PAGE_BYTES - firstPageNumber);
    while (position >= pages.size()) {
      pages.add(sparePages.isEmpty() ? new byte[PAGE_BYTES] : sparePages.removeLast());
    }
    return pages.get(position);
  }
}
