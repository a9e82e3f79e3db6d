package org.netquorum.policy;

import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.netquorum.consensus.LogAdministration;
import org.netquorum.consensus.ReplicatedLog;
import org.netquorum.consensus.wire.DrainChange;
import org.netquorum.consensus.wire.WorkingMembers;
import org.netquorum.model.ManualScheduler;
import org.netquorum.model.Member;
import org.netquorum.model.QuorumSize;
import org.netquorum.model.StateClass;
import org.netquorum.quorum.QuorumRules;
import org.netquorum.runtime.WriteFence;

/** The replicated state that the policy reads and changes, with the delays of the real log. */
final class SimulatedLog implements LogAdministration {
  private static final long COMMIT_NANOS = 80_000_000;
  private static final long LEASE_NANOS = 700_000_000;

  enum State {
    DOWN,
    CATCHING_UP,
    /** Confirmed and connected, but without durable progress. */
    STALLED,
    LIVE
  }

  final List<Member> members;
  final State[] states;
  final List<Integer> leaderIds = new ArrayList<>();

  /** Every order that any controller has set. */
  final List<List<Integer>> candidateOrders = new ArrayList<>();

  private final ManualScheduler scheduler;
  private final List<ReplicatedLog.Listener> listeners = new ArrayList<>();
  private final Map<StateClass, QuorumSetting> settings = new EnumMap<>(StateClass.class);
  private final Map<StateClass, CompletableFuture<Void>> pendingResizes =
      new EnumMap<>(StateClass.class);
  private long electedNanos;
  private long leaseExpiryNanos;

  SimulatedLog(ManualScheduler scheduler, List<Member> members, int leaderId) {
    this.scheduler = scheduler;
    this.members = members;
    states =
        IntStream.rangeClosed(0, members.size()).mapToObj(_ -> State.LIVE).toArray(State[]::new);
    for (StateClass stateClass : StateClass.values()) {
      setSize(stateClass, QuorumRules.getMajoritySize(members.size()));
    }
    electLeader(leaderId);
  }

  void electLeader(int id) {
    leaderIds.add(id);
    electedNanos = scheduler.getNanos();
    extendLeases();
    listeners.forEach(ReplicatedLog.Listener::onLeaderChanged);
  }

  /** A lowering must wait for the leases of failed controllers and of earlier leaders. */
  void extendLeases() {
    leaseExpiryNanos = scheduler.getNanos() + LEASE_NANOS;
  }

  void setSize(StateClass stateClass, QuorumSize size) {
    settings.put(stateClass, new QuorumSetting(size, true, "", 0));
  }

  @Override
  public LogStatus getStatus() {
    // A new leader has heard only from a majority at first.
    boolean newLeader = scheduler.getNanos() - electedNanos < 2 * COMMIT_NANOS;
    List<Integer> confirmedIds =
        members.stream()
            .map(Member::id)
            .filter(id -> states[id] == State.LIVE || states[id] == State.STALLED)
            .limit(newLeader ? members.size() / 2 + 1 : members.size())
            .toList();
    return new LogStatus(1, 0, 0, 0, 0, true, confirmedIds, "", List.of(), List.of(), 0);
  }

  @Override
  public List<Integer> getStalledIds() {
    return members.stream().map(Member::id).filter(id -> states[id] == State.STALLED).toList();
  }

  @Override
  public QuorumSetting getQuorum(StateClass stateClass) {
    return settings.get(stateClass);
  }

  @Override
  public CompletableFuture<Void> adaptQuorum(
      StateClass stateClass, QuorumSize size, String reason) {
    if (size.read() < 2 || QuorumRules.findViolation(members.size(), size).isPresent()) {
      throw new AssertionError("the policy requested " + size + ": " + reason);
    }
    CompletableFuture<Void> result = new CompletableFuture<>();
    CompletableFuture<Void> superseded = pendingResizes.put(stateClass, result);
    if (superseded != null) {
      superseded.cancel(false);
    }
    boolean lowering = size.write() < getQuorum(stateClass).size().write();
    long waitNanos = lowering ? Math.max(0, leaseExpiryNanos - scheduler.getNanos()) : 0;
    scheduler.schedule(
        waitNanos + COMMIT_NANOS,
        () -> {
          if (!result.isDone()) {
            setSize(stateClass, size);
            result.complete(null);
          }
        });
    return result;
  }

  @Override
  public CompletableFuture<Void> transferLeadership(int controllerId) {
    CompletableFuture<Void> transfer = new CompletableFuture<>();
    scheduler.schedule(
        COMMIT_NANOS,
        () -> {
          electLeader(controllerId);
          transfer.complete(null);
        });
    return transfer;
  }

  @Override
  public void setCandidateOrder(List<Integer> controllerIds) {
    candidateOrders.add(controllerIds);
  }

  @Override
  public CompletableFuture<Void> removeMember(int controllerId, WorkingMembers working) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<Void> changeDrain(DrainChange.Kind kind, WorkingMembers working) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<Void> pinQuorum(StateClass stateClass, QuorumSize size, String reason) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<Void> unpinQuorum(StateClass stateClass, String reason) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<Void> changeMembers(List<Member> newMembers) {
    throw new UnsupportedOperationException();
  }

  @Override
  public LogAdministration withFence(WriteFence fence) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<Void> finalizeUpgrade(int version) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<Void> acceptDisks() {
    throw new UnsupportedOperationException();
  }

  /** Returns the log of controller {@code id}. It discards operations, which are only counted. */
  ReplicatedLog createReplica(int id) {
    return (ReplicatedLog)
        Proxy.newProxyInstance(
            ReplicatedLog.class.getClassLoader(),
            new Class<?>[] {ReplicatedLog.class},
            (_, method, arguments) ->
                switch (method.getName()) {
                  case "getLocalId" -> id;
                  case "getMembers", "getVoters" -> members;
                  case "getLeaderId" -> leaderIds.getLast();
                  case "isReady" -> states[id] == State.LIVE;
                  case "addListener" -> listeners.add((ReplicatedLog.Listener) arguments[0]);
                  case "propose" -> ReplicatedLog.Admission.ACCEPTED;
                  case "read" -> null;
                  default -> throw new UnsupportedOperationException(method.getName());
                });
  }
}
