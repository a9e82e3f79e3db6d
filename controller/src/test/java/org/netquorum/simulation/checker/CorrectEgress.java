package org.netquorum.simulation.checker;

import static org.netquorum.simulation.ReservationDirections.listDirections;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.netquorum.api.Reservation;
import org.netquorum.api.ReserveRequest;
import org.netquorum.consensus.simulation.InvariantViolation;
import org.netquorum.simulation.ClientCall;
import org.netquorum.simulation.DataPlane;
import org.netquorum.simulation.DeploymentObserver;
import org.netquorum.simulation.PacketTrace;
import org.netquorum.simulation.SimulatedSwitch;
import org.netquorum.southbound.openflow.FlowMatch;
import org.netquorum.southbound.openflow.FlowRule;

/**
 * After every switch command and revalidation round, no packet loops, and a packet that leaves the
 * network does so at the egress of a reserve with its match. The packets of one reservation always
 * leave at the same egress.
 */
public final class CorrectEgress implements DeploymentObserver {
  /** {@code match} is null for a binding label. */
  private record Flow(int source, FlowMatch match, int destination, int egressPort) {}

  private final DataPlane dataPlane;
  private final Set<Flow> requestedFlows = new HashSet<>();
  private final Map<Map.Entry<Long, Boolean>, Flow> flowsByCookie = new HashMap<>();

  public CorrectEgress(DataPlane dataPlane) {
    this.dataPlane = dataPlane;
  }

  @Override
  public void onCallStarted(ClientCall<?, ?> call) {
    if (call.getRequest() instanceof ReserveRequest request) {
      for (Reservation direction : listDirections(request)) {
        Flow flow =
            new Flow(
                dataPlane.getSwitchIndex(direction.getSource()),
                direction.hasMatch() ? DataPlane.getIngressMatch(direction) : null,
                dataPlane.getSwitchIndex(direction.getDestination()),
                DataPlane.getEgressPort(direction));
        requestedFlows.add(flow);
      }
    }
  }

  @Override
  public void onForwardingChanged(int switchIndex) {
    for (SimulatedSwitch source : dataPlane.getSwitches()) {
      for (PacketTrace trace : dataPlane.traceIngressRules(source)) {
        boolean isCorrect =
            switch (trace.result()) {
              case DELIVERED -> isRequested(source, trace);
              case DROP_RULE, TABLE_MISS, GATED -> true;
              case LOOP, WRONG_ENCAPSULATION -> false;
            };
        InvariantViolation.check(
            isCorrect,
            this,
            () ->
                "after a change on s%d, a packet from s%d takes %s"
                    .formatted(switchIndex, source.getIndex(), trace));
      }
    }
  }

  private boolean isRequested(SimulatedSwitch source, PacketTrace trace) {
    FlowRule rule = trace.ingressRule();
    Flow flow =
        new Flow(
            source.getIndex(),
            rule.match().isMpls() ? null : rule.match(),
            trace.lastSwitch(),
            trace.egressPort());
    // Both directions of a reservation have its cookie.
    boolean isAscending =
        (flow.source() == flow.destination()
            ? rule.match().inPort() < flow.egressPort()
            : flow.source() < flow.destination());
    Flow opposite = flowsByCookie.get(Map.entry(rule.createdRevision(), !isAscending));
    return requestedFlows.contains(flow)
        && flowsByCookie
            .computeIfAbsent(Map.entry(rule.createdRevision(), isAscending), _ -> flow)
            .equals(flow)
        && (opposite == null
            || (opposite.source() == flow.destination()
                && opposite.destination() == flow.source()));
  }
}
