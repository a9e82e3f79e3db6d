package org.netquorum.consensus;

import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.netquorum.model.Member;
import org.netquorum.model.VersionRange;
import org.netquorum.quorum.QuorumRules;

/**
 * The settings of a {@code ConsensusModule}.
 *
 * @param members the members to contact until the log provides the current ones
 * @param toleratedRollbacks see {@link QuorumRules#isQuorum}
 * @param directFanOut the leader sends entries to every follower itself. That saves one hop inside
 *     a region, but multiplies the leader's messages and WAN traffic by the region size; use it
 *     only for comparison (journal/replication-path.md).
 * @param commitNoticesOnly only the leader counts acknowledgements. That saves the messages between
 *     relays, but adds a trip through the leader to each commit; use it where regions have no delay
 *     between them (journal/replication-path.md).
 * @param wallClock orders the recoveries from breaks in the history
 * @param revokedIds the controllers that are never admitted or believed, whatever the log says.
 *     Another thread may add to the set.
 */
public record ConsensusOptions(
    int localId,
    List<Member> members,
    int toleratedRollbacks,
    boolean directFanOut,
    boolean commitNoticesOnly,
    Limits limits,
    InstantSource wallClock,
    Set<Integer> revokedIds,
    VersionRange supportedVersions) {
  /**
   * Memory and message bounds. Entries count as their payload plus a fixed overhead.
   *
   * @param batchBytes entries per message; the windows and queues are multiples of it
   * @param cacheBytes applied entries that stay in memory for followers that lag
   * @param minSnapshotIntervalBytes entries between snapshots, if the snapshot is small
   * @param keyBucketCount a power of two; see {@code KeyIndex}
   */
  public record Limits(
      int batchBytes, int cacheBytes, int minSnapshotIntervalBytes, int keyBucketCount) {
    public static final Limits DEFAULT = new Limits(1 << 20, 24 << 20, 32 << 20, 1 << 16);

    /** Returns the bound on entries that are sent but unacknowledged, or not yet applied. */
    public long getWindowBytes() {
      return 8L * batchBytes;
    }

    /**
     * Returns the size of the unapplied entries at which admission pauses. Urgent work waits behind
     * them, so the default is only about three times what 100,000 writes/s keep in flight over a
     * WAN.
     */
    public long getAdmissionWindowBytes() {
      return 2L * batchBytes;
    }

    /** Returns the bound on the waiting proposals of one class. */
    public long getQueueBytes() {
      return 8L * batchBytes;
    }

    public int getChunkBytes() {
      return 2 * batchBytes;
    }
  }

  /** Returns the defaults; {@code toleratedRollbacks} is null for any minority. */
  public static ConsensusOptions create(
      int localId, List<Member> members, @Nullable Integer toleratedRollbacks) {
    if (toleratedRollbacks != null && toleratedRollbacks < 0) {
      throw new IllegalArgumentException(
          "toleratedRollbacks " + toleratedRollbacks + " must not be negative");
    }
    return new ConsensusOptions(
        localId,
        List.copyOf(members),
        Objects.requireNonNullElse(toleratedRollbacks, QuorumRules.ANY_MINORITY),
        false,
        false,
        Limits.DEFAULT,
        InstantSource.fixed(Instant.EPOCH),
        Set.of(),
        VersionRange.SUPPORTED);
  }

  public ConsensusOptions withDirectFanOut() {
    return new ConsensusOptions(
        localId,
        members,
        toleratedRollbacks,
        true,
        commitNoticesOnly,
        limits,
        wallClock,
        revokedIds,
        supportedVersions);
  }

  public ConsensusOptions withCommitNoticesOnly() {
    return new ConsensusOptions(
        localId,
        members,
        toleratedRollbacks,
        directFanOut,
        true,
        limits,
        wallClock,
        revokedIds,
        supportedVersions);
  }

  public ConsensusOptions withLimits(Limits newLimits) {
    return new ConsensusOptions(
        localId,
        members,
        toleratedRollbacks,
        directFanOut,
        commitNoticesOnly,
        newLimits,
        wallClock,
        revokedIds,
        supportedVersions);
  }

  public ConsensusOptions withWallClock(InstantSource clock) {
    return new ConsensusOptions(
        localId,
        members,
        toleratedRollbacks,
        directFanOut,
        commitNoticesOnly,
        limits,
        clock,
        revokedIds,
        supportedVersions);
  }

  public ConsensusOptions withRevokedIds(Set<Integer> ids) {
    return new ConsensusOptions(
        localId,
        members,
        toleratedRollbacks,
        directFanOut,
        commitNoticesOnly,
        limits,
        wallClock,
        ids,
        supportedVersions);
  }

  public ConsensusOptions withSupportedVersions(VersionRange versions) {
    return new ConsensusOptions(
        localId,
        members,
        toleratedRollbacks,
        directFanOut,
        commitNoticesOnly,
        limits,
        wallClock,
        revokedIds,
        versions);
  }
}
