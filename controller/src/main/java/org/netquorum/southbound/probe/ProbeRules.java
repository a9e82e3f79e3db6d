package org.netquorum.southbound.probe;

import java.util.ArrayList;
import java.util.List;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.VersionRange;
import org.netquorum.southbound.openflow.Action;
import org.netquorum.southbound.openflow.ControllerIds;
import org.netquorum.southbound.openflow.FlowKey;
import org.netquorum.southbound.openflow.FlowMatch;
import org.netquorum.southbound.openflow.FlowRule;
import org.netquorum.southbound.openflow.Instruction;
import org.netquorum.southbound.openflow.MatchField;
import org.netquorum.southbound.openflow.Pipeline;

/**
 * The static rules with which a switch returns probes: one per link, and two more. Table 0 stamps
 * the port into the source address. A private table then completes and returns a request, and drops
 * every other frame. Only the port of a link sends a copy to the controller, and no rule forwards
 * such a frame to another port, so a host reaches neither the controller nor a link with one.
 */
public final class ProbeRules {
  private static final FlowMatch PROBE_MATCH = FlowMatch.ANY.withEthType(ProbeFrame.ETHERTYPE);

  private ProbeRules() {}

  /**
   * From cluster version 5, a probe returns to a multicast address. A bridge along the link would
   * filter a unicast address that a host has used as its source.
   */
  public static List<FlowRule> compute(
      Pipeline pipeline, Inventory inventory, int switchIndex, int clusterVersion) {
    long returnBits =
        clusterVersion >= VersionRange.SECOND_VERSION
            ? ProbeFrame.MULTICAST_BIT | ProbeFrame.RETURN_BIT
            : 0;
    Action outputToController =
        createControllerOutput(ControllerIds.selectId(pipeline.dialect(), clusterVersion));
    Instruction goToReturnRule = new Instruction.GotoTable(pipeline.getFirstPrivateTable());
    PortStamp unlinked =
        new PortStamp(inventory.getSwitch(switchIndex).dpid(), PortStamp.UNLINKED_PORT);
    List<FlowRule> rules = new ArrayList<>();
    for (int link : inventory.getOutgoingLinks(switchIndex)) {
      rules.add(
          createRule(
              new FlowKey(
                  0,
                  Pipeline.PROBE_PRIORITY + 1,
                  PROBE_MATCH.withInPort(inventory.getSourcePort(link))),
              new Instruction.ApplyActions(
                  outputToController, createStampAction(PortStamp.ofSource(inventory, link))),
              goToReturnRule));
    }
    rules.add(
        createRule(
            new FlowKey(0, Pipeline.PROBE_PRIORITY, PROBE_MATCH),
            new Instruction.ApplyActions(createStampAction(unlinked)),
            goToReturnRule));
    rules.add(
        createRule(
            new FlowKey(
                pipeline.getFirstPrivateTable(),
                Pipeline.PROBE_PRIORITY,
                PROBE_MATCH.withField(
                    MatchField.ofEthernetDestination(
                        ProbeFrame.MULTICAST_BIT, ProbeFrame.MULTICAST_BIT | returnBits))),
            new Instruction.ApplyActions(
                new Action.SetField(
                    MatchField.ofEthernetDestination(
                        unlinked.getDestinationAddress() | returnBits, -1)),
                new Action.SetQueue(Pipeline.RESERVED_QUEUE),
                new Action.Output(Action.Output.IN_PORT))));
    return rules;
  }

  /** Returns whether {@code rule} returns probes. Its key depends on the cluster version. */
  public static boolean isReturnRule(Pipeline pipeline, FlowRule rule) {
    return rule.table() == pipeline.getFirstPrivateTable()
        && rule.priority() == Pipeline.PROBE_PRIORITY
        && rule.match().ethType() == ProbeFrame.ETHERTYPE;
  }

  /** Creates the temporary rule that sends the frames of one discovery to the controller. */
  public static FlowRule createDiscoveryRule(long destinationAddress, int controllerId) {
    return createRule(
        new FlowKey(
            0,
            Pipeline.PROBE_PRIORITY + 2,
            PROBE_MATCH.withField(MatchField.ofEthernetDestination(destinationAddress, -1))),
        new Instruction.ApplyActions(createControllerOutput(controllerId)));
  }

  private static Action createControllerOutput(int controllerId) {
    return ControllerIds.createOutput(controllerId, ProbeFrame.MIN_FRAME_BYTES);
  }

  private static Action createStampAction(PortStamp stamp) {
    return new Action.SetField(MatchField.ofEthernetSource(stamp.getSourceAddress(), -1));
  }

  private static FlowRule createRule(FlowKey key, Instruction... instructions) {
    return Pipeline.createOwnRule(key, 0, List.of(instructions));
  }
}
