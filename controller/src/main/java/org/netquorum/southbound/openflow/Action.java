package org.netquorum.southbound.openflow;

import com.google.protobuf.ByteString;

/** An action of a rule. */
public sealed interface Action {
  /** Pushes an 802.1Q tag. */
  Action PUSH_VLAN = new Opaque(ByteString.fromHex("0011000881000000"));

  Action POP_VLAN = new Opaque(ByteString.fromHex("0012000800000000"));

  /** {@code maxLengthBytes} limits the data of a packet-in, and is 0 for any other port. */
  record Output(int port, int maxLengthBytes) implements Action {
    /** The port of arrival, to which a switch sends no packet by its number. */
    public static final int IN_PORT = 0xfffffff8;

    public static final int CONTROLLER = 0xfffffffd;

    public Output(int port) {
      this(port, 0);
    }
  }

  /** Sets a header field; {@code field} has no mask. */
  record SetField(MatchField field) implements Action {}

  /** Sets the outermost label. It is the most frequent set-field action, and is kept flat. */
  record SetLabel(int label) implements Action {}

  /** Pushes a label, after which the frame has the Ethernet type {@code ethType}. */
  record PushMpls(int ethType) implements Action {}

  /** Pops a label, after which the frame has the Ethernet type {@code ethType}. */
  record PopMpls(int ethType) implements Action {}

  /** Selects the queue of the following outputs. */
  record SetQueue(int queueId) implements Action {}

  /** Any other action, with its type and length. */
  record Opaque(ByteString encoding) implements Action {}
}
