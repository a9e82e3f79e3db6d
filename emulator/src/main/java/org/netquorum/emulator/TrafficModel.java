package org.netquorum.emulator;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.BitSet;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.netquorum.inventory.Inventory;

/**
 * Derives link rates from the rules, without packets. A rule with a meter offers the meter's rate,
 * and a rule that matches an exact (in_port, label) forwards what arrives there. A flow is the
 * traffic on one (directed link, label); only flows that changed are propagated.
 */
final class TrafficModel {
  /** Ends the propagation around a forwarding loop; the next call continues it. */
  private static final int MAX_ROUND_COUNT = 256;

  final PortCounters counters;

  private final EmulatedNetwork network;
  private final Inventory inventory;
  private final Long2LongOpenHashMap flowRatesKbps = new Long2LongOpenHashMap();
  private final BitSet changedPorts = new BitSet();
  private final @Nullable FlowRule[] firstRuleByOutLink;
  private LongArrayList changedFlows = new LongArrayList();

  TrafficModel(EmulatedNetwork network, Inventory inventory) {
    this.network = network;
    this.inventory = inventory;
    firstRuleByOutLink = new FlowRule[inventory.getDirectedLinkCount()];
    counters = new PortCounters(inventory.getDirectedLinkCount());
  }

  static int getLink(long flow) {
    return (int) (flow >>> 32);
  }

  long getFlowRateKbps(long flow) {
    return flowRatesKbps.get(flow);
  }

  /** Recomputes the traffic that a rule of the table sends. */
  void updateRule(EmulatedSwitch device, FlowRule rule) {
    int outLink = findOutLink(device, rule);
    long rateKbps = 0;
    if (outLink >= 0 && network.isPortUp(outLink)) {
      int meterId = rule.actions.meterId();
      rateKbps =
          meterId == 0 ? getArrivalRateKbps(device, rule) : device.meters.get(meterId).rateKbps;
      rateKbps = Math.min(rateKbps, inventory.getCapacityMbps(outLink) * 1000);
    }
    setRuleRate(rule, outLink, rateKbps);
  }

  void addRule(EmulatedSwitch device, FlowRule rule) {
    int outLink = findOutLink(device, rule);
    if (outLink >= 0) {
      rule.nextOnLink = firstRuleByOutLink[outLink];
      if (rule.nextOnLink != null) {
        rule.nextOnLink.previousOnLink = rule;
      }
      firstRuleByOutLink[outLink] = rule;
      updateRule(device, rule);
    }
  }

  void removeRule(EmulatedSwitch device, FlowRule rule) {
    int outLink = findOutLink(device, rule);
    setRuleRate(rule, outLink, 0);
    if (rule.nextOnLink != null) {
      rule.nextOnLink.previousOnLink = rule.previousOnLink;
    }
    if (rule.previousOnLink != null) {
      rule.previousOnLink.nextOnLink = rule.nextOnLink;
    } else if (outLink >= 0) {
      firstRuleByOutLink[outLink] = rule.nextOnLink;
    }
  }

  void markPortChange(int directedLink) {
    changedPorts.set(directedLink);
  }

  /** Sets the rate of a flow that a switch of another process sends. */
  void setRemoteFlowRate(long flow, long rateKbps) {
    changeFlowRate(flow, rateKbps - flowRatesKbps.get(flow));
  }

  /** Carries the changes downstream; passes each changed flow that leaves the process. */
  void propagateChanges(LongConsumer remoteFlowConsumer) {
    for (int link = changedPorts.nextSetBit(0);
        link >= 0;
        link = changedPorts.nextSetBit(link + 1)) {
      for (FlowRule rule = firstRuleByOutLink[link]; rule != null; rule = rule.nextOnLink) {
        updateRule(network.getHostedSwitch(inventory.getSource(link)), rule);
      }
    }
    changedPorts.clear();
    for (int round = 0; round < MAX_ROUND_COUNT && !changedFlows.isEmpty(); round++) {
      LongArrayList flows = changedFlows;
      changedFlows = new LongArrayList();
      for (int index = 0; index < flows.size(); index++) {
        long flow = flows.getLong(index);
        EmulatedSwitch target = network.findHostedSwitch(inventory.getTarget(getLink(flow)));
        if (target == null) {
          remoteFlowConsumer.accept(flow);
          continue;
        }
        FlowRule rule = target.table.getBucket(inventory.getTargetPort(getLink(flow)), (int) flow);
        for (; rule != null; rule = rule.next) {
          updateRule(target, rule);
        }
      }
    }
  }

  private long getArrivalRateKbps(EmulatedSwitch device, FlowRule rule) {
    int reverseLink = device.ports.findLink(rule.match.inPort());
    long rateKbps =
        reverseLink < 0 ? 0 : flowRatesKbps.get(createFlow(reverseLink ^ 1, rule.match.label()));
    return rateKbps != 0 && device.table.getBucket(rule.match.inPort(), rule.match.label()) == rule
        ? rateKbps
        : 0;
  }

  private void setRuleRate(FlowRule rule, int outLink, long rateKbps) {
    if (rateKbps != rule.rateKbps) {
      changeFlowRate(
          createFlow(outLink, rule.actions.computeOutLabel(rule.getInLabel())),
          rateKbps - rule.rateKbps);
      rule.rateKbps = rateKbps;
    }
  }

  private void changeFlowRate(long flow, long deltaKbps) {
    if (flowRatesKbps.addTo(flow, deltaKbps) + deltaKbps == 0) {
      flowRatesKbps.remove(flow);
    }
    counters.changeRate(getLink(flow), deltaKbps);
    changedFlows.add(flow);
  }

  private static int findOutLink(EmulatedSwitch device, FlowRule rule) {
    return device.ports.findLink(rule.actions.computeOutPort(rule.match.inPort()));
  }

  private static long createFlow(int link, int label) {
    return (long) link << 32 | Integer.toUnsignedLong(label);
  }
}
