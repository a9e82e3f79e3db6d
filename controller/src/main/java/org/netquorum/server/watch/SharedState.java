package org.netquorum.server.watch;

import java.util.concurrent.atomic.AtomicInteger;

/** A copy of the full state that stays open until each of its watchers has released it. */
final class SharedState<T> {
  private final StateCopy<T> copy;
  private final StateTransfers.Transfer transfer;
  private final long position;
  private final AtomicInteger watcherCount;

  SharedState(
      StateCopy<T> copy, StateTransfers.Transfer transfer, long position, int watcherCount) {
    this.copy = copy;
    this.transfer = transfer;
    this.position = position;
    this.watcherCount = new AtomicInteger(watcherCount);
  }

  /** Returns the {@code resume_index} of the copy. */
  long getPosition() {
    return position;
  }

  StateCopy.Reader<T> createReader(WatchScope scope) {
    return copy.createReader(scope);
  }

  /** Returns the memory of the copy, divided among the watchers that still hold it. */
  long getBytesPerWatcher() {
    return (long) copy.getElementCount() * copy.getElementBytes() / watcherCount.get();
  }

  /** See {@link StateTransfers.Transfer#checkOpen}. */
  void checkOpen() {
    transfer.checkOpen();
  }

  /** Each watcher calls this once. */
  void release() {
    if (watcherCount.decrementAndGet() == 0) {
      copy.close();
      transfer.close();
    }
  }
}
