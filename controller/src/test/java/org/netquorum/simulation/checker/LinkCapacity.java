package org.netquorum.simulation.checker;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.netquorum.api.LinkBooking;
import org.netquorum.api.ListLinksResponse;
import org.netquorum.api.LoadTopologyResponse;
import org.netquorum.consensus.simulation.InvariantViolation;
import org.netquorum.simulation.ClientCall;
import org.netquorum.simulation.DataPlane;
import org.netquorum.simulation.DeploymentObserver;
import org.netquorum.simulation.PacketTrace;
import org.netquorum.simulation.SimulatedSwitch;
import org.netquorum.switchmodel.Lookup;

/**
 * P2: neither the bookings of a link nor the meters of the paths over it ever exceed its capacity.
 */
public final class LinkCapacity implements DeploymentObserver {
  private final DataPlane dataPlane;
  private final NetworkHistory networkHistory;

  public LinkCapacity(DataPlane dataPlane, NetworkHistory networkHistory) {
    this.dataPlane = dataPlane;
    this.networkHistory = networkHistory;
  }

  @Override
  public void onCallCompleted(ClientCall<?, ?> call) {
    if (call.getResponse() instanceof ListLinksResponse page) {
      for (LinkBooking link : page.getLinksList()) {
        InvariantViolation.check(
            link.getReservedMbps() >= 0
                && link.getRetiringMbps() >= 0
                && link.getReservedMbps() + link.getRetiringMbps() <= link.getCapacityMbps(),
            this,
            () -> "a link is overbooked:\n" + link);
      }
    } else if (call.getResponse() instanceof LoadTopologyResponse) {
      checkMeters();
    }
  }

  @Override
  public void onForwardingChanged(int switchIndex) {
    checkMeters();
  }

  private void checkMeters() {
    checkMeters(Lookup.TABLES);
    checkMeters(Lookup.CACHE);
  }

  private void checkMeters(Lookup lookup) {
    Map<Integer, List<PacketTrace>> tracesByDirection = new TreeMap<>();
    for (SimulatedSwitch source : dataPlane.getSwitches()) {
      for (PacketTrace trace : dataPlane.traceIngressRules(source, lookup)) {
        trace
            .listPassedDirections()
            .forEach(direction ->
                tracesByDirection.computeIfAbsent(direction, _ -> new ArrayList<>()).add(trace));
      }
    }
    tracesByDirection.forEach((direction, traces) -> {
      long admittedKbps = traces.stream().mapToLong(PacketTrace::rateKbps).sum();
      long capacityKbps = 1000 * networkHistory.getMaxCapacityMbps(direction / 2);
      InvariantViolation.check(
          admittedKbps <= capacityKbps,
          this,
          () ->
              "the meters admit %d kbit/s to link %d, whose capacity is %d: %s"
                  .formatted(admittedKbps, direction / 2, capacityKbps, traces));
    });
  }
}
