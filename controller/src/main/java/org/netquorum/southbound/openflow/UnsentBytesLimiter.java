package org.netquorum.southbound.openflow;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;

/** Bounds the unsent bytes of all switch connections together. Switch thread only. */
final class UnsentBytesLimiter {
  interface Connection {
    /** Returns 0 once the connection is closed. */
    long getUnsentBytes();

    boolean isInInventory();

    void closeUnread();
  }

  private final long maxBytes;

  /** The backlog of each connection at its last flush, which is an upper bound. */
  private final Map<Connection, Long> bytesByConnection = new HashMap<>();

  private long totalBytes;

  UnsentBytesLimiter(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /**
   * Call it after a flush and after a close. Above the limit it closes connections: those outside
   * the inventory first, and then those with the largest backlog.
   */
  void updateConnection(Connection connection) {
    measureConnection(connection);
    if (totalBytes <= maxBytes) {
      return;
    }
    bytesByConnection.keySet().stream().toList().forEach(this::measureConnection);
    while (totalBytes > maxBytes) {
      Connection selected =
          bytesByConnection.keySet().stream()
              .min(
                  Comparator.comparing(Connection::isInInventory)
                      .thenComparingLong(candidate -> -candidate.getUnsentBytes()))
              .orElseThrow();
      selected.closeUnread();
      measureConnection(selected);
    }
  }

  private void measureConnection(Connection connection) {
    long bytes = connection.getUnsentBytes();
    Long previousBytes =
        bytes == 0
            ? bytesByConnection.remove(connection)
            : bytesByConnection.put(connection, bytes);
    totalBytes += bytes - (previousBytes == null ? 0 : previousBytes);
  }
}
