package org.netquorum.emulator;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.netquorum.config.Ranges;
import org.netquorum.emulator.wire.Event;
import org.netquorum.emulator.wire.ForeignRule;
import org.netquorum.emulator.wire.SwitchChange;
import org.netquorum.emulator.wire.SwitchTables;
import org.netquorum.inventory.Inventory;

/** The state of one switch: tables, connections and roles. */
final class EmulatedSwitch {
  private static final long FOREIGN_COOKIE = 0;

  final EmulatedNetwork network;
  final int index;
  final SwitchPorts ports;
  final FlowCache cache = new FlowCache();
  final Int2ObjectOpenHashMap<Meter> meters = new Int2ObjectOpenHashMap<>(0);

  /** The connections that have completed the HELLO exchange. */
  final List<ControllerConnection> connections = new ArrayList<>(3);

  FlowTable table = new FlowTable();

  /** The sender of the last command, or null if a role request has followed it. */
  @Nullable ControllerConnection lastWriter;

  /** Runs when the switch fails, to close its connections. */
  Runnable failureListener = () -> {};

  // The configuration, which survives a restart.
  long datapathId;
  long tableLimit = Long.MAX_VALUE;
  boolean isOpenVSwitch = true;

  /** The number of future barrier requests that get no reply. */
  long withheldBarrierCount;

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
    long timeMicros = EventRecorder.getTimeMicros();
    switch (change.getChangeCase()) {
      case ACCESS_PORT_UP -> ports.setAccessPortUp(change.getPort(), change.getAccessPortUp());
      case ADD_ACCESS_PORT -> ports.addAccessPort(change.getPort());
      case REMOVE_ACCESS_PORT -> ports.removeAccessPort(change.getPort());
      case PORT_SPEED_MBPS ->
          ports.setSpeed(change.getPort(), Integer.toUnsignedLong(change.getPortSpeedMbps()));
      case TABLE_LIMIT -> tableLimit = Integer.toUnsignedLong(change.getTableLimit());
      case WITHHELD_BARRIER_COUNT ->
          withheldBarrierCount = Integer.toUnsignedLong(change.getWithheldBarrierCount());
      case DATAPATH_ID -> {
        datapathId = change.getDatapathId();
        closeConnections();
      }
      case OPEN_VSWITCH -> {
        isOpenVSwitch = change.getOpenVswitch();
        closeConnections();
      }
      case ADD_FOREIGN_RULE -> addForeignRule(change.getAddForeignRule(), timeMicros);
      case DELETE_FOREIGN_RULES ->
          table
              .selectRules(rule -> rule.cookie == FOREIGN_COOKIE)
              .forEach(rule -> removeRule(rule, timeMicros));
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

  /** Admits one rule change and returns 0, or returns the nanoseconds until the limit admits it. */
  long acquireChangePermit() {
    long intervalNanos = network.getChangeIntervalNanos();
    if (intervalNanos == 0) {
      return 0;
    }
    long nowNanos = System.nanoTime();
    if (nextChangeNanos - nowNanos > 0) {
      return nextChangeNanos - nowNanos;
    }
    // Up to 5 ms of unused permits carry over, so that timer lateness does not lower the rate.
    nextChangeNanos = Math.max(nextChangeNanos, nowNanos - 5_000_000) + intervalNanos;
    return 0;
  }

  /** Adds a rule whose meter exists. It replaces the rule with the same match and priority. */
  void addRule(FlowRule rule) {
    FlowRule previous = table.findRule(rule.match, rule.priority);
    if (previous == null) {
      ErrorCode.TABLE_FULL.require(table.getRuleCount() < tableLimit);
    } else {
      removeRule(previous, rule.timeMicros);
    }
    table.addRule(rule);
    if (rule.actions.meterId() != 0) {
      meters.get(rule.actions.meterId()).rules.add(rule);
    }
    network.traffic.addRule(this, rule);
  }

  void removeRule(FlowRule rule, long timeMicros) {
    table.removeRule(rule);
    cache.retainRule(rule, timeMicros);
    if (rule.actions.meterId() != 0) {
      meters.get(rule.actions.meterId()).rules.remove(rule);
    }
    network.traffic.removeRule(this, rule);
  }

  /** Closes the connections, and discards the rules, meters and generation. */
  void resetState() {
    failureListener.run();
    closeConnections();
    table.forEachRule(rule -> network.traffic.removeRule(this, rule));
    table = new FlowTable();
    cache.clear();
    meters.clear();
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
    table.forEachRule(rule -> tables.addRules(rule.toMessage()));
    for (var entry : meters.int2ObjectEntrySet()) {
      tables.putMetersKbps(entry.getIntKey(), entry.getValue().rateKbps);
      tables.putMeterBurstsKilobits(entry.getIntKey(), entry.getValue().getBucketKilobits());
    }
    ControllerConnection master = findMaster();
    if (master != null) {
      tables.setMaster(network.controllerIds.get(master.controllerIndex));
    }
    return tables.build();
  }

  private void addForeignRule(ForeignRule rule, long timeMicros) {
    Ranges.requireRange("priority", rule.getPriority(), 0, 0xffff);
    Ranges.requireRange("in_port", rule.getInPort(), 0, OpenFlow.MAX_PORT_NUMBER);
    Ranges.requireRange("out_port", rule.getOutPort(), 0, OpenFlow.MAX_PORT_NUMBER);
    FlowMatch match =
        FlowMatch.createForPort(rule.getInPort() == 0 ? FlowMatch.WILDCARD : rule.getInPort());
    FlowActions actions = FlowActions.createOutput(match, rule.getOutPort());
    addRule(new FlowRule(match, rule.getPriority(), false, FOREIGN_COOKIE, actions, timeMicros));
  }

  private void closeConnections() {
    List.copyOf(connections).forEach(ControllerConnection::close);
  }
}
