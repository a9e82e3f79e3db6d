package org.netquorum.emulator;

import io.netty.buffer.ByteBuf;
import java.util.List;
import org.netquorum.emulator.wire.Event;

/** Validates and applies FLOW_MOD and METER_MOD messages. */
final class TableCommands {
  private static final int FLOW_ADD = 0;
  private static final int FLOW_MODIFY_STRICT = 2;
  private static final int FLOW_DELETE = 3;
  private static final int FLOW_DELETE_STRICT = 4;

  /** SEND_FLOW_REM, and three flags that have no effect because rules have no counters. */
  private static final int SUPPORTED_FLOW_FLAGS = 0x1d;

  private static final int METER_ADD = 0;
  private static final int METER_MODIFY = 1;
  private static final int METER_DELETE = 2;
  private static final int METER_MAX = 0xffff0000;
  private static final int METER_FLAG_KBPS = 1;
  private static final int METER_FLAGS_BURST_AND_STATS = 0xc;
  static final int BAND_DROP = 1;

  /** The limit of the kernel datapath. */
  static final int MAX_METER_COUNT = 199_999;

  private TableCommands() {}

  static void applyFlowMod(
      ControllerConnection connection, ByteBuf input, int offset, int length, long timeMicros) {
    ErrorCode.BAD_LENGTH.require(length >= 56);
    EmulatedSwitch device = connection.device;
    int command = input.getUnsignedByte(offset + 25);
    ErrorCode.BAD_FLOW_COMMAND.require(command <= FLOW_DELETE_STRICT);
    int tableId = input.getUnsignedByte(offset + 24);
    ErrorCode.BAD_TABLE_ID.require(
        tableId == 0 || (tableId == OpenFlow.ALL_TABLES && command >= FLOW_DELETE));
    FlowMatch match = FlowMatch.decode(input, offset + 48, offset + length);
    int priority = input.getUnsignedShort(offset + 30);
    long cookie = input.getLong(offset + 8);
    EventRecorder recorder = device.network.recorder;
    FlowActions actions = null;
    if (command < FLOW_DELETE) {
      ErrorCode.BAD_TIMEOUT.require(input.getInt(offset + 26) == 0);
      ErrorCode.BUFFER_UNKNOWN.require(input.getInt(offset + 32) == OpenFlow.ANY);
      ErrorCode.BAD_FLOW_FLAGS.require((input.getShort(offset + 44) & ~SUPPORTED_FLOW_FLAGS) == 0);
      actions =
          new ActionDecoder(input, match, device.isOpenVSwitch)
              .decodeInstructions(FlowMatch.findEnd(input, offset + 48), offset + length);
      ErrorCode.INVALID_METER.require(
          actions.meterId() == 0 || device.meters.containsKey(actions.meterId()));
      if (command == FLOW_ADD) {
        boolean reportsRemoval =
            (input.getShort(offset + 44) & OpenFlow.FLAG_SEND_FLOW_REMOVED) != 0;
        addRule(
            connection, new FlowRule(match, priority, reportsRemoval, cookie, actions, timeMicros));
        return;
      }
    }
    boolean deletes = actions == null;
    RuleFilter filter =
        new RuleFilter(
            match,
            cookie,
            input.getLong(offset + 16),
            deletes ? input.getInt(offset + 36) : OpenFlow.ANY,
            deletes ? input.getInt(offset + 40) : OpenFlow.ANY);
    List<FlowRule> rules;
    if (command == FLOW_MODIFY_STRICT || command == FLOW_DELETE_STRICT) {
      FlowRule rule = device.table.findRule(match, priority);
      rules = rule != null && filter.test(rule) ? List.of(rule) : List.of();
    } else {
      rules = device.table.selectRules(filter);
    }
    if (rules.isEmpty()) {
      recorder.recordCommand(
          deletes ? Event.Type.RULE_DELETED : Event.Type.RULE_ADDED, connection, null, timeMicros);
    }
    for (FlowRule rule : rules) {
      if (actions == null) {
        deleteRule(connection, rule, timeMicros);
        reportRemoval(connection, rule, timeMicros);
      } else {
        addRule(
            connection,
            new FlowRule(
                rule.match, rule.priority, rule.reportsRemoval, rule.cookie, actions, timeMicros));
      }
    }
  }

  static void applyMeterMod(
      ControllerConnection connection, ByteBuf input, int offset, int length, long timeMicros) {
    ErrorCode.BAD_LENGTH.require(length >= 16);
    EmulatedSwitch device = connection.device;
    int command = input.getUnsignedShort(offset + 8);
    int meterId = input.getInt(offset + 12);
    ErrorCode.BAD_METER_COMMAND.require(command <= METER_DELETE);
    if (command == METER_DELETE) {
      for (int id :
          meterId == OpenFlow.ANY ? device.meters.keySet().toIntArray() : new int[] {meterId}) {
        deleteMeter(connection, id, timeMicros);
      }
    } else {
      ErrorCode.INVALID_METER.require(
          meterId != 0 && Integer.compareUnsigned(meterId, METER_MAX) <= 0);
      int flags = input.getUnsignedShort(offset + 10);
      ErrorCode.BAD_METER_FLAGS.require((flags & ~METER_FLAGS_BURST_AND_STATS) == METER_FLAG_KBPS);
      ErrorCode.OUT_OF_BANDS.require(length <= 32);
      ErrorCode.BAD_BAND.require(
          length == 32 && input.getInt(offset + 16) == (BAND_DROP << 16 | 16));
      long rateKbps = input.getUnsignedInt(offset + 20);
      ErrorCode.BAD_RATE.require(rateKbps != 0);
      ErrorCode.METER_EXISTS.require(command != METER_ADD || !device.meters.containsKey(meterId));
      ErrorCode.UNKNOWN_METER.require(
          command != METER_MODIFY || device.meters.containsKey(meterId));
      ErrorCode.OUT_OF_METERS.require(
          command != METER_ADD || device.meters.size() < MAX_METER_COUNT);
      Meter meter = device.meters.computeIfAbsent(meterId, _ -> new Meter());
      meter.flags = flags;
      meter.rateKbps = rateKbps;
      meter.burstKilobits = input.getInt(offset + 24);
      meter.rules.forEach(rule -> device.network.traffic.updateRule(device, rule));
    }
    device.network.recorder.recordCommand(Event.Type.METER_CHANGED, connection, null, timeMicros);
  }

  /** Deletes a meter together with the rules that use it, as the specification requires. */
  private static void deleteMeter(ControllerConnection connection, int meterId, long timeMicros) {
    Meter meter = connection.device.meters.get(meterId);
    if (meter != null) {
      while (!meter.rules.isEmpty()) {
        deleteRule(connection, meter.rules.getFirst(), timeMicros);
      }
      connection.device.meters.remove(meterId);
    }
  }

  private static void reportRemoval(ControllerConnection sender, FlowRule rule, long timeMicros) {
    for (ControllerConnection connection : List.copyOf(sender.device.connections)) {
      if (rule.reportsRemoval && connection.role != OpenFlow.ROLE_SLAVE) {
        connection.writeFlowRemoved(rule, timeMicros);
        if (connection != sender) {
          connection.flush();
        }
      }
    }
  }

  private static void addRule(ControllerConnection connection, FlowRule rule) {
    EmulatedSwitch device = connection.device;
    device.addRule(rule);
    device.network.recorder.recordCommand(Event.Type.RULE_ADDED, connection, rule, rule.timeMicros);
  }

  private static void deleteRule(ControllerConnection connection, FlowRule rule, long timeMicros) {
    connection.device.removeRule(rule, timeMicros);
    connection.device.network.recorder.recordCommand(
        Event.Type.RULE_DELETED, connection, rule, timeMicros);
  }
}
