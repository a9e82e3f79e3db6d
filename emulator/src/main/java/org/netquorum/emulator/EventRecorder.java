package org.netquorum.emulator;

import java.time.Instant;
import org.jspecify.annotations.Nullable;
import org.netquorum.emulator.wire.EmulatorStatus;
import org.netquorum.emulator.wire.Event;
import org.netquorum.emulator.wire.EventLog;
import org.netquorum.switchmodel.FlowRule;
import org.netquorum.switchmodel.OpenFlow;

/** Routes the events of a process into the logs that {@code emulator.proto} describes. */
final class EventRecorder {
  private static final int LOG_CAPACITY = 1 << 20;

  private final EventRing ports = new EventRing(LOG_CAPACITY);
  private final EventRing roles = new EventRing(LOG_CAPACITY);
  private final EventRing commands = new EventRing(LOG_CAPACITY);
  private final EventRing ingressRules = new EventRing(LOG_CAPACITY);
  private long acceptedCommandCount;
  private long rejectedCommandCount;
  private long portEventCount;

  /** Returns the wall clock in microseconds since 1970, which all processes of a host share. */
  static long getTimeMicros() {
    Instant now = Instant.now();
    return now.getEpochSecond() * 1_000_000 + now.getNano() / 1000;
  }

  EventRing getLog(EventLog log) {
    return switch (log) {
      case PORTS -> ports;
      case ROLES -> roles;
      case COMMANDS -> commands;
      case INGRESS_RULES -> ingressRules;
      default -> throw new IllegalArgumentException("log " + log + " is not an event log");
    };
  }

  void recordPort(EmulatedSwitch device, int port, boolean up, long timeMicros) {
    portEventCount++;
    ports.recordEvent(
        up ? Event.Type.PORT_UP : Event.Type.PORT_DOWN, timeMicros, device, port, null, -1, null);
  }

  void recordSwitch(EmulatedSwitch device, boolean up, long timeMicros) {
    Event.Type type = up ? Event.Type.SWITCH_STARTED : Event.Type.SWITCH_FAILED;
    ports.recordEvent(type, timeMicros, device, 0, null, -1, null);
    roles.recordEvent(type, timeMicros, device, 0, null, -1, null);
  }

  void recordRole(Event.Type type, ControllerConnection connection, long generation) {
    connection.device.lastWriter = null;
    roles.recordEvent(type, getTimeMicros(), connection.device, 0, connection, generation, null);
  }

  /** Records one effect of an accepted command; {@code rule} is null if it affected no rule. */
  void recordCommand(Event.Type type, ControllerConnection connection, @Nullable FlowRule rule) {
    EmulatedSwitch device = connection.device;
    long timeMicros =
        rule != null && type == Event.Type.RULE_ADDED
            ? rule.getAddedMicros()
            : device.getTimeMicros();
    int port = rule == null ? 0 : rule.getOutPort();
    commands.recordEvent(type, timeMicros, device, port, connection, connection.generation, rule);
    if (device.lastWriter != connection) {
      device.lastWriter = connection;
      roles.recordEvent(type, timeMicros, device, port, connection, connection.generation, rule);
    }
    if (rule != null && rule.getMeterId() != 0 && rule.getOutPort() != OpenFlow.PORT_CONTROLLER) {
      ingressRules.recordEvent(
          type, timeMicros, device, port, connection, connection.generation, rule);
    }
  }

  void countAcceptedCommand() {
    acceptedCommandCount++;
  }

  void countRejectedCommand() {
    rejectedCommandCount++;
  }

  EmulatorStatus.Builder createStatus() {
    return EmulatorStatus.newBuilder()
        .setAcceptedCommandCount(acceptedCommandCount)
        .setRejectedCommandCount(rejectedCommandCount)
        .setPortEventCount(portEventCount);
  }
}
