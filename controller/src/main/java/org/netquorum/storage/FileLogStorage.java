package org.netquorum.storage;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.netquorum.consensus.StateMachine;
import org.netquorum.consensus.log.LogEntry;
import org.netquorum.consensus.log.LogStorage;
import org.netquorum.consensus.log.SnapshotInfo;
import org.netquorum.consensus.log.Vote;
import org.netquorum.model.Member;
import org.netquorum.model.VersionRange;
import org.netquorum.storage.wire.Manifest;
import org.netquorum.storage.wire.SegmentRecord;
import org.netquorum.storage.wire.SnapshotRecord;
import org.netquorum.storage.wire.StoredCondition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The log's storage in a data directory. The disk thread writes the log, with one fsync for all
 * queued {@link #sync} calls; the snapshot thread handles snapshots and spare segments. A failure
 * on either is thrown on the consensus thread, which halts the process.
 */
public final class FileLogStorage implements LogStorage, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(FileLogStorage.class);
  private static final int SEGMENT_BYTES = 8 << 20;

  /** A new segment stalls the log for several fsyncs, so the replicas' sizes differ. */
  private static final int SEGMENT_STAGGER_BYTES = 32 << 10;

  private final DataDirectory directory;
  private final String clusterId;
  private final int controllerId;
  private final Executor consensusThread;
  private final IoThread diskThread;
  private final IoThread snapshotThread;
  private final SegmentPool pool;
  private final SnapshotFiles snapshotFiles;

  /** Confined to the disk thread. */
  private final List<Runnable> syncCallbacks = new ArrayList<>();

  /** Confined to the consensus thread; {@link #directory} gets it in the order of the mutations. */
  private int clusterVersion;

  private volatile @Nullable LogWriter writer;
  private volatile @Nullable SnapshotRecord newestSnapshot;

  private FileLogStorage(
      DataDirectory directory,
      String clusterId,
      int controllerId,
      Executor consensusThread,
      int segmentBytes) {
    this.directory = directory;
    this.clusterId = clusterId;
    clusterVersion = directory.getFormatVersion();
    this.controllerId = controllerId;
    this.consensusThread = consensusThread;
    Consumer<Throwable> failureHandler =
        failure ->
            consensusThread.execute(() -> {
              throw createFailure(directory, failure);
            });
    diskThread = new IoThread("disk", failureHandler);
    snapshotThread = new IoThread("snapshot", failureHandler);
    pool = new SegmentPool(directory, snapshotThread, segmentBytes);
    snapshotFiles = new SnapshotFiles(directory);
  }

  /**
   * Locks a data directory; a missing or empty one recovers as {@code EMPTY}.
   *
   * @throws IOException if it is locked, has an unsupported version, or belongs to another
   *     controller
   */
  public static FileLogStorage open(
      Path dataDirectory,
      String clusterId,
      int controllerId,
      VersionRange supportedVersions,
      Executor consensusThread)
      throws IOException {
    return open(
        dataDirectory,
        clusterId,
        controllerId,
        supportedVersions,
        consensusThread,
        SEGMENT_BYTES + controllerId * SEGMENT_STAGGER_BYTES);
  }

  static FileLogStorage open(
      Path dataDirectory,
      String clusterId,
      int controllerId,
      VersionRange supportedVersions,
      Executor consensusThread,
      int segmentBytes)
      throws IOException {
    if (!Files.isDirectory(dataDirectory)) {
      Files.createDirectories(dataDirectory);
      DataDirectory.syncPath(dataDirectory.resolve(".."));
    }
    DataDirectory directory = DataDirectory.lock(dataDirectory, supportedVersions);
    try {
      checkManifest(directory, clusterId, controllerId, supportedVersions);
    } catch (CorruptFileException e) {
      LOGGER.debug("recovery will quarantine the directory", e);
    } catch (IOException e) {
      directory.close();
      throw e;
    }
    return new FileLogStorage(directory, clusterId, controllerId, consensusThread, segmentBytes);
  }

  public static boolean containsLog(Path dataDirectory) {
    return Files.exists(dataDirectory.resolve(DataDirectory.MANIFEST_NAME));
  }

  /**
   * Stores the first state of a founding member, and returns once {@code bootstrap} has called its
   * second argument.
   */
  public static void initialize(
      Path dataDirectory,
      String clusterId,
      int controllerId,
      BiConsumer<LogStorage, Runnable> bootstrap)
      throws IOException {
    BlockingQueue<Runnable> callbacks = new LinkedBlockingQueue<>();
    AtomicBoolean durable = new AtomicBoolean();
    try (FileLogStorage storage =
        open(dataDirectory, clusterId, controllerId, VersionRange.SUPPORTED, callbacks::add)) {
      bootstrap.accept(storage, () -> durable.set(true));
      while (!durable.get()) {
        callbacks.take().run();
      }
    } catch (IllegalStateException | UncheckedIOException | InterruptedException e) {
      throw new IOException(dataDirectory + ": " + e.getMessage(), e);
    }
  }

  @Override
  public Recovery recover() {
    try {
      StoredState state = StoredState.read(directory);
      if (state.problems().isEmpty()) {
        deleteIncompleteFiles(state.manifest());
      } else {
        LOGGER.error(
            "corrupt data directory, to be repaired from peers: {}",
            String.join("; ", state.problems()));
        LOGGER.warn(
            "the unusable files are saved in {}", directory.quarantineFiles(state.unusableFiles()));
      }
      startWriter(state);
      return state.toRecovery();
    } catch (IOException e) {
      throw createFailure(directory, e);
    }
  }

  @Override
  public void saveVote(Vote vote) {
    diskThread.submit(() ->
        getWriter()
            .editManifest()
            .setTerm(vote.term())
            .setVotedId(vote.candidateId())
            .setVotedIncarnation(vote.candidateIncarnation()));
  }

  @Override
  public int getClusterVersion() {
    return clusterVersion;
  }

  @Override
  public void saveClusterVersion(int version) {
    clusterVersion = version;
    diskThread.submit(() -> getWriter().writeFormatVersion(version));
  }

  @Override
  public void append(List<LogEntry> entries) {
    diskThread.submit(() -> getWriter().append(entries));
  }

  @Override
  public void truncateFrom(long index) {
    diskThread.submit(() -> getWriter().truncateFrom(index));
  }

  @Override
  public void resetTo(long nextIndex) {
    diskThread.submit(() -> getWriter().resetTo(nextIndex));
  }

  @Override
  public void compactThrough(long index) {
    diskThread.submit(() -> getWriter().compactThrough(index));
  }

  @Override
  public void markRepaired() {
    diskThread.submit(
        () -> getWriter().editManifest().setCondition(StoredCondition.STORED_CONDITION_CLEAN));
  }

  @Override
  public void sync(Runnable onDurable) {
    diskThread.submit(() -> syncCallbacks.add(onDurable));
  }

  @Override
  public void readEntries(
      long fromIndex, long throughIndex, int maxBytes, Consumer<List<LogEntry>> callback) {
    diskThread.submit(
        () -> complete(callback, getWriter().readEntries(fromIndex, throughIndex, maxBytes)));
  }

  @Override
  public void writeSnapshot(
      long index, long term, StateMachine.Snapshot content, Consumer<SnapshotInfo> onDurable) {
    snapshotThread.submit(() -> {
      SnapshotRecord record = snapshotFiles.write(index, term, content);
      commitSnapshot(record, () -> onDurable.accept(SnapshotFiles.toInfo(record)));
    });
  }

  @Override
  public void loadSnapshot(SnapshotParser parser) {
    snapshotThread.submit(() ->
        consensusThread.execute(
            snapshotFiles.parse(Objects.requireNonNull(newestSnapshot), parser)));
  }

  @Override
  public void readSnapshotChunk(
      SnapshotInfo snapshot, long offset, int maxBytes, Consumer<ByteString> callback) {
    diskThread.submit(() -> {
      SnapshotRecord record = newestSnapshot;
      ByteString chunk = ByteString.EMPTY;
      if (record != null && SnapshotFiles.toInfo(record).equals(snapshot) && offset >= 0) {
        Path file = directory.getSnapshotFile(record.getFileNumber());
        try {
          chunk = ByteString.copyFrom(DataDirectory.readRange(file, offset, maxBytes));
        } catch (IOException e) {
          LOGGER.warn("cannot read {}: {}", file, e.toString());
        }
      }
      complete(callback, chunk);
    });
  }

  @Override
  public void writeReceivedChunk(long offset, ByteString chunk, Runnable onWritten) {
    snapshotThread.submit(() -> {
      snapshotFiles.writeReceivedChunk(offset, chunk);
      consensusThread.execute(onWritten);
    });
  }

  @Override
  public void finishReceivedSnapshot(SnapshotInfo snapshot, Consumer<Boolean> callback) {
    snapshotThread.submit(() -> {
      SnapshotRecord record = snapshotFiles.finishReceivedFile(snapshot);
      if (record == null) {
        complete(callback, false);
      } else {
        commitSnapshot(record, () -> callback.accept(true));
      }
    });
  }

  /** Completes the queued operations and unlocks the directory. Blocks. */
  @Override
  public void close() throws IOException {
    LogWriter openWriter = writer;
    try (directory;
        openWriter) {
      snapshotThread.stop();
      diskThread.stop();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while closing " + directory.getPath());
    }
  }

  private static void checkManifest(
      DataDirectory directory, String clusterId, int controllerId, VersionRange supportedVersions)
      throws IOException {
    Manifest manifest = directory.readManifest();
    if (manifest != null
        && (!manifest.getClusterId().equals(clusterId)
            || manifest.getControllerId() != controllerId)) {
      throw new IOException(
          "data directory %s belongs to controller c%d of cluster %s, expected c%d of cluster %s"
              .formatted(
                  directory.getPath(),
                  manifest.getControllerId(),
                  manifest.getClusterId(),
                  controllerId,
                  clusterId));
    }
    // An incomplete directory may not have learned the cluster version yet.
    if (manifest != null
        && manifest.getCondition() == StoredCondition.STORED_CONDITION_CLEAN
        && !supportedVersions.contains(directory.getFormatVersion())) {
      throw new IOException(
          "data directory %s: %s"
              .formatted(
                  directory.getPath(),
                  supportedVersions.describeExclusion(
                      Member.formatId(controllerId), directory.getFormatVersion())));
    }
  }

  private static UncheckedIOException createFailure(DataDirectory directory, Throwable cause) {
    return new UncheckedIOException(
        "cannot use data directory " + directory.getPath() + ": " + cause,
        cause instanceof IOException ioCause ? ioCause : new IOException(cause));
  }

  /** A partial spare or snapshot may have filled the volume, so it goes before the first write. */
  private void deleteIncompleteFiles(Manifest manifest) throws IOException {
    List<Path> files = new ArrayList<>(directory.listDataFiles());
    files.remove(directory.getSnapshotFile(manifest.getSnapshot().getFileNumber()));
    for (SegmentRecord segment : manifest.getSegmentsList()) {
      files.remove(directory.getSegmentFile(segment.getFileNumber()));
    }
    for (Path file : files) {
      if (!directory.isSegmentFile(file) || Files.size(file) < pool.getSegmentBytes()) {
        Files.delete(file);
      }
    }
  }

  private void startWriter(StoredState state) throws IOException {
    Manifest manifest =
        state.manifest().toBuilder().setClusterId(clusterId).setControllerId(controllerId).build();
    if (manifest.getCondition() != StoredCondition.STORED_CONDITION_CLEAN) {
      // The condition must be durable before a new segment file exists.
      directory.writeManifest(manifest);
    }
    List<Path> unusedFiles = new ArrayList<>(directory.listDataFiles());
    for (Segment segment : state.segments()) {
      segment.syncScannedBatches();
      unusedFiles.remove(segment.getFile());
    }
    var newWriter =
        new LogWriter(directory, pool, manifest, state.segments(), state.getNextIndex());
    writer = newWriter;
    newWriter.sync();
    if (manifest.hasSnapshot()) {
      newestSnapshot = manifest.getSnapshot();
      unusedFiles.remove(directory.getSnapshotFile(manifest.getSnapshot().getFileNumber()));
    }
    for (Path file : unusedFiles) {
      if (directory.isSegmentFile(file)) {
        pool.releaseFile(file);
      } else {
        Files.delete(file);
      }
    }
    diskThread.setHooks(this::completeSyncs, newWriter::writeEndMarker);
  }

  private void completeSyncs() throws IOException {
    if (!syncCallbacks.isEmpty()) {
      getWriter().sync();
      List<Runnable> callbacks = List.copyOf(syncCallbacks);
      syncCallbacks.clear();
      consensusThread.execute(() -> callbacks.forEach(Runnable::run));
    }
  }

  private void commitSnapshot(SnapshotRecord record, Runnable onDurable) {
    diskThread.submit(() -> {
      getWriter().editManifest().setSnapshot(record);
      getWriter().sync();
      SnapshotRecord replaced = newestSnapshot;
      newestSnapshot = record;
      if (replaced != null) {
        snapshotThread.submit(
            () -> Files.delete(directory.getSnapshotFile(replaced.getFileNumber())));
      }
      consensusThread.execute(onDurable);
    });
  }

  private <T> void complete(Consumer<T> callback, T result) {
    consensusThread.execute(() -> callback.accept(result));
  }

  private LogWriter getWriter() {
    return Objects.requireNonNull(writer, "recover() must be called first");
  }
}
