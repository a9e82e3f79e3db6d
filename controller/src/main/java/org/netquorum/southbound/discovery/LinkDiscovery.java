package org.netquorum.southbound.discovery;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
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
import org.netquorum.southbound.probe.LinkProbes;

/**
 * Coordinates the runs that this controller's clients ask for, and serves those of its peers. A
 * step starts when all live controllers have finished the previous one, so every rule is installed
 * before the first frame is sent. It runs on the switch thread.
 */
public final class LinkDiscovery {
  private static final long STEP_TIMEOUT_NANOS = 4 * DiscoveryParticipant.SWITCH_TIMEOUT_NANOS;

  private static final class Run {
    final long id;
    final CompletableFuture<Findings> result;
    final Set<Integer> participantIds = new TreeSet<>();
    final Map<Integer, DiscoveryMessage> repliesById = new TreeMap<>();
    final LongOpenHashSet unknownDpids = new LongOpenHashSet();
    Step step = Step.JOIN;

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
    run.participantIds.add(localId);
    members.get().stream().map(Member::id).filter(health::isAlive).forEach(run.participantIds::add);
    startStep(run, Step.JOIN, Map.of());
  }

  private void startStep(Run run, Step step, Map<Integer, List<Long>> dpidsById) {
    run.step = step;
    run.repliesById.clear();
    for (int id : run.participantIds) {
      sendMessage(
          id,
          DiscoveryMessage.newBuilder()
              .setRunId(run.id)
              .setStep(step)
              .addAllDpids(dpidsById.getOrDefault(id, List.of()))
              .build());
    }
    scheduler.schedule(
        STEP_TIMEOUT_NANOS,
        () -> {
          if (run.equals(currentRun) && run.step == step) {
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
      startStep(run, Step.CANCEL, Map.of());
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
      case JOIN -> startStep(run, Step.PREPARE, assignSwitches(run));
      case PREPARE -> startStep(run, Step.SEND, Map.of());
      case SEND -> startStep(run, Step.COLLECT, Map.of());
      default -> {
        run.result.complete(
            new Findings(
                run.unknownDpids,
                run.repliesById.values().stream()
                    .flatMap(reply -> reply.getSwitchesList().stream())
                    .toList()));
        endRun();
      }
    }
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
