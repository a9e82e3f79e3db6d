package org.netquorum.emulator;

import java.util.Arrays;

/** Byte counters by directed link, computed on demand from piecewise constant rates. */
final class PortCounters {
  private final long[] ratesKbps;
  private final long[] updateNanos;
  private final long[] resetNanos;
  private final double[] transmittedBytes;

  /** The bytes that the target of the directed link has received. */
  private final double[] receivedBytes;

  PortCounters(int directedLinkCount) {
    ratesKbps = new long[directedLinkCount];
    updateNanos = new long[directedLinkCount];
    resetNanos = new long[directedLinkCount];
    transmittedBytes = new double[directedLinkCount];
    receivedBytes = new double[directedLinkCount];
    Arrays.fill(resetNanos, System.nanoTime());
  }

  long getRateKbps(int link) {
    return ratesKbps[link];
  }

  void changeRate(int link, long deltaKbps) {
    accumulateBytes(link, System.nanoTime());
    ratesKbps[link] += deltaKbps;
  }

  /** Returns the bytes sent on the port that {@code link} leaves from. */
  long getTransmittedBytes(int link, long nowNanos) {
    accumulateBytes(link, nowNanos);
    return (long) transmittedBytes[link];
  }

  /** Returns the bytes received on the port that {@code link} leaves from. */
  long getReceivedBytes(int link, long nowNanos) {
    accumulateBytes(link ^ 1, nowNanos);
    return (long) receivedBytes[link ^ 1];
  }

  long getDurationNanos(int link, long nowNanos) {
    return nowNanos - resetNanos[link];
  }

  /** Zeroes the counters of the port that {@code link} leaves from, as a restart does. */
  void resetPort(int link) {
    resetNanos[link] = System.nanoTime();
    accumulateBytes(link, resetNanos[link]);
    accumulateBytes(link ^ 1, resetNanos[link]);
    transmittedBytes[link] = 0;
    receivedBytes[link ^ 1] = 0;
  }

  private void accumulateBytes(int link, long nowNanos) {
    double bytes = (double) ratesKbps[link] * (nowNanos - updateNanos[link]) / 8e6;
    transmittedBytes[link] += bytes;
    receivedBytes[link] += bytes;
    updateNanos[link] = nowNanos;
  }
}
