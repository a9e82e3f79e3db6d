package org.netquorum.reservation.restoration;

import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntConsumer;
import org.netquorum.model.LinkState;
import org.netquorum.model.LinkStateTable;

/**
 * Tells the failed links that keep returning from those that stay down. Damping alone cannot: it
 * starts at the third failure, and lasts for seconds after a link has failed for good. It counts
 * samples instead of time, so that a late view or a pause makes no link look permanently down.
 */
final class FlappingLinks {
  static final long SAMPLE_PERIOD_NANOS = 100_000_000L;

  /** A link stays down after this many consecutive fresh samples. */
  private static final int DOWN_SAMPLE_COUNT = 10;

  /** A link is forgotten after this many consecutive samples in which it is not down. */
  private static final int UP_SAMPLE_COUNT = 15;

  private final LinkStateTable linkStates;

  // All are indexed by link index.
  private final BitSet sampledLinks = new BitSet();
  private final BitSet returnedLinks = new BitSet();

  /** The consecutive samples: positive while the link is down, and negative otherwise. */
  private byte[] sampleCounts = new byte[0];

  FlappingLinks(LinkStateTable linkStates) {
    this.linkStates = linkStates;
  }

  /** {@code isNewFailure} tells that the link has just failed, and so was up since its samples. */
  void addDownLink(int directedLink, boolean isNewFailure) {
    int index = directedLink / 2;
    if (index >= sampleCounts.length) {
      sampleCounts = Arrays.copyOf(sampleCounts, 2 * (index + 1));
    }
    sampledLinks.set(index);
    if (isNewFailure) {
      sampleCounts[index] = 0;
    }
  }

  /** Records a new failure if the link is known to flap, and returns whether it is. */
  boolean recordRepeatedFailure(int directedLink) {
    int index = directedLink / 2;
    boolean isRepeated = returnedLinks.get(index) && sampleCounts[index] < DOWN_SAMPLE_COUNT;
    if (isRepeated) {
      sampleCounts[index] = 0;
    }
    return isRepeated;
  }

  boolean isFlapping(int directedLink) {
    int index = directedLink / 2;
    return (index >= sampleCounts.length || sampleCounts[index] < DOWN_SAMPLE_COUNT)
        && (returnedLinks.get(index) || linkStates.isDamped(directedLink));
  }

  /** Passes a direction of each link that stops flapping because it stays down. */
  void sampleLinks(IntConsumer onStayingDown) {
    for (int index = sampledLinks.nextSetBit(0);
        index >= 0;
        index = sampledLinks.nextSetBit(index + 1)) {
      LinkState reported = linkStates.getReportedState(2 * index);
      int count = sampleCounts[index];
      if (reported == LinkState.DOWN) {
        if (count < DOWN_SAMPLE_COUNT && linkStates.getState(2 * index) == LinkState.DOWN) {
          boolean wasFlapping = isFlapping(2 * index);
          sampleCounts[index] = (byte) (Math.max(count, 0) + 1);
          if (wasFlapping && !isFlapping(2 * index)) {
            onStayingDown.accept(2 * index);
          }
        }
      } else if (count == -UP_SAMPLE_COUNT) {
        sampleCounts[index] = 0;
        sampledLinks.clear(index);
        returnedLinks.clear(index);
      } else if (reported != LinkState.STALE && reported != LinkState.UNREACHABLE) {
        sampleCounts[index] = (byte) (Math.min(count, 0) - 1);
        // An outage that has lasted is no flap.
        if (count < DOWN_SAMPLE_COUNT && count >= 0) {
          returnedLinks.set(index);
        }
      }
    }
  }
}
