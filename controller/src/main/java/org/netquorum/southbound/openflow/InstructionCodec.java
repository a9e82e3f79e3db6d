package org.netquorum.southbound.openflow;

import static org.netquorum.southbound.openflow.WireFormat.OXM_MPLS_LABEL;
import static org.netquorum.southbound.openflow.WireFormat.getPadding;
import static org.netquorum.southbound.openflow.WireFormat.readElement;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;

/** Writes and reads instructions and their actions. Unknown ones survive both unchanged. */
final class InstructionCodec {
  private static final int INSTRUCTION_GOTO_TABLE = 1;
  private static final int INSTRUCTION_WRITE_METADATA = 2;
  private static final int INSTRUCTION_APPLY_ACTIONS = 4;
  private static final int INSTRUCTION_METER = 6;

  private static final int ACTION_OUTPUT = 0;
  private static final int ACTION_PUSH_MPLS = 19;
  private static final int ACTION_POP_MPLS = 20;
  private static final int ACTION_SET_QUEUE = 21;
  private static final int ACTION_SET_FIELD = 25;

  private InstructionCodec() {}

  static void writeInstructions(List<Instruction> instructions, ByteBuf output) {
    for (Instruction instruction : instructions) {
      switch (instruction) {
        case Instruction.Meter(int meterId) ->
            output.writeShort(INSTRUCTION_METER).writeShort(8).writeInt(meterId);
        case Instruction.ApplyActions(List<Action> actions) -> {
          int start = output.writerIndex();
          output.writeShort(INSTRUCTION_APPLY_ACTIONS).writeShort(0).writeInt(0);
          for (Action action : actions) {
            writeAction(action, output);
          }
          output.setShort(start + 2, output.writerIndex() - start);
        }
        case Instruction.WriteMetadata(long value, long mask) -> {
          output.writeShort(INSTRUCTION_WRITE_METADATA).writeShort(24).writeInt(0);
          output.writeLong(value).writeLong(mask);
        }
        case Instruction.GotoTable(int table) ->
            output.writeShort(INSTRUCTION_GOTO_TABLE).writeShort(8).writeByte(table).writeZero(3);
        case Instruction.Opaque(ByteString encoding) ->
            output.writeBytes(encoding.asReadOnlyByteBuffer());
      }
    }
  }

  static void writeAction(Action action, ByteBuf output) {
    switch (action) {
      case Action.Output(int port, int maxLengthBytes) -> {
        output.writeShort(ACTION_OUTPUT).writeShort(16).writeInt(port);
        output.writeShort(maxLengthBytes).writeZero(6);
      }
      case Action.SetLabel(int label) -> {
        output.writeShort(ACTION_SET_FIELD).writeShort(16);
        output.writeInt(OXM_MPLS_LABEL).writeInt(label).writeInt(0);
      }
      case Action.SetField(MatchField field) -> {
        int length = 8 + field.payload().size();
        output.writeShort(ACTION_SET_FIELD).writeShort(length + getPadding(length));
        MatchCodec.writeField(field, output);
        output.writeZero(getPadding(length));
      }
      case Action.PushMpls(int ethType) ->
          output.writeShort(ACTION_PUSH_MPLS).writeShort(8).writeShort(ethType).writeShort(0);
      case Action.PopMpls(int ethType) ->
          output.writeShort(ACTION_POP_MPLS).writeShort(8).writeShort(ethType).writeShort(0);
      case Action.SetQueue(int queueId) ->
          output.writeShort(ACTION_SET_QUEUE).writeShort(8).writeInt(queueId);
      case Action.Opaque(ByteString encoding) -> output.writeBytes(encoding.asReadOnlyByteBuffer());
    }
  }

  /** Consumes all of {@code input}. */
  static List<Instruction> readInstructions(ByteBuf input) {
    List<Instruction> instructions = new ArrayList<>(2);
    while (input.isReadable()) {
      ByteBuf element = readElement(input, 2, 8);
      instructions.add(
          switch (element.getUnsignedShort(0)) {
            case INSTRUCTION_METER -> new Instruction.Meter(element.getInt(4));
            case INSTRUCTION_APPLY_ACTIONS ->
                new Instruction.ApplyActions(readActions(element.skipBytes(8)));
            case INSTRUCTION_WRITE_METADATA ->
                new Instruction.WriteMetadata(element.getLong(8), element.getLong(16));
            case INSTRUCTION_GOTO_TABLE -> new Instruction.GotoTable(element.getUnsignedByte(4));
            default -> new Instruction.Opaque(ByteString.copyFrom(element.nioBuffer()));
          });
    }
    return instructions;
  }

  /** Consumes all of {@code input}. */
  static List<Action> readActions(ByteBuf input) {
    List<Action> actions = new ArrayList<>();
    while (input.isReadable()) {
      actions.add(readAction(readElement(input, 2, 8)));
    }
    return actions;
  }

  private static Action readAction(ByteBuf element) {
    return switch (element.getUnsignedShort(0)) {
      case ACTION_OUTPUT -> {
        int port = element.getInt(4);
        yield new Action.Output(
            port, port == Action.Output.CONTROLLER ? element.getUnsignedShort(8) : 0);
      }
      case ACTION_SET_FIELD -> {
        int header = element.getInt(4);
        yield header == OXM_MPLS_LABEL
            ? new Action.SetLabel(element.getInt(8))
            : new Action.SetField(
                new MatchField(header, ByteString.copyFrom(element.nioBuffer(8, header & 0xff))));
      }
      case ACTION_PUSH_MPLS -> new Action.PushMpls(element.getUnsignedShort(4));
      case ACTION_POP_MPLS -> new Action.PopMpls(element.getUnsignedShort(4));
      case ACTION_SET_QUEUE -> new Action.SetQueue(element.getInt(4));
      default -> NiciraActions.intern(new Action.Opaque(ByteString.copyFrom(element.nioBuffer())));
    };
  }
}
