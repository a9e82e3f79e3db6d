package org.netquorum.consensus.replica;

import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.netquorum.consensus.Timing;
import org.netquorum.consensus.configuration.IncarnationTable;
import org.netquorum.consensus.log.EntryObserver;
import org.netquorum.consensus.log.HostRecords;
import org.netquorum.consensus.log.LocalLog;
import org.netquorum.consensus.log.LogPositions;
import org.netquorum.consensus.log.LogStorage;
import org.netquorum.consensus.log.Vote;
import org.netquorum.consensus.wire.EntryPayload;
import org.netquorum.consensus.wire.LogPosition;
import org.netquorum.consensus.wire.ReplicaStatus;
import org.netquorum.consensus.wire.RuntimeRecord;
import org.netquorum.quorum.Participation;
import org.netquorum.runtime.Scheduler;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Whether this boot's disk can be trusted. A boot is confirmed at once if the runtime record shows
 * that its predecessor was confirmed and that the disk holds everything that it promised.
 *
 * <p>Without that record, a restored backup looks like a clean restart. The boot is then
 * unconfirmed until it durably holds a committed entry that names its incarnation. That entry
 * follows everything that an earlier incarnation can have acknowledged.
 */
public final class RecoveryState implements EntryObserver {
  private static final Logger LOGGER = LoggerFactory.getLogger(RecoveryState.class);
  private static final long ACCEPTANCE_NANOS = 10_000 * Timing.MILLISECOND;

  private final int localId;
  private final Scheduler scheduler;
  private final LogStorage storage;
  private final HostRecords records;
  private final IncarnationTable incarnations;
  private final RuntimeRecord.Builder record = RuntimeRecord.newBuilder();
  private ReplicaStatus status;
  private long entryIndex;
  private LogPosition entryPosition = LogPosition.getDefaultInstance();

  /**
   * The entry whose commit, in its own term, carried this boot's entry with it, or null. Every
   * entry that is ordered after it also follows it in the log. That is not true of the boot's
   * entry: if a later leader commits it, a leader in between may have named the same boot again.
   */
  private @Nullable LogPosition commitPosition;

  private boolean confirming;
  private long tickCount;
  private long leaseExpiryTick;
  private long acceptedUntilNanos;
  private List<Integer> reachableIds = List.of();
  private final Set<Integer> awaitedIds = new TreeSet<>();

  /** This observer must see each entry before {@code incarnations} does. */
  public RecoveryState(
      int localId,
      long incarnation,
      Scheduler scheduler,
      LogStorage storage,
      HostRecords records,
      IncarnationTable incarnations) {
    this.localId = localId;
    this.scheduler = scheduler;
    this.storage = storage;
    this.records = records;
    this.incarnations = incarnations;
    status = ReplicaStatus.newBuilder().setIncarnation(incarnation).build();
    acceptedUntilNanos = scheduler.getNanos();
  }

  public static Participation getParticipation(ReplicaStatus status) {
    if (status.getConfirmed()) {
      return Participation.CONFIRMED;
    }
    return status.getDamaged() ? Participation.DAMAGED : Participation.UNCONFIRMED;
  }

  public ReplicaStatus getStatus() {
    return status;
  }

  public long getIncarnation() {
    return status.getIncarnation();
  }

  public boolean isConfirmed() {
    return status.getConfirmed();
  }

  /** Returns the first entry that names this incarnation, or 0. */
  public long getEntryIndex() {
    return entryIndex;
  }

  /** Returns whether running peers may not yet have announced themselves to this boot. */
  public boolean isDiscovering() {
    return tickCount < Timing.DISCOVERY_TICKS;
  }

  public void onTick() {
    tickCount++;
  }

  /**
   * Notes if the recovered log ends at {@code lastEntry} because an operator has put it there. A
   * return to old data directories deletes the membership record, which every release that gives
   * terms an id has written. This must precede the creation of a new record.
   */
  public void detectRestoredLog(LogPosition lastEntry) {
    boolean lacksRecord =
        lastEntry.getTermId() != 0 && records.getMembership().getMembersCount() == 0;
    if (lacksRecord) {
      records.writeRestoredMark(true);
    }
    status =
        status.toBuilder()
            .setRestored(
                lacksRecord
                    || records.hasRestoredMark()
                    || LogPositions.isRestoredBackup(lastEntry))
            .build();
  }

  /**
   * Returns whether a leader that {@code voters} elect may lack entries that took effect. A
   * confirmed voter has lost none, or holds the entry that already records their loss. A restored
   * minority is a rollback, which the quorum tolerates.
   */
  public static boolean followsRestore(Collection<ReplicaStatus> voters) {
    return 2 * voters.stream().filter(ReplicaStatus::getRestored).count() > voters.size()
        && voters.stream().noneMatch(ReplicaStatus::getConfirmed);
  }

  private ReplicaStatus createConfirmedStatus(LogPosition confirmation) {
    if (status.getRestored()) {
      records.writeRestoredMark(false);
    }
    return ReplicaStatus.newBuilder()
        .setIncarnation(getIncarnation())
        .setConfirmed(true)
        .setConfirmation(confirmation)
        .build();
  }

  /**
   * Compares the recovered {@code log} with the runtime record, and takes the record over. Returns
   * the last entry that the predecessor knew to be committed.
   */
  public LogPosition resumeRecord(LocalLog log, LogStorage.Condition condition) {
    RuntimeRecord previous = records.getRuntimeRecord();
    ReplicaStatus.Builder resumed = status.toBuilder();
    if (condition != LogStorage.Condition.CLEAN) {
      LOGGER.warn("The stored log is {}; it will be copied from the peers", condition);
      resumed.setDamaged(true);
    } else if (previous.getStatus().getDamaged()
        || hasLostVote(log.getVote(), previous)
        || LogPositions.isAfter(previous.getDurable(), log.getLastPosition())) {
      LOGGER.warn(
          "The data directory lacks state that an earlier process on this host had stored; it will be copied from the peers");
      resumed.setDamaged(true);
    } else if (previous.getStatus().getConfirmed()
        && !incarnations.isReplaced(localId, previous.getStatus())) {
      resumed = createConfirmedStatus(previous.getStatus().getConfirmation()).toBuilder();
      confirming = true;
    }
    status = resumed.build();
    if (log.containsEntry(previous.getCommitted())) {
      record.setCommitted(previous.getCommitted());
    }
    log.setPromiseRecorder(this::recordPromises);
    return record.getCommitted();
  }

  /** Lets a later process on this host recognize a fork, instead of truncating its log. */
  public void recordCommit(LogPosition committed) {
    if (committed.getIndex() > record.getCommitted().getIndex()) {
      record.setCommitted(committed);
      writeRecord();
    }
  }

  /** Ends the confirmation of a process that was replaced, for its successors on this host too. */
  public void revoke() {
    status = status.toBuilder().clearConfirmed().clearConfirmation().build();
    writeRecord();
  }

  /**
   * Confirms this incarnation if its entry is within the durable committed prefix, and any lease of
   * its predecessor has expired. That process may still run and answer reads, and would miss a
   * write that counts this one toward W.
   */
  public void confirmThrough(LogPosition committed, long currentTerm, Runnable onConfirmed) {
    if (commitPosition == null
        && entryIndex > 0
        && entryIndex <= committed.getIndex()
        && committed.getTerm() == currentTerm) {
      commitPosition = committed;
    }
    if (confirming || commitPosition == null || tickCount < leaseExpiryTick) {
      return;
    }
    confirming = true;
    // A replacement that is already in the log must stay ordered after the confirmation.
    boolean replaced = LogPositions.isAfter(incarnations.getReplacement(localId), entryPosition);
    LogPosition position = replaced ? entryPosition : commitPosition;
    Runnable confirm =
        () -> {
          status = createConfirmedStatus(position);
          writeRecord();
          onConfirmed.run();
        };
    if (status.getDamaged()) {
      // Otherwise a crash would make a disk that others rely on count as damaged again.
      storage.markRepaired();
      storage.sync(confirm);
    } else {
      confirm.run();
    }
  }

  public void acceptDisks() {
    acceptedUntilNanos = scheduler.getNanos() + ACCEPTANCE_NANOS;
    awaitedIds.retainAll(reachableIds);
  }

  public void setReachableIds(List<Integer> ids) {
    reachableIds = ids;
    if (!areDisksAccepted()) {
      awaitedIds.clear();
    }
    awaitedIds.addAll(ids);
  }

  /**
   * Returns the controllers that are reachable, or have been since the disks were accepted. The
   * operator has accepted only the loss of what none of them holds.
   */
  public List<Integer> getAwaitedIds() {
    return List.copyOf(awaitedIds);
  }

  public void endDiskAcceptance() {
    acceptedUntilNanos = scheduler.getNanos();
  }

  public boolean areDisksAccepted() {
    return scheduler.getNanos() < acceptedUntilNanos;
  }

  @Override
  public void onAppended(long index, EntryPayload payload) {
    if (entryIndex == 0
        && payload.getConfirmation().getControllerId() == localId
        && payload.getConfirmation().getIncarnation() == getIncarnation()) {
      entryIndex = index;
      entryPosition = payload.getConfirmation().getPosition();
      // The predecessor requested its last lease before the leader created this entry.
      boolean hasPredecessor = incarnations.getReplacement(localId).getIndex() > 0;
      leaseExpiryTick = hasPredecessor ? tickCount + Timing.LEASE_TICKS : 0;
    }
  }

  @Override
  public void onTruncated(long index) {
    if (commitPosition == null && entryIndex >= index) {
      entryIndex = 0;
    }
  }

  private static boolean hasLostVote(Vote stored, RuntimeRecord previous) {
    Vote recorded =
        new Vote(previous.getTerm(), previous.getVotedId(), previous.getVotedIncarnation());
    return stored.term() < recorded.term()
        || (stored.term() == recorded.term()
            && recorded.candidateId() != 0
            && !stored.equals(recorded));
  }

  private void recordPromises(Vote vote, LogPosition durable) {
    record
        .setTerm(vote.term())
        .setVotedId(vote.candidateId())
        .setVotedIncarnation(vote.candidateIncarnation())
        .setDurable(durable);
    writeRecord();
  }

  private void writeRecord() {
    records.writeRuntimeRecord(record.setStatus(status).build());
  }
}
