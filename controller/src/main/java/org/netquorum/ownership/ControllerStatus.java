package org.netquorum.ownership;

import java.util.BitSet;
import org.netquorum.model.Member;
import org.netquorum.ownership.wire.ControllerLoad;

/**
 * The leader's assessment of one member.
 *
 * @param incarnation unknown if {@code state} is {@code SILENT} or {@code FAILED}
 */
record ControllerStatus(
    Member member,
    State state,
    long incarnation,
    BitSet connectedSwitches,
    BitSet distantSwitches,
    ControllerLoad load) {
  /** The load of a controller that reports none. It delays no change of owner. */
  static final ControllerLoad UNKNOWN_LOAD =
      ControllerLoad.newBuilder().setTakeoverIndex(Long.MAX_VALUE).build();

  ControllerStatus(Member member, State state, long incarnation, BitSet connectedSwitches) {
    this(member, state, incarnation, connectedSwitches, new BitSet(), UNKNOWN_LOAD);
  }

  enum State {
    /** Loses its switches. */
    FAILED,
    /** Has no fresh report. Keeps its switches and gets no others. */
    SILENT,
    /**
     * Is not ready, or reaches no majority. Keeps the switches of its current incarnation and gets
     * no others.
     */
    UNREADY,
    /** Has long been behind the log. Hands over its switches gradually, and gets no others. */
    LAGGING,
    /** Is drained, and hands over its switches at once. */
    DRAINING,
    /** Is degraded and still slow. Hands over its switches gradually. */
    SLOW,
    /**
     * Is degraded, but the delay was brief, has ended or comes from a takeover. Keeps its switches.
     */
    DEGRADED,
    /** Takes the switches that need an owner. */
    READY,
    /** Has been ready long enough to also take switches from working owners. */
    STABLE
  }

  boolean isEligible() {
    return state == State.READY || state == State.STABLE;
  }

  /** Returns whether it takes only the switches that no eligible member can serve. */
  boolean isLastResort() {
    return state == State.DRAINING || state == State.SLOW || state == State.DEGRADED;
  }

  /** Returns whether the member's process with {@code ownerIncarnation} may still be running. */
  boolean isRunning(long ownerIncarnation) {
    return state == State.SILENT || (state != State.FAILED && incarnation == ownerIncarnation);
  }
}
