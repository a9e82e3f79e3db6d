package org.netquorum.emulator;

import io.netty.buffer.ByteBuf;

/** OpenFlow 1.3 constants and message framing. Shares no code with the controller's codec. */
final class OpenFlow {
  static final int VERSION = 4;
  static final int HEADER_LENGTH = 8;
  static final int MAX_MESSAGE_LENGTH = 0xffff;

  static final int HELLO = 0;
  static final int ERROR = 1;
  static final int ECHO_REQUEST = 2;
  static final int ECHO_REPLY = 3;
  static final int EXPERIMENTER = 4;
  static final int FEATURES_REQUEST = 5;
  static final int FEATURES_REPLY = 6;
  static final int GET_CONFIG_REQUEST = 7;
  static final int GET_CONFIG_REPLY = 8;
  static final int SET_CONFIG = 9;
  static final int FLOW_REMOVED = 11;
  static final int PORT_STATUS = 12;
  static final int FLOW_MOD = 14;
  static final int MULTIPART_REQUEST = 18;
  static final int MULTIPART_REPLY = 19;
  static final int BARRIER_REQUEST = 20;
  static final int BARRIER_REPLY = 21;
  static final int ROLE_REQUEST = 24;
  static final int ROLE_REPLY = 25;
  static final int SET_ASYNC = 28;
  static final int METER_MOD = 29;

  static final int ROLE_NO_CHANGE = 0;
  static final int ROLE_EQUAL = 1;
  static final int ROLE_MASTER = 2;
  static final int ROLE_SLAVE = 3;

  static final int PORT_REASON_ADD = 0;
  static final int PORT_REASON_DELETE = 1;
  static final int PORT_REASON_MODIFY = 2;

  /** The port numbers of Open vSwitch have 16 bits, and the highest 256 are reserved. */
  static final int MAX_PORT_NUMBER = 0xfeff;

  static final int PORT_IN = 0xfffffff8;
  static final int PORT_LOCAL = 0xfffffffe;

  /** The wildcard value of a port, group, meter or buffer id. */
  static final int ANY = -1;

  static final int FLAG_SEND_FLOW_REMOVED = 1;
  static final int ALL_TABLES = 0xff;
  static final int ETHER_TYPE_IPV4 = 0x0800;
  static final int ETHER_TYPE_MPLS = 0x8847;
  static final int MAX_LABEL = 0xfffff;

  private OpenFlow() {}

  /** Writes a header; {@code length} includes it. */
  static ByteBuf writeHeader(ByteBuf output, int type, int length, int xid) {
    return output.writeInt(VERSION << 24 | type << 16 | length).writeInt(xid);
  }

  /** Sets the length of the message that starts at {@code offset} and ends at the writer index. */
  static void finishMessage(ByteBuf output, int offset) {
    output.setShort(offset + 2, output.writerIndex() - offset);
  }

  static void writeDuration(ByteBuf output, long nanos) {
    output.writeInt((int) (nanos / 1_000_000_000)).writeInt((int) (nanos % 1_000_000_000));
  }

  static boolean isPortNumber(int port) {
    return port >= 1 && port <= MAX_PORT_NUMBER;
  }

  static int padLength(int length) {
    return (length + 7) & ~7;
  }
}
