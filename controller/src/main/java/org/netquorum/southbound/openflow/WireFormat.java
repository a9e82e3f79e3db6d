package org.netquorum.southbound.openflow;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.CorruptedFrameException;

/** Constants of the OpenFlow 1.3 wire format. */
final class WireFormat {
  static final int VERSION = 4;
  static final int HEADER_BYTES = 8;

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
  static final int PACKET_IN = 10;
  static final int FLOW_REMOVED = 11;
  static final int PORT_STATUS = 12;
  static final int PACKET_OUT = 13;
  static final int FLOW_MOD = 14;
  static final int GROUP_MOD = 15;
  static final int MULTIPART_REQUEST = 18;
  static final int MULTIPART_REPLY = 19;
  static final int BARRIER_REQUEST = 20;
  static final int BARRIER_REPLY = 21;
  static final int ROLE_REQUEST = 24;
  static final int ROLE_REPLY = 25;
  static final int SET_ASYNC = 28;
  static final int METER_MOD = 29;

  static final int HELLO_VERSION_BITMAP = 1;

  static final int MULTIPART_DESC = 0;
  static final int MULTIPART_FLOW = 1;
  static final int MULTIPART_AGGREGATE = 2;
  static final int MULTIPART_PORT_STATS = 4;
  static final int MULTIPART_GROUP_STATS = 6;
  static final int MULTIPART_GROUP_DESC = 7;
  static final int MULTIPART_METER_STATS = 9;
  static final int MULTIPART_METER_CONFIG = 10;
  static final int MULTIPART_METER_FEATURES = 11;
  static final int MULTIPART_PORT_DESC = 13;

  static final int MATCH_TYPE_OXM = 1;

  // OXM headers: class 0x8000, field, mask bit and payload length.
  static final int OXM_IN_PORT = 0x80000004;
  static final int OXM_METADATA = 0x80000408;
  static final int NXM_REGISTER_13 = 0x00011a04;
  static final int OXM_ETH_DST = 0x80000606;
  static final int OXM_ETH_SRC = 0x80000806;
  static final int OXM_ETH_TYPE = 0x80000a02;
  static final int OXM_VLAN_VID = 0x80000c02;
  static final int OXM_IP_PROTO = 0x80001401;
  static final int OXM_IPV4_SRC = 0x80001604;
  static final int OXM_IPV4_SRC_MASKED = 0x80001708;
  static final int OXM_IPV4_DST = 0x80001804;
  static final int OXM_IPV4_DST_MASKED = 0x80001908;
  static final int OXM_UDP_DST = 0x80002002;
  static final int OXM_MPLS_LABEL = 0x80004404;
  static final int OXM_MPLS_BOS = 0x80004801;
  static final int OXM_PACKET_TYPE = 0x80005804;

  static final int ETH_TYPE_IPV4 = 0x0800;
  static final int ETH_TYPE_MPLS = 0x8847;
  static final int VLAN_PRESENT = 0x1000;

  /** OFPP_ANY, OFPG_ANY, OFPM_ALL and OFP_NO_BUFFER. */
  static final int ANY = 0xffffffff;

  static final int METER_FLAG_KBPS = 1;
  static final int METER_FLAG_BURST = 4;
  static final int METER_BAND_DROP = 1;

  /** The upper 16 cookie bits of our rules: "NQ" in ASCII. */
  static final long COOKIE_MARKER = 0x4e51L << 48;

  static final long COOKIE_MARKER_MASK = 0xffffL << 48;

  /** See {@link ControllerMessage.WriteMarker}. */
  static final int MARKER_GROUP_ID = 0x4e51_4944;

  private WireFormat() {}

  /** Returns the number of bytes that align {@code length} to 8. */
  static int getPadding(int length) {
    return -length & 7;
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
