package org.netquorum.ownership;

import java.util.BitSet;
import org.netquorum.model.Member;
import org.netquorum.model.Owner;

/**
 * The leader's assessment of one member.
 *
 * @param incarnation unknown if {@code state} is {@code SILENT} or {@code FAILED}
 */
record ControllerStatus(Member member, State state, long incarnation, BitSet connectedSwitches) {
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
    /**
     * Is drained or degraded, hands over its switches, and takes only those that no other member
     * can serve.
     */
    DRAINING,
    /** Takes the switches that need an owner. */
    READY,
    /** Has been ready long enough to also take switches from working owners. */
    STABLE
  }

  boolean isEligible() {
    return state == State.READY || state == State.STABLE;
  }

  /** Returns whether the process that {@code owner} names may still be running. */
  boolean isRunning(Owner owner) {
    return state == State.SILENT || (state != State.FAILED && incarnation == owner.incarnation());
  }
}
