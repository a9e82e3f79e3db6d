package org.netquorum.southbound.openflow;

import static org.netquorum.southbound.openflow.WireFormat.ACTION_OUTPUT;
import static org.netquorum.southbound.openflow.WireFormat.ACTION_POP_MPLS;
import static org.netquorum.southbound.openflow.WireFormat.ACTION_PUSH_MPLS;
import static org.netquorum.southbound.openflow.WireFormat.ACTION_SET_FIELD;
import static org.netquorum.southbound.openflow.WireFormat.ETH_TYPE_IPV4;
import static org.netquorum.southbound.openflow.WireFormat.ETH_TYPE_MPLS;
import static org.netquorum.southbound.openflow.WireFormat.INSTRUCTION_APPLY_ACTIONS;
import static org.netquorum.southbound.openflow.WireFormat.INSTRUCTION_METER;
import static org.netquorum.southbound.openflow.WireFormat.MATCH_TYPE_OXM;
import static org.netquorum.southbound.openflow.WireFormat.OXM_ETH_TYPE;
import static org.netquorum.southbound.openflow.WireFormat.OXM_IN_PORT;
import static org.netquorum.southbound.openflow.WireFormat.OXM_IPV4_DST;
import static org.netquorum.southbound.openflow.WireFormat.OXM_IPV4_DST_MASKED;
import static org.netquorum.southbound.openflow.WireFormat.OXM_IPV4_SRC;
import static org.netquorum.southbound.openflow.WireFormat.OXM_IPV4_SRC_MASKED;
import static org.netquorum.southbound.openflow.WireFormat.OXM_MPLS_LABEL;
import static org.netquorum.southbound.openflow.WireFormat.OXM_VLAN_VID;
import static org.netquorum.southbound.openflow.WireFormat.PORT_IN_PORT;
import static org.netquorum.southbound.openflow.WireFormat.VLAN_PRESENT;
import static org.netquorum.southbound.openflow.WireFormat.getPadding;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.CorruptedFrameException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes and reads the match and the instructions of a rule. */
final class RuleCodec {
  /** {@code push:vlan_tci,set_field:0->vlan_tci}: saves the outer tag, and removes all tags. */
  private static final String REMOVE_TAGS =
      "ffff001800002320001b0000000008020010000000000000" + "00190010000008020000000000000000";

  /** {@code pop:vlan_tci}. */
  private static final String RESTORE_TAGS = "ffff001800002320001c0000000008020010000000000000";

  /**
   * {@code clone(decap())}. Open vSwitch merges header changes until an action needs the packet, so
   * a removal and a restoration would cancel out. This action needs the packet and has no effect.
   */
  private static final String FLUSH_CHANGES =
      "ffff002000002320002a000000000000" + "ffff001000002320002f00000000fffe";

  /** {@code push_mpls:0x8847} on the packet without its tags. The first push flushes by itself. */
  private static final byte[] PUSH_UNTAGGED =
      HexFormat.of().parseHex(REMOVE_TAGS + "0013000888470000" + RESTORE_TAGS);

  /** Makes the datapath restore the tags only after the {@code pop_mpls} that follows. */
  private static final byte[] DETACH_TAGS =
      HexFormat.of().parseHex(REMOVE_TAGS + FLUSH_CHANGES + RESTORE_TAGS);

  /** {@code load:0->in_port}, after which the output may be the port of arrival. */
  private static final byte[] CLEAR_IN_PORT =
      HexFormat.of().parseHex("ffff0018000023200007000f000000020000000000000000");

  /** {@code set_queue:1}, the queue of reserved traffic on a link. */
  private static final byte[] SET_RESERVED_QUEUE = HexFormat.of().parseHex("0015000800000001");

  private static final int ANY_MPLS_MATCH_BYTES = 10;

  private RuleCodec() {}

  static void writeAnyMplsMatch(ByteBuf output) {
    output.writeShort(MATCH_TYPE_OXM).writeShort(ANY_MPLS_MATCH_BYTES);
    output.writeInt(OXM_ETH_TYPE).writeShort(ETH_TYPE_MPLS);
    output.writeZero(getPadding(ANY_MPLS_MATCH_BYTES));
  }

  /** Tests an {@code ofp_match} without padding, and does not consume it. */
  static boolean isAnyMplsMatch(ByteBuf match) {
    return match.capacity() == ANY_MPLS_MATCH_BYTES
        && match.getInt(4) == OXM_ETH_TYPE
        && match.getUnsignedShort(8) == ETH_TYPE_MPLS;
  }

  static void writeMatch(FlowMatch match, ByteBuf output) {
    int start = output.writerIndex();
    output.writeShort(MATCH_TYPE_OXM).writeShort(0);
    if (match.inPort() != 0) {
      output.writeInt(OXM_IN_PORT).writeInt(match.inPort());
    }
    output.writeInt(OXM_ETH_TYPE).writeShort(match.isMpls() ? ETH_TYPE_MPLS : ETH_TYPE_IPV4);
    if (match.vlan() != 0) {
      output.writeInt(OXM_VLAN_VID).writeShort(VLAN_PRESENT | match.vlan());
    }
    writePrefix(
        OXM_IPV4_SRC,
        OXM_IPV4_SRC_MASKED,
        match.sourceAddress(),
        match.sourcePrefixLength(),
        output);
    writePrefix(
        OXM_IPV4_DST,
        OXM_IPV4_DST_MASKED,
        match.destinationAddress(),
        match.destinationPrefixLength(),
        output);
    if (match.isMpls()) {
      output.writeInt(OXM_MPLS_LABEL).writeInt(match.label());
    }
    int length = output.writerIndex() - start;
    output.setShort(start + 2, length).writeZero(getPadding(length));
  }

  private static void writePrefix(
      int exactHeader, int maskedHeader, int address, int prefixLength, ByteBuf output) {
    if (prefixLength == 32) {
      output.writeInt(exactHeader).writeInt(address);
    } else if (prefixLength > 0) {
      output
          .writeInt(maskedHeader)
          .writeInt(address)
          .writeInt(FlowMatch.getPrefixMask(prefixLength));
    }
  }

  static void writeInstructions(FlowRule rule, Dialect dialect, ByteBuf output) {
    if (rule.isDropRule()) {
      return;
    }
    if (rule.meterId() != 0) {
      output.writeShort(INSTRUCTION_METER).writeShort(8).writeInt(rule.meterId());
    }
    int start = output.writerIndex();
    output.writeShort(INSTRUCTION_APPLY_ACTIONS).writeShort(0).writeInt(0);
    if (mustClearInPort(rule.match(), dialect)) {
      output.writeBytes(CLEAR_IN_PORT);
    }
    if (rule.outLabel() == 0) {
      if (dialect == Dialect.OPEN_VSWITCH) {
        output.writeBytes(DETACH_TAGS);
      }
      output.writeShort(ACTION_POP_MPLS).writeShort(8).writeShort(ETH_TYPE_IPV4).writeShort(0);
    } else {
      if (!rule.match().isMpls() && dialect == Dialect.OPEN_VSWITCH) {
        output.writeBytes(PUSH_UNTAGGED);
      } else if (!rule.match().isMpls()) {
        output.writeShort(ACTION_PUSH_MPLS).writeShort(8).writeShort(ETH_TYPE_MPLS).writeShort(0);
      }
      output.writeShort(ACTION_SET_FIELD).writeShort(16);
      output.writeInt(OXM_MPLS_LABEL).writeInt(rule.outLabel()).writeInt(0);
      output.writeBytes(SET_RESERVED_QUEUE);
    }
    // A switch drops a packet that is sent to its ingress port by number.
    int port = rule.outPort() == rule.match().inPort() ? PORT_IN_PORT : rule.outPort();
    output.writeShort(ACTION_OUTPUT).writeShort(16).writeInt(port).writeLong(0);
    output.setShort(start + 2, output.writerIndex() - start);
  }

  private static boolean mustClearInPort(FlowMatch match, Dialect dialect) {
    return dialect == Dialect.OPEN_VSWITCH && match.inPort() == 0;
  }

  /** Parses an {@code ofp_match} without padding; returns null for one outside the rule layout. */
  static @Nullable FlowMatch readMatch(ByteBuf input) {
    int inPort = 0;
    int ethType = 0;
    int vlan = 0;
    int label = 0;
    int source = 0;
    int sourceMask = 0;
    int destination = 0;
    int destinationMask = 0;
    input.skipBytes(4);
    while (input.isReadable()) {
      int header = input.readInt();
      switch (header) {
        case OXM_IN_PORT -> inPort = input.readInt();
        case OXM_ETH_TYPE -> ethType = input.readUnsignedShort();
        case OXM_MPLS_LABEL -> label = input.readInt();
        case OXM_VLAN_VID -> {
          vlan = input.readUnsignedShort() - VLAN_PRESENT;
          if (vlan <= 0) {
            return null;
          }
        }
        case OXM_IPV4_SRC, OXM_IPV4_SRC_MASKED -> {
          source = input.readInt();
          sourceMask = header == OXM_IPV4_SRC ? -1 : input.readInt();
        }
        case OXM_IPV4_DST, OXM_IPV4_DST_MASKED -> {
          destination = input.readInt();
          destinationMask = header == OXM_IPV4_DST ? -1 : input.readInt();
        }
        default -> {
          return null;
        }
      }
    }
    if (ethType != (label != 0 ? ETH_TYPE_MPLS : ETH_TYPE_IPV4)
        || !isPrefixMask(sourceMask)
        || !isPrefixMask(destinationMask)) {
      return null;
    }
    return new FlowMatch(
        inPort,
        label,
        vlan,
        source & sourceMask,
        Integer.bitCount(sourceMask),
        destination & destinationMask,
        Integer.bitCount(destinationMask));
  }

  /** Parses any {@code ofp_match} without padding, and returns its fields of 16 or 32 bits. */
  static List<ForeignRule.Field> readFields(ByteBuf input) {
    List<ForeignRule.Field> fields = new ArrayList<>();
    input.skipBytes(4);
    while (input.isReadable()) {
      int header = input.readInt();
      ByteBuf payload = input.readSlice(header & 0xff);
      boolean masked = (header & 0x100) != 0;
      int valueBytes = payload.capacity() / (masked ? 2 : 1);
      int unmaskedHeader = (header & ~0x1ff) | valueBytes;
      if (valueBytes == 4) {
        fields.add(
            new ForeignRule.Field(
                unmaskedHeader, payload.readInt(), masked ? payload.readInt() : -1));
      } else if (valueBytes == 2) {
        fields.add(
            new ForeignRule.Field(
                unmaskedHeader,
                payload.readUnsignedShort(),
                masked ? payload.readUnsignedShort() : -1));
      }
    }
    return fields;
  }

  private static boolean isPrefixMask(int mask) {
    return Integer.bitCount(mask) + Integer.numberOfTrailingZeros(mask) == 32;
  }

  /** Returns the meter that {@code instructions} use, or 0, without consuming them. */
  static int findMeterId(ByteBuf instructions) {
    ByteBuf meter = findInstruction(instructions, INSTRUCTION_METER);
    return meter == null ? 0 : meter.getInt(4);
  }

  /** Parses a rule; its output port is 0 unless its actions are those of the rule layout. */
  static FlowRule readRule(
      FlowMatch match, long createdRevision, Dialect dialect, ByteBuf instructions) {
    if (!instructions.isReadable()) {
      return FlowRule.createDropRule(match, createdRevision);
    }
    int meterId = findMeterId(instructions);
    FlowRule unrecognized = new FlowRule(match, createdRevision, meterId, 0, 0);
    ByteBuf actions = findInstruction(instructions, INSTRUCTION_APPLY_ACTIONS);
    if (actions == null
        || instructions.readableBytes() != actions.readableBytes() + (meterId != 0 ? 8 : 0)) {
      return unrecognized;
    }
    actions.skipBytes(8);
    boolean clearsInPort = skipActions(actions, CLEAR_IN_PORT);
    boolean removesTags = skipActions(actions, match.isMpls() ? DETACH_TAGS : PUSH_UNTAGGED);
    if (!match.isMpls()
        && !removesTags
        && readAction(actions, ACTION_PUSH_MPLS) >>> 16 != ETH_TYPE_MPLS) {
      return unrecognized;
    }
    int outLabel = 0;
    if (actions.isReadable(16) && actions.getInt(actions.readerIndex() + 4) == OXM_MPLS_LABEL) {
      outLabel = actions.getInt(actions.readerIndex() + 8);
      if (readAction(actions, ACTION_SET_FIELD) == 0 || outLabel == 0) {
        return unrecognized;
      }
    } else if (readAction(actions, ACTION_POP_MPLS) >>> 16 != ETH_TYPE_IPV4) {
      return unrecognized;
    }
    boolean setsQueue = skipActions(actions, SET_RESERVED_QUEUE);
    int port = readAction(actions, ACTION_OUTPUT);
    if (port == match.inPort() || actions.isReadable()) {
      return unrecognized;
    }
    int outPort = port == PORT_IN_PORT ? match.inPort() : port;
    boolean mustRemoveTags = dialect == Dialect.OPEN_VSWITCH && (!match.isMpls() || outLabel == 0);
    FlowRule.Format format =
        removesTags == mustRemoveTags
                && setsQueue == (outLabel != 0)
                && clearsInPort == mustClearInPort(match, dialect)
            ? FlowRule.Format.CURRENT
            : FlowRule.Format.LEGACY_ACTIONS;
    return new FlowRule(match, createdRevision, meterId, outLabel, outPort, format);
  }

  /** Consumes {@code sequence} if {@code actions} starts with it, and returns whether it did. */
  private static boolean skipActions(ByteBuf actions, byte[] sequence) {
    boolean present =
        actions.isReadable(sequence.length)
            && actions
                .slice(actions.readerIndex(), sequence.length)
                .equals(Unpooled.wrappedBuffer(sequence));
    actions.skipBytes(present ? sequence.length : 0);
    return present;
  }

  /** Consumes one action, and returns its first 32 argument bits, or 0 for another type. */
  private static int readAction(ByteBuf actions, int expectedType) {
    if (!actions.isReadable()) {
      return 0;
    }
    ByteBuf action = readElement(actions, 2, 8);
    return action.getUnsignedShort(0) == expectedType ? action.getInt(4) : 0;
  }

  private static @Nullable ByteBuf findInstruction(ByteBuf instructions, int type) {
    ByteBuf remaining = instructions.slice();
    while (remaining.isReadable()) {
      ByteBuf instruction = readElement(remaining, 2, 8);
      if (instruction.getUnsignedShort(0) == type) {
        return instruction;
      }
    }
    return null;
  }

  /** Consumes a structure whose total length is the 16-bit field at {@code lengthOffset}. */
  static ByteBuf readElement(ByteBuf input, int lengthOffset, int minimumLength) {
    int length = input.getUnsignedShort(input.readerIndex() + lengthOffset);
    if (length < minimumLength) {
      throw new CorruptedFrameException(
          "length " + length + " is below the minimum " + minimumLength);
    }
    return input.readSlice(length);
  }
}
