package org.netquorum.ownership;

import com.google.protobuf.ByteString;
import java.util.BitSet;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.netquorum.consensus.ReplicatedLog;
import org.netquorum.model.ConnectionListener;
import org.netquorum.model.Member;
import org.netquorum.model.Owner;
import org.netquorum.model.OwnerTable;
import org.netquorum.model.ReservationTable;
import org.netquorum.model.StateClass;
import org.netquorum.ownership.wire.ControllerReport;
import org.netquorum.ownership.wire.OwnershipCommand;
import org.netquorum.runtime.PeerChannel;
import org.netquorum.runtime.PeerHealth;
import org.netquorum.runtime.Scheduler;

/**
 * This controller's part in assigning owners, on the state thread. It reports its switch
 * connections and suspected peers to the log's leader, whose {@link OwnerAssigner} decides.
 */
public final class OwnershipManager implements ConnectionListener {
  static final long REPORT_INTERVAL_NANOS = 500_000_000;
  private static final long TICK_NANOS = 50_000_000;

  /** The clock of the year 2112. A higher generation is not an epoch of a lost history. */
  private static final long MAX_LOST_GENERATION = OwnershipStateMachine.MAX_EPOCH / 2;

  private final Scheduler scheduler;
  private final ReplicatedLog log;
  private final OwnerTable owners;
  private final ReservationTable reservations;
  private final PeerChannel channel;
  private final PeerHealth health;
  private final BooleanSupplier isDrained;
  private final OwnerAssigner assigner;
  private final LoadMonitor loadMonitor;
  private final BitSet connectedSwitches = new BitSet();
  private @Nullable ByteString encodedConnections;
  private ByteString encodedDistantSwitches = ByteString.EMPTY;
  private ControllerReport sentReport = ControllerReport.getDefaultInstance();
  private long nextReportNanos;
  private boolean tickScheduled;

  public OwnershipManager(
      Scheduler scheduler,
      ReplicatedLog log,
      OwnerTable owners,
      ReservationTable reservations,
      PeerChannel channel,
      PeerHealth health,
      BooleanSupplier isDrained) {
    this.scheduler = scheduler;
    this.log = log;
    this.owners = owners;
    this.reservations = reservations;
    this.channel = channel;
    this.health = health;
    this.isDrained = isDrained;
    assigner = new OwnerAssigner(scheduler, log, owners, reservations, health);
    loadMonitor = new LoadMonitor(log, owners);
  }

  /**
   * Callable from any thread.
   *
   * @param reconciledCount supplies the number of owned switches that are reconciled
   * @param isFeedLate tells whether this controller's own feed has just been late
   */
  public void start(IntSupplier reconciledCount, BooleanSupplier isFeedLate) {
    scheduler.execute(() -> {
      loadMonitor.setSources(reconciledCount, isFeedLate);
      channel.setReceiver(
          (senderId, message) -> receiveReport(senderId, ControllerReport.parseFrom(message)));
      owners.addListener(changed -> {
        assigner.onOwnersChanged();
        loadMonitor.onOwnersChanged(changed, scheduler.getNanos());
      });
      log.addListener(
          new ReplicatedLog.Listener() {
            @Override
            public void onAppended(
                long index, long term, StateClass stateClass, ByteString command) {
              loadMonitor.onAppended(index, scheduler.getNanos());
              if (stateClass == StateClass.OWNERSHIP) {
                assigner.onAppended(index, command);
              }
            }

            @Override
            public void onLeaderChanged() {
              loadMonitor.onLeaderChanged();
              assigner.onLeaderChanged(scheduler.getNanos());
              nextReportNanos = 0;
              scheduler.execute(OwnershipManager.this::sendReport);
            }
          });
      scheduler.repeat(TICK_NANOS, this::onTick);
      EpochRenewer renewer = new EpochRenewer(log, owners, reservations);
      scheduler.repeat(
          EpochRenewer.INTERVAL_NANOS, () -> renewer.renewEpochs(loadMonitor.getLoad()));
    });
  }

  /** Returns whether a takeover explains this controller's delays. Callable from any thread. */
  public boolean isInLargeTakeover() {
    return loadMonitor.getLoad().getInLargeTakeover();
  }

  /** Returns whether this controller is late because it has too many switches. Any thread. */
  public boolean isOverloaded() {
    return loadMonitor.getLoad().getOverloaded();
  }

  /** Counts the switches of every incarnation of this controller. */
  public int getOwnedSwitchCount() {
    return (int)
        IntStream.range(0, reservations.getInventory().getSwitchCount())
            .filter(switchIndex -> owners.getOwner(switchIndex).controllerId() == log.getLocalId())
            .count();
  }

  @Override
  public void onSwitchConnected(int switchIndex) {
    connectedSwitches.set(switchIndex);
    encodedConnections = null;
  }

  @Override
  public void onDistantSwitchesChanged(BitSet switches) {
    encodedDistantSwitches = ByteString.copyFrom(switches.toByteArray());
  }

  @Override
  public void onSwitchDisconnected(int switchIndex) {
    connectedSwitches.clear(switchIndex);
    encodedConnections = null;
  }

  /**
   * Continues above the generation of a lost history, whose clock was ahead of this one's. That
   * ends once the switch has accepted an owner after the break, so an old cluster that still runs
   * never takes a switch back. The session repeats its request if the proposal is lost.
   */
  @Override
  public void onStaleGeneration(int switchIndex, long generation) {
    Owner owner = owners.getOwner(switchIndex);
    if (!reservations.awaitsLostLabels(switchIndex)
        || owner.controllerId() != log.getLocalId()
        || owner.incarnation() != log.getIncarnation()
        || generation <= owner.epoch()
        || generation > MAX_LOST_GENERATION) {
      return;
    }
    OwnershipCommand.Builder command =
        OwnershipCommand.newBuilder()
            .setBasisIndex(owner.index())
            .putEpochLowerBounds(
                switchIndex, generation + AssignmentRound.REPLACEMENT_EPOCH_MARGIN);
    command
        .addAssignmentsBuilder()
        .setControllerId(owner.controllerId())
        .setIncarnation(owner.incarnation())
        .addSwitchIndexes(switchIndex);
    var _ =
        log.propose(
            StateClass.OWNERSHIP,
            new long[] {OwnershipStateMachine.getKey(switchIndex)},
            command.build().toByteString());
  }

  private void onTick() {
    long liveCount =
        log.getMembers().stream().filter(member -> health.isAlive(member.id())).count();
    loadMonitor.updateLoad(
        connectedSwitches,
        (int) (reservations.getInventory().getSwitchCount() / Math.max(1, liveCount)),
        scheduler.getNanos());
    sendReport();
    assigner.onTick(scheduler.getNanos());
  }

  /** A new suspicion may complete a majority, so it does not wait for the next tick. */
  private void receiveReport(int senderId, ControllerReport report) {
    if (assigner.addReport(senderId, report, scheduler.getNanos()) && !tickScheduled) {
      tickScheduled = true;
      scheduler.execute(() -> {
        tickScheduled = false;
        onTick();
      });
    }
  }

  private void sendReport() {
    int leaderId = log.getLeaderId();
    long nowNanos = scheduler.getNanos();
    ControllerReport report = createReport();
    if (leaderId == 0 || (nowNanos < nextReportNanos && report.equals(sentReport))) {
      return;
    }
    sentReport = report;
    nextReportNanos = nowNanos + REPORT_INTERVAL_NANOS;
    if (leaderId == log.getLocalId()) {
      assigner.addReport(leaderId, report, nowNanos);
    } else {
      channel.send(leaderId, report.toByteArray());
    }
  }

  private ControllerReport createReport() {
    if (encodedConnections == null) {
      encodedConnections = ByteString.copyFrom(connectedSwitches.toByteArray());
    }
    ControllerReport.Builder report =
        ControllerReport.newBuilder()
            .setIncarnation(log.getIncarnation())
            .setReady(log.isReady())
            .setDraining(isDrained.getAsBoolean())
            .setLoad(loadMonitor.getLoad())
            .setDistantSwitches(encodedDistantSwitches)
            .setConnectedSwitches(encodedConnections);
    for (Member member : log.getMembers()) {
      if (!health.isAlive(member.id())) {
        report.addSuspectedIds(member.id());
      }
    }
    return report.build();
  }
}
