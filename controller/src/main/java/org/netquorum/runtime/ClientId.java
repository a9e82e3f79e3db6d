package org.netquorum.runtime;

/**
 * The origin of a call. Resources are divided among sources, and then among the connections of each
 * source.
 *
 * @param sourceHash a hash of the caller's IP address and token
 * @param port the caller's TCP port, which identifies the connection within its source
 */
public record ClientId(int sourceHash, int port) {
  /** The controller itself. */
  public static final ClientId LOCAL = new ClientId(0, 0);
}
