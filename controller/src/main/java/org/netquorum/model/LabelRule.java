package org.netquorum.model;

import org.netquorum.model.DemandOptions.Payload;

/**
 * A rule that matches the top label of the packets from links. It never changes, so the rules that
 * paths refer to form no loop (journal/shared-segments.md).
 *
 * @param inLink the link of a per-hop rule, which belongs to one path; or {@link #ANY_LINK} for a
 *     shared rule, which its switch and label identify
 * @param revision the sequence number of the decision that allocated a shared rule, or the revision
 *     of the path of a per-hop rule
 */
public record LabelRule(int switchIndex, int inLink, int label, long revision, Action action) {
  public static final int ANY_LINK = -1;

  /** What a rule does with a packet. */
  public sealed interface Action {}

  /** Replaces the top label by {@code nextLabel}, and outputs on the directed {@code outLink}. */
  public record Swap(int outLink, int nextLabel) implements Action {}

  /** Ends a segment: pops its label, and looks the next one up on the same switch. */
  public record Pop() implements Action {}

  /**
   * Pops the last label, and outputs the payload, whose VLAN tag the ingress has set.
   *
   * @param egressPort 0 for the LOCAL port
   */
  public record Deliver(int egressPort, Payload payload) implements Action {
    /** Returns the action at the egress of the leg of {@code demand} that has {@code role}. */
    public static Deliver of(Demand demand, LegRole role) {
      TrafficMatch match = demand.match();
      int port = match == null ? 0 : role.isReverse() ? match.inPort() : match.egressPort();
      return new Deliver(port, demand.options().payload());
    }
  }

  public boolean isShared() {
    return inLink == ANY_LINK;
  }
}
