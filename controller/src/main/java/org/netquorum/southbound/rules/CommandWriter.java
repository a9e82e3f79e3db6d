package org.netquorum.southbound.rules;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.netquorum.model.SwitchCondition;
import org.netquorum.runtime.Scheduler;
import org.netquorum.southbound.openflow.ControllerMessage;
import org.netquorum.southbound.openflow.ControllerMessage.Command;
import org.netquorum.southbound.openflow.SwitchMessage;
import org.netquorum.southbound.rules.TableEntry.Stage;
import org.netquorum.southbound.session.OwnedSwitch;
import org.netquorum.southbound.session.SwitchMonitor;
import org.netquorum.southbound.session.SwitchSession;
import org.netquorum.southbound.session.Takeover;

/**
 * Sends the commands of one reconciled session in batches that each end with a barrier.
 *
 * <p>A barrier reply means processed, not succeeded: a command has succeeded if no error with its
 * xid came before the reply. The number of unanswered commands adapts so that the switch answers
 * well within the age bound of the view, also if it changes rules slowly.
 *
 * <p>Each timeout of a barrier sends another one. A reply that overtakes an earlier barrier shows
 * that the switch lost messages, so its tables are read again. The second timeout reports the
 * switch, which makes paths avoid it, and the sixth closes the connection.
 */
public final class CommandWriter {
  private static final int MIN_WINDOW = 16;
  private static final int INITIAL_WINDOW = 256;
  private static final int MAX_WINDOW = 8192;
  private static final long GROW_BELOW_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long SHRINK_ABOVE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** Below the timeouts of a barrier and of a probe, which may be queued behind the commands. */
  private static final long MAX_LATENCY_NANOS = TimeUnit.MILLISECONDS.toNanos(800);

  /** What a switch with 5 commands/s executes in {@code MAX_LATENCY_NANOS}. */
  private static final int MIN_MEASURED_CAPACITY = 4;

  /** The time for a barrier reply, before the extension for the commands of its batch. */
  private static final int BARRIER_TIMEOUT_TICKS = 50;

  private static final int MAX_TIMEOUT_COUNT = 6;

  /**
   * The least time that an unused rule or meter stays. Packets that got cached actions still have
   * to cross the old path.
   */
  private static final long GRACE_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);

  /**
   * Deletions get a quarter of a contended window, which favors a burst of new rules. Once the
   * oldest is this long overdue they get half, which bounds their backlog: each other command
   * causes at most one deletion.
   */
  private static final long DELETION_OVERDUE_NANOS = 5 * GRACE_PERIOD_NANOS;

  /** Retries get this fraction of the free window, so they delay a new command only briefly. */
  private static final int RETRY_DIVISOR = 4;

  private record Deferral(TableEntry entry, long dueNanos) {}

  private static final class SentCommand {
    final int xid;
    final TableEntry entry;
    final Command command;
    final boolean isRepair;

    /** Whether only the inspection of the command's meter was sent. */
    final boolean isInspection;

    SwitchMessage.@Nullable ErrorReply error;

    SentCommand(
        int xid, TableEntry entry, Command command, boolean isInspection, boolean isRepair) {
      this.isRepair = isRepair;
      this.xid = xid;
      this.entry = entry;
      this.command = command;
      this.isInspection = isInspection;
    }
  }

  /** {@code backlog} tells whether the window or a repair kept entries out of the batch. */
  private record Batch(
      int barrierXid, long sentNanos, List<SentCommand> commands, boolean backlog) {}

  private final Scheduler scheduler;
  private final OwnedSwitch owned;
  private final SwitchSession session;
  private final SwitchMonitor monitor;
  private final Runnable rereadTables;
  private final Runnable flushTask = this::flush;
  private final ArrayDeque<TableEntry> queued = new ArrayDeque<>();

  /**
   * The urgent entries without a rule. While one of them is queued or in flight, no other entry is
   * written or retried, since it could take the last free table entry.
   */
  private final ArrayDeque<TableEntry> repairs = new ArrayDeque<>();

  /**
   * The interrupted entries whose rules the listing lacked. They become urgent once the switch has
   * answered the first repairs, so they displace no rule of a confirmed path.
   */
  private final ArrayDeque<TableEntry> interrupted = new ArrayDeque<>();

  private final ArrayDeque<Deferral> deferred = new ArrayDeque<>();

  /**
   * The deferrals whose grace period has ended. They join the next batch or probe, saving a write.
   */
  private final ArrayDeque<Deferral> expired = new ArrayDeque<>();

  private final ArrayDeque<Batch> batches = new ArrayDeque<>();

  /** The marker of {@link #runAfterDeletions}, and the unsent meter deletions that preceded it. */
  private final Set<TableEntry> awaitedDeletions = new HashSet<>();

  private Runnable afterDeletionsTask = () -> {};
  private boolean isDeletionMarkerDeferred;

  private final RefusalTracker refusals;
  private final MeterInspector meterInspector;
  private final BacklogDetector backlogDetector;
  private int window = INITIAL_WINDOW;

  /**
   * The number of commands that the switch executes in {@code MAX_LATENCY_NANOS}, extrapolated from
   * its fastest batch since the last late one. It caps {@code window}.
   */
  private int measuredCapacity = MIN_MEASURED_CAPACITY;

  private int inFlightCount;
  private int inFlightRepairCount;

  /** The remainder of the deletions' share in quarters of a command, for the next batch. */
  private int deletionCredit;

  /** Since the last barrier reply or timeout. Ticks leave out the pauses of this process. */
  private int unansweredTicks;

  private int timeoutCount;
  private boolean flushScheduled;
  private boolean differenceWritten;
  private boolean closed;

  public CommandWriter(
      Scheduler scheduler,
      OwnedSwitch owned,
      SwitchSession session,
      SwitchMonitor monitor,
      Runnable rereadTables) {
    this.scheduler = scheduler;
    this.owned = owned;
    this.session = session;
    this.monitor = monitor;
    this.rereadTables = rereadTables;
    meterInspector = new MeterInspector(session, owned.getRules());
    backlogDetector = new BacklogDetector(owned);
    refusals =
        new RefusalTracker(
            owned,
            () ->
                scheduler.execute(() -> {
                  if (!closed) {
                    rereadTables.run();
                  }
                }));
  }

  /**
   * Evaluates {@code entry} in the next flush, or after its outstanding command or grace period.
   */
  void enqueue(TableEntry entry) {
    entry.hasChanged = true;
    if (entry.stage == Stage.REFUSED || entry.stage == Stage.RETRYING) {
      entry.stage = Stage.IDLE;
    }
    if (entry.needsGracePeriod()) {
      if (entry.stage == Stage.IDLE || entry.stage == Stage.QUEUED) {
        entry.stage = Stage.DEFERRED;
        long lagNanos = owned.getRules().getContext().ingressReporter().getLagNanos();
        entry.dueNanos = scheduler.getNanos() + Math.max(GRACE_PERIOD_NANOS, lagNanos);
        deferred.add(new Deferral(entry, entry.dueNanos));
      }
    } else if (entry.stage == Stage.IDLE
        || entry.stage == Stage.DEFERRED
        || entry.stage == Stage.QUEUED) {
      if (!entry.hasInstalledRule() && entry.isUrgent()) {
        repairs.add(entry);
      } else if (entry.stage != Stage.QUEUED) {
        queued.add(entry);
      }
      entry.stage = Stage.QUEUED;
      scheduleFlush();
    }
  }

  void enqueueAfterListing(TableEntry entry) {
    if (!entry.hasInstalledRule() && entry.isInterrupted()) {
      interrupted.add(entry);
    }
    enqueue(entry);
  }

  private void promoteInterruptedEntries() {
    while (!interrupted.isEmpty()) {
      TableEntry entry = interrupted.remove();
      entry.isPromoted = true;
      enqueue(entry);
    }
  }

  /**
   * Schedules {@code task} once the deletions that now await their grace period have been sent,
   * except those of shared meters. At most one call per writer.
   */
  public void runAfterDeletions(Runnable task) {
    TableEntry marker =
        new TableEntry() {
          @Override
          boolean needsGracePeriod() {
            return true;
          }

          @Override
          @Nullable Command getNextCommand() {
            isDeletionMarkerDeferred = false;
            return null;
          }

          @Override
          void onSucceeded(Command command) {}
        };
    afterDeletionsTask = task;
    isDeletionMarkerDeferred = true;
    awaitedDeletions.add(marker);
    enqueue(marker);
  }

  private void removeAwaitedDeletion(TableEntry entry) {
    if (awaitedDeletions.remove(entry) && awaitedDeletions.isEmpty()) {
      scheduler.execute(afterDeletionsTask);
    }
  }

  public void scheduleFlush() {
    if (!flushScheduled) {
      flushScheduled = true;
      scheduler.execute(flushTask);
    }
  }

  /** Discards all queued commands. */
  public void close() {
    closed = true;
    owned.clearCondition(SwitchCondition.COMMAND_BACKLOG);
  }

  public int getInFlightCount() {
    return inFlightCount;
  }

  /** Returns whether the switch has processed the difference that reconciliation found. */
  public boolean hasWrittenDifference() {
    return differenceWritten;
  }

  public void tick(long nowNanos, int elapsedTicks) {
    refusals.tick(nowNanos);
    if (refusals.hasRetries()) {
      scheduleFlush();
    }
    checkBarrierTimeout(elapsedTicks);
    backlogDetector.tick(elapsedTicks, repairs.size() + queued.size());
    while (!deferred.isEmpty() && nowNanos - deferred.element().dueNanos() >= 0) {
      expired.add(deferred.remove());
    }
    if (!expired.isEmpty() && monitor.isProbeDue(nowNanos)) {
      send(true);
    }
  }

  private void checkBarrierTimeout(int elapsedTicks) {
    if (batches.isEmpty()) {
      if (owned.hasCondition(SwitchCondition.UNANSWERED_BARRIER)) {
        sendBarrier(List.of(), false); // The condition is that of an earlier connection.
      }
      return;
    }
    unansweredTicks += elapsedTicks;
    if (unansweredTicks
        < BARRIER_TIMEOUT_TICKS
            + SwitchMonitor.getExtensionTicks(batches.element().commands().size())) {
      return;
    }
    unansweredTicks = 0;
    if (++timeoutCount == MAX_TIMEOUT_COUNT) {
      session.close("the switch does not answer barrier requests");
      return;
    }
    if (timeoutCount > 1) {
      owned.raiseCondition(SwitchCondition.UNANSWERED_BARRIER, "does not answer barrier requests");
    }
    sendBarrier(List.of(), false);
  }

  private void sendBarrier(List<SentCommand> commands, boolean backlog) {
    long nowNanos = scheduler.getNanos();
    batches.add(
        new Batch(session.sendNow(ControllerMessage.Request.BARRIER), nowNanos, commands, backlog));
    inFlightCount += commands.size();
    monitor.onProbeSent(nowNanos);
  }

  private void flush() {
    flushScheduled = false;
    if (!closed) {
      send(false);
    }
  }

  private void send(boolean includeExpired) {
    int limit = Math.min(window, measuredCapacity) - inFlightCount;
    List<SentCommand> commands = new ArrayList<>();
    takeQueuedCommands(limit - allocateDeletionShare(limit), commands);
    if (includeExpired || !commands.isEmpty() || expired.size() >= window) {
      takeExpiredCommands(limit, commands);
    }
    takeQueuedCommands(limit, commands);
    boolean backlog = commands.size() == limit || !queued.isEmpty();
    if (!isRepairing() && (batches.isEmpty() || !commands.isEmpty())) {
      takeRetriedCommands(
          Math.min(limit, commands.size() + Math.ceilDiv(limit, RETRY_DIVISOR)), commands);
    }
    if (!commands.isEmpty()) {
      sendBarrier(commands, backlog);
    } else if (batches.isEmpty()) {
      markDifferenceWritten();
    }
  }

  /** Returns how many of the next {@code limit} commands are reserved for {@code expired}. */
  private int allocateDeletionShare(int limit) {
    if (limit <= 0 || expired.isEmpty()) {
      return 0;
    }
    long overdueNanos = scheduler.getNanos() - expired.element().dueNanos();
    deletionCredit += overdueNanos > DELETION_OVERDUE_NANOS ? 2 * limit : limit;
    int deletionCount = Math.min(expired.size(), deletionCredit / 4);
    deletionCredit %= 4;
    return deletionCount;
  }

  private void markDifferenceWritten() {
    if (!differenceWritten) {
      differenceWritten = true;
      owned.recordStep(Takeover.Step.RECONCILED);
    }
  }

  private void takeQueuedCommands(int limit, List<SentCommand> commands) {
    while (commands.size() < limit) {
      if (!isRepairing()) {
        promoteInterruptedEntries();
      }
      boolean isRepair = isRepairing();
      TableEntry entry = isRepair ? repairs.poll() : queued.poll();
      if (entry == null) {
        return;
      }
      backlogDetector.onDequeued();
      if (entry.stage == Stage.QUEUED) {
        sendNextCommand(entry, isRepair, commands);
      }
    }
  }

  private boolean isRepairing() {
    return !repairs.isEmpty() || inFlightRepairCount > 0;
  }

  private void takeRetriedCommands(int limit, List<SentCommand> commands) {
    TableEntry entry;
    while (commands.size() < limit && (entry = refusals.pollRetry()) != null) {
      sendNextCommand(entry, /* isRepair= */ false, commands);
    }
  }

  private void takeExpiredCommands(int limit, List<SentCommand> commands) {
    while (commands.size() < limit && !expired.isEmpty()) {
      Deferral deferral = expired.remove();
      TableEntry entry = deferral.entry();
      if (entry.stage == Stage.DEFERRED && entry.dueNanos == deferral.dueNanos()) {
        sendNextCommand(entry, /* isRepair= */ false, commands);
      }
    }
  }

  private void sendNextCommand(TableEntry entry, boolean isRepair, List<SentCommand> commands) {
    Command command = entry.getNextCommand();
    entry.stage = Stage.IDLE;
    entry.hasChanged = false;
    int meterId = MeterInspector.getChangedMeterId(command);
    boolean needsInspection = meterId != 0 && meterId != entry.inspectedMeterId;
    entry.inspectedMeterId = 0;
    if (!needsInspection) {
      removeAwaitedDeletion(entry);
    } else if (isDeletionMarkerDeferred && command instanceof ControllerMessage.DeleteMeter) {
      awaitedDeletions.add(entry);
    }
    if (command != null) {
      entry.stage =
          command instanceof ControllerMessage.DeleteRule ? Stage.DELETING : Stage.IN_FLIGHT;
      int xid = needsInspection ? meterInspector.startInspection(meterId) : session.send(command);
      commands.add(new SentCommand(xid, entry, command, needsInspection, isRepair));
      inFlightRepairCount += isRepair ? 1 : 0;
    }
  }

  public void onMeterRuleCount(int xid, long ruleCount) {
    meterInspector.onRuleCount(xid, ruleCount);
  }

  /** A permitted command precedes all queued ones, so that its inspection is still recent. */
  private void finishInspection(SentCommand sent) {
    int meterId = MeterInspector.getChangedMeterId(sent.command);
    if (meterInspector.finishInspection(sent.xid, sent.entry, meterId)) {
      sent.entry.inspectedMeterId = meterId;
      sent.entry.stage = Stage.QUEUED;
      queued.addFirst(sent.entry);
    } else {
      removeAwaitedDeletion(sent.entry);
      enqueue(sent.entry);
    }
  }

  public void onError(int xid, SwitchMessage.ErrorReply error) {
    for (Batch batch : batches) {
      if (batch.barrierXid() == xid) {
        session.close("the switch refused a barrier with " + error);
        return;
      }
      for (SentCommand sent : batch.commands()) {
        if (sent.xid == xid) {
          sent.error = error;
          return;
        }
      }
    }
  }

  public void onBarrierReply(int xid) {
    Batch batch = batches.peek();
    if (batch == null || batch.barrierXid() != xid) {
      if (batches.stream().anyMatch(later -> later.barrierXid() == xid)) {
        rereadTables.run();
      }
      return;
    }
    unansweredTicks = 0;
    timeoutCount = 0;
    owned.clearCondition(SwitchCondition.UNANSWERED_BARRIER);
    batches.remove();
    inFlightCount -= batch.commands().size();
    long nowNanos = scheduler.getNanos();
    for (SentCommand sent : batch.commands()) {
      inFlightRepairCount -= sent.isRepair ? 1 : 0;
      sent.entry.stage = Stage.IDLE;
      if (sent.isInspection) {
        finishInspection(sent);
        continue;
      }
      if (sent.error == null) {
        sent.entry.onSucceeded(sent.command);
        if (sent.command instanceof ControllerMessage.DeleteRule) {
          refusals.onRuleDeleted();
        }
      } else {
        refusals.addRefusal(sent.entry, sent.command, sent.error, nowNanos);
        if (!sent.entry.onRefused() && !sent.entry.hasChanged) {
          sent.entry.stage = Stage.REFUSED;
          continue;
        }
      }
      enqueue(sent.entry);
    }
    if (!batch.backlog()) {
      markDifferenceWritten();
    }
    adaptWindow(batch, nowNanos - batch.sentNanos());
    monitor.onProbeAnswered(batch.sentNanos());
    scheduleFlush();
  }

  private void adaptWindow(Batch batch, long latencyNanos) {
    // A switch that changes its tables slowly may still answer inspections at once.
    int commandCount = (int) batch.commands().stream().filter(sent -> !sent.isInspection).count();
    int capacity =
        Math.clamp(
            commandCount * MAX_LATENCY_NANOS / Math.max(1, latencyNanos),
            MIN_MEASURED_CAPACITY,
            MAX_WINDOW);
    measuredCapacity =
        latencyNanos > MAX_LATENCY_NANOS ? capacity : Math.max(measuredCapacity, capacity);
    if (latencyNanos > SHRINK_ABOVE_NANOS) {
      window = Math.max(MIN_WINDOW, window - Math.ceilDiv(batch.commands().size(), 2));
    } else if (latencyNanos < GROW_BELOW_NANOS && batch.backlog()) {
      window = Math.min(MAX_WINDOW, window + commandCount);
    }
  }
}
