package org.netquorum.reservation.state;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * The constants of a block, which is one log entry of the reservation class.
 *
 * <pre>
 * block     = MARKER VERSION firstSequence leaderTimeMillis decision*
 * decision  = cause (causeLink + 1) controllerId hasToken [tokenId] operation* END_OF_DECISION
 * operation = tag field*
 * paths     = pathCount (role hopCount (link label)* hasSegments [segments])*
 * segments  = splitHop secondLabel serviceLabel allocationCount (switch label action)*
 * </pre>
 *
 * <p>Decisions have consecutive sequence numbers. A hash takes 8 little-endian bytes, and every
 * other number is a base-128 varint. A reader rejects a tag or a role that it does not know, so new
 * ones extend the format without a change to stored blocks.
 *
 * <p>Releases before 0.4.0 wrote version 1. It has no cause or actor, exactly one path without its
 * count or segments, no role in other operations, and no options, egress VLAN or down reason.
 */
final class BlockFormat {
  /** No protobuf message starts with this byte, so no command of release 0.1.0 does. */
  static final int MARKER = 0;

  static final int VERSION = 2;
  static final int SINGLE_LEG_VERSION = 1;
  static final int END_OF_DECISION = 0;

  static final VarHandle HASH =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private BlockFormat() {}
}
