package org.netquorum.policy;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.netquorum.model.Member;
import org.netquorum.policy.wire.HealthProbe;
import org.netquorum.quorum.QuorumRules;
import org.netquorum.runtime.PeerChannel;
import org.netquorum.runtime.PeerHealth;
import org.netquorum.runtime.Scheduler;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Adds the degraded controllers to the failure detector's results (journal/slow-hosts.md).
 *
 * <p>Each controller measures the round trips to four neighbors, and tells one that it is slow if
 * it is an outlier among them. A controller that most of its neighbors find slow announces that to
 * all. This runs on the consensus thread, whose work does not depend on a controller's switches or
 * clients, so it measures the host and the network, and not a load that would move with the roles.
 *
 * <p>Invariant: at most a third of the voters are degraded, and a live majority is not.
 */
public final class HealthMonitor implements PeerHealth {
  private static final Logger LOG = LoggerFactory.getLogger(HealthMonitor.class);
  private static final long MILLISECOND_NANOS = 1_000_000;

  /** Not in step with the 100 ms of a CPU quota, and short enough to meet each of its stalls. */
  private static final long TICK_NANOS = 60 * MILLISECOND_NANOS;

  /** A slow peer exceeds this plus {@link #OUTLIER_FACTOR} times the others' median excess. */
  private static final long MIN_EXCESS_NANOS = 40 * MILLISECOND_NANOS;

  private static final int OUTLIER_FACTOR = 4;
  private static final int CONFIRMATION_TICKS = 8;
  private static final int ANNOUNCEMENT_TICKS = 8;
  private static final long PROBE_EXPIRY_NANOS = 2 * PeerDelay.WINDOW_NANOS;

  /** A host may be fast only while it has no roles, so each relapse doubles its time without. */
  private static final long MIN_HOLD_NANOS = 10_000 * MILLISECOND_NANOS;

  private static final long MAX_HOLD_NANOS = 32 * MIN_HOLD_NANOS;

  private static final class Peer {
    final PeerDelay delay = new PeerDelay();
    HealthProbe lastProbe = HealthProbe.getDefaultInstance();
    long receivedNanos;

    /** Of the first probe since the last echo, which has waited longest; 0 if there is none. */
    long unechoedSentNanos;

    long unechoedReceivedNanos;
    boolean isSlow;
  }

  private final int localId;
  private final PeerHealth detector;
  private final Scheduler scheduler;
  private final Map<Integer, Peer> peersById = new TreeMap<>();
  private volatile Map<Integer, Integer> degradedMillisById = Map.of();
  private long tickCount;
  private int slowTickCount;
  private long lastSlowNanos;
  private long holdNanos;

  /** The excess delay that this controller announces, or 0. */
  private int announcedMillis;

  public HealthMonitor(int localId, PeerHealth detector, Scheduler consensusThread) {
    this.localId = localId;
    this.detector = detector;
    scheduler = consensusThread;
  }

  /**
   * Callable from any thread. {@code channel} must be bound to the consensus thread.
   *
   * @param hasCaughtUp false while this controller has no roles to lose
   */
  public void start(
      PeerChannel channel, Supplier<List<Integer>> voterIds, BooleanSupplier hasCaughtUp) {
    scheduler.execute(() -> {
      channel.setReceiver(this::receiveProbe);
      scheduler.repeat(
          TICK_NANOS, () -> runTick(channel, voterIds.get(), hasCaughtUp.getAsBoolean()));
    });
  }

  @Override
  public boolean isAlive(int controllerId) {
    return detector.isAlive(controllerId);
  }

  @Override
  public long getRoundTripNanos(int controllerId) {
    return detector.getRoundTripNanos(controllerId);
  }

  @Override
  public boolean isDegraded(int controllerId) {
    return degradedMillisById.containsKey(controllerId);
  }

  /** Returns an empty string unless the controller is degraded. Callable from any thread. */
  public String describeDegradation(int controllerId) {
    Integer excessMillis = degradedMillisById.get(controllerId);
    return excessMillis == null
        ? ""
        : "its peers measured %d ms of extra delay".formatted(excessMillis);
  }

  private void receiveProbe(int senderId, byte[] message) throws IOException {
    Peer peer = getPeer(senderId);
    HealthProbe probe = HealthProbe.parseFrom(message);
    peer.lastProbe = probe;
    peer.receivedNanos = scheduler.getNanos();
    if (peer.unechoedSentNanos == 0) {
      peer.unechoedSentNanos = probe.getSentNanos();
      peer.unechoedReceivedNanos = peer.receivedNanos;
    }
    long roundTripNanos = peer.receivedNanos - probe.getEchoedNanos() - probe.getEchoDelayNanos();
    if (probe.getEchoedNanos() != 0 && roundTripNanos > 0) {
      peer.delay.addSample(roundTripNanos, peer.receivedNanos);
    }
  }

  private void runTick(PeerChannel channel, List<Integer> voterIds, boolean hasCaughtUp) {
    long nowNanos = scheduler.getNanos();
    List<Integer> liveIds = voterIds.stream().filter(detector::isAlive).sorted().toList();
    List<Integer> neighborIds = selectNeighbors(liveIds);
    int previousMillis = announcedMillis;
    assessSelf(hasCaughtUp ? neighborIds : List.of(), nowNanos);
    publishDegradedIds(liveIds, voterIds.size(), nowNanos);
    boolean announces =
        (announcedMillis == 0) != (previousMillis == 0)
            || (announcedMillis > 0 && ++tickCount % ANNOUNCEMENT_TICKS == 0);
    for (int id : announces ? voterIds : neighborIds) {
      if (id != localId) {
        sendProbe(
            channel, id, neighborIds.contains(id) ? assessPeer(id, neighborIds, nowNanos) : 0);
      }
    }
  }

  /** The relation is symmetric, and reaches beyond the consecutive ids of one region. */
  private List<Integer> selectNeighbors(List<Integer> liveIds) {
    int index = liveIds.indexOf(localId);
    int stride = Math.max(2, liveIds.size() / 3);
    return index < 0
        ? List.of()
        : IntStream.of(1, -1, stride, -stride)
            .mapToObj(offset -> liveIds.get(Math.floorMod(index + offset, liveIds.size())))
            .filter(id -> id != localId)
            .distinct()
            .toList();
  }

  /** Returns the peer's excess in milliseconds if it is slow, and otherwise 0. */
  private int assessPeer(int id, List<Integer> neighborIds, long nowNanos) {
    long[] otherNanos =
        neighborIds.stream()
            .filter(other -> other != id)
            .mapToLong(other -> getPeer(other).delay.computeExcessNanos(nowNanos))
            .filter(nanos -> nanos >= 0)
            .sorted()
            .toArray();
    Peer peer = getPeer(id);
    long excessNanos = peer.delay.computeExcessNanos(nowNanos);
    long minExcessNanos = peer.isSlow ? MIN_EXCESS_NANOS / 2 : MIN_EXCESS_NANOS;
    peer.isSlow =
        otherNanos.length > 0
            && excessNanos > minExcessNanos + OUTLIER_FACTOR * otherNanos[otherNanos.length / 2];
    return peer.isSlow ? (int) Math.min(excessNanos / MILLISECOND_NANOS, Integer.MAX_VALUE) : 0;
  }

  private void assessSelf(List<Integer> neighborIds, long nowNanos) {
    int[] excessMillis =
        neighborIds.stream()
            .mapToInt(id -> findRecentProbe(id, nowNanos).getReceiverExcessMillis())
            .filter(millis -> millis > 0)
            .sorted()
            .toArray();
    slowTickCount = excessMillis.length > neighborIds.size() / 2 ? slowTickCount + 1 : 0;
    if (slowTickCount >= CONFIRMATION_TICKS) {
      if (announcedMillis == 0) {
        boolean isRelapse = holdNanos > 0 && nowNanos - lastSlowNanos < 2 * MAX_HOLD_NANOS;
        holdNanos = isRelapse ? Math.min(2 * holdNanos, MAX_HOLD_NANOS) : MIN_HOLD_NANOS;
      }
      lastSlowNanos = nowNanos;
      announcedMillis = excessMillis[excessMillis.length / 2];
    } else if (nowNanos - lastSlowNanos >= holdNanos) {
      announcedMillis = 0;
    }
  }

  private void publishDegradedIds(List<Integer> liveIds, int voterCount, long nowNanos) {
    Map<Integer, Integer> millisById = new TreeMap<>();
    for (int id : liveIds) {
      int millis =
          id == localId ? announcedMillis : findRecentProbe(id, nowNanos).getSenderExcessMillis();
      if (millis > 0) {
        millisById.put(id, millis);
      }
    }
    if (millisById.size() > voterCount / 3
        || liveIds.size() - millisById.size() < QuorumRules.getMajority(voterCount)) {
      millisById.clear();
    }
    if (!millisById.keySet().equals(degradedMillisById.keySet())) {
      LOG.warn(
          "Degraded controllers: {}", millisById.keySet().stream().map(Member::formatId).toList());
    }
    degradedMillisById = millisById;
  }

  private void sendProbe(PeerChannel channel, int id, int excessMillis) {
    Peer peer = getPeer(id);
    long nowNanos = scheduler.getNanos();
    HealthProbe.Builder probe =
        HealthProbe.newBuilder()
            .setSentNanos(nowNanos)
            .setReceiverExcessMillis(excessMillis)
            .setSenderExcessMillis(announcedMillis);
    // The clocks' rates differ, so a long delay of the echo would falsify the shortest round trip.
    long echoDelayNanos = nowNanos - peer.unechoedReceivedNanos;
    if (echoDelayNanos < PeerDelay.WINDOW_NANOS) {
      probe.setEchoedNanos(peer.unechoedSentNanos).setEchoDelayNanos(echoDelayNanos);
    }
    peer.unechoedSentNanos = 0;
    channel.send(id, probe.build().toByteArray());
  }

  private HealthProbe findRecentProbe(int id, long nowNanos) {
    Peer peer = getPeer(id);
    return nowNanos - peer.receivedNanos < PROBE_EXPIRY_NANOS
        ? peer.lastProbe
        : HealthProbe.getDefaultInstance();
  }

  private Peer getPeer(int id) {
    return peersById.computeIfAbsent(id, _ -> new Peer());
  }
}
