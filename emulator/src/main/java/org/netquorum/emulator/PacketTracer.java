package org.netquorum.emulator;

import java.util.List;
import org.netquorum.emulator.wire.Packet;
import org.netquorum.emulator.wire.Trace;
import org.netquorum.emulator.wire.TraceHop;
import org.netquorum.inventory.Inventory;

/** Follows a packet through the flow tables of one process. */
final class PacketTracer {
  private PacketTracer() {}

  static Trace tracePacket(EmulatedNetwork network, Packet packet, long nowMicros) {
    Inventory inventory = network.inventory;
    EmulatedSwitch device =
        network.getHostedSwitch(NetworkLayout.resolveSwitch(inventory, packet.getSwitch()));
    int inPort = packet.getInPort() == 0 ? OpenFlow.PORT_LOCAL : packet.getInPort();
    int label = packet.getLabel();
    int vlan = packet.getVlan();
    Trace.Builder trace = Trace.newBuilder();
    while (true) {
      TraceHop.Builder hop =
          TraceHop.newBuilder()
              .setSwitch(inventory.getSwitch(device.index).id())
              .setInPort(encodePort(inPort))
              .setInLabel(label);
      if (containsArrival(trace.getHopsList(), hop.build())) {
        return trace.addHops(hop).setOutcome(Trace.Outcome.LOOP).build();
      }
      if (!network.isSwitchUp(device.index)) {
        return trace.addHops(hop).setOutcome(Trace.Outcome.SWITCH_DOWN).build();
      }
      if (device.ports.findLink(inPort) < 0 && !device.ports.isUp(inPort)) {
        return trace.addHops(hop).setOutcome(Trace.Outcome.PORT_DOWN).build();
      }
      FlowMatch headers =
          FlowMatch.createForPacket(
              inPort, vlan, label, packet.getIpv4Source(), packet.getIpv4Destination());
      FlowRule cachedRule =
          packet.getCached() && trace.getHopsCount() == 0
              ? device.cache.matchPacket(device.table, headers, nowMicros)
              : null;
      FlowRule rule =
          cachedRule == null ? device.table.matchPacket(headers, Long.MAX_VALUE) : cachedRule;
      if (rule == null) {
        return trace.addHops(hop).setOutcome(Trace.Outcome.NO_RULE).build();
      }
      int outPort = rule.actions.computeOutPort(inPort);
      Meter meter = device.meters.get(rule.actions.meterId());
      hop.setCookie(rule.cookie);
      if (outPort == 0) {
        return trace.addHops(hop).setOutcome(Trace.Outcome.DROPPED).build();
      }
      if (vlan != 0 && rule.actions.dropsTaggedPackets()) {
        return trace.addHops(hop).setOutcome(Trace.Outcome.TAGGED_MPLS).build();
      }
      if (meter != null && !meter.passesPackets()) {
        return trace.addHops(hop).setOutcome(Trace.Outcome.BURST_TOO_SMALL).build();
      }
      label = rule.actions.computeOutLabel(label);
      vlan = rule.actions.popsVlan() ? 0 : vlan;
      trace.addHops(
          hop.setOutPort(encodePort(outPort))
              .setOutLabel(label)
              .setMeterKbps(meter == null ? 0 : meter.rateKbps)
              .setMeterBurstKilobits(meter == null ? 0 : meter.getBucketKilobits())
              .setOutVlan(vlan)
              .setQueueId(rule.actions.queueId())
              .setRuleTimeUs(rule.timeMicros));
      int link = device.ports.findLink(outPort);
      if (!device.ports.isUp(outPort)) {
        return trace
            .setOutcome(link < 0 ? Trace.Outcome.PORT_DOWN : Trace.Outcome.LINK_DOWN)
            .build();
      }
      if (link < 0) {
        return trace.setOutcome(Trace.Outcome.DELIVERED).build();
      }
      inPort = inventory.getTargetPort(link);
      device = network.findHostedSwitch(inventory.getTarget(link));
      if (device == null) {
        return trace
            .setOutcome(Trace.Outcome.FORWARDED)
            .setNextPacket(
                packet.toBuilder()
                    .setSwitch(inventory.getSwitch(inventory.getTarget(link)).id())
                    .setInPort(inPort)
                    .setLabel(label)
                    .setVlan(vlan)
                    .setCached(false))
            .build();
      }
    }
  }

  /**
   * Appends the part of a trace that the next process returned, and detects a loop across parts.
   */
  static void appendTrace(Trace.Builder trace, Trace continuation) {
    trace.clearNextPacket();
    for (TraceHop hop : continuation.getHopsList()) {
      boolean loops = containsArrival(trace.getHopsList(), hop);
      trace.addHops(hop);
      if (loops) {
        trace.setOutcome(Trace.Outcome.LOOP);
        return;
      }
    }
    trace.setOutcome(continuation.getOutcome());
    if (continuation.hasNextPacket()) {
      trace.setNextPacket(continuation.getNextPacket());
    }
  }

  private static boolean containsArrival(List<TraceHop> hops, TraceHop arrival) {
    for (TraceHop hop : hops) {
      if (hop.getInLabel() == arrival.getInLabel()
          && hop.getInPort() == arrival.getInPort()
          && hop.getSwitch().equals(arrival.getSwitch())) {
        return true;
      }
    }
    return false;
  }

  private static int encodePort(int port) {
    return port == OpenFlow.PORT_LOCAL ? 0 : port;
  }
}
