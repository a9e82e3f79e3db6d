package org.netquorum.consensus.snapshot;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.netquorum.consensus.StateMachine;
import org.netquorum.consensus.Timing;
import org.netquorum.consensus.log.LocalLog;
import org.netquorum.consensus.log.LogStorage;
import org.netquorum.consensus.log.SnapshotInfo;
import org.netquorum.consensus.log.WireCodec;
import org.netquorum.consensus.replica.CommitTracker;
import org.netquorum.consensus.replica.Replica;
import org.netquorum.consensus.wire.ChunkReply;
import org.netquorum.consensus.wire.ChunkRequest;
import org.netquorum.consensus.wire.LogPosition;
import org.netquorum.consensus.wire.PeerMessage;
import org.netquorum.consensus.wire.SnapshotHeader;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes, loads and serves this controller's snapshots, and compacts the log behind them. */
public final class SnapshotManager {
  private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotManager.class);
  private static final int STAGGER_STEPS = 16;

  /** A transfer counts as ended after this time without a request, which a slow link may need. */
  private static final long TRANSFER_TIMEOUT_NANOS = 20_000 * Timing.MILLISECOND;

  private final Replica replica;
  private final LogStorage storage;
  private @Nullable SnapshotInfo newest;
  private long deliveredBytesAtSnapshot;
  private long transferEndNanos;
  private boolean busy;

  public SnapshotManager(Replica replica, LogStorage storage) {
    this.replica = replica;
    this.storage = storage;
    transferEndNanos = replica.getNanos();
  }

  public long getSnapshotIndex() {
    return newest == null ? 0 : newest.index();
  }

  /** Returns whether a snapshot is being written or loaded. */
  boolean isBusy() {
    return busy;
  }

  /** Restores the recovered state and then runs {@code onRestored}. */
  public void restore(LogStorage.Recovery recovery, Runnable onRestored) {
    Runnable restoreEntries =
        () -> {
          replica.log().restore(recovery);
          onRestored.run();
        };
    SnapshotInfo snapshot = recovery.snapshot();
    if (snapshot == null) {
      restoreEntries.run();
    } else {
      loadSnapshot(snapshot, replica.log()::startAfter, restoreEntries);
    }
  }

  /** Replaces the state with a fully received snapshot; reports false if it fails its checksum. */
  void installReceived(SnapshotInfo snapshot, Consumer<Boolean> callback) {
    busy = true;
    replica.commitTracker().suspend();
    truncateConflictingEntries(snapshot);
    storage.finishReceivedSnapshot(
        snapshot,
        valid -> {
          if (valid) {
            loadSnapshot(snapshot, replica.log()::installSnapshot, () -> callback.accept(true));
          } else {
            busy = false;
            replica.commitTracker().resumeAfter(0);
            callback.accept(false);
          }
        });
  }

  /**
   * Takes a snapshot once the log has grown by twice its size, which bounds the write
   * amplification. A large state gets one sooner, to bound the replay after a restart, but not
   * while a peer reads the current one (journal/national-recovery.md). The threshold varies by
   * controller id, so that controllers take theirs at different times.
   */
  public void takeSnapshotIfDue() {
    long sizeBytes = newest == null ? 0 : newest.sizeBytes();
    long minBytes = replica.options().limits().minSnapshotIntervalBytes();
    long intervalBytes = Math.max(minBytes, 2 * sizeBytes);
    if (replica.getNanos() - transferEndNanos >= 0) {
      intervalBytes = Math.min(intervalBytes, Math.max(5 * minBytes / 2, sizeBytes / 3));
    }
    int step = replica.getLocalId() * 7 % STAGGER_STEPS;
    intervalBytes += intervalBytes * step / (2 * STAGGER_STEPS);
    if (replica.commitTracker().getDeliveredBytes() - deliveredBytesAtSnapshot >= intervalBytes) {
      takeSnapshot();
    }
  }

  /** Returns a snapshot that covers {@code index}, or starts one and returns null. */
  public @Nullable SnapshotInfo requireSnapshot(long index) {
    if (getSnapshotIndex() >= index) {
      return newest;
    }
    takeSnapshot();
    return null;
  }

  public void serveChunk(int requesterId, ChunkRequest request) {
    SnapshotInfo snapshot = WireCodec.decodeSnapshot(request.getSnapshot());
    if (!snapshot.equals(newest)) {
      return;
    }
    if (request.getDamaged()) {
      takeSnapshot();
      return;
    }
    transferEndNanos = replica.getNanos() + TRANSFER_TIMEOUT_NANOS;
    int maxBytes = replica.options().limits().getChunkBytes();
    storage.readSnapshotChunk(
        snapshot,
        request.getOffset(),
        maxBytes,
        content -> {
          if (content.size() == Math.min(maxBytes, snapshot.sizeBytes() - request.getOffset())) {
            replica.send(
                requesterId,
                PeerMessage.newBuilder()
                    .setChunkReply(
                        ChunkReply.newBuilder()
                            .setSnapshot(request.getSnapshot())
                            .setOffset(request.getOffset())
                            .setContent(content)));
          } else if (snapshot.equals(newest) && !busy) {
            LOGGER.warn("The snapshot of index {} is damaged; writing a new one", snapshot.index());
            takeSnapshot();
          }
        });
  }

  /**
   * Removes the entries that are ordered after {@code snapshot} but do not continue it. Recovery
   * would discard them too, but the runtime record would then report their loss as a rollback.
   */
  private void truncateConflictingEntries(SnapshotInfo snapshot) {
    LocalLog log = replica.log();
    long keptIndex =
        Math.max(
            replica.commitTracker().getCommitIndex(),
            log.findLastIndex(snapshot.index() - 1, snapshot.term()));
    if (keptIndex < log.getLastIndex()) {
      log.truncateFrom(keptIndex + 1);
    }
  }

  private void takeSnapshot() {
    if (busy) {
      return;
    }
    busy = true;
    CommitTracker commitTracker = replica.commitTracker();
    deliveredBytesAtSnapshot = commitTracker.getDeliveredBytes();
    long index = commitTracker.getDeliveredIndex();
    SnapshotHeader header =
        SnapshotHeader.newBuilder()
            .setConfiguration(replica.getDeliveredConfiguration().stored())
            .addAllTermStarts(replica.log().getTerms().listStartsThrough(index))
            .addAllIncarnations(replica.incarnations().listNewestThrough(index))
            .build();
    replica.state().captureSnapshots(states -> writeSnapshot(index, header, states));
  }

  private void writeSnapshot(
      long index, SnapshotHeader header, List<StateMachine.Snapshot> states) {
    storage.writeSnapshot(
        index,
        replica.log().getTermAt(index),
        output -> SnapshotCodec.write(header, states, output),
        snapshot -> {
          // The entries since the previous snapshot stay, for followers that lag or installed it.
          replica.log().compactThrough(getSnapshotIndex());
          replica.configurations().compactThrough(getSnapshotIndex());
          replica.incarnations().compactThrough(getSnapshotIndex());
          newest = snapshot;
          busy = false;
        });
  }

  private void loadSnapshot(
      SnapshotInfo snapshot,
      BiConsumer<SnapshotInfo, List<LogPosition>> logUpdate,
      Runnable onLoaded) {
    busy = true;
    List<StateMachine> machines = replica.state().getMachines();
    storage.loadSnapshot(input -> {
      SnapshotCodec.Content content = SnapshotCodec.read(input, machines);
      return () -> {
        SnapshotHeader header = content.header();
        logUpdate.accept(snapshot, header.getTermStartsList());
        replica.configurations().restore(snapshot.index(), header.getConfiguration());
        replica.incarnations().restore(snapshot.index(), header.getIncarnationsList());
        replica.commitTracker().resumeAfter(snapshot.index());
        int clusterVersion = replica.configurations().getAt(snapshot.index()).getClusterVersion();
        replica.state().deliverSnapshot(snapshot, clusterVersion, content.restorers());
        deliveredBytesAtSnapshot = replica.commitTracker().getDeliveredBytes();
        newest = snapshot;
        // At most one parsed snapshot waits for the state thread.
        replica.state().runWhenProcessed(() -> busy = false);
        onLoaded.run();
      };
    });
  }
}
