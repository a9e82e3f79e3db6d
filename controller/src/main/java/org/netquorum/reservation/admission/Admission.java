package org.netquorum.reservation.admission;

import com.google.protobuf.ByteString;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.IntSupplier;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.netquorum.consensus.BlockLog;
import org.netquorum.consensus.ReplicatedLog;
import org.netquorum.model.StateClass;
import org.netquorum.model.SwitchStateTable;
import org.netquorum.model.VersionRange;
import org.netquorum.reservation.admission.PendingProposal.Origin;
import org.netquorum.reservation.state.MemoryBudget;
import org.netquorum.reservation.state.ReplicaState;
import org.netquorum.reservation.wire.Proposal;
import org.netquorum.runtime.ClientId;
import org.netquorum.runtime.Scheduler;
import org.netquorum.runtime.WorkClass;
import org.netquorum.runtime.WorkScheduler;

/**
 * Queues the proposals that this controller receives, and has them decided while it leads and
 * replication keeps up (journal/admission-thread.md). Proposals are reordered and shed only in that
 * queue, never after their decision. Runs on the admission thread.
 */
public final class Admission implements BlockLog.Producer<ReplicaState> {
  /** The replica's applied state, from which admission builds its own. */
  public interface StateSource {
    /** Returns an independent copy. Called on the state thread. */
    ReplicaState copyState();

    /** Applies the reservation-class entry at {@code index} to a copy, as the replica will. */
    void applyEntry(ReplicaState copy, long index, ByteString body);
  }

  /** The leader's view of the network, and the threads that run {@code pathSearch}. */
  public record Routing(
      PathSearch pathSearch, Executor searchPool, SwitchStateTable switchStates) {}

  /**
   * A controller that does not lead keeps proposals for this long, since origins send them to the
   * target of a leadership transfer before it has won. It then discards them without a notice.
   */
  static final long LEADERSHIP_TIMEOUT_NANOS = WorkScheduler.MAX_DELAY_NANOS / 2;

  /** Bounds the time until an idle leader logs a finalized version. */
  private static final long VERSION_POLL_NANOS = 250_000_000;

  private static final List<WorkClass> WORK_CLASSES = List.of(WorkClass.values());

  /** A batch takes under a millisecond, and a full queue under a second, to decide. */
  static final WorkScheduler.Limits QUEUE_LIMITS =
      new WorkScheduler.Limits(/* threadCount= */ 1, /* batchSize= */ 256, /* capacity= */ 1 << 16);

  private final Scheduler scheduler;
  private final InstantSource clock;
  private final BlockLog blockLog;
  private final ProposalExchange exchange;
  private final StateSource stateSource;
  private final Routing routing;
  private final WorkScheduler<PendingProposal> queue;

  private volatile LongPredicate tokenValidator = _ -> true;
  private volatile IntSupplier tokenCount = () -> 0;
  private volatile Supplier<MemoryBudget> memoryBudget = () -> MemoryBudget.LARGEST;
  private volatile IntSupplier committedVersion = () -> VersionRange.FIRST_VERSION;

  /** Null unless this controller leads. */
  private @Nullable DecisionLog decisionLog;

  /** Null unless this controller leads. */
  private @Nullable ProposalDecider decider;

  /** The task that takes the next batch from the queue, while it waits for a writable log. */
  private @Nullable Runnable blockedTask;

  private long blockedSinceNanos;

  /** The queued proposals have reached {@link #LEADERSHIP_TIMEOUT_NANOS}. */
  private boolean isDiscarding;

  /** Call it before the log starts. */
  public Admission(
      Scheduler scheduler,
      InstantSource clock,
      BlockLog blockLog,
      ProposalExchange exchange,
      StateSource stateSource,
      Routing routing) {
    this.scheduler = scheduler;
    this.clock = clock;
    this.blockLog = blockLog;
    this.exchange = exchange;
    this.stateSource = stateSource;
    this.routing = routing;
    queue =
        new WorkScheduler<>(
            scheduler,
            task -> scheduler.execute(() -> runWhenWritable(task)),
            QUEUE_LIMITS,
            new WorkScheduler.Handler<>() {
              @Override
              public void processBatch(List<PendingProposal> batch) {
                raiseVersion();
                if (decider != null) {
                  decider.decideProposals(
                      batch.stream().filter(PendingProposal::checkToken).toList());
                }
              }

              @Override
              public void onShed(PendingProposal pending) {
                reportShed(pending);
              }
            });
  }

  /** Sets the test of each proposal's token id. */
  public void setTokenValidator(LongPredicate validator) {
    tokenValidator = validator;
  }

  /** Sets the number of tokens, which divide the request memory. */
  public void setTokenCount(IntSupplier count) {
    tokenCount = count;
  }

  /** Sets the budget of the decisions that nobody proposes. Any thread may call the supplier. */
  public void setMemoryBudget(Supplier<MemoryBudget> budget) {
    memoryBudget = budget;
  }

  /** Sets the cluster version that this controller has applied. Any thread may call it. */
  public void setCommittedVersion(IntSupplier version) {
    committedVersion = version;
  }

  /** Returns the number of decisions in the current leadership. Call it on the admission thread. */
  public long getDecisionCount() {
    return decisionLog == null ? 0 : decisionLog.getDecisionCount();
  }

  /** Registers with the log, which must not have started, and starts to receive proposals. */
  public void start() {
    blockLog.setProducer(this);
    scheduler.execute(() -> {
      exchange.startReceiving(this::receiveProposal);
      scheduler.repeat(LEADERSHIP_TIMEOUT_NANOS / 4, this::discardProposalsWithoutLeadership);
      scheduler.repeat(VERSION_POLL_NANOS, this::raiseVersion);
    });
  }

  @Override
  public ReplicaState copyState() {
    return stateSource.copyState();
  }

  @Override
  public void onLeadershipStarted(BlockLog.Leadership leadership, ReplicaState state) {
    for (BlockLog.TailEntry entry : leadership.tail()) {
      entry
          .recoveryTimeMicros()
          .ifPresent(timeMicros -> state.skipLostIdentifiers(entry.index(), timeMicros));
      if (entry.stateClass() == StateClass.RESERVATION) {
        stateSource.applyEntry(state, entry.index(), entry.body());
      }
    }
    var log = new DecisionLog(blockLog, scheduler, clock, leadership, state);
    if (state.mayHaveOpenNotices()) {
      log.addKey(ReplicatedLog.ALL_KEYS);
      log.getWriter().addCloseNotices();
      log.endDecision();
    }
    decisionLog = log;
    raiseVersion();
    decider = new ProposalDecider(log, scheduler, routing, () -> tokenCount.getAsInt());
    new PathConverter(log, scheduler, routing.pathSearch(), () -> memoryBudget.get()).start();
    onWritable();
  }

  @Override
  public void onLeadershipEnded() {
    if (decider != null) {
      decider.close();
      decider = null;
      decisionLog = null;
    }
  }

  @Override
  public void onWritable() {
    if (blockLog.isWritable()) {
      runBlockedTask();
    }
  }

  private void raiseVersion() {
    if (decisionLog != null) {
      decisionLog.raiseVersion(committedVersion.getAsInt());
    }
  }

  private void receiveProposal(Origin origin, Proposal proposal) {
    isDiscarding = false;
    WorkClass workClass = WORK_CLASSES.get(proposal.getWorkClass());
    ClientId client = new ClientId(origin.id(), /* port= */ 0);
    int memberCount = memoryBudget.get().memberCount();
    int itemCount = proposal.hasRestore() ? proposal.getRestore().getChangesCount() : 1;
    for (int index = 0; index < itemCount; index++) {
      PendingProposal pending =
          new PendingProposal(
              origin, proposal, index, memberCount, this::checkToken, exchange::reportDeferral);
      if (!queue.trySubmit(workClass, client, pending)) {
        reportShed(pending);
      }
    }
  }

  private boolean checkToken(PendingProposal pending) {
    boolean isValid = tokenValidator.test(pending.proposal.getTokenId());
    if (!isValid) {
      reportShed(pending);
    }
    return isValid;
  }

  private void reportShed(PendingProposal pending) {
    // A notice covers a whole proposal, but the other changes of a restoration may be decided.
    if (!pending.proposal.hasRestore()) {
      exchange.reportShed(pending);
    }
  }

  private void runWhenWritable(Runnable task) {
    if (decider == null ? isDiscarding : blockLog.isWritable()) {
      task.run();
    } else {
      blockedTask = task;
      blockedSinceNanos = scheduler.getNanos();
    }
  }

  private void runBlockedTask() {
    Runnable task = blockedTask;
    blockedTask = null;
    if (task != null) {
      task.run();
    }
  }

  private void discardProposalsWithoutLeadership() {
    if (decider == null
        && blockedTask != null
        && scheduler.getNanos() - blockedSinceNanos >= LEADERSHIP_TIMEOUT_NANOS) {
      isDiscarding = true;
      runBlockedTask();
    }
  }
}
