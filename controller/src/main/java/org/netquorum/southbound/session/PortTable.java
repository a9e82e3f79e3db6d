package org.netquorum.southbound.session;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.PortState;
import org.netquorum.model.SwitchCondition;
import org.netquorum.model.SwitchPort;
import org.netquorum.southbound.openflow.Dialect;
import org.netquorum.southbound.openflow.SwitchMessage;
import org.netquorum.southbound.openflow.SwitchMessage.Port;
import org.netquorum.southbound.rules.OwnedSwitchState;

/** The ports of one switch, from its listing and its port status messages. */
final class PortTable {
  private static final int MAX_LISTED_MISSING_COUNT = 16;

  private final Map<Integer, Port> portsByNumber = new HashMap<>();

  /** Whether the switch is known to set OFPPS_LIVE. Its absence then means a failed link. */
  private boolean reportsLiveness;

  private @Nullable Inventory checkedInventory;

  void startListing(Dialect dialect) {
    reportsLiveness |= dialect == Dialect.OPEN_VSWITCH;
    portsByNumber.clear();
  }

  void addListedPort(Port port) {
    reportsLiveness |= port.live();
    if (isMonitored(port)) {
      portsByNumber.put(port.number(), port);
    }
  }

  /** {@code changeListener} gets each port whose state {@code status} may have changed. */
  void applyStatus(SwitchMessage.PortStatus status, Consumer<Port> changeListener) {
    Port port = status.port();
    if (port.live() && !reportsLiveness) {
      reportsLiveness = true;
      portsByNumber.values().stream()
          .filter(other -> other.up() && !isUsable(other) && other.number() != port.number())
          .forEach(changeListener);
    }
    if (!isMonitored(port)) {
      return;
    }
    int portCount = portsByNumber.size();
    if (status.deleted()) {
      portsByNumber.remove(port.number());
    } else {
      portsByNumber.put(port.number(), port);
    }
    if (portsByNumber.size() != portCount) {
      invalidateCheck();
    }
    changeListener.accept(port);
  }

  int getPortCount() {
    return portsByNumber.size();
  }

  boolean hasCarrier(int portNumber) {
    Port port = portsByNumber.get(portNumber);
    return port != null && isUsable(port);
  }

  List<SwitchPort> listPorts() {
    return portsByNumber.values().stream().map(this::convertPort).toList();
  }

  SwitchPort convertPort(Port port) {
    PortState state = isUsable(port) ? PortState.UP : PortState.DOWN;
    boolean exists = portsByNumber.containsKey(port.number());
    return new SwitchPort(port.number(), exists ? state : PortState.ABSENT, port.speedMbps());
  }

  /**
   * The tunnel and patch ports of Open vSwitch are up without a speed or any feature. A device
   * whose speed OpenFlow has no feature bit for, such as 25 Gbit/s, still states its medium.
   */
  int[] findVirtualLinkPorts(Inventory inventory, int switchIndex, Dialect dialect) {
    return IntStream.of(inventory.getOutgoingLinks(switchIndex))
        .map(inventory::getSourcePort)
        .filter(number -> {
          Port port = portsByNumber.get(number);
          return dialect == Dialect.OPEN_VSWITCH
              && port != null
              && port.up()
              && port.speedMbps() == 0
              && !port.hasFeatures();
        })
        .toArray();
  }

  /** Makes the next {@link #checkPorts} compare the ports even with the same inventory. */
  void invalidateCheck() {
    checkedInventory = null;
  }

  /** Raises or clears {@code MISSING_PORTS}, unless neither the ports nor the inventory changed. */
  @SuppressWarnings("ReferenceEquality")
  void checkPorts(Inventory inventory, OwnedSwitchState state) {
    if (inventory == checkedInventory) {
      return;
    }
    checkedInventory = inventory;
    List<String> missingPorts =
        IntStream.of(inventory.getOutgoingLinks(state.getIndex()))
            .map(inventory::getSourcePort)
            .filter(port -> !portsByNumber.containsKey(port))
            .sorted()
            .mapToObj(Integer::toUnsignedString)
            .toList();
    if (missingPorts.isEmpty()) {
      state.clearCondition(SwitchCondition.MISSING_PORTS);
      return;
    }
    int listedCount = Math.min(missingPorts.size(), MAX_LISTED_MISSING_COUNT);
    state.raiseCondition(
        SwitchCondition.MISSING_PORTS,
        "lacks ports that the inventory lists: "
            + String.join(", ", missingPorts.subList(0, listedCount))
            + (missingPorts.size() > listedCount ? ", ..." : ""));
  }

  private static boolean isMonitored(Port port) {
    return !port.isReserved() || port.number() == SwitchPort.LOCAL_NUMBER;
  }

  /** LOCAL has no link, so a switch need not mark it as live. */
  private boolean isUsable(Port port) {
    return port.up() && (port.live() || !reportsLiveness || port.isReserved());
  }
}
