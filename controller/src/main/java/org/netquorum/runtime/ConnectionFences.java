package org.netquorum.runtime;

import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Exempts a write from the fences that earlier requests of its own connection have raised. A
 * pipelined request arrives before those are decided, and must still take effect after them. Every
 * other write supersedes it as usual, so losing an entry can only cause a refusal. Not thread-safe.
 *
 * @param <K> identifies an object that has a fence
 */
public final class ConnectionFences<K> {
  private static final int MAX_OBJECT_COUNT = 1 << 15;

  /**
   * @param position the fence of the object after this write
   * @param successorPosition the fence for later requests of the same connection
   */
  private record LastWrite(ConnectionOrder order, long position, long successorPosition) {}

  /** Least recently written first. */
  private final SequencedMap<K, LastWrite> lastWritesByKey = new LinkedHashMap<>();

  /**
   * Returns the fence that a write at {@code order} must pass, if the object's is {@code position}.
   */
  public long getFence(K key, long position, ConnectionOrder order) {
    LastWrite last = order.connectionId() == 0 ? null : lastWritesByKey.get(key);
    return last != null && last.position() == position && order.isAfter(last.order())
        ? last.successorPosition()
        : position;
  }

  /**
   * Records a write that changed the object's fence from {@code previousPosition} to {@code
   * position}. Only a write that raises the fence may be left unrecorded.
   */
  public void recordWrite(K key, long previousPosition, long position, ConnectionOrder order) {
    if (order.connectionId() == 0) {
      lastWritesByKey.remove(key);
      return;
    }
    lastWritesByKey.putLast(
        key, new LastWrite(order, position, getFence(key, previousPosition, order)));
    if (lastWritesByKey.size() > MAX_OBJECT_COUNT) {
      lastWritesByKey.pollFirstEntry();
    }
  }
}
