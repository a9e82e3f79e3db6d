package org.netquorum.emulator;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.netquorum.inventory.Inventory;
import org.netquorum.switchmodel.OpenFlow;

/** The link ports and access ports of one switch. They survive a restart of the switch. */
final class SwitchPorts {
  /** At the start, each port up to this number that has no link is an access port. */
  private static final int LAST_DEFAULT_PORT = 64;

  private static final long MIN_ACCESS_SPEED_MBPS = 10_000;

  private final EmulatedSwitch device;
  private final Inventory inventory;
  private final Int2IntOpenHashMap linksByPort;
  private final BitSet existingPorts = new BitSet();
  private final BitSet downAccessPorts = new BitSet();
  private final Int2LongOpenHashMap changedSpeedsMbps = new Int2LongOpenHashMap(0);
  private long accessSpeedMbps = MIN_ACCESS_SPEED_MBPS;

  SwitchPorts(EmulatedSwitch device, Inventory inventory) {
    this.device = device;
    this.inventory = inventory;
    existingPorts.set(1, LAST_DEFAULT_PORT + 1);
    linksByPort = new Int2IntOpenHashMap(inventory.getOutgoingLinks(device.index).length);
    for (int link : inventory.getOutgoingLinks(device.index)) {
      int port = inventory.getSourcePort(link);
      requireValidNumber(port);
      linksByPort.put(port, link);
      existingPorts.set(port);
      accessSpeedMbps = Math.max(accessSpeedMbps, inventory.getCapacityMbps(link));
    }
  }

  /** Returns the directed link that leaves on {@code port}, or -1. */
  int findLink(int port) {
    return linksByPort.getOrDefault(port, -1);
  }

  /** Returns the port numbers in ascending order, without LOCAL. */
  IntStream listPorts() {
    return existingPorts.stream();
  }

  /** Returns whether {@code port} exists and has a carrier. */
  boolean isUp(int port) {
    int link = findLink(port);
    return link >= 0
        ? device.network.isPortUp(link)
        : port == OpenFlow.PORT_LOCAL || (hasPort(port) && !downAccessPorts.get(port));
  }

  long getSpeedMbps(int port) {
    if (port == OpenFlow.PORT_LOCAL) {
      return 0;
    }
    int link = findLink(port);
    return changedSpeedsMbps.getOrDefault(
        port, link < 0 ? accessSpeedMbps : inventory.getCapacityMbps(link));
  }

  void setSpeed(int port, long speedMbps) {
    requirePort(hasPort(port), port, "does not exist");
    changedSpeedsMbps.put(port, speedMbps);
    sendPortStatus(OpenFlow.PORT_REASON_MODIFY, port);
  }

  void setAccessPortUp(int port, boolean up) {
    requireAccessPort(port);
    if (isUp(port) != up) {
      downAccessPorts.set(port, !up);
      sendPortStatus(OpenFlow.PORT_REASON_MODIFY, port);
    }
  }

  void addAccessPort(int port) {
    requireValidNumber(port);
    requirePort(!hasPort(port), port, "already exists");
    existingPorts.set(port);
    sendPortStatus(OpenFlow.PORT_REASON_ADD, port);
  }

  void removeAccessPort(int port) {
    requireAccessPort(port);
    existingPorts.clear(port);
    downAccessPorts.clear(port);
    sendPortStatus(OpenFlow.PORT_REASON_DELETE, port);
  }

  private boolean hasPort(int port) {
    return port > 0 && existingPorts.get(port);
  }

  private void sendPortStatus(int reason, int port) {
    device.network.writePortStatus(device, reason, port);
    device.network.flushPortEvents();
  }

  private void requireValidNumber(int port) {
    requirePort(OpenFlow.isPortNumber(port), port, "must be from 1 to " + OpenFlow.MAX_PORT_NUMBER);
  }

  private void requireAccessPort(int port) {
    requirePort(hasPort(port), port, "does not exist");
    requirePort(findLink(port) < 0, port, "belongs to a link");
  }

  private void requirePort(boolean condition, int port, String predicate) {
    if (!condition) {
      throw new IllegalArgumentException(
          "port %d of switch \"%s\" %s"
              .formatted(port, inventory.getSwitch(device.index).id(), predicate));
    }
  }
}
