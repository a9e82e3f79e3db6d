package org.netquorum.southbound.openflow;

import static org.netquorum.southbound.openflow.WireFormat.MATCH_TYPE_OXM;
import static org.netquorum.southbound.openflow.WireFormat.OXM_ETH_TYPE;
import static org.netquorum.southbound.openflow.WireFormat.OXM_IN_PORT;
import static org.netquorum.southbound.openflow.WireFormat.OXM_IPV4_DST;
import static org.netquorum.southbound.openflow.WireFormat.OXM_IPV4_DST_MASKED;
import static org.netquorum.southbound.openflow.WireFormat.OXM_IPV4_SRC;
import static org.netquorum.southbound.openflow.WireFormat.OXM_IPV4_SRC_MASKED;
import static org.netquorum.southbound.openflow.WireFormat.OXM_MPLS_LABEL;
import static org.netquorum.southbound.openflow.WireFormat.OXM_PACKET_TYPE;
import static org.netquorum.southbound.openflow.WireFormat.OXM_VLAN_VID;
import static org.netquorum.southbound.openflow.WireFormat.VLAN_PRESENT;
import static org.netquorum.southbound.openflow.WireFormat.getPadding;
import static org.netquorum.southbound.openflow.WireFormat.readElement;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;

/** Writes and reads an {@code ofp_match} with its padding. Any match survives both unchanged. */
final class MatchCodec {
  private MatchCodec() {}

  static void writeMatch(FlowMatch match, ByteBuf output) {
    int start = output.writerIndex();
    output.writeShort(MATCH_TYPE_OXM).writeShort(0);
    for (MatchField field : match.otherFields()) {
      if (field.header() == OXM_PACKET_TYPE) { // A prerequisite of the flat fields.
        writeField(field, output);
      }
    }
    if (match.inPort() != 0) {
      output.writeInt(OXM_IN_PORT).writeInt(match.inPort());
    }
    if (match.ethType() != 0) {
      output.writeInt(OXM_ETH_TYPE).writeShort(match.ethType());
    }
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
    if (match.label() != 0) {
      output.writeInt(OXM_MPLS_LABEL).writeInt(match.label());
    }
    for (MatchField field : match.otherFields()) {
      if (field.header() != OXM_PACKET_TYPE) {
        writeField(field, output);
      }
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

  static void writeField(MatchField field, ByteBuf output) {
    output.writeInt(field.header()).writeBytes(field.payload().asReadOnlyByteBuffer());
  }

  static FlowMatch readMatch(ByteBuf input) {
    ByteBuf fields = readElement(input, 2, 4).skipBytes(4);
    input.skipBytes(getPadding(fields.capacity()));
    int inPort = 0;
    int ethType = 0;
    int vlan = 0;
    int label = 0;
    int source = 0;
    int sourceMask = 0;
    int destination = 0;
    int destinationMask = 0;
    List<MatchField> otherFields = new ArrayList<>(0);
    while (fields.isReadable()) {
      int header = fields.readInt();
      ByteBuf payload = fields.readSlice(header & 0xff);
      if (header == OXM_IN_PORT && payload.getInt(0) != 0) {
        inPort = payload.getInt(0);
      } else if (header == OXM_ETH_TYPE && payload.getShort(0) != 0) {
        ethType = payload.getUnsignedShort(0);
      } else if (header == OXM_MPLS_LABEL && payload.getInt(0) != 0) {
        label = payload.getInt(0);
      } else if (header == OXM_VLAN_VID && payload.getUnsignedShort(0) > VLAN_PRESENT) {
        vlan = payload.getUnsignedShort(0) - VLAN_PRESENT;
      } else if (header == OXM_IPV4_SRC || (header == OXM_IPV4_SRC_MASKED && isPrefix(payload))) {
        sourceMask = header == OXM_IPV4_SRC ? -1 : payload.getInt(4);
        source = payload.getInt(0) & sourceMask;
      } else if (header == OXM_IPV4_DST || (header == OXM_IPV4_DST_MASKED && isPrefix(payload))) {
        destinationMask = header == OXM_IPV4_DST ? -1 : payload.getInt(4);
        destination = payload.getInt(0) & destinationMask;
      } else {
        otherFields.add(new MatchField(header, ByteString.copyFrom(payload.nioBuffer())));
      }
    }
    return new FlowMatch(
        inPort,
        ethType,
        label,
        vlan,
        source,
        Integer.bitCount(sourceMask),
        destination,
        Integer.bitCount(destinationMask),
        otherFields);
  }

  private static boolean isPrefix(ByteBuf maskedAddress) {
    int mask = maskedAddress.getInt(4);
    return Integer.bitCount(mask) + Integer.numberOfTrailingZeros(mask) == 32;
  }
}
