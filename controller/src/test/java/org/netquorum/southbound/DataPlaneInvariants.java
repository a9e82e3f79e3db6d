package org.netquorum.southbound;

import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.netquorum.model.PathVersion;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.TrafficMatch;
import org.netquorum.southbound.openflow.ControllerMessage.AddRule;
import org.netquorum.southbound.openflow.ControllerMessage.Command;
import org.netquorum.southbound.openflow.ControllerMessage.DeleteMeter;
import org.netquorum.southbound.openflow.ControllerMessage.DeleteRule;
import org.netquorum.southbound.openflow.ControllerMessage.ModifyMeter;
import org.netquorum.southbound.openflow.FlowMatch;
import org.netquorum.southbound.openflow.FlowRule;
import org.netquorum.southbound.openflow.Pipeline;
import org.netquorum.southbound.openflow.Role;
import org.netquorum.switchmodel.Forwarding;
import org.netquorum.switchmodel.Lookup;
import org.netquorum.switchmodel.Packet;

/** Named invariants of the switches' tables. They do not use the production rule layout. */
public final class DataPlaneInvariants {
  private enum Outcome {
    DELIVERED,
    DROPPED,
    MISROUTED
  }

  private final DataPlaneFixture fixture;

  /** The committed records by their created revision. */
  private final Map<Long, ReservationRecord> recordsByCookie = new HashMap<>();

  /** By path revision: the restart counts of the switches when the path was appended. */
  private final Map<Long, int[]> restartCounts = new HashMap<>();

  /** By label, then by slot: the committed records with that label on a per-hop path. */
  private final Map<Integer, Map<Integer, ReservationRecord>> recordsByLabel = new HashMap<>();

  private boolean hasEarlyRules;

  DataPlaneInvariants(DataPlaneFixture fixture) {
    this.fixture = fixture;
  }

  private static void require(boolean condition, String invariant, Object subject) {
    if (!condition) {
      throw new AssertionError(invariant + " is violated by " + subject);
    }
  }

  void checkMaster(int switchIndex, long generation, long epochAtConnect) {
    String subject = "generation " + generation + " at switch " + switchIndex;
    require(generation >= epochAtConnect, "NoStaleMaster", subject);
    require(generation <= fixture.getVisibleEpoch(switchIndex), "VisibleEpoch", subject);
  }

  void checkCommand(FakeSwitch fake, Role role, Command command) {
    require(role == Role.MASTER, "OnlyMasterWrites", command);
    if (SwitchTables.isStaticCommand(command)) {
      return;
    }
    if ((command instanceof AddRule(FlowRule rule) && SwitchTables.isSharedKey(rule.getKey()))
        || (command instanceof DeleteRule delete && SwitchTables.isSharedKey(delete.key()))) {
      checkSharedChange(command);
      return;
    }
    if (command instanceof AddRule(FlowRule rule) && !rule.match().isMpls() && !rule.isDropRule()) {
      checkNarrowerMatches(fake, rule);
    }
    switch (command) {
      case AddRule(FlowRule rule) when rule.meterId() != 0 -> checkIngress(fake, rule);
      case ModifyMeter modify ->
          fake.rules.values().stream()
              .filter(rule -> rule.meterId() == modify.meterId())
              .forEach(rule -> checkIngress(fake, rule));
      case AddRule(FlowRule rule) -> checkHopChange(rule.match(), command);
      case DeleteRule delete -> checkHopChange(delete.key().match(), command);
      case DeleteMeter(int meterId) ->
          require(!fake.foreignMeterIds.contains(meterId), "NoValidRuleRemoved", command);
      default -> {}
    }
  }

  /**
   * No command may disturb a hop that an ingress rule leads to. Without early rules, no rule of a
   * committed path is deleted at all; with them, a lagging owner may delete an early rule whose
   * label is committed.
   */
  private void checkHopChange(FlowMatch match, Command command) {
    for (ReservationRecord record : findRecordsWithLabel(match.label())) {
      for (PathVersion path : DataPlaneFixture.listPaths(record)) {
        if (Arrays.stream(path.labels()).anyMatch(label -> label == match.label())) {
          require(hasEarlyRules || command instanceof AddRule, "NoValidRuleRemoved", command);
          for (FlowRule ingress : findIngressRules(record)) {
            require(
                ingress.outLabel() != path.labels()[0]
                    || hasRestartedSwitch(path)
                    || isDelivered(record, path, ingress),
                "NoValidRuleRemoved",
                command);
          }
        }
      }
    }
  }

  /** No command may disturb a segment that an ingress rule leads to. */
  private void checkSharedChange(Command command) {
    for (ReservationRecord record : fixture.records.values()) {
      for (FlowRule ingress : findIngressRules(record)) {
        List<PathVersion> paths = findPaths(record, ingress);
        if (!paths.isEmpty() && paths.getFirst().segments() != null) {
          checkDelivery(
              fixture.getSwitch(record.demand().source()),
              record,
              paths,
              ingress,
              "NoValidRuleRemoved",
              command);
        }
      }
    }
  }

  /** Packets never leave their path, and only a restart of one of its switches drops them. */
  private void checkDelivery(
      FakeSwitch source,
      ReservationRecord record,
      List<PathVersion> paths,
      FlowRule ingress,
      String invariant,
      Object subject) {
    Outcome outcome = tracePacket(source.tables, record, paths.getFirst(), ingress);
    require(outcome != Outcome.MISROUTED, "NoMisrouting", subject);
    require(
        outcome == Outcome.DELIVERED || paths.stream().anyMatch(this::hasRestartedSwitch),
        invariant,
        subject);
  }

  /** Returns the paths to which {@code ingress} leads. They have the same links. */
  private List<PathVersion> findPaths(ReservationRecord record, FlowRule ingress) {
    return DataPlaneFixture.listPaths(record).stream()
        .filter(path ->
            fixture.inventory.getSourcePort(path.links()[0]) == ingress.outPort()
                && Arrays.equals(path.getPushedLabels(), ingress.getLabels()))
        .toList();
  }

  /**
   * No rule may forward the packets of a narrower match whose reservation is older. A newer one may
   * be unknown to the writer.
   */
  private void checkNarrowerMatches(FakeSwitch fake, FlowRule rule) {
    for (ReservationRecord record : fixture.records.values()) {
      TrafficMatch match = record.demand().match();
      if (match != null
          && match.vlan() != 0
          && record.demand().source() == fake.index
          && record.phase() != ReservationRecord.Phase.RELEASED
          && record.createdRevision() < rule.createdRevision()) {
        require(
            !rule.equals(fake.findRule(match.inPort(), match.vlan(), match.destinationAddress())),
            "NarrowBeforeWide",
            rule);
      }
    }
  }

  void onAppended(long index) {
    hasEarlyRules = true;
    recordRestartCounts(index);
  }

  /** An ingress may have used the path since {@code previousRevision}. */
  void onRenewed(long previousRevision, long revision) {
    restartCounts.put(revision, restartCounts.get(previousRevision));
  }

  private void recordRestartCounts(long pathRevision) {
    restartCounts.putIfAbsent(
        pathRevision, fixture.switches.stream().mapToInt(fake -> fake.restartCount).toArray());
  }

  /** After a commit, the ingress rule must still lead to a path that is booked for its rate. */
  void onCommitted(ReservationRecord before, ReservationRecord after) {
    streamLabels(before).forEach(label -> recordsByLabel.get(label).remove(before.slot()));
    streamLabels(after)
        .forEach(label ->
            recordsByLabel.computeIfAbsent(label, _ -> new TreeMap<>()).put(after.slot(), after));
    if (after == null) {
      recordsByCookie.remove(before.createdRevision());
    } else {
      recordsByCookie.put(after.createdRevision(), after);
    }
    DataPlaneFixture.listPaths(after).forEach(path -> recordRestartCounts(path.revision()));
    if (before != null && after != null && before.findStandbyLeg() != null) {
      inheritRestartCounts(before, after);
    }
    if (before != null) {
      FakeSwitch source = fixture.getSwitch(before.demand().source());
      findIngressRules(before).forEach(rule -> checkIngress(source, rule));
    }
  }

  /**
   * A leg can retire the path in use while the other leg has an unconfirmed path on the same
   * segments. The ingress rule then leads to that one, and has not changed.
   */
  private void inheritRestartCounts(ReservationRecord before, ReservationRecord after) {
    for (FlowRule ingress : findIngressRules(before)) {
      List<PathVersion> remaining = findPaths(after, ingress);
      for (PathVersion retired : findPaths(before, ingress)) {
        if (remaining.stream().allMatch(path -> path.revision() != retired.revision())) {
          remaining.stream()
              .filter(path ->
                  after.legs().stream()
                      .anyMatch(leg ->
                          leg.paths().contains(path) && path.revision() > leg.confirmedRevision()))
              .filter(_ -> hasRestartedSwitch(retired))
              .forEach(path ->
                  restartCounts.put(path.revision(), restartCounts.get(retired.revision())));
        }
      }
    }
  }

  private static IntStream streamLabels(ReservationRecord record) {
    return record == null
        ? IntStream.empty()
        : DataPlaneFixture.listPaths(record).stream()
            .filter(path -> path.segments() == null)
            .flatMapToInt(path -> Arrays.stream(path.labels()));
  }

  private Collection<ReservationRecord> findRecordsWithLabel(int label) {
    return recordsByLabel.getOrDefault(label, Map.of()).values();
  }

  private List<FlowRule> findIngressRules(ReservationRecord record) {
    return fixture
        .getSwitch(record.demand().source())
        .tables
        .streamRules(record.createdRevision())
        .filter(rule -> rule.meterId() != 0 && rule.priority() == rule.match().getPriority())
        .toList();
  }

  private void checkIngress(FakeSwitch source, FlowRule rule) {
    ReservationRecord record = recordsByCookie.get(rule.createdRevision());
    List<PathVersion> paths = record == null ? List.of() : findPaths(record, rule);
    require(!paths.isEmpty(), "BookedIngress", rule);
    long rateKbps = source.meterRates.get(rule.meterId());
    require(
        paths.stream().anyMatch(path -> rateKbps <= path.bookedMbps() * 1000),
        "BookedIngress",
        rule);
    checkDelivery(source, record, paths, rule, "IngressLast", rule);
  }

  private boolean hasRestartedSwitch(PathVersion path) {
    return Arrays.stream(path.links())
        .map(fixture.inventory::getTarget)
        .anyMatch(index ->
            fixture.getSwitch(index).restartCount != restartCounts.get(path.revision())[index]);
  }

  /** Forwards a packet from {@code ingress}, and returns whether it follows {@code path}. */
  private boolean isDelivered(ReservationRecord record, PathVersion path, FlowRule ingress) {
    return tracePacket(fixture.getSwitch(record.demand().source()).tables, record, path, ingress)
        == Outcome.DELIVERED;
  }

  private Outcome tracePacket(
      SwitchTables tables, ReservationRecord record, PathVersion path, FlowRule ingress) {
    Forwarding forwarding =
        tables.model.traceRule(tables.findModelRule(ingress.getKey()), Lookup.TABLES);
    for (int link : path.links()) {
      if (forwarding.outputs().size() != 1
          || forwarding.outputs().getFirst().port() != fixture.inventory.getSourcePort(link)) {
        return forwarding.outputs().isEmpty() ? Outcome.DROPPED : Outcome.MISROUTED;
      }
      Packet arrival =
          forwarding
              .outputs()
              .getFirst()
              .packet()
              .copyForPort(fixture.inventory.getTargetPort(link));
      forwarding =
          forwardPacket(fixture.getSwitch(fixture.inventory.getTarget(link)).tables, arrival);
    }
    TrafficMatch match = record.demand().match();
    if (forwarding.outputs().isEmpty()) {
      return Outcome.DROPPED;
    }
    return forwarding.outputs().size() == 1
            && forwarding.outputs().getFirst().packet().getLabelCount() == 0
            && forwarding.outputs().getFirst().port()
                == (match == null ? FlowRule.LOCAL_PORT : match.egressPort())
        ? Outcome.DELIVERED
        : Outcome.MISROUTED;
  }

  /** A foreign rule that outranks a hop rule is a fault of the switch, so the hop rule counts. */
  private static Forwarding forwardPacket(SwitchTables tables, Packet packet) {
    Forwarding forwarding = tables.model.tracePacket(packet, Lookup.TABLES);
    if (forwarding.rules().isEmpty()
        || FlowRule.isOwnCookie(forwarding.rules().getFirst().cookie)) {
      return forwarding;
    }
    var hopRule =
        tables.findModelRule(
            Pipeline.getKey(FlowMatch.ofLabel(packet.getInPort(), packet.getLabel(0))));
    return hopRule == null ? forwarding : tables.model.traceRule(hopRule, Lookup.TABLES);
  }

  /** Every record is settled, and the tables hold exactly the rules and meters of the records. */
  public void checkConverged() {
    int ruleCount = fixture.segments.committed.getRuleCount();
    int meterCount = 0;
    for (ReservationRecord record : fixture.records.values()) {
      require(record.isConfirmed(), "Convergence", record);
      PathVersion path = record.getCurrentPath();
      if (path != null) {
        List<FlowRule> ingress = findIngressRules(record);
        PathVersion standby = record.getStandbyPath();
        require(
            ingress.size() == 1
                && (isDelivered(record, path, ingress.getFirst())
                    || (standby != null && isDelivered(record, standby, ingress.getFirst()))),
            "Convergence",
            record);
        FakeSwitch source = fixture.getSwitch(record.demand().source());
        long rateKbps = source.meterRates.get(ingress.getFirst().meterId());
        require(rateKbps == record.bandwidthMbps() * 1000, "Convergence", record);
        ruleCount += (int) streamLabels(record).count() + 1;
        meterCount++;
      } else {
        require(
            fixture.getSwitch(record.demand().source()).rules.values().stream()
                .anyMatch(rule ->
                    rule.isDropRule() && rule.createdRevision() == record.createdRevision()),
            "DownDrops",
            record);
        ruleCount++;
      }
    }
    for (FakeSwitch fake : fixture.switches) {
      ruleCount -= fake.listRules().size();
      meterCount -= fake.meterRates.size() - fake.foreignMeterIds.size();
    }
    require(ruleCount == 0, "NoOrphans", -ruleCount + " rules");
    require(meterCount == 0, "NoOrphans", -meterCount + " meters");
  }
}
