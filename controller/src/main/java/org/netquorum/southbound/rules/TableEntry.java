package org.netquorum.southbound.rules;

import org.jspecify.annotations.Nullable;

/**
 * Something in a switch that the {@link Reconciler} brings to its desired state, one command at a
 * time. The next command is chosen only after the outcome of the previous one is known, so a switch
 * that reorders the commands of a batch, or refuses some of them, cannot break a dependency.
 */
abstract class TableEntry {
  /** Where the entry is in its reconciler. */
  enum Stage {
    IDLE,
    /** Unused, and deleted after the grace period or when its table entry is needed. */
    DEFERRED,
    QUEUED,
    /** Needs a table entry that commands in flight may free. */
    WAITING,
    IN_FLIGHT
  }

  /** Whether the next command deletes something that is no longer desired, and when. */
  enum Deletion {
    NONE,
    /** Packets in flight may still use it. */
    AFTER_GRACE_PERIOD,
    /** No packet has used it. */
    AT_ONCE
  }

  // The remaining fields are the state of the reconciler, kept here to save a lookup.
  Stage stage = Stage.IDLE;

  /** The end of the grace period, while the stage is {@code DEFERRED}. */
  long dueNanos;

  /** The priority at the listing, until the switch holds a rule of the entry. */
  EntryPriority listedPriority = EntryPriority.NEW;

  /** The bits of the steps that were sent since the last success, retry or change of an input. */
  byte attemptedSteps;

  /** Whether {@link RefusalTracker} has a retry scheduled. */
  boolean awaitsRetry;

  /** Whether the switch has refused an addition as full since the last success. */
  boolean wasTableFull;

  /** Whether a client's write waits for this entry, rather than a restoration or other move. */
  boolean isRequested;

  /** Forgets the state of the reconciler. */
  void reset() {
    stage = Stage.IDLE;
    listedPriority = EntryPriority.NEW;
    attemptedSteps = 0;
    awaitsRetry = false;
    wasTableFull = false;
  }

  final boolean wasAttempted(TableChange.Step step) {
    return (attemptedSteps & step.getBit()) != 0;
  }

  EntryPriority getPriority() {
    return EntryPriority.NEW;
  }

  /** Returns whether a refused addition must leave the free entries of the switch to others. */
  boolean isWithheld() {
    return false;
  }

  /** Returns whether the entry precedes all others, since its next command may be a switchover. */
  boolean isUrgent() {
    return false;
  }

  Deletion getDeletion() {
    return Deletion.NONE;
  }

  /**
   * Returns the first difference from the desired state that was not attempted, or null. No command
   * of this entry is in flight during the call.
   */
  abstract @Nullable TableChange findNextChange();

  /** Returns whether a task waits for the flow cache once {@code change} has succeeded. */
  boolean needsRevalidation(TableChange change) {
    return false;
  }

  void onSent(TableChange change) {}

  abstract void onSucceeded(TableChange change);

  /** {@code isFinal} is false if the command is sent again as soon as an entry is free. */
  void onRefused(TableChange change, boolean isFinal) {}
}
