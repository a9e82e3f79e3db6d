package org.netquorum.token;

import java.util.function.Consumer;
import org.netquorum.runtime.Scheduler;
import org.netquorum.token.wire.TokenCommand;

/** The stored tokens of one simulated host, across its boots. */
final class TokenDisk {
  /** Null on an empty disk. */
  TokenTable table;

  TokenStore openStore(Scheduler owner) {
    TokenTable initialTable = table;
    return new TokenStore() {
      @Override
      public TokenTable getInitialTable() {
        return initialTable;
      }

      @Override
      public void saveTable(TokenTable newTable, Runnable onDurable) {
        table = newTable;
        owner.execute(onDurable);
      }

      @Override
      public void pollRecoveryCommand(Consumer<TokenCommand> consumer) {}
    };
  }
}
