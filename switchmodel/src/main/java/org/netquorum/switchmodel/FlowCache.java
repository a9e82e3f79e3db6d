package org.netquorum.switchmodel;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * The revalidation rounds of Open vSwitch's flow cache. A change of the tables starts a round, or
 * waits for the running one to end, and reaches the packets of active flows when its own round
 * ends. The rounds are computed on demand, so a switch needs no timer for them.
 */
final class FlowCache {
  /**
   * Two rounds took 11 ms with up to 1,100 cached flows, on Open vSwitch 3.1 with one revalidator.
   * This also keeps the starts of two rounds at least 5 ms apart.
   */
  private static final long MIN_ROUND_MICROS = 5500;

  /** Two rounds took 59 ms with 10,100 cached flows, and 340 ms with 60,100. */
  private static final long MICROS_PER_FLOW = 3;

  private static final long IDLE = Long.MAX_VALUE;

  /** The changes that the running round applies, and those that came after its start. */
  private List<LongConsumer> roundChanges = List.of();

  private List<LongConsumer> laterChanges = new ArrayList<>(0);
  private long roundEndMicros = IDLE;
  private long lastRoundEndMicros = Long.MIN_VALUE;

  /**
   * Has {@code change} run with the end time of the first round that starts from now on. The rounds
   * until {@code nowMicros} must be complete.
   */
  void addChange(LongConsumer change, long nowMicros, int flowCount) {
    laterChanges.add(change);
    if (roundEndMicros == IDLE) {
      startRound(nowMicros, flowCount);
    }
  }

  /** Completes the rounds that end by {@code nowMicros}. */
  void completeRounds(long nowMicros, int flowCount) {
    while (roundEndMicros <= nowMicros) {
      lastRoundEndMicros = roundEndMicros;
      for (LongConsumer change : roundChanges) {
        change.accept(lastRoundEndMicros);
      }
      roundChanges = List.of();
      roundEndMicros = IDLE;
      if (!laterChanges.isEmpty()) {
        startRound(lastRoundEndMicros, flowCount);
      }
    }
  }

  boolean isRoundRunning() {
    return roundEndMicros != IDLE;
  }

  long getRoundEndMicros() {
    return roundEndMicros;
  }

  long getLastRoundEndMicros() {
    return lastRoundEndMicros;
  }

  private void startRound(long startMicros, int flowCount) {
    roundChanges = laterChanges;
    laterChanges = new ArrayList<>(0);
    roundEndMicros = startMicros + Math.max(MIN_ROUND_MICROS, flowCount * MICROS_PER_FLOW);
  }
}
