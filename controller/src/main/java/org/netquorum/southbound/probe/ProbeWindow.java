package org.netquorum.southbound.probe;

import java.util.LinkedHashSet;
import java.util.function.LongPredicate;

/**
 * Bounds the bytes of padded probes that one switch has not processed yet. Echoes, barriers and
 * commands share their connection, and would otherwise wait behind megabytes (OUTAGE-800).
 */
final class ProbeWindow {
  static final int MAX_BYTES = 64 << 10;

  private final LongPredicate hasAnsweredSince;
  private final LinkedHashSet<PortProber> waitingProbers = new LinkedHashSet<>();
  private int unacknowledgedBytes;
  private long sentNanos;

  /** For {@code hasAnsweredSince}, see {@link SwitchProber.Connection#hasAnsweredSince}. */
  ProbeWindow(LongPredicate hasAnsweredSince) {
    this.hasAnsweredSince = hasAnsweredSince;
  }

  /** Lost probes count until the switch has answered a later request. */
  boolean isFull() {
    if (unacknowledgedBytes >= MAX_BYTES && hasAnsweredSince.test(sentNanos + 1)) {
      unacknowledgedBytes = 0;
    }
    return unacknowledgedBytes >= MAX_BYTES;
  }

  void recordProbe(int mtuBytes, long nowNanos) {
    if (mtuBytes > 0) {
      unacknowledgedBytes += mtuBytes;
      sentNanos = nowNanos;
    }
  }

  /** Resumes the waiting probers for which the returned probe makes room. */
  void recordReturn(int mtuBytes) {
    unacknowledgedBytes = Math.max(0, unacknowledgedBytes - mtuBytes);
    while (!waitingProbers.isEmpty() && !isFull()) {
      waitingProbers.removeFirst().resumeStep();
    }
  }

  void addWaitingProber(PortProber prober) {
    waitingProbers.add(prober);
  }

  void removeWaitingProber(PortProber prober) {
    waitingProbers.remove(prober);
  }
}
