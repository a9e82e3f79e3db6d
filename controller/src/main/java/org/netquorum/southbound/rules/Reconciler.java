package org.netquorum.southbound.rules;

import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.netquorum.model.TableKind;
import org.netquorum.runtime.Scheduler;
import org.netquorum.runtime.TimeSlicedExecutor;
import org.netquorum.southbound.openflow.ControllerMessage.AddRule;
import org.netquorum.southbound.openflow.SwitchMessage.ErrorReply;
import org.netquorum.southbound.rules.CommandWriter.Batch;
import org.netquorum.southbound.rules.CommandWriter.SentCommand;
import org.netquorum.southbound.rules.TableEntry.Deletion;
import org.netquorum.southbound.rules.TableEntry.Stage;

/**
 * Writes the difference between the desired and the installed state of one switch, from one listing
 * until the next. It knows no kind of rule: it decides only which {@link TableEntry} sends next.
 *
 * <ul>
 *   <li>The rules that the listing lacks are written one {@link EntryPriority} after the other.
 *   <li>An addition to a full table waits for the deletion of unused entries, which then skip their
 *       grace period. Freed entries go to the highest priority.
 *   <li>Otherwise additions precede deletions, and retries take what both leave.
 *   <li>Switchovers go first. The entries of clients' writes and those of background moves take
 *       turns.
 * </ul>
 */
public final class Reconciler {
  /** The time that an unused rule or meter stays, for the packets that are still on its path. */
  private static final long GRACE_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);

  /**
   * Deletions get only what additions leave of the window, which favors a burst of restorations.
   * Once the oldest is this long overdue they get half, which bounds their backlog: each other
   * command causes at most one deletion.
   */
  private static final long DELETION_OVERDUE_NANOS = 3 * GRACE_PERIOD_NANOS;

  /**
   * Retries, and deletions that are not overdue, fill at most this fraction of the window, so they
   * delay a new command only briefly.
   */
  private static final int BACKGROUND_DIVISOR = 4;

  /** Entries that need no command take no part of the window, so this bounds one flush. */
  private static final int MAX_CONVERGED_COUNT = 512;

  private final Scheduler scheduler;
  private final TimeSlicedExecutor ruleTasks;
  private final OwnedSwitchState owned;
  private final Runnable onReconciled;
  private final CommandWriter writer;
  private final TableOccupancy rules;
  private final TableOccupancy meters;
  private final List<TableOccupancy> tables;
  private final RefusalTracker refusals;
  private final BacklogDetector backlogDetector;
  private final EntryQueue queued = new EntryQueue();

  /** The queued entries of clients' writes. An entry may be in both queues. */
  private final ArrayDeque<TableEntry> requested = new ArrayDeque<>(0);

  /** See {@link TableEntry#isUrgent}. An entry may be in another queue too. */
  private final ArrayDeque<TableEntry> urgent = new ArrayDeque<>(0);

  private final Runnable flushTask = this::flush;

  /** The lowest priority that may send. It advances whenever nothing is in flight. */
  private EntryPriority phase = EntryPriority.STATIC;

  /** The remainder of the deletions' share in halves of a command, for the next batch. */
  private int deletionCredit;

  /** Unless this is set, due deletions wait for the next batch or probe, which saves a write. */
  private boolean startsBatchForDeletions;

  private @Nullable Runnable afterDeletionsTask;
  private long awaitedDueNanos;
  private int convergedCount;
  private boolean isTurnOfRequests;
  private boolean isFlushScheduled;
  private boolean isFlushInForeground;
  private boolean hasWrittenDifference;
  private boolean isOpen;

  public Reconciler(
      OwnedSwitchState owned, CommandWriter writer, Runnable rereadTables, Runnable onReconciled) {
    this.owned = owned;
    this.onReconciled = onReconciled;
    this.writer = writer;
    scheduler = owned.getRules().getContext().scheduler();
    ruleTasks = owned.getRules().getContext().ruleTasks();
    backlogDetector = new BacklogDetector(owned);
    refusals =
        new RefusalTracker(
            owned,
            () ->
                scheduler.execute(() -> {
                  if (isOpen) {
                    rereadTables.run();
                  }
                }));
    rules = new TableOccupancy(new TableLimit(owned, TableKind.RULES, this));
    meters = new TableOccupancy(new TableLimit(owned, TableKind.METERS, this));
    tables = List.of(rules, meters);
  }

  RefusalTracker getRefusals() {
    return refusals;
  }

  TableOccupancy getOccupancy(TableKind kind) {
    return kind == TableKind.RULES ? rules : meters;
  }

  /** Returns whether the switch has processed the difference from its listing. */
  public boolean hasWrittenDifference() {
    return hasWrittenDifference;
  }

  /** Runs {@code task} once the deletions that are deferred now have been sent. One call only. */
  void runAfterDeletions(Runnable task) {
    afterDeletionsTask = task;
    awaitedDueNanos = scheduler.getNanos() + GRACE_PERIOD_NANOS;
  }

  /**
   * Queues the entries of a listed switch by their listed priorities. The first flush confirms its
   * installed rules, so it does not wait behind the listings of the other switches of a takeover.
   */
  void start(List<RuleEntry> entries) {
    isOpen = true;
    scheduleFlush(/* isForeground= */ true);
    entries.forEach(this::enqueue);
  }

  /** Discards all queued commands. */
  void close() {
    isOpen = false;
    backlogDetector.close();
  }

  /** An input of {@code entry} has changed. */
  void enqueue(TableEntry entry) {
    entry.attemptedSteps = 0;
    if (isOpen && entry.stage != Stage.IN_FLIGHT && !tryDefer(entry)) {
      addToQueue(entry);
    }
  }

  /** Counts {@code meter} as unused, and returns the task that enqueues its deletion. */
  Runnable holdMeterDeletion(TableEntry meter) {
    meters.addCachedCount(1);
    return () -> {
      meters.addCachedCount(-1);
      enqueue(meter);
      if (meters.hasWaitingEntries()) {
        scheduleFlush();
      }
    };
  }

  /** Evaluates {@code entry} within this call, so that its confirmation waits in no queue. */
  void evaluate(TableEntry entry) {
    if (entry.stage != Stage.IN_FLIGHT && !tryDefer(entry)) {
      if (entry.findNextChange() == null) {
        refusals.removeIfConverged(entry);
      } else {
        addToQueue(entry);
      }
    }
  }

  private void addToQueue(TableEntry entry) {
    if (phase == EntryPriority.NEW && entry.isUrgent()) {
      entry.stage = Stage.QUEUED;
      urgent.add(entry);
      scheduleFlush();
    } else if (entry.stage != Stage.QUEUED) {
      entry.stage = Stage.QUEUED;
      if (entry.isRequested && phase == EntryPriority.NEW) {
        requested.add(entry);
      } else {
        queued.add(entry, entry.listedPriority.precedes(phase) ? phase : entry.listedPriority);
      }
      scheduleFlush();
    }
  }

  /** {@code entry} has become {@link TableEntry#isRequested}. */
  void promoteEntry(TableEntry entry) {
    if (entry.stage == Stage.QUEUED && phase == EntryPriority.NEW) {
      requested.add(entry);
      scheduleFlush();
    }
  }

  private @Nullable TableEntry pollQueued() {
    if (!urgent.isEmpty()) {
      return urgent.remove();
    }
    isTurnOfRequests = !isTurnOfRequests;
    return !requested.isEmpty() && (isTurnOfRequests || queued.isEmpty())
        ? requested.remove()
        : queued.poll(phase);
  }

  private int getQueuedCount() {
    return urgent.size() + requested.size() + queued.getSize();
  }

  private boolean tryDefer(TableEntry entry) {
    Deletion deletion = entry.getDeletion();
    if (deletion == Deletion.NONE || entry.attemptedSteps != 0) {
      return false;
    }
    if (entry.stage != Stage.DEFERRED) {
      boolean isDue = deletion == Deletion.AT_ONCE;
      entry.stage = Stage.DEFERRED;
      entry.dueNanos = scheduler.getNanos() + (isDue ? 0 : GRACE_PERIOD_NANOS);
      (entry instanceof RuleEntry ? rules : meters).addDeferred(entry, isDue);
      if (isDue) {
        startsBatchForDeletions = true;
        scheduleFlush();
      }
    }
    return true;
  }

  /** A flush for a switchover or a client's write overtakes those for background moves. */
  private void scheduleFlush() {
    scheduleFlush(/* isForeground= */ !urgent.isEmpty() || !requested.isEmpty());
  }

  private void scheduleFlush(boolean isForeground) {
    if (!isFlushScheduled || (isForeground && !isFlushInForeground)) {
      isFlushScheduled = true;
      isFlushInForeground = isForeground;
      ruleTasks.execute(flushTask, isForeground);
    }
  }

  public void tick(long nowNanos, int elapsedTicks) {
    writer.tick(elapsedTicks);
    backlogDetector.tick(elapsedTicks, getQueuedCount());
    refusals.tick(nowNanos);
    rules.getLimit().tick(nowNanos);
    meters.getLimit().tick(nowNanos);
    if (refusals.hasRetries()) {
      scheduleFlush();
    }
    if (hasDeletionDue(nowNanos) && writer.isProbeDue(nowNanos) && isOpen) {
      startsBatchForDeletions = true;
      sendBatch();
    }
    if (afterDeletionsTask != null
        && nowNanos - awaitedDueNanos >= 0
        && !hasDeletionDue(awaitedDueNanos)) {
      Runnable task = afterDeletionsTask;
      writer.runAfterInspections(() -> {
        if (isOpen) {
          task.run();
        }
      });
      afterDeletionsTask = null;
    }
  }

  private void flush() {
    isFlushScheduled = false;
    if (isOpen) {
      sendBatch();
    }
  }

  private void sendBatch() {
    int freeCount = writer.getFreeCount();
    convergedCount = 0;
    sendWaiting();
    sendQueued(urgent.isEmpty() ? allocateDeletionShare(freeCount) : 0);
    if (startsBatchForDeletions || writer.hasOpenBatch()) {
      sendDueDeletions();
    }
    sendQueued(0);
    sendWaiting();
    boolean hasBacklog = writer.getFreeCount() <= 0 || getQueuedCount() > 0;
    if (phase == EntryPriority.NEW && (writer.hasOpenBatch() || writer.getInFlightCount() == 0)) {
      sendRetries(Math.max(0, writer.getFreeCount() - Math.ceilDiv(freeCount, BACKGROUND_DIVISOR)));
      sendWaiting();
    }
    boolean isInterrupted = convergedCount >= MAX_CONVERGED_COUNT;
    if (writer.hasOpenBatch()) {
      writer.endBatch(hasBacklog);
    } else if (writer.getInFlightCount() == 0 && !isInterrupted) {
      markDifferenceWritten();
    }
    if (isInterrupted) {
      scheduleFlush();
    }
  }

  /** Returns how many of the next {@code freeCount} commands are reserved for deletions. */
  private int allocateDeletionShare(int freeCount) {
    long nowNanos = scheduler.getNanos();
    if (freeCount <= 0 || !hasDeletionDue(nowNanos - DELETION_OVERDUE_NANOS)) {
      return 0;
    }
    deletionCredit += freeCount;
    int deletionCount = deletionCredit / 2;
    deletionCredit %= 2;
    return deletionCount;
  }

  private boolean hasDeletionDue(long nanos) {
    return rules.hasDeletionDue(nanos) || meters.hasDeletionDue(nanos);
  }

  private void sendQueued(int reservedCount) {
    while (writer.getFreeCount() > reservedCount && convergedCount < MAX_CONVERGED_COUNT) {
      TableEntry entry = pollQueued();
      if (entry != null) {
        backlogDetector.onDequeued();
        if (entry.stage == Stage.QUEUED) {
          sendNextChange(entry);
        }
      } else if (phase == EntryPriority.NEW
          || writer.getInFlightCount() > 0
          || tables.stream().anyMatch(TableOccupancy::hasWaitingEntries)) {
        return;
      } else {
        phase = EntryPriority.values()[phase.ordinal() + 1];
      }
    }
  }

  private void sendDueDeletions() {
    long nowNanos = scheduler.getNanos();
    int windowSize = writer.getFreeCount() + writer.getInFlightCount();
    while (writer.getFreeCount() > 0
        && hasDeletionDue(
            writer.getInFlightCount() < Math.ceilDiv(windowSize, BACKGROUND_DIVISOR)
                ? nowNanos
                : nowNanos - DELETION_OVERDUE_NANOS)) {
      sendNextChange((rules.hasOlderDeletion(meters) ? rules : meters).removeDeferred());
    }
    startsBatchForDeletions = hasDeletionDue(nowNanos);
  }

  private void sendWaiting() {
    for (TableOccupancy table : tables) {
      TableEntry entry;
      while (writer.getFreeCount() > 0 && (entry = table.pollWaitingOrDeferred()) != null) {
        sendNextChange(entry);
      }
    }
  }

  /** A switch may reorder a batch, so its retries have one priority. */
  private void sendRetries(int reservedCount) {
    EntryPriority priority = refusals.getRetryPriority();
    TableEntry entry;
    while (writer.getFreeCount() > reservedCount
        && (entry = refusals.pollRetry(priority)) != null) {
      sendNextChange(entry);
    }
  }

  private void sendNextChange(TableEntry entry) {
    entry.stage = Stage.IDLE;
    TableChange change = entry.findNextChange();
    if (change == null) {
      convergedCount++;
      refusals.removeIfConverged(entry);
      return;
    }
    TableOccupancy table = getOccupancy(change.getKind());
    if (change.entryDelta() > 0 && table.tryAddWaiting(entry)) {
      return;
    }
    entry.stage = Stage.IN_FLIGHT;
    entry.attemptedSteps |= (byte) change.step().getBit();
    entry.onSent(change);
    writer.send(entry, change, table.onSent(change));
  }

  public void onBarrierReply(int xid) {
    Batch batch = writer.completeBatch(xid);
    if (batch == null) {
      return;
    }
    // In this order, a refusal sees the most entries that the switch can have held at the time.
    for (SentCommand sent : batch.commands()) {
      if (sent.hasSucceeded() && sent.change.entryDelta() > 0) {
        finishCommand(sent);
      }
    }
    for (SentCommand sent : batch.commands()) {
      if (sent.error != null) {
        handleRefusal(sent, sent.error);
      } else if (sent.isWithheld) {
        getOccupancy(sent.change.getKind()).onAnswered(sent);
        owned.getRules().getMeters().addUnlistedRule(sent.change.command());
        sent.entry.attemptedSteps = 0;
      }
    }
    for (SentCommand sent : batch.commands()) {
      if (sent.hasSucceeded() && sent.change.entryDelta() <= 0) {
        finishCommand(sent);
      }
    }
    for (SentCommand sent : batch.commands()) {
      sent.entry.stage = Stage.IDLE;
      evaluate(sent.entry);
    }
    retryIntoFreeEntries(rules);
    retryIntoFreeEntries(meters);
    if (!batch.hadBacklog() && !writer.hasOpenBatch()) {
      markDifferenceWritten();
    }
    scheduleFlush();
  }

  /** Refused entries compete for a freed entry at once, and not only at their next retry. */
  private void retryIntoFreeEntries(TableOccupancy table) {
    int freedCount = table.takeFreedCount();
    if (freedCount > 0) {
      for (TableEntry entry : refusals.selectRefused(table.getLimit().getCondition(), freedCount)) {
        entry.attemptedSteps = 0;
        table.addWaiting(entry);
      }
    }
  }

  private void finishCommand(SentCommand sent) {
    getOccupancy(sent.change.getKind()).onAnswered(sent);
    sent.entry.attemptedSteps = 0;
    sent.entry.wasTableFull = false;
    sent.entry.onSucceeded(sent.change);
  }

  /** The first refusal of an addition only shows the limit, if a deletion can free an entry. */
  private void handleRefusal(SentCommand sent, ErrorReply error) {
    TableEntry entry = sent.entry;
    TableOccupancy table = getOccupancy(sent.change.getKind());
    table.onAnswered(sent);
    boolean isTableFull = sent.change.entryDelta() > 0 && error.isTableFull();
    if (sent.change.command() instanceof AddRule add && !error.isInvalidValue()) {
      table.getLimit().onRuleRefused(add.rule().table(), isTableFull);
    }
    if (isTableFull) {
      table.getLimit().learn(table.getInstalledCount());
    }
    boolean isProbe = entry.getPriority() == EntryPriority.PROBE && sent.change.entryDelta() > 0;
    boolean isFinal = isProbe || !isTableFull || entry.wasTableFull || !table.hasUnusedEntries();
    entry.wasTableFull |= isTableFull;
    if (!isFinal) {
      entry.attemptedSteps = 0;
    } else if (!isProbe) {
      refusals.addRefusal(entry, sent.change.command(), error, scheduler.getNanos());
    }
    entry.onRefused(sent.change, isFinal);
  }

  private void markDifferenceWritten() {
    if (!hasWrittenDifference) {
      hasWrittenDifference = true;
      onReconciled.run();
    }
  }
}
