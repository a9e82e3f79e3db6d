package org.netquorum.emulator;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;

/**
 * The instructions of a rule, and their effect on the packet that the rule sends.
 *
 * @param encoded the instructions as received, for flow dumps
 * @param meterId 0 without a meter
 * @param outLabel the label that is set, or 0
 * @param outPort 0 if the rule drops
 */
record FlowActions(
    byte[] encoded,
    int meterId,
    boolean popsVlan,
    boolean pushesLabel,
    boolean popsLabel,
    int outLabel,
    int outPort) {
  private static final int INSTRUCTION_APPLY_ACTIONS = 4;
  private static final int INSTRUCTION_METER = 6;
  private static final int ACTION_OUTPUT = 0;
  private static final int ACTION_POP_VLAN = 18;
  private static final int ACTION_PUSH_MPLS = 19;
  private static final int ACTION_POP_MPLS = 20;
  private static final int ACTION_SET_FIELD = 25;
  private static final int MAX_LENGTH = 1024;

  /**
   * Decodes the instructions from {@code offset} to {@code end}, and checks them against {@code
   * match}.
   */
  static FlowActions decode(ByteBuf input, int offset, int end, FlowMatch match) {
    ErrorCode.TOO_MANY_ACTIONS.require(end - offset <= MAX_LENGTH);
    int meterId = 0;
    int actionsOffset = 0;
    int actionsEnd = 0;
    for (int position = offset; position < end; ) {
      int next = findElementEnd(input, position, end, ErrorCode.BAD_INSTRUCTION_LENGTH);
      int type = input.getUnsignedShort(position);
      if (type == INSTRUCTION_METER && meterId == 0) {
        meterId = input.getInt(position + 4);
        ErrorCode.INVALID_METER.require(meterId != 0);
      } else {
        ErrorCode.UNSUPPORTED_INSTRUCTION.require(
            type == INSTRUCTION_APPLY_ACTIONS && actionsEnd == 0);
        actionsOffset = position + 8;
        actionsEnd = next;
      }
      position = next;
    }
    boolean labeled = match.etherType() == OpenFlow.ETHER_TYPE_MPLS;
    boolean popsVlan = false;
    boolean pushesLabel = false;
    boolean popsLabel = false;
    int outLabel = 0;
    int outPort = 0;
    for (int position = actionsOffset; position < actionsEnd; ) {
      int next = findElementEnd(input, position, actionsEnd, ErrorCode.BAD_ACTION_LENGTH);
      // A trace follows one packet, so an output must be the last action.
      ErrorCode.TOO_MANY_ACTIONS.require(outPort == 0);
      switch (input.getUnsignedShort(position)) {
        case ACTION_OUTPUT -> {
          ErrorCode.BAD_ACTION_LENGTH.require(next - position == 16);
          outPort = input.getInt(position + 4);
          ErrorCode.BAD_OUT_PORT.require(
              outPort == OpenFlow.PORT_IN
                  || outPort == OpenFlow.PORT_LOCAL
                  || (outPort != 0 && Integer.compareUnsigned(outPort, OpenFlow.PORT_MAX) < 0));
        }
        case ACTION_POP_VLAN -> {
          ErrorCode.MATCH_INCONSISTENT.require(match.vlan() > 0 && !popsVlan);
          popsVlan = true;
        }
        case ACTION_PUSH_MPLS -> {
          ErrorCode.BAD_ACTION_ARGUMENT.require(
              input.getUnsignedShort(position + 4) == OpenFlow.ETHER_TYPE_MPLS);
          labeled = true;
          pushesLabel = true;
        }
        case ACTION_POP_MPLS -> {
          ErrorCode.MATCH_INCONSISTENT.require(labeled);
          labeled = input.getUnsignedShort(position + 4) == OpenFlow.ETHER_TYPE_MPLS;
          popsLabel = true;
          outLabel = 0;
        }
        case ACTION_SET_FIELD -> {
          ErrorCode.BAD_SET_TYPE.require(
              input.getInt(position + 4) == FlowMatch.createFieldHeader(FlowMatch.FIELD_LABEL));
          ErrorCode.BAD_ACTION_LENGTH.require(next - position == 16);
          ErrorCode.MATCH_INCONSISTENT.require(labeled);
          outLabel = input.getInt(position + 8);
          ErrorCode.BAD_SET_ARGUMENT.require((outLabel & ~OpenFlow.MAX_LABEL) == 0);
        }
        default -> throw new ErrorCode.RejectedException(ErrorCode.BAD_ACTION_TYPE);
      }
      position = next;
    }
    byte[] encoded = ByteBufUtil.getBytes(input, offset, end - offset);
    return new FlowActions(encoded, meterId, popsVlan, pushesLabel, popsLabel, outLabel, outPort);
  }

  /** Returns the label of the sent packet; 0 is no label. Only the top label is modeled. */
  int computeOutLabel(int inLabel) {
    return outLabel != 0 || popsLabel ? outLabel : inLabel;
  }

  /** Returns the port that the packet leaves on, or 0: only IN_PORT sends a packet back. */
  int computeOutPort(int inPort) {
    if (outPort == OpenFlow.PORT_IN) {
      return inPort;
    }
    return outPort == inPort ? 0 : outPort;
  }

  private static int findElementEnd(ByteBuf input, int position, int limit, ErrorCode error) {
    error.require(position + 8 <= limit);
    int length = input.getUnsignedShort(position + 2);
    error.require(length >= 8 && length % 8 == 0 && position + length <= limit);
    return position + length;
  }
}
