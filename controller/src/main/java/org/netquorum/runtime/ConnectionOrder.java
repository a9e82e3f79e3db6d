package org.netquorum.runtime;

/**
 * The position of a request on an HTTP/1 connection, whose requests must take effect in their
 * order.
 *
 * @param connectionId random, and 0 only in {@link #NONE}
 * @param requestNumber increases with each request of the connection
 */
public record ConnectionOrder(long connectionId, long requestNumber) {
  /** For a request that is not ordered by its connection. */
  public static final ConnectionOrder NONE = new ConnectionOrder(0, 0);

  boolean isAfter(ConnectionOrder other) {
    return connectionId == other.connectionId && requestNumber > other.requestNumber;
  }
}
