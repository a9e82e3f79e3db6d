package org.netquorum.checker;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.netquorum.api.Link;
import org.netquorum.api.LinkStatus;
import org.netquorum.api.Node;
import org.netquorum.api.Reason;
import org.netquorum.api.ReservationState;
import org.netquorum.api.Topology;
import org.netquorum.history.History;
import org.netquorum.history.wire.*;

/**
 * Builds histories on the line a - b - c, whose links have 100 Mbit/s and 10 us, with controllers
 * c1 to c3. Every reservation runs from a to c. Times are in milliseconds.
 */
final class HistoryBuilder {
  private final List<Entry> entries = new ArrayList<>();
  private Footer.Builder footer = Footer.newBuilder();

  HistoryBuilder(Link... furtherLinks) {
    Topology.Builder topology = Topology.newBuilder();
    List.of("a", "b", "c").forEach(id -> topology.addNodes(Node.newBuilder().setId(id)));
    Link.Builder link =
        Link.newBuilder().setSourcePort(2).setTargetPort(1).setCapacityMbps(100).setDelayUs(10);
    topology
        .addLinks(link.setSource("a").setTarget("b"))
        .addLinks(link.setSource("b").setTarget("c"))
        .addAllLinks(List.of(furtherLinks));
    add(
        0,
        0,
        Entry.newBuilder()
            .setHeader(
                Header.newBuilder()
                    .setTopology(topology)
                    .addAllControllers(List.of("c1", "c2", "c3"))));
  }

  static ReservationValue.Builder createValue(long bandwidthMbps, long revision) {
    return ReservationValue.newBuilder()
        .setState(ReservationState.INSTALLED)
        .setDestination(2)
        .setBandwidthMbps(bandwidthMbps)
        .setMaxDelayUs(20)
        .setDelayUs(20)
        .setRevision(revision)
        .addAllHops(List.of(0, 0, 2, 1, 1, 2, 2, 1, 0));
  }

  static Call.Builder createCall(Call.Kind kind, String id, long bandwidthMbps) {
    return Call.newBuilder()
        .setKind(kind)
        .setId(id)
        .setController("c1")
        .setDestination(2)
        .setMaxDelayUs(20)
        .setBandwidthMbps(bandwidthMbps);
  }

  HistoryBuilder add(long start, long end, Entry.Builder entry) {
    entries.add(entry.setStartUs(start * 1000).setEndUs(end * 1000).build());
    return this;
  }

  HistoryBuilder addCall(long start, long end, Call.Builder call) {
    return add(start, end, Entry.newBuilder().setCall(call));
  }

  HistoryBuilder addSuccess(
      long start, long end, Call.Kind kind, String id, long bandwidthMbps, long revision) {
    return addCall(
        start,
        end,
        createCall(kind, id, bandwidthMbps).setReply(createValue(bandwidthMbps, revision)));
  }

  HistoryBuilder addFailure(
      long start, long end, Call.Kind kind, String id, long bandwidthMbps, Reason reason) {
    return addCall(start, end, createCall(kind, id, bandwidthMbps).setReason(reason));
  }

  HistoryBuilder addOwnerRead(long start, long end, String controller, long epoch) {
    return add(
        start,
        end,
        Entry.newBuilder()
            .setOwnerRead(OwnerRead.newBuilder().setController(controller).setEpoch(epoch)));
  }

  HistoryBuilder addCommand(long time, String controller, boolean master, long generation) {
    return add(
        time,
        time,
        Entry.newBuilder()
            .setSwitchAccess(
                SwitchAccess.newBuilder()
                    .setCommand(true)
                    .setController(controller)
                    .setMaster(master)
                    .setGeneration(generation)));
  }

  HistoryBuilder addLinkRead(boolean last, long reservedMbps, long retiringMbps) {
    return add(
        900,
        901,
        Entry.newBuilder()
            .setLinkRead(
                LinkRead.newBuilder()
                    .setFinal(last)
                    .addBookings(
                        LinkRead.Booking.newBuilder()
                            .setReservedMbps(reservedMbps)
                            .setRetiringMbps(retiringMbps))));
  }

  /** Changes both ports of the link a - b. */
  HistoryBuilder addLinkChange(long time, boolean up) {
    return addLinkChange(time, /* link= */ 0, up);
  }

  HistoryBuilder addLinkChange(long time, int link, boolean up) {
    for (int direction = 2 * link; direction < 2 * link + 2; direction++) {
      add(
          time,
          time,
          Entry.newBuilder()
              .setNetworkChange(NetworkChange.newBuilder().setUp(up).setDirection(direction)));
    }
    return this;
  }

  HistoryBuilder addViewRead(long time, double ageMillis, LinkStatus.State state) {
    return addViewRead(time, ageMillis, ageMillis, state);
  }

  HistoryBuilder addViewRead(
      long time, double ageMillis, double inventoryAgeMillis, LinkStatus.State state) {
    return add(
        time,
        time + 1,
        Entry.newBuilder()
            .setViewRead(
                ViewRead.newBuilder()
                    .setSession("s")
                    .setController("c1")
                    .setInventoryAgeMs(inventoryAgeMillis)
                    .setAgeMs(ageMillis)
                    .addLinks(0)
                    .addStates(state)));
  }

  HistoryBuilder addFault(long time, String fault, String... controllers) {
    return add(
        time,
        time,
        Entry.newBuilder()
            .setControllerFault(
                ControllerFault.newBuilder()
                    .setFault(fault)
                    .addAllControllers(List.of(controllers))));
  }

  /** Adds a trace of "r" over the first {@code hopCount} switches; from 900 on it is final. */
  HistoryBuilder addTrace(
      long time, PacketTrace.Outcome outcome, int hopCount, long ruleWrittenMillis) {
    return addTrace(time, outcome, hopCount, ruleWrittenMillis, 1);
  }

  HistoryBuilder addTrace(
      long time, PacketTrace.Outcome outcome, int hopCount, long ruleWrittenMillis, int queueId) {
    PacketTrace.Builder trace =
        PacketTrace.newBuilder().setId("r").setOutcome(outcome).setFinal(time >= 900);
    for (int hop = 0; hop < hopCount; hop++) {
      trace
          .addSwitches(hop)
          .addOutPorts(hop < 2 ? 2 : 0)
          .addQueueIds(queueId)
          .addRuleWrittenUs(ruleWrittenMillis * 1000);
    }
    return add(time, time + 1, Entry.newBuilder().setPacketTrace(trace));
  }

  /** Adds a delivered packet whose rules were written at 5 ms. */
  HistoryBuilder addCachedTrace(long time, long ingressCachedMillis) {
    PacketTrace.Builder trace =
        PacketTrace.newBuilder()
            .setId("r")
            .setOutcome(PacketTrace.Outcome.DELIVERED)
            .setIngressCachedUs(ingressCachedMillis * 1000);
    for (int hop = 0; hop < 3; hop++) {
      trace.addSwitches(hop).addOutPorts(hop < 2 ? 2 : 0).addQueueIds(1).addRuleWrittenUs(5000);
    }
    return add(time, time + 1, Entry.newBuilder().setPacketTrace(trace));
  }

  /** Adds a delivered final packet of {@code id}, which uses the shared rules of b and c. */
  HistoryBuilder addSegmentTrace(String id, boolean isReverse, int transitLabel, int egressPort) {
    int egress = isReverse ? 0 : 2;
    int outPort = isReverse ? 1 : 2;
    PacketTrace.Builder trace =
        PacketTrace.newBuilder()
            .setId(id)
            .setOutcome(PacketTrace.Outcome.DELIVERED)
            .setFinal(true)
            .setReverse(isReverse)
            .addAllSwitches(List.of(2 - egress, 1, egress))
            .addAllOutPorts(List.of(outPort, outPort, egressPort))
            .addAllSharedRules(List.of(1, transitLabel, egress, 600_000, egress, 16));
    return add(900, 901, Entry.newBuilder().setPacketTrace(trace));
  }

  HistoryBuilder addGate(int switchIndex, int port) {
    return add(
        900,
        901,
        Entry.newBuilder()
            .setSwitchAudit(
                SwitchAudit.newBuilder()
                    .setSwitch(switchIndex)
                    .setRuleCount(1)
                    .addGatedPorts(port)));
  }

  HistoryBuilder addTables(int switchIndex, int ruleCount, int meterCount) {
    return add(
        900,
        901,
        Entry.newBuilder()
            .setSwitchAudit(
                SwitchAudit.newBuilder()
                    .setSwitch(switchIndex)
                    .setRuleCount(ruleCount)
                    .setMeterCount(meterCount)));
  }

  /** Adds the tables of c, which has one egress rule for each entry of {@code outPortsByLabel}. */
  HistoryBuilder addEgressTables(int ruleCount, Map<Integer, Integer> outPortsByLabel) {
    SwitchAudit.Builder audit = SwitchAudit.newBuilder().setSwitch(2).setRuleCount(ruleCount);
    outPortsByLabel.forEach(
        (label, outPort) -> audit.addEgressRulesBuilder().setLabel(label).setOutPort(outPort));
    return add(900, 901, Entry.newBuilder().setSwitchAudit(audit));
  }

  HistoryBuilder addFinalRow(String id, long bandwidthMbps, long revision) {
    return addSuccess(1000, 1001, Call.Kind.FINAL, id, bandwidthMbps, revision).setSettled(true);
  }

  HistoryBuilder setSettled(boolean settled) {
    footer = Footer.newBuilder().setListed(true).setAudited(true).setSettled(settled);
    return this;
  }

  List<Entry> buildEntries() {
    add(1000, 1001, Entry.newBuilder().setFooter(footer));
    return entries;
  }

  List<Finding> checkHistory() {
    return HistoryChecker.checkHistory(new History(buildEntries()));
  }
}
