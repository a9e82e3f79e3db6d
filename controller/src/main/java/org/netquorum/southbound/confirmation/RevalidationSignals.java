package org.netquorum.southbound.confirmation;

/**
 * The events of one Open vSwitch from which {@link ObservedFlowCache} infers a revalidation. At
 * most one request of each kind is outstanding. Listeners run after the request has returned.
 */
public interface RevalidationSignals {
  /** Gets the outcome of one request. */
  interface Listener {
    /** {@code isObserved} is false if the request was refused or timed out. */
    void onCompleted(boolean isObserved);
  }

  /** Returns false if the switch holds no sentinel and is getting none. */
  boolean isAvailable();

  /**
   * Requests the end of the main loop iteration that executes this request, if that is possible.
   * {@code startListener} runs after the replies to all earlier barriers, and before those to later
   * ones.
   */
  boolean tryRequestLoopEnd(Runnable startListener, Listener listener);

  /** Returns the time until {@link #requestRoundEnd} may be called; 0 or less if it may now. */
  long getRoundEndDelayNanos();

  /** Requests the end of a round, seen by a main loop iteration after that of this request. */
  void requestRoundEnd(Listener listener);
}
