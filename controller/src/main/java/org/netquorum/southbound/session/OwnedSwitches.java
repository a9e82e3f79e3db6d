package org.netquorum.southbound.session;

import it.unimi.dsi.fastutil.ints.Int2ObjectMaps;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.ApiException;
import org.netquorum.api.MoveForeignRulesResponse;
import org.netquorum.api.Reason;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.LabelRule;
import org.netquorum.model.LegRole;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.SwitchCondition;
import org.netquorum.southbound.confirmation.DecisionPosition;
import org.netquorum.southbound.confirmation.HopConfirmationTracker;
import org.netquorum.southbound.confirmation.RuleId;
import org.netquorum.southbound.rules.EarlyRule;
import org.netquorum.southbound.rules.RuleTable;
import org.netquorum.southbound.rules.Subscription;
import org.netquorum.southbound.wire.MoveRequest;
import org.netquorum.southbound.wire.UsageRequest;
import org.netquorum.southbound.wire.UsageSample;

/** The switches that this controller owns, and the session through which it programs each. */
public final class OwnedSwitches {
  static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** Covers the successor's fencing, so that the view of a moved switch does not age meanwhile. */
  private static final long HANDOVER_NANOS = TimeUnit.MILLISECONDS.toNanos(600);

  private final SessionContext context;
  private final IntFunction<Map<SwitchCondition, String>> publishedConditions;
  private final Int2ObjectOpenHashMap<OwnedSwitch> switches = new Int2ObjectOpenHashMap<>();
  private final Int2ObjectOpenHashMap<SwitchSession> sessions = new Int2ObjectOpenHashMap<>();
  private volatile int reconciledCount;

  public OwnedSwitches(
      SessionContext context, IntFunction<Map<SwitchCondition, String>> publishedConditions) {
    this.context = context;
    this.publishedConditions = publishedConditions;
  }

  public void start() {
    context.rules().hopConfirmations().start();
    context.observer().setLinkFailureListener(context.rules().switchovers()::onLinkFailed);
    context
        .rules()
        .hopExchange()
        .start(
            this::answerQuery, context.rules().hopConfirmations(), context.duplicates()::onMessage);
    context.scheduler().repeat(TICK_NANOS, this::tick);
  }

  /** Starts {@code epoch} with no rules; the records follow until {@link #onRecordsLoaded}. */
  public void acquire(int switchIndex, long epoch) {
    OwnedSwitch owned = new OwnedSwitch(context, switchIndex, epoch);
    OwnedSwitch previous = switches.put(switchIndex, owned);
    if (previous != null) {
      previous.close();
      owned.getState().copyConditions(previous.getState());
      if (previous.getEpoch() == epoch) {
        owned.getRules().copyEarlyRules(previous.getRules());
      }
    } else {
      inheritConditions(owned);
    }
    owned.setSession(sessions.get(switchIndex));
  }

  /** Keeps those conditions of the previous owner that fencing does not detect, until disproved. */
  private void inheritConditions(OwnedSwitch owned) {
    publishedConditions
        .apply(owned.getIndex())
        .forEach((condition, detail) -> {
          switch (condition) {
            case REFUSED_RULE, REFUSED_METER, UNANSWERED_BARRIER ->
                owned.getState().raiseCondition(condition, detail);
            case DUPLICATE_DPID -> context.duplicates().addDuplicate(owned.getIndex(), detail);
            default -> {}
          }
        });
  }

  public void trackTakeover(int switchIndex, Takeover takeover, int previousOwnerId) {
    Objects.requireNonNull(switches.get(switchIndex)).joinTakeover(takeover, previousOwnerId);
  }

  /** Stops writing at once. A reconciled switch is still monitored during the handover. */
  public void release(int switchIndex) {
    OwnedSwitch owned = Objects.requireNonNull(switches.get(switchIndex));
    Runnable finishAction =
        () -> {
          if (owned.equals(switches.get(switchIndex))) {
            finishRelease(switchIndex);
          }
        };
    if (owned.startHandover(finishAction)) {
      context.scheduler().schedule(HANDOVER_NANOS, finishAction);
    } else {
      finishRelease(switchIndex);
    }
  }

  private void finishRelease(int switchIndex) {
    OwnedSwitch owned = Objects.requireNonNull(switches.remove(switchIndex));
    owned.close();
    owned.getState().clearConditions();
    context.observer().onReleased(switchIndex);
    SwitchSession session = sessions.get(switchIndex);
    if (session != null) {
      session.becomeStandby();
    }
  }

  /** Sets the session to use for an inventory switch, owned or not; null if it has none. */
  void setSession(int switchIndex, @Nullable SwitchSession session) {
    if (session == null) {
      sessions.remove(switchIndex);
    } else {
      sessions.put(switchIndex, session);
      session.getChannel().exemptFromEviction();
    }
    OwnedSwitch owned = switches.get(switchIndex);
    if (owned != null && owned.isHandingOver()) {
      finishRelease(switchIndex);
    } else if (owned != null) {
      owned.setSession(session);
    }
  }

  void onDuplicateFound(int switchIndex) {
    OwnedSwitch owned = switches.get(switchIndex);
    if (owned != null) {
      owned.onDuplicateFound();
    }
  }

  public RuleTable getRules(int switchIndex) {
    return Objects.requireNonNull(switches.get(switchIndex)).getRules();
  }

  /** The switch may have been released since the rule was put. */
  public void removeEarlyRule(EarlyRule earlyRule) {
    OwnedSwitch owned = switches.get(earlyRule.hop().rule().switchIndex());
    if (owned != null) {
      owned.getRules().removeEarlyRule(earlyRule);
    }
  }

  public void subscribe(RuleId id, Subscription subscription) {
    getRules(id.switchIndex()).subscribe(id, subscription);
  }

  /** See {@link HopConfirmationTracker#putPath}. */
  public void putUnconfirmedPath(
      ReservationRecord record, LegRole role, DecisionPosition decision, List<LabelRule> rules) {
    context.rules().hopConfirmations().putPath(record, role, decision, rules);
  }

  /** The gate of the link has changed; the link may have any owners. */
  public void onLinkGated(int directedLink) {
    context.rules().switchovers().onLinkFailed(directedLink);
  }

  public void onRecordsLoaded(int switchIndex) {
    Objects.requireNonNull(switches.get(switchIndex)).onRecordsLoaded();
  }

  public boolean canUnloadRules(int switchIndex) {
    return Objects.requireNonNull(switches.get(switchIndex)).canUnloadRules();
  }

  /**
   * Frees the table. The switch stays fenced and monitored, and keeps its rules, until {@link
   * #onRecordsLoaded}.
   */
  public void unloadRules(int switchIndex) {
    Objects.requireNonNull(switches.get(switchIndex)).unloadRules();
  }

  public void requestPortStatistics(int switchIndex) {
    OwnedSwitch owned = switches.get(switchIndex);
    if (owned != null) {
      owned.requestPortStatistics();
    }
  }

  public CompletableFuture<UsageSample> measureUsage(UsageRequest request) {
    OwnedSwitch owned = switches.get(request.getSwitchIndex());
    CompletableFuture<UsageSample> result = owned == null ? null : owned.measureUsage(request);
    return result != null
        ? result
        : CompletableFuture.failedFuture(UsageSampler.createUnreachableError());
  }

  public CompletableFuture<MoveForeignRulesResponse> moveForeignRules(MoveRequest request) {
    OwnedSwitch owned = switches.get(request.getSwitchIndex());
    CompletableFuture<MoveForeignRulesResponse> result =
        owned != null && owned.getEpoch() == request.getEpoch()
            ? owned.startRuleMove(request.getDryRun())
            : null;
    return result != null
        ? result
        : CompletableFuture.failedFuture(
            new ApiException(
                Reason.OVERLOADED,
                "the switch has no owner that is connected and has read its tables, or another move is running"));
  }

  /** Returns the count at the last tick, without removed switches. Callable from any thread. */
  public int getReconciledCount() {
    return reconciledCount;
  }

  private void answerQuery(RuleId id, int senderId) {
    OwnedSwitch owned = switches.get(id.switchIndex());
    int linkCount = context.inventory().get().getDirectedLinkCount();
    if (owned != null && (id.isShared() || (id.inLink() >= 0 && id.inLink() < linkCount))) {
      owned.getRules().answerQuery(id, senderId);
    }
  }

  private void tick() {
    long nowNanos = context.scheduler().getNanos();
    Inventory inventory = context.inventory().get();
    int count = 0;
    for (var entry : Int2ObjectMaps.fastIterable(switches)) {
      // Unlike the switch's own index, the key causes no cache miss.
      int switchIndex = entry.getIntKey();
      OwnedSwitch owned = entry.getValue();
      owned.tick(nowNanos);
      count += owned.isReconciled() && !inventory.isSwitchRemoved(switchIndex) ? 1 : 0;
    }
    reconciledCount = count;
  }
}
