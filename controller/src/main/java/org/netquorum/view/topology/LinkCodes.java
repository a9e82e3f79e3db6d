package org.netquorum.view.topology;

import java.util.ArrayList;
import java.util.List;
import org.netquorum.api.LinkStatus;
import org.netquorum.view.feed.PortFlags;

/** Numbers the distinct statuses that a reply can report for a link, with one byte each. */
final class LinkCodes {
  static final byte REMOVED_CODE = 0;

  /** By code; these have no ends. */
  private static final List<LinkStatus> STATUSES =
      new ArrayList<>(List.of(LinkStatus.newBuilder().setState(LinkStatus.State.REMOVED).build()));

  private static final byte[] CODES_BY_FLAGS = new byte[1 << PortFlags.BIT_COUNT];

  static {
    for (int flags = 0; flags < CODES_BY_FLAGS.length; flags++) {
      LinkStatus status = createStatus(flags);
      if (!STATUSES.contains(status)) {
        STATUSES.add(status);
      }
      CODES_BY_FLAGS[flags] = (byte) STATUSES.indexOf(status);
    }
  }

  private LinkCodes() {}

  /** {@code flags} are the {@link PortFlags} of both ends. */
  static byte getCode(int flags) {
    return CODES_BY_FLAGS[flags & (CODES_BY_FLAGS.length - 1)];
  }

  static LinkStatus getStatus(byte code) {
    return STATUSES.get(Byte.toUnsignedInt(code));
  }

  private static LinkStatus createStatus(int flags) {
    LinkStatus.Builder status =
        LinkStatus.newBuilder()
            .setState(PortFlags.getViewState(flags))
            .setDamped((flags & PortFlags.DAMPED) != 0);
    if (status.getState() != LinkStatus.State.STALE) {
      status.setVerification(PortFlags.getVerification(flags));
    }
    if (status.getState() == LinkStatus.State.UP) {
      status.setVerifiedMtu(PortFlags.getViewMtuBytes(flags));
    }
    return status.build();
  }
}
