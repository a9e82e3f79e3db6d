package org.netquorum.runtime;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.IntSupplier;

/**
 * Passes items to a thread or a pool in batches, by the priority of their {@link WorkClass}
 * (journal/work-scheduler.md). Thread-safe.
 *
 * <ul>
 *   <li>New requests get a quarter of each batch however much other work waits.
 *   <li>Within a class, clients take turns, and the items of one connection keep their order.
 *   <li>Each class sheds by the delay of its own queue; see {@link WorkQueue}.
 *   <li>A class may have an {@link InFlightWindow}, for work that continues after its batch.
 *   <li>Background work gets a fifth of one thread's time after a burst, no less and no more.
 * </ul>
 */
public final class WorkScheduler<T> {
  /**
   * The longest wait of a sheddable item. It exceeds an election, and leaves more than half of the
   * 5 s in which a write is answered.
   */
  public static final long MAX_DELAY_NANOS = 2_000_000_000L;

  /** As {@link Limits#threadCount}: only the executor limits the concurrent batches. */
  public static final int ALL_THREADS = Integer.MAX_VALUE;

  private static final long TICK_NANOS = MAX_DELAY_NANOS / 100;
  private static final int REQUEST_SHARE_DIVISOR = 4;
  private static final int BACKGROUND_SHARE_DIVISOR = 5;
  private static final long BACKGROUND_BURST_NANOS = 30_000_000L;
  private static final List<WorkClass> CLASSES = List.of(WorkClass.values());

  /** Receives each accepted item exactly once, without the scheduler's lock. */
  public interface Handler<T> {
    /** Runs on the executor, and may keep {@code batch}. */
    void processBatch(List<T> batch);

    /** Runs on the timer thread for an item of a sheddable class that has waited too long. */
    void onShed(T item);
  }

  /**
   * The bounds of one scheduler.
   *
   * @param threadCount the number of batches that may run at the same time
   * @param batchSize the maximum number of items in a batch
   * @param capacity the maximum number of waiting items in each class
   */
  public record Limits(int threadCount, int batchSize, int capacity) {}

  private final Scheduler timer;
  private final Executor executor;
  private final Limits limits;
  private final Handler<T> handler;
  private final List<WorkQueue<T>> queues = new ArrayList<>();
  private final Map<WorkClass, InFlightWindow> windows = new EnumMap<>(WorkClass.class);
  private int workerCount;

  /** A worker has not taken its batch yet, so a new item needs no further one. */
  private boolean isWorkerStarting;

  /** The remainder of the share of new requests, carried over to the next batch. */
  private int requestCredit;

  /** The time at which the background work so far amounts to its share. */
  private long backgroundDueNanos;

  /** Call it on the thread of {@code timer}, which may also be {@code executor}. */
  public WorkScheduler(Scheduler timer, Executor executor, Limits limits, Handler<T> handler) {
    this.timer = timer;
    this.executor = executor;
    this.limits = limits;
    this.handler = handler;
    CLASSES.forEach(_ -> queues.add(new WorkQueue<>(limits.capacity())));
    backgroundDueNanos = timer.getNanos();
    timer.repeat(TICK_NANOS, this::shedExpired);
  }

  /**
   * Gives {@code workClass} an {@link InFlightWindow}. Each of its items that reaches {@link
   * Handler#processBatch} then needs one call of {@link #endWork}.
   */
  public synchronized void addWindow(WorkClass workClass, IntSupplier baseSize) {
    windows.put(workClass, new InFlightWindow(baseSize));
  }

  /** Returns false, and drops {@code item}, if {@code client} has filled its share of the queue. */
  public boolean trySubmit(WorkClass workClass, ClientId client, T item) {
    long nowNanos = timer.getNanos();
    boolean startsWorker;
    synchronized (this) {
      if (!getQueue(workClass).tryAdd(client, item, nowNanos)) {
        return false;
      }
      startsWorker = tryAddWorker(nowNanos);
    }
    startWorkerIf(startsWorker);
    return true;
  }

  public void endWork(WorkClass workClass, long startNanos, boolean isCompleted) {
    endWork(workClass, startNanos, isCompleted, /* fixedDelayNanos= */ 0);
  }

  /** See {@link InFlightWindow#recordEnd}. */
  public void endWork(
      WorkClass workClass, long startNanos, boolean isCompleted, long fixedDelayNanos) {
    long nowNanos = timer.getNanos();
    boolean startsWorker;
    synchronized (this) {
      Objects.requireNonNull(windows.get(workClass))
          .recordEnd(startNanos, nowNanos, isCompleted, fixedDelayNanos);
      startsWorker = tryAddWorker(nowNanos);
    }
    startWorkerIf(startsWorker);
  }

  /** Counts an item in its window again after {@link #endWork}, also if the window is full. */
  public synchronized void resumeWork(WorkClass workClass) {
    Objects.requireNonNull(windows.get(workClass)).recordStart();
  }

  public synchronized int getWaitingCount(WorkClass workClass) {
    return getQueue(workClass).getSize();
  }

  private void shedExpired() {
    long nowNanos = timer.getNanos();
    List<T> shedItems = new ArrayList<>();
    boolean startsWorker;
    synchronized (this) {
      for (WorkClass workClass : CLASSES) {
        if (workClass.isSheddable()) {
          getQueue(workClass).removeExpired(nowNanos, shedItems);
        }
      }
      startsWorker = tryAddWorker(nowNanos);
    }
    startWorkerIf(startsWorker);
    shedItems.forEach(handler::onShed);
  }

  private boolean tryAddWorker(long nowNanos) {
    if (isWorkerStarting || workerCount == limits.threadCount()) {
      return false;
    }
    for (WorkClass workClass : CLASSES) {
      if (getStartableCount(workClass, nowNanos) > 0) {
        isWorkerStarting = true;
        workerCount++;
        return true;
      }
    }
    return false;
  }

  /** Waking a thread is a system call, so it happens outside the lock. */
  private void startWorkerIf(boolean startsWorker) {
    if (startsWorker) {
      executor.execute(this::runBatch);
    }
  }

  /** Runs one batch per task, so that an event loop also serves its sockets and timers. */
  private void runBatch() {
    long startNanos = timer.getNanos();
    List<T> batch = new ArrayList<>();
    boolean isBackground;
    boolean startsWorker;
    synchronized (this) {
      isWorkerStarting = false;
      // Background work has a batch of its own, so that its time can be measured.
      isBackground = moveItems(WorkClass.BACKGROUND, 1, batch, startNanos) > 0;
      if (!isBackground) {
        fillBatch(batch, startNanos);
      }
      startsWorker = tryAddWorker(startNanos);
    }
    startWorkerIf(startsWorker);
    if (!batch.isEmpty()) {
      handler.processBatch(batch);
    }
    long endNanos = timer.getNanos();
    synchronized (this) {
      if (isBackground) {
        // The charge is limited, since the elapsed time may include a pause of the process.
        long chargedNanos = Math.min(endNanos - startNanos, 2 * BACKGROUND_BURST_NANOS);
        backgroundDueNanos =
            Math.max(backgroundDueNanos, startNanos) + BACKGROUND_SHARE_DIVISOR * chargedNanos;
      }
      workerCount--;
      startsWorker = tryAddWorker(endNanos);
    }
    startWorkerIf(startsWorker);
  }

  private void fillBatch(List<T> batch, long nowNanos) {
    int requestCount = getStartableCount(WorkClass.REQUEST, nowNanos);
    requestCredit = requestCount == 0 ? 0 : requestCredit + limits.batchSize();
    int reservedCount = Math.min(requestCount, requestCredit / REQUEST_SHARE_DIVISOR);
    requestCredit %= REQUEST_SHARE_DIVISOR;
    for (WorkClass workClass : CLASSES.subList(0, WorkClass.REQUEST.ordinal())) {
      moveItems(workClass, limits.batchSize() - reservedCount - batch.size(), batch, nowNanos);
    }
    moveItems(WorkClass.REQUEST, limits.batchSize() - batch.size(), batch, nowNanos);
  }

  /** Returns the number of items that it added to {@code batch}. */
  private int moveItems(WorkClass workClass, int maxCount, List<T> batch, long nowNanos) {
    int count = Math.min(maxCount, getStartableCount(workClass, nowNanos));
    InFlightWindow window = windows.get(workClass);
    for (int index = 0; index < count; index++) {
      batch.add(getQueue(workClass).removeNext());
      if (window != null) {
        window.recordStart();
      }
    }
    return count;
  }

  private int getStartableCount(WorkClass workClass, long nowNanos) {
    int size = getQueue(workClass).getSize();
    if (size == 0
        || (workClass == WorkClass.BACKGROUND
            && backgroundDueNanos - nowNanos > BACKGROUND_SHARE_DIVISOR * BACKGROUND_BURST_NANOS)) {
      return 0;
    }
    InFlightWindow window = windows.get(workClass);
    return window == null ? size : Math.clamp(window.getFreeCount(nowNanos), 0, size);
  }

  private WorkQueue<T> getQueue(WorkClass workClass) {
    return queues.get(workClass.ordinal());
  }
}
