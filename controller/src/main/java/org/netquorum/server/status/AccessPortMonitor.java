package org.netquorum.server.status;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongRBTreeSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.EncodedRecord;
import org.netquorum.model.RecordChange;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.ReservationTable;
import org.netquorum.model.SwitchPort;
import org.netquorum.model.SwitchState;
import org.netquorum.model.SwitchStateTable;
import org.netquorum.reservation.state.AccessPortBookings;
import org.netquorum.reservation.state.ReservationStateMachine;

/**
 * Finds the faulty access ports that reservations use. A call checks only the ports whose switch or
 * reservations have changed since the previous one. State thread only.
 */
final class AccessPortMonitor implements ReservationTable.Listener {
  private final ReservationStateMachine reservations;
  private final SwitchStateTable switches;

  /** By switch and port: the number of reservation ends. */
  private final Long2IntOpenHashMap useCounts = new Long2IntOpenHashMap();

  /** The ports in {@link #useCounts}, by switch. */
  private final Int2ObjectOpenHashMap<IntSet> usedPorts = new Int2ObjectOpenHashMap<>();

  /** Guarded by itself, since the switch thread adds to it. */
  private final BitSet changedSwitches = new BitSet();

  private LongSet changedPorts = new LongOpenHashSet();
  private final LongSet downPorts = new LongRBTreeSet();
  private final LongSet slowPorts = new LongRBTreeSet();
  private final LongSet inPortsOnLinks = new LongRBTreeSet();
  private Inventory inventory = Inventory.EMPTY;

  AccessPortMonitor(ReservationStateMachine reservations, SwitchStateTable switches) {
    this.reservations = reservations;
    this.switches = switches;
  }

  /** Callable from any thread. */
  void markSwitchChanged(int switchIndex) {
    synchronized (changedSwitches) {
      changedSwitches.set(switchIndex);
    }
  }

  @Override
  public void onRecordChanged(RecordChange change) {
    EncodedRecord before = change.getBefore();
    EncodedRecord after = change.getAfter();
    if (before == null
        || after == null
        || before.getPhase() != after.getPhase()
        || (after.hasMatch() && before.getBandwidthMbps() != after.getBandwidthMbps())) {
      countRecord(after, 1);
      countRecord(before, -1);
    }
  }

  @Override
  public void onInventoryChanged(Inventory next) {
    next.findChangedLinks(inventory).stream()
        .takeWhile(index -> 2 * index < next.getDirectedLinkCount())
        .forEach(index -> {
          markSwitchChanged(next.getSource(2 * index));
          markSwitchChanged(next.getTarget(2 * index));
        });
    inventory = next;
  }

  @Override
  public void onSnapshotLoaded() {
    inventory = reservations.getInventory();
    useCounts.clear();
    usedPorts.clear();
    changedPorts.clear();
    downPorts.clear();
    slowPorts.clear();
    inPortsOnLinks.clear();
    for (int slot = 0; slot < reservations.getSlotLimit(); slot++) {
      countRecord(reservations.getState().viewRecord(slot), 1);
    }
  }

  List<String> describeProblems() {
    BitSet switchIndexes;
    synchronized (changedSwitches) {
      switchIndexes = (BitSet) changedSwitches.clone();
      changedSwitches.clear();
    }
    LongSet keys = changedPorts;
    changedPorts = new LongOpenHashSet();
    keys.forEach(this::checkPort);
    // In a partition, thousands of switches stay marked from call to call.
    for (int index = switchIndexes.nextSetBit(0);
        index >= 0;
        index = switchIndexes.nextSetBit(index + 1)) {
      if (!isAwaited(index)) {
        switchIndexes.clear(index);
        checkSwitch(index);
      }
    }
    synchronized (changedSwitches) {
      changedSwitches.or(switchIndexes);
    }
    return Stream.of(
            describePorts("access ports of reservations that are down or absent", downPorts),
            describePorts("access ports that are slower than their reservations", slowPorts),
            describePorts("ports of links that reservations name as in_port", inPortsOnLinks))
        .flatMap(lines -> lines)
        .toList();
  }

  private Stream<String> describePorts(String description, LongSet keys) {
    return ProblemText.describeElements(
        description, keys.size(), keys.longStream().mapToObj(this::formatPort));
  }

  private void countRecord(@Nullable EncodedRecord record, int increment) {
    if (record == null || record.getPhase() == ReservationRecord.Phase.RELEASED) {
      return;
    }
    int inPort = record.hasMatch() ? record.getInPort() : 0;
    int egressPort = record.hasMatch() ? record.getEgressPort() : 0;
    if (inPort != 0 || record.isBidirectional()) {
      countUse(record.getSource(), inPort, increment);
    }
    countUse(record.getDestination(), egressPort, increment);
  }

  /** A {@code matchPort} of 0 is the local port, on which the record books nothing. */
  private void countUse(int switchIndex, int matchPort, int increment) {
    int port = matchPort == 0 ? SwitchPort.LOCAL_NUMBER : matchPort;
    long key = createKey(switchIndex, port);
    int previousCount = useCounts.addTo(key, increment);
    if (previousCount == 0) {
      usedPorts.computeIfAbsent(switchIndex, _ -> new IntOpenHashSet(1)).add(port);
    }
    if (previousCount + increment > 0) {
      if (previousCount == 0 || matchPort != 0) {
        changedPorts.add(key);
      }
      return;
    }
    useCounts.remove(key);
    usedPorts.get(switchIndex).remove(port);
    changedPorts.remove(key);
    downPorts.remove(key);
    slowPorts.remove(key);
    inPortsOnLinks.remove(key);
  }

  private void checkSwitch(int switchIndex) {
    IntSet ports = usedPorts.get(switchIndex);
    if (ports != null && checkReachable(switchIndex)) {
      ports.forEach(port -> checkPort(createKey(switchIndex, port)));
    }
  }

  /** The ports of any other switch keep their last state, and are checked by a later call. */
  private boolean checkReachable(int switchIndex) {
    boolean isReachable = switches.getSwitchState(switchIndex) == SwitchState.REACHABLE;
    if (!isReachable && !inventory.isSwitchRemoved(switchIndex)) {
      markSwitchChanged(switchIndex);
    }
    return isReachable;
  }

  /** The view may report a switch that the inventory lacks, which has no reservations yet. */
  private boolean isAwaited(int switchIndex) {
    return switches.getSwitchState(switchIndex) != SwitchState.REACHABLE
        && switchIndex < inventory.getSwitchCount()
        && !inventory.isSwitchRemoved(switchIndex);
  }

  private void checkPort(long key) {
    int switchIndex = (int) (key >>> 32);
    int port = (int) key;
    if (!checkReachable(switchIndex)) {
      return;
    }
    AccessPortBookings bookings = reservations.getBookings().getAccessPorts();
    long inboundMbps = bookings.getInboundMbps(switchIndex, port);
    long reservedMbps = Math.max(inboundMbps, bookings.getOutboundMbps(switchIndex, port));
    boolean isOnLink = inventory.findLink(switchIndex, port) >= 0;
    // The state of a link's port is reported with its link.
    boolean isDown = !isOnLink && switches.getPortState(switchIndex, port).isFailed();
    setMembership(downPorts, key, isDown);
    setMembership(
        slowPorts, key, !isDown && switches.isPortSlowerThan(switchIndex, port, reservedMbps));
    setMembership(inPortsOnLinks, key, isOnLink && inboundMbps > 0);
  }

  private static void setMembership(LongSet keys, long key, boolean isMember) {
    if (isMember) {
      keys.add(key);
    } else {
      keys.remove(key);
    }
  }

  private static long createKey(int switchIndex, int port) {
    return (long) switchIndex << 32 | Integer.toUnsignedLong(port);
  }

  private String formatPort(long key) {
    int port = (int) key;
    return inventory.getSwitch((int) (key >>> 32)).id()
        + ":"
        + (port == SwitchPort.LOCAL_NUMBER ? "LOCAL" : Integer.toUnsignedString(port));
  }
}
