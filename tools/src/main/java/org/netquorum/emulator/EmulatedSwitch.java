package org.netquorum.emulator;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.netquorum.emulator.wire.Event;
import org.netquorum.emulator.wire.SwitchTables;
import org.netquorum.model.Inventory;

/** The state of one switch: tables, connections and roles. */
final class EmulatedSwitch {
  final EmulatedNetwork network;
  final int index;
  final Int2ObjectOpenHashMap<Meter> meters = new Int2ObjectOpenHashMap<>(0);

  /** The connections that have completed the HELLO exchange. */
  final List<ControllerConnection> connections = new ArrayList<>(3);

  FlowTable table = new FlowTable();

  /** The sender of the last command, or null if a role request has followed it. */
  @Nullable ControllerConnection lastWriter;

  /** Runs when the switch fails, to close its connections. */
  Runnable failureListener = () -> {};

  private final Int2IntOpenHashMap linksByPort;
  private boolean hasGeneration;
  private long generation = -1;
  private long nextChangeNanos = System.nanoTime();

  EmulatedSwitch(EmulatedNetwork network, Inventory inventory, int index) {
    this.network = network;
    this.index = index;
    linksByPort = new Int2IntOpenHashMap(inventory.getOutgoingLinks(index).length);
    for (int link : inventory.getOutgoingLinks(index)) {
      linksByPort.put(inventory.getSourcePort(link), link);
    }
  }

  /** Returns the directed link that leaves on {@code port}, or -1. */
  int findLink(int port) {
    return linksByPort.getOrDefault(port, -1);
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

  /** Adds a rule whose meter exists and whose match and priority are new to the table. */
  void addRule(FlowRule rule) {
    table.addRule(rule);
    if (rule.actions.meterId() != 0) {
      meters.get(rule.actions.meterId()).rules.add(rule);
    }
    network.traffic.addRule(this, rule);
  }

  void removeRule(FlowRule rule) {
    table.removeRule(rule);
    if (rule.actions.meterId() != 0) {
      meters.get(rule.actions.meterId()).rules.remove(rule);
    }
    network.traffic.removeRule(this, rule);
  }

  /** Closes the connections, and discards the rules, meters and generation. */
  void resetState() {
    failureListener.run();
    List.copyOf(connections).forEach(ControllerConnection::close);
    table.forEachRule(rule -> network.traffic.removeRule(this, rule));
    table = new FlowTable();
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
    }
    ControllerConnection master = findMaster();
    if (master != null) {
      tables.setMaster(network.controllerIds.get(master.controllerIndex));
    }
    return tables.build();
  }
}
