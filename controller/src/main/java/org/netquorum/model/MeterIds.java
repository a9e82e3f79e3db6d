package org.netquorum.model;

/**
 * The bounds of a cluster's first meter id. It is fixed when the cluster is created, and lower ids
 * belong to other writers (journal/meter-ids.md).
 */
public final class MeterIds {
  /** Also the value of a backup in format 1, which has none. */
  public static final int MIN_FIRST_ID = 1;

  public static final int DEFAULT_FIRST_ID = 101;
  public static final int MAX_FIRST_ID = 1_000_000;

  private MeterIds() {}

  /** Throws {@link IllegalArgumentException} unless {@code firstId} is within the bounds. */
  public static void validateFirstId(String name, int firstId) {
    if (firstId < MIN_FIRST_ID || firstId > MAX_FIRST_ID) {
      throw new IllegalArgumentException(
          "%s must be in the range %d to %d, but is %d"
              .formatted(name, MIN_FIRST_ID, MAX_FIRST_ID, firstId));
    }
  }
}
