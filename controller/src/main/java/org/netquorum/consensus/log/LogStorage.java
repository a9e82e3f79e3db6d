package org.netquorum.consensus.log;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.netquorum.consensus.StateMachine;

/**
 * The durable state of one controller: vote, log and newest snapshot.
 *
 * <p>All methods are called on the consensus thread, and none blocks except {@link #recover}.
 * Callbacks run on the consensus thread, never inside the call. Mutations ({@link #saveVote},
 * {@link #append}, {@link #truncateFrom}, {@link #resetTo}, {@link #compactThrough}, {@link
 * #markRepaired}, {@link #saveClusterVersion}) take effect in call order. A crash may lose those
 * that no completed {@link #sync} covers, but must not leave an appended entry without the vote,
 * truncation or reset that was requested before it. A failed write or fsync stops the process, so
 * no callback reports one.
 *
 * <p>A founding member starts with the snapshot of {@code ClusterBootstrap}. A joining controller
 * starts empty.
 */
public interface LogStorage {
  /** What {@link #recover} found. */
  enum Condition {
    /** Everything that was synced is present. A torn, unsynced tail was dropped. */
    CLEAN,
    /** No state was found. Reported by every recovery until {@link #markRepaired}. */
    EMPTY,
    /**
     * A synced record or the snapshot was damaged or missing. The damaged files were moved aside,
     * not deleted. Reported by every recovery until {@link #markRepaired}.
     */
    CORRUPT
  }

  /**
   * The usable state, in which the storage also is from now on.
   *
   * @param vote {@link Vote#NONE} if absent or damaged
   * @param snapshot the newest snapshot, verified against its checksum; null if absent or damaged
   * @param entries consecutive entries up to the first damaged one, beginning at {@code
   *     snapshot.index() + 1}, or at 1 without a snapshot. If the stored log starts later than
   *     that, ends before the snapshot's index, or has another term at that index, the list is
   *     empty and the storage has done {@code resetTo} that first index. The last two cases follow
   *     a crash during snapshot installation and are not corruption.
   */
  record Recovery(
      Condition condition, Vote vote, @Nullable SnapshotInfo snapshot, List<LogEntry> entries) {}

  /** Reads the stored state and makes it durable. Called once, first; it may block. */
  Recovery recover();

  void saveVote(Vote vote);

  /** Returns the version that a release must support to open this storage. */
  int getClusterVersion();

  /** Changes {@link #getClusterVersion} at once, and makes it durable without a {@link #sync}. */
  void saveClusterVersion(int version);

  /** Appends consecutive entries to the end of the log. The list is not modified afterwards. */
  void append(List<LogEntry> entries);

  /** Removes the entries at and after {@code index}, which is above the snapshot's index. */
  void truncateFrom(long index);

  /** Removes all entries; the next one has {@code nextIndex}. A durable snapshot precedes it. */
  void resetTo(long nextIndex);

  /** Allows, without requiring, the removal of entries that a durable snapshot covers. */
  void compactThrough(long index);

  /** Makes later recoveries report {@link Condition#CLEAN} unless they find new damage. */
  void markRepaired();

  /**
   * Runs {@code onDurable} once all earlier mutations are durable. Callbacks run in call order, and
   * one fsync may serve several calls.
   */
  void sync(Runnable onDurable);

  /**
   * Reads consecutive synced entries from {@code fromIndex} through at most {@code throughIndex},
   * and stops after the entry that reaches {@code maxBytes} of payload. The result is empty if the
   * entry at {@code fromIndex} was removed or is damaged.
   */
  void readEntries(
      long fromIndex, long throughIndex, int maxBytes, Consumer<List<LogEntry>> callback);

  /**
   * Runs {@code writer} on the snapshot thread, and makes its output durable as the newest
   * snapshot. The older one is deleted only then. At most one {@code writeSnapshot}, {@link
   * #finishReceivedSnapshot} or {@link #loadSnapshot} is in progress at a time, and the indexes of
   * the stored snapshots never decrease.
   */
  void writeSnapshot(
      long index, long term, StateMachine.Snapshot writer, Consumer<SnapshotInfo> onDurable);

  /**
   * Runs {@code parser} over the content of the newest snapshot on the snapshot thread, then runs
   * the action that it returned on the consensus thread. An exception from the parser stops the
   * process.
   */
  void loadSnapshot(SnapshotParser parser);

  /**
   * Reads {@code min(maxBytes, sizeBytes - offset)} bytes of content for a peer. The result is
   * empty if {@code snapshot} has been replaced or is unreadable, and has another length if its
   * file has.
   */
  void readSnapshotChunk(
      SnapshotInfo snapshot, long offset, int maxBytes, Consumer<ByteString> callback);

  /**
   * Writes content received from a peer to a temporary file, which need not be synced. Offset 0
   * discards any earlier partial content; other offsets are consecutive.
   */
  void writeReceivedChunk(long offset, ByteString chunk, Runnable onWritten);

  /**
   * Makes the received content durable as the newest snapshot and reports true if its size and
   * checksum match {@code snapshot}; otherwise discards it, changes nothing and reports false.
   */
  void finishReceivedSnapshot(SnapshotInfo snapshot, Consumer<Boolean> callback);

  /** Parses the content of a snapshot. */
  interface SnapshotParser {
    Runnable parse(InputStream content) throws IOException;
  }
}
