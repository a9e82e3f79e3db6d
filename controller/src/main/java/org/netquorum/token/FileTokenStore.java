package org.netquorum.token;

import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;
import org.netquorum.config.OutputFiles;
import org.netquorum.token.wire.TokenCommand;
import org.netquorum.token.wire.TokenState;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a copy of the tokens in the data directory, since the log's tail is applied only once there
 * is a leader. Each file is one protobuf message in a gzip stream, which has a checksum.
 */
public final class FileTokenStore implements TokenStore {
  static final String TABLE_FILE = "tokens";
  static final String RECOVERY_FILE = "token-recovery";

  private static final Logger LOGGER = LoggerFactory.getLogger(FileTokenStore.class);

  private final Path dataDirectory;
  private final String clusterId;
  private final Executor stateThread;
  private final Executor fileThread =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("tokens").daemon().factory());
  private final @Nullable TokenTable initialTable;

  /**
   * Reads the stored tokens. {@code tokenFile} is read only at the first start on a log that {@code
   * init} or release 0.1.0 wrote, and never on an empty disk.
   *
   * @param hadLog whether {@code dataDirectory} held a log before this process opened it
   */
  public FileTokenStore(
      Path dataDirectory, String clusterId, boolean hadLog, Path tokenFile, Executor stateThread)
      throws IOException {
    this.dataDirectory = dataDirectory;
    this.clusterId = clusterId;
    this.stateThread = stateThread;
    TokenState stored = readStoredState(dataDirectory.resolve(TABLE_FILE), clusterId);
    if (stored != null) {
      initialTable = stored.equals(TokenState.getDefaultInstance()) ? null : new TokenTable(stored);
    } else if (hadLog) {
      initialTable = TokenTable.readFile(tokenFile);
    } else {
      writeTable(TokenTable.EMPTY);
      initialTable = null;
    }
  }

  /**
   * Writes a file without a table. If {@code dataDirectory} is copied over that of an earlier
   * cluster, it replaces a file from release 0.2.0, which does not name its cluster.
   */
  public static void writePlaceholder(Path dataDirectory) throws IOException {
    writeMessage(
        dataDirectory.resolve(TABLE_FILE), TokenState.newBuilder().setPlaceholder(true).build());
  }

  /** Returns null if no controller of the cluster wrote {@code file}, and no tokens if damaged. */
  private static @Nullable TokenState readStoredState(Path file, String clusterId) {
    if (!Files.exists(file)) {
      return null;
    }
    try {
      TokenState state = readMessage(file, TokenState.parser());
      boolean isForeign =
          !state.getClusterId().isEmpty() && !state.getClusterId().equals(clusterId);
      return isForeign || state.getPlaceholder()
          ? null
          : state.toBuilder().clearClusterId().build();
    } catch (IOException failure) {
      LOGGER.warn("{} is damaged ({}); it will be copied from the peers", file, failure.toString());
      return TokenState.getDefaultInstance();
    }
  }

  private void writeTable(TokenTable table) throws IOException {
    writeMessage(
        dataDirectory.resolve(TABLE_FILE),
        table.getState().toBuilder().setClusterId(clusterId).build());
  }

  @Override
  public @Nullable TokenTable getInitialTable() {
    return initialTable;
  }

  @Override
  public void saveTable(TokenTable table, Runnable onDurable) {
    fileThread.execute(() -> {
      try {
        writeTable(table);
        stateThread.execute(onDurable);
      } catch (IOException failure) {
        // An exception on the state thread stops the process, as any failed write does.
        stateThread.execute(() -> {
          throw new UncheckedIOException(failure.getMessage(), failure);
        });
      }
    });
  }

  @Override
  public void pollRecoveryCommand(Consumer<TokenCommand> consumer) {
    Path file = dataDirectory.resolve(RECOVERY_FILE);
    fileThread.execute(() -> {
      try {
        if (Files.exists(file)) {
          try {
            TokenCommand command = readMessage(file, TokenCommand.parser());
            stateThread.execute(() -> consumer.accept(command));
          } finally {
            Files.deleteIfExists(file);
          }
        }
      } catch (IOException failure) {
        LOGGER.warn("cannot read {}: {}", file, failure.toString());
      }
    });
  }

  static <M> M readMessage(Path file, Parser<M> parser) throws IOException {
    try (InputStream input = Files.newInputStream(file);
        InputStream content = new GZIPInputStream(input)) {
      return parser.parseFrom(content.readAllBytes());
    }
  }

  static void writeMessage(Path file, Message message) throws IOException {
    OutputFiles.writePrivate(
        file,
        output -> {
          try (OutputStream content = new GZIPOutputStream(output)) {
            message.writeTo(content);
          }
        });
  }
}
