package org.netquorum.reservation.manager;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.netquorum.api.ApiException;
import org.netquorum.api.FailureImpact;
import org.netquorum.api.FailureScenario;
import org.netquorum.api.Reason;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.Grant;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.ReservationRecord.Phase;
import org.netquorum.reservation.Arguments;
import org.netquorum.reservation.PathPlanner;
import org.netquorum.reservation.StateLimit;
import org.netquorum.reservation.admission.RestorationSimulator;
import org.netquorum.reservation.request.ReservationReader;
import org.netquorum.reservation.restoration.SimulatedBackgroundSearch;
import org.netquorum.reservation.state.MemoryBudget;
import org.netquorum.reservation.state.ReplicaState;
import org.netquorum.runtime.Caller;

/**
 * Tells what a failure would do to the reservations. The state thread only copies the state; one
 * simulation at a time then runs in the background pool.
 */
public final class FailureSimulations {
  private record Start(ReplicaState copy, MemoryBudget budget) {}

  private final Executor stateThread;
  private final ReservationReader reader;
  private final StateLimit stateLimit;
  private final PathPlanner planner;
  private final Executor backgroundPool;
  private final AtomicBoolean isRunning = new AtomicBoolean();

  FailureSimulations(
      Executor stateThread,
      ReservationReader reader,
      StateLimit stateLimit,
      PathPlanner planner,
      Executor backgroundPool) {
    this.stateThread = stateThread;
    this.reader = reader;
    this.stateLimit = stateLimit;
    this.planner = planner;
    this.backgroundPool = backgroundPool;
  }

  /** The result covers the reservations within {@code grant}. Callable from any thread. */
  public CompletableFuture<FailureImpact> simulateFailure(
      Caller caller, FailureScenario scenario, Grant grant, BooleanSupplier isCancelled) {
    if (scenario.getSwitch().isEmpty() == scenario.getRiskGroup().isEmpty()
        || (scenario.getPort() != 0 && scenario.getSwitch().isEmpty())) {
      throw Arguments.createError("set either switch, with an optional port, or risk_group");
    }
    if (!isRunning.compareAndSet(false, true)) {
      throw new ApiException(
          Reason.OVERLOADED, "this controller is running another simulation; retry later");
    }
    CompletableFuture<Start> start = new CompletableFuture<>();
    stateThread.execute(() ->
        reader.readState(caller, state -> new Start(state.copy(), stateLimit.getBudget()), start));
    return start
        .thenApplyAsync(
            copied -> runSimulation(copied, scenario, grant, isCancelled), backgroundPool)
        .whenComplete((_, _) -> isRunning.set(false));
  }

  private FailureImpact runSimulation(
      Start start, FailureScenario scenario, Grant grant, BooleanSupplier isCancelled) {
    ReplicaState state = start.copy();
    BitSet failedLinks = new BitSet();
    findFailedLinks(state.getInventory(), scenario)
        .forEach(link -> failedLinks.set(link & ~1, (link | 1) + 1));
    PathPlanner failed = planner.assumeFailure(failedLinks::get).withCutCache();
    BitSet slots =
        SimulatedBackgroundSearch.createSimulator(failed, state, start.budget(), isCancelled)
            .simulateFailure(failedLinks);
    int failedSwitch =
        scenario.getPort() == 0 ? state.getInventory().findSwitch(scenario.getSwitch()) : -1;
    if (failedSwitch >= 0) {
      // A service between two of its ports crosses no link.
      state
          .getIndex()
          .forEachFromSwitch(
              failedSwitch,
              slot -> {
                if (Objects.requireNonNull(state.viewRecord(slot)).getPhase() == Phase.ACTIVE) {
                  slots.set(slot);
                }
              });
    }
    FailureImpact.Builder impact = FailureImpact.newBuilder();
    for (int slot = slots.nextSetBit(0); slot >= 0; slot = slots.nextSetBit(slot + 1)) {
      ReservationRecord record = Objects.requireNonNull(state.getRecord(slot));
      if (!grant.includesTenant(record.demand().options().tenant())) {
        continue;
      }
      if (record.phase() == Phase.ACTIVE && record.demand().source() != failedSwitch) {
        impact.setMovedCount(impact.getMovedCount() + 1);
        if (impact.getMovedIdsCount() < RestorationSimulator.MAX_LISTED_COUNT) {
          impact.addMovedIds(record.id());
        }
        continue;
      }
      impact.setDownCount(impact.getDownCount() + 1);
      if (impact.getDownIdsCount() < RestorationSimulator.MAX_LISTED_COUNT) {
        impact.addDownIds(record.id());
      }
      if (record.phase() == Phase.DOWN
          && failed.mayHavePath(
              state.getBookings(),
              record,
              failed.planRestoration(state.getBookings(), record, _ -> 0))) {
        impact.setUncertainCount(impact.getUncertainCount() + 1);
      }
    }
    return impact.build();
  }

  /** Returns at least one direction of each link. Throws {@code NOT_FOUND} for an unknown name. */
  private static IntStream findFailedLinks(Inventory inventory, FailureScenario scenario) {
    String riskGroup = scenario.getRiskGroup();
    if (riskGroup.isEmpty()) {
      String switchId = Arguments.checkName("switch", scenario.getSwitch());
      return scenario.getPort() == 0
          ? Arrays.stream(inventory.getOutgoingLinks(Arguments.resolveSwitch(inventory, switchId)))
          : IntStream.of(Arguments.resolveLink(inventory, switchId, scenario.getPort()));
    }
    if (!inventory.hasRiskGroup(Arguments.checkName("risk_group", riskGroup))) {
      throw new ApiException(Reason.NOT_FOUND, "no link has risk_group \"" + riskGroup + "\"");
    }
    return IntStream.range(0, inventory.getDirectedLinkCount())
        .filter(link -> inventory.getLinkAttributes(link).riskGroups().contains(riskGroup));
  }
}
