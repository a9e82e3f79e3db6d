package org.netquorum.consensus.core;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.random.RandomGenerator;
import org.netquorum.consensus.BlockLog;
import org.netquorum.consensus.ConsensusOptions;
import org.netquorum.consensus.LogAdministration;
import org.netquorum.consensus.ReplicatedLog;
import org.netquorum.consensus.StateMachine;
import org.netquorum.consensus.StrongClasses;
import org.netquorum.consensus.Timing;
import org.netquorum.consensus.log.HostRecords;
import org.netquorum.consensus.log.LogStorage;
import org.netquorum.consensus.log.ProposalQueue;
import org.netquorum.consensus.log.WireCodec;
import org.netquorum.consensus.read.ReadCoverage;
import org.netquorum.consensus.replica.BatchExtension;
import org.netquorum.consensus.replica.BlockChannel;
import org.netquorum.consensus.replica.LogApplier;
import org.netquorum.consensus.replica.LogView;
import org.netquorum.consensus.replica.Replica;
import org.netquorum.consensus.replica.StateChannel;
import org.netquorum.consensus.wire.Command;
import org.netquorum.consensus.wire.DrainRecord;
import org.netquorum.consensus.wire.LogPosition;
import org.netquorum.model.Member;
import org.netquorum.model.StateClass;
import org.netquorum.model.VersionRange;
import org.netquorum.runtime.PeerChannel;
import org.netquorum.runtime.PeerHealth;
import org.netquorum.runtime.Scheduler;

/**
 * The replicated log of one controller, as its state thread uses it. The protocol runs in {@link
 * ConsensusCore} on the consensus thread, so a busy state thread delays no heartbeat, vote or
 * acknowledgement. The constructor may be called on any thread.
 */
public final class ConsensusModule implements ReplicatedLog {
  private static final int MAX_PENDING_READS = 100_000;

  private final ConsensusOptions options;
  private final LogStorage storage;
  private final PeerHealth health;
  private final Mailbox consensusMailbox;
  private final Mailbox stateMailbox;
  private final LogApplier applier = new LogApplier();
  private final BlockChannel blocks;
  private final BatchExtension batchExtension;
  private final ConsensusCore core;
  private final LogAdministration administration;
  private final long incarnation;

  /** Per class, the size of the commands in {@link #consensusMailbox}. */
  private final AtomicLongArray proposalBytes = new AtomicLongArray(StrongClasses.COUNT);

  private final AtomicInteger pendingReadCount = new AtomicInteger();

  /**
   * {@code channel}, {@code storage} and {@code records} must be bound to {@code consensusThread}.
   * {@code random} must differ between boots, since it provides the incarnation.
   */
  public ConsensusModule(
      ConsensusOptions options,
      Scheduler consensusThread,
      Scheduler stateThread,
      PeerChannel channel,
      PeerHealth health,
      LogStorage storage,
      HostRecords records,
      RandomGenerator random) {
    this.options = options;
    this.storage = storage;
    this.health = health;
    consensusMailbox = new Mailbox(consensusThread);
    stateMailbox = new Mailbox(stateThread);
    var state = new StateChannel(consensusMailbox, stateMailbox, applier);
    Replica replica =
        Replica.create(options, consensusThread, state, channel, health, storage, records, random);
    blocks = replica.blocks();
    batchExtension = replica.batchExtension();
    incarnation = replica.recoveryState().getIncarnation();
    core = new ConsensusCore(replica, storage);
    applier.updateView(core.getPublishedView());
    administration =
        new AdministrationFacade(
            core.getAdministration(), consensusMailbox, core::executeAfterView, applier::getView);
  }

  /** Recovers the stored state, which blocks, and joins the cluster once its snapshot is loaded. */
  public void start(StateMachine reservations, StateMachine ownership) {
    applier.setMachines(List.of(reservations, ownership));
    LogStorage.Recovery recovery = storage.recover();
    consensusMailbox.execute(() -> core.start(recovery));
  }

  /** Returns the time between two batches of proposals for the leader. */
  public long getBatchIntervalNanos() {
    return Timing.getMinBatchIntervalNanos(getMembers().size()) + batchExtension.getInputNanos();
  }

  /** Returns the log for the thread {@code admissionThread}. Called once, before {@link #start}. */
  public BlockLog openBlockLog(Scheduler admissionThread) {
    blocks.setAdmissionThread(admissionThread);
    return blocks;
  }

  /** Sets the test of an operator's token id, which runs on the leader's consensus thread. */
  public void setTokenValidator(LongPredicate validator) {
    core.getAdministration().setTokenValidator(validator);
  }

  /** Only the consensus thread may use the result. */
  ConsensusCore getCore() {
    return core;
  }

  public LogAdministration getAdministration() {
    return administration;
  }

  @Override
  public int getLocalId() {
    return options.localId();
  }

  @Override
  public long getIncarnation() {
    return incarnation;
  }

  @Override
  public List<Member> getMembers() {
    return applier.getView().members();
  }

  @Override
  public List<Member> getVoters() {
    LogView view = applier.getView();
    return view.members().stream().filter(member -> view.voterIds().contains(member.id())).toList();
  }

  /** Returns the voters of the newest known membership; during joint consensus, the new ones. */
  public List<Integer> getVoterIds() {
    return applier.getView().voterIds();
  }

  /**
   * Returns the newest committed membership's entry, or the default instance if the log lacks it.
   */
  public LogPosition getMembershipPosition() {
    return applier.getView().membershipPosition();
  }

  /** Returns the entry as of which {@link #getVoterIds} are known. */
  public LogPosition getVotersPosition() {
    return applier.getView().votersPosition();
  }

  /** Returns the former members that this controller keeps telling of their removal. */
  public List<Member> getRemovedMembers() {
    return applier.getView().removedMembers();
  }

  /** Returns the applied cluster version, or 0 without state. Callable from any thread. */
  public int getClusterVersion() {
    return applier.getClusterVersion();
  }

  public VersionRange getSupportedVersions() {
    return options.supportedVersions();
  }

  /** Returns the drained members, in ascending order. */
  public List<Integer> getDrainedIds() {
    LogView view = applier.getView();
    // A drain ends one entry after the removal of its member.
    return view.drains().keySet().stream().filter(view.voterIds()::contains).sorted().toList();
  }

  /** Returns whether this boot is drained. */
  public boolean isDrained() {
    DrainRecord drain = applier.getView().drains().get(getLocalId());
    return drain != null && drain.getIncarnation() == incarnation;
  }

  /** Returns whether {@code id} is a member or is joining. Callable from any thread. */
  public boolean isPeerAdmitted(int id) {
    return core.isPeerAdmitted(id);
  }

  @Override
  public int getLeaderId() {
    return applier.getView().leaderId();
  }

  @Override
  public int getProposalTargetId() {
    return applier.getView().proposalTargetId();
  }

  /** Returns whether this controller follows a leader, but its admission thread is stalled. */
  public boolean isAdmissionStalled() {
    return getLeaderId() != 0 && getProposalTargetId() == 0;
  }

  @Override
  public boolean isReady() {
    return applier.getView().ready();
  }

  @Override
  public boolean isMajorityReachable() {
    List<Integer> voterIds = getVoterIds();
    return voterIds.stream().filter(health::isAlive).count() > voterIds.size() / 2;
  }

  @Override
  public long getAppliedIndex() {
    return applier.getAppliedIndex();
  }

  @Override
  public long getAppliedTerm() {
    return applier.getAppliedTerm();
  }

  @Override
  public long getVisibleIndex(StateClass stateClass) {
    return applier.getVisibleIndex(StrongClasses.getOrdinal(stateClass));
  }

  @Override
  public Admission propose(StateClass stateClass, long[] keys, ByteString command) {
    Command proposal = WireCodec.createCommand(stateClass, keys, command);
    if (command.size() > MAX_COMMAND_BYTES || !ProposalQueue.fitsInEntry(proposal)) {
      throw new IllegalArgumentException(
          "command of %d bytes with %d keys is too large".formatted(command.size(), keys.length));
    }
    int ordinal = proposal.getStateClass();
    if (getProposalTargetId() == 0) {
      return Admission.NO_QUORUM;
    }
    if (proposalBytes.get(ordinal) >= options.limits().getQueueBytes()) {
      return Admission.OVERLOADED;
    }
    int sizeBytes = ProposalQueue.getSizeBytes(proposal);
    proposalBytes.addAndGet(ordinal, sizeBytes);
    consensusMailbox.execute(() -> {
      proposalBytes.addAndGet(ordinal, -sizeBytes);
      core.propose(proposal);
    });
    return Admission.ACCEPTED;
  }

  @Override
  public void read(
      StateClass stateClass, long key, BooleanSupplier needsCommitted, ReadCallback callback) {
    int ordinal = StrongClasses.getOrdinal(stateClass);
    startRead(
        ordinal,
        key,
        ReadCoverage.VISIBLE,
        first -> {
          if (first == ReadCoverage.VISIBLE && needsCommitted.getAsBoolean()) {
            startRead(
                ordinal,
                key,
                ReadCoverage.COMMITTED,
                second -> callback.onComplete(second != ReadCoverage.NONE));
          } else {
            callback.onComplete(first != ReadCoverage.NONE);
          }
        });
  }

  private void startRead(
      int ordinal, long key, ReadCoverage required, Consumer<ReadCoverage> callback) {
    Consumer<ReadCoverage> completion =
        coverage ->
            stateMailbox.execute(() -> {
              pendingReadCount.decrementAndGet();
              callback.accept(coverage);
            });
    if (pendingReadCount.incrementAndGet() > MAX_PENDING_READS) {
      completion.accept(ReadCoverage.NONE);
    } else {
      consensusMailbox.execute(() -> core.read(ordinal, key, required, completion));
    }
  }

  @Override
  public void runWhenVisible(StateClass stateClass, long index, Runnable action) {
    applier.runWhenVisible(StrongClasses.getOrdinal(stateClass), index, action);
  }

  @Override
  public void addListener(Listener listener) {
    applier.addListener(listener);
  }
}
