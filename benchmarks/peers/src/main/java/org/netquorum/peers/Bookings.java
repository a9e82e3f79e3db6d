package org.netquorum.peers;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.netquorum.peers.LinkStore.LinkValue;

/**
 * The link-capacity transaction, with retries on conflict. All requests share one cache of link
 * values, so a transaction without a concurrent conflict takes one round trip and no read.
 */
final class Bookings {
  enum Result {
    COMMITTED,
    REFUSED,
    TIMED_OUT
  }

  /** A write of the trace with its precomputed path. The bandwidth of a release is 0. */
  record Write(String id, long bandwidthMbps, int[] links) {
    byte[] encodeValue() {
      return bandwidthMbps == 0
          ? null
          : (bandwidthMbps + Arrays.toString(links)).getBytes(StandardCharsets.UTF_8);
    }
  }

  private static final int BATCH_SIZE = 1000;
  private static final int MAX_BACKOFF_MICROS = 16_000;

  private final LinkStore store;
  private final Map<Integer, Long> capacitiesMbps = new HashMap<>();
  private final Map<Integer, LinkValue> cachedLinks = new ConcurrentHashMap<>();
  private final Map<String, Write> reservations = new ConcurrentHashMap<>();

  Bookings(LinkStore store) {
    this.store = store;
  }

  /** Converts a trace line that has a path, and notes the capacities of its links. */
  Write parseWrite(JsonNode line) {
    int[] links = line.get("links").valueStream().mapToInt(JsonNode::asInt).toArray();
    for (int index = 0; index < links.length; index++) {
      capacitiesMbps.put(links[index], line.get("capacities_mbps").get(index).asLong());
    }
    return new Write(line.get("id").asText(), line.path("bandwidth_mbps").asLong(), links);
  }

  /** Bulk-loads the reservations, and the links of every parsed write. */
  void loadReservations(List<Write> preload) throws Exception {
    preload.forEach(write -> reservations.put(write.id(), write));
    Map<String, byte[]> values = new HashMap<>();
    sumReservations()
        .forEach(
            (link, mbps) -> values.put(LinkStore.getLinkKey(link), LinkStore.encodeMbps(mbps)));
    preload.forEach(
        write -> values.put(LinkStore.getReservationKey(write.id()), write.encodeValue()));
    for (List<Map.Entry<String, byte[]>> batch : splitIntoBatches(values.entrySet())) {
      store.createKeys(
          batch.stream().collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)));
    }
    verifyLinks();
  }

  /** Checks that the stored links equal the sums of the committed reservations. */
  void verifyLinks() throws Exception {
    Map<Integer, Long> expectedMbps = sumReservations();
    for (List<Integer> batch : splitIntoBatches(expectedMbps.keySet())) {
      cachedLinks.putAll(store.readLinks(batch));
    }
    expectedMbps.forEach((link, expected) -> {
      long actual = cachedLinks.get(link).reservedMbps();
      if (actual != expected || actual > capacitiesMbps.get(link)) {
        throw new IllegalStateException(
            "link " + link + " holds " + actual + " Mbit/s, expected " + expected);
      }
    });
  }

  private static <T> List<List<T>> splitIntoBatches(Collection<T> elements) {
    return elements.stream().gather(Gatherers.windowFixed(BATCH_SIZE)).toList();
  }

  private Map<Integer, Long> sumReservations() {
    Map<Integer, Long> sumsMbps = new HashMap<>();
    capacitiesMbps.keySet().forEach(link -> sumsMbps.put(link, 0L));
    reservations.values().forEach(write -> addBandwidth(sumsMbps, write, 1));
    return sumsMbps;
  }

  private static void addBandwidth(Map<Integer, Long> sumsMbps, Write write, int sign) {
    for (int link : write.links()) {
      sumsMbps.merge(link, sign * write.bandwidthMbps(), Long::sum);
    }
  }

  /** Applies one write. Writes to one id must not run concurrently. */
  Result applyWrite(Write write, long deadlineNanos) throws Exception {
    Write old = reservations.get(write.id());
    Map<Integer, Long> deltasMbps = new HashMap<>();
    if (old != null) {
      addBandwidth(deltasMbps, old, -1);
    } else if (write.bandwidthMbps() == 0) {
      return Result.REFUSED;
    }
    addBandwidth(deltasMbps, write, 1);
    for (int attempt = 0; System.nanoTime() < deadlineNanos; attempt++) {
      Map<Integer, LinkValue> links = new HashMap<>();
      for (Map.Entry<Integer, Long> delta : deltasMbps.entrySet()) {
        LinkValue cached = cachedLinks.get(delta.getKey());
        if (cached.reservedMbps() + delta.getValue() > capacitiesMbps.get(delta.getKey())) {
          return Result.REFUSED;
        }
        links.put(
            delta.getKey(),
            new LinkValue(cached.reservedMbps() + delta.getValue(), cached.version()));
      }
      LinkStore.Outcome outcome =
          store.commitTransaction(links, write.id(), old != null, write.encodeValue());
      outcome
          .links()
          .forEach((link, value) ->
              cachedLinks.merge(
                  link,
                  value,
                  (first, second) -> first.version() > second.version() ? first : second));
      if (outcome.committed()) {
        reservations.compute(write.id(), (_, _) -> write.bandwidthMbps() == 0 ? null : write);
        return Result.COMMITTED;
      }
      long backoffMicros = Math.min(MAX_BACKOFF_MICROS, 1000L * attempt);
      TimeUnit.MICROSECONDS.sleep(ThreadLocalRandom.current().nextLong(backoffMicros + 1));
    }
    return Result.TIMED_OUT;
  }
}
