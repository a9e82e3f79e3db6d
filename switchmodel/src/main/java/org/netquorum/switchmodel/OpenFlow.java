package org.netquorum.switchmodel;

import io.netty.buffer.ByteBuf;
import java.nio.charset.StandardCharsets;

/** OpenFlow 1.3 constants and message framing. Shares no code with the controller's codec. */
public final class OpenFlow {
  public static final int VERSION = 4;
  public static final int HEADER_LENGTH = 8;
  public static final int MAX_MESSAGE_LENGTH = 0xffff;

  public static final int HELLO = 0;
  public static final int ERROR = 1;
  public static final int ECHO_REQUEST = 2;
  public static final int ECHO_REPLY = 3;
  public static final int EXPERIMENTER = 4;
  public static final int FEATURES_REQUEST = 5;
  public static final int FEATURES_REPLY = 6;
  public static final int GET_CONFIG_REQUEST = 7;
  public static final int GET_CONFIG_REPLY = 8;
  public static final int SET_CONFIG = 9;
  public static final int PACKET_IN = 10;
  public static final int FLOW_REMOVED = 11;
  public static final int PORT_STATUS = 12;
  public static final int PACKET_OUT = 13;
  public static final int FLOW_MOD = 14;
  public static final int GROUP_MOD = 15;
  public static final int MULTIPART_REQUEST = 18;
  public static final int MULTIPART_REPLY = 19;
  public static final int BARRIER_REQUEST = 20;
  public static final int BARRIER_REPLY = 21;
  public static final int ROLE_REQUEST = 24;
  public static final int ROLE_REPLY = 25;
  public static final int SET_ASYNC = 28;
  public static final int METER_MOD = 29;

  public static final int ROLE_NO_CHANGE = 0;
  public static final int ROLE_EQUAL = 1;
  public static final int ROLE_MASTER = 2;
  public static final int ROLE_SLAVE = 3;

  public static final int PORT_REASON_ADD = 0;
  public static final int PORT_REASON_DELETE = 1;
  public static final int PORT_REASON_MODIFY = 2;

  /** The port numbers of Open vSwitch have 16 bits, and the highest 256 are reserved. */
  public static final int MAX_PORT_NUMBER = 0xfeff;

  public static final int PORT_IN = 0xfffffff8;
  public static final int PORT_NORMAL = 0xfffffffa;
  public static final int PORT_CONTROLLER = 0xfffffffd;
  public static final int PORT_LOCAL = 0xfffffffe;

  /** The wildcard value of a port, group, meter or buffer id. */
  public static final int ANY = -1;

  /** The lower of the two FLOW_MOD commands that delete. */
  public static final int FLOW_DELETE = 3;

  public static final int FLAG_SEND_FLOW_REMOVED = 1;
  public static final int TABLE_COUNT = 254;
  public static final int ALL_TABLES = 0xff;
  public static final int ETHER_TYPE_IPV4 = 0x0800;
  public static final int ETHER_TYPE_VLAN = 0x8100;
  public static final int VLAN_PRESENT = 0x1000;
  public static final int ETHER_TYPE_MPLS = 0x8847;
  public static final int MAX_LABEL = 0xfffff;

  private OpenFlow() {}

  /** Writes a header; {@code length} includes it. */
  public static ByteBuf writeHeader(ByteBuf output, int type, int length, int xid) {
    return output.writeInt(VERSION << 24 | type << 16 | length).writeInt(xid);
  }

  /** Sets the length of the message that starts at {@code offset} and ends at the writer index. */
  public static void finishMessage(ByteBuf output, int offset) {
    output.setShort(offset + 2, output.writerIndex() - offset);
  }

  public static void writeDuration(ByteBuf output, long nanos) {
    output.writeInt((int) (nanos / 1_000_000_000)).writeInt((int) (nanos % 1_000_000_000));
  }

  /** Writes the reply to {@code request}, which is one whole message at index 0. */
  public static void writeError(ByteBuf output, ErrorCode error, ByteBuf request) {
    int copiedLength = Math.min(request.writerIndex(), 64);
    writeHeader(output, ERROR, 12 + copiedLength, request.getInt(4))
        .writeShort(error.type)
        .writeShort(error.code)
        .writeBytes(request, 0, copiedLength);
  }

  public static void writeText(ByteBuf output, String text, int fieldLength) {
    output.writeZero(fieldLength - output.writeCharSequence(text, StandardCharsets.US_ASCII));
  }

  /** Returns whether a message of {@code type} changes a flow, group or meter table. */
  public static boolean isTableChange(int type) {
    return type == FLOW_MOD || type == GROUP_MOD || type == METER_MOD;
  }

  public static boolean isPortNumber(int port) {
    return port >= 1 && port <= MAX_PORT_NUMBER;
  }

  public static int padLength(int length) {
    return (length + 7) & ~7;
  }
}
