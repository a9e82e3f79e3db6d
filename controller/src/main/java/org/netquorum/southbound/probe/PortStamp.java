package org.netquorum.southbound.probe;

import org.netquorum.inventory.Inventory;

/**
 * A port, as its switch writes it into the two addresses of a probe. Both are locally administered
 * unicast addresses, which leaves 64 bits for the dpid and 22 for the port.
 *
 * @param port the low 22 bits of the port number, or {@link #UNLINKED_PORT}
 */
record PortStamp(long dpid, int port) {
  /** Stands for every port that has no link in the inventory. */
  static final int UNLINKED_PORT = 0;

  private static final int PORT_MASK = (1 << 22) - 1;
  private static final long LOCAL_UNICAST = 0x02L << 40;

  PortStamp {
    port &= PORT_MASK;
  }

  static PortStamp ofSource(Inventory inventory, int directedLink) {
    return new PortStamp(
        inventory.getSwitch(inventory.getSource(directedLink)).dpid(),
        inventory.getSourcePort(directedLink));
  }

  static PortStamp decode(long destinationAddress, long sourceAddress) {
    return new PortStamp(
        destinationAddress << 24 | (sourceAddress >>> 16 & 0xff_ffff),
        (int) (sourceAddress >>> 42 << 16 | (sourceAddress & 0xffff)));
  }

  /** Does not depend on the port. */
  long getDestinationAddress() {
    return LOCAL_UNICAST | dpid >>> 24;
  }

  long getSourceAddress() {
    return (long) (port >>> 16) << 42 | LOCAL_UNICAST | (dpid & 0xff_ffff) << 16 | (port & 0xffff);
  }

  String describe(Inventory inventory) {
    int switchIndex = inventory.findSwitchByDpid(dpid);
    String name =
        switchIndex < 0
            ? "dpid " + Long.toUnsignedString(dpid)
            : inventory.getSwitch(switchIndex).id();
    return port == UNLINKED_PORT ? "a port of " + name + " that has no link" : name + ":" + port;
  }
}
