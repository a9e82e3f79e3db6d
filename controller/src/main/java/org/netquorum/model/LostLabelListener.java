package org.netquorum.model;

/** Receives the binding labels of reservations that the log has lost, on the state thread. */
public interface LostLabelListener {
  /**
   * The switch has rules for {@code labels}, which no record has. The owner repeats the call, and
   * deletes no rule, while {@link ReservationTable#awaitsLostLabels} is true.
   */
  void onLostLabelsListed(int switchIndex, int[] labels);
}
