package org.netquorum.emulator;

import static org.netquorum.emulator.RuleKind.FOREIGN_COOKIE;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.netquorum.config.Ranges;
import org.netquorum.emulator.wire.Event;
import org.netquorum.emulator.wire.ForeignRule;
import org.netquorum.emulator.wire.SwitchChange;
import org.netquorum.emulator.wire.SwitchTables;
import org.netquorum.inventory.Inventory;
import org.netquorum.switchmodel.ErrorCode;
import org.netquorum.switchmodel.Field;
import org.netquorum.switchmodel.FlowMatch;
import org.netquorum.switchmodel.FlowRule;
import org.netquorum.switchmodel.Meter;
import org.netquorum.switchmodel.OpenFlow;
import org.netquorum.switchmodel.Packet;
import org.netquorum.switchmodel.PortId;
import org.netquorum.switchmodel.SwitchHost;
import org.netquorum.switchmodel.SwitchModel;

/** The state of one switch: tables, connections and roles. */
final class EmulatedSwitch implements SwitchHost {
  private static final int MAX_EXTRA_FLOW_COUNT = 1_000_000;

  /** An idle switch saves the permits of this time. */
  private static final long BURST_NANOS = 5_000_000;

  final EmulatedNetwork network;
  final int index;
  final SwitchPorts ports;
  final SwitchModel model = new SwitchModel(this);

  /** The connections that have completed the HELLO exchange. */
  final List<ControllerConnection> connections = new ArrayList<>(3);

  /** The sender of the last command, or null if a role request has followed it. */
  @Nullable ControllerConnection lastWriter;

  /** Runs when the switch fails, to close its connections. */
  Runnable failureListener = () -> {};

  // The configuration, which survives a restart.
  long datapathId;

  /** The number of future barrier requests that get no reply. */
  long withheldBarrierCount;

  /** The sender of the command that is executing, and whether that has changed a rule. */
  private @Nullable ControllerConnection writer;

  private boolean hasChangedRule;
  private final int[] ruleCountsByKind = new int[RuleKind.values().length];
  private boolean hasGeneration;
  private long generation = -1;
  private long nextChangeNanos = System.nanoTime();

  EmulatedSwitch(EmulatedNetwork network, Inventory inventory, int index) {
    this.network = network;
    this.index = index;
    datapathId = inventory.getSwitch(index).dpid();
    ports = new SwitchPorts(this, inventory);
  }

  /** Applies a change that an operator or a fault makes, outside OpenFlow. */
  void applyChange(SwitchChange change) {
    switch (change.getChangeCase()) {
      case ACCESS_PORT_UP -> ports.setAccessPortUp(change.getPort(), change.getAccessPortUp());
      case ADD_ACCESS_PORT -> ports.addAccessPort(change.getPort());
      case REMOVE_ACCESS_PORT -> ports.removeAccessPort(change.getPort());
      case PORT_SPEED_MBPS ->
          ports.setSpeed(change.getPort(), Integer.toUnsignedLong(change.getPortSpeedMbps()));
      case TABLE_LIMIT -> model.setMaxRuleCount(Integer.toUnsignedLong(change.getTableLimit()));
      case METER_LIMIT -> {
        Ranges.requireRange("meter_limit", change.getMeterLimit(), 0, Integer.MAX_VALUE);
        model.setMaxMeterCount(change.getMeterLimit());
      }
      case EXTRA_FLOW_COUNT -> {
        Ranges.requireRange(
            "extra_flow_count", change.getExtraFlowCount(), 0, MAX_EXTRA_FLOW_COUNT);
        model.setExtraFlowCount(change.getExtraFlowCount());
      }
      case WITHHELD_BARRIER_COUNT ->
          withheldBarrierCount = Integer.toUnsignedLong(change.getWithheldBarrierCount());
      case DATAPATH_ID -> {
        datapathId = change.getDatapathId();
        closeConnections();
      }
      case OPEN_VSWITCH_VERSION -> {
        String version = change.getOpenVswitchVersion();
        if (!version.matches("[ -~]{0,255}")) {
          throw new IllegalArgumentException(
              "open_vswitch_version must be at most 255 printable ASCII characters");
        }
        model.setOpenVSwitchVersion(version.isEmpty() ? null : version);
        closeConnections();
      }
      case ADD_FOREIGN_RULE -> addForeignRule(change.getAddForeignRule());
      case DELETE_FOREIGN_RULES ->
          model.listRules().stream()
              .filter(rule -> rule.cookie == FOREIGN_COOKIE)
              .forEach(model::deleteRule);
      case CHANGE_NOT_SET -> throw new IllegalArgumentException("change is required");
    }
  }

  /** Returns the highest accepted generation; like Open vSwitch, all ones if there is none. */
  long getGeneration() {
    return generation;
  }

  @Nullable ControllerConnection findMaster() {
    for (ControllerConnection connection : connections) {
      if (connection.role == OpenFlow.ROLE_MASTER) {
        return connection;
      }
    }
    return null;
  }

  /** Applies a role request as Open vSwitch does, which accepts an equal generation. */
  void requestRole(ControllerConnection connection, int role, long requestedGeneration) {
    ErrorCode.BAD_ROLE.require(role >= OpenFlow.ROLE_NO_CHANGE && role <= OpenFlow.ROLE_SLAVE);
    if (role == OpenFlow.ROLE_NO_CHANGE) {
      return;
    }
    if (role != OpenFlow.ROLE_EQUAL) {
      // Generations wrap around, so the order is the sign of the difference.
      if (hasGeneration && requestedGeneration - generation < 0) {
        network.recorder.recordRole(Event.Type.ROLE_REJECTED, connection, requestedGeneration);
        throw new ErrorCode.RejectedException(ErrorCode.STALE_GENERATION);
      }
      hasGeneration = true;
      generation = requestedGeneration;
      connection.generation = requestedGeneration;
    }
    ControllerConnection master = findMaster();
    if (role == OpenFlow.ROLE_MASTER && master != null && master != connection) {
      master.role = OpenFlow.ROLE_SLAVE;
      master.sendRoleStatus();
      network.recorder.recordRole(Event.Type.ROLE_CHANGED, master, master.generation);
    }
    connection.role = role;
    network.recorder.recordRole(Event.Type.ROLE_CHANGED, connection, connection.generation);
  }

  /**
   * Admits one rule change and returns 0, or returns the nanoseconds until the limit admits it. The
   * permits count from {@code arrivalNanos}, so a late event loop does not lower the rate.
   */
  long acquireChangePermit(long arrivalNanos) {
    long intervalNanos = network.getChangeIntervalNanos();
    if (intervalNanos == 0) {
      return 0;
    }
    long nowNanos = System.nanoTime();
    if (nextChangeNanos - nowNanos > 0) {
      return nextChangeNanos - nowNanos;
    }
    nextChangeNanos = Math.max(nextChangeNanos, arrivalNanos - BURST_NANOS) + intervalNanos;
    return 0;
  }

  /** Executes a table change or a PACKET_OUT, and records its effects. */
  void executeCommand(ControllerConnection connection, ByteBuf message) {
    writer = connection;
    hasChangedRule = false;
    try {
      model.executeCommand(message);
    } finally {
      writer = null;
    }
    int type = message.getUnsignedByte(1);
    if (type == OpenFlow.METER_MOD) {
      network.recorder.recordCommand(Event.Type.METER_CHANGED, connection, null);
    } else if (type == OpenFlow.FLOW_MOD && !hasChangedRule) {
      boolean deletes = message.getUnsignedByte(25) >= OpenFlow.FLOW_DELETE;
      network.recorder.recordCommand(
          deletes ? Event.Type.RULE_DELETED : Event.Type.RULE_ADDED, connection, null);
    }
    if (OpenFlow.isTableChange(type)) {
      network.recorder.countAcceptedCommand();
    }
  }

  @Override
  public long getTimeMicros() {
    return network.runtime.getTimeMicros();
  }

  @Override
  public void schedule(long delayMicros, Runnable task) {
    network.runtime.schedule(delayMicros, task);
  }

  @Override
  public boolean isPortUp(int port) {
    return ports.isUp(port);
  }

  @Override
  public void transmitPacket(int port, Packet packet) {
    network.cables.transmitPacket(new PortId(index, port), packet);
  }

  @Override
  public void sendAsyncMessage(int type, int reason, ByteBuf message) {
    for (ControllerConnection connection : connections) {
      connection.sendAsyncMessage(type, reason, message);
    }
  }

  @Override
  public void onRuleAdded(FlowRule rule) {
    ruleCountsByKind[RuleKind.classifyRule(rule).ordinal()]++;
    network.traffic.addRule(this, rule);
    recordRule(Event.Type.RULE_ADDED, rule);
  }

  @Override
  public void onRuleRemoved(FlowRule rule, boolean isReplaced) {
    ruleCountsByKind[RuleKind.classifyRule(rule).ordinal()]--;
    network.traffic.removeRule(this, rule);
    if (!isReplaced) {
      recordRule(Event.Type.RULE_DELETED, rule);
    }
  }

  @Override
  public void onMeterChanged(FlowRule rule) {
    network.traffic.addRule(this, rule);
  }

  @Override
  public void onGroupChanged() {
    network.traffic.markAllFlows(this);
  }

  int getRuleCount(RuleKind kind) {
    return ruleCountsByKind[kind.ordinal()];
  }

  private void recordRule(Event.Type type, FlowRule rule) {
    if (writer != null) {
      hasChangedRule = true;
      network.recorder.recordCommand(type, writer, rule);
    }
  }

  /** Closes the connections, and discards the rules, meters and generation. */
  void resetState() {
    failureListener.run();
    closeConnections();
    model.listRules().forEach(rule -> network.traffic.removeRule(this, rule));
    model.clear();
    Arrays.fill(ruleCountsByKind, 0);
    hasGeneration = false;
    generation = -1;
    lastWriter = null;
  }

  SwitchTables dumpTables() {
    SwitchTables.Builder tables =
        SwitchTables.newBuilder()
            .setSwitch(network.inventory.getSwitch(index).id())
            .setUp(network.isSwitchUp(index))
            .setGeneration(generation);
    for (FlowRule rule : model.listRules()) {
      RuleKind kind = RuleKind.classifyRule(rule);
      if (kind == RuleKind.PATH) {
        tables.addRules(RuleMessages.createMessage(rule));
      } else {
        tables.addStaticRules(RuleMessages.createMessage(rule));
      }
      if (kind == RuleKind.GATE) {
        tables.addGatedPorts((int) rule.match.getValue(Field.IN_PORT));
      }
    }
    for (int meterId : model.listMeterIds()) {
      Meter meter = Objects.requireNonNull(model.findMeter(meterId));
      tables.putMetersKbps(meterId, meter.getRateKbps());
      tables.putMeterBurstsKilobits(meterId, meter.getBucketKilobits());
    }
    ControllerConnection master = findMaster();
    if (master != null) {
      tables.setMaster(network.controllerIds.get(master.controllerIndex));
    }
    return tables.build();
  }

  private void addForeignRule(ForeignRule rule) {
    Ranges.requireRange("table_id", rule.getTableId(), 0, OpenFlow.TABLE_COUNT - 1);
    Ranges.requireRange("priority", rule.getPriority(), 0, 0xffff);
    Ranges.requireRange("in_port", rule.getInPort(), 0, OpenFlow.MAX_PORT_NUMBER);
    Ranges.requireRange("out_port", rule.getOutPort(), 0, OpenFlow.MAX_PORT_NUMBER);
    FlowMatch match =
        rule.getInPort() == 0
            ? FlowMatch.ANY
            : FlowMatch.ANY.withField(Field.IN_PORT, rule.getInPort());
    model.addRule(
        FlowRule.createOutputRule(
            rule.getTableId(),
            rule.getPriority(),
            match,
            FOREIGN_COOKIE,
            /* meterId= */ 0,
            rule.getOutPort()));
  }

  private void closeConnections() {
    List.copyOf(connections).forEach(ControllerConnection::close);
  }
}
