package org.netquorum.view;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.netquorum.view.wire.LoadSample;

/** Polls the port counters of the owned switches that someone has read recently. */
final class LoadPoller {
  private static final int POLL_PERIOD_TICKS = 10;

  /** A rate needs two readings, so the second poll follows sooner. */
  private static final int SECOND_POLL_TICKS = 6;

  private static final long INTEREST_TICKS = 6 * ViewClock.MAX_AGE_TICKS;

  /** Readings closer than this give no usable rate. */
  private static final long MINIMUM_INTERVAL_NANOS = 20 * ViewClock.MILLISECOND_NANOS;

  private record Reading(long requestNanos, Int2LongMap bytesByPort) {}

  private static final class Poll {
    long interestTick;
    long dueTick;
    @Nullable Reading previous;
  }

  private final ViewClock clock;
  private final IntConsumer statisticsRequester;
  private final Int2LongOpenHashMap epochsBySwitch = new Int2LongOpenHashMap();
  private final Int2ObjectOpenHashMap<Poll> pollsBySwitch = new Int2ObjectOpenHashMap<>();
  private final Map<Integer, TimedSample> newSamples = new LinkedHashMap<>();

  LoadPoller(ViewClock clock, IntConsumer statisticsRequester) {
    this.clock = clock;
    this.statisticsRequester = statisticsRequester;
  }

  void addSwitch(int switchIndex, long epoch) {
    removeSwitch(switchIndex);
    epochsBySwitch.put(switchIndex, epoch);
  }

  void removeSwitch(int switchIndex) {
    epochsBySwitch.remove(switchIndex);
    pollsBySwitch.remove(switchIndex);
  }

  void recordInterest(int switchIndex) {
    if (!epochsBySwitch.containsKey(switchIndex)) {
      return;
    }
    Poll poll = pollsBySwitch.get(switchIndex);
    if (poll == null) {
      poll = new Poll();
      poll.dueTick = clock.getTick() + SECOND_POLL_TICKS;
      pollsBySwitch.put(switchIndex, poll);
      statisticsRequester.accept(switchIndex);
    }
    poll.interestTick = clock.getTick();
  }

  void recordStatistics(int switchIndex, long requestNanos, int[] ports, long[] transmittedBytes) {
    Poll poll = pollsBySwitch.get(switchIndex);
    if (poll == null) {
      return;
    }
    Reading previous = poll.previous;
    if (previous != null && requestNanos - previous.requestNanos() < MINIMUM_INTERVAL_NANOS) {
      return;
    }
    poll.previous = new Reading(requestNanos, new Int2LongOpenHashMap(ports, transmittedBytes));
    if (previous == null) {
      return;
    }
    double intervalMicros = (requestNanos - previous.requestNanos()) / 1e3;
    LoadSample.Builder sample =
        LoadSample.newBuilder()
            .setSwitchIndex(switchIndex)
            .setEpoch(epochsBySwitch.get(switchIndex));
    for (int index = 0; index < ports.length; index++) {
      long bytes = transmittedBytes[index];
      long previousBytes = previous.bytesByPort().getOrDefault(ports[index], bytes);
      // A smaller counter was reset, and has counted from 0 since.
      long sentBytes = bytes >= previousBytes ? bytes - previousBytes : bytes;
      sample
          .addPorts(ports[index])
          .addTransmittedBytes(bytes)
          .addLoadMbps((float) (sentBytes * 8.0 / intervalMicros));
    }
    newSamples.put(switchIndex, new TimedSample(sample.build(), requestNanos));
  }

  /** Sends the polls that are due, and returns the samples taken since the last call. */
  List<TimedSample> pollSwitches() {
    if (pollsBySwitch.isEmpty() && newSamples.isEmpty()) {
      return List.of();
    }
    pollsBySwitch
        .values()
        .removeIf(poll -> clock.getTicksSince(poll.interestTick) > INTEREST_TICKS);
    for (int switchIndex : pollsBySwitch.keySet().toIntArray()) {
      Poll poll = pollsBySwitch.get(switchIndex);
      if (poll != null && poll.dueTick <= clock.getTick()) {
        poll.dueTick = clock.getTick() + POLL_PERIOD_TICKS;
        statisticsRequester.accept(switchIndex);
      }
    }
    List<TimedSample> samples =
        newSamples.values().stream().filter(timed -> clock.isFresh(timed.requestNanos())).toList();
    newSamples.clear();
    return samples;
  }
}
