package org.netquorum.reservation.state;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import org.netquorum.model.EncodedRecord;
import org.netquorum.model.ReservationRecord;

/**
 * The bandwidth of the active reservations whose match names an access port, per direction.
 * Thread-safe.
 */
public final class AccessPortBookings {
  private final Long2LongOpenHashMap inboundMbps = new Long2LongOpenHashMap();
  private final Long2LongOpenHashMap outboundMbps = new Long2LongOpenHashMap();

  /** Returns the sum over the reservations whose {@code in_port} is {@code port}. */
  public synchronized long getInboundMbps(int switchIndex, int port) {
    return inboundMbps.get(createKey(switchIndex, port));
  }

  /** Returns the sum over the reservations whose {@code egress_port} is {@code port}. */
  public synchronized long getOutboundMbps(int switchIndex, int port) {
    return outboundMbps.get(createKey(switchIndex, port));
  }

  synchronized AccessPortBookings copy() {
    AccessPortBookings copy = new AccessPortBookings();
    copy.inboundMbps.putAll(inboundMbps);
    copy.outboundMbps.putAll(outboundMbps);
    return copy;
  }

  /** Adds the record's bandwidth if {@code sign} is 1, and removes it if it is -1. */
  void addRecord(EncodedRecord record, int sign) {
    if (record.hasMatch() && record.getPhase() == ReservationRecord.Phase.ACTIVE) {
      long changeMbps = (long) sign * record.getBandwidthMbps();
      addBandwidth(inboundMbps, record.getSource(), record.getInPort(), changeMbps);
      addBandwidth(outboundMbps, record.getDestination(), record.getEgressPort(), changeMbps);
    }
  }

  private synchronized void addBandwidth(
      Long2LongOpenHashMap sumsMbps, int switchIndex, int port, long changeMbps) {
    long key = createKey(switchIndex, port);
    if (port != 0 && sumsMbps.addTo(key, changeMbps) + changeMbps == 0) {
      sumsMbps.remove(key);
    }
  }

  private static long createKey(int switchIndex, int port) {
    return (long) switchIndex << 32 | Integer.toUnsignedLong(port);
  }
}
