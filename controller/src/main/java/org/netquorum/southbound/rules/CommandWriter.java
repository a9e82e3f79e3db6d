package org.netquorum.southbound.rules;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.netquorum.model.SwitchCondition;
import org.netquorum.runtime.Scheduler;
import org.netquorum.southbound.channel.LivenessMonitor;
import org.netquorum.southbound.channel.SwitchChannel;
import org.netquorum.southbound.openflow.ControllerMessage;
import org.netquorum.southbound.openflow.SwitchMessage.ErrorReply;

/**
 * Sends the commands of one reconciled session in batches that each end with a barrier.
 *
 * <p>A barrier reply means processed, not succeeded: a command has succeeded if no error with its
 * xid came before the reply.
 *
 * <p>A change of a meter takes two batches: the first only inspects the meter.
 *
 * <p>Each timeout of a barrier sends another one. A reply that overtakes an earlier barrier shows
 * that the switch lost messages, so its tables are read again. The second timeout reports the
 * switch, which makes paths avoid it, and the sixth closes the connection.
 */
public final class CommandWriter {
  /** The time for a barrier reply, before the extension for the commands of its batch. */
  private static final int BARRIER_TIMEOUT_TICKS = 50;

  private static final int MAX_TIMEOUT_COUNT = 6;

  static final class SentCommand {
    final TableEntry entry;
    final TableChange change;

    /** See {@link TableOccupancy#onSent}. */
    final boolean isAwaited;

    private int xid;
    private boolean isInspection;

    /** The command was not sent, because an unlisted rule uses its meter. */
    boolean isWithheld;

    @Nullable ErrorReply error;

    private SentCommand(TableEntry entry, TableChange change, boolean isAwaited) {
      this.entry = entry;
      this.change = change;
      this.isAwaited = isAwaited;
    }

    boolean hasSucceeded() {
      return error == null && !isWithheld;
    }
  }

  /** {@code hadBacklog} tells whether further commands were ready when it was sent. */
  record Batch(int barrierXid, long sentNanos, List<SentCommand> commands, boolean hadBacklog) {}

  private final Scheduler scheduler;
  private final OwnedSwitchState owned;
  private final SwitchChannel channel;
  private final LivenessMonitor monitor;
  private final Runnable rereadTables;
  private final MeterInspector inspector;
  private final CommandWindow window = new CommandWindow();
  private final ArrayDeque<Batch> batches = new ArrayDeque<>();
  private List<SentCommand> openBatch = new ArrayList<>();

  /** Whether a change of the open batch needs it. */
  private boolean needsRevalidation;

  private int inFlightCount;

  /** Since the last barrier reply or timeout. Ticks leave out the pauses of this process. */
  private int unansweredTicks;

  private int timeoutCount;

  public CommandWriter(
      Scheduler scheduler,
      OwnedSwitchState owned,
      SwitchChannel channel,
      LivenessMonitor monitor,
      Runnable rereadTables) {
    this.scheduler = scheduler;
    this.owned = owned;
    this.channel = channel;
    this.monitor = monitor;
    this.rereadTables = rereadTables;
    inspector = new MeterInspector(channel);
  }

  /** Returns the number of unanswered commands, including those of the open batch. */
  public int getInFlightCount() {
    return inFlightCount;
  }

  /** Returns how many more commands the window allows. */
  int getFreeCount() {
    return window.getSize() - inFlightCount;
  }

  /** Returns whether commands were sent that no barrier follows yet. */
  public boolean hasOpenBatch() {
    return !openBatch.isEmpty();
  }

  /** Returns whether a barrier would now replace the probe of the connection. */
  boolean isProbeDue(long nowNanos) {
    return monitor.isProbeDue(nowNanos);
  }

  /** Adds the command of {@code change} to the open batch. */
  void send(TableEntry entry, TableChange change, boolean isAwaited) {
    if (openBatch.size() >= window.getMaxBatchSize()) {
      endBatch(/* hasBacklog= */ true);
    }
    SentCommand sent = new SentCommand(entry, change, isAwaited);
    sent.isInspection = MeterInspector.getChangedMeterId(change.command()) != 0;
    needsRevalidation |= entry.needsRevalidation(change);
    addToBatch(sent);
  }

  private void addToBatch(SentCommand sent) {
    ControllerMessage.Command command = sent.change.command();
    sent.xid = sent.isInspection ? inspector.startInspection(command) : channel.send(command);
    openBatch.add(sent);
    inFlightCount++;
  }

  /** Runs {@code task} once the commands of the inspections in flight have been sent. */
  void runAfterInspections(Runnable task) {
    channel.sendRequest(ControllerMessage.Request.BARRIER, _ -> scheduler.execute(task));
  }

  public void onMeterRuleCount(int xid, long ruleCount) {
    inspector.onRuleCount(xid, ruleCount);
  }

  /** Returns whether {@code sent} has moved on to the open batch. */
  private boolean continueAfterInspection(SentCommand sent) {
    if (!sent.isInspection) {
      return false;
    }
    sent.isInspection = false;
    sent.error = null;
    sent.isWithheld = !inspector.finishInspection(sent.xid, sent.change.command());
    if (!sent.isWithheld) {
      addToBatch(sent);
    }
    return !sent.isWithheld;
  }

  void endBatch(boolean hasBacklog) {
    long nowNanos = scheduler.getNanos();
    int xid = channel.send(ControllerMessage.Request.BARRIER);
    if (needsRevalidation) {
      needsRevalidation = false;
      owned.getRules().prepareRevalidation();
    }
    channel.flush();
    batches.add(new Batch(xid, nowNanos, openBatch, hasBacklog));
    openBatch = new ArrayList<>();
    monitor.onBarrierSent(nowNanos);
  }

  void tick(int elapsedTicks) {
    if (batches.isEmpty()) {
      if (owned.hasCondition(SwitchCondition.UNANSWERED_BARRIER)) {
        endBatch(false); // The condition is that of an earlier connection.
      }
      return;
    }
    unansweredTicks += elapsedTicks;
    if (unansweredTicks
        < BARRIER_TIMEOUT_TICKS + monitor.getExtensionTicks(batches.element().commands().size())) {
      return;
    }
    unansweredTicks = 0;
    if (++timeoutCount == MAX_TIMEOUT_COUNT) {
      channel.close("the switch does not answer barrier requests");
      return;
    }
    if (timeoutCount > 1) {
      owned.raiseCondition(SwitchCondition.UNANSWERED_BARRIER, "does not answer barrier requests");
    }
    endBatch(false);
  }

  public void onError(int xid, ErrorReply error) {
    for (Batch batch : batches) {
      if (batch.barrierXid() == xid) {
        channel.close("the switch refused a barrier with " + error);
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

  /** Returns the batch that the barrier reply with {@code xid} completes, or null. */
  @Nullable Batch completeBatch(int xid) {
    Batch batch = batches.peek();
    if (batch == null || batch.barrierXid() != xid) {
      if (batch != null && batches.stream().anyMatch(later -> later.barrierXid() == xid)) {
        rereadTables.run();
      }
      return null;
    }
    unansweredTicks = 0;
    timeoutCount = 0;
    owned.clearCondition(SwitchCondition.UNANSWERED_BARRIER);
    batches.remove();
    inFlightCount -= batch.commands().size();
    window.recordBatch(
        batch.commands().size(), scheduler.getNanos() - batch.sentNanos(), batch.hadBacklog());
    monitor.onBarrierAnswered(batch.sentNanos());
    batch.commands().removeIf(this::continueAfterInspection);
    return batch;
  }
}
