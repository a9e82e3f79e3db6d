package org.netquorum.peers;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.random.RandomGenerator;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;
import org.netquorum.peers.Bookings.Result;
import org.netquorum.peers.Bookings.Write;
import org.netquorum.peers.RateSearch.Trial;

/** Sends the admitted writes of a trace to a store in an open loop. */
final class StoreTarget implements RateSearch.Target {
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** Beyond this, concurrent transactions only add conflicts. Waiting counts toward latency. */
  private static final int MAX_IN_FLIGHT_COUNT = 512;

  private final Bookings bookings;
  private final ArrayDeque<Write> writes = new ArrayDeque<>();
  private final Semaphore permits = new Semaphore(MAX_IN_FLIGHT_COUNT, true);
  private final RandomGenerator random = new SplittableRandom(0);
  private final int durationSeconds;

  StoreTarget(LinkStore store, Path traceFile, int durationSeconds) throws Exception {
    this.durationSeconds = durationSeconds;
    bookings = new Bookings(store);
    List<Write> preload = new ArrayList<>();
    try (MappingIterator<JsonNode> lines =
        new ObjectMapper().readerFor(JsonNode.class).readValues(traceFile.toFile())) {
      lines.forEachRemaining(line -> {
        if (line.has("links")) {
          (line.get("at_ms").asDouble() < 0 ? preload : writes).add(bookings.parseWrite(line));
        }
      });
    }
    bookings.loadReservations(preload);
  }

  @Override
  public Trial runTrial(int ratePerSecond) throws Exception {
    Histogram latencyMicros = new ConcurrentHistogram(TimeUnit.HOURS.toMicros(1), 3);
    LongAdder committedCount = new LongAdder();
    LongAdder failureCount = new LongAdder();
    Map<String, Future<?>> lastWriteById = new HashMap<>();
    long originNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(RateSearch.WARM_UP_SECONDS);
    long endNanos = originNanos + TimeUnit.SECONDS.toNanos(durationSeconds);
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (long next = System.nanoTime();
          next < endNanos;
          next += (long) (random.nextExponential() * 1e9 / ratePerSecond)) {
        long dueNanos = next;
        while (System.nanoTime() < dueNanos) {
          LockSupport.parkNanos(dueNanos - System.nanoTime());
        }
        Write write =
            Objects.requireNonNull(writes.poll(), "the trace has ended; raise --trace-writes");
        Future<?> previous = lastWriteById.get(write.id());
        lastWriteById.put(
            write.id(),
            executor.submit(() -> {
              Result result = applyAfter(previous, write, dueNanos + TIMEOUT_NANOS);
              if (dueNanos >= originNanos) {
                latencyMicros.recordValue((System.nanoTime() - dueNanos) / 1000);
                committedCount.add(result == Result.COMMITTED ? 1 : 0);
                failureCount.add(result == Result.TIMED_OUT ? 1 : 0);
              }
              return null;
            }));
      }
      for (Future<?> write : lastWriteById.values()) {
        write.get();
      }
    }
    double seconds = (Math.max(endNanos, System.nanoTime()) - originNanos) / 1e9;
    bookings.verifyLinks();
    return new Trial(
        ratePerSecond,
        committedCount.sum() / seconds,
        latencyMicros.getValueAtPercentile(50) / 1e3,
        latencyMicros.getValueAtPercentile(99) / 1e3,
        failureCount.sum());
  }

  private Result applyAfter(Future<?> previous, Write write, long deadlineNanos) throws Exception {
    if (previous != null) {
      previous.get();
    }
    permits.acquire();
    try {
      return bookings.applyWrite(write, deadlineNanos);
    } finally {
      permits.release();
    }
  }
}
