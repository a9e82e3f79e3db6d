package org.netquorum.southbound;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.BitSet;

/** The meters that a switch is known to hold, and the allocation of their ids. */
final class MeterTable {
  /** The rate of a meter that the switch does not hold. */
  static final long ABSENT = -1;

  /** Above every id that {@link #allocate} can reach; keeps foreign ids out of the bit set. */
  private static final int ID_LIMIT = 1 << 23;

  private final Int2LongOpenHashMap ratesKbps = new Int2LongOpenHashMap(0);
  private final BitSet usedIds = new BitSet(0);

  /** Reserves the lowest free id. */
  int allocate() {
    int meterId = usedIds.nextClearBit(1);
    usedIds.set(meterId);
    return meterId;
  }

  void free(int meterId) {
    ratesKbps.remove(meterId);
    setUsed(meterId, false);
  }

  int getMeterCount() {
    return ratesKbps.size();
  }

  long getRate(int meterId) {
    return ratesKbps.getOrDefault(meterId, ABSENT);
  }

  void setRate(int meterId, long rateKbps) {
    ratesKbps.put(meterId, rateKbps);
    setUsed(meterId, true);
  }

  private void setUsed(int meterId, boolean used) {
    if (meterId > 0 && meterId < ID_LIMIT) {
      usedIds.set(meterId, used);
    }
  }
}
