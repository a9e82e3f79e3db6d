package org.netquorum.model;

/**
 * The values above which identifiers continue after a break in the history, when later ones may
 * have been issued and lost. Only the clock orders independent recoveries, and no cluster issues an
 * identifier per microsecond. A margin would put a floor ahead of later clocks, so it applies only
 * if the clock is evidently wrong.
 */
public final class IdentifierLowerBounds {
  private static final long EPOCH_MARGIN = 1L << 32;
  private static final long INDEX_MARGIN = 1L << 36;

  private IdentifierLowerBounds() {}

  public static long computeEpochLowerBound(long maxKnownEpoch, long nowMicros) {
    return nowMicros > maxKnownEpoch ? nowMicros : maxKnownEpoch + EPOCH_MARGIN;
  }

  /** Returns the floor of revisions, event numbers and watch positions. */
  public static long computeIndexLowerBound(long maxKnownIndex, long nowMicros) {
    return nowMicros > maxKnownIndex ? nowMicros : maxKnownIndex + INDEX_MARGIN;
  }
}
