package org.netquorum.southbound.session;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.MoveForeignRulesResponse;
import org.netquorum.consensus.ReplicatedLog.ReadCallback;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.FlowCacheLag;
import org.netquorum.model.SwitchCondition;
import org.netquorum.southbound.channel.SwitchChannel;
import org.netquorum.southbound.confirmation.FlowCache;
import org.netquorum.southbound.confirmation.ObservedFlowCache;
import org.netquorum.southbound.confirmation.SentinelPool;
import org.netquorum.southbound.confirmation.SwitchConnectionId;
import org.netquorum.southbound.confirmation.TimedFlowCache;
import org.netquorum.southbound.openflow.ControllerMessage;
import org.netquorum.southbound.openflow.ControllerMessage.Request;
import org.netquorum.southbound.openflow.Dialect;
import org.netquorum.southbound.openflow.FlowRule;
import org.netquorum.southbound.openflow.Role;
import org.netquorum.southbound.openflow.SwitchMessage;
import org.netquorum.southbound.openflow.SwitchMessage.ErrorReply;
import org.netquorum.southbound.openflow.SwitchMessage.Signal;
import org.netquorum.southbound.rules.CommandWriter;
import org.netquorum.southbound.rules.ForeignRuleAudit;
import org.netquorum.southbound.rules.MeterAudit;
import org.netquorum.southbound.rules.Reconciler;
import org.netquorum.southbound.rules.RuleAudit;
import org.netquorum.southbound.rules.SentinelEntries;
import org.netquorum.southbound.rules.TableContents;
import org.netquorum.southbound.wire.UsageRequest;
import org.netquorum.southbound.wire.UsageSample;

/**
 * Fences one (connection, epoch), and then lets a {@link Reconciler} program the switch.
 *
 * <p>The states follow in the order of {@link State}. A failed read, a refused request, a duplicate
 * dpid and a demotion restart from {@code CONFIRMING_OWNERSHIP} after a delay. Commands are sent in
 * {@code WRITING} only.
 */
final class MasterSession {
  private static final long READ_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long REFUSAL_RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A further connection with the same dpid that is silent for this long is taken as half-open. */
  private static final long COMPARISON_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A listing of the tables extends the timeouts of a switch as much as this many commands. */
  private static final int TABLE_READ_COMMAND_COUNT = 400;

  private enum State {
    /** A restarted switch accepts any generation, so the read starts after the connection. */
    CONFIRMING_OWNERSHIP,
    /** A refused request leaves write access, so nothing is pipelined behind it. */
    REQUESTING_ROLE,
    /** Other connections with the same dpid must lead to the same switch. */
    COMPARING_CONNECTIONS,
    /** The expected rules are not in memory; see {@link OwnedSwitches#unloadRules}. */
    AWAITING_MEMORY,
    READING_TABLES,
    WRITING,
    STOPPED
  }

  private final SessionContext context;
  private final OwnedSwitch owned;
  private final SwitchSession session;
  private final SwitchChannel channel;
  private final SwitchMonitor monitor;
  private final ForeignRuleAudit foreignAudit;
  private final OrphanRuleLimiter.Account orphanRules;
  private State state = State.STOPPED;

  /** Increases with each state change, which invalidates earlier callbacks and timers. */
  private int transitionCount;

  /** Of the inventory whose links {@link #prepareProbes} has seen. */
  private long graphRevision;

  private boolean wasFenced;
  private boolean hasDeletedOrphanRules;
  private int roleXid;
  private int rulesXid;
  private int metersXid;

  /** Whether no rule of the previous owner can be newer than the local state. */
  private boolean barrierPassed;

  private TableContents contents = new TableContents();

  /** Named by the confirmations since the last event that may have removed rules. */
  private @Nullable SwitchConnectionId connectionId;

  private @Nullable CommandWriter writer;
  private @Nullable Reconciler reconciler;
  private @Nullable SentinelPool sentinels;
  private @Nullable MeterAudit audit;
  private @Nullable Runnable handoverFinishAction;
  private @Nullable RuleAudit ruleAudit;
  private @Nullable RuleMove ruleMove;
  private @Nullable UsageSampler usageSampler;

  MasterSession(SessionContext context, OwnedSwitch owned, SwitchSession session) {
    this.context = context;
    this.owned = owned;
    this.session = session;
    channel = session.getChannel();
    monitor = new SwitchMonitor(context, owned, session);
    foreignAudit = new ForeignRuleAudit(context.rules(), owned.getState(), channel);
    orphanRules = context.orphanRules().new Account();
  }

  /** Open vSwitch depends on this lag only if it has no sentinel, so that gets the longest one. */
  private FlowCacheLag getFlowCacheLag() {
    FlowCacheLag lag =
        channel.getDialect() == Dialect.OPEN_VSWITCH
            ? FlowCacheLag.MAX
            : context.clusterFlowCacheLag().get();
    return lag.forSwitch(context.inventory().get(), owned.getIndex());
  }

  void start() {
    session.setMaster(this);
    restart();
  }

  /** Fences the switch from the first step, unless another switch has the same dpid. */
  void restart() {
    String duplicate = context.duplicates().findDuplicate(owned.getIndex());
    if (duplicate == null) {
      owned.getState().clearCondition(SwitchCondition.DUPLICATE_DPID);
      confirmOwnership();
    } else {
      suspendSession(SwitchCondition.DUPLICATE_DPID, duplicate);
    }
  }

  void close() {
    enterState(State.STOPPED);
    monitor.stopReporting();
    // The other conditions stay until a later connection disproves them.
    owned.getState().clearCondition(SwitchCondition.DUPLICATE_DPID);
    owned.getState().clearCondition(SwitchCondition.REFUSED_MASTER);
    owned.getState().clearCondition(SwitchCondition.REFUSED_REQUEST);
    session.setMaster(null);
  }

  /**
   * Stops writing, and verifies the switch until {@link #close}. A port change runs {@code
   * finishAction} and is left to the successor, since changes reported in two epochs delay the
   * readers that hold session tokens.
   */
  void startHandover(Runnable finishAction) {
    handoverFinishAction = finishAction;
    enterState(State.STOPPED);
    context.observer().onDemoted(owned.getIndex());
  }

  boolean isReconciled() {
    return reconciler != null && reconciler.hasWrittenDifference() && monitor.isReporting();
  }

  /** Returns whether the switch is reconciled, including the deletions. */
  boolean hasConverged() {
    return hasDeletedOrphanRules && isReconciled();
  }

  void onRulesUnloaded() {
    if (state == State.READING_TABLES || state == State.WRITING) {
      enterState(State.AWAITING_MEMORY);
    }
  }

  /** Returns whether the switch has accepted this session as its master, even if demoted since. */
  boolean wasFenced() {
    return wasFenced;
  }

  long getMinRoundTripNanos() {
    return monitor.getMinRoundTripNanos();
  }

  /** Returns null unless this session is writing, and runs no other move. */
  @Nullable CompletableFuture<MoveForeignRulesResponse> startRuleMove(boolean isDryRun) {
    if (state != State.WRITING || ruleMove != null) {
      return null;
    }
    // The pages of an audit in progress would mix the tables before and after the move.
    Objects.requireNonNull(ruleAudit).clearListing();
    ruleMove = new RuleMove(context.scheduler(), channel, owned.getRules(), foreignAudit, isDryRun);
    return ruleMove.start().whenComplete((_, _) -> ruleMove = null);
  }

  CompletableFuture<UsageSample> measureUsage(UsageRequest request) {
    if (usageSampler == null) {
      usageSampler = new UsageSampler(context.scheduler(), channel, owned.getRules());
    }
    return usageSampler.measureUsage(request);
  }

  void requestPortStatistics() {
    monitor.requestPortStatistics();
  }

  /** Returns the time until which ticks may be skipped. */
  long tick(long nowNanos, int elapsedTicks) {
    channel.cork();
    int commandCount = state == State.READING_TABLES ? TABLE_READ_COMMAND_COUNT : 0;
    if (writer != null && reconciler != null && sentinels != null) {
      sentinels.updateSentinels();
      commandCount = writer.getInFlightCount() + sentinels.getInFlightCount();
      if (graphRevision != context.inventory().get().getGraphRevision()) {
        prepareProbes();
      }
      owned.getRules().checkPorts();
      owned.getRules().checkIsolation();
      reconciler.tick(nowNanos, elapsedTicks);
    }
    if (ruleMove != null) {
      commandCount += TABLE_READ_COMMAND_COUNT;
    } else if (audit != null && ruleAudit != null) {
      // A listing shows the commands of an open batch, whose barrier reply would follow it.
      if (writer != null && !writer.hasOpenBatch()) {
        audit.tick(elapsedTicks);
      }
      ruleAudit.tick(elapsedTicks);
      foreignAudit.tick(elapsedTicks);
      commandCount += ruleAudit.isListing() ? TABLE_READ_COMMAND_COUNT : 0;
    }
    long nextProbeNanos =
        monitor.tick(nowNanos, elapsedTicks, commandCount, state != State.REQUESTING_ROLE);
    channel.uncork();
    return isReconciled() ? nextProbeNanos : nowNanos;
  }

  void onMessage(int xid, SwitchMessage message) {
    if (handoverFinishAction != null && message instanceof SwitchMessage.PortStatus) {
      handoverFinishAction.run();
      return;
    }
    monitor.onMessage(xid, message);
    switch (message) {
      case Signal signal when signal == Signal.BARRIER_REPLY && reconciler != null -> {
        Objects.requireNonNull(sentinels).onBarrierReply(xid);
        Objects.requireNonNull(reconciler).onBarrierReply(xid);
      }
      case SwitchMessage.RoleReply reply when state == State.REQUESTING_ROLE && xid == roleXid ->
          onRoleReply(reply);
      case SwitchMessage.RoleStatus status when isMaster() && status.role() != Role.MASTER ->
          onDemoted();
      case SwitchMessage.Rules part when isTableReply(xid, rulesXid) -> {
        contents.add(
            part,
            rule ->
                !owned.getRules().isOrphanHop(channel.getPipeline(), rule)
                    || orphanRules.tryAddRule());
        rulesXid = part.last() ? SwitchChannel.NO_XID : rulesXid;
        owned.recordStep(Takeover.Step.TABLES_READ);
        reconcileIfReady();
      }
      case SwitchMessage.Meters part when isTableReply(xid, metersXid) -> {
        contents.add(part);
        metersXid = part.last() ? SwitchChannel.NO_XID : metersXid;
        reconcileIfReady();
      }
      case SwitchMessage.Meters part -> {
        if (audit != null && audit.findDifference(xid, part)) {
          readTables();
        }
      }
      case SwitchMessage.Rules part -> {
        if (ruleAudit != null && ruleAudit.findDifference(xid, part)) {
          readTables();
        }
      }
      case SwitchMessage.RuleCount reply -> {
        if (ruleAudit != null && ruleAudit.findDifference(xid, reply)) {
          readTables();
        } else if (ruleAudit != null
            && ruleMove == null
            && foreignAudit.findDifference(xid, reply.count())) {
          ruleAudit.onCountChanged();
        }
      }
      case SwitchMessage.MeterStatistics reply when writer != null ->
          writer.onMeterRuleCount(xid, reply.ruleCount());
      case SwitchMessage.RuleRemoved removed -> onRuleRemoved(removed);
      case ErrorReply error -> onError(xid, error);
      default -> {}
    }
  }

  private void confirmOwnership() {
    enterState(State.CONFIRMING_OWNERSHIP);
    context
        .fencingReads()
        .confirmOwnership(
            owned.getIndex(),
            owned.getEpoch(),
            createReadCallback(this::requestRole, this::confirmOwnership));
  }

  private void requestRole() {
    enterState(State.REQUESTING_ROLE);
    // A master gets packet-ins, and probes its links, before it has listed the rules.
    channel.updateControllerId(context.rules().isolation().getClusterVersion());
    roleXid = channel.sendRequest(new ControllerMessage.RoleRequest(Role.MASTER, owned.getEpoch()));
  }

  private void onRoleReply(SwitchMessage.RoleReply reply) {
    if (reply.role() != Role.MASTER) {
      suspendSession(
          SwitchCondition.REFUSED_MASTER, "answered the MASTER request with role " + reply.role());
      return;
    }
    wasFenced = true;
    owned.recordStep(Takeover.Step.FENCED);
    owned.getState().clearCondition(SwitchCondition.REFUSED_MASTER);
    enterState(State.COMPARING_CONNECTIONS);
    context
        .duplicates()
        .compareLocalConnections(owned.getIndex(), bindToState(this::onIdentityVerified));
    if (state == State.COMPARING_CONNECTIONS) {
      scheduleInState(COMPARISON_TIMEOUT_NANOS, this::onIdentityVerified);
    }
  }

  private void onIdentityVerified() {
    monitor.stopReporting();
    monitor.startReporting();
    barrierPassed = false;
    readTables();
  }

  /** Only this connection can change the tables, so they are listed while the barrier is passed. */
  private void passBarrier() {
    context
        .fencingReads()
        .passReservationBarrier(createReadCallback(this::onBarrierPassed, this::passBarrier));
  }

  private void onBarrierPassed() {
    barrierPassed = true;
    owned.recordStep(Takeover.Step.RECORDS_LOADED);
    scheduleReconciliation();
  }

  /**
   * All switches of a takeover become ready in one task, and each has a whole table to compare.
   * Those that a write awaits go first.
   */
  void scheduleReconciliation() {
    context
        .rules()
        .ruleTasks()
        .execute(this::reconcileIfReady, /* isForeground= */ owned.getRules().isAwaited());
  }

  private void readTables() {
    if (owned.isUnloaded()) {
      enterState(State.AWAITING_MEMORY);
      return;
    }
    enterState(State.READING_TABLES);
    rulesXid = channel.bufferRequest(Request.RULES, null);
    metersXid = channel.sendRequest(Request.METERS);
    if (!barrierPassed) {
      passBarrier();
    }
  }

  /** Starts writing the difference once both the switch's tables and the records are complete. */
  private void reconcileIfReady() {
    if (contents.getEntryCount() > TableContents.MAX_ENTRY_COUNT) {
      channel.close(
          "the switch lists more than " + TableContents.MAX_ENTRY_COUNT + " rules and meters");
    } else if (state == State.AWAITING_MEMORY) {
      readTables();
    } else if (state == State.READING_TABLES
        && rulesXid == SwitchChannel.NO_XID
        && metersXid == SwitchChannel.NO_XID
        && barrierPassed
        && owned.hasRecords()) {
      if (contents.outdated) {
        readTables();
        return;
      }
      if (context.awaitsLostLabels().test(owned.getIndex())) {
        // The rules are the only evidence of these labels, so they stay until the log has them.
        context
            .lostLabelListener()
            .onLostLabelsListed(owned.getIndex(), contents.findUnclaimedLabels(owned.getRules()));
        scheduleInState(READ_RETRY_NANOS, this::reconcileIfReady);
        return;
      }
      TableContents actual = contents;
      enterState(State.WRITING);
      if (connectionId == null) {
        connectionId =
            context.rules().hopExchange().startConnection(owned.getIndex(), owned.getEpoch());
      }
      hasDeletedOrphanRules = false;
      owned.getState().clearCondition(SwitchCondition.REFUSED_REQUEST);
      writer =
          new CommandWriter(
              context.scheduler(), owned.getState(), channel, monitor, this::readTables);
      reconciler =
          new Reconciler(
              owned.getState(),
              writer,
              this::readTables,
              () -> owned.recordStep(Takeover.Step.RECONCILED));
      sentinels =
          new SentinelPool(
              context.scheduler(),
              channel,
              monitor,
              owned.getEpoch(),
              new SentinelEntries(owned.getState(), channel.getDialect(), reconciler));
      FlowCache flowCache =
          new ObservedFlowCache(
              context.scheduler(),
              sentinels,
              new TimedFlowCache(context.scheduler(), this::getFlowCacheLag));
      owned.getRules().attach(reconciler, connectionId, actual, channel, flowCache, sentinels);
      owned.getRules().runAfterDeletions(bindToState(this::onOrphanRulesDeleted));
      monitor.setFlowCache(flowCache);
      prepareProbes();
      audit = new MeterAudit(channel, owned.getRules().getMeters(), owned.getIndex());
      ruleAudit = new RuleAudit(channel, owned.getRules(), foreignAudit, owned.getIndex());
      foreignAudit.onAttached(actual.listStaticRuleInputs());
    }
  }

  /** Gives the inventory's links their static rules, and then lets both of their ends probe. */
  private void prepareProbes() {
    Inventory inventory = context.inventory().get();
    graphRevision = inventory.getGraphRevision();
    int[] links = inventory.getOutgoingLinks(owned.getIndex());
    monitor.updateLinks();
    owned.getRules().runAfterStaticRules(bindToState(() -> monitor.onStaticRulesConfirmed(links)));
  }

  /** {@code onHeld} runs once the switch holds {@code rules}, unless it is listed again first. */
  void setTemporaryRules(List<FlowRule> rules, Runnable onHeld) {
    owned.getRules().setTemporaryRules(rules);
    owned.getRules().runAfterStaticRules(onHeld);
  }

  private void onOrphanRulesDeleted() {
    if (orphanRules.hasOmittedRules()) {
      readTables();
    } else {
      orphanRules.releaseRules();
      hasDeletedOrphanRules = true;
    }
  }

  /**
   * Reconciles again after another writer, such as an operator's tool, deleted one of our rules.
   */
  private void onRuleRemoved(SwitchMessage.RuleRemoved removed) {
    if (channel.getPipeline().findSentinelIndex(removed.key()) >= 0) {
      if (sentinels != null) {
        sentinels.onRuleRemoved(removed);
      }
      return;
    }
    // Before the records are loaded, the rule may be expected although the table lacks its entry.
    if (barrierPassed
        && owned.hasRecords()
        && owned.getRules().isRemovalExpected(channel.getPipeline(), removed)) {
      return;
    }
    if (state == State.WRITING) {
      readTables();
    } else if (state == State.READING_TABLES) {
      contents.outdated = true;
    }
  }

  private void onError(int xid, ErrorReply error) {
    if (state == State.REQUESTING_ROLE && xid == roleXid) {
      if (error.isStaleGeneration()) {
        session.reportGeneration(owned.getIndex());
      }
      suspendSession(
          SwitchCondition.REFUSED_MASTER,
          "refused the MASTER request of epoch "
              + owned.getEpoch()
              + (error.isStaleGeneration() ? ": it holds a higher generation" : " with " + error));
    } else if (isMaster() && error.isSlaveWrite()) {
      onDemoted();
    } else if (isTableReply(xid, metersXid) && error.isUnsupportedRequest()) {
      metersXid = SwitchChannel.NO_XID; // A switch without meters can still be a transit switch.
      reconcileIfReady();
    } else if (isTableReply(xid, rulesXid) || isTableReply(xid, metersXid)) {
      suspendSession(SwitchCondition.REFUSED_REQUEST, "refused to list its tables with " + error);
    } else if (writer != null && ruleAudit != null && sentinels != null) {
      sentinels.onError(xid);
      ruleAudit.onError(xid);
      if (ruleMove != null) {
        ruleMove.onError(xid, error);
      }
      writer.onError(xid, error);
    }
  }

  private void suspendSession(SwitchCondition condition, String detail) {
    owned.getState().raiseCondition(condition, detail);
    restartAfterDelay();
    monitor.stopReporting();
    context.observer().onUnreachable(owned.getIndex(), owned.getEpoch());
  }

  private void onDemoted() {
    restartAfterDelay();
    context.observer().onDemoted(owned.getIndex());
  }

  private void restartAfterDelay() {
    enterState(State.STOPPED);
    scheduleInState(REFUSAL_RETRY_NANOS, this::restart);
  }

  boolean isMaster() {
    return state == State.COMPARING_CONNECTIONS
        || state == State.AWAITING_MEMORY
        || state == State.READING_TABLES
        || state == State.WRITING;
  }

  private boolean isTableReply(int xid, int requestXid) {
    return state == State.READING_TABLES && xid == requestXid && xid != SwitchChannel.NO_XID;
  }

  private void enterState(State next) {
    owned.cancelSkippedTicks();
    boolean isRelisting = state == State.WRITING && next == State.READING_TABLES;
    state = next;
    if (connectionId != null && (isRelisting || !isMaster())) {
      context.rules().hopExchange().endConnection(connectionId);
      connectionId = null;
    }
    transitionCount++;
    if (next != State.WRITING) {
      orphanRules.releaseRules();
    }
    if (ruleMove != null) {
      ruleMove.interrupt("the owner must read the tables again");
    }
    contents = new TableContents();
    if (writer != null) {
      owned.getRules().detach();
      monitor.setFlowCache(null);
      writer = null;
      reconciler = null;
      sentinels = null;
      audit = null;
      ruleAudit = null;
    }
  }

  private ReadCallback createReadCallback(Runnable nextStep, Runnable retry) {
    int expectedCount = transitionCount;
    return confirmed -> {
      if (transitionCount != expectedCount) {
        return;
      }
      if (confirmed) {
        nextStep.run();
      } else {
        scheduleInState(READ_RETRY_NANOS, retry);
      }
    };
  }

  /** Runs {@code task} after {@code delayNanos}, unless the state changes first. */
  private void scheduleInState(long delayNanos, Runnable task) {
    context.scheduler().schedule(delayNanos, bindToState(task));
  }

  /** Returns a task that runs {@code task} only if the state has not changed since this call. */
  private Runnable bindToState(Runnable task) {
    int expectedCount = transitionCount;
    return () -> {
      if (transitionCount == expectedCount) {
        task.run();
      }
    };
  }
}
