package org.netquorum.model;

/** The local topology view, as path computation reads it. Callable from any thread. */
public interface LinkStateTable {
  /** Returns the state shared by both directions; an array lookup. Unknown links are stale. */
  LinkState getState(int directedLink);

  /**
   * Returns the state by the last reports, even if they are a little older than the age bound, as
   * long as their owners are alive. Restoration uses it, since its own rule changes delay the view.
   */
  default LinkState getReportedState(int directedLink) {
    return getState(directedLink);
  }

  /**
   * Returns the table for one search of a request that had arrived by {@code arrivalNanos}. Ages
   * end at that time, so a late feed of a live owner delays the request only by its lateness
   * (journal/late-feeds.md).
   */
  default LinkStateTable withAgesAt(long arrivalNanos) {
    return this;
  }

  /** Returns whether the link is damped by the last reports, also while it is down. */
  default boolean isDamped(int directedLink) {
    return getReportedState(directedLink) == LinkState.DAMPED;
  }

  /** Returns whether the last reports say that the link's cable leads to another port. */
  default boolean isMiscabled(int directedLink) {
    return false;
  }

  /** Returns whether the link's source lacks its probe rules, but its target has verified it. */
  default boolean isVerifiedOneWay(int directedLink) {
    return false;
  }

  /** Returns the largest of {@link PathOverhead#MTUS_BYTES} that the last reports confirm. */
  default int getVerifiedMtuBytes(int directedLink) {
    return ProbeResult.FULLY_VERIFIED.mtuBytes();
  }

  /**
   * Returns an even index from the even {@code firstLink} on, such that no link between the two is
   * {@code DOWN} or {@code SUSPECT} by its state or its reported state. It may exceed all links.
   */
  default int skipWorkingLinks(int firstLink) {
    return firstLink;
  }

  /** Returns a counter that increases after any link changes state. */
  long getChangeCount();

  /** Returns how often a link has become {@code DOWN}, {@code SUSPECT} or {@code UNREACHABLE}. */
  default long getFailureCount() {
    return getChangeCount();
  }

  /**
   * Returns a directed link of the failure with this 0-based number, or -1 if it is no longer
   * known.
   */
  default int getFailedLink(long failureNumber) {
    return -1;
  }

  /** Returns false if the table is overdue for its staleness check, as after a process pause. */
  boolean isCurrent();
}
