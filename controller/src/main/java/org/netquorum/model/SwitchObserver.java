package org.netquorum.model;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;

/**
 * Receives what the switches owned by this controller report, on the switch thread. The observer
 * treats an owned switch as unreachable from {@link #onUnreachable} until {@link #onPortsRead}.
 */
public interface SwitchObserver {
  /**
   * The switch accepted {@code epoch} and listed its ports in reply to a request sent at {@code
   * requestNanos}.
   */
  void onPortsRead(int switchIndex, long epoch, List<SwitchPort> ports, long requestNanos);

  /** Directly precedes {@link #onPortsRead}. See {@link NestedPrefixSupport}. */
  default void onDescriptionRead(int switchIndex, boolean supportsNestedPrefixes) {}

  /** A deleted port has the state {@code ABSENT}. */
  void onPortChanged(int switchIndex, SwitchPort port);

  /**
   * The switch has {@code condition} until {@link #onConditionCleared}, whoever owns it; the other
   * controllers see it while this one is the owner. {@code detail} replaces the previous text.
   */
  void onConditionRaised(int switchIndex, SwitchCondition condition, String detail);

  /** Has no effect if the switch does not have {@code condition}. */
  void onConditionCleared(int switchIndex, SwitchCondition condition);

  /**
   * The observer reads the result of each link that leaves an owned switch from {@code results},
   * whenever it reports that switch. Until this call, all links count as verified. It passes {@code
   * failureListener} each link whose source, of any owner, reports a failed probe.
   */
  default void setProbeResults(IntFunction<ProbeResult> results, IntConsumer failureListener) {}

  /** {@code listener} gets each link that may have become down in the view, whoever reports it. */
  default void setLinkFailureListener(IntConsumer listener) {}

  /** The result of a link that leaves the switch has changed. */
  default void onProbeResultChanged(int switchIndex) {}

  /** Returns the last result that any owner has reported for the source of the link, of any age. */
  default ProbeResult getReportedProbeResult(int directedLink) {
    return ProbeResult.UNPREPARED;
  }

  /**
   * Returns whether the view shows that the switch, of any owner, has answered a request that was
   * sent at or after {@code nanos}.
   */
  default boolean isVerifiedSince(int switchIndex, long nanos) {
    return true;
  }

  /** Returns whether the switch thread or the echoes of most owned switches are late. */
  default boolean isFeedLate() {
    return false;
  }

  /** See {@link SwitchStateTable#getOverridingRules}; {@code encodedRules} may be empty. */
  default void onOverridingRulesListed(int switchIndex, ByteString encodedRules) {}

  /** Returns how much later than usual the next probe of a switch at that distance is sent. */
  default long getProbeExtensionNanos(long roundTripNanos) {
    return 0;
  }

  /** Returns whether a distant switch may be probed now, before its probe period has ended. */
  default boolean tryAcquireExtraProbe() {
    return false;
  }

  /**
   * The switch answered a request sent at {@code requestNanos}; all earlier port changes were
   * delivered.
   */
  void onVerified(int switchIndex, long requestNanos);

  /** This controller owns the switch in {@code epoch} and has no working connection to it. */
  void onUnreachable(int switchIndex, long epoch);

  /**
   * The switch has another master, or is about to. Reports continue, so that the view stays fresh
   * during a handover, and a controller that is cut off from the log can still serve the switches
   * that it reaches.
   */
  void onDemoted(int switchIndex);

  /** This controller lost ownership. */
  void onReleased(int switchIndex);

  void onPortStatistics(int switchIndex, PortCounters counters);

  /**
   * Returns whether the load of the switch is being read, so its probes should request counters.
   */
  default boolean isLoadPolled(int switchIndex) {
    return false;
  }
}
