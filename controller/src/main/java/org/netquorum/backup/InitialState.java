package org.netquorum.backup;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import org.netquorum.config.ControllerConfig;
import org.netquorum.consensus.StateMachine.Snapshot;
import org.netquorum.consensus.election.ClusterBootstrap;
import org.netquorum.ownership.OwnershipStateMachine;
import org.netquorum.reservation.state.ReservationStateMachine;
import org.netquorum.reservation.state.RestoredSnapshots;
import org.netquorum.storage.FileLogStorage;

/** The snapshot with which every founding member of a new cluster starts. */
public final class InitialState {
  /** More epochs than the old cluster can have issued after the backup. */
  private static final long EPOCH_MARGIN = 1L << 32;

  /**
   * More log entries or decisions than the old cluster can have appended after the backup.
   * Revisions and rule cookies are sequence numbers, which start above the log index, and watchers
   * resume at log indexes. None may get a second meaning.
   */
  private static final long INDEX_MARGIN = 1L << 36;

  private final long index;
  private final List<Snapshot> states;

  private InitialState(long index, Snapshot reservations, long epochFloor, int firstMeterId) {
    this.index = index;
    states =
        List.of(reservations, OwnershipStateMachine.createEmptySnapshot(epochFloor, firstMeterId));
  }

  /** Returns a state without inventory and reservations. */
  public static InitialState createEmpty(int firstMeterId) throws IOException {
    // The content does not depend on the controller id, and is written once per member.
    ByteString.Output reservations = ByteString.newOutput();
    new ReservationStateMachine(1).captureSnapshot().writeTo(reservations);
    return new InitialState(1, reservations::writeTo, 0, firstMeterId);
  }

  /** Returns the state of {@code backup}, with identifiers above those of all earlier clusters. */
  public static InitialState restoreBackup(Backup backup, int firstMeterId, Instant now)
      throws IOException {
    long nowMicros = now.toEpochMilli() * 1000;
    ByteString.Output reservations = ByteString.newOutput();
    backup.reservations().writeTo(reservations);
    return new InitialState(
        computeFloor(backup.index(), INDEX_MARGIN, nowMicros),
        RestoredSnapshots.convertSnapshot(reservations.toByteString(), nowMicros)::writeTo,
        computeFloor(backup.maxEpoch(), EPOCH_MARGIN, nowMicros),
        firstMeterId);
  }

  /**
   * Only the clock orders independent restores, and no cluster issues an identifier per
   * microsecond. {@code margin} would put the floor ahead of later clocks, so it applies only if
   * this one is wrong.
   */
  private static long computeFloor(long backupMaximum, long margin, long nowMicros) {
    return nowMicros > backupMaximum ? nowMicros : backupMaximum + margin;
  }

  public void writeDataDirectory(ControllerConfig config) throws IOException {
    FileLogStorage.initialize(
        config.dataDirectory(),
        config.clusterId(),
        config.id(),
        (storage, onDurable) ->
            ClusterBootstrap.storeFirstSnapshot(
                storage, config.members(), index, states, onDurable));
  }
}
