package org.netquorum.model;

import java.util.Arrays;
import java.util.List;

/**
 * What the probes that leave one end of a link have shown.
 *
 * @param mtuBytes the largest of {@link #MTUS_BYTES} at which a probe has returned
 */
public record ProbeResult(ProbeResult.State state, int mtuBytes) {
  /** In descending order: for an Ethernet payload, for three labels, and none. */
  public static final List<Integer> MTUS_BYTES = List.of(1526, 1512, 0);

  /** The order is part of the feeds' format. */
  public enum State {
    /** The last probe returned from the port that the inventory names. */
    VERIFIED,
    /** The switch is not known to have the probe rules of the port, so neither end probes. */
    UNPREPARED,
    /** No probe has returned since the link was added, lost its carrier or was unreachable. */
    PENDING,
    /** A whole round of probes was lost. */
    LOST,
    /** As {@link #LOST}, and no probe has returned since the port lost its carrier. */
    LOST_AFTER_CARRIER_LOSS,
    /** A probe returned from another port, and none from the right port since. */
    MISCABLED
  }

  /** Indexed by {@link #getCode}. */
  public static final List<ProbeResult> VALUES =
      Arrays.stream(State.values())
          .flatMap(state -> MTUS_BYTES.stream().map(mtuBytes -> new ProbeResult(state, mtuBytes)))
          .toList();

  /** The result of a healthy link, whose code is 0. */
  public static final ProbeResult FULLY_VERIFIED = VALUES.getFirst();

  public static final ProbeResult UNPREPARED = new ProbeResult(State.UNPREPARED, 0);

  public byte getCode() {
    int mtuIndex = mtuBytes == 0 ? 2 : mtuBytes == 1512 ? 1 : 0;
    return (byte) (state.ordinal() * MTUS_BYTES.size() + mtuIndex);
  }

  /** Returns {@link #UNPREPARED} for an unknown {@code code}. */
  public static ProbeResult decode(byte code) {
    return code >= 0 && code < VALUES.size() ? VALUES.get(code) : UNPREPARED;
  }
}
