package org.netquorum.backup;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.List;
import java.util.UUID;
import org.netquorum.config.ControllerConfig;
import org.netquorum.config.SharedSettings;
import org.netquorum.consensus.StateMachine.Snapshot;
import org.netquorum.consensus.election.ClusterBootstrap;
import org.netquorum.consensus.log.LogStorage;
import org.netquorum.model.Member;
import org.netquorum.model.VersionRange;
import org.netquorum.ownership.OwnershipStateMachine;
import org.netquorum.reservation.state.ReservationStateMachine;
import org.netquorum.reservation.state.RestoredSnapshots;
import org.netquorum.storage.FileLogStorage;

/** The snapshot with which every founding member of a new cluster starts. */
public final class InitialState {

  private final String logSecret = UUID.randomUUID().toString();
  private final int clusterVersion;
  private final long index;
  private final SharedSettings settings;
  private final List<Snapshot> states;

  private InitialState(
      int clusterVersion,
      long index,
      SharedSettings settings,
      Snapshot reservations,
      Snapshot owners) {
    this.clusterVersion = clusterVersion;
    this.index = index;
    this.settings = settings;
    states = List.of(reservations, owners);
  }

  /** Returns a state without inventory and reservations. */
  public static InitialState createEmpty(int firstMeterId) throws IOException {
    // The content does not depend on the controller id, and is written once per member.
    ByteString.Output reservations = ByteString.newOutput();
    new ReservationStateMachine(1).captureSnapshot().writeTo(reservations);
    return new InitialState(
        VersionRange.SUPPORTED.max(),
        ClusterBootstrap.NEW_CLUSTER_INDEX,
        SharedSettings.DEFAULT,
        reservations::writeTo,
        OwnershipStateMachine.createEmptySnapshot(0, firstMeterId));
  }

  /** Returns the state of {@code backup}. The first leader raises its identifiers. */
  public static InitialState restoreBackup(Backup backup, int firstMeterId) throws IOException {
    ByteString.Output output = ByteString.newOutput();
    backup.reservations().writeTo(output);
    ByteString reservations = output.toByteString();
    long index = Math.max(backup.index(), ClusterBootstrap.NEW_CLUSTER_INDEX + 1);
    return new InitialState(
        Math.max(backup.clusterVersion(), VersionRange.SUPPORTED.max()),
        index,
        BackupSettings.decodeSettings(reservations),
        RestoredSnapshots.convertSnapshot(reservations, index)::writeTo,
        OwnershipStateMachine.createEmptySnapshot(
            backup.maxEpoch(), firstMeterId, backup.lowestMeterId()));
  }

  public SharedSettings getSettings() {
    return settings;
  }

  public void writeDataDirectory(ControllerConfig config) throws IOException {
    FileLogStorage.initialize(
        config.dataDirectory(),
        config.clusterId(),
        config.id(),
        (storage, onDurable) -> storeSnapshot(storage, config.members(), onDurable));
  }

  public void storeSnapshot(LogStorage storage, List<Member> members, Runnable onDurable) {
    ClusterBootstrap.storeFirstSnapshot(
        storage, members, logSecret, clusterVersion, index, states, onDurable);
  }
}
