package org.netquorum.reservation.manager;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.netquorum.api.ListDrainsResponse;
import org.netquorum.model.Grant;
import org.netquorum.reservation.PathPlanner;
import org.netquorum.reservation.inventory.DrainProgress;
import org.netquorum.reservation.request.ReservationReader;
import org.netquorum.reservation.state.ReservationStateMachine;
import org.netquorum.runtime.Caller;
import org.netquorum.runtime.FairExecutor;

/** Linearizable reads of the drains. */
public record DrainReader(
    Executor stateThread,
    ReservationReader reader,
    ReservationStateMachine state,
    PathPlanner planner,
    FairExecutor replyPool) {
  /** Callable from any thread. */
  public CompletableFuture<ListDrainsResponse> listDrains(Caller caller, Grant grant) {
    CompletableFuture<DrainProgress> reply = new CompletableFuture<>();
    stateThread.execute(() ->
        reader.readState(caller, _ -> new DrainProgress(state, planner.getSwitchStates()), reply));
    return reply.thenCompose(
        progress -> replyPool.submit(caller, () -> progress.encodeResponse(planner, grant)));
  }
}
