package org.netquorum.model;

/**
 * The cluster versions at which a release can run (journal/rolling-upgrades.md).
 *
 * <p>A cluster version names the formats of peer messages, log entries, snapshots, backups and
 * switch rules. A release that changes one raises {@link #SUPPORTED}'s {@code max}, and writes the
 * new format only once {@code ConsensusModule.getClusterVersion} has reached that value. Code that
 * makes or applies a decision asks {@code ReplicaState.getClusterVersion} instead. A release reads
 * the stored formats of all earlier versions, also those below {@code min}.
 */
public record VersionRange(int min, int max) {
  /** The version of release 0.4.0. The data of earlier releases opens as this version. */
  public static final int FIRST_VERSION = 4;

  /** The version that release 0.4.1 adds. */
  public static final int SECOND_VERSION = 5;

  /** The range of this release. */
  public static final VersionRange SUPPORTED = new VersionRange(FIRST_VERSION, SECOND_VERSION);

  public VersionRange {
    if (min < FIRST_VERSION || max < min) {
      throw new IllegalArgumentException(
          "min %d must be at least %d and at most max %d".formatted(min, FIRST_VERSION, max));
    }
  }

  /** Returns the cluster version of a field that is absent, or that an earlier release wrote. */
  public static int decodeVersion(int storedVersion) {
    return Math.max(storedVersion, FIRST_VERSION);
  }

  public static VersionRange decodeRange(int storedMin, int storedMax) {
    return new VersionRange(
        decodeVersion(storedMin), decodeVersion(Math.max(storedMin, storedMax)));
  }

  public boolean contains(int version) {
    return min <= version && version <= max;
  }

  /** Returns the error for a controller with this range, which excludes {@code clusterVersion}. */
  public String describeExclusion(String controllerName, int clusterVersion) {
    return "the cluster version is %d, but the release of %s supports %s; run a release that supports version %d"
        .formatted(clusterVersion, controllerName, this, clusterVersion);
  }

  @Override
  public String toString() {
    return min == max ? "only version " + min : "versions " + min + " to " + max;
  }
}
