package org.netquorum.bench;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.netquorum.api.Reason;
import org.netquorum.api.ReservationState;
import org.netquorum.bench.RequestSender.Result;

/**
 * Starts each operation at its scheduled time, whatever the replies to earlier ones (an open loop).
 *
 * <p>An operation starts late if an earlier one on its id is unanswered, or if the limit on
 * requests in flight is reached. That time counts toward its latency. Runs on one thread.
 */
final class Dispatcher {
  /** Requests that become due within one tick of the previous start share a flush. */
  private static final long TICK_MICROS = 500;

  private static final int MIN_PRELOAD_WINDOW = 1024;
  private static final int MAX_PRELOAD_WINDOW = 4096;

  /** The window divided by the latency bounds the preload rate, so a large network needs more. */
  private static final int SWITCHES_PER_PRELOAD_REQUEST = 7;

  private static final long PRELOAD_STALL_MICROS = 60_000_000;
  private static final long PROGRESS_INTERVAL_MICROS = 5_000_000;

  private record Completion(
      Operation operation, ReservationState waitFor, CompletableFuture<Result> result) {}

  private final Workload workload;
  private final RequestSender sender;
  private final Consumer<Operation> networkEvents;
  private final Measurements measurements;
  private final HealthyWrites healthyWrites;
  private final BenchOptions options;
  private final RandomGenerator random = new SplittableRandom(0);
  private final Queue<Completion> completions = new ConcurrentLinkedQueue<>();
  private final Map<String, ArrayDeque<Operation>> waitingById = new HashMap<>();
  private int inFlightCount;
  private long writeCount;
  private long lastAnswerMicros;

  Dispatcher(
      Workload workload,
      RequestSender sender,
      Consumer<Operation> networkEvents,
      Measurements measurements,
      HealthyWrites healthyWrites,
      BenchOptions options) {
    this.workload = workload;
    this.sender = sender;
    this.networkEvents = networkEvents;
    this.measurements = measurements;
    this.healthyWrites = healthyWrites;
    this.options = options;
  }

  /** Runs the untimed operations in a closed loop. */
  void runPreload(int switchCount, Consumer<String> progress) {
    int window =
        Math.clamp(
            switchCount / SWITCHES_PER_PRELOAD_REQUEST, MIN_PRELOAD_WINDOW, MAX_PRELOAD_WINDOW);
    long reportMicros = MicrosClock.getMicros() + PROGRESS_INTERVAL_MICROS;
    lastAnswerMicros = MicrosClock.getMicros();
    while (true) {
      if (MicrosClock.getMicros() > reportMicros) {
        reportMicros += PROGRESS_INTERVAL_MICROS;
        progress.accept("preloading; outcomes " + measurements.formatUnmeasuredOutcomes());
        if (MicrosClock.getMicros() - lastAnswerMicros > PRELOAD_STALL_MICROS) {
          throw new IllegalStateException(
              "every preload request of the last 60 s failed; outcomes "
                  + measurements.formatUnmeasuredOutcomes());
        }
      }
      Operation operation =
          inFlightCount < Math.min(window, options.maxInFlightCount)
              ? workload.pollPreload()
              : null;
      if (operation != null) {
        startOperation(operation);
      } else if (inFlightCount > 0) {
        waitOneTick();
      } else {
        return;
      }
    }
  }

  /** Runs the timed operations, and returns when all have ended. */
  void runTimed(long originMicros) {
    long wakeMicros = 0;
    for (Operation operation; (operation = workload.pollTimed()) != null; ) {
      long dueMicros = originMicros + operation.atMicros();
      processCompletions();
      if (MicrosClock.getMicros() < dueMicros) {
        wakeMicros = Math.max(dueMicros, wakeMicros + TICK_MICROS);
        waitUntil(wakeMicros);
      }
      while (isAtLimit() && !isExpired(dueMicros)) {
        waitOneTick();
      }
      if (isExpired(dueMicros)) {
        measurements.recordNotSent(operation);
        notifyWorkload(operation, Reason.OVERLOADED);
      } else {
        measurements.recordStart(operation);
        startOperation(operation);
      }
    }
    while (inFlightCount > 0) {
      waitOneTick();
    }
  }

  private boolean isAtLimit() {
    return inFlightCount >= options.maxInFlightCount;
  }

  private boolean isExpired(long dueMicros) {
    return !workload.isReplay()
        && (double) (MicrosClock.getMicros() - dueMicros) > options.timeoutSeconds * 1e6;
  }

  private boolean isOrdered(Operation operation) {
    return operation.kind().isWrite() || (workload.isReplay() && !operation.id().isEmpty());
  }

  private void startOperation(Operation operation) {
    if (operation.kind().isNetworkEvent()) {
      networkEvents.accept(operation);
      return;
    }
    inFlightCount++;
    ArrayDeque<Operation> waiting =
        isOrdered(operation) ? waitingById.putIfAbsent(operation.id(), new ArrayDeque<>(0)) : null;
    if (waiting == null) {
      sendRequest(operation);
    } else {
      waiting.add(operation);
    }
  }

  private void sendRequest(Operation operation) {
    // The first measured write is sampled, so that a short trace has a commit latency too.
    boolean sampled =
        operation.kind().isWrite()
            && operation.atMicros() >= 0
            && options.committedShare > 0
            && (writeCount++ == 0 || random.nextDouble() < options.committedShare);
    ReservationState waitFor = sampled ? ReservationState.COMMITTED : ReservationState.INSTALLED;
    CompletableFuture<Result> result = sender.send(operation, waitFor);
    result.whenComplete((_, _) -> completions.add(new Completion(operation, waitFor, result)));
  }

  private void waitOneTick() {
    waitUntil(MicrosClock.getMicros() + TICK_MICROS);
  }

  private void waitUntil(long wakeMicros) {
    for (long remainingMicros; (remainingMicros = wakeMicros - MicrosClock.getMicros()) > 0; ) {
      LockSupport.parkNanos(1000 * Math.min(remainingMicros, TICK_MICROS));
      processCompletions();
    }
  }

  private void processCompletions() {
    for (Completion completion; (completion = completions.poll()) != null; ) {
      Operation operation = completion.operation();
      Result result = completion.result().join();
      inFlightCount--;
      if (result.isAnswer()) {
        lastAnswerMicros = result.endMicros();
      }
      measurements.recordResult(operation, completion.waitFor(), result);
      healthyWrites.recordResult(operation, completion.waitFor(), result);
      notifyWorkload(operation, result.reason());
      if (isOrdered(operation)) {
        Operation next = Objects.requireNonNull(waitingById.get(operation.id())).poll();
        if (next == null) {
          waitingById.remove(operation.id());
        } else {
          sendRequest(next);
        }
      }
    }
  }

  private void notifyWorkload(Operation operation, Reason reason) {
    if (operation.kind().isWrite()) {
      workload.onWriteResult(operation, reason);
    }
  }
}
