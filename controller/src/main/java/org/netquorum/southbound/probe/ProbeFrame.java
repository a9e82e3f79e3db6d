package org.netquorum.southbound.probe;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * An Ethernet frame of a probe or of discovery.
 *
 * @param nonce identifies the round that sent the frame
 * @param mtuBytes the length to which the payload is padded; 0 for the shortest frame. A padded
 *     frame has a priority tag, since equipment allows 4 bytes for a tag whether or not it is there
 */
public record ProbeFrame(
    long destinationAddress,
    long sourceAddress,
    long nonce,
    long senderDpid,
    int senderPort,
    int mtuBytes) {
  /** IEEE 802's first local experimental type. */
  public static final int ETHERTYPE = 0x88b5;

  /** The part of a frame that a switch must send to its controller. */
  public static final int MIN_FRAME_BYTES = 60;

  static final long MULTICAST_BIT = 0x01L << 40;

  /** Distinguishes the multicast destination of a returned probe from that of a request. */
  static final long RETURN_BIT = 0x04L << 40;

  private static final long REQUEST_ADDRESS = 0x03_4e_51_00_00_01L;
  private static final int HEADER_BYTES = 14;
  private static final int TYPE_OFFSET = 12;
  private static final int TAG_TYPE = 0x8100;
  private static final int TAG_BYTES = 4;

  /** The far switch returns this frame, since its destination is that of a request. */
  static ProbeFrame createRequest(long nonce, long dpid, int port, int mtuBytes) {
    return create(REQUEST_ADDRESS, nonce, dpid, port, mtuBytes);
  }

  public static ProbeFrame create(
      long destinationAddress, long nonce, long dpid, int port, int mtuBytes) {
    long sourceAddress = new PortStamp(dpid, port).getSourceAddress();
    return new ProbeFrame(destinationAddress, sourceAddress, nonce, dpid, port, mtuBytes);
  }

  /** Returns null if {@code data} is too short or of another type. */
  public static @Nullable ProbeFrame parse(byte[] data) {
    ByteBuffer input = ByteBuffer.wrap(data);
    if (data.length < MIN_FRAME_BYTES) {
      return null;
    }
    input.position(TYPE_OFFSET + (input.getChar(TYPE_OFFSET) == TAG_TYPE ? TAG_BYTES : 0));
    if (input.getChar() != ETHERTYPE) {
      return null;
    }
    return new ProbeFrame(
        input.getLong(0) >>> 16,
        input.getLong(6) >>> 16,
        input.getLong(),
        input.getLong(),
        input.getInt(),
        input.getChar());
  }

  public byte[] encode() {
    ByteBuffer output =
        ByteBuffer.allocate(Math.max(MIN_FRAME_BYTES, HEADER_BYTES + TAG_BYTES + mtuBytes))
            .putChar((char) (destinationAddress >>> 32))
            .putInt((int) destinationAddress)
            .putChar((char) (sourceAddress >>> 32))
            .putInt((int) sourceAddress);
    if (mtuBytes > 0) {
      output.putInt(TAG_TYPE << 16);
    }
    return output
        .putChar((char) ETHERTYPE)
        .putLong(nonce)
        .putLong(senderDpid)
        .putInt(senderPort)
        .putChar((char) mtuBytes)
        .array();
  }

  boolean isRequest() {
    return (destinationAddress & (MULTICAST_BIT | RETURN_BIT)) == MULTICAST_BIT;
  }

  /** Returns the port that returned this frame, which must not be a request. */
  PortStamp getStamp() {
    return PortStamp.decode(destinationAddress, sourceAddress);
  }
}
