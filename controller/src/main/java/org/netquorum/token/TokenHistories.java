package org.netquorum.token;

import java.util.Comparator;
import org.netquorum.token.wire.TokenHistory;

/**
 * The order of log histories. As in consensus, one that lacks the newest membership loses. Among
 * the others, the one on which the operator last accepted the disks is the newest.
 */
public final class TokenHistories {
  private static final Comparator<TokenHistory> MEMBERSHIP_ORDER =
      Comparator.comparingLong(TokenHistory::getMembershipTerm)
          .thenComparingLong(TokenHistory::getMembershipIndex);

  static final Comparator<TokenHistory> ORDER =
      MEMBERSHIP_ORDER.thenComparingLong(TokenHistory::getRecoveryOffset);

  private TokenHistories() {}

  static boolean hasNewerMembership(TokenHistory first, TokenHistory second) {
    return MEMBERSHIP_ORDER.compare(first, second) > 0;
  }

  /** Returns the newer membership with the later recovery. */
  public static TokenHistory mergeHistories(TokenHistory first, TokenHistory second) {
    return (hasNewerMembership(first, second) ? first : second)
        .toBuilder()
            .setRecoveryOffset(Math.max(first.getRecoveryOffset(), second.getRecoveryOffset()))
            .build();
  }
}
