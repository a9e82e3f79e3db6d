package org.netquorum.view.load;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import org.netquorum.model.PortCounters;
import org.netquorum.view.peer.ViewClock;
import org.netquorum.view.wire.LoadSample;

/**
 * Polls the port counters of the owned switches that someone has read recently. The probes of such
 * a switch also request them, so a poll is sent only when no probe has done so in time.
 *
 * <p>Periods are not counted in ticks, which take several times as long on a busy thread.
 */
public final class LoadPoller {
  /** Half a tick short of 160 ms, so that timer jitter does not add a tick to it. */
  private static final long POLL_PERIOD_NANOS = 152 * ViewClock.MILLISECOND_NANOS;

  /** A rate needs two readings, so the second poll follows sooner. */
  private static final long SECOND_POLL_NANOS = 88 * ViewClock.MILLISECOND_NANOS;

  private static final long INTEREST_NANOS = 6 * ViewClock.MAX_AGE_NANOS;

  private static final class Poll {
    long interestNanos;
    long dueNanos;
    final RateEstimator estimator = new RateEstimator();
  }

  private final ViewClock clock;
  private final IntConsumer statisticsRequester;
  private final Int2LongOpenHashMap epochsBySwitch = new Int2LongOpenHashMap();
  private final Int2ObjectOpenHashMap<Poll> pollsBySwitch = new Int2ObjectOpenHashMap<>();
  private final Map<Integer, TimedSample> newSamples = new LinkedHashMap<>();

  public LoadPoller(ViewClock clock, IntConsumer statisticsRequester) {
    this.clock = clock;
    this.statisticsRequester = statisticsRequester;
  }

  public void addSwitch(int switchIndex, long epoch) {
    removeSwitch(switchIndex);
    epochsBySwitch.put(switchIndex, epoch);
  }

  public void removeSwitch(int switchIndex) {
    epochsBySwitch.remove(switchIndex);
    pollsBySwitch.remove(switchIndex);
  }

  public boolean isPolled(int switchIndex) {
    return pollsBySwitch.containsKey(switchIndex);
  }

  void recordInterest(int switchIndex) {
    if (!epochsBySwitch.containsKey(switchIndex)) {
      return;
    }
    Poll poll = pollsBySwitch.get(switchIndex);
    if (poll == null) {
      poll = new Poll();
      poll.dueNanos = clock.getNanos() + SECOND_POLL_NANOS;
      pollsBySwitch.put(switchIndex, poll);
      statisticsRequester.accept(switchIndex);
    }
    poll.interestNanos = clock.getNanos();
  }

  public void recordStatistics(int switchIndex, PortCounters counters) {
    long requestNanos = counters.requestNanos();
    long countersNanos = counters.countersNanos();
    int[] ports = counters.ports();
    Poll poll = pollsBySwitch.get(switchIndex);
    if (poll == null || requestNanos - countersNanos >= ViewClock.MAX_AGE_NANOS) {
      return;
    }
    var reading =
        new RateEstimator.Reading(
            requestNanos,
            clock.getNanos(),
            counters.durationNanos(),
            new Int2LongOpenHashMap(ports, counters.transmittedBytes()),
            new Int2LongOpenHashMap(ports, counters.receivedBytes()));
    RateEstimator.Interval interval =
        countersNanos == requestNanos
            ? poll.estimator.addReading(reading)
            : poll.estimator.addRefreshedReading(reading);
    if (interval == null) {
      return;
    }
    poll.dueNanos = requestNanos + POLL_PERIOD_NANOS;
    LoadSample.Builder sample =
        LoadSample.newBuilder()
            .setSwitchIndex(switchIndex)
            .setEpoch(epochsBySwitch.get(switchIndex));
    RateEstimator.Reading start = interval.start();
    for (int index = 0; index < ports.length; index++) {
      int port = ports[index];
      long sentBytes = counters.transmittedBytes()[index];
      long receivedBytes = counters.receivedBytes()[index];
      sample
          .addPorts(port)
          .addTransmittedBytes(sentBytes)
          .addLoadMbps(
              computeRateMbps(
                  start.bytesByPort().getOrDefault(port, sentBytes), sentBytes, interval))
          .addReceivedMbps(
              receivedBytes < 0
                  ? Float.NaN
                  : computeRateMbps(
                      start.receivedBytesByPort().getOrDefault(port, receivedBytes),
                      receivedBytes,
                      interval));
    }
    for (int port : counters.virtualPorts()) {
      sample.addVirtualPorts(port);
    }
    newSamples.put(switchIndex, new TimedSample(sample.build(), countersNanos));
  }

  private static float computeRateMbps(
      long startBytes, long endBytes, RateEstimator.Interval interval) {
    // A smaller counter was reset, and has counted from 0 since.
    long countedBytes = endBytes >= startBytes ? endBytes - startBytes : endBytes;
    return (float) (countedBytes * 8e3 / interval.lengthNanos());
  }

  /** Sends the polls that are due, and returns the samples taken since the last call. */
  List<TimedSample> pollSwitches() {
    if (pollsBySwitch.isEmpty() && newSamples.isEmpty()) {
      return List.of();
    }
    long nowNanos = clock.getNanos();
    pollsBySwitch.values().removeIf(poll -> nowNanos - poll.interestNanos > INTEREST_NANOS);
    for (int switchIndex : pollsBySwitch.keySet().toIntArray()) {
      Poll poll = pollsBySwitch.get(switchIndex);
      if (poll != null && poll.dueNanos <= nowNanos) {
        poll.dueNanos = nowNanos + POLL_PERIOD_NANOS;
        statisticsRequester.accept(switchIndex);
      }
    }
    List<TimedSample> samples =
        newSamples.values().stream().filter(timed -> clock.isFresh(timed.countersNanos())).toList();
    newSamples.clear();
    return samples;
  }
}
