package org.netquorum.token;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.netquorum.security.Role;
import org.netquorum.security.TokenFile;
import org.netquorum.token.wire.TokenRecord;
import org.netquorum.token.wire.TokenState;

/**
 * Creates an operator token for a user who has none, but can write the data directory of a running
 * controller. That controller proposes the command that it finds there. The command names its base
 * revision, so it has no effect if it returns with an old disk.
 */
public final class TokenRecovery {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private TokenRecovery() {}

  /** Returns the secret of the new token. */
  public static String createOperatorToken(Path dataDirectory, String name, Duration timeout)
      throws IOException, InterruptedException {
    Path tableFile = dataDirectory.resolve(FileTokenStore.TABLE_FILE);
    Path commandFile = dataDirectory.resolve(FileTokenStore.RECOVERY_FILE);
    if (!Files.exists(tableFile)) {
      throw new IOException(
          tableFile + " is missing or inaccessible; use the config.json of a running controller");
    }
    String owner = Files.getOwner(tableFile).getName();
    if (!Files.getOwner(Path.of("/proc/self")).getName().equals(owner)) {
      throw new IOException("run this command as the user " + owner + ", who owns " + tableFile);
    }
    String secret = TokenFile.generateToken();
    TokenRecord token = TokenTable.createRecord(name, Role.OPERATOR, TokenFile.computeHash(secret));
    long startNanos = System.nanoTime();
    try {
      while (System.nanoTime() - startNanos < timeout.toNanos()) {
        var table = new TokenTable(FileTokenStore.readMessage(tableFile, TokenState.parser()));
        if (table.findToken(token.getSha256()) != null) {
          // Until its lease ends, a controller that lacks the token would call it invalid.
          Thread.sleep(Duration.ofNanos(TokenLease.EXPIRY_NANOS));
          return secret;
        }
        if (table.getRevision() > 0 && !Files.exists(commandFile)) {
          FileTokenStore.writeMessage(commandFile, table.planRecovery(token));
        }
        Thread.sleep(POLL_INTERVAL);
      }
    } finally {
      Files.deleteIfExists(commandFile);
    }
    throw new IOException(
        "the controller of %s did not confirm the token in %d s; it must run and have a leader"
            .formatted(dataDirectory, timeout.toSeconds()));
  }
}
