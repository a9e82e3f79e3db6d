package org.netquorum.token;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.netquorum.token.wire.TokenCommand;

/** A controller's files of tokens. No method blocks, and callbacks run on the state thread. */
public interface TokenStore {
  /** Returns the tokens that the disk held at the start, or null if it held none. */
  @Nullable TokenTable getInitialTable();

  /** Saves complete in the order of the calls. */
  void saveTable(TokenTable table, Runnable onDurable);

  /** Passes the command that {@link TokenRecovery} has left, if any, to {@code consumer}. */
  void pollRecoveryCommand(Consumer<TokenCommand> consumer);
}
