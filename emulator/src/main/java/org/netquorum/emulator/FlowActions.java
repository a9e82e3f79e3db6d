package org.netquorum.emulator;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;

/**
 * The instructions of a rule, and their effect on the packet that the rule sends.
 *
 * @param encoded the instructions as received, for flow dumps
 * @param meterId 0 without a meter
 * @param dropsTaggedPackets whether a label is pushed or popped while the packet has its VLAN tag
 * @param outLabel the label that is set, or 0
 * @param outPort 0 if the rule drops
 */
record FlowActions(
    byte[] encoded,
    int meterId,
    boolean popsVlan,
    boolean dropsTaggedPackets,
    boolean pushesLabel,
    boolean popsLabel,
    int outLabel,
    int queueId,
    boolean clearsInPort,
    int outPort) {
  /** Returns the actions that send a packet unchanged to {@code outPort}, or drop it for 0. */
  static FlowActions createOutput(FlowMatch match, int outPort) {
    ByteBuf encoded = Unpooled.buffer();
    if (outPort != 0) {
      encoded.writeShort(ActionDecoder.INSTRUCTION_APPLY_ACTIONS).writeShort(24).writeInt(0);
      encoded.writeShort(ActionDecoder.ACTION_OUTPUT).writeShort(16).writeInt(outPort).writeLong(0);
    }
    return new ActionDecoder(encoded, match, false).decodeInstructions(0, encoded.writerIndex());
  }

  /** Returns the label of the sent packet; 0 is no label. Only the top label is modeled. */
  int computeOutLabel(int inLabel) {
    return outLabel != 0 || popsLabel ? outLabel : inLabel;
  }

  /**
   * Returns the port that the packet leaves on, or 0 if that is the port it is known to come from.
   */
  int computeOutPort(int arrivalPort) {
    int inPort = clearsInPort ? 0 : arrivalPort;
    if (outPort == OpenFlow.PORT_IN) {
      return inPort;
    }
    return outPort == inPort ? 0 : outPort;
  }
}
