package org.netquorum.southbound.confirmation;

/**
 * Numbers the rule changes of one switch since its listing, and knows which of them have left its
 * {@link FlowCache}. A confirmation therefore waits only if its own rule has changed recently.
 */
public final class RevalidationTracker {
  private final FlowCache cache;

  /** Number 1 stands for the changes before the listing, which an earlier owner may have made. */
  private long lastChangeNumber = 1;

  private long revalidatedNumber;
  private int waitCount;

  public RevalidationTracker(FlowCache cache) {
    this.cache = cache;
  }

  public long getLastChangeNumber() {
    return lastChangeNumber;
  }

  /** Returns the number of a change that the switch has just confirmed. */
  public long recordChange() {
    lastChangeNumber++;
    awaitLastChange();
    return lastChangeNumber;
  }

  public boolean isRevalidated(long changeNumber) {
    return changeNumber <= revalidatedNumber;
  }

  /**
   * Runs {@code task} once the change {@code changeNumber} has left the cache. Later changes do not
   * cancel it: a delayed confirmation is as valid as a delayed proposal.
   */
  public void runAfterChange(long changeNumber, Runnable task) {
    if (isRevalidated(changeNumber)) {
      task.run();
      return;
    }
    long awaitedNumber = lastChangeNumber;
    waitCount++;
    cache.runWhenRevalidated(() -> {
      waitCount--;
      revalidatedNumber = awaitedNumber;
      task.run();
      awaitLastChange();
    });
  }

  /** Also covers the changes that no confirmation follows, such as repairs. */
  private void awaitLastChange() {
    if (waitCount == 0) {
      runAfterChange(lastChangeNumber, () -> {});
    }
  }
}
