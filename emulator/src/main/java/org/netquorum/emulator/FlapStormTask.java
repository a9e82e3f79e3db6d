package org.netquorum.emulator;

import static org.netquorum.config.Ranges.requireRange;

import io.netty.channel.EventLoop;
import java.util.concurrent.TimeUnit;
import org.netquorum.emulator.wire.FlapStorm;

/**
 * Runs a flap storm. The schedule is a function of the request and the wall clock, so the processes
 * at both ends of a link agree on it without communication.
 */
final class FlapStormTask implements Runnable {
  private static final int MAX_EVENTS_PER_SECOND = 1_000_000;
  private static final long MAX_DURATION_MILLIS = 86_400_000;
  private static final long TICK_MILLIS = 2;
  private static final int MAX_TRANSITIONS_PER_TICK = 10_000;

  private final EmulatedNetwork network;
  private final EventLoop eventLoop;
  private final FlapStorm storm;
  private long transitionCount;

  FlapStormTask(EmulatedNetwork network, EventLoop eventLoop, FlapStorm storm) {
    requireRange("events_per_second", storm.getEventsPerSecond(), 1, MAX_EVENTS_PER_SECOND);
    requireRange("duration_ms", storm.getDurationMs(), 1, MAX_DURATION_MILLIS);
    int linkCount = network.inventory.getDirectedLinkCount() / 2;
    requireRange("the size of link_indexes", storm.getLinkIndexesCount(), 1, linkCount);
    storm
        .getLinkIndexesList()
        .forEach(index -> requireRange("link index", index, 0, linkCount - 1));
    this.network = network;
    this.eventLoop = eventLoop;
    this.storm = storm;
  }

  @Override
  public void run() {
    long nowMicros = EventRecorder.getTimeMicros();
    long durationMicros = storm.getDurationMs() * 1000;
    long elapsedMicros = Math.min(nowMicros - storm.getStartTimeUs(), durationMicros);
    long dueCount = elapsedMicros * storm.getEventsPerSecond() / 2_000_000;
    long limit = Math.min(dueCount, transitionCount + MAX_TRANSITIONS_PER_TICK);
    int linkCount = storm.getLinkIndexesCount();
    for (; transitionCount < limit; transitionCount++) {
      boolean up = transitionCount / linkCount % 2 == 1;
      network.flapLink(storm.getLinkIndexes((int) (transitionCount % linkCount)), up, nowMicros);
    }
    if (elapsedMicros < durationMicros || transitionCount < dueCount) {
      eventLoop.schedule(this, TICK_MILLIS, TimeUnit.MILLISECONDS);
    } else {
      storm.getLinkIndexesList().forEach(index -> network.flapLink(index, true, nowMicros));
    }
    network.flushPortEvents();
  }
}
