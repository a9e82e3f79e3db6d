package org.netquorum.token;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.netquorum.security.Role;
import org.netquorum.security.TokenFile;
import org.netquorum.token.wire.TokenState;

@Timeout(60)
class FileTokenStoreTest {
  private static final TokenState STORED_STATE =
      TokenState.newBuilder()
          .setRevision(2)
          .addTokens(TokenTable.createRecord("old", Role.OPERATOR, TokenFile.computeHash("old")))
          .build();

  @TempDir private Path directory;
  private Path tokenFile;

  @BeforeEach
  void writeTokenFile() throws IOException {
    tokenFile =
        Files.writeString(
            directory.resolve("tokens.json"), TokenFile.format(Map.of(Role.OPERATOR, "new")));
  }

  @Test
  void storedTableCountsOnlyInItsCluster() throws IOException {
    CompletableFuture<Void> saved = new CompletableFuture<>();
    openStore("first").saveTable(new TokenTable(STORED_STATE), () -> saved.complete(null));
    saved.join();
    assertEquals(STORED_STATE, openStore("first").getInitialTable().getState());
    assertEquals(
        TokenTable.readFile(tokenFile).getState(),
        openStore("restored").getInitialTable().getState());
  }

  @Test
  void tableWithoutAClusterIdCountsUntilAPlaceholderReplacesIt() throws IOException {
    FileTokenStore.writeMessage(directory.resolve(FileTokenStore.TABLE_FILE), STORED_STATE);
    assertEquals(STORED_STATE, openStore("upgraded").getInitialTable().getState());
    FileTokenStore.writePlaceholder(directory);
    assertEquals(
        TokenTable.readFile(tokenFile).getState(),
        openStore("restored").getInitialTable().getState());
  }

  private FileTokenStore openStore(String clusterId) throws IOException {
    return new FileTokenStore(directory, clusterId, true, tokenFile, Runnable::run);
  }
}
