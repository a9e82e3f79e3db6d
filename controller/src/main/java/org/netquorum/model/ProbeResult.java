package org.netquorum.model;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.netquorum.model.DemandOptions.Payload;

/**
 * What the probes that leave one end of a link have shown.
 *
 * @param mtuBytes the largest of {@link PathOverhead#MTUS_BYTES} at which a probe has returned
 */
public record ProbeResult(ProbeResult.State state, int mtuBytes) {
  /** By {@link #getMtuClass}: the MTU of a result without an MTU code. */
  private static final List<Integer> CLASS_MTUS_BYTES =
      List.of(PathOverhead.MAX_MTU_BYTES, PathOverhead.getRequiredMtuBytes(Payload.IPV4, true), 0);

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

  /** The result of a healthy link, whose codes are 0. */
  public static final ProbeResult FULLY_VERIFIED =
      new ProbeResult(State.VERIFIED, PathOverhead.MAX_MTU_BYTES);

  public static final ProbeResult UNPREPARED = new ProbeResult(State.UNPREPARED, 0);

  /** By {@link #getCode}, and then by {@link #getMtuCode}. */
  private static final ProbeResult[][] VALUES =
      Arrays.stream(State.values())
          .flatMap(state ->
              CLASS_MTUS_BYTES.stream()
                  .map(classMtuBytes ->
                      Stream.concat(Stream.of(classMtuBytes), PathOverhead.MTUS_BYTES.stream())
                          .map(mtuBytes -> new ProbeResult(state, mtuBytes))
                          .toArray(ProbeResult[]::new)))
          .toArray(ProbeResult[][]::new);

  /** Returns the state and the class of the MTU, which is all that release 0.4.0 reads. */
  public byte getCode() {
    return (byte) (state.ordinal() * CLASS_MTUS_BYTES.size() + getMtuClass());
  }

  /** Returns 0 if {@link #getCode} implies the MTU. */
  public byte getMtuCode() {
    return (byte) (mtuBytes == CLASS_MTUS_BYTES.get(getMtuClass()) ? 0 : 1 + getMtuIndex());
  }

  /** Returns the index of the MTU in {@link PathOverhead#MTUS_BYTES}. */
  public int getMtuIndex() {
    return mtuBytes == PathOverhead.MAX_MTU_BYTES ? 0 : PathOverhead.MTUS_BYTES.indexOf(mtuBytes);
  }

  /** Returns 0 if the link carries standard packets in segments, 1 if only IPv4, and else 2. */
  public int getMtuClass() {
    return mtuBytes >= PathOverhead.STANDARD_MTU_BYTES
        ? 0
        : mtuBytes >= CLASS_MTUS_BYTES.get(1) ? 1 : 2;
  }

  /** Returns {@link #UNPREPARED} for unknown codes. */
  public static ProbeResult decode(byte code, byte mtuCode) {
    return code >= 0 && code < VALUES.length && mtuCode >= 0 && mtuCode < VALUES[code].length
        ? VALUES[code][mtuCode]
        : UNPREPARED;
  }
}
