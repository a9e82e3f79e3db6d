package org.netquorum.operations;

import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.netquorum.operations.Polling.waitUntil;

import com.google.protobuf.TextFormat;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import org.netquorum.api.ClusterStatus;
import org.netquorum.api.Reason;
import org.netquorum.api.ReleaseRequest;
import org.netquorum.api.Reservation;
import org.netquorum.api.ResizeRequest;
import org.netquorum.client.NetquorumClient;
import org.netquorum.client.NetquorumException;

/** Reserves, resizes and releases until it is closed, and records what was acknowledged. */
final class WriteLoad implements AutoCloseable {
  private static final int WRITER_COUNT = 4;
  private static final long RELEASED = 0;
  private static final Set<Reason> TRANSIENT_REASONS =
      Set.of(Reason.NO_QUORUM, Reason.STALE_VIEW, Reason.OVERLOADED, Reason.OUTCOME_UNKNOWN);

  private final NetquorumClient client;
  private final String idPrefix = UUID.randomUUID() + "-";
  private final AtomicInteger idCount = new AtomicInteger();
  private final AtomicInteger acknowledgedCount = new AtomicInteger();

  /** The acknowledged bandwidth of each id, and that of a later write with an unknown outcome. */
  private final Map<String, List<Long>> allowedBandwidths = new ConcurrentHashMap<>();

  /** The number of failures since the last acknowledgement, by reason and message. */
  private final Map<String, Integer> failureCounts = new ConcurrentHashMap<>();

  private final List<CompletableFuture<Void>> writers = new ArrayList<>();
  private volatile boolean closed;

  WriteLoad(NetquorumClient client) {
    this.client = client.withTimeout(Duration.ofSeconds(5));
    for (int index = 0; index < WRITER_COUNT; index++) {
      writers.add(CompletableFuture.runAsync(this::sendWrites, Thread::startVirtualThread));
    }
  }

  /** Waits until more writes are acknowledged. */
  void waitForWrites() throws Exception {
    int expectedCount = acknowledgedCount.get() + 10 * WRITER_COUNT;
    try {
      waitUntil(
          () -> {
            writers.forEach(writer -> writer.getNow(null));
            return acknowledgedCount.get();
          },
          count -> count >= expectedCount);
    } catch (AssertionError timeout) {
      throw new AssertionError(
          "%d of %d writes were acknowledged; later failures: %s; status: %s"
              .formatted(acknowledgedCount.get(), expectedCount, failureCounts, describeStatus()),
          timeout);
    }
  }

  /** Returns one line, with the problems first, since a test log may truncate it. */
  private String describeStatus() {
    try {
      ClusterStatus status = client.getStatus();
      return status.getProblemsList()
          + " "
          + TextFormat.printer().emittingSingleLine(true).printToString(status);
    } catch (NetquorumException failure) {
      return failure.getReason() + ": " + failure.getMessage();
    }
  }

  /** Stops the load, checks every id in a list from {@code reader}, and returns that list. */
  Map<String, Reservation> assertNoWriteLost(NetquorumClient reader) {
    close();
    Map<String, Reservation> reservations = TestCluster.listReservations(reader);
    allowedBandwidths.forEach((id, allowed) -> {
      long actual =
          reservations.containsKey(id) ? reservations.get(id).getBandwidthMbps() : RELEASED;
      assertTrue(
          allowed.contains(actual), id + " has bandwidth_mbps " + actual + ", expected " + allowed);
    });
    return reservations;
  }

  /** Returns the ids whose reserve was acknowledged and which the load never releases. */
  Set<String> getPermanentIds() {
    return allowedBandwidths.entrySet().stream()
        .filter(entry -> entry.getValue().equals(List.of(2L)) && entry.getKey().endsWith("kept"))
        .map(Map.Entry::getKey)
        .collect(Collectors.toSet());
  }

  @Override
  public void close() {
    closed = true;
    writers.forEach(CompletableFuture::join);
  }

  private void sendWrites() {
    while (!closed) {
      int number = idCount.incrementAndGet();
      String id = idPrefix + number + (number % 2 == 0 ? "-kept" : "");
      try {
        sendWrite(id, RELEASED, 1, () -> client.reserve(TestCluster.createRequest(id).build()));
        sendWrite(
            id,
            1,
            2,
            () -> client.resize(ResizeRequest.newBuilder().setId(id).setBandwidthMbps(2).build()));
        if (number % 2 != 0) {
          sendWrite(
              id, 2, RELEASED, () -> client.release(ReleaseRequest.newBuilder().setId(id).build()));
        }
      } catch (NetquorumException failure) {
        failureCounts.merge(
            failure.getReason() + ": " + String.valueOf(failure.getMessage()).replace(id, "ID"),
            1,
            Integer::sum);
        assertTrue(
            TRANSIENT_REASONS.contains(failure.getReason()),
            id + ": " + failure.getReason() + ": " + failure.getMessage());
      }
    }
  }

  private void sendWrite(String id, long bandwidthBefore, long bandwidthAfter, Runnable write) {
    LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(20));
    try {
      write.run();
      allowedBandwidths.put(id, List.of(bandwidthAfter));
      acknowledgedCount.incrementAndGet();
      failureCounts.clear();
    } catch (NetquorumException failure) {
      allowedBandwidths.put(
          id,
          failure.getReason() == Reason.OUTCOME_UNKNOWN
              ? List.of(bandwidthBefore, bandwidthAfter)
              : List.of(bandwidthBefore));
      throw failure;
    }
  }
}
