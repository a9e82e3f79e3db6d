package org.netquorum.southbound.confirmation;

/**
 * The flow cache of one switch, which can forward by old rules after the barrier reply for their
 * change. An instance belongs to one listing of the switch. Switch thread only.
 */
public interface FlowCache {
  /**
   * Runs {@code task} once no packet can take a rule that was replaced or deleted before the last
   * barrier reply or listing, by any owner. Tasks run in the order of the calls, possibly within
   * the call. They may be dropped when the switch is listed again or disconnects.
   */
  void runWhenRevalidated(Runnable task);

  /**
   * The reply to the barrier that was just buffered will add a task. The first request for its
   * evidence can then share that write.
   */
  default void prepareRevalidation() {}
}
