package org.netquorum.emulator;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayDeque;

/**
 * Validates the instructions of one rule, and computes their effect in Open vSwitch's kernel
 * datapath.
 *
 * <p>Open vSwitch collects header changes, and commits them to the packet at an output, at a clone,
 * and before it pushes a first label. A commit changes the labels before the VLAN tag, and Linux
 * drops a packet that has a tag when a label is pushed or popped. A rule therefore carries a tagged
 * packet only if an earlier commit has removed the tag.
 */
final class ActionDecoder {
  static final int INSTRUCTION_APPLY_ACTIONS = 4;
  static final int ACTION_OUTPUT = 0;

  private static final int INSTRUCTION_METER = 6;
  private static final int ACTION_POP_VLAN = 18;
  private static final int ACTION_PUSH_MPLS = 19;
  private static final int ACTION_POP_MPLS = 20;
  private static final int ACTION_SET_QUEUE = 21;
  private static final int ACTION_SET_FIELD = 25;
  private static final int ACTION_EXPERIMENTER = 0xffff;
  private static final int FIELD_HEADER_VLAN_TCI = 0x0802;
  private static final int MAX_LENGTH = 1024;

  // The supported Nicira actions: load:0->in_port, push:vlan_tci, pop:vlan_tci and clone(decap()).
  private static final ByteBuf CLEAR_IN_PORT =
      parseHex("ffff0018000023200007000f000000020000000000000000");
  private static final ByteBuf SAVE_TAG =
      parseHex("ffff001800002320001b0000000008020010000000000000");
  private static final ByteBuf RESTORE_TAG =
      parseHex("ffff001800002320001c0000000008020010000000000000");
  private static final ByteBuf CLONE_DECAP =
      parseHex("ffff002000002320002a000000000000ffff001000002320002f00000000fffe");

  private final ByteBuf input;
  private final FlowMatch match;
  private final boolean isOpenVSwitch;
  private boolean labeled;
  private boolean pushesLabel;
  private boolean popsLabel;
  private boolean clearsInPort;
  private int outLabel;
  private int queueId;
  private int outPort;

  // The state of a packet that arrived with a tag.
  private final ArrayDeque<Boolean> savedTags = new ArrayDeque<>(0);
  private boolean hasPendingTag = true;
  private boolean hasCommittedTag = true;
  private int pendingLabelCountChange;
  private boolean dropsTaggedPackets;

  ActionDecoder(ByteBuf input, FlowMatch match, boolean isOpenVSwitch) {
    this.input = input;
    this.match = match;
    this.isOpenVSwitch = isOpenVSwitch;
    labeled = match.etherType() == OpenFlow.ETHER_TYPE_MPLS;
  }

  FlowActions decodeInstructions(int offset, int end) {
    ErrorCode.TOO_MANY_ACTIONS.require(end - offset <= MAX_LENGTH);
    int meterId = 0;
    boolean hasActions = false;
    for (int position = offset; position < end; ) {
      int next = findElementEnd(position, end, ErrorCode.BAD_INSTRUCTION_LENGTH);
      int type = input.getUnsignedShort(position);
      if (type == INSTRUCTION_METER && meterId == 0) {
        meterId = input.getInt(position + 4);
        ErrorCode.INVALID_METER.require(meterId != 0);
      } else {
        ErrorCode.UNSUPPORTED_INSTRUCTION.require(type == INSTRUCTION_APPLY_ACTIONS && !hasActions);
        hasActions = true;
        decodeActions(position + 8, next);
      }
      position = next;
    }
    return new FlowActions(
        ByteBufUtil.getBytes(input, offset, end - offset),
        meterId,
        !hasCommittedTag,
        dropsTaggedPackets && isOpenVSwitch,
        pushesLabel,
        popsLabel,
        outLabel,
        queueId,
        clearsInPort,
        outPort);
  }

  private void decodeActions(int offset, int end) {
    for (int position = offset; position < end; ) {
      int next = findElementEnd(position, end, ErrorCode.BAD_ACTION_LENGTH);
      // A trace follows one packet, so an output must be the last action.
      ErrorCode.TOO_MANY_ACTIONS.require(outPort == 0);
      decodeAction(position, next - position);
      position = next;
    }
  }

  private void decodeAction(int offset, int length) {
    switch (input.getUnsignedShort(offset)) {
      case ACTION_OUTPUT -> {
        ErrorCode.BAD_ACTION_LENGTH.require(length == 16);
        outPort = input.getInt(offset + 4);
        ErrorCode.BAD_OUT_PORT.require(
            outPort == OpenFlow.PORT_IN
                || outPort == OpenFlow.PORT_LOCAL
                || OpenFlow.isPortNumber(outPort));
        commitChanges();
      }
      case ACTION_POP_VLAN -> {
        ErrorCode.MATCH_INCONSISTENT.require(match.vlan() > 0 && hasPendingTag);
        hasPendingTag = false;
      }
      case ACTION_PUSH_MPLS -> {
        ErrorCode.BAD_ACTION_ARGUMENT.require(
            input.getUnsignedShort(offset + 4) == OpenFlow.ETHER_TYPE_MPLS);
        if (!labeled) {
          commitChanges();
        }
        labeled = true;
        pushesLabel = true;
        pendingLabelCountChange++;
      }
      case ACTION_POP_MPLS -> {
        ErrorCode.MATCH_INCONSISTENT.require(labeled);
        labeled = input.getUnsignedShort(offset + 4) == OpenFlow.ETHER_TYPE_MPLS;
        popsLabel = true;
        outLabel = 0;
        pendingLabelCountChange--;
      }
      case ACTION_SET_QUEUE -> {
        ErrorCode.BAD_ACTION_LENGTH.require(length == 8);
        queueId = input.getInt(offset + 4);
      }
      case ACTION_SET_FIELD -> decodeSetField(offset, length);
      case ACTION_EXPERIMENTER -> decodeNiciraAction(input.slice(offset, length));
      default -> throw new ErrorCode.RejectedException(ErrorCode.BAD_ACTION_TYPE);
    }
  }

  private void decodeSetField(int offset, int length) {
    int header = input.getInt(offset + 4);
    boolean setsTag = isOpenVSwitch && header == FIELD_HEADER_VLAN_TCI;
    ErrorCode.BAD_SET_TYPE.require(
        setsTag || header == FlowMatch.createFieldHeader(FlowMatch.FIELD_LABEL));
    ErrorCode.BAD_ACTION_LENGTH.require(length == 16);
    if (setsTag) {
      ErrorCode.BAD_SET_ARGUMENT.require(input.getLong(offset + 8) == 0);
      hasPendingTag = false;
    } else {
      ErrorCode.MATCH_INCONSISTENT.require(labeled);
      outLabel = input.getInt(offset + 8);
      ErrorCode.BAD_SET_ARGUMENT.require((outLabel & ~OpenFlow.MAX_LABEL) == 0);
    }
  }

  private void decodeNiciraAction(ByteBuf action) {
    ErrorCode.BAD_ACTION_EXPERIMENTER.require(isOpenVSwitch);
    if (action.equals(CLEAR_IN_PORT)) {
      clearsInPort = true;
    } else if (action.equals(SAVE_TAG)) {
      savedTags.push(hasPendingTag);
    } else if (action.equals(RESTORE_TAG)) {
      ErrorCode.BAD_ACTION_ARGUMENT.require(!savedTags.isEmpty());
      hasPendingTag = savedTags.pop();
    } else {
      ErrorCode.BAD_ACTION_EXPERIMENTER_TYPE.require(action.equals(CLONE_DECAP));
      commitChanges();
    }
  }

  private void commitChanges() {
    dropsTaggedPackets |= hasCommittedTag && pendingLabelCountChange != 0;
    pendingLabelCountChange = 0;
    hasCommittedTag = hasPendingTag;
  }

  private int findElementEnd(int position, int limit, ErrorCode error) {
    error.require(position + 8 <= limit);
    int length = input.getUnsignedShort(position + 2);
    error.require(length >= 8 && length % 8 == 0 && position + length <= limit);
    return position + length;
  }

  private static ByteBuf parseHex(String text) {
    return Unpooled.wrappedBuffer(ByteBufUtil.decodeHexDump(text));
  }
}
