package org.netquorum.token;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.netquorum.token.wire.TokenCommand;
import org.netquorum.token.wire.TokenState;

class TokenRecoveryTest {
  @Test
  @Timeout(30)
  void secretIsReturnedOnlyOnceOlderLeasesHaveExpired(@TempDir Path directory) throws Exception {
    Path tableFile = directory.resolve(FileTokenStore.TABLE_FILE);
    Path commandFile = directory.resolve(FileTokenStore.RECOVERY_FILE);
    FileTokenStore.writeMessage(tableFile, TokenState.newBuilder().setRevision(1).build());
    FutureTask<String> recovery =
        new FutureTask<>(
            () -> TokenRecovery.createOperatorToken(directory, "rescue", Duration.ofSeconds(20)));
    Thread.startVirtualThread(recovery);
    while (!Files.exists(commandFile)) {
      Thread.sleep(10);
    }
    TokenCommand command = FileTokenStore.readMessage(commandFile, TokenCommand.parser());

    long storedNanos = System.nanoTime();
    FileTokenStore.writeMessage(
        tableFile,
        TokenState.newBuilder().setRevision(2).addAllTokens(command.getAddedTokensList()).build());
    recovery.get();
    assertTrue(System.nanoTime() - storedNanos >= TokenLease.EXPIRY_NANOS);
  }
}
