package org.netquorum.token;

import java.io.IOException;
import java.nio.file.Path;
import org.netquorum.security.TokenFile;

/** Provides the tokens against which requests are checked. Callable from any thread. */
public interface TokenSource {
  /**
   * Returns the tokens, or throws {@code NO_QUORUM} if they might include a revoked one.
   *
   * @param needsQuorum false for a request that a controller also serves while it is cut off
   */
  TokenTable getTable(boolean needsQuorum);

  /** Returns the tokens of a {@link TokenFile}, which never change. */
  static TokenSource readFile(Path file) throws IOException {
    TokenTable table = TokenTable.convertFile(TokenFile.read(file));
    return _ -> table;
  }
}
