package org.netquorum.southbound.rules;

import static org.netquorum.model.SwitchCondition.COMMAND_BACKLOG;

/**
 * Raises {@code COMMAND_BACKLOG} once an entry has waited a whole period for a switch that makes
 * progress, and the queue needs more than another period. The condition ends with the queue.
 */
final class BacklogDetector {
  private static final int PERIOD_TICKS = 50;

  /** A shorter queue takes little of the writes' windows, and may be due to a busy controller. */
  private static final int MIN_QUEUED_COUNT = 64;

  private final OwnedSwitchState owned;
  private int periodTicks;
  private int initialQueuedCount;
  private int dequeuedCount;

  BacklogDetector(OwnedSwitchState owned) {
    this.owned = owned;
  }

  void close() {
    owned.clearCondition(COMMAND_BACKLOG);
  }

  void onDequeued() {
    dequeuedCount++;
  }

  void tick(int elapsedTicks, int queuedCount) {
    if (queuedCount == 0) {
      owned.clearCondition(COMMAND_BACKLOG);
    }
    periodTicks += elapsedTicks;
    if (periodTicks < PERIOD_TICKS && initialQueuedCount >= MIN_QUEUED_COUNT) {
      return;
    }
    int backlogCount = Math.min(initialQueuedCount, queuedCount);
    if (backlogCount >= MIN_QUEUED_COUNT && backlogCount > dequeuedCount && dequeuedCount > 0) {
      owned.raiseCondition(COMMAND_BACKLOG, "has a backlog of rule changes");
    }
    periodTicks = 0;
    initialQueuedCount = queuedCount;
    dequeuedCount = 0;
  }
}
