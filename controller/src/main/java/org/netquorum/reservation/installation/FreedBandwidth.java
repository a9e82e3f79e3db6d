package org.netquorum.reservation.installation;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Arrays;
import org.netquorum.model.ReservationRecord;

/**
 * The bandwidth that this controller's replies have reported as free while its replica still books
 * it. Searches count it as free, so a client's next request gets the path that its release has
 * opened. The confirmation usually reaches the leader first; otherwise the leader searches again.
 *
 * <p>Only the state thread writes. Searches read without synchronization, as they read bookings.
 */
final class FreedBandwidth {
  private final Int2ObjectOpenHashMap<ReservationRecord> records = new Int2ObjectOpenHashMap<>();
  private volatile int[] mbpsByLink = new int[0];

  long getFreedMbps(int link) {
    int[] values = mbpsByLink;
    return link < values.length ? values[link] : 0;
  }

  /** Counts what the confirmation of {@code record}'s revision frees on its newest path. */
  void addRecord(ReservationRecord record, int directedLinkCount) {
    if (computeFreedMbps(record) > 0 && records.putIfAbsent(record.slot(), record) == null) {
      if (mbpsByLink.length < directedLinkCount) {
        mbpsByLink = Arrays.copyOf(mbpsByLink, directedLinkCount);
      }
      updateLinks(record, 1);
    }
  }

  void removeRecord(int slot) {
    if (records.containsKey(slot)) {
      updateLinks(records.remove(slot), -1);
    }
  }

  void removeAllRecords() {
    records.clear();
    Arrays.fill(mbpsByLink, 0);
  }

  private void updateLinks(ReservationRecord record, int sign) {
    int changeMbps = sign * computeFreedMbps(record);
    int[] values = mbpsByLink;
    for (int link : record.paths().getLast().links()) {
      values[link] += changeMbps;
    }
  }

  private static int computeFreedMbps(ReservationRecord record) {
    long keptMbps = record.getCurrentPath() == null ? 0 : record.bandwidthMbps();
    return record.paths().isEmpty() ? 0 : (int) (record.paths().getLast().bookedMbps() - keptMbps);
  }
}
