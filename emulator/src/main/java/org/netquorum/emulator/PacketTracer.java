package org.netquorum.emulator;

import java.util.List;
import org.netquorum.emulator.wire.Packet;
import org.netquorum.emulator.wire.Trace;
import org.netquorum.emulator.wire.TraceHop;
import org.netquorum.inventory.Inventory;
import org.netquorum.switchmodel.Field;
import org.netquorum.switchmodel.FlowRule;
import org.netquorum.switchmodel.Forwarding;
import org.netquorum.switchmodel.Lookup;
import org.netquorum.switchmodel.Meter;
import org.netquorum.switchmodel.OpenFlow;
import org.netquorum.switchmodel.PortId;

/** Follows a packet through the pipelines and cables of one process, along each first output. */
final class PacketTracer {
  private PacketTracer() {}

  static Trace tracePacket(EmulatedNetwork network, Packet request) {
    Inventory inventory = network.inventory;
    EmulatedSwitch device =
        network.getHostedSwitch(NetworkLayout.resolveSwitch(inventory, request.getSwitch()));
    var packet = createPacket(request);
    Lookup lookup = request.getCached() ? Lookup.CACHE : Lookup.TABLES;
    Trace.Builder trace = Trace.newBuilder();
    while (true) {
      int inPort = packet.getInPort();
      TraceHop.Builder hop =
          TraceHop.newBuilder()
              .setSwitch(inventory.getSwitch(device.index).id())
              .setInPort(encodePort(inPort))
              .setInLabel(packet.getLabel(0));
      for (int depth = 0; depth < packet.getLabelCount(); depth++) {
        hop.addInLabels(packet.getLabel(depth));
      }
      if (containsArrival(trace.getHopsList(), hop.build())) {
        return trace.addHops(hop).setOutcome(Trace.Outcome.LOOP).build();
      }
      if (!network.isSwitchUp(device.index)) {
        return trace.addHops(hop).setOutcome(Trace.Outcome.SWITCH_DOWN).build();
      }
      if (device.ports.findLink(inPort) < 0 && !device.ports.isUp(inPort)) {
        return trace.addHops(hop).setOutcome(Trace.Outcome.PORT_DOWN).build();
      }
      device.model.completeRounds();
      Forwarding forwarding = device.model.tracePacket(packet, lookup);
      trace.addHops(describeForwarding(hop, forwarding));
      if (forwarding.dropReason() != null) {
        boolean isGated =
            forwarding.rules().stream()
                .anyMatch(rule -> RuleKind.classifyRule(rule) == RuleKind.GATE);
        return trace
            .setOutcome(isGated ? Trace.Outcome.GATED : convertReason(forwarding.dropReason()))
            .build();
      }
      Forwarding.Output output = forwarding.outputs().getFirst();
      PortId sender = new PortId(device.index, output.port());
      PortId receiver = network.cables.cabling.findPeer(sender);
      if (output.port() == OpenFlow.PORT_CONTROLLER || output.port() == OpenFlow.PORT_NORMAL) {
        return trace.setOutcome(Trace.Outcome.LEFT_PIPELINE).build();
      }
      if (!device.ports.isUp(output.port())) {
        return trace
            .setOutcome(receiver == null ? Trace.Outcome.PORT_DOWN : Trace.Outcome.LINK_DOWN)
            .build();
      }
      if (receiver == null) {
        return trace.setOutcome(Trace.Outcome.DELIVERED).build();
      }
      if (!network.cables.cabling.carriesPacket(sender, output.packet())) {
        return trace.setOutcome(Trace.Outcome.LOST_ON_LINK).build();
      }
      packet = output.packet().copyForPort(receiver.port());
      lookup = Lookup.TABLES;
      device = network.findHostedSwitch(receiver.switchIndex());
      if (device == null) {
        return trace
            .setOutcome(Trace.Outcome.FORWARDED)
            .setNextPacket(
                request.toBuilder()
                    .setSwitch(inventory.getSwitch(receiver.switchIndex()).id())
                    .setInPort(receiver.port())
                    .setLabel(packet.getLabel(0))
                    .clearInnerLabels()
                    .addAllInnerLabels(packet.listLabels().stream().skip(1).toList())
                    .setVlan(packet.getVlanId())
                    .setEncapsulated(packet.getInnerFrame() != null)
                    .setCached(false))
            .build();
      }
    }
  }

  private static org.netquorum.switchmodel.Packet createPacket(Packet request) {
    var packet =
        new org.netquorum.switchmodel.Packet()
            .setField(
                Field.IN_PORT, request.getInPort() == 0 ? OpenFlow.PORT_LOCAL : request.getInPort())
            .setField(Field.IPV4_SOURCE, request.getIpv4Source())
            .setField(Field.IPV4_DESTINATION, request.getIpv4Destination());
    if (request.getEncapsulated()) {
      packet = packet.encapsulateFrame();
    }
    if (request.getLabel() != 0 || request.getInnerLabelsCount() > 0) {
      for (int depth = request.getInnerLabelsCount(); depth >= 0; depth--) {
        int label = depth == 0 ? request.getLabel() : request.getInnerLabels(depth - 1);
        if (request.getEncapsulated() && depth == request.getInnerLabelsCount()) {
          packet.setField(Field.MPLS_LABEL, label);
        } else {
          packet.pushLabel(label);
        }
      }
    }
    return packet.setField(Field.VLAN, request.getVlan());
  }

  private static TraceHop.Builder describeForwarding(TraceHop.Builder hop, Forwarding forwarding) {
    if (forwarding.dropReason() == Forwarding.DropReason.TABLE_MISS) {
      return hop;
    }
    FlowRule newest = null;
    for (FlowRule rule : forwarding.rules()) {
      if (RuleKind.classifyRule(rule) != RuleKind.PATH) {
        continue;
      }
      if (rule.tableId != 0 && rule.getInLabel() != 0) {
        hop.addSharedLabels(rule.getInLabel());
      }
      if (newest == null || rule.getAddedMicros() >= newest.getAddedMicros()) {
        newest = rule;
      }
    }
    FlowRule rule = newest == null ? forwarding.rules().getLast() : newest;
    hop.setCookie(rule.cookie);
    if (forwarding.outputs().isEmpty()) {
      return hop;
    }
    Forwarding.Output output = forwarding.outputs().getFirst();
    for (int depth = 0; depth < output.packet().getLabelCount(); depth++) {
      hop.addOutLabels(output.packet().getLabel(depth));
    }
    Meter meter = forwarding.meter();
    return hop.setOutPort(encodePort(output.port()))
        .setOutLabel(output.packet().getLabel(0))
        .setMeterKbps(meter == null ? 0 : meter.getRateKbps())
        .setMeterBurstKilobits(meter == null ? 0 : meter.getBucketKilobits())
        .setOutVlan(output.packet().getVlanId())
        .setQueueId(output.queueId())
        .setRuleTimeUs(rule.getAddedMicros())
        .setCacheTimeUs(rule.getCachedMicros() == Long.MAX_VALUE ? 0 : rule.getCachedMicros());
  }

  private static Trace.Outcome convertReason(Forwarding.DropReason reason) {
    return switch (reason) {
      case TABLE_MISS -> Trace.Outcome.NO_RULE;
      case NO_OUTPUT, INVALID_HEADER -> Trace.Outcome.DROPPED;
      case TAGGED_MPLS -> Trace.Outcome.TAGGED_MPLS;
      case BURST_TOO_SMALL -> Trace.Outcome.BURST_TOO_SMALL;
    };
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
