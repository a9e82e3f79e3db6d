package org.netquorum.reservation.request;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.netquorum.reservation.ReservationView;
import org.netquorum.reservation.state.DecisionListener;
import org.netquorum.reservation.state.Outcome;
import org.netquorum.runtime.ClientId;
import org.netquorum.runtime.WorkClass;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Creates a {@link Write} for each call, and passes it its decisions and the time. */
public final class WriteDispatcher implements DecisionListener {
  private static final Logger LOG = LoggerFactory.getLogger(WriteDispatcher.class);

  /** The sum of all controllers' base windows; a cluster installs that many within a timeout. */
  private static final int CLUSTER_WINDOW_SIZE = 2048;

  private static final int MIN_WINDOW_SIZE = 128;

  private static final long CHECK_PERIOD_NANOS = 50_000_000L;
  private static final long LOG_PERIOD_NANOS = 1_000_000_000L;

  /** Fewer failures in a period are not logged, since one failed switch can cause them. */
  private static final int MIN_LOGGED_FAILURE_COUNT = 20;

  private final WriteContext context;

  private final Long2ObjectOpenHashMap<Write> writesByKey = new Long2ObjectOpenHashMap<>();

  /** Also holds the writes that are answered, but not yet installed. */
  private final List<Write> startedWrites = new ArrayList<>();

  private final SwitchLimits switchLimits;
  private final RecentTakeovers takeovers;
  private final RefusalExplainer explainer;
  private final FreshViewWaits freshViewWaits;

  /** Since the last log line. */
  private final Map<String, Integer> failureCountsByCause = new TreeMap<>();

  private volatile int windowSize = MIN_WINDOW_SIZE;
  private int lastAttemptId;

  /** Call it on the state thread. */
  public WriteDispatcher(WriteContext context, IntSupplier memberCount, RandomGenerator random) {
    this.context = context;
    lastAttemptId = random.nextInt();
    explainer =
        new RefusalExplainer(context.stateThread(), context.longSearches(), context.state());
    freshViewWaits = new FreshViewWaits(context.stateThread(), context.planner());
    takeovers = new RecentTakeovers(context.stateThread(), () -> windowSize);
    switchLimits = new SwitchLimits(context.planner().getSwitchStates(), () -> windowSize);

    // Releases relieve an overload, so other writes cannot take their window.
    context.searches().addWindow(WorkClass.RELEASE, () -> windowSize);
    context.searches().addWindow(WorkClass.REQUEST, () -> windowSize);
    context
        .stateThread()
        .repeat(
            CHECK_PERIOD_NANOS,
            () -> {
              int shareSize = CLUSTER_WINDOW_SIZE / Math.max(1, memberCount.getAsInt());
              windowSize = Math.max(MIN_WINDOW_SIZE, shareSize);
              checkWrites();
            });
    context.stateThread().repeat(LOG_PERIOD_NANOS, this::logFailures);
  }

  /**
   * Completes {@code reply} on the state thread within 5 seconds; its value is empty only for a
   * confirmed release. Callable from any thread. Throws {@code OVERLOADED} if {@code client} has
   * filled its share of the queue.
   */
  public void submitWrite(
      ClientId client,
      WriteRequest request,
      WriteStart start,
      CompletableFuture<Optional<ReservationView>> reply) {
    new Write(context, this, client, request, start, reply).enqueue();
  }

  @Override
  public void onRequestDecided(long requestId, int attempt, long checkedSequence, Outcome outcome) {
    Write write = writesByKey.get(requestId);
    if (write != null) {
      write.onDecided(attempt, checkedSequence, outcome);
    }
  }

  /** Call it on the state thread. */
  public void onOwnersChanged(int[] switchIndexes) {
    takeovers.addSwitches(switchIndexes);
  }

  /** Returns the latest write of a request, which may have ended a moment ago. */
  @Nullable Write findWrite(long qualifiedKey) {
    return writesByKey.get(qualifiedKey);
  }

  /** The ids begin at a random number, which tells them from those of an earlier process. */
  int allocateAttemptId() {
    return ++lastAttemptId & Integer.MAX_VALUE;
  }

  void addWrite(Write write) {
    writesByKey.put(write.getQualifiedKey(), write);
    startedWrites.add(write);
  }

  FreshViewWaits getFreshViewWaits() {
    return freshViewWaits;
  }

  RefusalExplainer getExplainer() {
    return explainer;
  }

  RecentTakeovers getTakeovers() {
    return takeovers;
  }

  SwitchLimits getSwitchLimits() {
    return switchLimits;
  }

  void recordFailure(String cause) {
    failureCountsByCause.merge(cause, 1, Integer::sum);
  }

  private void logFailures() {
    if (failureCountsByCause.values().stream().mapToInt(count -> count).sum()
        >= MIN_LOGGED_FAILURE_COUNT) {
      LOG.info(
          "Writes that failed in the last second: {}; queued: {}; started: {}",
          failureCountsByCause,
          context.searches().getWaitingCount(WorkClass.REQUEST),
          startedWrites.stream()
              .collect(groupingBy(Write::describeProgress, TreeMap::new, counting())));
    }
    failureCountsByCause.clear();
  }

  private void checkWrites() {
    long nowNanos = context.stateThread().getNanos();
    takeovers.removeExpired(nowNanos);
    IntSet slotKeys = new IntOpenHashSet(0);
    for (Write write : startedWrites) {
      write.checkProgress(nowNanos, slotKeys);
      if (write.isAnswered()) {
        writesByKey.remove(write.getQualifiedKey(), write);
      }
    }
    startedWrites.removeIf(Write::hasEnded);
  }
}
