package org.netquorum.backup;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import org.netquorum.config.ControllerConfig;
import org.netquorum.consensus.StateMachine.Snapshot;
import org.netquorum.consensus.election.ClusterBootstrap;
import org.netquorum.model.IdentifierLowerBounds;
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
  private final List<Snapshot> states;

  private InitialState(int clusterVersion, long index, Snapshot reservations, Snapshot owners) {
    this.clusterVersion = clusterVersion;
    this.index = index;
    states = List.of(reservations, owners);
  }

  /** Returns a state without inventory and reservations. */
  public static InitialState createEmpty(int firstMeterId) throws IOException {
    // The content does not depend on the controller id, and is written once per member.
    ByteString.Output reservations = ByteString.newOutput();
    new ReservationStateMachine(1).captureSnapshot().writeTo(reservations);
    return new InitialState(
        VersionRange.SUPPORTED.max(),
        1,
        reservations::writeTo,
        OwnershipStateMachine.createEmptySnapshot(0, firstMeterId));
  }

  /** Returns the state of {@code backup}, with identifiers above those of all earlier clusters. */
  public static InitialState restoreBackup(Backup backup, int firstMeterId, Instant now)
      throws IOException {
    long nowMicros = now.toEpochMilli() * 1000;
    ByteString.Output reservations = ByteString.newOutput();
    backup.reservations().writeTo(reservations);
    return new InitialState(
        Math.max(backup.clusterVersion(), VersionRange.SUPPORTED.max()),
        IdentifierLowerBounds.computeIndexLowerBound(backup.index(), nowMicros),
        RestoredSnapshots.convertSnapshot(reservations.toByteString(), nowMicros)::writeTo,
        OwnershipStateMachine.createEmptySnapshot(
            IdentifierLowerBounds.computeEpochLowerBound(backup.maxEpoch(), nowMicros),
            firstMeterId,
            backup.lowestMeterId()));
  }

  public void writeDataDirectory(ControllerConfig config) throws IOException {
    FileLogStorage.initialize(
        config.dataDirectory(),
        config.clusterId(),
        config.id(),
        (storage, onDurable) ->
            ClusterBootstrap.storeFirstSnapshot(
                storage, config.members(), logSecret, clusterVersion, index, states, onDurable));
  }
}
