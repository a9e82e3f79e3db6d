package org.netquorum.token;

import java.util.Comparator;
import org.netquorum.token.wire.TokenHistory;

/**
 * Orders token tables. The history comes first, because terms do not order the sides of a fork. The
 * term precedes the revision, because revisions repeat after a part of the log was lost.
 */
record TokenVersion(TokenHistory history, long term, long revision) {
  private static final Comparator<TokenVersion> ORDER =
      Comparator.comparing(TokenVersion::history, TokenHistories.ORDER)
          .thenComparingLong(TokenVersion::term)
          .thenComparingLong(TokenVersion::revision);

  boolean isAfter(TokenVersion other) {
    return ORDER.compare(this, other) > 0;
  }
}
