package org.netquorum.emulator;

import io.netty.buffer.ByteBuf;
import java.nio.charset.StandardCharsets;

/** Answers one multipart request, in as many messages as the 64 KiB limit requires. */
final class MultipartReply {
  private static final int DESCRIPTION = 0;
  private static final int FLOWS = 1;
  private static final int PORT_STATISTICS = 4;
  private static final int METER_CONFIGURATION = 10;
  private static final int METER_FEATURES = 11;
  private static final int PORT_DESCRIPTION = 13;
  private static final int FLAG_MORE = 1;
  private static final int PACKET_BYTES = 1000;

  /** A flow entry is at most 48 bytes, a 64-byte match and its instructions. */
  private static final int MAX_FLOW_PREFIX_LENGTH = 112;

  private final EmulatedSwitch device;
  private final ByteBuf output;
  private final int type;
  private final int xid;
  private int messageOffset;

  private MultipartReply(EmulatedSwitch device, ByteBuf output, int type, int xid) {
    this.device = device;
    this.output = output;
    this.type = type;
    this.xid = xid;
    startMessage();
  }

  /** Writes the reply. If the request is rejected, the caller discards the partial output. */
  static void writeReply(
      EmulatedSwitch device, ByteBuf input, int offset, int length, ByteBuf output) {
    ErrorCode.BAD_LENGTH.require(length >= 16);
    MultipartReply reply =
        new MultipartReply(
            device, output, input.getUnsignedShort(offset + 8), input.getInt(offset + 4));
    switch (reply.type) {
      case DESCRIPTION -> reply.writeDescription();
      case FLOWS -> reply.writeFlows(input, offset, length);
      case PORT_STATISTICS -> reply.writePortStatistics(readSelector(input, offset, length));
      case METER_CONFIGURATION -> reply.writeMeters(readSelector(input, offset, length));
      case METER_FEATURES ->
          output
              .writeInt(1 << 18)
              .writeInt(1 << TableCommands.BAND_DROP)
              .writeInt(0xd)
              .writeInt(1 << 24);
      case PORT_DESCRIPTION -> reply.writePorts();
      default -> throw new ErrorCode.RejectedException(ErrorCode.BAD_MULTIPART);
    }
    OpenFlow.finishMessage(output, reply.messageOffset);
  }

  /** Writes the 64-byte {@code ofp_port} of a directed link, or of LOCAL if {@code link} is -1. */
  static void writePort(ByteBuf output, EmulatedNetwork network, int link) {
    int port = link < 0 ? OpenFlow.PORT_LOCAL : network.inventory.getSourcePort(link);
    int speedKbps =
        link < 0 ? 0 : (int) Math.min(0xffffffffL, network.inventory.getCapacityMbps(link) * 1000);
    output.writeInt(port).writeInt(0).writeShort(0x0200).writeInt(link).writeShort(0);
    writeText(output, link < 0 ? "local" : "p" + Integer.toUnsignedString(port), 16);
    // The state is LIVE or LINK_DOWN.
    output.writeInt(0).writeInt(link < 0 || network.isPortUp(link) ? 4 : 1);
    output.writeZero(16).writeInt(speedKbps).writeInt(speedKbps);
  }

  private static int readSelector(ByteBuf input, int offset, int length) {
    ErrorCode.BAD_LENGTH.require(length == 24);
    return input.getInt(offset + 16);
  }

  private static void writeText(ByteBuf output, String text, int fieldLength) {
    output.writeZero(fieldLength - output.writeCharSequence(text, StandardCharsets.US_ASCII));
  }

  private void writeDescription() {
    writeText(output, "netquorum", 256);
    writeText(output, "emulator", 256);
    output.writeZero(256 + 32 + 256);
  }

  private void writeFlows(ByteBuf input, int offset, int length) {
    ErrorCode.BAD_LENGTH.require(length >= 56);
    RuleFilter filter =
        new RuleFilter(
            FlowMatch.decode(input, offset + 48, offset + length),
            input.getLong(offset + 32),
            input.getLong(offset + 40),
            input.getInt(offset + 20),
            input.getInt(offset + 24));
    int tableId = input.getUnsignedByte(offset + 16);
    if (tableId != 0 && tableId != OpenFlow.ALL_TABLES) {
      return;
    }
    long nowMicros = EventRecorder.getTimeMicros();
    for (FlowRule rule : device.table.selectRules(filter)) {
      reserveBytes(MAX_FLOW_PREFIX_LENGTH + rule.actions.encoded().length);
      int start = output.writerIndex();
      output.writeInt(0);
      OpenFlow.writeDuration(output, rule.getAgeNanos(nowMicros));
      output
          .writeShort(rule.priority)
          .writeInt(0)
          .writeShort(rule.reportsRemoval ? OpenFlow.FLAG_SEND_FLOW_REMOVED : 0)
          .writeInt(0)
          .writeLong(rule.cookie)
          .writeZero(16);
      rule.match.encode(output);
      output.writeBytes(rule.actions.encoded()).setShort(start, output.writerIndex() - start);
    }
  }

  private void writeMeters(int meterId) {
    for (var entry : device.meters.int2ObjectEntrySet()) {
      if (meterId == OpenFlow.ANY || meterId == entry.getIntKey()) {
        Meter meter = entry.getValue();
        reserveBytes(24);
        output.writeShort(24).writeShort(meter.flags).writeInt(entry.getIntKey());
        output.writeShort(TableCommands.BAND_DROP).writeShort(16);
        output.writeInt((int) meter.rateKbps).writeInt(meter.burstKilobits).writeInt(0);
      }
    }
  }

  private void writePorts() {
    writePort(output, device.network, -1);
    for (int link : device.network.inventory.getOutgoingLinks(device.index)) {
      reserveBytes(64);
      writePort(output, device.network, link);
    }
  }

  private void writePortStatistics(int selectedPort) {
    EmulatedNetwork network = device.network;
    long nowNanos = System.nanoTime();
    for (int link : network.inventory.getOutgoingLinks(device.index)) {
      int port = network.inventory.getSourcePort(link);
      if (selectedPort == OpenFlow.ANY || selectedPort == port) {
        long receivedBytes = network.traffic.counters.getReceivedBytes(link, nowNanos);
        long transmittedBytes = network.traffic.counters.getTransmittedBytes(link, nowNanos);
        reserveBytes(112);
        output.writeInt(port).writeInt(0);
        output.writeLong(receivedBytes / PACKET_BYTES).writeLong(transmittedBytes / PACKET_BYTES);
        output.writeLong(receivedBytes).writeLong(transmittedBytes).writeZero(64);
        OpenFlow.writeDuration(output, network.traffic.counters.getDurationNanos(link, nowNanos));
      }
    }
  }

  private void reserveBytes(int length) {
    if (output.writerIndex() - messageOffset + length > OpenFlow.MAX_MESSAGE_LENGTH) {
      output.setShort(messageOffset + 10, FLAG_MORE);
      OpenFlow.finishMessage(output, messageOffset);
      startMessage();
    }
  }

  private void startMessage() {
    messageOffset = output.writerIndex();
    OpenFlow.writeHeader(output, OpenFlow.MULTIPART_REPLY, 0, xid).writeShort(type).writeZero(6);
  }
}
