package org.netquorum.view.read;

import static com.google.protobuf.CodedOutputStream.computeDoubleSize;
import static com.google.protobuf.CodedOutputStream.computeTagSize;
import static com.google.protobuf.CodedOutputStream.computeUInt32Size;
import static com.google.protobuf.CodedOutputStream.computeUInt32SizeNoTag;
import static com.google.protobuf.CodedOutputStream.computeUInt64Size;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import org.netquorum.api.LinkLoad;
import org.netquorum.api.LinkStatus;
import org.netquorum.api.TopologyView;
import org.netquorum.inventory.EncodedIds;
import org.netquorum.inventory.Inventory;

/** Writes links without building messages. Both kinds of reply number their shared fields alike. */
record ProtobufLinkWriter(Inventory inventory, CodedOutputStream output) implements LinkWriter {
  @Override
  public void writeStatus(int link, LinkStatus status) throws IOException {
    startLink(link, status.getSerializedSize());
    status.writeTo(output);
  }

  @Override
  public void writeLoad(int link, double loadMbps, double utilization, long transmittedBytes)
      throws IOException {
    startLink(
        link,
        computeDoubleSize(LinkLoad.LOAD_MBPS_FIELD_NUMBER, loadMbps)
            + computeDoubleSize(LinkLoad.UTILIZATION_FIELD_NUMBER, utilization)
            + computeUInt64Size(LinkLoad.TRANSMITTED_BYTES_FIELD_NUMBER, transmittedBytes));
    output.writeDouble(LinkLoad.LOAD_MBPS_FIELD_NUMBER, loadMbps);
    output.writeDouble(LinkLoad.UTILIZATION_FIELD_NUMBER, utilization);
    output.writeUInt64(LinkLoad.TRANSMITTED_BYTES_FIELD_NUMBER, transmittedBytes);
  }

  /** Writes the element's header and the link's ends; {@code remainingBytes} more must follow. */
  private void startLink(int link, int remainingBytes) throws IOException {
    int source = inventory.getSource(link);
    int target = inventory.getTarget(link);
    int sourcePort = inventory.getSourcePort(link);
    int targetPort = inventory.getTargetPort(link);
    output.writeTag(TopologyView.LINKS_FIELD_NUMBER, WireFormat.WIRETYPE_LENGTH_DELIMITED);
    output.writeUInt32NoTag(
        computeIdSize(LinkStatus.SOURCE_FIELD_NUMBER, source)
            + computeIdSize(LinkStatus.TARGET_FIELD_NUMBER, target)
            + computeUInt32Size(LinkStatus.SOURCE_PORT_FIELD_NUMBER, sourcePort)
            + computeUInt32Size(LinkStatus.TARGET_PORT_FIELD_NUMBER, targetPort)
            + remainingBytes);
    writeId(LinkStatus.SOURCE_FIELD_NUMBER, source);
    writeId(LinkStatus.TARGET_FIELD_NUMBER, target);
    output.writeUInt32(LinkStatus.SOURCE_PORT_FIELD_NUMBER, sourcePort);
    output.writeUInt32(LinkStatus.TARGET_PORT_FIELD_NUMBER, targetPort);
  }

  private int computeIdSize(int fieldNumber, int switchIndex) {
    int length = inventory.getEncodedIds().getLength(switchIndex);
    return computeTagSize(fieldNumber) + computeUInt32SizeNoTag(length) + length;
  }

  private void writeId(int fieldNumber, int switchIndex) throws IOException {
    EncodedIds ids = inventory.getEncodedIds();
    output.writeByteArray(
        fieldNumber, ids.getBytes(), ids.getOffset(switchIndex), ids.getLength(switchIndex));
  }
}
