package org.netquorum.model;

import java.util.List;
import org.netquorum.model.DemandOptions.Payload;

/**
 * The bytes that a path adds to a packet, and what follows from them for the MTU and the capacity
 * of a link (journal/packet-sizes.md). An MTU excludes the Ethernet header and the first VLAN tag.
 */
public final class PathOverhead {
  /** OpenFlow reports no MTU of an access port, so these two sizes are assumed. */
  private static final int STANDARD_PACKET_BYTES = 1500;

  private static final int JUMBO_PACKET_BYTES = 9000;

  /** A link that carries this size with one label may have been sized for any larger packet. */
  private static final int MIN_JUMBO_PACKET_BYTES = 1600;

  private static final int MAX_JUMBO_PACKET_BYTES = 9216;
  private static final int LABEL_BYTES = 4;
  private static final int TAG_BYTES = 4;
  private static final int ETHERNET_HEADER_BYTES = 14;

  /** The checksum, the preamble and the gap between frames. */
  private static final int FRAMING_BYTES = 24;

  /** The shortest frame, as a meter counts it. */
  public static final int MIN_FRAME_BYTES = 60;

  /** The share of a link that the deployment guide gives to the queue of reserved traffic. */
  private static final int RESERVED_PERCENT = 99;

  /** The MTU of a link that has passed only the shortest probe. */
  public static final int MIN_MTU_BYTES = MIN_FRAME_BYTES - ETHERNET_HEADER_BYTES;

  /** The MTU with which every path carries standard packets. */
  public static final int STANDARD_MTU_BYTES = getRequiredMtuBytes(Payload.ETHERNET, true);

  public static final int MIN_JUMBO_MTU_BYTES =
      MIN_JUMBO_PACKET_BYTES + getAddedBytes(Payload.IPV4, false);

  public static final int ONE_LABEL_JUMBO_MTU_BYTES =
      JUMBO_PACKET_BYTES + getAddedBytes(Payload.IPV4, false);

  /** The MTU with which every path carries every packet. */
  public static final int MAX_MTU_BYTES =
      MAX_JUMBO_PACKET_BYTES + getAddedBytes(Payload.ETHERNET, true);

  /**
   * The MTUs at which a result of this class changes, descending, and 0 for an unmeasured link. The
   * order is part of the feeds' format.
   */
  public static final List<Integer> MTUS_BYTES =
      List.of(
          MAX_MTU_BYTES,
          JUMBO_PACKET_BYTES + getAddedBytes(Payload.ETHERNET, true),
          JUMBO_PACKET_BYTES + getAddedBytes(Payload.ETHERNET, false),
          JUMBO_PACKET_BYTES + getAddedBytes(Payload.IPV4, true),
          ONE_LABEL_JUMBO_MTU_BYTES,
          MIN_JUMBO_MTU_BYTES,
          STANDARD_MTU_BYTES,
          getRequiredMtuBytes(Payload.IPV4, true) + TAG_BYTES,
          getRequiredMtuBytes(Payload.IPV4, true),
          getRequiredMtuBytes(Payload.IPV4, false),
          MIN_MTU_BYTES,
          0);

  private PathOverhead() {}

  /** Returns the most bytes that a path adds to a packet on a link. */
  public static int getAddedBytes(Payload payload, boolean hasSegments) {
    return (hasSegments ? 3 : 1) * LABEL_BYTES
        + (payload == Payload.ETHERNET ? ETHERNET_HEADER_BYTES : 0);
  }

  /** Returns the MTU with which a path carries standard packets. */
  public static int getRequiredMtuBytes(Payload payload, boolean hasSegments) {
    return STANDARD_PACKET_BYTES + getAddedBytes(payload, hasSegments);
  }

  /**
   * Returns whether a path whose smallest link has {@code mtuBytes} carries standard packets with
   * segments, and jumbo packets too unless it would lose them with one label as well.
   */
  public static boolean allowsSegments(Payload payload, int mtuBytes) {
    return mtuBytes >= getRequiredMtuBytes(payload, true)
        && (mtuBytes >= JUMBO_PACKET_BYTES + getAddedBytes(payload, true)
            || mtuBytes < JUMBO_PACKET_BYTES + getAddedBytes(payload, false));
  }

  /**
   * Returns whether segments carry all that one label has carried. On a link for jumbo packets of
   * an unknown size they may not. IPv4 may have a second tag.
   */
  public static boolean allowsConversion(Payload payload, int mtuBytes) {
    return mtuBytes >= MAX_MTU_BYTES
        || (mtuBytes < MIN_JUMBO_MTU_BYTES
            && mtuBytes
                >= getRequiredMtuBytes(payload, true) + (payload == Payload.IPV4 ? TAG_BYTES : 0));
  }

  /** Returns whether some path with segments may need one label because of this link. */
  public static boolean restrictsSegments(int mtuBytes) {
    return !allowsSegments(Payload.IPV4, mtuBytes) || !allowsSegments(Payload.ETHERNET, mtuBytes);
  }

  /** Returns the most bytes that a path adds to a frame. An Ethernet service may add a tag. */
  public static int getAddedFrameBytes(Payload payload) {
    return getAddedBytes(payload, true) + (payload == Payload.ETHERNET ? TAG_BYTES : 0);
  }

  /**
   * Returns the bandwidth that a link of {@code speedMbps} carries in frames of {@code frameBytes}.
   */
  public static long computeCapacityMbps(long speedMbps, Payload payload, int frameBytes) {
    int wireBytes = frameBytes + FRAMING_BYTES + getAddedFrameBytes(payload);
    return speedMbps * RESERVED_PERCENT * frameBytes / (100L * wireBytes);
  }
}
