package org.netquorum.southbound.rules;

import org.jspecify.annotations.Nullable;
import org.netquorum.model.ReservationRecord;
import org.netquorum.southbound.openflow.ControllerMessage.Command;
import org.netquorum.southbound.openflow.FlowRule;

/**
 * A rule or meter that converges to its expected state one command at a time. Its next command is
 * chosen only after the outcome of the previous one is known, so a switch that reorders the
 * commands of a batch, or refuses some of them, cannot break a dependency.
 */
abstract class TableEntry {
  /** Where the entry is in its {@link CommandWriter}. */
  enum Stage {
    IDLE,
    DEFERRED,
    QUEUED,
    IN_FLIGHT,
    /** In flight, and the command deletes a rule. */
    DELETING,
    REFUSED,
    /** Refused, and queued behind all other commands. */
    RETRYING
  }

  Stage stage = Stage.IDLE;

  /** Whether the entry was enqueued again while its command was in flight. */
  boolean hasChanged;

  /** The end of the grace period, while the stage is {@code DEFERRED}. */
  long dueNanos;

  /** The meter that the next command may change, or 0; see {@link MeterInspector}. */
  int inspectedMeterId;

  /** Whether the entry is urgent while it {@linkplain #isInterrupted() is interrupted}. */
  boolean isPromoted;

  /** Returns the meter of the installed rule, or 0. */
  int getMeterId() {
    return 0;
  }

  /** Returns whether the next command deletes something that packets in flight may still use. */
  boolean needsGracePeriod() {
    return false;
  }

  /** Returns whether the switch is known to hold a rule of this entry. */
  boolean hasInstalledRule() {
    return false;
  }

  /**
   * Returns the rule that the switch is known to hold, or null if it holds none or its content is
   * unknown.
   */
  @Nullable FlowRule getInstalledRule() {
    return null;
  }

  /** Returns whether a rule with the cookie of {@code createdRevision} must stay on the switch. */
  boolean needsCookie(long createdRevision) {
    return false;
  }

  /**
   * Returns whether the missing rule interrupts traffic that was confirmed. Such rules get the free
   * entries of a table first.
   */
  boolean isUrgent() {
    return false;
  }

  /** Returns whether the rule is that of a record that {@link #hasLostConfirmation}. */
  boolean isInterrupted() {
    return false;
  }

  /** Returns whether an active {@code record} was confirmed once, and has no confirmed path. */
  static boolean hasLostConfirmation(ReservationRecord record) {
    return record.phase() == ReservationRecord.Phase.ACTIVE
        && record.confirmedRevision() != 0
        && record.paths().getFirst().revision() > record.confirmedRevision();
  }

  /** Returns the next command, or null if the entry has converged or is waiting. */
  abstract @Nullable Command getNextCommand();

  /** The switch has executed {@code command}. */
  abstract void onSucceeded(Command command);

  /** The switch has refused the command. Returns whether another command must follow at once. */
  boolean onRefused() {
    return false;
  }
}
