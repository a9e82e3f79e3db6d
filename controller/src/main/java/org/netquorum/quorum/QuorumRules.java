package org.netquorum.quorum;

import java.util.Optional;
import org.netquorum.model.QuorumSize;

/** The sizes that make quorums of N members intersect. */
public final class QuorumRules {
  /**
   * As a number of tolerated rollbacks: fewer than a majority, which includes half of an even N.
   */
  public static final int ANY_MINORITY = Integer.MAX_VALUE;

  /** As a number of tolerated rollbacks: every disk is trusted, even one known to be damaged. */
  public static final int TRUST_ALL_DISKS = -1;

  private QuorumRules() {}

  /** Returns M, the smallest size of which any two sets intersect. */
  public static int getMajority(int memberCount) {
    return memberCount / 2 + 1;
  }

  /** Returns N - M + 1, the smallest size that intersects every majority. */
  private static int getIntersectingCount(int memberCount) {
    return memberCount - getMajority(memberCount) + 1;
  }

  /** Returns (M, N - M + 1). With an even N, its R is below M and so needs a lease. */
  public static QuorumSize getMajoritySize(int memberCount) {
    return new QuorumSize(getMajority(memberCount), getIntersectingCount(memberCount));
  }

  /** Returns the inequality that {@code size} violates for a weak class, if any. */
  public static Optional<String> findWeakViolation(int memberCount, QuorumSize size) {
    boolean writeInRange = size.write() >= 1 && size.write() <= memberCount;
    if (writeInRange && size.read() >= 1 && size.read() <= memberCount) {
      return Optional.empty();
    }
    return Optional.of(
        "write_quorum %d and read_quorum %d violate 1 <= %s <= N (N = %d)"
            .formatted(size.write(), size.read(), writeInRange ? "R" : "W", memberCount));
  }

  /** Returns the inequality that {@code size} violates for a strong class, if any. */
  public static Optional<String> findViolation(int memberCount, QuorumSize size) {
    int majority = getMajority(memberCount);
    String inequality;
    if (size.write() > memberCount) {
      inequality = "W <= N";
    } else if (size.read() > memberCount) {
      inequality = "R <= N";
    } else if (size.write() < majority) {
      inequality = "W >= M";
    } else if ((long) size.write() + size.read() <= memberCount) {
      inequality = "W + R > N";
    } else {
      return Optional.empty();
    }
    return Optional.of(
        "write_quorum %d and read_quorum %d violate %s (N = %d, M = %d)"
            .formatted(size.write(), size.read(), inequality, memberCount, majority));
  }

  /**
   * Returns whether {@code presentCount} members may elect a leader or commit an entry.
   *
   * <p>M confirmed members may. Half of the members and an unconfirmed process may not: that
   * process can be a second one of a member of the other half, which can do the same.
   *
   * <p>Any other quorum must share with every majority a member that has lost nothing and has one
   * process. That takes N - M + 1 + s members if s may not, and more than M or all N unless s is 0.
   * A disk that is known to be damaged never helps to reach M, whatever s is.
   */
  public static boolean isQuorum(
      int memberCount,
      int presentCount,
      int confirmedCount,
      int damagedCount,
      int toleratedRollbacks) {
    int majority = getMajority(memberCount);
    if (toleratedRollbacks == TRUST_ALL_DISKS) {
      return presentCount >= majority;
    }
    int rollbackCount = Math.min(toleratedRollbacks, majority - 1);
    return confirmedCount >= majority
        || (presentCount - damagedCount >= majority
            && presentCount >= getIntersectingCount(memberCount) + rollbackCount
            && (presentCount > majority || presentCount == memberCount || rollbackCount == 0));
  }
}
