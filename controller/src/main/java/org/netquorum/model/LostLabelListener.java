package org.netquorum.model;

/**
 * Receives what the switches report about the history that the log has lost, on the state thread.
 */
public interface LostLabelListener {
  /**
   * The switch has rules for the binding {@code labels}, which no record has, the oldest first. The
   * owner repeats the call, and deletes no rule, while {@link ReservationTable#awaitsLostLabels} is
   * true.
   */
  void onLostLabelsListed(int switchIndex, int[] labels);

  /** The switch enforces {@code limit}. The owner repeats the call until that is logged. */
  default void onTrafficLimitEnforced(TrafficLimit limit) {}
}
