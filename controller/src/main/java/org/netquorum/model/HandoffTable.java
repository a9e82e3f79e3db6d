package org.netquorum.model;

/** The flow table in which the rules of other writers start. */
public record HandoffTable(int number) {
  /** Leaves three private tables above table 0. */
  public static final int MIN_NUMBER = 4;

  /** The last table of Open vSwitch. */
  public static final int MAX_NUMBER = 253;

  public static final HandoffTable DEFAULT = new HandoffTable(100);

  public HandoffTable {
    if (number < MIN_NUMBER || number > MAX_NUMBER) {
      throw new IllegalArgumentException(
          "handoff_table %d must be in the range %d to %d"
              .formatted(number, MIN_NUMBER, MAX_NUMBER));
    }
  }
}
