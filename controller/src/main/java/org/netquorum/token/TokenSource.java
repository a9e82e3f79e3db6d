package org.netquorum.token;

/** Provides the tokens against which requests are checked. Callable from any thread. */
public interface TokenSource {
  /**
   * Returns the tokens, or throws {@code NO_QUORUM} if they might include a revoked one.
   *
   * @param needsQuorum false for a request that a controller also serves while it is cut off
   */
  TokenTable getTable(boolean needsQuorum);

  /**
   * Returns whether the next {@link #getTable} includes every change whose reply was sent. That
   * needs a majority, but no leader. The default is for a table that never changes.
   */
  default boolean hasAllChanges() {
    return true;
  }
}
