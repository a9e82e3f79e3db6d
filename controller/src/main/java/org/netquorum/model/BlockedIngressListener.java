package org.netquorum.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Receives the moves that an ingress of this controller cannot complete, on the state thread. */
public interface BlockedIngressListener {
  /**
   * The ingress cannot forward to the current path of {@code record}, since a hop is unconfirmed or
   * its meter is refused. {@code installedPathRevision} is that of the path to which it forwards
   * instead, or 0; it is the current one after a renewal. {@code areHopsConfirmed} tells whether
   * the hops of that path are known to have confirmed it, and none has lost its rule since. {@code
   * lostHops} has the indexes of those that have lost it.
   */
  record BlockedIngress(
      ReservationRecord record,
      long installedPathRevision,
      boolean areHopsConfirmed,
      List<Integer> lostHops) {}

  /** {@code blocked} is null once the ingress is no longer known to be blocked. */
  void onBlockedIngressChanged(int slot, @Nullable BlockedIngress blocked);
}
