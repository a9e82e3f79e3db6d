package org.netquorum.history;

import com.google.protobuf.InvalidProtocolBufferException;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.netquorum.history.wire.Entry;

/** Writes and reads history files. */
public final class HistoryFile implements Closeable {
  private static final byte[] SIGNATURE =
      "netquorum-history 1\n".getBytes(StandardCharsets.US_ASCII);
  private static final int BUFFER_BYTES = 1 << 20;

  private final OutputStream output;

  private HistoryFile(OutputStream output) {
    this.output = output;
  }

  /** Creates or truncates {@code file}; if it is null, the entries are discarded. */
  public static HistoryFile create(@Nullable Path file) throws IOException {
    OutputStream output =
        file == null
            ? OutputStream.nullOutputStream()
            : new BufferedOutputStream(Files.newOutputStream(file), BUFFER_BYTES);
    output.write(SIGNATURE);
    return new HistoryFile(output);
  }

  /** Appends one entry. Thread-safe. */
  public synchronized void append(long startMicros, long endMicros, Entry.Builder entry) {
    try {
      entry.setStartUs(startMicros).setEndUs(endMicros).build().writeDelimitedTo(output);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  @Override
  public synchronized void close() throws IOException {
    output.close();
  }

  /**
   * Passes each entry of {@code file} to {@code consumer}.
   *
   * @throws IOException if the file is not a complete history
   */
  public static void read(Path file, Consumer<Entry> consumer) throws IOException {
    try (InputStream input = new BufferedInputStream(Files.newInputStream(file), BUFFER_BYTES)) {
      if (!Arrays.equals(input.readNBytes(SIGNATURE.length), SIGNATURE)) {
        throw new IOException(file + ": not a version 1 history written by bench --history");
      }
      long entryCount = 0;
      boolean complete = false;
      try {
        for (Entry entry; (entry = Entry.parseDelimitedFrom(input)) != null; entryCount++) {
          if (entry.hasHeader() != (entryCount == 0)) {
            throw new IOException(file + ": entry " + entryCount + ": misplaced or missing header");
          }
          complete = entry.hasFooter();
          consumer.accept(entry);
        }
      } catch (InvalidProtocolBufferException failure) {
        throw new IOException(file + ": entry " + entryCount + " is truncated or corrupt", failure);
      }
      if (!complete) {
        throw new IOException(
            file + ": no footer after entry " + entryCount + "; bench did not finish");
      }
    }
  }
}
