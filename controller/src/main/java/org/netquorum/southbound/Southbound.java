package org.netquorum.southbound;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.netquorum.api.MoveForeignRulesResponse;
import org.netquorum.consensus.ReplicatedLog;
import org.netquorum.model.ConnectionListener;
import org.netquorum.model.FlowCacheLag;
import org.netquorum.model.GateListener;
import org.netquorum.model.HandoffTable;
import org.netquorum.model.InstallListener;
import org.netquorum.model.LinkStateTable;
import org.netquorum.model.LostLabelListener;
import org.netquorum.model.MeterBurst;
import org.netquorum.model.MissingRuleListener;
import org.netquorum.model.OwnerTable;
import org.netquorum.model.ReservationTable;
import org.netquorum.model.RuleMemoryLimit;
import org.netquorum.model.SwitchCondition;
import org.netquorum.model.SwitchObserver;
import org.netquorum.model.TableLimitListener;
import org.netquorum.reservation.GatedLinkStates;
import org.netquorum.runtime.PeerChannel;
import org.netquorum.runtime.PeerHealth;
import org.netquorum.runtime.Scheduler;
import org.netquorum.runtime.ThreadHandoff;
import org.netquorum.runtime.TimeSlicedExecutor;
import org.netquorum.southbound.confirmation.HopConfirmationTracker;
import org.netquorum.southbound.confirmation.HopExchange;
import org.netquorum.southbound.discovery.LinkDiscovery;
import org.netquorum.southbound.feed.EarlyRuleFeed;
import org.netquorum.southbound.feed.LostRuleReporter;
import org.netquorum.southbound.feed.RuleFeed;
import org.netquorum.southbound.feed.SwitchSelection;
import org.netquorum.southbound.openflow.SwitchConnection;
import org.netquorum.southbound.probe.LinkProbes;
import org.netquorum.southbound.rules.RuleContext;
import org.netquorum.southbound.rules.SwitchoverIndex;
import org.netquorum.southbound.session.DuplicateDetector;
import org.netquorum.southbound.session.FencingReads;
import org.netquorum.southbound.session.OrphanRuleLimiter;
import org.netquorum.southbound.session.OwnedSwitches;
import org.netquorum.southbound.session.SessionContext;
import org.netquorum.southbound.session.SessionRegistry;
import org.netquorum.southbound.wire.MoveRequest;
import org.netquorum.southbound.wire.UsageRequest;
import org.netquorum.southbound.wire.UsageSample;

/** The entry point of the data plane. */
public final class Southbound {
  private static final long LEADER_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final Scheduler logScheduler;
  private final Scheduler switchScheduler;
  private final OwnedSwitches ownedSwitches;
  private final SessionRegistry sessions;
  private final RuleFeed feed;
  private final HopExchange hopExchange;
  private final LinkProbes linkProbes;
  private final ReplicatedLog log;
  private final OwnerTable owners;

  /** {@code hopChannel} must be bound to the thread of {@code switchScheduler}. */
  public Southbound(
      Scheduler logScheduler,
      Scheduler switchScheduler,
      ReplicatedLog log,
      ReservationTable reservations,
      OwnerTable owners,
      PeerChannel hopChannel,
      PeerHealth health,
      InstallListener installListener,
      TableLimitListener tableLimitListener,
      MissingRuleListener missingRuleListener,
      LostLabelListener lostLabelListener,
      GateListener gateListener,
      ConnectionListener connectionListener,
      SwitchObserver observer,
      LinkStateTable linkStates,
      IntFunction<Map<SwitchCondition, String>> publishedConditions,
      MeterBurst meterBurst,
      HandoffTable handoffTable,
      Supplier<FlowCacheLag> flowCacheLag,
      RuleMemoryLimit ruleMemoryLimit) {
    this.logScheduler = logScheduler;
    this.switchScheduler = switchScheduler;
    this.log = log;
    this.owners = owners;
    Executor toStateThread = new ThreadHandoff(switchScheduler, logScheduler);
    // A batch is one task, so no rule is written for a part of a change.
    TimeSlicedExecutor batches = new TimeSlicedExecutor(switchScheduler);
    Executor toSwitchThread =
        new ThreadHandoff(
            logScheduler,
            batch ->
                switchScheduler.execute(() -> batches.execute(batch, /* isForeground= */ true)));
    hopExchange = new HopExchange(switchScheduler, hopChannel, owners, log.getLocalId(), health);
    linkProbes = new LinkProbes(switchScheduler, reservations::getInventory, observer);
    RuleContext ruleContext =
        new RuleContext(
            switchScheduler,
            new TimeSlicedExecutor(switchScheduler),
            reservations::getInventory,
            owners::getFirstMeterId,
            owners::getLowestMeterId,
            reservations::getRecoverySequence,
            reservations::getLostTrafficPolicy,
            limit -> toStateThread.execute(() -> lostLabelListener.onTrafficLimitEnforced(limit)),
            meterBurst,
            new HopConfirmationTracker(switchScheduler, hopExchange, owners),
            hopExchange,
            (slot, role, revision) ->
                toStateThread.execute(
                    () -> installListener.onIngressConfirmed(slot, role, revision)),
            reservations::getLearnedLimit,
            reservations::isOverbooked,
            reservations::getPathRuleCount,
            reservations::isLinkBooked,
            linkProbes,
            (switchIndex, kind, limit) ->
                toStateThread.execute(
                    () -> tableLimitListener.onTableLimitLearned(switchIndex, kind, limit)),
            (slot, pathRevision) ->
                toStateThread.execute(() -> missingRuleListener.onRuleMissing(slot, pathRevision)),
            new LostRuleReporter(logScheduler, toStateThread, reservations, missingRuleListener)
                ::addRule,
            report -> toStateThread.execute(() -> gateListener.onGateReported(report)),
            observer,
            reservations,
            new SwitchoverIndex(
                switchScheduler,
                GatedLinkStates.forExistingPaths(linkStates, reservations::getGates)));
    SessionContext context =
        new SessionContext(
            ruleContext,
            handoffTable,
            new FencingReads(log, owners, logScheduler, toStateThread, toSwitchThread),
            flowCacheLag,
            reservations::awaitsLostLabels,
            (switchIndex, labels) ->
                toStateThread.execute(
                    () -> lostLabelListener.onLostLabelsListed(switchIndex, labels)),
            new DuplicateDetector(switchScheduler, hopExchange, owners, log.getLocalId()),
            new OrphanRuleLimiter(ruleMemoryLimit::getMaxOrphanRuleCount),
            linkProbes);
    ownedSwitches = new OwnedSwitches(context, publishedConditions);
    sessions = new SessionRegistry(context, ownedSwitches, toStateThread);
    SwitchSelection owned = new SwitchSelection();
    log.addListener(
        new EarlyRuleFeed(
            log, reservations, owners, owned, toSwitchThread, ownedSwitches, hopExchange));
    feed =
        new RuleFeed(
            logScheduler,
            log,
            reservations,
            owners,
            owned,
            toSwitchThread,
            ownedSwitches,
            sessions::onInventoryChanged,
            ruleMemoryLimit);
    sessions.addListener(connectionListener);
    sessions.addListener(feed);
  }

  /** Subscribes to the replicated state and starts the timers. Callable from any thread. */
  public void start() {
    switchScheduler.execute(() -> {
      linkProbes.start();
      ownedSwitches.start();
      sessions.start();
    });
    logScheduler.execute(() -> {
      owners.addListener(
          changed -> linkProbes.recordOwnerChanges(changed, logScheduler.getNanos()));
      feed.start();
      logScheduler.repeat(
          LEADER_POLL_NANOS,
          () -> {
            hopExchange.setLeaderId(log.getLeaderId());
            hopExchange.setMembers(log.getMembers());
          });
      logScheduler.repeat(TimeUnit.SECONDS.toNanos(1), this::checkReadiness);
    });
  }

  /** {@code channel} must be bound to the switch thread. Called once. */
  public LinkDiscovery createLinkDiscovery(
      PeerChannel channel, PeerHealth health, RandomGenerator secureRandom) {
    return new LinkDiscovery(
        log.getLocalId(),
        log::getMembers,
        switchScheduler,
        channel,
        health,
        secureRandom,
        linkProbes,
        sessions::listDiscoverySwitches);
  }

  private void checkReadiness() {
    if (log.isReady()) {
      switchScheduler.execute(sessions::onCaughtUp);
    }
  }

  /**
   * While {@code isolated}, only the connections that feed the view stay open. Callable from any
   * thread.
   */
  public void setIsolated(boolean isolated) {
    switchScheduler.execute(() -> sessions.setIsolated(isolated));
  }

  /** Also closes the connections that this controller has fenced. Callable from any thread. */
  public void closeConnections() {
    switchScheduler.execute(sessions::closeSessions);
  }

  /** Starts the handshake on a new connection. Switch thread only. */
  public SwitchConnection.Handler accept(SwitchConnection connection) {
    return sessions.accept(connection);
  }

  /**
   * Polls the port counters for {@link SwitchObserver#onPortStatistics}. Does nothing if the switch
   * is not owned and reachable, or a poll is outstanding. Switch thread only.
   */
  public void requestPortStatistics(int switchIndex) {
    ownedSwitches.requestPortStatistics(switchIndex);
  }

  /** Measures the traffic at an ingress switch that this controller owns. Switch thread only. */
  public CompletableFuture<UsageSample> measureUsage(UsageRequest request) {
    return ownedSwitches.measureUsage(request);
  }

  /** Moves the foreign rules of a switch that this controller owns. Switch thread only. */
  public CompletableFuture<MoveForeignRulesResponse> moveForeignRules(MoveRequest request) {
    return ownedSwitches.moveForeignRules(request);
  }

  /** Returns the owned switches that are fenced and reconciled. Callable from any thread. */
  public int getReconciledSwitchCount() {
    return ownedSwitches.getReconciledCount();
  }

  /** Describes the connected switches that the inventory lacks. Callable from any thread. */
  public List<String> getProblems() {
    return sessions.describeUnknownSwitches();
  }
}
