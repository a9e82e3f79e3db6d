package org.netquorum.reservation.state;

/** Hashes reservation ids. A collision only makes a read wait or an attempt repeat. */
public final class ReservationKeys {
  private ReservationKeys() {}

  /** Returns a nonzero hash. It is stored in the log and in snapshots, so it must never change. */
  public static long hashId(String id) {
    long hash = 0;
    for (int index = 0; index < id.length(); index++) {
      hash = mixValue(hash, id.charAt(index));
    }
    return hash == 0 ? 1 : hash;
  }

  /** Returns a hash of the sequence, as stable as that of {@link #hashId}. */
  public static long hashValues(long... values) {
    long hash = 0;
    for (long value : values) {
      hash = mixValue(hash, value);
    }
    return hash;
  }

  /**
   * Returns the identity of a request. Its {@code historyKey} alone can equal that of a request of
   * another id, if the request ids are small.
   */
  public static long qualifyKey(long historyKey, long idKey) {
    return mixValue(mixValue(0, historyKey), idKey);
  }

  /** Returns the key of the cancellation of a reserve. */
  public static long hashCancellation(String id, long callerRequestId) {
    return hashValues(hashId(id), callerRequestId);
  }

  private static long mixValue(long hash, long value) {
    long product = (hash ^ value) * 0x9E3779B97F4A7C15L;
    return product ^ (product >>> 29);
  }
}
