package org.netquorum.reservation.state;

/** Hashes reservation ids. A collision only makes a read wait or an attempt repeat. */
public final class ReservationKeys {
  private ReservationKeys() {}

  /** Returns a nonzero hash. It is stored in the log and in snapshots, so it must never change. */
  public static long hashId(String id) {
    long hash = 0;
    for (int index = 0; index < id.length(); index++) {
      hash = (hash ^ id.charAt(index)) * 0x9E3779B97F4A7C15L;
      hash ^= hash >>> 29;
    }
    return hash == 0 ? 1 : hash;
  }
}
