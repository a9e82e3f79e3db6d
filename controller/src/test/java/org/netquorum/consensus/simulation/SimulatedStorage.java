package org.netquorum.consensus.simulation;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.netquorum.consensus.StateMachine;
import org.netquorum.consensus.log.LogEntry;
import org.netquorum.consensus.log.LogStorage;
import org.netquorum.consensus.log.SnapshotInfo;
import org.netquorum.consensus.log.Vote;

/** The storage of one boot. It keeps only what the contract promises, and checks its caller. */
public final class SimulatedStorage implements LogStorage {
  private final StorageHost host;
  private final DurableCopies copies;
  private final DiskState disk;
  private final ArrayDeque<Consumer<DiskState>> unsyncedWrites = new ArrayDeque<>();
  private DiskState written;
  private ByteString receivedContent = ByteString.EMPTY;
  private long writeCount;
  private long lastSyncNanos;
  private boolean snapshotInProgress;

  public SimulatedStorage(StorageHost host, DiskState disk) {
    this(host, disk, new DurableCopies());
  }

  SimulatedStorage(StorageHost host, DiskState disk, DurableCopies copies) {
    this.host = host;
    this.disk = disk;
    this.copies = copies;
  }

  /** Returns the entry as the process sees it, synced or not; null if it is absent. */
  LogEntry getWrittenEntry(long index) {
    return written.getEntry(index);
  }

  /** Keeps a random prefix of the unsynced writes, as recovery does after a torn write. */
  public void crash() {
    flushThrough(writeCount - host.random().nextInt(unsyncedWrites.size() + 1));
  }

  @Override
  public Recovery recover() {
    Recovery recovery = disk.recover();
    written = disk.copy();
    recovery.entries().forEach(entry -> copies.recordEntry(host.controllerId(), entry));
    return recovery;
  }

  @Override
  public void saveVote(Vote vote) {
    InvariantViolation.check(vote.term() >= written.vote.term(), this, () -> "term regressed");
    write(state -> state.vote = vote);
  }

  @Override
  public void append(List<LogEntry> entries) {
    for (LogEntry entry : entries) {
      InvariantViolation.check(entry.index() == written.getNextIndex(), this, () -> "log gap");
      written.entries.add(entry);
      writeCount++;
      unsyncedWrites.add(state -> {
        state.entries.add(entry);
        copies.recordEntry(host.controllerId(), entry);
      });
    }
  }

  @Override
  public void truncateFrom(long index) {
    InvariantViolation.check(index > disk.getSnapshotIndex(), this, () -> "truncated a snapshot");
    write(state -> state.truncateFrom(index));
  }

  @Override
  public void resetTo(long nextIndex) {
    InvariantViolation.check(nextIndex == disk.getSnapshotIndex() + 1, this, () -> "bad reset");
    write(state -> state.resetTo(nextIndex));
  }

  @Override
  public void compactThrough(long index) {
    InvariantViolation.check(index <= disk.getSnapshotIndex(), this, () -> "compacted too far");
    write(state -> state.compactThrough(index));
  }

  @Override
  public int getClusterVersion() {
    return written.clusterVersion;
  }

  @Override
  public void saveClusterVersion(int version) {
    write(state -> state.clusterVersion = version);
  }

  @Override
  public void markRepaired() {
    write(state -> state.condition = Condition.CLEAN);
  }

  @Override
  public void sync(Runnable onDurable) {
    long coveredCount = writeCount;
    long nowNanos = host.events().getNanos();
    lastSyncNanos = Math.max(lastSyncNanos, nowNanos + host.delayNanos().getAsLong());
    host.events()
        .schedule(
            lastSyncNanos - nowNanos,
            () ->
                host.directExecutor()
                    .execute(() -> {
                      flushThrough(coveredCount);
                      onDurable.run();
                    }));
  }

  @Override
  public void readEntries(
      long fromIndex, long throughIndex, int maxBytes, Consumer<List<LogEntry>> callback) {
    runLater(() -> {
      List<LogEntry> entries = new ArrayList<>();
      int sizeBytes = 0;
      for (long index = fromIndex; index <= throughIndex && sizeBytes < maxBytes; index++) {
        LogEntry entry = disk.getEntry(index);
        if (entry == null) {
          break;
        }
        entries.add(entry);
        sizeBytes += entry.payload().size();
      }
      callback.accept(host.readError().getAsBoolean() ? List.of() : entries);
    });
  }

  @Override
  public void writeSnapshot(
      long index, long term, StateMachine.Snapshot writer, Consumer<SnapshotInfo> onDurable) {
    runSnapshotTask(() -> {
      ByteString.Output output = ByteString.newOutput();
      writer.writeTo(output);
      ByteString content = output.toByteString();
      var snapshot = new SnapshotInfo(index, term, content.size(), computeChecksum(content));
      storeSnapshot(snapshot, content);
      onDurable.accept(snapshot);
    });
  }

  @Override
  public void loadSnapshot(SnapshotParser parser) {
    runSnapshotTask(() -> parser.parse(disk.snapshotContent.newInput()).run());
  }

  @Override
  public void readSnapshotChunk(
      SnapshotInfo snapshot, long offset, int maxBytes, Consumer<ByteString> callback) {
    runLater(() -> {
      if (!snapshot.equals(disk.snapshot)) {
        callback.accept(ByteString.EMPTY);
        return;
      }
      int end = (int) Math.min(offset + maxBytes, disk.snapshotContent.size());
      byte[] chunk = disk.snapshotContent.substring((int) offset, end).toByteArray();
      if (host.readError().getAsBoolean() && chunk.length > 0) {
        chunk[0] ^= 1;
      }
      callback.accept(ByteString.copyFrom(chunk));
    });
  }

  @Override
  public void writeReceivedChunk(long offset, ByteString chunk, Runnable onWritten) {
    InvariantViolation.check(offset == 0 || offset == receivedContent.size(), this, () -> "gap");
    receivedContent = offset == 0 ? chunk : receivedContent.concat(chunk);
    runLater(onWritten);
  }

  @Override
  public void finishReceivedSnapshot(SnapshotInfo snapshot, Consumer<Boolean> callback) {
    runSnapshotTask(() -> {
      boolean valid = computeChecksum(receivedContent) == snapshot.checksum();
      if (valid) {
        storeSnapshot(snapshot, receivedContent);
      }
      callback.accept(valid);
    });
  }

  private interface SnapshotTask {
    void run() throws IOException;
  }

  private void runSnapshotTask(SnapshotTask task) {
    InvariantViolation.check(!snapshotInProgress, this, () -> "concurrent snapshot operations");
    snapshotInProgress = true;
    runLater(() -> {
      snapshotInProgress = false;
      try {
        task.run();
      } catch (IOException exception) {
        throw new UncheckedIOException(exception);
      }
    });
  }

  private void storeSnapshot(SnapshotInfo snapshot, ByteString content) {
    InvariantViolation.check(
        snapshot.index() >= disk.getSnapshotIndex(), this, () -> "snapshot index regressed");
    disk.snapshot = snapshot;
    disk.snapshotContent = content;
    copies.recordSnapshot(host.controllerId(), snapshot.index());
  }

  private void runLater(Runnable task) {
    host.thread().schedule(host.delayNanos().getAsLong(), task);
  }

  private void write(Consumer<DiskState> mutation) {
    mutation.accept(written);
    unsyncedWrites.add(mutation);
    writeCount++;
  }

  private void flushThrough(long coveredCount) {
    while (writeCount - unsyncedWrites.size() < coveredCount) {
      unsyncedWrites.remove().accept(disk);
    }
  }

  private static int computeChecksum(ByteString content) {
    CRC32C checksum = new CRC32C();
    checksum.update(content.toByteArray());
    return (int) checksum.getValue();
  }
}
