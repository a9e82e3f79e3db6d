package org.netquorum.reservation.state;

import java.util.concurrent.TimeUnit;

/**
 * The sizes of the request history, which must be equal on all controllers. A simulation uses small
 * ones.
 *
 * @param historyCapacity the number of recent outcomes that the {@link RequestHistory} keeps
 * @param maxMemoryEntryCount the capacity of the {@link RequestMemory} on a large heap
 * @param retentionMillis the logged time for which that memory keeps an entry
 */
public record RequestLimits(int historyCapacity, int maxMemoryEntryCount, long retentionMillis) {
  /**
   * The history covers the client's 15 s of retries at up to 30,000 writes/s. The shared part of
   * the memory holds 2,000 writes/s that each add an outcome and a cancellation.
   */
  public static final RequestLimits DEFAULT =
      new RequestLimits(1 << 19, 6_000_000, TimeUnit.MINUTES.toMillis(15));

  /** Returns the time between the leader's advances of the logged time: 5 s by default. */
  public long getClockPeriodMillis() {
    return retentionMillis / 180;
  }

  /** Returns how long a generation of the memory accepts entries: 30 s by default. */
  long getGenerationMillis() {
    return retentionMillis / 30;
  }
}
