package org.netquorum.reservation.state;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.BitSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.netquorum.model.Demand;
import org.netquorum.model.EncodedRecord;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.ReservationRecord.Phase;
import org.netquorum.model.TrafficMatch;

/**
 * Keeps other traffic off the port, or the VLAN of a port, to which an Ethernet service delivers
 * (journal/bugs/MINOR-201-egress-ports-are-not-exclusive.md). It counts the egresses of all records
 * by a hash, so that the records of a switch are read only if one of them probably conflicts.
 */
final class EgressIndex {
  // Keys in addition to the VLAN ids, under which only Ethernet services are counted.
  private static final int ANY_ETHERNET = -1;
  private static final int ANY_IPV4 = -2;

  /** IPv4 traffic is counted under this key plus its VLAN id. */
  private static final int FIRST_IPV4_VLAN = 1 << 16;

  /** Where one direction delivers. With {@code vlan} 0, its packets may have any tag. */
  private record Egress(int switchIndex, int port, int vlan, boolean isEthernet) {
    static @Nullable Egress of(Demand direction) {
      TrafficMatch match = direction.match();
      return match == null || match.egressPort() == 0
          ? null
          : new Egress(
              direction.destination(),
              match.egressPort(),
              direction.isEthernet() ? match.egressVlan() : match.vlan(),
              direction.isEthernet());
    }

    boolean overlaps(@Nullable Egress other) {
      return other != null
          && switchIndex == other.switchIndex
          && port == other.port
          && (vlan == other.vlan || vlan == 0 || other.vlan == 0);
    }
  }

  private final Long2IntOpenHashMap counts;

  EgressIndex() {
    counts = new Long2IntOpenHashMap();
  }

  EgressIndex(EgressIndex original) {
    counts = original.counts.clone();
  }

  /** Call it with {@code sign} 1 when the record is created, and with -1 when it is deleted. */
  void countRecord(EncodedRecord record, int sign) {
    if (record.isEthernet()) {
      for (Demand direction : record.decodeDemand().listDirections()) {
        Egress egress = Objects.requireNonNull(Egress.of(direction));
        addCount(egress.switchIndex(), egress.port(), egress.vlan(), sign);
        addCount(egress.switchIndex(), egress.port(), ANY_ETHERNET, sign);
      }
    } else if (record.hasMatch() && record.getEgressPort() != 0) {
      int vlanKey = FIRST_IPV4_VLAN + record.getVlan();
      addCount(record.getDestination(), record.getEgressPort(), vlanKey, sign);
      addCount(record.getDestination(), record.getEgressPort(), ANY_IPV4, sign);
      if (record.isBidirectional()) {
        addCount(record.getSource(), record.getInPort(), vlanKey, sign);
        addCount(record.getSource(), record.getInPort(), ANY_IPV4, sign);
      }
    }
  }

  /** See {@link ReplicaState#findEgressConflict}. */
  @Nullable ReservationRecord findConflict(Demand demand, RecordStore store) {
    ReservationRecord released = null;
    for (Demand direction : demand.listDirections()) {
      Egress egress = Egress.of(direction);
      if (egress == null || !mayConflict(direction)) {
        continue;
      }
      BitSet slots = findSlotsOnPort(egress, store);
      for (int slot = slots.nextSetBit(0); slot >= 0; slot = slots.nextSetBit(slot + 1)) {
        ReservationRecord record = Objects.requireNonNull(store.getRecord(slot));
        if (record.listDirections().stream().anyMatch(other -> conflicts(egress, other))) {
          if (record.phase() != Phase.RELEASED) {
            return record;
          }
          released = record;
        }
      }
    }
    return released;
  }

  /** A released direction delivers until a confirmation or a gate has freed its paths. */
  private static boolean conflicts(Egress egress, ReservationRecord direction) {
    return egress.overlaps(Egress.of(direction.demand()))
        && (direction.phase() == Phase.RELEASED
            ? egress.isEthernet()
                && direction.legs().stream().anyMatch(leg -> !leg.paths().isEmpty())
            : egress.isEthernet() || direction.demand().isEthernet());
  }

  private static BitSet findSlotsOnPort(Egress egress, RecordStore store) {
    BitSet slots = new BitSet();
    EncodedRecord view = new EncodedRecord();
    store.index.forEachToSwitch(
        egress.switchIndex(),
        slot -> {
          store.viewRecord(slot, view);
          if (view.hasMatch() && view.getEgressPort() == egress.port()) {
            slots.set(slot);
          }
        });
    store.index.forEachFromSwitch(
        egress.switchIndex(),
        slot -> {
          store.viewRecord(slot, view);
          if (view.hasMatch() && view.isBidirectional() && view.getInPort() == egress.port()) {
            slots.set(slot);
          }
        });
    return slots;
  }

  /** Reads no record. {@code direction} must have an egress port. */
  boolean mayConflict(Demand direction) {
    Egress egress = Objects.requireNonNull(Egress.of(direction));
    return (egress.isEthernet() && hasOverlap(egress, ANY_IPV4, FIRST_IPV4_VLAN))
        || hasOverlap(egress, ANY_ETHERNET, /* firstVlanKey= */ 0);
  }

  private boolean hasOverlap(Egress egress, int anyVlanKey, int firstVlanKey) {
    return egress.vlan() == 0
        ? isCounted(egress, anyVlanKey)
        : isCounted(egress, firstVlanKey + egress.vlan()) || isCounted(egress, firstVlanKey);
  }

  private boolean isCounted(Egress egress, int vlanKey) {
    return counts.containsKey(hashKey(egress.switchIndex(), egress.port(), vlanKey));
  }

  private void addCount(int switchIndex, int port, int vlanKey, int sign) {
    long key = hashKey(switchIndex, port, vlanKey);
    if (counts.addTo(key, sign) + sign == 0) {
      counts.remove(key);
    }
  }

  private static long hashKey(int switchIndex, int port, int vlanKey) {
    return ReservationKeys.qualifyKey(
        (long) switchIndex << 32 | Integer.toUnsignedLong(port), vlanKey);
  }
}
