package org.netquorum.reservation.state;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.EncodedRecord;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.ReservationRecord.Phase;

/**
 * The bandwidth of the reservations whose match names an access port, per direction. A {@code DOWN}
 * reservation keeps its booking, so an access port never prevents a restoration. Thread-safe.
 */
public final class AccessPortBookings {
  /** The capacity of a port that the inventory does not list. */
  public static final long NO_CAPACITY_LIMIT = Long.MAX_VALUE;

  /** One direction of a port: inbound where traffic enters a path, outbound where it leaves. */
  public record PortDirection(int switchIndex, int port, boolean isInbound) {
    public long getCapacityMbps(Inventory inventory) {
      return AccessPortBookings.getCapacityMbps(inventory, switchIndex, port);
    }

    private long createKey() {
      return AccessPortBookings.createKey(switchIndex, port, isInbound);
    }
  }

  private final Long2LongOpenHashMap reservedMbps = new Long2LongOpenHashMap();
  private final Long2LongOpenHashMap downMbps = new Long2LongOpenHashMap();
  private final Long2LongOpenHashMap retiringMbps = new Long2LongOpenHashMap();

  /** Returns the sum over the active reservations whose traffic enters on {@code port}. */
  public long getInboundMbps(int switchIndex, int port) {
    return getActiveMbps(createKey(switchIndex, port, /* isInbound= */ true));
  }

  /** Returns the sum over the active reservations whose traffic leaves on {@code port}. */
  public long getOutboundMbps(int switchIndex, int port) {
    return getActiveMbps(createKey(switchIndex, port, /* isInbound= */ false));
  }

  private synchronized long getActiveMbps(long key) {
    return reservedMbps.get(key) - downMbps.get(key);
  }

  /** Returns the bandwidth of the reservations that are not released. */
  public synchronized long getReservedMbps(PortDirection direction) {
    return reservedMbps.get(direction.createKey());
  }

  /** Returns the bandwidth that unconfirmed releases and shrinks still book. */
  public synchronized long getRetiringMbps(PortDirection direction) {
    return retiringMbps.get(direction.createKey());
  }

  public synchronized long getBookedMbps(PortDirection direction) {
    return getReservedMbps(direction) + getRetiringMbps(direction);
  }

  /** Returns what one direction of an unreleased record books on one of its ports. */
  static long getHeldMbps(ReservationRecord record, PortDirection direction, Inventory inventory) {
    return record.listHeldPaths().stream()
        .filter(path ->
            direction.isInbound()
                || path.links().length == 0
                || inventory.getTarget(path.links()[path.links().length - 1])
                    == direction.switchIndex())
        .mapToLong(path -> path.bookedMbps())
        .reduce(record.bandwidthMbps(), Math::max);
  }

  synchronized AccessPortBookings copy() {
    AccessPortBookings copy = new AccessPortBookings();
    copy.reservedMbps.putAll(reservedMbps);
    copy.downMbps.putAll(downMbps);
    copy.retiringMbps.putAll(retiringMbps);
    return copy;
  }

  /** Replaces the bookings of {@code before} by those of {@code after} in one step. */
  synchronized void replaceRecord(
      Inventory inventory, @Nullable EncodedRecord before, @Nullable EncodedRecord after) {
    addRecord(inventory, before, -1);
    addRecord(inventory, after, 1);
  }

  private void addRecord(Inventory inventory, @Nullable EncodedRecord record, int sign) {
    if (record != null && record.hasMatch()) {
      addBooking(inventory, record, /* isReverse= */ false, /* isInbound= */ true, sign);
      addBooking(inventory, record, /* isReverse= */ false, /* isInbound= */ false, sign);
      if (record.isBidirectional()) {
        addBooking(inventory, record, /* isReverse= */ true, /* isInbound= */ true, sign);
        addBooking(inventory, record, /* isReverse= */ true, /* isInbound= */ false, sign);
      }
    }
  }

  private void addBooking(
      Inventory inventory, EncodedRecord record, boolean isReverse, boolean isInbound, int sign) {
    boolean isAtSource = isInbound != isReverse;
    int switchIndex = isAtSource ? record.getSource() : record.getDestination();
    int port = isAtSource ? record.getInPort() : record.getEgressPort();
    if (port == 0) {
      return;
    }
    long bandwidthMbps = record.getPhase() == Phase.RELEASED ? 0 : record.getBandwidthMbps();
    long bookedMbps = bandwidthMbps;
    for (int path = record.getFirstPath();
        path < record.getLength();
        path = record.getNextPath(path)) {
      // A truncated path delivers nothing to the egress port.
      int hopCount = record.getHopCount(path);
      if (record.getPathRole(path).isReverse() == isReverse
          && (isInbound
              || hopCount == 0
              || inventory.getTarget(record.getLink(path, hopCount - 1)) == switchIndex)) {
        bookedMbps = Math.max(bookedMbps, record.getBookedMbps(path));
      }
    }
    long key = createKey(switchIndex, port, isInbound);
    addBandwidth(reservedMbps, key, sign * bandwidthMbps);
    addBandwidth(downMbps, key, record.getPhase() == Phase.DOWN ? sign * bandwidthMbps : 0);
    addBandwidth(retiringMbps, key, sign * (bookedMbps - bandwidthMbps));
    if (sign > 0) {
      requireWithinCapacity(inventory, switchIndex, port, isInbound);
    }
  }

  synchronized void requireWithinCapacities(Inventory inventory, int switchIndex) {
    for (int port : inventory.getSwitchAttributes(switchIndex).accessCapacitiesMbps().keySet()) {
      requireWithinCapacity(inventory, switchIndex, port, /* isInbound= */ true);
      requireWithinCapacity(inventory, switchIndex, port, /* isInbound= */ false);
    }
  }

  private void requireWithinCapacity(
      Inventory inventory, int switchIndex, int port, boolean isInbound) {
    long key = createKey(switchIndex, port, isInbound);
    long bookedMbps = reservedMbps.get(key) + retiringMbps.get(key);
    long capacityMbps = getCapacityMbps(inventory, switchIndex, port);
    if (bookedMbps > capacityMbps) {
      throw new IllegalStateException(
          "P2 is violated: port %s of switch %d has %d Mbps booked and a capacity of %d Mbps"
              .formatted(Integer.toUnsignedString(port), switchIndex, bookedMbps, capacityMbps));
    }
  }

  private static long getCapacityMbps(Inventory inventory, int switchIndex, int port) {
    Map<Integer, Long> capacitiesMbps =
        inventory.getSwitchAttributes(switchIndex).accessCapacitiesMbps();
    Long capacityMbps = capacitiesMbps.isEmpty() ? null : capacitiesMbps.get(port);
    return capacityMbps == null ? NO_CAPACITY_LIMIT : capacityMbps;
  }

  private static void addBandwidth(Long2LongOpenHashMap sumsMbps, long key, long changeMbps) {
    if (changeMbps != 0 && sumsMbps.addTo(key, changeMbps) + changeMbps == 0) {
      sumsMbps.remove(key);
    }
  }

  private static long createKey(int switchIndex, int port, boolean isInbound) {
    return (2L * switchIndex + (isInbound ? 1 : 0)) << 32 | Integer.toUnsignedLong(port);
  }
}
