package org.netquorum.switchmodel;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.netquorum.switchmodel.Action.Simple;

/** Decodes the instructions of one rule or one action list, and checks them against a match. */
final class ActionDecoder {
  static final int INSTRUCTION_APPLY_ACTIONS = 4;
  static final int INSTRUCTION_METER = 6;
  static final int ACTION_OUTPUT = 0;

  private static final int INSTRUCTION_GOTO_TABLE = 1;
  private static final int INSTRUCTION_WRITE_METADATA = 2;
  private static final int ACTION_SET_MPLS_TTL = 15;
  private static final int ACTION_DECREMENT_MPLS_TTL = 16;
  private static final int ACTION_PUSH_VLAN = 17;
  private static final int ACTION_POP_VLAN = 18;
  private static final int ACTION_PUSH_MPLS = 19;
  private static final int ACTION_POP_MPLS = 20;
  private static final int ACTION_SET_QUEUE = 21;
  private static final int ACTION_GROUP = 22;
  private static final int ACTION_SET_FIELD = 25;
  private static final int ACTION_EXPERIMENTER = 0xffff;
  private static final int FIELD_HEADER_VLAN_TCI = 0x0802;
  private static final long SHORT_NICIRA_HEADER = 0xffff_0010_0000_2320L;

  /** The subtype of {@code controller}. The model ignores its controller id. */
  private static final int CONTROLLER_SUBTYPE = 20;

  /** The subtype of {@code load}, and the bits 30 and 31 of {@code reg13}. */
  private static final long LOAD_REGISTER_HEADER = 0x0007_0781_0001_1a04L;

  /** The subtype of {@code resubmit}, and the port IN_PORT. */
  private static final int RESUBMIT_HEADER = 0x000e_fff8;

  /** The first two words of {@code load:N->vlan_tci[0..12]}. */
  private static final long LOAD_NICIRA_HEADER = 0xffff_0018_0000_2320L;

  private static final long LOAD_VLAN_HEADER = 0x0007_000c_0000_0802L;

  private static final int MAX_LENGTH = 1024;

  /** The order in which instructions execute, whatever their order in the message. */
  private static final int[] INSTRUCTION_ORDER = {
    INSTRUCTION_METER, INSTRUCTION_APPLY_ACTIONS, INSTRUCTION_WRITE_METADATA, INSTRUCTION_GOTO_TABLE
  };

  /** {@code words} is the encoding of {@code action}. */
  private record NiciraAction(long[] words, Action action) {
    NiciraAction(String hexEncoding, Action action) {
      this(parseWords(hexEncoding), action);
    }

    /** The first word holds the length, so no word beyond the action is read. */
    boolean isEncodedAt(ByteBuf input, int offset) {
      int index = 0;
      while (index < words.length && input.getLong(offset + 8 * index) == words[index]) {
        index++;
      }
      return index == words.length;
    }
  }

  /** The third is {@code load:0->in_port}. */
  private static final NiciraAction[] NICIRA_ACTIONS = {
    new NiciraAction("ffff001800002320001b0000000008020010000000000000", Simple.SAVE_VLAN_TCI),
    new NiciraAction("ffff001800002320001c0000000008020010000000000000", Simple.RESTORE_VLAN_TCI),
    new NiciraAction(
        "ffff0018000023200007000f000000020000000000000000", new Action.SetField(Field.IN_PORT, 0)),
    new NiciraAction(
        "ffff002000002320002a000000000000ffff001000002320002f00000000fffe", Simple.COMMIT_CHANGES),
    new NiciraAction("ffff001000002320002e000000018847", Simple.ENCAP_MPLS),
    new NiciraAction("ffff001000002320002e000000000000", Simple.ENCAP_ETHERNET),
    new NiciraAction("ffff001000002320002f00000000fffe", Simple.DECAP_HEADER),
    new NiciraAction("ffff001000002320002f000000000000", Simple.DECAP_TO_ETHERNET),
    new NiciraAction("ffff001800002320000f000f80000408ffff000000000000", Simple.OUTPUT_TO_METADATA),
    new NiciraAction("ffff0010000023200011000000000000", Simple.EXIT)
  };

  private final ByteBuf input;
  private final boolean isOpenVSwitch;
  private final List<Action> actions = new ArrayList<>(10);

  // What is known of the packet at the current action.
  private int etherType;
  private boolean isTagged;
  private boolean isDecapsulated;

  ActionDecoder(ByteBuf input, FlowMatch match, boolean isOpenVSwitch) {
    this.input = input;
    this.isOpenVSwitch = isOpenVSwitch;
    etherType = (int) match.getValue(Field.ETHER_TYPE);
    isTagged = (match.getValue(Field.VLAN) & OpenFlow.VLAN_PRESENT) != 0;
  }

  /** Decodes the instructions from {@code offset} to the end of the input. */
  List<Action> decodeInstructions(int tableId, int offset) {
    int end = input.writerIndex();
    ErrorCode.TOO_MANY_ACTIONS.require(end - offset <= MAX_LENGTH);
    int decodedLength = 0;
    for (int index = 0; index < INSTRUCTION_ORDER.length && decodedLength < end - offset; index++) {
      int type = INSTRUCTION_ORDER[index];
      for (int position = offset; position < end; ) {
        int next = findElementEnd(position, end, ErrorCode.BAD_INSTRUCTION_LENGTH);
        if (input.getUnsignedShort(position) == type) {
          decodeInstruction(type, tableId, position, next);
          decodedLength += next - position;
          break;
        }
        position = next;
      }
    }
    ErrorCode.UNSUPPORTED_INSTRUCTION.require(decodedLength == end - offset);
    return actions;
  }

  List<Action> decodeActions(int offset, int end) {
    for (int position = offset; position < end; ) {
      int next = findElementEnd(position, end, ErrorCode.BAD_ACTION_LENGTH);
      actions.add(decodeAction(position, next - position));
      position = next;
    }
    return actions;
  }

  private void decodeInstruction(int type, int tableId, int offset, int end) {
    switch (type) {
      case INSTRUCTION_APPLY_ACTIONS -> decodeActions(offset + 8, end);
      case INSTRUCTION_METER -> actions.add(new Action.ApplyMeter(input.getInt(offset + 4)));
      case INSTRUCTION_WRITE_METADATA -> {
        ErrorCode.BAD_INSTRUCTION_LENGTH.require(end - offset == 24);
        actions.add(
            new Action.WriteMetadata(input.getLong(offset + 8), input.getLong(offset + 16)));
      }
      default -> {
        int nextTableId = input.getUnsignedByte(offset + 4);
        ErrorCode.BAD_GOTO_TABLE.require(
            nextTableId > tableId && nextTableId < OpenFlow.TABLE_COUNT);
        actions.add(new Action.GotoTable(nextTableId));
      }
    }
  }

  private Action decodeAction(int offset, int length) {
    int type = input.getUnsignedShort(offset);
    if (type == ACTION_SET_FIELD) {
      return decodeSetField(offset, length);
    }
    if (type == ACTION_EXPERIMENTER) {
      ErrorCode.BAD_ACTION_EXPERIMENTER.require(isOpenVSwitch);
      return decodeNiciraAction(offset);
    }
    ErrorCode.BAD_ACTION_LENGTH.require(length == (type == ACTION_OUTPUT ? 16 : 8));
    int argument = input.getInt(offset + 4);
    return switch (type) {
      case ACTION_OUTPUT -> {
        ErrorCode.BAD_OUT_PORT.require(
            FlowMatch.isInPort(argument)
                || argument == OpenFlow.PORT_IN
                || argument == OpenFlow.PORT_NORMAL);
        yield new Action.Output(argument, input.getUnsignedShort(offset + 8));
      }
      case ACTION_SET_MPLS_TTL -> new Action.SetMplsTtl(argument >>> 24);
      case ACTION_DECREMENT_MPLS_TTL -> Simple.DECREMENT_MPLS_TTL;
      case ACTION_PUSH_VLAN -> {
        ErrorCode.BAD_ACTION_ARGUMENT.require(argument >>> 16 == OpenFlow.ETHER_TYPE_VLAN);
        isTagged = true;
        yield Simple.PUSH_VLAN;
      }
      case ACTION_POP_VLAN -> {
        ErrorCode.MATCH_INCONSISTENT.require(isTagged);
        isTagged = false;
        yield Simple.POP_VLAN;
      }
      case ACTION_PUSH_MPLS -> {
        ErrorCode.BAD_ACTION_ARGUMENT.require(argument >>> 16 == OpenFlow.ETHER_TYPE_MPLS);
        etherType = OpenFlow.ETHER_TYPE_MPLS;
        yield Simple.PUSH_MPLS;
      }
      case ACTION_POP_MPLS -> {
        ErrorCode.MATCH_INCONSISTENT.require(etherType == OpenFlow.ETHER_TYPE_MPLS);
        etherType = argument >>> 16;
        yield new Action.PopMpls(argument >>> 16);
      }
      case ACTION_SET_QUEUE -> new Action.SetQueue(argument);
      case ACTION_GROUP -> new Action.ApplyGroup(argument);
      default -> throw new ErrorCode.RejectedException(ErrorCode.BAD_ACTION_TYPE);
    };
  }

  private Action decodeNiciraAction(int offset) {
    for (NiciraAction known : NICIRA_ACTIONS) {
      if (known.isEncodedAt(input, offset)) {
        checkPacketType(known.action());
        return known.action();
      }
    }
    if (input.getLong(offset) == LOAD_NICIRA_HEADER
        && input.getLong(offset + 8) == LOAD_VLAN_HEADER) {
      long value = input.getLong(offset + 16);
      ErrorCode.BAD_SET_ARGUMENT.require(value >>> 13 == 0);
      return new Action.LoadVlan((int) value);
    }
    if (input.getLong(offset) == LOAD_NICIRA_HEADER
        && input.getLong(offset + 8) == LOAD_REGISTER_HEADER) {
      long value = input.getLong(offset + 16);
      ErrorCode.BAD_SET_ARGUMENT.require(value >>> 2 == 0);
      return new Action.SetField(Field.REGISTER_13, value << 30);
    }
    if (input.getLong(offset) == SHORT_NICIRA_HEADER
        && input.getUnsignedShort(offset + 8) == CONTROLLER_SUBTYPE) {
      return new Action.Output(OpenFlow.PORT_CONTROLLER, input.getUnsignedShort(offset + 10));
    }
    ErrorCode.BAD_ACTION_EXPERIMENTER_TYPE.require(
        input.getLong(offset) == SHORT_NICIRA_HEADER
            && input.getInt(offset + 8) == RESUBMIT_HEADER);
    return new Action.Resubmit(input.getUnsignedByte(offset + 12));
  }

  private void checkPacketType(Action action) {
    if (action == Simple.ENCAP_MPLS) {
      etherType = OpenFlow.ETHER_TYPE_MPLS;
    } else if (action == Simple.DECAP_HEADER) {
      isDecapsulated = true;
    } else if (action == Simple.RESTORE_VLAN_TCI) {
      ErrorCode.MATCH_INCONSISTENT.require(!isDecapsulated);
    }
  }

  private Action decodeSetField(int offset, int length) {
    int header = input.getInt(offset + 4);
    ErrorCode.BAD_ACTION_LENGTH.require(length == OpenFlow.padLength(8 + (header & 0xff)));
    if (isOpenVSwitch && header == FIELD_HEADER_VLAN_TCI) {
      int tci = input.getUnsignedShort(offset + 8);
      isTagged = (tci & OpenFlow.VLAN_PRESENT) != 0;
      return new Action.SetVlanTci(tci);
    }
    Field field = Field.findField(header);
    if (field == null || field.header != header || !isWritable(field)) {
      throw new ErrorCode.RejectedException(ErrorCode.BAD_SET_TYPE);
    }
    ErrorCode.MATCH_INCONSISTENT.require(
        field.existsIn(etherType) && (field != Field.VLAN || isTagged));
    long value = field.readValue(input, offset + 8);
    ErrorCode.BAD_SET_ARGUMENT.require((value & ~field.fullMask) == 0);
    return new Action.SetField(field, value);
  }

  private boolean isWritable(Field field) {
    return switch (field) {
      case ETH_SOURCE, ETH_DESTINATION, VLAN, MPLS_LABEL, MPLS_TRAFFIC_CLASS -> true;
      case IN_PORT, METADATA -> isOpenVSwitch;
      default -> false;
    };
  }

  private int findElementEnd(int position, int limit, ErrorCode error) {
    error.require(position + 8 <= limit);
    int length = input.getUnsignedShort(position + 2);
    error.require(length >= 8 && length % 8 == 0 && position + length <= limit);
    return position + length;
  }

  private static long[] parseWords(String hex) {
    return IntStream.range(0, hex.length() / 16)
        .mapToLong(index -> Long.parseUnsignedLong(hex, 16 * index, 16 * index + 16, 16))
        .toArray();
  }
}
