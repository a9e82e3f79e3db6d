package org.netquorum.southbound.discovery;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.ApiException;
import org.netquorum.api.Reason;
import org.netquorum.model.Member;
import org.netquorum.runtime.PeerChannel;
import org.netquorum.runtime.PeerHealth;
import org.netquorum.runtime.Scheduler;
import org.netquorum.southbound.discovery.wire.DiscoveryMessage;
import org.netquorum.southbound.discovery.wire.Step;
import org.netquorum.southbound.discovery.wire.SwitchArrivals;
import org.netquorum.southbound.probe.LinkProbes;

/**
 * Coordinates the runs that this controller's clients ask for, and serves those of its peers. A
 * step starts when all live controllers have finished the previous one, so every rule is installed
 * before the first frame is sent. It runs on the switch thread.
 *
 * <p>A switch may discard packet-ins, as under a rate limit. The ports whose frame has not arrived
 * therefore send again, until no new frame arrives.
 */
public final class LinkDiscovery {
  private static final long STEP_TIMEOUT_NANOS = 4 * DiscoveryParticipant.SWITCH_TIMEOUT_NANOS;

  /** A frame from a slow controller can arrive after the reply of its receiver's controller. */
  private static final int MAX_IDLE_ROUND_COUNT = 2;

  /** Ends the rounds of SEND this long after JOIN, since a client waits 6 s for the result. */
  private static final long SEND_TIMEOUT_NANOS = 3_000_000_000L;

  private static final class Run {
    final long id;
    final CompletableFuture<Findings> result;
    final Set<Integer> participantIds = new TreeSet<>();
    final Map<Integer, DiscoveryMessage> repliesById = new TreeMap<>();
    final LongOpenHashSet unknownDpids = new LongOpenHashSet();
    final Map<Long, Integer> participantIdsByDpid = new HashMap<>();

    /** The switches at which new frames still arrived when the rounds of SEND timed out. */
    final LongOpenHashSet incompleteDpids = new LongOpenHashSet();

    Step step = Step.JOIN;
    int stepCount;
    int roundCount;
    int idleRoundCount;
    long sendDeadlineNanos;

    Run(long id, CompletableFuture<Findings> result) {
      this.id = id;
      this.result = result;
    }
  }

  private final int localId;
  private final Supplier<List<Member>> members;
  private final Scheduler scheduler;
  private final PeerChannel channel;
  private final PeerHealth health;
  private final RandomGenerator random;
  private final DiscoveryParticipant participant;
  private @Nullable Run currentRun;

  /** Shared by the calls that arrive during a run, whose frames may precede them. */
  private @Nullable CompletableFuture<Findings> nextResult;

  /** Hosts must not be able to predict {@code random}. */
  public LinkDiscovery(
      int localId,
      Supplier<List<Member>> members,
      Scheduler scheduler,
      PeerChannel channel,
      PeerHealth health,
      RandomGenerator random,
      LinkProbes probes,
      Supplier<List<DiscoverySwitch>> writableSwitches) {
    this.localId = localId;
    this.members = members;
    this.scheduler = scheduler;
    this.channel = channel;
    this.health = health;
    this.random = random;
    participant = new DiscoveryParticipant(scheduler, health, probes, writableSwitches);
    channel.setReceiver(this::receiveMessage);
  }

  /** Callable from any thread. The future completes on the switch thread. */
  public CompletableFuture<Findings> discoverLinks() {
    return CompletableFuture.supplyAsync(this::requestRun, scheduler).thenCompose(result -> result);
  }

  private CompletableFuture<Findings> requestRun() {
    CompletableFuture<Findings> result =
        nextResult == null ? new CompletableFuture<>() : nextResult;
    nextResult = result;
    startNextRun();
    return result;
  }

  private void startNextRun() {
    if (currentRun != null || nextResult == null) {
      return;
    }
    Run run = new Run(random.nextLong(), nextResult);
    nextResult = null;
    currentRun = run;
    run.sendDeadlineNanos = scheduler.getNanos() + SEND_TIMEOUT_NANOS;
    run.participantIds.add(localId);
    members.get().stream().map(Member::id).filter(health::isAlive).forEach(run.participantIds::add);
    startStep(run, Step.JOIN);
  }

  private void startStep(Run run, Step step) {
    startStep(run, step, _ -> DiscoveryMessage.newBuilder());
  }

  private void startStep(Run run, Step step, IntFunction<DiscoveryMessage.Builder> requestFactory) {
    run.step = step;
    int stepNumber = ++run.stepCount;
    run.repliesById.clear();
    for (int id : run.participantIds) {
      sendMessage(id, requestFactory.apply(id).setRunId(run.id).setStep(step).build());
    }
    scheduler.schedule(
        STEP_TIMEOUT_NANOS,
        () -> {
          if (run.equals(currentRun) && run.stepCount == stepNumber) {
            run.participantIds.retainAll(run.repliesById.keySet());
            finishStep(run);
          }
        });
  }

  private void onReply(int senderId, DiscoveryMessage reply) {
    Run run = currentRun;
    if (run == null
        || run.id != reply.getRunId()
        || run.step != reply.getStep()
        || !run.participantIds.contains(senderId)) {
      return;
    }
    if (reply.getIsBusy()) {
      startStep(run, Step.CANCEL);
      run.result.completeExceptionally(
          new ApiException(
              Reason.OVERLOADED, "controller " + senderId + " takes part in another discovery"));
      endRun();
      return;
    }
    run.repliesById.put(senderId, reply);
    if (run.repliesById.size() == run.participantIds.size()) {
      finishStep(run);
    }
  }

  private void finishStep(Run run) {
    switch (run.step) {
      case JOIN -> {
        Map<Integer, List<Long>> dpidsById = assignSwitches(run);
        dpidsById.forEach(
            (id, dpids) -> dpids.forEach(dpid -> run.participantIdsByDpid.put(dpid, id)));
        startStep(
            run,
            Step.PREPARE,
            id -> DiscoveryMessage.newBuilder().addAllDpids(dpidsById.getOrDefault(id, List.of())));
      }
      case PREPARE -> startStep(run, Step.SEND);
      case SEND -> finishRound(run);
      default -> {
        run.result.complete(new Findings(run.unknownDpids, listArrivals(run), run.incompleteDpids));
        endRun();
      }
    }
  }

  private void finishRound(Run run) {
    List<SwitchArrivals> newArrivals = listArrivals(run);
    run.idleRoundCount = newArrivals.isEmpty() ? run.idleRoundCount + 1 : 0;
    // Only a second round can show that frames were lost.
    boolean isTimedOut = ++run.roundCount > 1 && scheduler.getNanos() - run.sendDeadlineNanos >= 0;
    if (run.idleRoundCount == MAX_IDLE_ROUND_COUNT || isTimedOut) {
      newArrivals.forEach(arrivals -> run.incompleteDpids.add(arrivals.getDpid()));
      startStep(run, Step.COLLECT);
      return;
    }
    ListMultimap<Integer, SwitchArrivals> sendersById = ArrayListMultimap.create();
    for (SwitchArrivals arrivals : newArrivals) {
      for (int index = 0; index < arrivals.getSenderDpidsCount(); index++) {
        long dpid = arrivals.getSenderDpids(index);
        Integer id = run.participantIdsByDpid.get(dpid);
        if (id != null) {
          sendersById.put(
              id,
              SwitchArrivals.newBuilder()
                  .setDpid(dpid)
                  .addPorts(arrivals.getSenderPorts(index))
                  .build());
        }
      }
    }
    startStep(
        run, Step.SEND, id -> DiscoveryMessage.newBuilder().addAllSwitches(sendersById.get(id)));
  }

  private static List<SwitchArrivals> listArrivals(Run run) {
    return run.repliesById.values().stream()
        .flatMap(reply -> reply.getSwitchesList().stream())
        .toList();
  }

  /**
   * An owner gets its switches. Each unknown switch goes to one of the controllers that it dials.
   */
  private static Map<Integer, List<Long>> assignSwitches(Run run) {
    Map<Integer, List<Long>> dpidsById = new TreeMap<>();
    LongOpenHashSet ownedDpids = new LongOpenHashSet();
    run.repliesById.forEach((id, reply) -> {
      dpidsById.put(id, new ArrayList<>(reply.getDpidsList()));
      ownedDpids.addAll(reply.getDpidsList());
    });
    dpidsById.forEach((id, dpids) -> {
      for (long dpid : Objects.requireNonNull(run.repliesById.get(id)).getUnknownDpidsList()) {
        if (!ownedDpids.contains(dpid) && run.unknownDpids.add(dpid)) {
          dpids.add(dpid);
        }
      }
    });
    return dpidsById;
  }

  private void endRun() {
    currentRun = null;
    startNextRun();
  }

  private void sendMessage(int receiverId, DiscoveryMessage message) {
    if (receiverId == localId) {
      scheduler.execute(() -> dispatchMessage(localId, message));
    } else {
      channel.send(receiverId, message.toByteArray());
    }
  }

  private void receiveMessage(int senderId, byte[] bytes) throws IOException {
    dispatchMessage(senderId, DiscoveryMessage.parseFrom(bytes));
  }

  private void dispatchMessage(int senderId, DiscoveryMessage message) {
    if (message.getIsReply()) {
      onReply(senderId, message);
    } else {
      participant.onRequest(senderId, message, reply -> sendMessage(senderId, reply));
    }
  }
}
