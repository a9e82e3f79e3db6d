package org.netquorum.view.load;

import org.netquorum.view.peer.ViewClock;
import org.netquorum.view.wire.LoadSample;

/** A load sample, and a local time that its counters are no older than. */
record TimedSample(LoadSample sample, long countersNanos) {
  static TimedSample decode(LoadSample sample, long echoNanos) {
    return new TimedSample(sample, ViewClock.decodeVerifiedNanos(echoNanos, sample.getAgeMicros()));
  }

  LoadSample encode(long nowNanos) {
    return sample.toBuilder()
        .setAgeMicros(ViewClock.encodeAgeMicros(nowNanos, countersNanos))
        .build();
  }
}
