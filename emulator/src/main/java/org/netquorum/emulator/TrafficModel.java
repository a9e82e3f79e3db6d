package org.netquorum.emulator;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMaps;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.objects.Object2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.netquorum.inventory.Inventory;
import org.netquorum.switchmodel.Field;
import org.netquorum.switchmodel.FlowRule;
import org.netquorum.switchmodel.Forwarding;
import org.netquorum.switchmodel.Lookup;
import org.netquorum.switchmodel.OpenFlow;
import org.netquorum.switchmodel.Packet;

/**
 * Derives link rates from the pipelines, with one packet per flow. A rule with a meter offers the
 * meter's rate. A flow is the labelled traffic on one directed link of the topology that has the
 * same labels, apart from the bottom one of a stack; only flows that changed are propagated.
 */
final class TrafficModel {
  // The work of one call of propagateChanges, which takes about a millisecond.
  private static final int BATCH_SWITCH_COUNT = 32;
  private static final int BATCH_FLOW_COUNT = 128;

  // A flow's key holds the top label, the second one or 0, IS_STACK, and the directed link.
  private static final int LABEL_BITS = 20;
  private static final long IS_STACK = 1L << (2 * LABEL_BITS);
  private static final int LINK_SHIFT = 2 * LABEL_BITS + 1;
  private static final long NO_FLOW = -1;

  /** The traffic that enters a switch, by a meter or as one flow, and the flow that it joins. */
  private static final class Stream {
    long offeredKbps;
    long outFlow = NO_FLOW;
    long sentKbps;
    boolean isQueued;
  }

  /** The streams of one switch, and the changes that {@link #propagateChanges} has yet to apply. */
  private static final class SwitchTraffic {
    final EmulatedSwitch device;
    final Object2ObjectOpenHashMap<FlowRule, Stream> sources = new Object2ObjectOpenHashMap<>(0);
    final Long2ObjectOpenHashMap<Stream> arrivals = new Long2ObjectOpenHashMap<>(0);
    final IntOpenHashSet changedLabels = new IntOpenHashSet(0);
    boolean hasChangedPort;
    boolean hasChangedAllFlows;
    boolean isQueued;

    /** Until a flow with several labels arrives, a port and a label identify one flow. */
    boolean hasHadStack;

    SwitchTraffic(EmulatedSwitch device) {
      this.device = device;
    }
  }

  final PortCounters counters;

  private final EmulatedNetwork network;
  private final Inventory inventory;
  private final @Nullable SwitchTraffic[] trafficBySwitch;

  /** The rates of the flows that leave the process. */
  private final Long2LongOpenHashMap remoteRatesKbps = new Long2LongOpenHashMap();

  private final BitSet changedPorts = new BitSet();
  private final ArrayDeque<SwitchTraffic> changedSwitches = new ArrayDeque<>();

  /** The flows that arrive in this process, each once, so changes merge while they wait. */
  private final LongArrayFIFOQueue changedFlows = new LongArrayFIFOQueue();

  private final LongLinkedOpenHashSet changedRemoteFlows = new LongLinkedOpenHashSet();

  TrafficModel(EmulatedNetwork network, Inventory inventory) {
    this.network = network;
    this.inventory = inventory;
    trafficBySwitch = new SwitchTraffic[inventory.getSwitchCount()];
    counters = new PortCounters(inventory.getDirectedLinkCount());
  }

  static int getLink(long flow) {
    return (int) (flow >>> LINK_SHIFT);
  }

  /** Returns the rate of a flow that leaves the process. */
  long getFlowRateKbps(long flow) {
    return remoteRatesKbps.get(flow);
  }

  /** Applies a rule that is new, or whose meter has changed. */
  void addRule(EmulatedSwitch device, FlowRule rule) {
    if (rule.getMeterId() == 0) {
      markRule(device, rule);
    } else {
      routeSource(
          device, rule, markSwitch(device).sources.computeIfAbsent(rule, _ -> new Stream()));
    }
  }

  void removeRule(EmulatedSwitch device, FlowRule rule) {
    if (rule.getMeterId() == 0) {
      markRule(device, rule);
    } else {
      sendStream(Objects.requireNonNull(markSwitch(device).sources.remove(rule)), NO_FLOW, 0);
    }
  }

  void markAllFlows(EmulatedSwitch device) {
    markSwitch(device).hasChangedAllFlows = true;
  }

  void markPortChange(EmulatedSwitch device, int directedLink) {
    changedPorts.set(directedLink);
    SwitchTraffic traffic = markSwitch(device);
    traffic.hasChangedPort = true;
    traffic.hasChangedAllFlows |= device.model.hasFailoverGroup();
  }

  /** Sets the rate of a flow that a switch of another process sends. */
  void setRemoteFlowRate(long flow, long rateKbps) {
    Stream stream =
        getTraffic(network.getHostedSwitch(inventory.getTarget(getLink(flow)))).arrivals.get(flow);
    changeFlowRate(flow, rateKbps - (stream == null ? 0 : stream.offeredKbps));
  }

  /**
   * Carries some of the changes downstream, and passes each changed flow that leaves the process.
   * Returns whether all are done.
   */
  boolean propagateChanges(LongConsumer remoteFlowConsumer) {
    for (int count = 0; count < BATCH_SWITCH_COUNT && !changedSwitches.isEmpty(); count++) {
      applyChanges(changedSwitches.remove());
    }
    if (changedSwitches.isEmpty()) {
      changedPorts.clear();
    }
    for (int count = 0; count < BATCH_FLOW_COUNT && !changedFlows.isEmpty(); count++) {
      long flow = changedFlows.dequeueLong();
      routeArrival(getTraffic(network.getHostedSwitch(inventory.getTarget(getLink(flow)))), flow);
    }
    while (!changedRemoteFlows.isEmpty()) {
      remoteFlowConsumer.accept(changedRemoteFlows.removeFirstLong());
    }
    return changedSwitches.isEmpty() && changedFlows.isEmpty();
  }

  /** Marks the flows that a rule without a meter may take: none for a sentinel or a probe rule. */
  private void markRule(EmulatedSwitch device, FlowRule rule) {
    SwitchTraffic traffic = markSwitch(device);
    int reverseLink = device.ports.findLink((int) rule.match.getValue(Field.IN_PORT));
    if (rule.match.hasField(Field.MPLS_LABEL) && reverseLink >= 0 && !traffic.hasHadStack) {
      long flow = (long) (reverseLink ^ 1) << LINK_SHIFT | rule.getInLabel();
      markArrival(flow, traffic.arrivals.get(flow));
    } else if (rule.match.hasField(Field.MPLS_LABEL)) {
      traffic.changedLabels.add(rule.getInLabel());
    } else if (rule.match.getValue(Field.ETHER_TYPE) == OpenFlow.ETHER_TYPE_MPLS
        || (!rule.match.hasField(Field.ETHER_TYPE)
            && rule.match.getValue(Field.METADATA) == 0
            && rule.tableId == 0)) {
      traffic.hasChangedAllFlows = true;
    }
  }

  /** Scans the keys of a switch's flows, which costs less than an index of them by label. */
  private void applyChanges(SwitchTraffic traffic) {
    // Frees what the flow cache retains, which an idle switch would otherwise keep.
    traffic.device.model.completeRounds();
    if (traffic.hasChangedPort || traffic.hasChangedAllFlows) {
      traffic.sources.forEach((rule, stream) -> {
        if (traffic.hasChangedAllFlows || hasChangedPort(stream)) {
          routeSource(traffic.device, rule, stream);
        }
      });
    }
    if (traffic.hasChangedPort || traffic.hasChangedAllFlows || !traffic.changedLabels.isEmpty()) {
      Long2ObjectMaps.fastForEach(
          traffic.arrivals,
          entry -> {
            long flow = entry.getLongKey();
            if (traffic.hasChangedAllFlows
                || traffic.changedLabels.contains(getLabel(flow, 0))
                || traffic.changedLabels.contains(getLabel(flow, 1))
                || (traffic.hasChangedPort && hasChangedPort(entry.getValue()))) {
              markArrival(flow, entry.getValue());
            }
          });
    }
    traffic.changedLabels.clear();
    traffic.changedLabels.trim();
    traffic.hasChangedPort = false;
    traffic.hasChangedAllFlows = false;
    traffic.isQueued = false;
  }

  private boolean hasChangedPort(Stream stream) {
    return stream.outFlow != NO_FLOW && changedPorts.get(getLink(stream.outFlow));
  }

  private void routeSource(EmulatedSwitch device, FlowRule rule, Stream stream) {
    Forwarding forwarding = device.model.traceRule(rule, Lookup.TABLES);
    stream.offeredKbps = forwarding.meter() == null ? 0 : forwarding.meter().getRateKbps();
    routeStream(device, stream, forwarding);
  }

  private void routeArrival(SwitchTraffic traffic, long flow) {
    Stream stream = Objects.requireNonNull(traffic.arrivals.get(flow));
    stream.isQueued = false;
    if (stream.offeredKbps == 0) {
      traffic.arrivals.remove(flow);
      sendStream(stream, NO_FLOW, 0);
      return;
    }
    Packet packet = new Packet().setField(Field.IN_PORT, inventory.getTargetPort(getLink(flow)));
    if ((flow & IS_STACK) != 0) {
      traffic.hasHadStack = true;
      packet.pushLabel(0);
    }
    if (getLabel(flow, 1) != 0) {
      packet.pushLabel(getLabel(flow, 1));
    }
    routeStream(
        traffic.device,
        stream,
        traffic.device.model.tracePacket(packet.pushLabel(getLabel(flow, 0)), Lookup.TABLES));
  }

  private void routeStream(EmulatedSwitch device, Stream stream, Forwarding forwarding) {
    Forwarding.Output output =
        forwarding.outputs().isEmpty() ? null : forwarding.outputs().getFirst();
    int link = output == null ? -1 : device.ports.findLink(output.port());
    if (output == null || link < 0 || output.packet().getLabelCount() == 0) {
      sendStream(stream, NO_FLOW, 0);
    } else {
      long capacityKbps = network.isPortUp(link) ? inventory.getCapacityMbps(link) * 1000 : 0;
      sendStream(
          stream, createFlow(link, output.packet()), Math.min(stream.offeredKbps, capacityKbps));
    }
  }

  private void sendStream(Stream stream, long outFlow, long rateKbps) {
    if (outFlow != stream.outFlow) {
      changeFlowRate(stream.outFlow, -stream.sentKbps);
      stream.outFlow = outFlow;
      stream.sentKbps = 0;
    }
    changeFlowRate(outFlow, rateKbps - stream.sentKbps);
    stream.sentKbps = rateKbps;
  }

  private void changeFlowRate(long flow, long deltaKbps) {
    if (deltaKbps == 0) {
      return;
    }
    EmulatedSwitch target = network.findHostedSwitch(inventory.getTarget(getLink(flow)));
    if (target != null) {
      Stream stream = getTraffic(target).arrivals.computeIfAbsent(flow, _ -> new Stream());
      stream.offeredKbps += deltaKbps;
      markArrival(flow, stream);
    } else {
      if (remoteRatesKbps.addTo(flow, deltaKbps) + deltaKbps == 0) {
        remoteRatesKbps.remove(flow);
      }
      changedRemoteFlows.add(flow);
    }
    counters.changeRate(getLink(flow), deltaKbps);
  }

  private void markArrival(long flow, @Nullable Stream stream) {
    if (stream != null && !stream.isQueued) {
      stream.isQueued = true;
      changedFlows.enqueue(flow);
    }
  }

  private SwitchTraffic markSwitch(EmulatedSwitch device) {
    SwitchTraffic traffic = getTraffic(device);
    if (!traffic.isQueued) {
      traffic.isQueued = true;
      changedSwitches.add(traffic);
    }
    return traffic;
  }

  private SwitchTraffic getTraffic(EmulatedSwitch device) {
    SwitchTraffic traffic = trafficBySwitch[device.index];
    if (traffic == null) {
      traffic = new SwitchTraffic(device);
      trafficBySwitch[device.index] = traffic;
    }
    return traffic;
  }

  private static long createFlow(int link, Packet packet) {
    long secondLabel = packet.getLabelCount() > 2 ? packet.getLabel(1) : 0;
    return (long) link << LINK_SHIFT
        | (packet.getLabelCount() > 1 ? IS_STACK : 0)
        | secondLabel << LABEL_BITS
        | packet.getLabel(0);
  }

  private static int getLabel(long flow, int depth) {
    return (int) (flow >>> (depth * LABEL_BITS)) & OpenFlow.MAX_LABEL;
  }
}
