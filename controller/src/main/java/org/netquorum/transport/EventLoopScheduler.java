package org.netquorum.transport;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.netquorum.runtime.Scheduler;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A state thread. An exception in a task halts the process, because the task may have left the
 * thread's state inconsistent. Tasks submitted after {@link #close} are discarded.
 */
public final class EventLoopScheduler implements Scheduler, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(EventLoopScheduler.class);

  /** EX_SOFTWARE of sysexits.h. */
  private static final int HALT_STATUS = 70;

  private static final long TIMER_GRID_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final long startNanos = System.nanoTime();
  private final EventLoopGroup group;
  private final EventLoop eventLoop;
  private final Consumer<Throwable> failureHandler;
  private volatile boolean alignsTimers;

  public EventLoopScheduler(String threadName) {
    this(threadName, EventLoopScheduler::haltProcess);
  }

  /** Calls {@code failureHandler} instead of halting; for tests. */
  public EventLoopScheduler(String threadName, Consumer<Throwable> failureHandler) {

    this.failureHandler = failureHandler;
    group =
        new MultiThreadIoEventLoopGroup(
            1, new DefaultThreadFactory(threadName), SocketTransport.createHandlerFactory());
    eventLoop = group.next();
  }

  public EventLoop getEventLoop() {
    return eventLoop;
  }

  @Override
  public long getNanos() {
    return ProcessClock.getNanos();
  }

  @Override
  public long getMonotonicNanos() {
    return System.nanoTime();
  }

  @Override
  public void execute(Runnable task) {
    try {
      eventLoop.execute(() -> runGuarded(task));
    } catch (RejectedExecutionException e) {
      LOGGER.debug("task discarded: the event loop is shut down", e);
    }
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    try {
      eventLoop.schedule(() -> runGuarded(task), delayNanos, TimeUnit.NANOSECONDS);
    } catch (RejectedExecutionException e) {
      LOGGER.debug("timer discarded: the event loop is shut down", e);
    }
  }

  /**
   * Shifts each run of a repeated task by up to 5 ms, so that they share 100 wake-ups a second. A
   * wake-up costs more than most of those tasks (journal/write-cost.md).
   */
  public void alignTimers() {
    alignsTimers = true;
  }

  @Override
  public void repeat(long periodNanos, Runnable task) {
    schedule(
        alignsTimers ? alignDelayNanos(System.nanoTime() - startNanos, periodNanos) : periodNanos,
        () -> {
          task.run();
          repeat(periodNanos, task);
        });
  }

  /** Returns the delay to the grid point that is nearest to the end of {@code periodNanos}. */
  static long alignDelayNanos(long nowNanos, long periodNanos) {
    long latestNanos = periodNanos + TIMER_GRID_NANOS / 2;
    return periodNanos < TIMER_GRID_NANOS
        ? periodNanos
        : latestNanos - (nowNanos + latestNanos) % TIMER_GRID_NANOS;
  }

  /** Runs {@code task} now. For channel handlers, whose exceptions Netty would only log. */
  public void runGuarded(Runnable task) {
    try {
      task.run();
    } catch (Throwable failure) {
      failureHandler.accept(failure);
    }
  }

  /** Closes the thread's channels and stops it; waits unless called on that thread. */
  @Override
  public void close() {
    var termination = group.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    if (!eventLoop.inEventLoop()) {
      termination.awaitUninterruptibly(5, TimeUnit.SECONDS);
    }
  }

  private static void haltProcess(Throwable failure) {
    try {
      LOGGER.error("halting the process: {}", failure.getMessage(), failure);
    } finally {
      // A shutdown hook writes the queued log messages, with a timeout.
      System.exit(HALT_STATUS);
    }
  }
}
