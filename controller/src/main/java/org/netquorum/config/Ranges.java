package org.netquorum.config;

/** Checks numeric values. */
public final class Ranges {
  private Ranges() {}

  /** Throws an error that names the value unless it is within the inclusive bounds; NaN is not. */
  public static void requireRange(String name, Number value, Number minimum, Number maximum) {
    if (!(value.doubleValue() >= minimum.doubleValue()
        && value.doubleValue() <= maximum.doubleValue())) {
      throw new IllegalArgumentException(
          name + " must be in the range " + minimum + " to " + maximum + ", but is " + value);
    }
  }
}
