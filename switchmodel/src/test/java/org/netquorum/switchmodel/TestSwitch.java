package org.netquorum.switchmodel;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;

/** A model in virtual time, and builders of messages. Actions and instructions are hex strings. */
final class TestSwitch implements SwitchHost {
  static final FlowMatch IPV4 = FlowMatch.ANY.withField(Field.ETHER_TYPE, OpenFlow.ETHER_TYPE_IPV4);
  static final FlowMatch MPLS = FlowMatch.ANY.withField(Field.ETHER_TYPE, OpenFlow.ETHER_TYPE_MPLS);
  static final String PUSH_MPLS = "0013000888470000";
  static final String POP_TO_MPLS = "0014000888470000";
  static final String POP_TO_IPV4 = "0014000808000000";

  record Removal(long timeMicros, long cookie, int reason) {}

  final SwitchModel model = new SwitchModel(this);
  final Set<Integer> downPorts = new HashSet<>();
  final List<Removal> removals = new ArrayList<>();

  private final TreeMap<Long, List<Runnable>> tasksByTime = new TreeMap<>();
  private long timeMicros;

  static String encodeOutput(int port) {
    return "00000010%08xffff000000000000".formatted(port);
  }

  static String encodeSetLabel(int label) {
    return "0019001080004404%08x00000000".formatted(label);
  }

  static String encodeGroup(int groupId) {
    return "00160008%08x".formatted(groupId);
  }

  static String encodeApply(String actions) {
    return "0004%04x00000000%s".formatted(8 + actions.length() / 2, actions);
  }

  static String encodeGoto(int tableId) {
    return "00010008%02x000000".formatted(tableId);
  }

  static String encodeBucket(int watchPort, String actions) {
    return "%04x0000%08xffffffff00000000%s"
        .formatted(16 + actions.length() / 2, watchPort, actions);
  }

  static void assertRejected(ErrorCode expected, Runnable command) {
    assertEquals(expected, assertThrows(ErrorCode.RejectedException.class, command::run).error);
  }

  void addRule(int tableId, int priority, FlowMatch match, String instructions) {
    sendFlowMod(0, tableId, priority, match, /* cookie= */ 0, /* idleSeconds= */ 0, instructions);
  }

  /** Every rule asks for FLOW_REMOVED. */
  void sendFlowMod(
      int command,
      int tableId,
      int priority,
      FlowMatch match,
      long cookie,
      int idleSeconds,
      String instructions) {
    ByteBuf message = OpenFlow.writeHeader(Unpooled.buffer(), OpenFlow.FLOW_MOD, 0, 0);
    message.writeLong(cookie).writeLong(0).writeByte(tableId).writeByte(command);
    message.writeShort(idleSeconds).writeShort(0).writeShort(priority).writeInt(-1).writeLong(-1);
    match.encode(message.writeShort(OpenFlow.FLAG_SEND_FLOW_REMOVED).writeShort(0));
    model.executeCommand(message.writeBytes(ByteBufUtil.decodeHexDump(instructions)));
  }

  void sendGroupMod(int command, Group.Type type, int groupId, String buckets) {
    ByteBuf message = OpenFlow.writeHeader(Unpooled.buffer(), OpenFlow.GROUP_MOD, 0, 0);
    message.writeShort(command).writeShort(type.ordinal() << 8).writeInt(groupId);
    model.executeCommand(message.writeBytes(ByteBufUtil.decodeHexDump(buckets)));
  }

  /** Returns the port and labels of the first output, or the reason for the drop. */
  String describeForwarding(Packet packet, Lookup lookup) {
    Forwarding forwarding = model.tracePacket(packet, lookup);
    if (forwarding.dropReason() != null) {
      return forwarding.dropReason().name();
    }
    Forwarding.Output output = forwarding.outputs().getFirst();
    return output.port() + " " + output.packet().listLabels();
  }

  void advanceTime(long durationMicros) {
    long endMicros = timeMicros + durationMicros;
    while (!tasksByTime.isEmpty() && tasksByTime.firstKey() <= endMicros) {
      timeMicros = tasksByTime.firstKey();
      tasksByTime.remove(timeMicros).forEach(Runnable::run);
    }
    timeMicros = endMicros;
  }

  boolean hasTimer() {
    return !tasksByTime.isEmpty();
  }

  @Override
  public long getTimeMicros() {
    return timeMicros;
  }

  @Override
  public void schedule(long delayMicros, Runnable task) {
    tasksByTime.computeIfAbsent(timeMicros + delayMicros, _ -> new ArrayList<>()).add(task);
  }

  @Override
  public boolean isPortUp(int port) {
    return !downPorts.contains(port);
  }

  @Override
  public void transmitPacket(int port, Packet packet) {}

  @Override
  public void sendAsyncMessage(int type, int reason, ByteBuf message) {
    removals.add(new Removal(timeMicros, message.getLong(8), reason));
  }
}
