package org.netquorum.storage;

import static org.junit.jupiter.api.Assertions.assertNotNull;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.netquorum.consensus.log.LogEntry;
import org.netquorum.consensus.log.LogStorage;
import org.netquorum.consensus.log.SnapshotInfo;
import org.netquorum.model.VersionRange;

/** A recovered storage with small segments, whose callbacks run on the test's thread. */
final class StorageHarness implements AutoCloseable {
  static final int SEGMENT_BYTES = 2048;

  final FileLogStorage storage;
  final LogStorage.Recovery recovery;
  private final BlockingQueue<Runnable> callbacks = new LinkedBlockingQueue<>();

  StorageHarness(Path directory) throws IOException {
    storage =
        FileLogStorage.open(
            directory, "cluster", 1, VersionRange.SUPPORTED, callbacks::add, SEGMENT_BYTES);
    recovery = storage.recover();
  }

  static List<LogEntry> createEntries(long firstIndex, long lastIndex, long term) {
    return LongStream.rangeClosed(firstIndex, lastIndex)
        .mapToObj(index ->
            new LogEntry(index, term, ByteString.copyFromUtf8(("entry " + index + ";").repeat(8))))
        .toList();
  }

  <T> T awaitResult(Consumer<Consumer<T>> operation) throws InterruptedException {
    List<T> results = new ArrayList<>();
    operation.accept(results::add);
    while (results.isEmpty()) {
      Runnable callback = callbacks.poll(60, TimeUnit.SECONDS);
      assertNotNull(callback, "no callback within 60 s");
      callback.run();
    }
    return results.getFirst();
  }

  void sync() throws InterruptedException {
    this.<Boolean>awaitResult(done -> storage.sync(() -> done.accept(true)));
  }

  /** Appends one batch per entry. */
  void appendSynced(List<LogEntry> entries) throws InterruptedException {
    for (LogEntry entry : entries) {
      storage.append(List.of(entry));
      sync();
    }
  }

  SnapshotInfo writeSnapshot(long index, long term, byte[] content) throws InterruptedException {
    return awaitResult(
        done -> storage.writeSnapshot(index, term, output -> output.write(content), done));
  }

  byte[] loadSnapshot() throws InterruptedException {
    return awaitResult(done ->
        storage.loadSnapshot(input -> {
          byte[] content = input.readAllBytes();
          return () -> done.accept(content);
        }));
  }

  List<LogEntry> readEntries(long fromIndex, long throughIndex, int maxBytes)
      throws InterruptedException {
    return awaitResult(done -> storage.readEntries(fromIndex, throughIndex, maxBytes, done));
  }

  @Override
  public void close() throws IOException {
    storage.close();
  }
}
