package org.netquorum.view.read;

import java.util.BitSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.netquorum.view.peer.ViewClock;

/** An admitted read whose scope is resolved and whose session token the local replica satisfies. */
public record ViewRead<T>(
    ViewScope scope,
    LongSupplier inventoryVerifiedNanos,
    SessionToken token,
    boolean partial,
    CompletableFuture<T> result) {
  /** The limit of reads in progress at one controller. */
  public static final int MAX_PENDING_COUNT = 2048;

  /** Without {@code partial}, the age of the reply includes that of the inventory. */
  public ReplyLabel createLabel(
      ViewClock clock, long switchesVerifiedNanos, BitSet staleSwitches, String sessionToken) {
    long inventoryNanos = inventoryVerifiedNanos.getAsLong();
    return new ReplyLabel(
        clock,
        scope.inventory(),
        inventoryNanos,
        partial ? switchesVerifiedNanos : Math.min(switchesVerifiedNanos, inventoryNanos),
        staleSwitches,
        sessionToken);
  }
}
