package org.netquorum.southbound.openflow;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.netquorum.southbound.openflow.WireFormat.BARRIER_REPLY;
import static org.netquorum.southbound.openflow.WireFormat.ECHO_REPLY;
import static org.netquorum.southbound.openflow.WireFormat.ECHO_REQUEST;
import static org.netquorum.southbound.openflow.WireFormat.ERROR;
import static org.netquorum.southbound.openflow.WireFormat.EXPERIMENTER;
import static org.netquorum.southbound.openflow.WireFormat.FEATURES_REPLY;
import static org.netquorum.southbound.openflow.WireFormat.FLOW_REMOVED;
import static org.netquorum.southbound.openflow.WireFormat.HEADER_BYTES;
import static org.netquorum.southbound.openflow.WireFormat.HELLO;
import static org.netquorum.southbound.openflow.WireFormat.HELLO_VERSION_BITMAP;
import static org.netquorum.southbound.openflow.WireFormat.METER_BAND_DROP;
import static org.netquorum.southbound.openflow.WireFormat.METER_FLAG_BURST;
import static org.netquorum.southbound.openflow.WireFormat.METER_FLAG_KBPS;
import static org.netquorum.southbound.openflow.WireFormat.MULTIPART_AGGREGATE;
import static org.netquorum.southbound.openflow.WireFormat.MULTIPART_DESC;
import static org.netquorum.southbound.openflow.WireFormat.MULTIPART_FLOW;
import static org.netquorum.southbound.openflow.WireFormat.MULTIPART_METER_CONFIG;
import static org.netquorum.southbound.openflow.WireFormat.MULTIPART_PORT_DESC;
import static org.netquorum.southbound.openflow.WireFormat.MULTIPART_PORT_STATS;
import static org.netquorum.southbound.openflow.WireFormat.MULTIPART_REPLY;
import static org.netquorum.southbound.openflow.WireFormat.PORT_STATUS;
import static org.netquorum.southbound.openflow.WireFormat.ROLE_REPLY;
import static org.netquorum.southbound.openflow.WireFormat.VERSION;
import static org.netquorum.southbound.openflow.WireFormat.getPadding;
import static org.netquorum.southbound.openflow.WireFormat.readElement;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.CorruptedFrameException;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import org.netquorum.southbound.openflow.SwitchMessage.Meter;
import org.netquorum.southbound.openflow.SwitchMessage.Port;
import org.netquorum.southbound.openflow.SwitchMessage.RuleRemoved;
import org.netquorum.southbound.openflow.SwitchMessage.Signal;

/** Parses the messages of a switch. */
public final class MessageDecoder {
  private static final int ONF_EXPERIMENTER = 0x4f4e4600;
  private static final int ONF_ROLE_STATUS = 1911;
  private static final int PORT_DELETED = 1;

  /** OFPPC_PORT_DOWN, OFPPC_NO_RECV and OFPPC_NO_FWD. */
  private static final int PORT_CONFIG_UNUSABLE = 1 | 1 << 2 | 1 << 5;

  /** OFPPS_LINK_DOWN and OFPPS_BLOCKED. */
  private static final int PORT_STATE_UNUSABLE = 1 | 1 << 1;

  private static final int PORT_STATE_LIVE = 1 << 2;
  private static final long UNSUPPORTED_COUNTER = -1;
  private static final int GROUP_STATISTICS_BYTES = 40;
  private static final int BUCKET_STATISTICS_BYTES = 16;
  private static final int PORT_BYTES = 64;
  private static final int PORT_STATISTICS_BYTES = 112;
  private static final int FLOW_STATISTICS_BYTES = 48;
  private static final int DESCRIPTION_TEXT_BYTES = 256;

  private MessageDecoder() {}

  /**
   * Parses {@code frame}, a slice that holds exactly one message.
   *
   * @throws CorruptedFrameException if the message is malformed
   */
  public static SwitchMessage decode(ByteBuf frame) {
    int version = frame.getUnsignedByte(0);
    int type = frame.getUnsignedByte(1);
    if (version != VERSION && type != HELLO) {
      throw new CorruptedFrameException("OpenFlow version " + version + " must be " + VERSION);
    }
    ByteBuf body = frame.skipBytes(HEADER_BYTES);
    try {
      return switch (type) {
        case ECHO_REPLY -> Signal.ECHO_REPLY;
        case BARRIER_REPLY -> Signal.BARRIER_REPLY;
        case HELLO -> new SwitchMessage.Hello(isCompatible(version, body));
        case ERROR ->
            new SwitchMessage.ErrorReply(body.readUnsignedShort(), body.readUnsignedShort());
        case ECHO_REQUEST -> new SwitchMessage.EchoRequest(ByteBufUtil.getBytes(body));
        case FEATURES_REPLY ->
            new SwitchMessage.Features(
                frame.getLong(8), frame.getUnsignedByte(21), frame.getUnsignedByte(20));
        case WireFormat.GET_CONFIG_REPLY ->
            new SwitchMessage.Config(body.readUnsignedShort(), body.readUnsignedShort());
        case ROLE_REPLY ->
            new SwitchMessage.RoleReply(readRole(body), body.skipBytes(4).readLong());
        case PORT_STATUS -> {
          boolean deleted = body.readUnsignedByte() == PORT_DELETED;
          Port port = readPort(body.skipBytes(7));
          yield new SwitchMessage.PortStatus(
              deleted ? new Port(port.number(), false) : port, deleted);
        }
        case EXPERIMENTER ->
            body.readInt() == ONF_EXPERIMENTER && body.readInt() == ONF_ROLE_STATUS
                ? new SwitchMessage.RoleStatus(readRole(body))
                : Signal.OTHER;
        case WireFormat.PACKET_IN -> readPacketIn(body);
        case FLOW_REMOVED -> readRemovedRule(body);
        case MULTIPART_REPLY -> readMultipart(body);
        default -> Signal.OTHER;
      };
    } catch (IndexOutOfBoundsException exception) {
      throw new CorruptedFrameException(
          "message of type " + type + " and length " + frame.capacity() + " is truncated",
          exception);
    }
  }

  private static boolean isCompatible(int version, ByteBuf elements) {
    while (version >= VERSION && elements.isReadable(4)) {
      ByteBuf element = readElement(elements, 2, 4);
      if (element.getUnsignedShort(0) == HELLO_VERSION_BITMAP) {
        return (element.getInt(4) & (1 << VERSION)) != 0;
      }
      elements.skipBytes(Math.min(getPadding(element.capacity()), elements.readableBytes()));
    }
    return version >= VERSION;
  }

  private static Role readRole(ByteBuf body) {
    long role = body.readUnsignedInt();
    if (role > Role.SLAVE.ordinal()) {
      throw new CorruptedFrameException("role " + role + " is undefined");
    }
    return Role.values()[(int) role];
  }

  private static Port readPort(ByteBuf body) {
    ByteBuf port = body.readSlice(PORT_BYTES);
    int state = port.getInt(36);
    boolean up =
        (port.getInt(32) & PORT_CONFIG_UNUSABLE) == 0 && (state & PORT_STATE_UNUSABLE) == 0;
    int speedMbps = (int) (port.getUnsignedInt(56) / 1000);
    boolean hasFeatures = (port.getInt(40) | port.getInt(44) | port.getInt(48)) != 0;
    return new Port(
        port.getInt(0),
        up,
        (state & PORT_STATE_LIVE) != 0,
        speedMbps,
        port.getLong(8) >>> 16,
        hasFeatures);
  }

  private static SwitchMessage readRemovedRule(ByteBuf body) {
    long cookie = body.readLong();
    if (!FlowRule.isOwnCookie(cookie)) {
      return Signal.OTHER;
    }
    int priority = body.readUnsignedShort();
    int reason = Math.min(body.readUnsignedByte(), RuleRemoved.Reason.OTHER.ordinal());
    int table = body.readUnsignedByte();
    FlowKey key = new FlowKey(table, priority, MatchCodec.readMatch(body.skipBytes(28)));
    return new RuleRemoved(key, cookie, RuleRemoved.Reason.values()[reason]);
  }

  private static SwitchMessage readPacketIn(ByteBuf body) {
    int totalLength = body.skipBytes(4).readUnsignedShort();
    if (!FlowRule.isOwnCookie(body.skipBytes(2).readLong())) {
      return Signal.OTHER;
    }
    int inPort = MatchCodec.readMatch(body).inPort();
    return new SwitchMessage.PacketIn(inPort, totalLength, ByteBufUtil.getBytes(body.skipBytes(2)));
  }

  private static SwitchMessage readMultipart(ByteBuf body) {
    int multipartType = body.readUnsignedShort();
    boolean last = (body.readUnsignedShort() & 1) == 0;
    body.skipBytes(4);
    return switch (multipartType) {
      case MULTIPART_DESC -> {
        String manufacturer = body.readSlice(DESCRIPTION_TEXT_BYTES).toString(US_ASCII);
        String hardware = body.readSlice(DESCRIPTION_TEXT_BYTES).toString(US_ASCII);
        String software = body.readSlice(DESCRIPTION_TEXT_BYTES).toString(US_ASCII);
        yield new SwitchMessage.Description(
            Dialect.fromDescription(manufacturer, hardware), software.trim());
      }
      case MULTIPART_FLOW -> readRules(body, last);
      case MULTIPART_AGGREGATE -> new SwitchMessage.RuleCount(body.skipBytes(16).readUnsignedInt());
      case WireFormat.MULTIPART_GROUP_STATS -> readBucketCount(body);
      case WireFormat.MULTIPART_GROUP_DESC -> readGroups(body, last);
      case MULTIPART_METER_CONFIG -> readMeters(body, last);
      case WireFormat.MULTIPART_METER_STATS ->
          body.isReadable() ? readMeterStatistics(body) : SwitchMessage.MeterStatistics.ABSENT;
      case WireFormat.MULTIPART_METER_FEATURES ->
          new SwitchMessage.MeterFeatures(body.skipBytes(12).readUnsignedByte());
      case MULTIPART_PORT_STATS -> readPortStatistics(body, last);
      case MULTIPART_PORT_DESC -> {
        List<Port> ports = new ArrayList<>();
        while (body.isReadable()) {
          ports.add(readPort(body));
        }
        yield new SwitchMessage.Ports(ports, last);
      }
      default -> Signal.OTHER;
    };
  }

  private static SwitchMessage readPortStatistics(ByteBuf body, boolean last) {
    IntArrayList ports = new IntArrayList();
    LongArrayList transmittedBytes = new LongArrayList();
    LongArrayList receivedBytes = new LongArrayList();
    long durationNanos = 0;
    while (body.isReadable()) {
      ByteBuf counters = body.readSlice(PORT_STATISTICS_BYTES);
      if (counters.getLong(32) != UNSUPPORTED_COUNTER) {
        if (ports.isEmpty()) {
          durationNanos =
              counters.getUnsignedInt(104) * 1_000_000_000L + counters.getUnsignedInt(108);
        }
        ports.add(counters.getInt(0));
        transmittedBytes.add(counters.getLong(32));
        receivedBytes.add(counters.getLong(24));
      }
    }
    return new SwitchMessage.PortStatistics(
        ports.toIntArray(),
        transmittedBytes.toLongArray(),
        receivedBytes.toLongArray(),
        durationNanos,
        last);
  }

  private static SwitchMessage readBucketCount(ByteBuf body) {
    int bucketBytes =
        body.isReadable()
            ? readElement(body, 0, GROUP_STATISTICS_BYTES).capacity() - GROUP_STATISTICS_BYTES
            : 0;
    return new SwitchMessage.GroupBucketCount(bucketBytes / BUCKET_STATISTICS_BYTES);
  }

  private static SwitchMessage readGroups(ByteBuf body, boolean last) {
    List<SwitchMessage.Group> groups = new ArrayList<>();
    while (body.isReadable()) {
      ByteBuf group = readElement(body, 0, 8);
      int groupId = group.skipBytes(4).readInt();
      List<Action> actions = new ArrayList<>();
      while (group.isReadable()) {
        actions.addAll(InstructionCodec.readActions(readElement(group, 0, 16).skipBytes(16)));
      }
      groups.add(new SwitchMessage.Group(groupId, actions));
    }
    return new SwitchMessage.Groups(groups, last);
  }

  private static SwitchMessage readMeterStatistics(ByteBuf body) {
    int ruleCount = body.skipBytes(12).readInt();
    long inputBytes = body.skipBytes(8).readLong();
    long durationNanos = body.readUnsignedInt() * 1_000_000_000L + body.readUnsignedInt();
    return new SwitchMessage.MeterStatistics(
        ruleCount == UNSUPPORTED_COUNTER ? 0 : Integer.toUnsignedLong(ruleCount),
        inputBytes,
        body.isReadable(16) ? body.skipBytes(8).readLong() : -1,
        durationNanos);
  }

  private static SwitchMessage readMeters(ByteBuf body, boolean last) {
    List<Meter> meters = new ArrayList<>();
    while (body.isReadable()) {
      ByteBuf meter = readElement(body, 0, 8);
      int flags = meter.getUnsignedShort(2);
      boolean recognized =
          meter.capacity() == 24
              && (flags & ~METER_FLAG_BURST) == METER_FLAG_KBPS
              && meter.getUnsignedShort(8) == METER_BAND_DROP;
      long burstKilobits =
          recognized && (flags & METER_FLAG_BURST) != 0 ? meter.getUnsignedInt(16) : 0;
      meters.add(
          new Meter(meter.getInt(4), recognized ? meter.getUnsignedInt(12) : 0, burstKilobits));
    }
    return new SwitchMessage.Meters(meters, last);
  }

  private static SwitchMessage readRules(ByteBuf body, boolean last) {
    List<FlowRule> rules = new ArrayList<>();
    while (body.isReadable()) {
      ByteBuf flow = readElement(body, 0, FLOW_STATISTICS_BYTES + 8);
      FlowMatch match = MatchCodec.readMatch(flow.skipBytes(FLOW_STATISTICS_BYTES));
      rules.add(
          new FlowRule(
              /* table= */ flow.getUnsignedByte(2),
              /* priority= */ flow.getUnsignedShort(12),
              match,
              /* cookie= */ flow.getLong(24),
              InstructionCodec.readInstructions(flow),
              /* idleTimeoutSeconds= */ flow.getUnsignedShort(14),
              /* hardTimeoutSeconds= */ flow.getUnsignedShort(16),
              /* flags= */ flow.getUnsignedShort(18)));
    }
    return new SwitchMessage.Rules(rules, last);
  }
}
