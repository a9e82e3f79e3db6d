package org.netquorum.ownership;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.netquorum.model.Member;
import org.netquorum.ownership.ControllerStatus.State;
import org.netquorum.ownership.wire.ControllerReport;
import org.netquorum.runtime.PeerHealth;

/** The leader's copy of the newest report of each controller, and its assessment of them. */
final class ReportTable {
  /** Three report intervals. */
  private static final long MAX_REPORT_AGE_NANOS = 1_500_000_000L;

  /** Covers a controller that its peers can reach but that cannot use the log. */
  private static final long UNREADY_TIMEOUT_NANOS = 5_000_000_000L;

  private static final long STABLE_AFTER_NANOS = 3_000_000_000L;

  /**
   * Switches cost far more to move than the other roles, so a delay must last this much longer. A
   * new leader starts this time anew, so its predecessor is judged without the role's load.
   */
  private static final long SLOW_TIMEOUT_NANOS = 700_000_000;

  /** A slow leader first hands over the leadership. */
  private static final long SLOW_LEADER_TIMEOUT_NANOS = 2_000_000_000;

  private record Entry(ControllerReport report, BitSet connectedSwitches, long receivedNanos) {}

  private final PeerHealth health;
  private final Map<Integer, Entry> entries = new HashMap<>();
  private final Map<Integer, Long> lastReadyNanos = new HashMap<>();
  private final Map<Integer, Long> eligibleSinceNanos = new HashMap<>();
  private final Map<Integer, Long> slowSinceNanos = new HashMap<>();
  private final int localId;

  ReportTable(int localId, PeerHealth health) {
    this.localId = localId;
    this.health = health;
  }

  /** Restarts all timeouts, because this controller was not receiving reports until now. */
  void resetTimers() {
    lastReadyNanos.clear();
    eligibleSinceNanos.clear();
    slowSinceNanos.clear();
  }

  /** Returns whether the sender suspects more peers than in its previous report. */
  boolean addReport(int senderId, ControllerReport report, long nowNanos) {
    Entry previous = entries.get(senderId);
    // An unchanged bitmap keeps its instance, which makes the comparison of statuses cheap.
    BitSet connectedSwitches =
        previous != null
                && previous.report().getConnectedSwitches().equals(report.getConnectedSwitches())
            ? previous.connectedSwitches()
            : BitSet.valueOf(report.getConnectedSwitches().asReadOnlyByteBuffer());
    entries.put(senderId, new Entry(report, connectedSwitches, nowNanos));
    if (report.getReady()) {
      lastReadyNanos.put(senderId, nowNanos);
    }
    return previous != null
        && report.getSuspectedIdsCount() > previous.report().getSuspectedIdsCount();
  }

  List<ControllerStatus> assessMembers(List<Member> members, List<Member> voters, long nowNanos) {
    entries.values().removeIf(entry -> nowNanos - entry.receivedNanos() > MAX_REPORT_AGE_NANOS);
    List<ControllerStatus> statuses = new ArrayList<>();
    for (Member member : members) {
      Entry entry = entries.get(member.id());
      State state = assessMember(member.id(), entry, voters, nowNanos);
      var status =
          entry == null
              ? new ControllerStatus(member, state, 0, new BitSet(0))
              : new ControllerStatus(
                  member,
                  state,
                  entry.report().getIncarnation(),
                  entry.connectedSwitches(),
                  BitSet.valueOf(entry.report().getDistantSwitches().asReadOnlyByteBuffer()),
                  entry.report().hasLoad()
                      ? entry.report().getLoad()
                      : ControllerStatus.UNKNOWN_LOAD);
      if (!status.isEligible()) {
        eligibleSinceNanos.remove(member.id());
      }
      statuses.add(status);
    }
    return statuses;
  }

  private State assessMember(int id, @Nullable Entry entry, List<Member> voters, long nowNanos) {
    if (!health.isSlow(id) || (entry != null && entry.report().getLoad().getInLargeTakeover())) {
      slowSinceNanos.remove(id);
    } else {
      slowSinceNanos.putIfAbsent(id, nowNanos);
    }
    boolean isSlow =
        nowNanos - slowSinceNanos.getOrDefault(id, nowNanos)
            >= (id == localId ? SLOW_LEADER_TIMEOUT_NANOS : SLOW_TIMEOUT_NANOS);
    if (nowNanos - lastReadyNanos.computeIfAbsent(id, _ -> nowNanos) > UNREADY_TIMEOUT_NANOS) {
      return entry != null && health.isAlive(id) && entry.report().getLoad().getLagging()
          ? State.LAGGING
          : State.FAILED;
    }
    if (!health.isAlive(id)) {
      return isSuspectedByMajority(id, voters) ? State.FAILED : State.SILENT;
    }
    if (entry == null) {
      return isSlow ? State.FAILED : State.SILENT;
    }
    if (health.isDegraded(id)) {
      if (entry.report().getDraining()) {
        return State.DRAINING;
      }
      return isSlow ? State.SLOW : State.DEGRADED;
    }
    if (!entry.report().getReady()) {
      return State.UNREADY;
    }
    if (entry.report().getDraining()) {
      return State.DRAINING;
    }
    if (!reachesMajority(entry.report(), voters)) {
      return State.UNREADY;
    }
    long eligibleNanos = nowNanos - eligibleSinceNanos.computeIfAbsent(id, _ -> nowNanos);
    return eligibleNanos >= STABLE_AFTER_NANOS ? State.STABLE : State.READY;
  }

  /** A takeover needs a read quorum, whereas a controller is ready if it reaches the leader. */
  private static boolean reachesMajority(ControllerReport report, List<Member> voters) {
    return voters.stream()
            .filter(voter -> !report.getSuspectedIdsList().contains(voter.id()))
            .count()
        > voters.size() / 2;
  }

  /** One controller's broken connections, even the leader's, must not depose working owners. */
  private boolean isSuspectedByMajority(int id, List<Member> voters) {
    long suspicionCount =
        voters.stream()
            .map(member -> entries.get(member.id()))
            .filter(entry -> entry != null && entry.report().getSuspectedIdsList().contains(id))
            .count();
    return suspicionCount > voters.size() / 2;
  }
}
