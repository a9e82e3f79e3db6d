package org.netquorum.view;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.ints.Int2ObjectArrayMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import org.netquorum.model.Inventory;
import org.netquorum.view.wire.SwitchReport;

/** What the owner knows about the ports of one switch. */
final class OwnedSwitch {
  final int index;
  private long epoch;
  boolean reachable;
  boolean excluded;
  boolean demoted;
  boolean overlapping;
  long vouchedNanos = ViewClock.NEVER;

  /** Includes ports that the inventory may list later. */
  private final IntOpenHashSet upPorts = new IntOpenHashSet();

  private final Int2ObjectMap<FlapPenalty> penaltiesByPort = new Int2ObjectArrayMap<>();
  private int reportedLinkCount;

  OwnedSwitch(int index) {
    this.index = index;
  }

  void setEpoch(long newEpoch) {
    demoted &= newEpoch == epoch;
    overlapping &= demoted;
    epoch = newEpoch;
  }

  void replaceUpPorts(int[] ports) {
    upPorts.clear();
    upPorts.addAll(IntArrayList.wrap(ports));
  }

  /** Returns whether the state of the port changed. */
  boolean setPortUp(int port, boolean up, long nowNanos) {
    if (up) {
      return upPorts.add(port);
    }
    boolean changed = upPorts.remove(port);
    if (changed) {
      penaltiesByPort.computeIfAbsent(port, _ -> new FlapPenalty(nowNanos)).recordFailure(nowNanos);
    }
    return changed;
  }

  /** Returns whether the damping of any port ended. */
  boolean decayPenalties(long nowNanos) {
    if (penaltiesByPort.isEmpty()) {
      return false;
    }
    boolean changed = false;
    for (FlapPenalty penalty : penaltiesByPort.values()) {
      boolean wasDamped = penalty.isDamped();
      penalty.applyDecay(nowNanos);
      changed |= wasDamped != penalty.isDamped();
    }
    penaltiesByPort.values().removeIf(FlapPenalty::isNegligible);
    return changed;
  }

  boolean hasUnreportedLinks(TopologyTable table) {
    return table.getLinks(index).length != reportedLinkCount;
  }

  SwitchReport.Builder createReport(TopologyTable table) {
    Inventory inventory = table.getInventory();
    int[] links = table.getLinks(index);
    reportedLinkCount = links.length;
    byte[] flags = new byte[links.length];
    for (int position = 0; position < links.length; position++) {
      flags[position] = getFlags(inventory.getSourcePort(links[position]));
    }
    return SwitchReport.newBuilder()
        .setSwitchIndex(index)
        .setEpoch(epoch)
        .setPorts(ByteString.copyFrom(flags))
        .setExcluded(excluded)
        .setOverlapping(overlapping);
  }

  private byte getFlags(int port) {
    if (!reachable) {
      return PortFlags.UNREACHABLE;
    }
    FlapPenalty penalty = penaltiesByPort.get(port);
    return (byte)
        ((upPorts.contains(port) ? 0 : PortFlags.DOWN)
            | (penalty != null && penalty.isDamped() ? PortFlags.DAMPED : 0));
  }
}
