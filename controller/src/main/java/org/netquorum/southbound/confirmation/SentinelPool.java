package org.netquorum.southbound.confirmation;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.netquorum.model.SentinelBudget;
import org.netquorum.runtime.Scheduler;
import org.netquorum.southbound.channel.LivenessMonitor;
import org.netquorum.southbound.channel.SwitchChannel;
import org.netquorum.southbound.openflow.ControllerMessage.AddRule;
import org.netquorum.southbound.openflow.ControllerMessage.DeleteRule;
import org.netquorum.southbound.openflow.ControllerMessage.Request;
import org.netquorum.southbound.openflow.FlowKey;
import org.netquorum.southbound.openflow.FlowRule;
import org.netquorum.southbound.openflow.Pipeline;
import org.netquorum.southbound.openflow.SwitchMessage.RuleRemoved;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The sentinel rules of one switch, from one listing until the next. No packet matches them.
 *
 * <p>Open vSwitch expires rules only after a revalidation round, and an overwritten rule keeps its
 * idle time. A sentinel that is overwritten with an idle timeout below its age is therefore
 * reported as removed at the end of the next round. A deletion is reported only after its main loop
 * iteration, which the sentinel with index 0 shows. Every addition has a new cookie, so a late or
 * foreign report is no evidence.
 */
public final class SentinelPool implements RevalidationSignals {
  private static final Logger LOG = LoggerFactory.getLogger(SentinelPool.class);
  private static final int LOOP_END_INDEX = 0;

  /** From the barrier reply. A sentinel of any age expires within 1.5 s and one round. */
  private static final long REPORT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final long REFUSAL_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int TIMEOUTS_BEFORE_WARNING = 3;
  private static final long DELETION_REPORT_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** The switch's table entries, which the sentinels share with all other rules. */
  public interface Entries {
    /** Returns the most entries that the sentinels may take. */
    int getBudget();

    /** Returns the entries that nothing holds or is being added to, including the reserved ones. */
    int getFreeCount();

    /** The switch holds {@code heldCount} sentinels, and needs {@code reservedCount} more. */
    void setCounts(int heldCount, int reservedCount);
  }

  private static final class Sentinel {
    final int index;
    long revision;

    /** Whether the switch has confirmed a rule with this key, and not reported its removal. */
    boolean isHeld;

    /** Whether the last command for this sentinel awaits its barrier reply or its expiry. */
    boolean isChanging;

    /** An upper bound on the start of its idle time. */
    long idleSinceNanos;

    @Nullable Listener listener;

    Sentinel(int index) {
      this.index = index;
    }

    boolean isReady() {
      return isHeld && !isChanging;
    }

    /** Among adopted sentinels, the earlier owner's cookies give the order of their ages. */
    boolean isOlderThan(Sentinel other) {
      return idleSinceNanos == other.idleSinceNanos
          ? revision < other.revision
          : idleSinceNanos - other.idleSinceNanos < 0;
    }
  }

  private record Addition(int xid, Sentinel sentinel, long revision) {}

  private record Batch(int barrierXid, long sentNanos, List<Addition> additions) {}

  private final Scheduler scheduler;
  private final SwitchChannel channel;
  private final LivenessMonitor monitor;
  private final Pipeline pipeline;
  private final Entries entries;
  private final SentinelPacer pacer = new SentinelPacer();
  private final Sentinel loopEndSentinel = new Sentinel(LOOP_END_INDEX);

  /** The sentinels with the indexes from 1. */
  private final List<Sentinel> sentinels = new ArrayList<>(0);

  private final ArrayDeque<Batch> batches = new ArrayDeque<>(0);
  private List<Addition> openBatch = new ArrayList<>(0);
  private @Nullable Sentinel expiringSentinel;
  private Runnable loopEndStartListener = () -> {};
  private int loopEndBarrierXid;
  private long lastRevision;
  private long pauseEndNanos;
  private long deletionReportEndNanos;
  private boolean refusesAdditions;
  private boolean refusesExpiry;
  private int timeoutCount;
  private boolean isOpen = true;

  /** The budget for which an update has nothing to do until the next request, or -1. */
  private int convergedBudget = -1;

  /** {@code epoch} separates the cookies of this pool from those of other owners. */
  public SentinelPool(
      Scheduler scheduler,
      SwitchChannel channel,
      LivenessMonitor monitor,
      long epoch,
      Entries entries) {
    this.monitor = monitor;
    this.scheduler = scheduler;
    this.channel = channel;
    this.entries = entries;
    pipeline = channel.getPipeline();
    pauseEndNanos = scheduler.getNanos();
    deletionReportEndNanos = pauseEndNanos;
    lastRevision = HashCommon.murmurHash3(HashCommon.murmurHash3(epoch) + pauseEndNanos) >>> 17;
  }

  /** Takes over the sentinels among {@code listedRules}, and returns the other rules. */
  public List<FlowRule> adoptSentinels(List<FlowRule> listedRules) {
    convergedBudget = -1;
    List<FlowRule> otherRules = new ArrayList<>(listedRules.size());
    for (FlowRule rule : listedRules) {
      int index = pipeline.findSentinelIndex(rule.getKey());
      if (index <= LOOP_END_INDEX) {
        otherRules.add(rule);
        continue;
      }
      growTo(index);
      Sentinel sentinel = sentinels.get(index - 1);
      sentinel.isHeld = true;
      sentinel.revision = rule.createdRevision();
      // The age is unknown, and only the latency depends on it.
      sentinel.idleSinceNanos = scheduler.getNanos() - SentinelPacer.MATURITY_NANOS;
      if (!rule.equals(createRule(sentinel))) {
        sendAddition(sentinel);
      }
    }
    return otherRules;
  }

  private void growTo(int count) {
    while (sentinels.size() < count) {
      sentinels.add(new Sentinel(sentinels.size() + 1));
    }
  }

  /**
   * Adds and deletes sentinels for the recent rate and the budget. The pool keeps its peak size.
   */
  public void updateSentinels() {
    if (isOpen && entries.getBudget() != convergedBudget && sendPoolChanges()) {
      endBatch();
    }
  }

  private int computeTargetCount() {
    return Math.min(
        entries.getBudget() - 1,
        Math.max(SentinelBudget.MIN_COUNT - 1, pacer.computeDemandedCount(scheduler.getNanos())));
  }

  /** Returns whether any command lacks its barrier. */
  private boolean sendPoolChanges() {
    long nowNanos = scheduler.getNanos();
    int maxCount = Math.max(0, entries.getBudget() - 1);
    growTo(computeTargetCount());
    boolean hasDeletion = false;
    while (sentinels.size() > maxCount && !sentinels.getLast().isChanging) {
      Sentinel surplus = sentinels.removeLast();
      if (surplus.isHeld) {
        channel.send(new DeleteRule(createRule(surplus).getKey()));
        hasDeletion = true;
      }
    }
    int freeCount = publishCounts();
    boolean isConverged = true;
    for (Sentinel sentinel : sentinels) {
      isConverged &= sentinel.isReady();
      if (!sentinel.isHeld
          && !sentinel.isChanging
          && sentinel.index <= maxCount
          && nowNanos - pauseEndNanos >= 0
          && freeCount-- > 0) {
        sendAddition(sentinel);
      }
    }
    convergedBudget = isConverged && !hasDeletion && openBatch.isEmpty() ? entries.getBudget() : -1;
    return hasDeletion || !openBatch.isEmpty();
  }

  /** Returns the free entries that no addition in flight takes. */
  private int publishCounts() {
    int heldCount = 0;
    int addedCount = 0;
    for (Sentinel sentinel : sentinels) {
      heldCount += sentinel.isHeld ? 1 : 0;
      addedCount += !sentinel.isHeld && sentinel.isChanging ? 1 : 0;
    }
    entries.setCounts(heldCount, sentinels.isEmpty() ? 0 : sentinels.size() + 1 - heldCount);
    return entries.getFreeCount() - addedCount;
  }

  private FlowRule createRule(Sentinel sentinel) {
    return pipeline.createSentinelRule(
        sentinel.index, sentinel.revision, /* expires= */ sentinel == expiringSentinel);
  }

  private void sendAddition(Sentinel sentinel) {
    convergedBudget = -1;
    sentinel.revision = ++lastRevision;
    sentinel.isChanging = true;
    int xid = channel.send(new AddRule(createRule(sentinel)));
    openBatch.add(new Addition(xid, sentinel, sentinel.revision));
  }

  private void endBatch() {
    long nowNanos = scheduler.getNanos();
    batches.add(new Batch(channel.sendNow(Request.BARRIER), nowNanos, openBatch));
    monitor.onBarrierSent(nowNanos);
    openBatch = new ArrayList<>(0);
  }

  public int getInFlightCount() {
    int count = 0;
    for (Batch batch : batches) {
      count += batch.additions().size();
    }
    return count;
  }

  @Override
  public boolean isAvailable() {
    if (!isOpen || entries.getBudget() == 0) {
      return false;
    }
    if (sentinels.isEmpty()) {
      updateSentinels();
    }
    if (refusesExpiry && scheduler.getNanos() - pauseEndNanos < 0) {
      return false;
    }
    for (Sentinel sentinel : sentinels) {
      if (sentinel.isHeld || (sentinel.isChanging && !refusesAdditions)) {
        return true;
      }
    }
    return false;
  }

  @Override
  public boolean tryRequestLoopEnd(Runnable startListener, Listener listener) {
    if (publishCounts() <= 0) {
      return false;
    }
    loopEndSentinel.listener = listener;
    sendAddition(loopEndSentinel);
    loopEndStartListener = startListener;
    loopEndBarrierXid = channel.send(Request.BARRIER);
    channel.send(new DeleteRule(createRule(loopEndSentinel).getKey()));
    sendPoolChanges();
    endBatch();
    return true;
  }

  @Override
  public long getRoundEndDelayNanos() {
    long nowNanos = scheduler.getNanos();
    long delayNanos = SentinelPacer.MATURITY_NANOS;
    int matureCount = 0;
    for (Sentinel sentinel : sentinels) {
      if (sentinel.isReady()) {
        long remainingNanos = sentinel.idleSinceNanos + SentinelPacer.MATURITY_NANOS - nowNanos;
        delayNanos = Math.min(delayNanos, remainingNanos);
        matureCount += remainingNanos <= 0 ? 1 : 0;
      }
    }
    return matureCount == 0 ? delayNanos : pacer.computeDelayNanos(nowNanos, matureCount);
  }

  @Override
  public void requestRoundEnd(Listener listener) {
    Sentinel oldest = null;
    for (Sentinel sentinel : sentinels) {
      if (sentinel.isReady() && (oldest == null || sentinel.isOlderThan(oldest))) {
        oldest = sentinel;
      }
    }
    Objects.requireNonNull(oldest);
    expiringSentinel = oldest;
    oldest.listener = listener;
    pacer.recordUse(scheduler.getNanos());
    sendAddition(oldest);
    if (hasReadyMajority() && sentinels.size() >= computeTargetCount()) {
      // The report answers this request. A barrier follows only with the next batch or probe.
      channel.flush();
    } else {
      updateSentinels();
    }
  }

  /** A reply also completes the earlier batches, whose replies the switch may have lost. */
  public void onBarrierReply(int xid) {
    if (xid == loopEndBarrierXid && loopEndSentinel.listener != null) {
      loopEndStartListener.run();
    }
    if (!hasBatch(xid)) {
      return;
    }
    Batch batch;
    do {
      batch = batches.remove();
      batch.additions().forEach(this::confirmAddition);
    } while (batch.barrierXid() != xid);
    monitor.onBarrierAnswered(batch.sentNanos());
    publishCounts();
  }

  private boolean hasBatch(int barrierXid) {
    for (Batch batch : batches) {
      if (batch.barrierXid() == barrierXid) {
        return true;
      }
    }
    return false;
  }

  private void confirmAddition(Addition addition) {
    Sentinel sentinel = addition.sentinel();
    if (sentinel.revision != addition.revision() || !sentinel.isChanging) {
      return;
    }
    if (sentinel.listener != null) {
      scheduler.schedule(REPORT_TIMEOUT_NANOS, () -> onReportTimeout(addition));
      return;
    }
    sentinel.isChanging = false;
    sentinel.isHeld = true;
    sentinel.idleSinceNanos = scheduler.getNanos();
    refusesAdditions = false;
  }

  /** A round may take any time, so a timeout only repeats the request. */
  private void onReportTimeout(Addition addition) {
    Sentinel sentinel = addition.sentinel();
    if (!isOpen || sentinel.revision != addition.revision() || sentinel.listener == null) {
      return;
    }
    if (++timeoutCount == TIMEOUTS_BEFORE_WARNING) {
      LOG.warn(
          "The switch at {} reports no end of a revalidation, so its rule changes stay unconfirmed."
              + " If it is not a plain Open vSwitch, set flow_cache_lag_ms on its node",
          channel.getRemoteAddress());
    }
    completeRequest(sentinel, /* isObserved= */ false);
  }

  public void onError(int xid) {
    Addition refused =
        Stream.concat(
                batches.stream().flatMap(batch -> batch.additions().stream()), openBatch.stream())
            .filter(addition -> addition.xid() == xid)
            .findAny()
            .orElse(null);
    if (refused != null && refused.revision() == refused.sentinel().revision) {
      pauseEndNanos = scheduler.getNanos() + REFUSAL_PAUSE_NANOS;
      refusesAdditions = true;
      refusesExpiry = refused.sentinel() == expiringSentinel;
      completeRequest(refused.sentinel(), /* isObserved= */ false);
    }
  }

  public void onRuleRemoved(RuleRemoved removed) {
    Sentinel sentinel = findSentinel(removed.key());
    if (sentinel == null || sentinel.revision != removed.createdRevision()) {
      return;
    }
    boolean isExpiry =
        sentinel == expiringSentinel && removed.reason() == RuleRemoved.Reason.IDLE_TIMEOUT;
    timeoutCount = isExpiry ? 0 : timeoutCount;
    if (!isExpiry
        && sentinel != loopEndSentinel
        && scheduler.getNanos() - sentinel.idleSinceNanos < 2 * SentinelPacer.MATURITY_NANOS) {
      deletionReportEndNanos = scheduler.getNanos() + DELETION_REPORT_NANOS;
    }
    completeRequest(sentinel, isExpiry || sentinel == loopEndSentinel);
  }

  /** Returns whether another writer has recently deleted a sentinel that was hardly usable yet. */
  public boolean losesNewSentinels() {
    return scheduler.getNanos() - deletionReportEndNanos < 0;
  }

  /** Takes {@code sentinel} as absent. If it is not, its next addition overwrites it. */
  private void completeRequest(Sentinel sentinel, boolean isObserved) {
    convergedBudget = -1;
    Listener listener = sentinel.listener;
    sentinel.listener = null;
    sentinel.isHeld = false;
    sentinel.isChanging = false;
    expiringSentinel = sentinel == expiringSentinel ? null : expiringSentinel;
    if (listener != null) {
      listener.onCompleted(isObserved);
    }
    if (isObserved && hasReadyMajority()) {
      // The replacement goes with the next loop end or probe, which saves a round trip.
      publishCounts();
    } else {
      updateSentinels();
    }
  }

  private boolean hasReadyMajority() {
    int readyCount = 0;
    for (Sentinel sentinel : sentinels) {
      readyCount += sentinel.isReady() ? 1 : 0;
    }
    return 2 * readyCount > sentinels.size();
  }

  private @Nullable Sentinel findSentinel(FlowKey key) {
    int index = pipeline.findSentinelIndex(key);
    if (index == LOOP_END_INDEX) {
      return loopEndSentinel;
    }
    return index < 0 || index > sentinels.size() ? null : sentinels.get(index - 1);
  }

  /** Returns whether the switch holds, or may just have added, a sentinel with {@code key}. */
  public boolean isKnownRule(FlowKey key) {
    Sentinel sentinel = findSentinel(key);
    return sentinel != null && (sentinel.isHeld || sentinel.isChanging);
  }

  /** Returns whether the switch is known to hold exactly {@code rule}. */
  public boolean isInstalled(FlowRule rule) {
    Sentinel sentinel = findSentinel(rule.getKey());
    return sentinel != null && sentinel.isReady() && rule.equals(createRule(sentinel));
  }

  /** Returns the sentinels that the switch holds, and that no request changes. */
  public Stream<FlowRule> streamInstalledRules() {
    return sentinels.stream().filter(Sentinel::isReady).map(this::createRule);
  }

  /** Returns whether a sentinel that counts as held may have expired already. */
  public boolean awaitsExpiry() {
    return expiringSentinel != null;
  }

  /** Sends nothing more, and drops the outstanding requests. */
  public void close() {
    isOpen = false;
  }
}
