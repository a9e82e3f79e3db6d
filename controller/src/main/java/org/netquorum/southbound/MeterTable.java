package org.netquorum.southbound;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.BitSet;
import org.netquorum.southbound.openflow.SwitchMessage;

/** The meters that a switch is known to hold, and the allocation of their ids. */
final class MeterTable {
  /** The rate of a meter that the switch does not hold. */
  static final long ABSENT = -1;

  /** Lower ids are left to other writers (journal/meter-ids.md). */
  static final int FIRST_ID = 101;

  /** Above every id that {@link #allocate} can reach; keeps foreign ids out of the bit set. */
  private static final int ID_LIMIT = 1 << 23;

  private final Int2LongOpenHashMap ratesKbps = new Int2LongOpenHashMap(0);
  private final BitSet usedIds = new BitSet(0);

  /**
   * Returns whether an owner of the switch could have written {@code meter}. Meters have no cookie,
   * so the id, the format and a rate in whole Mbit/s are the only evidence.
   */
  static boolean hasOwnFormat(SwitchMessage.Meter meter, boolean hadLegacyOwner) {
    return (isAllocatable(meter.meterId()) || (hadLegacyOwner && isLegacyId(meter.meterId())))
        && meter.rateKbps() > 0
        && meter.rateKbps() % 1000 == 0;
  }

  /** Returns whether only release 0.1.0 allocates {@code meterId}. */
  static boolean isLegacyId(int meterId) {
    return meterId > 0 && meterId < FIRST_ID;
  }

  private static boolean isAllocatable(int meterId) {
    return meterId >= FIRST_ID && meterId < ID_LIMIT;
  }

  /** Reserves the lowest free id. */
  int allocate() {
    int meterId = usedIds.nextClearBit(FIRST_ID);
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
    if (isAllocatable(meterId)) {
      usedIds.set(meterId, used);
    }
  }
}
