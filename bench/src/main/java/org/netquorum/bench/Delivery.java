package org.netquorum.bench;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.netquorum.emulator.wire.Trace;
import org.netquorum.emulator.wire.TraceHop;
import org.netquorum.history.NetworkIndex;

/**
 * The path on which the switches deliver a reservation's packets.
 *
 * @param sinceMicros when the flow caches began to forward on it, in all of its directions
 */
record Delivery(long sinceMicros, int[] directions) {
  /** Returns null unless all {@code traces} of the reservation are delivered. */
  static @Nullable Delivery fromTraces(NetworkIndex network, List<Trace> traces) {
    long sinceMicros = traces.stream().mapToLong(Delivery::getForwardingMicros).max().orElseThrow();
    if (sinceMicros == Long.MAX_VALUE) {
      return null;
    }
    return new Delivery(
        sinceMicros,
        traces.stream()
            .flatMap(trace -> trace.getHopsList().stream().limit(trace.getHopsCount() - 1L))
            .mapToInt(hop -> network.findDirection(hop.getSwitch(), hop.getOutPort()))
            .toArray());
  }

  /**
   * Returns since when an active flow is delivered as in {@code trace}, or {@link Long#MAX_VALUE}.
   * A switch that got the flow before its rule has cached the miss, until its next revalidation.
   */
  static long getForwardingMicros(Trace trace) {
    if (trace.getOutcome() != Trace.Outcome.DELIVERED) {
      return Long.MAX_VALUE;
    }
    long arrivalMicros = 0;
    for (TraceHop hop : trace.getHopsList()) {
      if (hop.getRuleTimeUs() > arrivalMicros) {
        arrivalMicros = hop.getCacheTimeUs() == 0 ? Long.MAX_VALUE : hop.getCacheTimeUs();
      }
    }
    return arrivalMicros;
  }
}
