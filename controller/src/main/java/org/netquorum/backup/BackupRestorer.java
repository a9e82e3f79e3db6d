package org.netquorum.backup;

import java.io.IOException;
import java.time.Instant;
import java.util.List;
import org.netquorum.config.ControllerConfig;
import org.netquorum.consensus.ClusterBootstrap;
import org.netquorum.ownership.OwnershipStateMachine;
import org.netquorum.storage.FileLogStorage;

/** Writes the data directories of a new cluster that starts from a backup. */
public final class BackupRestorer {
  /** More epochs than the old cluster can have issued after the backup. */
  private static final long EPOCH_MARGIN = 1L << 32;

  /**
   * More log entries than the old cluster can have appended after the backup. Revisions, rule
   * cookies and the resume indexes of watchers are log indexes, and must not get a second meaning.
   */
  private static final long INDEX_MARGIN = 1L << 36;

  private final Backup backup;
  private final long epochFloor;

  /**
   * The floor grows with {@code now}, so that two restores of one backup do not share epochs
   * either.
   */
  public BackupRestorer(Backup backup, Instant now) {
    this.backup = backup;
    epochFloor = Math.max(backup.maxEpoch() + EPOCH_MARGIN, now.toEpochMilli() * 1000);
  }

  public void initializeData(ControllerConfig config) throws IOException {
    FileLogStorage.initialize(
        config.dataDirectory(),
        config.clusterId(),
        config.id(),
        (storage, onDurable) ->
            ClusterBootstrap.initializeFromSnapshot(
                storage,
                config.members(),
                backup.index() + INDEX_MARGIN,
                List.of(
                    backup.reservations(), OwnershipStateMachine.createEmptySnapshot(epochFloor)),
                onDurable));
  }
}
