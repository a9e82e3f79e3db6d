package org.netquorum.consensus;

import java.util.List;
import org.netquorum.consensus.wire.EntryPayload;
import org.netquorum.model.Member;

/** Creates the first state of a cluster. Only an explicit {@code init} may use it. */
public final class ClusterBootstrap {
  private ClusterBootstrap() {}

  /** Returns the entry that every founding member stores; the order of members is irrelevant. */
  public static LogEntry createFirstEntry(List<Member> members) {
    return new LogEntry(
        1,
        1,
        EntryPayload.newBuilder()
            .setConfiguration(Configuration.createRecord(members))
            .build()
            .toByteString());
  }

  /**
   * Stores the first state in a storage that has not been recovered yet.
   *
   * @throws IllegalStateException if the storage holds any state
   */
  public static void initialize(LogStorage storage, List<Member> members, Runnable onDurable) {
    startFirstTerm(storage);
    storage.append(List.of(createFirstEntry(members)));
    storage.markRepaired();
    storage.sync(onDurable);
  }

  /** As {@link #initialize}, with the state of each strong class as of {@code index}. */
  public static void initializeFromSnapshot(
      LogStorage storage,
      List<Member> members,
      long index,
      List<StateMachine.Snapshot> states,
      Runnable onDurable) {
    startFirstTerm(storage);
    storage.writeSnapshot(
        index,
        1,
        output -> SnapshotCodec.write(Configuration.createRecord(members).build(), states, output),
        _ -> {
          storage.resetTo(index + 1);
          storage.markRepaired();
          storage.sync(onDurable);
        });
  }

  private static void startFirstTerm(LogStorage storage) {
    LogStorage.Recovery recovery = storage.recover();
    if (recovery.condition() != LogStorage.Condition.EMPTY || recovery.vote().term() != 0) {
      throw new IllegalStateException("the data directory already holds a log");
    }
    storage.saveVote(new Vote(1, 0, 0));
  }
}
