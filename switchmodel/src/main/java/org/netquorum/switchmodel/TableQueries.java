package org.netquorum.switchmodel;

import io.netty.buffer.ByteBuf;

/** Answers the multipart requests for the description and the tables of a switch. */
public final class TableQueries {
  private static final int DESCRIPTION = 0;
  private static final int FLOWS = 1;
  private static final int AGGREGATE = 2;
  private static final int TABLE_STATISTICS = 3;
  private static final int GROUP_STATISTICS = 6;
  private static final int METER_STATISTICS = 9;
  private static final int METER_CONFIGURATION = 10;
  private static final int METER_FEATURES = 11;

  /** A flow entry is at most 48 bytes, a 136-byte match and its instructions. */
  private static final int MAX_FLOW_PREFIX_LENGTH = 184;

  private TableQueries() {}

  /** Writes the entries of {@code reply}, which the caller finishes. */
  public static void writeEntries(SwitchModel model, ByteBuf request, MultipartReply reply) {
    switch (reply.type) {
      case DESCRIPTION -> writeDescription(model, reply.startEntry(1056));
      case FLOWS -> {
        long nowMicros = model.host.getTimeMicros();
        for (FlowRule rule : model.table.selectRules(decodeFilter(request))) {
          rule.writeStatistics(
              reply.startEntry(MAX_FLOW_PREFIX_LENGTH + rule.instructions.length), nowMicros);
        }
      }
      case AGGREGATE ->
          reply
              .startEntry(24)
              .writeZero(16)
              .writeInt(model.table.countRules(decodeFilter(request)))
              .writeInt(0);
      case TABLE_STATISTICS -> {
        for (int tableId = 0; tableId < OpenFlow.TABLE_COUNT; tableId++) {
          RuleFilter filter =
              new RuleFilter(tableId, FlowMatch.ANY, 0, 0, OpenFlow.ANY, OpenFlow.ANY);
          reply
              .startEntry(24)
              .writeInt(tableId << 24)
              .writeInt(model.table.countRules(filter))
              .writeZero(16);
        }
      }
      case GROUP_STATISTICS -> writeGroups(model, MultipartReply.readSelector(request), reply);
      case METER_CONFIGURATION, METER_STATISTICS -> {
        int selector = MultipartReply.readSelector(request);
        for (int meterId : selector == OpenFlow.ANY ? model.listMeterIds() : new int[] {selector}) {
          writeMeter(model, meterId, reply);
        }
      }
      case METER_FEATURES ->
          reply
              .startEntry(16)
              .writeInt(model.getMaxMeterCount())
              .writeInt(1 << TableCommands.BAND_DROP)
              .writeInt(0xd)
              .writeInt(1 << 24);
      default -> throw new ErrorCode.RejectedException(ErrorCode.BAD_MULTIPART);
    }
  }

  private static void writeDescription(SwitchModel model, ByteBuf output) {
    String version = model.getOpenVSwitchVersion();
    OpenFlow.writeText(output, version != null ? "Nicira, Inc." : "netquorum", 256);
    OpenFlow.writeText(output, version != null ? "Open vSwitch" : "OpenFlow 1.3 switch", 256);
    OpenFlow.writeText(output, version != null ? version : "None", 256);
    OpenFlow.writeText(output, "None", 32);
    OpenFlow.writeText(output, "netquorum emulator", 256);
  }

  private static RuleFilter decodeFilter(ByteBuf request) {
    ErrorCode.BAD_LENGTH.require(request.writerIndex() >= 56);
    return new RuleFilter(
        request.getUnsignedByte(16),
        FlowMatch.decode(request, 48),
        request.getLong(32),
        request.getLong(40),
        request.getInt(20),
        request.getInt(24));
  }

  private static void writeGroups(SwitchModel model, int selector, MultipartReply reply) {
    for (int groupId :
        selector == TableCommands.ALL_GROUPS
            ? model.groups.keySet().toIntArray()
            : new int[] {selector}) {
      Group group = model.groups.get(groupId);
      if (group != null) {
        int length = 40 + 16 * group.buckets().size();
        reply.startEntry(length).writeInt(length << 16).writeInt(groupId).writeZero(length - 8);
      }
    }
  }

  private static void writeMeter(SwitchModel model, int meterId, MultipartReply reply) {
    Meter meter = model.findMeter(meterId);
    if (meter == null) {
      return;
    }
    if (reply.type == METER_STATISTICS) {
      // As in the emulator's traffic model, a meter is offered exactly its rate. The byte count is
      // that of its current rate since time 0, modulo 2^64.
      long timeMillis = model.host.getTimeMicros() / 1000;
      reply
          .startEntry(56)
          .writeInt(meterId)
          .writeShort(56)
          .writeZero(6)
          .writeInt(meter.rules.size())
          .writeZero(8)
          .writeLong(meter.rateKbps / Byte.SIZE * timeMillis)
          .writeInt((int) (timeMillis / 1000))
          .writeInt((int) (timeMillis % 1000 * 1_000_000))
          .writeZero(16);
    } else {
      ByteBuf output =
          reply.startEntry(24).writeShort(24).writeShort(meter.flags).writeInt(meterId);
      output.writeShort(TableCommands.BAND_DROP).writeShort(16);
      output.writeInt((int) meter.rateKbps).writeInt(meter.burstKilobits).writeInt(0);
    }
  }
}
