package org.netquorum.southbound;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.netquorum.model.Scheduler;
import org.netquorum.southbound.TableEntry.Stage;
import org.netquorum.southbound.openflow.ControllerMessage;
import org.netquorum.southbound.openflow.ControllerMessage.Command;
import org.netquorum.southbound.openflow.SwitchMessage;

/**
 * Sends the commands of one reconciled session in batches that each end with a barrier.
 *
 * <p>A barrier reply means processed, not succeeded: a command has succeeded if no error with its
 * xid came before the reply. The number of unanswered commands adapts so that the switch answers
 * well within the age bound of the view, also if it changes rules slowly.
 */
final class CommandWriter {
  private static final int MIN_WINDOW = 16;
  private static final int INITIAL_WINDOW = 256;
  private static final int MAX_WINDOW = 8192;
  private static final long GROW_BELOW_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long SHRINK_ABOVE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long MIN_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long MAX_RETRY_NANOS = TimeUnit.SECONDS.toNanos(3);

  /**
   * How long an unused rule or meter stays. Open vSwitch applies cached actions for up to 270 ms
   * after a barrier reply, and those packets still have to cross the old path.
   */
  private static final long GRACE_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);

  private record Deferral(TableEntry entry, long dueNanos) {}

  private static final class SentCommand {
    final int xid;
    final TableEntry entry;
    final Command command;
    boolean refused;

    SentCommand(int xid, TableEntry entry, Command command) {
      this.xid = xid;
      this.entry = entry;
      this.command = command;
    }
  }

  /** {@code backlog} tells whether the window kept entries out of the batch. */
  private record Batch(
      int barrierXid, long sentNanos, List<SentCommand> commands, boolean backlog) {}

  private final Scheduler scheduler;
  private final OwnedSwitch owned;
  private final SwitchSession session;
  private final SwitchMonitor monitor;
  private final Runnable rereadTables;
  private final Runnable flushTask = this::flush;
  private final ArrayDeque<TableEntry> queued = new ArrayDeque<>();
  private final ArrayDeque<Deferral> deferred = new ArrayDeque<>();

  /**
   * The deferrals whose grace period has ended. They join the next batch or probe, saving a write.
   */
  private final ArrayDeque<Deferral> expired = new ArrayDeque<>();

  private final ArrayDeque<Batch> batches = new ArrayDeque<>();
  private final List<TableEntry> refused = new ArrayList<>();
  private int window = INITIAL_WINDOW;
  private int inFlightCount;
  private long batchCount;
  private long retryDelayNanos = MIN_RETRY_NANOS;
  private long retryNanos;
  private boolean metersDiffer;
  private boolean mayHaveProblem = true;
  private boolean flushScheduled;
  private boolean differenceWritten;
  private boolean closed;

  CommandWriter(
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
  }

  /**
   * Evaluates {@code entry} in the next flush, or after its outstanding command or grace period.
   */
  void enqueue(TableEntry entry) {
    if (entry.needsGracePeriod()) {
      if (entry.stage == Stage.IDLE || entry.stage == Stage.QUEUED) {
        entry.stage = Stage.DEFERRED;
        entry.dueNanos = scheduler.getNanos() + GRACE_PERIOD_NANOS;
        deferred.add(new Deferral(entry, entry.dueNanos));
      }
    } else if (entry.stage == Stage.IDLE || entry.stage == Stage.DEFERRED) {
      entry.stage = Stage.QUEUED;
      queued.add(entry);
      scheduleFlush();
    }
  }

  void scheduleFlush() {
    if (!flushScheduled) {
      flushScheduled = true;
      scheduler.execute(flushTask);
    }
  }

  /** Discards all queued commands. */
  void close() {
    closed = true;
  }

  /** Returns the number of batches sent so far. */
  long getBatchCount() {
    return batchCount;
  }

  int getInFlightCount() {
    return inFlightCount;
  }

  /** Returns whether the switch has processed the difference that reconciliation found. */
  boolean hasWrittenDifference() {
    return differenceWritten;
  }

  void tick(long nowNanos) {
    if (!refused.isEmpty() && nowNanos - retryNanos >= 0) {
      retryDelayNanos = Math.min(2 * retryDelayNanos, MAX_RETRY_NANOS);
      if (metersDiffer && retryDelayNanos >= MAX_RETRY_NANOS / 2) {
        scheduler.execute(() -> {
          if (!closed) {
            rereadTables.run();
          }
        });
      }
      for (TableEntry entry : refused) {
        entry.stage = Stage.IDLE;
        enqueue(entry);
      }
      refused.clear();
    }
    while (!deferred.isEmpty() && nowNanos - deferred.element().dueNanos() >= 0) {
      expired.add(deferred.remove());
    }
    if (!expired.isEmpty() && monitor.isProbeDue(nowNanos)) {
      send(true);
    }
  }

  private void flush() {
    flushScheduled = false;
    if (!closed) {
      send(false);
    }
  }

  private void send(boolean includeExpired) {
    int limit = window - inFlightCount;
    List<SentCommand> commands = new ArrayList<>();
    // Deletions get a quarter of a contended window, so their backlog stays bounded.
    takeQueuedCommands(limit - Math.min(expired.size(), limit / 4), commands);
    if (includeExpired || !commands.isEmpty() || expired.size() >= window) {
      takeExpiredCommands(limit, commands);
    }
    takeQueuedCommands(limit, commands);
    if (!commands.isEmpty()) {
      long nowNanos = scheduler.getNanos();
      int barrierXid = session.sendNow(ControllerMessage.Request.BARRIER);
      boolean backlog = commands.size() == limit;
      batches.add(new Batch(barrierXid, nowNanos, commands, backlog));
      inFlightCount += commands.size();
      batchCount++;
      monitor.onProbeSent(nowNanos);
    } else if (batches.isEmpty()) {
      markDifferenceWritten();
      if (refused.isEmpty() && mayHaveProblem) {
        mayHaveProblem = false;
        retryDelayNanos = MIN_RETRY_NANOS;
        metersDiffer = false;
        owned.clearProblem(Problems.Kind.REFUSED_COMMAND);
      }
    }
  }

  private void markDifferenceWritten() {
    if (!differenceWritten) {
      differenceWritten = true;
      owned.recordStep(Takeover.Step.RECONCILED);
    }
  }

  private void takeQueuedCommands(int limit, List<SentCommand> commands) {
    while (commands.size() < limit && !queued.isEmpty()) {
      TableEntry entry = queued.remove();
      if (entry.stage == Stage.QUEUED) {
        sendNextCommand(entry, commands);
      }
    }
  }

  private void takeExpiredCommands(int limit, List<SentCommand> commands) {
    while (commands.size() < limit && !expired.isEmpty()) {
      Deferral deferral = expired.remove();
      TableEntry entry = deferral.entry();
      if (entry.stage == Stage.DEFERRED && entry.dueNanos == deferral.dueNanos()) {
        sendNextCommand(entry, commands);
      }
    }
  }

  private void sendNextCommand(TableEntry entry, List<SentCommand> commands) {
    Command command = entry.getNextCommand();
    entry.stage = Stage.IDLE;
    if (command != null) {
      entry.stage =
          command instanceof ControllerMessage.DeleteRule ? Stage.DELETING : Stage.IN_FLIGHT;
      commands.add(new SentCommand(session.send(command), entry, command));
    }
  }

  void onError(int xid, SwitchMessage.ErrorReply error) {
    for (Batch batch : batches) {
      if (batch.barrierXid() == xid) {
        session.close("the switch refused a barrier with " + error);
        return;
      }
      for (SentCommand sent : batch.commands()) {
        if (sent.xid == xid) {
          sent.refused = true;
          mayHaveProblem = true;
          metersDiffer |= error.isMeterMismatch();
          owned.reportProblem(
              Problems.Kind.REFUSED_COMMAND, "refused " + sent.command + " with " + error);
          return;
        }
      }
    }
  }

  void onBarrierReply(int xid) {
    Batch batch = batches.peek();
    if (batch == null || batch.barrierXid() != xid) {
      return;
    }
    batches.remove();
    inFlightCount -= batch.commands().size();
    long nowNanos = scheduler.getNanos();
    for (SentCommand sent : batch.commands()) {
      sent.entry.stage = Stage.IDLE;
      if (!sent.refused) {
        sent.entry.onSucceeded(sent.command);
      } else if (!sent.entry.onRefused()) {
        retryNanos = refused.isEmpty() ? nowNanos + retryDelayNanos : retryNanos;
        sent.entry.stage = Stage.REFUSED;
        refused.add(sent.entry);
      }
      enqueue(sent.entry);
    }
    if (!batch.backlog()) {
      markDifferenceWritten();
    }
    long latencyNanos = nowNanos - batch.sentNanos();
    if (latencyNanos > SHRINK_ABOVE_NANOS) {
      window = Math.max(MIN_WINDOW, window - Math.ceilDiv(batch.commands().size(), 2));
    } else if (latencyNanos < GROW_BELOW_NANOS && batch.backlog()) {
      window = Math.min(MAX_WINDOW, window + batch.commands().size());
    }
    monitor.onProbeAnswered(batch.sentNanos());
    scheduleFlush();
  }
}
