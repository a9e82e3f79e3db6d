package org.netquorum.reservation.request;

import java.util.BitSet;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.EncodedRecord;
import org.netquorum.model.ReservationIndex;
import org.netquorum.reservation.Arguments;
import org.netquorum.reservation.state.ReplicaState;

/**
 * The filters of a listing. Only the paths that a reply shows count, and so no retiring ones.
 *
 * @param state null selects all states
 * @param switchId empty selects all switches
 * @param port a port of that switch; 0 selects all
 * @param tenant a stored name; null selects all tenants
 * @param isUnprotected whether it selects only reservations that lack the standby path that they
 *     ask for
 */
public record ReservationFilter(
    ReservationIndex.@Nullable State state,
    String switchId,
    int port,
    @Nullable String tenant,
    boolean isUnprotected) {
  public static final ReservationFilter ALL = new ReservationFilter(null, "", 0);

  public ReservationFilter(ReservationIndex.@Nullable State state, String switchId, int port) {
    this(state, switchId, port, null, /* isUnprotected= */ false);
  }

  /**
   * Returns a test of the slots, valid until {@code replica} changes. It reads only the records
   * that the indexes select. Throws {@code NOT_FOUND} for an unknown switch or tenant.
   */
  public IntPredicate createSlotTest(ReplicaState replica) {
    IntPredicate test =
        isUnprotected
            ? createTestOfAllTenants(replica).and(replica.getIndex()::lacksStandby)
            : createTestOfAllTenants(replica);
    if (tenant == null) {
      return test;
    }
    Arguments.resolveTenant(replica.getTenants(), tenant);
    return slot -> replica.getTenantIndex().getTenant(slot).equals(tenant) && test.test(slot);
  }

  private IntPredicate createTestOfAllTenants(ReplicaState replica) {
    ReservationIndex index = replica.getIndex();
    if (switchId.isEmpty()) {
      return slot -> index.hasState(slot, state);
    }
    Inventory inventory = replica.getInventory();
    int switchIndex = Arguments.resolveSwitch(inventory, switchId);
    int portLink = port == 0 ? -1 : inventory.findLink(switchIndex, port);
    BitSet candidates = new BitSet();
    Predicate<EncodedRecord> test;
    if (portLink >= 0) {
      index.forEachOnLink(portLink, candidates::set);
      index.forEachOnLink(portLink ^ 1, candidates::set);
      test = record -> hasCurrentLink(record, link -> link / 2 == portLink / 2);
    } else {
      index.forEachFromSwitch(switchIndex, candidates::set);
      index.forEachToSwitch(switchIndex, candidates::set);
      if (port == 0) {
        for (int link : inventory.getAllOutgoingLinks(switchIndex)) {
          index.forEachOnLink(link, candidates::set);
        }
        test = record -> usesSwitch(record, inventory, switchIndex);
      } else {
        test = record -> usesAccessPort(record, switchIndex);
      }
    }
    return slot ->
        candidates.get(slot)
            && index.hasState(slot, state)
            && test.test(Objects.requireNonNull(replica.viewRecord(slot)));
  }

  private static boolean usesSwitch(EncodedRecord record, Inventory inventory, int switchIndex) {
    return record.getSource() == switchIndex
        || record.getDestination() == switchIndex
        || hasCurrentLink(record, link -> inventory.getSource(link) == switchIndex);
  }

  private boolean usesAccessPort(EncodedRecord record, int switchIndex) {
    return record.hasMatch()
        && ((record.getSource() == switchIndex && record.getInPort() == port)
            || (record.getDestination() == switchIndex && record.getEgressPort() == port));
  }

  private static boolean hasCurrentLink(EncodedRecord record, IntPredicate test) {
    for (int path = record.getFirstPath();
        path < record.getLength();
        path = record.getNextPath(path)) {
      int hopCount = record.isCurrentPath(path) ? record.getHopCount(path) : 0;
      for (int hop = 0; hop < hopCount; hop++) {
        if (test.test(record.getLink(path, hop))) {
          return true;
        }
      }
    }
    return false;
  }
}
