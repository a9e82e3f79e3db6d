package org.netquorum.server.watch;

import java.util.ArrayList;
import java.util.List;
import org.netquorum.api.ApiException;
import org.netquorum.api.Reason;

/**
 * Bounds the replaced elements that the open copies of the full state retain, by ending the oldest
 * transfers. Such an element is in the newest copy that precedes its change, so the change is
 * charged to that copy, up to the copy's size. Thread-safe.
 */
final class StateTransfers {
  private final long maxRetainedBytes;

  /** Oldest first. */
  private final List<Transfer> transfers = new ArrayList<>();

  private long totalBytes;

  StateTransfers(long maxRetainedBytes) {
    this.maxRetainedBytes = maxRetainedBytes;
  }

  synchronized Transfer openTransfer(long elementCount) {
    transfers.add(new Transfer(elementCount));
    return transfers.getLast();
  }

  synchronized void addChange(long sizeBytes) {
    if (!transfers.isEmpty()) {
      transfers.getLast().retainElements(1, sizeBytes);
    }
    while (totalBytes > maxRetainedBytes && transfers.size() > 1) {
      transfers.getFirst().close();
    }
  }

  /** The transfer of one copy to one watcher. */
  final class Transfer {
    private final long elementCount;
    private long retainedCount;
    private long retainedBytes;
    private volatile boolean closed;

    private Transfer(long elementCount) {
      this.elementCount = elementCount;
    }

    /** Throws {@code OVERLOADED} if the limit has ended this transfer. */
    void checkOpen() {
      if (closed) {
        throw new ApiException(
            Reason.OVERLOADED,
            "the full states that watchers have not yet read retain over "
                + (maxRetainedBytes >> 20)
                + " MiB, and this one is the oldest; repeat the watch");
      }
    }

    void close() {
      synchronized (StateTransfers.this) {
        if (closed) {
          return;
        }
        closed = true;
        int index = transfers.indexOf(this);
        transfers.remove(index);
        totalBytes -= retainedBytes;
        if (index > 0 && retainedCount > 0) {
          transfers.get(index - 1).retainElements(retainedCount, retainedBytes / retainedCount);
        }
      }
    }

    private void retainElements(long count, long elementBytes) {
      long addedCount = Math.min(count, elementCount - retainedCount);
      retainedCount += addedCount;
      retainedBytes += addedCount * elementBytes;
      totalBytes += addedCount * elementBytes;
    }
  }
}
