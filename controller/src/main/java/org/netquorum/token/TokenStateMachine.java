package org.netquorum.token;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.netquorum.token.wire.TokenCommand;
import org.netquorum.token.wire.TokenState;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The tokens as of the applied log index. Every command is a compare-and-set on the revision, so a
 * duplicated or delayed creation cannot undo a revocation. State thread only.
 */
public final class TokenStateMachine {
  /** Sees each command that takes effect, but no snapshot. */
  public interface ChangeListener {
    void onCommandApplied(TokenCommand command, TokenTable before, TokenTable after);
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(TokenStateMachine.class);

  private final List<Runnable> listeners = new ArrayList<>();
  private Consumer<TokenCommand> ignoredCommandListener = _ -> {};
  private ChangeListener changeListener = (_, _, _) -> {};
  private TokenTable table = TokenTable.EMPTY;

  public TokenTable getTable() {
    return table;
  }

  public void setChangeListener(ChangeListener listener) {
    changeListener = listener;
  }

  void addListener(Runnable listener) {
    listeners.add(listener);
  }

  /** {@code listener} receives the commands whose {@code base_revision} does not match. */
  void setIgnoredCommandListener(Consumer<TokenCommand> listener) {
    ignoredCommandListener = listener;
  }

  public void applyCommand(long index, TokenCommand command) {
    if (command.getBaseRevision() != table.getRevision()) {
      ignoredCommandListener.accept(command);
      return;
    }
    TokenTable before = table;
    table = table.applyCommand(index, command);
    changeListener.onCommandApplied(command, before, table);
    LOGGER.info(
        "token revision {}: removed {}, added {}",
        table.getRevision(),
        command.getReplacesTokens() ? "all" : command.getRemovedNamesList(),
        command.getAddedTokensList().stream()
            .map(token -> token.getName() + " (" + TokenTable.getRole(token).getName() + ")")
            .toList());
    listeners.forEach(Runnable::run);
  }

  public void restoreState(TokenState state) {
    table = new TokenTable(state);
    listeners.forEach(Runnable::run);
  }
}
