package org.netquorum.reservation.event;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * The layout of a page of events, in memory and in snapshots.
 *
 * <pre>
 * page        = number:8 timeMillis:8 revision:8 event*
 * event       = (length * 256 + kind):4 number name cause time controllerId (link + 1)
 *               hasToken [tokenId:8] (reservation | counts | details)
 * reservation = tenant revision source oldBandwidth bandwidth downReason
 *               oldPath newPath oldStandbyPath newStandbyPath details
 * path        = NO_PATH | SAME_PATH | (hopCount + FIRST_HOP_CODE) link:3*
 * counts      = movedCount:4 downCount:4 lastTimeMillis:8
 * </pre>
 *
 * <p>A field with a size is little-endian, and any other number is a base-128 varint. The number,
 * time and revision of an event are differences from those of its page. The name and the tenant are
 * a length and UTF-8. The details are an {@code EventDetails} that fills the rest of the event.
 *
 * <p>In {@link TenantRings}, an event has no tenant, and the length of its name is doubled. Adding
 * 1 to that means that the name omits its prefix, which is the ring's tenant and a colon.
 */
final class EventFormat {
  static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  static final int PAGE_NUMBER = 0;
  static final int PAGE_TIME = 8;
  static final int PAGE_REVISION = 16;
  static final int PAGE_HEADER_BYTES = 24;

  // Offsets in the counts.
  static final int MOVED_COUNT = 0;
  static final int DOWN_COUNT = 4;
  static final int LAST_TIME = 8;
  static final int COUNTS_BYTES = 16;

  /** Follows the tenant in the stored id of a reservation. */
  static final byte TENANT_SEPARATOR = ':';

  static final int NO_PATH = 0;

  /** A new path that equals the old one. */
  static final int SAME_PATH = 1;

  static final int FIRST_HOP_CODE = 2;

  /** An inventory has at most 8 million directed links. A fixed size needs no branch. */
  static final int LINK_BYTES = 3;

  private EventFormat() {}

  static int readInt(byte[] data, int offset) {
    return (int) INT.get(data, offset);
  }

  static long readLong(byte[] data, int offset) {
    return (long) LONG.get(data, offset);
  }

  /** Reads the preceding byte too, since the link may end {@code data}. */
  static int readLink(byte[] data, int offset) {
    return readInt(data, offset - 1) >>> Byte.SIZE;
  }

  static int readEventLength(byte[] data, int offset) {
    return readInt(data, offset) >>> Byte.SIZE;
  }

  /** Returns the offset after the varint. */
  static int writeVarint(byte[] data, int start, long value) {
    int offset = start;
    long remainder = value;
    for (; (remainder & ~0x7fL) != 0; remainder >>>= 7) {
      data[offset++] = (byte) (remainder | 0x80);
    }
    data[offset] = (byte) remainder;
    return offset + 1;
  }
}
