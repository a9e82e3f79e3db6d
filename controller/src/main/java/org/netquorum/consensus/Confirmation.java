package org.netquorum.consensus;

import org.netquorum.consensus.wire.EntryPayload;
import org.netquorum.consensus.wire.ReplicaStatus;
import org.netquorum.model.Scheduler;
import org.netquorum.quorum.Participation;

/**
 * Whether this boot's disk can be trusted. A restored backup looks like a clean restart, so every
 * boot is unconfirmed until it durably holds a committed entry that names its incarnation. That
 * entry follows everything that an earlier incarnation can have acknowledged.
 */
final class Confirmation implements EntryObserver {
  private static final long ACCEPTANCE_NANOS = 10_000 * Timing.MILLISECOND;

  private final int localId;
  private final Scheduler scheduler;
  private final LogStorage storage;
  private ReplicaStatus status;
  private long entryIndex;
  private boolean confirming;
  private long acceptedUntilNanos;

  Confirmation(int localId, long incarnation, Scheduler scheduler, LogStorage storage) {
    this.localId = localId;
    this.scheduler = scheduler;
    this.storage = storage;
    status = ReplicaStatus.newBuilder().setIncarnation(incarnation).build();
    acceptedUntilNanos = scheduler.getNanos();
  }

  static Participation getParticipation(ReplicaStatus status) {
    if (status.getConfirmed()) {
      return Participation.CONFIRMED;
    }
    return status.getDamaged() ? Participation.DAMAGED : Participation.UNCONFIRMED;
  }

  ReplicaStatus getStatus() {
    return status;
  }

  long getIncarnation() {
    return status.getIncarnation();
  }

  boolean isConfirmed() {
    return status.getConfirmed();
  }

  /** Returns the first entry that names this incarnation, or 0. */
  long getEntryIndex() {
    return entryIndex;
  }

  void markDamaged() {
    status = status.toBuilder().setDamaged(true).build();
  }

  /** Confirms this incarnation if its entry is within the durable committed prefix. */
  void confirmThrough(long index, Runnable onConfirmed) {
    if (confirming || entryIndex == 0 || entryIndex > index) {
      return;
    }
    confirming = true;
    Runnable confirm =
        () -> {
          status = status.toBuilder().setConfirmed(true).setDamaged(false).build();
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

  void acceptDisks() {
    acceptedUntilNanos = scheduler.getNanos() + ACCEPTANCE_NANOS;
  }

  void endDiskAcceptance() {
    acceptedUntilNanos = scheduler.getNanos();
  }

  boolean areDisksAccepted() {
    return scheduler.getNanos() < acceptedUntilNanos;
  }

  @Override
  public void onAppended(long index, EntryPayload payload) {
    if (entryIndex == 0
        && payload.getConfirmation().getControllerId() == localId
        && payload.getConfirmation().getIncarnation() == getIncarnation()) {
      entryIndex = index;
    }
  }

  @Override
  public void onTruncated(long index) {
    if (!confirming && entryIndex >= index) {
      entryIndex = 0;
    }
  }
}
