package org.netquorum.view.load;

import org.netquorum.view.ViewClock;
import org.netquorum.view.wire.LoadSample;

/** A load sample, and a local time no later than its statistics request. */
record TimedSample(LoadSample sample, long requestNanos) {
  static TimedSample decode(LoadSample sample, long echoNanos) {
    return new TimedSample(sample, ViewClock.decodeVerifiedNanos(echoNanos, sample.getAgeMicros()));
  }

  LoadSample encode(long nowNanos) {
    return sample.toBuilder()
        .setAgeMicros(ViewClock.encodeAgeMicros(nowNanos, requestNanos))
        .build();
  }
}
