package org.netquorum.policy;

import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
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
 * <p>Each controller measures the round trips to four neighbors, and tells all if one is an outlier
 * among them. A controller that most of its neighbors report is degraded, and announces that itself
 * for some time afterwards. This runs on the consensus thread, whose work does not depend on a
 * controller's switches or clients, so it measures the host and the network, and not a load that
 * would move with the roles.
 *
 * <p>That thread can be timely on a host that is too slow for its switches. A controller therefore
 * also announces itself if its own feed stays late while those of all its neighbors rarely are.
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

  /** The time without verdicts after there were too many, so that they do not oscillate. */
  private static final long SUSPENSION_NANOS = 5_000 * MILLISECOND_NANOS;

  private static final class Peer {
    final PeerDelay delay = new PeerDelay();
    HealthProbe lastProbe = HealthProbe.getDefaultInstance();
    long receivedNanos;

    /** Of the first probe since the last echo, which has waited longest; 0 if there is none. */
    long unechoedSentNanos;

    long unechoedReceivedMonotonicNanos;
    boolean isEchoRequested;
    int slowTickCount;
  }

  /** Why a controller is degraded. Its own log says whether an announcement is for its feed. */
  private enum Signal {
    ROUND_TRIPS,
    ANNOUNCEMENT,
    RECOVERING
  }

  private final int localId;
  private final PeerHealth detector;
  private final Scheduler scheduler;
  private final Map<Integer, Peer> peersById = new TreeMap<>();
  private final LeaderDelay leaderDelay = new LeaderDelay();
  private final FeedLateness feedLateness = new FeedLateness();
  private volatile Map<Integer, Integer> degradedMillisById = Map.of();
  private volatile Set<Integer> slowIds = Set.of();
  private volatile boolean isFeedLate;
  private long suspensionEndNanos = Long.MIN_VALUE;
  private long tickCount;
  private Map<Integer, Integer> slowMillisById = Map.of();
  private long lastSlowNanos;
  private long holdNanos;

  /** The excess delay that this controller announces, or 0. */
  private int announcedMillis;

  private boolean isRecovering;

  public HealthMonitor(int localId, PeerHealth detector, Scheduler consensusThread) {
    this.localId = localId;
    this.detector = detector;
    scheduler = consensusThread;
  }

  /**
   * Callable from any thread. {@code channel} must be bound to the consensus thread.
   *
   * @param hasCaughtUp false while this controller has no roles to lose
   * @param feedAgeNanos supplies the age of this controller's own feed
   * @param isInTakeover true while a takeover explains a late feed
   */
  public void start(
      PeerChannel channel,
      Supplier<List<Integer>> voterIds,
      IntSupplier leaderId,
      BooleanSupplier hasCaughtUp,
      LongSupplier feedAgeNanos,
      BooleanSupplier isInTakeover) {
    scheduler.execute(() -> {
      channel.setReceiver(this::receiveProbe);
      scheduler.repeat(
          TICK_NANOS,
          () -> {
            feedLateness.addSample(
                hasCaughtUp.getAsBoolean() ? feedAgeNanos.getAsLong() : 0,
                isInTakeover.getAsBoolean());
            isFeedLate = feedLateness.isLastIntervalLate();
            runTick(channel, voterIds.get(), leaderId.getAsInt(), hasCaughtUp.getAsBoolean());
          });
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

  @Override
  public boolean isSlow(int controllerId) {
    return slowIds.contains(controllerId);
  }

  /** Returns whether this controller's feed was late in the last second. Any thread. */
  public boolean isFeedLate() {
    return isFeedLate;
  }

  /** Returns an empty string unless the controller is degraded. Callable from any thread. */
  public String describeDegradation(int controllerId) {
    Integer excessMillis = degradedMillisById.get(controllerId);
    return excessMillis == null
        ? ""
        : "it had %d ms of extra delay, to its peers or in its switches' reports"
            .formatted(excessMillis);
  }

  private void receiveProbe(int senderId, byte[] message) throws IOException {
    Peer peer = getPeer(senderId);
    HealthProbe probe = HealthProbe.parseFrom(message);
    peer.lastProbe = probe;
    peer.receivedNanos = scheduler.getNanos();
    peer.isEchoRequested |= probe.getRequestsEcho();
    if (peer.unechoedSentNanos == 0) {
      peer.unechoedSentNanos = probe.getSentNanos();
      peer.unechoedReceivedMonotonicNanos = scheduler.getMonotonicNanos();
    }
    long roundTripNanos = peer.receivedNanos - probe.getEchoedNanos() - probe.getEchoDelayNanos();
    if (probe.getEchoedNanos() != 0 && roundTripNanos > 0) {
      peer.delay.addSample(roundTripNanos, peer.receivedNanos);
    }
  }

  private void runTick(
      PeerChannel channel, List<Integer> voterIds, int leaderId, boolean hasCaughtUp) {
    long nowNanos = scheduler.getNanos();
    List<Integer> liveIds = voterIds.stream().filter(detector::isAlive).sorted().toList();
    List<Integer> neighborIds = hasCaughtUp ? selectNeighbors(localId, liveIds) : List.of();
    Set<Integer> previousIds = listReportedIds();
    boolean wasRecovering = isRecovering;
    assessNeighbors(neighborIds, nowNanos);
    int reportedMillis = hasCaughtUp ? findReportedMillis(localId, liveIds, nowNanos) : 0;
    assessSelf(reportedMillis, findFeedExcessMillis(neighborIds, nowNanos), nowNanos);
    publishDegradedIds(liveIds, voterIds.size(), leaderId, nowNanos);
    boolean announces =
        !listReportedIds().equals(previousIds)
            || isRecovering != wasRecovering
            || (!previousIds.isEmpty() && ++tickCount % ANNOUNCEMENT_TICKS == 0);
    for (int id : voterIds) {
      if (id != localId && (announces || neighborIds.contains(id) || getPeer(id).isEchoRequested)) {
        sendProbe(channel, id, neighborIds.contains(id));
      }
    }
  }

  private Set<Integer> listReportedIds() {
    Set<Integer> ids = new HashSet<>(slowMillisById.keySet());
    if (announcedMillis > 0) {
      ids.add(localId);
    }
    return ids;
  }

  /** The relation is symmetric, and reaches beyond the consecutive ids of one region. */
  private static List<Integer> selectNeighbors(int subjectId, List<Integer> liveIds) {
    int index = liveIds.indexOf(subjectId);
    int stride = Math.max(2, liveIds.size() / 3);
    return index < 0
        ? List.of()
        : IntStream.of(1, -1, stride, -stride)
            .mapToObj(offset -> liveIds.get(Math.floorMod(index + offset, liveIds.size())))
            .filter(id -> id != subjectId)
            .distinct()
            .toList();
  }

  private void assessNeighbors(List<Integer> neighborIds, long nowNanos) {
    Map<Integer, Long> excessNanosById = new TreeMap<>();
    neighborIds.forEach(
        id -> excessNanosById.put(id, getPeer(id).delay.computeExcessNanos(nowNanos)));
    Map<Integer, Integer> millisById = new TreeMap<>();
    peersById.forEach((id, peer) -> {
      long excessNanos = excessNanosById.getOrDefault(id, -1L);
      if (!neighborIds.contains(id)) {
        peer.delay.cancelRequests();
      }
      long minExcessNanos =
          slowMillisById.containsKey(id) ? MIN_EXCESS_NANOS / 2 : MIN_EXCESS_NANOS;
      boolean isSlow =
          excessNanos > minExcessNanos
              && isOutlier(id, excessNanos - minExcessNanos, excessNanosById);
      peer.slowTickCount = isSlow ? peer.slowTickCount + 1 : 0;
      if (peer.slowTickCount >= CONFIRMATION_TICKS) {
        millisById.put(id, (int) Math.min(excessNanos / MILLISECOND_NANOS, Integer.MAX_VALUE));
      }
    });
    slowMillisById = millisById;
  }

  private static boolean isOutlier(int id, long excessNanos, Map<Integer, Long> excessNanosById) {
    long[] otherNanos =
        excessNanosById.entrySet().stream()
            .filter(other -> other.getKey() != id && other.getValue() >= 0)
            .mapToLong(Map.Entry::getValue)
            .sorted()
            .toArray();
    return otherNanos.length > 0
        && excessNanos > OUTLIER_FACTOR * otherNanos[otherNanos.length / 2];
  }

  /** Returns the median of the reported excesses if most neighbors report one, and otherwise 0. */
  private int findReportedMillis(int subjectId, List<Integer> liveIds, long nowNanos) {
    List<Integer> neighborIds = selectNeighbors(subjectId, liveIds);
    int[] excessMillis =
        neighborIds.stream()
            .map(id ->
                id == localId
                    ? slowMillisById
                    : findRecentProbe(id, nowNanos).getExcessMillisByIdMap())
            .mapToInt(millisById -> millisById.getOrDefault(subjectId, 0))
            .filter(millis -> millis > 0)
            .sorted()
            .toArray();
    return excessMillis.length > neighborIds.size() / 2 ? excessMillis[excessMillis.length / 2] : 0;
  }

  /**
   * Returns 0 unless the local feed is an outlier. The neighbors include controllers of its region,
   * so a delay in the region's switches, which a new owner would have too, degrades nobody.
   */
  private int findFeedExcessMillis(List<Integer> neighborIds, long nowNanos) {
    int lateCount = feedLateness.getLateSampleCount();
    boolean isOutlier =
        !neighborIds.isEmpty()
            && neighborIds.stream()
                .map(id -> findRecentProbe(id, nowNanos))
                .allMatch(probe ->
                    probe.getSentNanos() != 0
                        && lateCount > OUTLIER_FACTOR * probe.getLateFeedSampleCount());
    long excessNanos = isOutlier ? feedLateness.getPersistentExcessNanos() : 0;
    return Math.clamp(Math.ceilDiv(excessNanos, MILLISECOND_NANOS), 0, Integer.MAX_VALUE);
  }

  private void assessSelf(int roundTripMillis, int feedMillis, long nowNanos) {
    int excessMillis = Math.max(roundTripMillis, feedMillis);
    if (excessMillis > 0) {
      if (announcedMillis == 0) {
        boolean isRecurrence = holdNanos > 0 && nowNanos - lastSlowNanos < 2 * MAX_HOLD_NANOS;
        holdNanos = isRecurrence ? Math.min(2 * holdNanos, MAX_HOLD_NANOS) : MIN_HOLD_NANOS;
        LOG.warn(
            "This controller is slow: {} ms of extra delay to its peers, and {} ms in its feed",
            roundTripMillis,
            feedMillis);
      }
      lastSlowNanos = nowNanos;
      announcedMillis = excessMillis;
    } else if (nowNanos - lastSlowNanos >= holdNanos) {
      announcedMillis = 0;
    }
    isRecovering = announcedMillis > 0 && excessMillis == 0;
  }

  private void publishDegradedIds(
      List<Integer> liveIds, int voterCount, int leaderId, long nowNanos) {
    Map<Integer, Integer> millisById = new TreeMap<>();
    Map<Integer, Signal> signalsById = new TreeMap<>();
    boolean hasReports =
        liveIds.stream()
            .anyMatch(id -> findRecentProbe(id, nowNanos).getExcessMillisByIdCount() > 0);
    for (int id : liveIds) {
      HealthProbe probe = findRecentProbe(id, nowNanos);
      int ownMillis = id == localId ? announcedMillis : probe.getSenderExcessMillis();
      // A controller may be too slow to announce anything.
      int reportedMillis = hasReports ? findReportedMillis(id, liveIds, nowNanos) : 0;
      if (ownMillis > 0 || reportedMillis > 0) {
        millisById.put(id, ownMillis > 0 ? ownMillis : reportedMillis);
        boolean recovers = id == localId ? isRecovering : probe.getSenderRecovering();
        signalsById.put(
            id,
            reportedMillis > 0
                ? Signal.ROUND_TRIPS
                : recovers ? Signal.RECOVERING : Signal.ANNOUNCEMENT);
      }
    }
    if (signalsById.get(leaderId) == Signal.ROUND_TRIPS) {
      leaderDelay.addSample(
          leaderId, millisById.getOrDefault(leaderId, 0), selectSlowIds(signalsById), nowNanos);
    }
    if (leaderDelay.isCausedByRole(leaderId, nowNanos)) {
      millisById.remove(leaderId);
      signalsById.remove(leaderId);
    }
    if (!millisById.isEmpty()
        && (millisById.size() > voterCount / 3
            || liveIds.size() - millisById.size() < QuorumRules.getMajority(voterCount))) {
      suspensionEndNanos = nowNanos + SUSPENSION_NANOS;
    }
    if (nowNanos < suspensionEndNanos) {
      millisById.clear();
      signalsById.clear();
    }
    if (!millisById.keySet().equals(degradedMillisById.keySet())) {
      LOG.warn(
          "Degraded controllers: {}",
          signalsById.entrySet().stream()
              .map(entry -> Member.formatId(entry.getKey()) + " " + entry.getValue())
              .toList());
    }
    degradedMillisById = millisById;
    slowIds = selectSlowIds(signalsById);
  }

  private static Set<Integer> selectSlowIds(Map<Integer, Signal> signalsById) {
    Set<Integer> ids = new HashSet<>(signalsById.keySet());
    ids.removeIf(id -> signalsById.get(id) == Signal.RECOVERING);
    return ids;
  }

  private void sendProbe(PeerChannel channel, int id, boolean requestsEcho) {
    Peer peer = getPeer(id);
    long nowNanos = scheduler.getNanos();
    HealthProbe.Builder probe =
        HealthProbe.newBuilder()
            .setSentNanos(nowNanos)
            .setRequestsEcho(requestsEcho)
            .setLateFeedSampleCount(feedLateness.getLateSampleCount())
            .putAllExcessMillisById(slowMillisById)
            .setSenderExcessMillis(announcedMillis)
            .setSenderRecovering(isRecovering);
    // The clocks' rates differ, so a long delay of the echo would falsify the shortest round trip.
    // The receiver subtracts the delay, which must therefore be a lower bound.
    long echoDelayNanos = scheduler.getMonotonicNanos() - peer.unechoedReceivedMonotonicNanos;
    if (peer.unechoedSentNanos != 0 && echoDelayNanos < PeerDelay.WINDOW_NANOS) {
      probe.setEchoedNanos(peer.unechoedSentNanos).setEchoDelayNanos(echoDelayNanos);
    }
    peer.unechoedSentNanos = 0;
    peer.isEchoRequested = false;
    if (requestsEcho) {
      peer.delay.recordRequest(nowNanos);
    }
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
