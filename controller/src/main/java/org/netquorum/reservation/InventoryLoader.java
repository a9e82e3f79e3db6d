package org.netquorum.reservation;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.Reason;
import org.netquorum.api.Topology;
import org.netquorum.client.NetquorumException;
import org.netquorum.consensus.ReplicatedLog;
import org.netquorum.model.Inventory;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.Scheduler;
import org.netquorum.reservation.state.CommandListener;
import org.netquorum.reservation.state.Outcome;
import org.netquorum.reservation.state.ReservationStateMachine;
import org.netquorum.reservation.wire.Command;
import org.netquorum.reservation.wire.InventoryChunk;

/**
 * Applies one topology at a time to the inventory. The change is computed off the log thread and
 * proposed in chunks, so that a large topology delays neither heartbeats nor other writes.
 */
public final class InventoryLoader implements CommandListener {
  private static final int CHUNK_BYTES = 256 << 10;
  private static final int MAX_NAMED_RESERVATIONS = 20;
  private static final int MAX_ATTEMPTS = 4;
  private static final long CHUNK_TIMEOUT_NANOS = 4_000_000_000L;

  private static final class Load {
    final Topology topology;
    final CompletableFuture<Inventory> reply;
    ByteString data = ByteString.EMPTY;
    @Nullable InventoryChunk awaitedChunk;
    int attemptCount;

    /** Last chunks that the log accepted and the state machine has not applied. */
    int unresolvedCount;

    Load(Topology topology, CompletableFuture<Inventory> reply) {
      this.topology = topology;
      this.reply = reply;
    }

    void fail(Throwable error) {
      reply.completeExceptionally(
          unresolvedCount == 0
              ? error
              : new NetquorumException(
                  Reason.OUTCOME_UNKNOWN,
                  "the topology may have been applied; repeat the request ("
                      + error.getMessage()
                      + ")"));
    }
  }

  private final ReservationLog log;
  private final ReservationStateMachine state;
  private final Scheduler scheduler;
  private final Executor backgroundPool;
  private final RandomGenerator random;
  private @Nullable Load current;

  InventoryLoader(
      ReservationLog log,
      ReservationStateMachine state,
      Scheduler scheduler,
      Executor backgroundPool,
      RandomGenerator random) {
    this.log = log;
    this.state = state;
    this.scheduler = scheduler;
    this.backgroundPool = backgroundPool;
    this.random = random;
  }

  public void loadTopology(Topology topology, CompletableFuture<Inventory> reply) {
    if (current != null && !current.reply.isDone()) {
      reply.completeExceptionally(
          new NetquorumException(
              Reason.OVERLOADED, "this controller is loading another topology; retry later"));
      return;
    }
    Load load = new Load(topology, reply);
    current = load;
    reply.whenCompleteAsync((_, _) -> current = load.equals(current) ? null : current, scheduler);
    startAttempt(load);
  }

  private void startAttempt(Load load) {
    load.awaitedChunk = null;
    if (++load.attemptCount > MAX_ATTEMPTS) {
      load.fail(
          log.isReady()
              ? new NetquorumException(
                  Reason.OVERLOADED,
                  "the inventory change did not apply in "
                      + MAX_ATTEMPTS
                      + " attempts; retry later")
              : ReservationLog.createNoQuorumError());
      return;
    }
    CompletableFuture<Inventory> base = new CompletableFuture<>();
    log.read(ReplicatedLog.ALL_KEYS, base, () -> base.complete(state.getInventory()));
    base.thenApplyAsync(
            inventory -> TopologyMerger.computeChange(inventory, load.topology), backgroundPool)
        .whenCompleteAsync(
            (change, failure) -> {
              if (failure != null) {
                load.fail(Objects.requireNonNullElse(failure.getCause(), failure));
              } else if (change.getSwitchIndexesCount() + change.getLinkIndexesCount() == 0) {
                complete(load);
              } else {
                load.data = change.toByteString();
                proposeChunk(load, random.nextLong(), 0);
              }
            },
            scheduler);
  }

  private void proposeChunk(Load load, long uploadId, int sequence) {
    int end = Math.min(load.data.size(), (sequence + 1) * CHUNK_BYTES);
    InventoryChunk chunk =
        InventoryChunk.newBuilder()
            .setUploadId(uploadId)
            .setSequence(sequence)
            .setLast(end == load.data.size())
            .setData(load.data.substring(sequence * CHUNK_BYTES, end))
            .build();
    load.awaitedChunk = chunk;
    // A change of delay alters the replies for all reservations on the link.
    long[] keys = chunk.getLast() ? new long[] {ReplicatedLog.ALL_KEYS} : new long[0];
    if (log.propose(keys, Command.newBuilder().setInventoryChunk(chunk))
            == ReplicatedLog.Admission.ACCEPTED
        && chunk.getLast()) {
      load.unresolvedCount++;
    }
    scheduler.schedule(
        CHUNK_TIMEOUT_NANOS,
        () -> {
          if (chunk.equals(load.awaitedChunk) && !load.reply.isDone()) {
            startAttempt(load);
          }
        });
  }

  @Override
  public void onChunkApplied(long index, InventoryChunk chunk, Outcome outcome, int causeIndex) {
    Load load = current;
    if (load == null || !chunk.equals(load.awaitedChunk)) {
      return;
    }
    load.awaitedChunk = null;
    load.unresolvedCount -= chunk.getLast() ? 1 : 0;
    if (outcome == Outcome.NO_CAPACITY || outcome == Outcome.MATCH_IN_USE) {
      NetquorumException refusal =
          outcome == Outcome.NO_CAPACITY
              ? createOverbookingError(causeIndex)
              : createEgressPortError(causeIndex);
      log.runWhenVisible(index, () -> load.fail(refusal));
    } else if (outcome != Outcome.APPLIED) {
      scheduler.execute(() -> startAttempt(load));
    } else if (chunk.getLast()) {
      complete(load);
    } else {
      scheduler.execute(() -> proposeChunk(load, chunk.getUploadId(), chunk.getSequence() + 1));
    }
  }

  private void complete(Load load) {
    Inventory inventory = state.getInventory();
    log.runWhenVisible(inventory.getRevision(), () -> load.reply.complete(inventory));
  }

  private NetquorumException createEgressPortError(int slot) {
    ReservationRecord record = Objects.requireNonNull(state.getRecord(slot));
    return new NetquorumException(
        Reason.INVALID_ARGUMENT,
        "a new link uses port %s of switch \"%s\", the match.egress_port of reservation \"%s\""
            .formatted(
                Integer.toUnsignedString(
                    Objects.requireNonNull(record.demand().match()).egressPort()),
                state.getInventory().getSwitch(record.demand().destination()).id(),
                record.id()));
  }

  private NetquorumException createOverbookingError(int link) {
    List<String> ids =
        state.findRecords(_ -> false, other -> other == link).stream()
            .map(record -> "\"" + record.id() + "\"")
            .toList();
    String named = ids.stream().limit(MAX_NAMED_RESERVATIONS).collect(Collectors.joining(", "));
    String others =
        ids.size() > MAX_NAMED_RESERVATIONS
            ? " and " + (ids.size() - MAX_NAMED_RESERVATIONS) + " more"
            : "";
    return new NetquorumException(
        Reason.NO_CAPACITY,
        "capacity_mbps of the link "
            + TopologyMerger.describeLink(state.getInventory(), link)
            + " is less than the "
            + state.getBookings().getBookedMbps(link)
            + " Mbit/s booked by the reservations "
            + named
            + others);
  }
}
