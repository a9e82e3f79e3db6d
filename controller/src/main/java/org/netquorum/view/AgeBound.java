package org.netquorum.view;

import org.netquorum.api.Reason;
import org.netquorum.client.NetquorumException;

/** Enforces the bound on the {@code age_ms} of a reply. */
public final class AgeBound {
  private AgeBound() {}

  /** Returns {@code ageMillis} after {@code elapsedNanos} more, or throws {@code STALE_VIEW}. */
  public static double extendAgeMillis(double ageMillis, long elapsedNanos) {
    return checkAgeMillis(
        Math.round(ageMillis * ViewClock.MILLISECOND_NANOS) + ViewClock.addDrift(elapsedNanos));
  }

  /** Returns the age in milliseconds, or throws {@code STALE_VIEW} if it exceeds the bound. */
  static double checkAgeMillis(long ageNanos) {
    double ageMillis = Math.ceilDiv(ageNanos, 1000) / 1000.0;
    if (ageNanos > ViewClock.MAX_AGE_NANOS) {
      throw new NetquorumException(
          Reason.STALE_VIEW,
          "the reply has age_ms " + ageMillis + "; the limit is 500; retry or narrow the scope");
    }
    return ageMillis;
  }
}
