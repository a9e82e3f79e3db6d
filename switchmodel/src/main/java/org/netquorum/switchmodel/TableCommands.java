package org.netquorum.switchmodel;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.ArrayList;
import java.util.List;

/** Validates and applies FLOW_MOD, METER_MOD and GROUP_MOD messages. */
final class TableCommands {
  static final int BAND_DROP = 1;

  private static final int FLOW_ADD = 0;
  private static final int FLOW_MODIFY_STRICT = 2;
  private static final int FLOW_DELETE_STRICT = 4;

  /** SEND_FLOW_REM, and three flags that have no effect because rules have no counters. */
  private static final int SUPPORTED_FLOW_FLAGS = 0x1d;

  // The commands of meters and groups.
  private static final int ADD = 0;
  private static final int MODIFY = 1;
  private static final int DELETE = 2;

  private static final int METER_MAX = 0xffff0000;
  private static final int METER_FLAG_KBPS = 1;
  private static final int METER_FLAGS_BURST_AND_STATS = 0xc;
  private static final int GROUP_MAX = 0xffffff00;
  static final int ALL_GROUPS = 0xfffffffc;

  /** A bucket has no match, so it may use the fields of a labelled packet without pushing one. */
  private static final FlowMatch BUCKET_MATCH =
      FlowMatch.ANY.withField(Field.ETHER_TYPE, OpenFlow.ETHER_TYPE_MPLS);

  private TableCommands() {}

  static void applyFlowMod(SwitchModel model, ByteBuf input) {
    ErrorCode.BAD_LENGTH.require(input.writerIndex() >= 56);
    int command = input.getUnsignedByte(25);
    ErrorCode.BAD_FLOW_COMMAND.require(command <= FLOW_DELETE_STRICT);
    boolean deletes = command >= OpenFlow.FLOW_DELETE;
    int tableId = input.getUnsignedByte(24);
    ErrorCode.BAD_TABLE_ID.require(
        tableId < OpenFlow.TABLE_COUNT || (tableId == OpenFlow.ALL_TABLES && deletes));
    FlowMatch match = FlowMatch.decode(input, 48);
    FlowRule written = deletes ? null : decodeRule(model, input, tableId, match);
    if (written != null && command == FLOW_ADD) {
      model.addRule(written);
      return;
    }
    RuleFilter filter =
        new RuleFilter(
            tableId,
            match,
            input.getLong(8),
            input.getLong(16),
            deletes ? input.getInt(36) : OpenFlow.ANY,
            deletes ? input.getInt(40) : OpenFlow.ANY);
    boolean isStrict = command == FLOW_MODIFY_STRICT || command == FLOW_DELETE_STRICT;
    for (FlowRule rule :
        isStrict
            ? selectStrictly(model.table, filter, input.getUnsignedShort(30))
            : model.table.selectRules(filter)) {
      if (written == null) {
        model.deleteRule(rule);
      } else {
        model.addRule(rule.copyWithInstructions(written));
      }
    }
  }

  private static List<FlowRule> selectStrictly(FlowTable table, RuleFilter filter, int priority) {
    if (filter.tableId() == OpenFlow.ALL_TABLES) {
      return table.selectRules(filter).stream()
          .filter(rule -> rule.priority == priority && rule.match.equals(filter.match()))
          .toList();
    }
    FlowRule rule = table.findRule(filter.tableId(), priority, filter.match());
    return rule != null && filter.test(rule) ? List.of(rule) : List.of();
  }

  private static FlowRule decodeRule(
      SwitchModel model, ByteBuf input, int tableId, FlowMatch match) {
    ErrorCode.BUFFER_UNKNOWN.require(input.getInt(32) == OpenFlow.ANY);
    ErrorCode.BAD_FLOW_FLAGS.require((input.getShort(44) & ~SUPPORTED_FLOW_FLAGS) == 0);
    int offset = FlowMatch.findEnd(input, 48);
    FlowRule rule =
        new FlowRule(
            tableId,
            input.getUnsignedShort(30),
            match,
            input.getLong(8),
            ByteBufUtil.getBytes(input, offset, input.writerIndex() - offset));
    rule.idleTimeoutSeconds = input.getChar(26);
    rule.hardTimeoutSeconds = input.getChar(28);
    rule.flags = (char) (input.getChar(44) & OpenFlow.FLAG_SEND_FLOW_REMOVED);
    List<Action> actions =
        new ActionDecoder(input, match, model.isOpenVSwitch()).decodeInstructions(tableId, offset);
    rule.summarizeActions(actions);
    for (Action action : actions) {
      if (action instanceof Action.ApplyMeter(int meterId)) {
        ErrorCode.INVALID_METER.require(model.meters.containsKey(meterId));
      } else if (action instanceof Action.ApplyGroup(int groupId)) {
        ErrorCode.BAD_OUT_GROUP.require(model.groups.containsKey(groupId));
      }
    }
    return rule;
  }

  static void applyMeterMod(SwitchModel model, ByteBuf input) {
    int length = input.writerIndex();
    ErrorCode.BAD_LENGTH.require(length >= 16);
    int command = input.getUnsignedShort(8);
    int meterId = input.getInt(12);
    ErrorCode.BAD_METER_COMMAND.require(command <= DELETE);
    if (command == DELETE) {
      for (int id : meterId == OpenFlow.ANY ? model.listMeterIds() : new int[] {meterId}) {
        model.deleteMeter(id);
      }
      return;
    }
    ErrorCode.INVALID_METER.require(
        meterId != 0 && Integer.compareUnsigned(meterId, METER_MAX) <= 0);
    int flags = input.getUnsignedShort(10);
    ErrorCode.BAD_METER_FLAGS.require((flags & ~METER_FLAGS_BURST_AND_STATS) == METER_FLAG_KBPS);
    ErrorCode.OUT_OF_BANDS.require(length <= 32);
    ErrorCode.BAD_BAND.require(length == 32 && input.getInt(16) == (BAND_DROP << 16 | 16));
    long rateKbps = input.getUnsignedInt(20);
    ErrorCode.BAD_RATE.require(rateKbps != 0);
    ErrorCode.METER_EXISTS.require(command != ADD || !model.meters.containsKey(meterId));
    ErrorCode.UNKNOWN_METER.require(command != MODIFY || model.meters.containsKey(meterId));
    model.putMeter(meterId, flags, rateKbps, input.getInt(24));
  }

  static void applyGroupMod(SwitchModel model, ByteBuf input) {
    ErrorCode.BAD_LENGTH.require(input.writerIndex() >= 16);
    int command = input.getUnsignedShort(8);
    int groupId = input.getInt(12);
    ErrorCode.BAD_GROUP_COMMAND.require(command <= DELETE);
    if (command == DELETE) {
      for (int id :
          groupId == ALL_GROUPS ? model.groups.keySet().toIntArray() : new int[] {groupId}) {
        model.deleteGroup(id);
      }
      return;
    }
    ErrorCode.INVALID_GROUP.require(Integer.compareUnsigned(groupId, GROUP_MAX) <= 0);
    ErrorCode.BAD_GROUP_TYPE.require(input.getUnsignedByte(10) < Group.Type.values().length);
    Group.Type type = Group.Type.values()[input.getUnsignedByte(10)];
    List<Group.Bucket> buckets = decodeBuckets(input, model.isOpenVSwitch());
    ErrorCode.INVALID_GROUP.require(type != Group.Type.INDIRECT || buckets.size() == 1);
    ErrorCode.GROUP_EXISTS.require(command != ADD || !model.groups.containsKey(groupId));
    ErrorCode.UNKNOWN_GROUP.require(command != MODIFY || model.groups.containsKey(groupId));
    model.putGroup(groupId, new Group(type, buckets));
  }

  private static List<Group.Bucket> decodeBuckets(ByteBuf input, boolean isOpenVSwitch) {
    List<Group.Bucket> buckets = new ArrayList<>();
    for (int offset = 16; offset < input.writerIndex(); ) {
      ErrorCode.BAD_BUCKET.require(offset + 16 <= input.writerIndex());
      int end = offset + input.getUnsignedShort(offset);
      ErrorCode.BAD_BUCKET.require(end >= offset + 16 && end <= input.writerIndex());
      List<Action> actions =
          new ActionDecoder(input, BUCKET_MATCH, isOpenVSwitch).decodeActions(offset + 16, end);
      ErrorCode.CHAINING_UNSUPPORTED.require(
          actions.stream().noneMatch(Action.ApplyGroup.class::isInstance));
      buckets.add(new Group.Bucket(input.getInt(offset + 4), List.copyOf(actions)));
      offset = end;
    }
    return List.copyOf(buckets);
  }
}
