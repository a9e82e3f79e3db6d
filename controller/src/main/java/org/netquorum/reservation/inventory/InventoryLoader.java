package org.netquorum.reservation.inventory;

import com.google.common.hash.Hashing;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.RemoveLinkRequest;
import org.netquorum.api.RemoveSwitchRequest;
import org.netquorum.api.Topology;
import org.netquorum.reservation.Arguments;
import org.netquorum.reservation.PathPlanner;
import org.netquorum.reservation.ReservationLog;
import org.netquorum.reservation.StateLimit;
import org.netquorum.reservation.state.DecisionListener;
import org.netquorum.reservation.state.InventoryFences;
import org.netquorum.reservation.state.InventoryRefusal;
import org.netquorum.reservation.state.ReservationKeys;
import org.netquorum.reservation.state.ReservationStateMachine;
import org.netquorum.reservation.wire.InventoryChange;
import org.netquorum.reservation.wire.InventoryChunk;
import org.netquorum.reservation.wire.StoredTenant;
import org.netquorum.runtime.Scheduler;
import org.netquorum.runtime.WriteFence;

/** Translates the API's writes to the inventory into loads, which one runner applies in turn. */
public final class InventoryLoader implements DecisionListener {
  private final ReservationLog log;
  private final ReservationStateMachine state;

  private final InventoryLoadRunner runner;

  /** {@code hasAbandonedPath} selects the directed links whose paths a removal waits for. */
  public InventoryLoader(
      ReservationLog log,
      ReservationStateMachine state,
      StateLimit stateLimit,
      PathPlanner planner,
      IntPredicate hasAbandonedPath,
      Scheduler scheduler,
      Executor backgroundPool,
      RandomGenerator random) {
    this.log = log;
    this.state = state;

    runner =
        new InventoryLoadRunner(
            log, state, stateLimit, planner, hasAbandonedPath, scheduler, backgroundPool, random);
  }

  public void loadTopology(
      Topology topology, WriteFence fence, CompletableFuture<InventoryUpdate> reply) {
    List<String> memberRegions = log.getMemberRegions();
    InventoryLoad load =
        new InventoryLoad(
            fence,
            () -> Hashing.murmur3_128().hashBytes(topology.toByteArray()).asLong(),
            _ -> WrittenElements.collectTopology(topology),
            base ->
                DrainCarryover.adjustChange(
                    base, TopologyMerger.computeChange(base, topology, memberRegions)),
            reply);
    runner.startLoad(load, topology.getDryRun(), topology.getForce());
  }

  public void removeLink(
      RemoveLinkRequest request, WriteFence fence, CompletableFuture<InventoryUpdate> reply) {
    String switchId = request.getSwitch();
    int port = request.getPort();
    runner.startLoad(
        new InventoryLoad(
            fence,
            () -> InventoryFences.computeKey(switchId, port),
            base -> WrittenElements.collectRemoval(base, switchId, port),
            base ->
                InventoryChange.newBuilder()
                    .setBaseRevision(base.getRevision())
                    .addRemovedLinks(Arguments.resolveLink(base, switchId, port) / 2)
                    .build(),
            reply),
        request.getDryRun(),
        request.getForce());
  }

  /** Removes the switch and its links. */
  public void removeSwitch(
      RemoveSwitchRequest request, WriteFence fence, CompletableFuture<InventoryUpdate> reply) {
    String id = request.getId();
    runner.startLoad(
        new InventoryLoad(
            fence,
            () -> InventoryFences.computeKey(id, 0),
            base -> WrittenElements.collectRemoval(base, id, 0),
            base -> {
              int switchIndex = Arguments.resolveSwitch(base, id);
              InventoryChange.Builder change =
                  InventoryChange.newBuilder()
                      .setBaseRevision(base.getRevision())
                      .addRemovedSwitches(switchIndex)
                      .setAwaitsGates(true)
                      .setReleasesReservations(request.getReleaseReservations());
              Arrays.stream(base.getOutgoingLinks(switchIndex))
                  .forEach(link -> change.addRemovedLinks(link / 2));
              return change.build();
            },
            reply),
        request.getDryRun(),
        request.getForce());
  }

  public void setDrained(
      String switchId,
      int port,
      boolean isDrained,
      WriteFence fence,
      CompletableFuture<InventoryUpdate> reply) {
    DrainChanges drain = new DrainChanges(switchId, port, isDrained);
    long requestKey =
        ReservationKeys.hashValues(InventoryFences.computeKey(switchId, port), isDrained ? 1 : 0);
    runner.startLoad(
        new InventoryLoad(fence, () -> requestKey, drain::collectKeys, drain::computeChange, reply),
        /* isDryRun= */ false,
        /* isForced= */ false);
  }

  public void putTenant(
      StoredTenant tenant, WriteFence fence, CompletableFuture<InventoryUpdate> reply) {
    runner.startLoad(
        new InventoryLoad(
            fence,
            () -> Hashing.murmur3_128().hashBytes(tenant.toByteArray()).asLong(),
            _ -> LongList.of(TenantChanges.computeKey(tenant.getName())),
            base -> TenantChanges.computeReplacement(base, state.getState().getTenants(), tenant),
            reply),
        /* isDryRun= */ false,
        /* isForced= */ false);
  }

  public void removeTenant(
      String name, WriteFence fence, CompletableFuture<InventoryUpdate> reply) {
    long key = TenantChanges.computeKey(name);
    runner.startLoad(
        new InventoryLoad(
            fence,
            () -> key,
            _ -> LongList.of(key),
            base -> TenantChanges.computeRemoval(base, state.getState().getTenants(), name),
            reply),
        /* isDryRun= */ false,
        /* isForced= */ false);
  }

  @Override
  public void onChunkDecided(InventoryChunk chunk, @Nullable InventoryRefusal refusal) {
    runner.onChunkDecided(chunk, refusal);
  }
}
