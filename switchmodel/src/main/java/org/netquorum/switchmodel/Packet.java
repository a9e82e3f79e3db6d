package org.netquorum.switchmodel;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An Ethernet frame with at most two VLAN tags, which precede its MPLS labels, and the pipeline
 * fields of the switch that holds it. The labels may carry another frame. A new packet is untagged
 * IPv4 on LOCAL.
 */
public final class Packet {
  private static final int BOTTOM_OF_STACK = 0x100;
  private static final int DEFAULT_TTL = 64;
  private static final int IPV4_HEADER_LENGTH = 20;
  private static final int IP_PROTOCOL_UDP = 17;
  private static final int[] NO_LABELS = {};
  private static final byte[] NO_PAYLOAD = {};

  /** 0 without a tag, otherwise the tag with {@link OpenFlow#VLAN_PRESENT} in place of DEI. */
  int vlanTci;

  /** The second tag, in the same form. It is hidden, but kept, while the first is 0. */
  private int innerVlanTci;

  /** The frame behind the labels, unless it is in {@link #payload}. Copies share it. */
  private @Nullable Packet innerFrame;

  private int inPort = OpenFlow.PORT_LOCAL;
  private int hopCount;
  private long metadata;
  private int register13;
  private long ethSource;
  private long ethDestination;
  private int payloadType = OpenFlow.ETHER_TYPE_IPV4;
  private int ipv4Source;
  private int ipv4Destination;
  private int ipProtocol;
  private int udpDestination;

  /** The label stack entries, the top one last. Copies of a packet share both arrays. */
  private int[] labels = NO_LABELS;

  private byte[] payload = NO_PAYLOAD;

  /** Parses a frame without its checksum. */
  public static Packet parseFrame(ByteBuf frame) {
    ErrorCode.BAD_PACKET.require(frame.isReadable(14));
    Packet packet = new Packet();
    int offset = frame.readerIndex();
    packet.ethDestination = Field.ETH_DESTINATION.readValue(frame, offset);
    packet.ethSource = Field.ETH_SOURCE.readValue(frame, offset + 6);
    int type = frame.skipBytes(12).readUnsignedShort();
    if (type == OpenFlow.ETHER_TYPE_VLAN && frame.isReadable(4)) {
      packet.vlanTci = frame.readUnsignedShort() | OpenFlow.VLAN_PRESENT;
      type = frame.readUnsignedShort();
    }
    if (type == OpenFlow.ETHER_TYPE_VLAN && frame.isReadable(4)) {
      packet.innerVlanTci = frame.readUnsignedShort() | OpenFlow.VLAN_PRESENT;
      type = frame.readUnsignedShort();
    }
    while (type == OpenFlow.ETHER_TYPE_MPLS) {
      ErrorCode.BAD_PACKET.require(frame.isReadable(4));
      int[] labels = new int[packet.labels.length + 1];
      System.arraycopy(packet.labels, 0, labels, 1, packet.labels.length);
      labels[0] = frame.readInt();
      packet.labels = labels;
      type = (labels[0] & BOTTOM_OF_STACK) == 0 ? type : OpenFlow.ETHER_TYPE_IPV4;
    }
    packet.payloadType = type;
    packet.payload = ByteBufUtil.getBytes(frame);
    if (type == OpenFlow.ETHER_TYPE_IPV4 && frame.isReadable(IPV4_HEADER_LENGTH)) {
      packet.ipProtocol = frame.skipBytes(9).readUnsignedByte();
      packet.ipv4Source = frame.skipBytes(2).readInt();
      packet.ipv4Destination = frame.readInt();
      if (packet.ipProtocol == IP_PROTOCOL_UDP && frame.isReadable(4)) {
        packet.udpDestination = frame.skipBytes(2).readUnsignedShort();
      }
    }
    return packet;
  }

  /** Returns the frame without its checksum. Only a parsed packet has a payload. */
  public byte[] encodeFrame() {
    ByteBuf frame = Unpooled.buffer(18 + getPayloadLength());
    Field.ETH_DESTINATION.writeValue(frame, ethDestination);
    Field.ETH_SOURCE.writeValue(frame, ethSource);
    if (isTagged()) {
      frame.writeShort(OpenFlow.ETHER_TYPE_VLAN).writeShort(vlanTci & ~OpenFlow.VLAN_PRESENT);
    }
    if (hasSecondTag()) {
      frame.writeShort(OpenFlow.ETHER_TYPE_VLAN).writeShort(innerVlanTci & ~OpenFlow.VLAN_PRESENT);
    }
    frame.writeShort((int) getField(Field.ETHER_TYPE));
    for (int index = labels.length - 1; index >= 0; index--) {
      frame.writeInt(labels[index]);
    }
    return ByteBufUtil.getBytes(
        frame.writeBytes(innerFrame == null ? payload : innerFrame.encodeFrame()));
  }

  public Packet copy() {
    Packet copy = new Packet();
    copy.vlanTci = vlanTci;
    copy.innerVlanTci = innerVlanTci;
    copy.innerFrame = innerFrame;
    copy.inPort = inPort;
    copy.hopCount = hopCount;
    copy.metadata = metadata;
    copy.register13 = register13;
    copy.ethSource = ethSource;
    copy.ethDestination = ethDestination;
    copy.payloadType = payloadType;
    copy.ipv4Source = ipv4Source;
    copy.ipv4Destination = ipv4Destination;
    copy.ipProtocol = ipProtocol;
    copy.udpDestination = udpDestination;
    copy.labels = labels;
    copy.payload = payload;
    return copy;
  }

  /** Returns the packet as the switch that receives it on {@code port} sees it. */
  public Packet copyForPort(int port) {
    return copy()
        .setField(Field.IN_PORT, port)
        .setField(Field.METADATA, 0)
        .setField(Field.REGISTER_13, 0)
        .setHopCount(hopCount + 1);
  }

  /** Returns the number of cables that the packet has crossed. */
  public int getHopCount() {
    return hopCount;
  }

  public Packet setHopCount(int count) {
    hopCount = count;
    return this;
  }

  public int getInPort() {
    return inPort;
  }

  /** Returns the bytes that count against an MTU: all behind the Ethernet header and first tag. */
  public int getPayloadLength() {
    return (hasSecondTag() ? 4 : 0)
        + 4 * labels.length
        + (innerFrame == null
            ? payload.length
            : (innerFrame.isTagged() ? 18 : 14) + innerFrame.getPayloadLength());
  }

  /** Adds a first tag. As in Open vSwitch, a frame that has two tags loses the inner one. */
  public Packet pushTag(int vlanId) {
    innerVlanTci = vlanTci;
    vlanTci = OpenFlow.VLAN_PRESENT | vlanId;
    return this;
  }

  /** Returns the frame that an encapsulation has put behind the labels, or null. */
  public @Nullable Packet getInnerFrame() {
    return innerFrame == null ? null : innerFrame.copy();
  }

  /** Returns an untagged packet with label 0, which carries this frame. */
  public Packet encapsulateFrame() {
    Packet outer = copyPipelineFields(new Packet());
    outer.innerFrame = copy();
    return outer.pushLabel(0);
  }

  /** Returns the frame behind the only label, or null if the packet has no such form. */
  @Nullable Packet decapsulateFrame() {
    if (labels.length != 1 || (innerFrame == null && payload.length < 14)) {
      return null;
    }
    return copyPipelineFields(
        innerFrame == null ? parseFrame(Unpooled.wrappedBuffer(payload)) : innerFrame.copy());
  }

  private Packet copyPipelineFields(Packet target) {
    target.inPort = inPort;
    target.hopCount = hopCount;
    target.metadata = metadata;
    target.register13 = register13;
    return target;
  }

  void popTag() {
    vlanTci = isTagged() ? innerVlanTci : 0;
    innerVlanTci = 0;
  }

  private boolean hasSecondTag() {
    return isTagged() && innerVlanTci != 0;
  }

  /** Returns the VLAN id, or 0 without a tag. */
  public int getVlanId() {
    return vlanTci & 0xfff;
  }

  public int getLabelCount() {
    return labels.length;
  }

  /** Returns the label at {@code depth}, where the top one has depth 0, or 0 if there is none. */
  public int getLabel(int depth) {
    return depth < labels.length ? labels[labels.length - 1 - depth] >>> 12 : 0;
  }

  /** Returns the labels from the top to the bottom. */
  public List<Integer> listLabels() {
    return Arrays.stream(labels).mapToObj(entry -> entry >>> 12).toList().reversed();
  }

  /** Pushes a label, which takes its traffic class and TTL from the one below. */
  public Packet pushLabel(int label) {
    int entry = labels.length == 0 ? BOTTOM_OF_STACK | DEFAULT_TTL : getTop() & ~BOTTOM_OF_STACK;
    labels = Arrays.copyOf(labels, labels.length + 1);
    labels[labels.length - 1] = label << 12 | (entry & 0xfff);
    return this;
  }

  /** Returns 0 for a field that the packet does not have. */
  public long getField(Field field) {
    return switch (field) {
      case IN_PORT -> Integer.toUnsignedLong(inPort);
      case METADATA -> metadata;
      case REGISTER_13 -> Integer.toUnsignedLong(register13);
      case ETH_SOURCE -> ethSource;
      case ETH_DESTINATION -> ethDestination;
      case ETHER_TYPE -> labels.length == 0 ? payloadType : OpenFlow.ETHER_TYPE_MPLS;
      case VLAN -> vlanTci & field.fullMask;
      case MPLS_LABEL -> getTop() >>> 12;
      case MPLS_TRAFFIC_CLASS -> getTop() >>> 9 & 7;
      case MPLS_BOTTOM_OF_STACK -> getTop() >>> 8 & 1;
      case IPV4_SOURCE -> Integer.toUnsignedLong(ipv4Source);
      case IPV4_DESTINATION -> Integer.toUnsignedLong(ipv4Destination);
      case IP_PROTOCOL -> ipProtocol;
      case UDP_DESTINATION -> udpDestination;
      case PACKET_MARK -> 0;
    };
  }

  /** Sets a field. An MPLS field belongs to the top label, and has no effect without one. */
  public Packet setField(Field field, long value) {
    switch (field) {
      case IN_PORT -> inPort = (int) value;
      case METADATA -> metadata = value;
      case REGISTER_13 -> register13 = (int) value;
      case ETH_SOURCE -> ethSource = value;
      case ETH_DESTINATION -> ethDestination = value;
      case ETHER_TYPE -> payloadType = (int) value;
      case VLAN ->
          vlanTci = value == 0 ? 0 : (vlanTci & 0xe000) | OpenFlow.VLAN_PRESENT | (int) value;
      case MPLS_LABEL -> setTopBits(0xfffff000, (int) value << 12);
      case MPLS_TRAFFIC_CLASS -> setTopBits(0xe00, (int) value << 9);
      case MPLS_BOTTOM_OF_STACK -> setTopBits(BOTTOM_OF_STACK, (int) value << 8);
      case IPV4_SOURCE -> ipv4Source = (int) value;
      case IPV4_DESTINATION -> ipv4Destination = (int) value;
      case IP_PROTOCOL -> ipProtocol = (int) value;
      case UDP_DESTINATION -> udpDestination = (int) value;
      case PACKET_MARK -> {}
    }
    return this;
  }

  boolean isTagged() {
    return (vlanTci & OpenFlow.VLAN_PRESENT) != 0;
  }

  int getTtl() {
    return getTop() & 0xff;
  }

  void setTtl(int ttl) {
    setTopBits(0xff, ttl);
  }

  /** Returns false if the packet has no label, or {@code etherType} misnames what follows it. */
  boolean popLabel(int etherType) {
    if (labels.length == 0
        || (labels.length > 1) != (etherType == OpenFlow.ETHER_TYPE_MPLS)
        || (labels.length == 1 && innerFrame != null)) {
      return false;
    }
    labels = Arrays.copyOf(labels, labels.length - 1);
    payloadType = labels.length == 0 ? etherType : payloadType;
    return true;
  }

  private int getTop() {
    return labels.length == 0 ? 0 : labels[labels.length - 1];
  }

  private void setTopBits(int mask, int bits) {
    if (labels.length > 0) {
      labels = labels.clone();
      labels[labels.length - 1] = (getTop() & ~mask) | bits;
    }
  }
}
