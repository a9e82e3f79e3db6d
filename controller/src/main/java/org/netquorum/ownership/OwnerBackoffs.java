package org.netquorum.ownership;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.concurrent.TimeUnit;

/**
 * The controllers that keep losing their connection to a switch while they own it. Such a
 * connection can look healthy while it is idle, as behind an MTU black hole.
 *
 * <p>The first loss has no backoff. That of each further one is twice as long as the previous.
 */
final class OwnerBackoffs {
  private static final long MIN_BACKOFF_NANOS = TimeUnit.MINUTES.toNanos(1);
  private static final long MAX_BACKOFF_NANOS = TimeUnit.DAYS.toNanos(1);

  /** A loss is forgotten this long after the end of its backoff. */
  private static final long RETENTION_NANOS = TimeUnit.MINUTES.toNanos(10);

  private record Loss(long epoch, long backoffNanos, long endNanos) {}

  private final Long2ObjectOpenHashMap<Loss> losses = new Long2ObjectOpenHashMap<>();

  /** Counts one loss per {@code epoch}, since a change of owner may be planned repeatedly. */
  void recordLoss(int switchIndex, int controllerId, long epoch, long nowNanos) {
    long key = computeKey(switchIndex, controllerId);
    Loss previous = losses.get(key);
    if (previous == null) {
      losses.put(key, new Loss(epoch, 0, nowNanos));
    } else if (previous.epoch() != epoch) {
      long backoffNanos =
          Math.clamp(2 * previous.backoffNanos(), MIN_BACKOFF_NANOS, MAX_BACKOFF_NANOS);
      losses.put(key, new Loss(epoch, backoffNanos, nowNanos + backoffNanos));
    }
  }

  boolean isInBackoff(int switchIndex, int controllerId, long nowNanos) {
    Loss loss = losses.get(computeKey(switchIndex, controllerId));
    return loss != null && nowNanos < loss.endNanos();
  }

  void removeExpiredLosses(long nowNanos) {
    losses.values().removeIf(loss -> nowNanos - loss.endNanos() > RETENTION_NANOS);
  }

  /** Returns {@link Long#MAX_VALUE} if no backoff ends after {@code nowNanos}. */
  long findNextEndNanos(long nowNanos) {
    return losses.values().stream()
        .mapToLong(Loss::endNanos)
        .filter(endNanos -> endNanos > nowNanos)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  private static long computeKey(int switchIndex, int controllerId) {
    return (long) switchIndex << 32 | controllerId;
  }
}
