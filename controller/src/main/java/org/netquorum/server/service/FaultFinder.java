package org.netquorum.server.service;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.netquorum.api.ReservationFault;
import org.netquorum.api.ReservationFault.Reason;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.Demand;
import org.netquorum.model.LinkState;
import org.netquorum.model.LinkStateTable;
import org.netquorum.model.PathVersion;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.SwitchCondition;
import org.netquorum.model.SwitchPort;
import org.netquorum.model.SwitchState;
import org.netquorum.model.SwitchStateTable;
import org.netquorum.model.TrafficMatch;
import org.netquorum.reservation.DemandLinks;
import org.netquorum.reservation.ReservationView;
import org.netquorum.reservation.state.AccessPortBookings;
import org.netquorum.reservation.state.LinkBookings;
import org.netquorum.southbound.foreign.OverridingRules;
import org.netquorum.southbound.openflow.FlowMatch;
import org.netquorum.southbound.openflow.Pipeline;
import org.netquorum.southbound.rules.RuleLayout;

/** Compares one reservation with the local view, in a few lock-free lookups per hop. */
final class FaultFinder {
  private final ReservationView view;
  private final LinkBookings bookings;
  private final LinkStateTable linkStates;
  private final SwitchStateTable switchStates;
  private final boolean isReady;
  private final List<ReservationFault> faults = new ArrayList<>();

  FaultFinder(
      ReservationView view,
      LinkBookings bookings,
      LinkStateTable linkStates,
      SwitchStateTable switchStates,
      boolean isReady) {
    this.view = view;
    this.bookings = bookings;
    this.linkStates = linkStates;
    this.switchStates = switchStates;
    this.isReady = isReady;
  }

  /** Returns the faults in path order. A reservation that is down has only those of its ends. */
  List<ReservationFault> findFaults() {
    Demand demand = view.record().demand();
    TrafficMatch match = demand.match();
    PathVersion path = view.record().getCurrentPath();
    boolean isTwoWay = view.record().isBidirectional();
    int inPort = match == null ? 0 : match.inPort();
    int egressPort = match == null ? 0 : match.egressPort();
    checkEnd(demand.source(), inPort, /* isIngress= */ true, /* isEgress= */ isTwoWay);
    checkSwitch(demand.source());
    if (path != null) {
      if (view.delayMicros() > demand.maxDelayMicros()) {
        addFault(Reason.DELAY_EXCEEDED, demand.source(), 0);
      }
      for (int link : path.links()) {
        checkLink(path, link);
        checkSwitch(view.inventory().getTarget(link));
      }
    } else if (demand.destination() != demand.source()) {
      checkSwitch(demand.destination());
    }
    if (demand.destination() != demand.source() || egressPort != inPort) {
      checkEnd(demand.destination(), egressPort, /* isIngress= */ isTwoWay, /* isEgress= */ true);
    }
    return faults;
  }

  /** A {@code port} of 0 is any port for an ingress, and LOCAL for an egress. */
  private void checkEnd(int switchIndex, int port, boolean isIngress, boolean isEgress) {
    if (port == 0) {
      if (isEgress && isPortDown(switchIndex, SwitchPort.LOCAL_NUMBER)) {
        addFault(Reason.ACCESS_PORT_DOWN, switchIndex, 0);
      }
      return;
    }
    if (isIngress && view.inventory().findLink(switchIndex, port) >= 0) {
      addFault(Reason.IN_PORT_ON_LINK, switchIndex, port);
    }
    if (isPortDown(switchIndex, port)) {
      addFault(Reason.ACCESS_PORT_DOWN, switchIndex, port);
      return;
    }
    AccessPortBookings accessPorts = bookings.getAccessPorts();
    long reservedMbps =
        Math.max(
            isIngress ? accessPorts.getInboundMbps(switchIndex, port) : 0,
            isEgress ? accessPorts.getOutboundMbps(switchIndex, port) : 0);
    checkPortSpeed(switchIndex, port, Math.max(view.record().bandwidthMbps(), reservedMbps));
  }

  private boolean isPortDown(int switchIndex, int port) {
    return switchStates.getPortState(switchIndex, port).isFailed();
  }

  private void checkLink(PathVersion path, int link) {
    Inventory inventory = view.inventory();
    LinkState state =
        inventory.isLinkRemoved(link) ? LinkState.DOWN : linkStates.getReportedState(link);
    if (state == LinkState.DOWN) {
      Reason reason = linkStates.isMiscabled(link) ? Reason.MISCABLED : Reason.LINK_DOWN;
      addFault(reason, inventory.getSource(link), inventory.getSourcePort(link));
    } else if (state == LinkState.SUSPECT) {
      addFault(Reason.LINK_SUSPECT, inventory.getSource(link), inventory.getSourcePort(link));
    } else {
      if (DemandLinks.dropsPackets(linkStates, view.record().demand(), path, link)) {
        addFault(Reason.MTU_TOO_SMALL, inventory.getSource(link), inventory.getSourcePort(link));
      }
      long reservedMbps = Math.max(view.record().bandwidthMbps(), bookings.getReservedMbps(link));
      if (view.record().isBidirectional()) {
        reservedMbps = Math.max(reservedMbps, bookings.getReservedMbps(link ^ 1));
      }
      checkPortSpeed(inventory.getSource(link), inventory.getSourcePort(link), reservedMbps);
      checkPortSpeed(inventory.getTarget(link), inventory.getTargetPort(link), reservedMbps);
    }
  }

  private void checkPortSpeed(int switchIndex, int port, long reservedMbps) {
    if (switchStates.isPortSlowerThan(switchIndex, port, reservedMbps)) {
      addFault(Reason.PORT_TOO_SLOW, switchIndex, port);
    }
  }

  private void checkSwitch(int switchIndex) {
    if (switchStates.getSwitchState(switchIndex) == SwitchState.STALE) {
      return;
    }
    Map<SwitchCondition, String> conditions = switchStates.getConditions(switchIndex);
    // Without a quorum, the owner that reports a switch as unreachable may have been replaced.
    if (isReady
        && (switchStates.getSwitchState(switchIndex) == SwitchState.UNREACHABLE
            || conditions.containsKey(SwitchCondition.UNANSWERED_BARRIER))) {
      addFault(Reason.SWITCH_UNREACHABLE, switchIndex, 0);
    }
    if (conditions.containsKey(SwitchCondition.REFUSED_RULE)
        || (conditions.containsKey(SwitchCondition.REFUSED_METER) && isIngress(switchIndex))) {
      addFault(Reason.RULES_REFUSED, switchIndex, 0);
    }
    Demand demand = view.record().demand();
    if (conditions.containsKey(SwitchCondition.REFUSED_ETHERNET)
        && demand.isEthernet()
        && (switchIndex == demand.source() || switchIndex == demand.destination())) {
      addFault(Reason.ETHERNET_UNSUPPORTED, switchIndex, 0);
    }
    if (conditions.containsKey(SwitchCondition.DUPLICATE_DPID)) {
      addFault(Reason.DUPLICATE_DPID, switchIndex, 0);
    }
    ByteString foreignRules = switchStates.getOverridingRules(switchIndex);
    if (!foreignRules.isEmpty()
        && view.record().listDirections().stream()
            .anyMatch(direction -> isOverridden(direction, switchIndex, foreignRules))) {
      addFault(Reason.FOREIGN_RULE, switchIndex, 0);
    }
  }

  private boolean isIngress(int switchIndex) {
    Demand demand = view.record().demand();
    return switchIndex == demand.source()
        || (view.record().isBidirectional() && switchIndex == demand.destination());
  }

  /** Returns whether {@code foreignRules} can take packets of {@code direction} at the switch. */
  private boolean isOverridden(
      ReservationRecord direction, int switchIndex, ByteString foreignRules) {
    if (switchIndex == direction.demand().source()) {
      return OverridingRules.overridesMatch(foreignRules, RuleLayout.getIngressMatch(direction));
    }
    PathVersion path = direction.getCurrentPath();
    for (int hop = 0; path != null && hop < path.links().length; hop++) {
      int link = path.links()[hop];
      if (view.inventory().getTarget(link) == switchIndex) {
        return OverridingRules.overridesMatch(
            foreignRules,
            FlowMatch.ofLabel(view.inventory().getTargetPort(link), path.labels()[hop]),
            path.segments() == null ? Pipeline.LABEL_PRIORITY : Pipeline.SEGMENT_ENTRY_PRIORITY);
      }
    }
    return false;
  }

  private void addFault(Reason reason, int switchIndex, int port) {
    faults.add(
        ReservationFault.newBuilder()
            .setReason(reason)
            .setSwitch(view.inventory().getSwitch(switchIndex).id())
            .setPort(port)
            .build());
  }
}
