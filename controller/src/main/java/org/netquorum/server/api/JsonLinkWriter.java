package org.netquorum.server.api;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.io.SerializedString;
import java.io.IOException;
import org.netquorum.api.LinkStatus;
import org.netquorum.inventory.EncodedIds;
import org.netquorum.inventory.Inventory;
import org.netquorum.view.read.LinkWriter;

/** Prints the links of a view as {@link JsonMessageWriter} would, without building messages. */
record JsonLinkWriter(Inventory inventory, JsonGenerator generator) implements LinkWriter {
  private static final SerializedString SOURCE = new SerializedString("source");
  private static final SerializedString TARGET = new SerializedString("target");
  private static final SerializedString SOURCE_PORT = new SerializedString("source_port");
  private static final SerializedString TARGET_PORT = new SerializedString("target_port");
  private static final SerializedString STATE = new SerializedString("state");
  private static final SerializedString DAMPED = new SerializedString("damped");
  private static final SerializedString VERIFICATION = new SerializedString("verification");
  private static final SerializedString VERIFIED_MTU = new SerializedString("verified_mtu");

  @Override
  public void writeStatus(int link, LinkStatus status) throws IOException {
    startLink(link);
    generator.writeFieldName(STATE);
    generator.writeString(status.getState().name());
    generator.writeFieldName(DAMPED);
    generator.writeBoolean(status.getDamped());
    generator.writeFieldName(VERIFICATION);
    generator.writeString(status.getVerification().name());
    generator.writeFieldName(VERIFIED_MTU);
    generator.writeNumber(status.getVerifiedMtu());
    generator.writeEndObject();
  }

  @Override
  public void writeLoad(int link, double loadMbps, double utilization, long transmittedBytes)
      throws IOException {
    startLink(link);
    generator.writeNumberField("load_mbps", loadMbps);
    generator.writeNumberField("utilization", utilization);
    generator.writeFieldName("transmitted_bytes");
    generator.writeNumber(Long.toUnsignedString(transmittedBytes));
    generator.writeEndObject();
  }

  private void startLink(int link) throws IOException {
    generator.writeStartObject();
    writeId(SOURCE, inventory.getSource(link));
    writeId(TARGET, inventory.getTarget(link));
    generator.writeFieldName(SOURCE_PORT);
    generator.writeNumber(Integer.toUnsignedLong(inventory.getSourcePort(link)));
    generator.writeFieldName(TARGET_PORT);
    generator.writeNumber(Integer.toUnsignedLong(inventory.getTargetPort(link)));
  }

  private void writeId(SerializedString field, int switchIndex) throws IOException {
    EncodedIds ids = inventory.getEncodedIds();
    generator.writeFieldName(field);
    generator.writeUTF8String(
        ids.getBytes(), ids.getOffset(switchIndex), ids.getLength(switchIndex));
  }
}
