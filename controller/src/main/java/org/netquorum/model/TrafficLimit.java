package org.netquorum.model;

/**
 * The rate at which the target of a directed link accepts label stacks from a source that has not
 * been listed since a break in the history (journal/lost-traffic.md).
 *
 * @param limitMbps the rate that the target must enforce, or {@link #NO_LIMIT}
 * @param boundMbps the highest rate that it may still accept, which exceeds {@code limitMbps} until
 *     it has confirmed that
 * @param pathCount the number of booked paths whose bursts the limit must pass
 * @param number the sequence number of the decision that set {@code limitMbps}
 */
public record TrafficLimit(int link, long limitMbps, long boundMbps, int pathCount, long number) {
  public static final long NO_LIMIT = Long.MAX_VALUE;

  public boolean isConfirmed() {
    return boundMbps == limitMbps;
  }

  public TrafficLimit withLimit(long newLimitMbps, int newPathCount, long sequence) {
    return new TrafficLimit(
        link, newLimitMbps, Math.max(boundMbps, newLimitMbps), newPathCount, sequence);
  }

  public TrafficLimit withConfirmation() {
    return new TrafficLimit(link, limitMbps, limitMbps, pathCount, number);
  }
}
