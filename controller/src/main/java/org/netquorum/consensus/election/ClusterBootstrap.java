package org.netquorum.consensus.election;

import java.util.List;
import org.netquorum.consensus.StateMachine;
import org.netquorum.consensus.configuration.Configuration;
import org.netquorum.consensus.log.LogPositions;
import org.netquorum.consensus.log.LogStorage;
import org.netquorum.consensus.log.Vote;
import org.netquorum.consensus.snapshot.SnapshotCodec;
import org.netquorum.consensus.wire.SnapshotHeader;
import org.netquorum.model.Member;

/** Creates the first state of a cluster. Only an explicit {@code init} may use it. */
public final class ClusterBootstrap {
  /** The index of the first snapshot, unless that is a restored backup, which has a higher one. */
  public static final long NEW_CLUSTER_INDEX = LogPositions.NEW_CLUSTER.getIndex();

  private ClusterBootstrap() {}

  /**
   * Stores a snapshot with the state of each strong class as of {@code index}, in a storage that
   * has not been recovered yet. The order of {@code members} is irrelevant.
   *
   * @param logSecret unpredictable, and equal for all of {@code members}
   * @throws IllegalStateException if the storage holds any state
   */
  public static void storeFirstSnapshot(
      LogStorage storage,
      List<Member> members,
      String logSecret,
      int clusterVersion,
      long index,
      List<StateMachine.Snapshot> states,
      Runnable onDurable) {
    LogStorage.Recovery recovery = storage.recover();
    if (recovery.condition() != LogStorage.Condition.EMPTY || recovery.vote().term() != 0) {
      throw new IllegalStateException("the data directory already holds a log");
    }
    SnapshotHeader header =
        SnapshotHeader.newBuilder()
            .setConfiguration(
                Configuration.createRecord(members)
                    .setLogSecret(logSecret)
                    .setClusterVersion(clusterVersion))
            .build();
    storage.saveClusterVersion(clusterVersion);
    storage.saveVote(new Vote(LogPositions.NEW_CLUSTER.getTerm(), 0, 0));
    storage.writeSnapshot(
        index,
        LogPositions.NEW_CLUSTER.getTerm(),
        output -> SnapshotCodec.write(header, states, output),
        _ -> {
          storage.resetTo(index + 1);
          storage.markRepaired();
          storage.sync(onDurable);
        });
  }
}
