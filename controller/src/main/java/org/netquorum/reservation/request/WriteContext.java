package org.netquorum.reservation.request;

import java.util.function.Supplier;
import org.netquorum.model.FlowCacheLag;
import org.netquorum.model.SwitchState;
import org.netquorum.reservation.PathPlanner;
import org.netquorum.reservation.ReservationCounters;
import org.netquorum.reservation.ReservationLog;
import org.netquorum.reservation.StateLimit;
import org.netquorum.reservation.installation.InstallTracker;
import org.netquorum.reservation.state.ReservationStateMachine;
import org.netquorum.runtime.Job;
import org.netquorum.runtime.Scheduler;
import org.netquorum.runtime.WorkScheduler;

/**
 * The parts of a controller that its writes use.
 *
 * @param searches runs the first step of each write, and every search within a small budget
 * @param longSearches repeats a search that exceeds that budget on other threads, so that it delays
 *     no short one (journal/client-limits.md)
 */
public record WriteContext(
    ReservationLog log,
    ReservationStateMachine state,
    Scheduler stateThread,
    WorkScheduler<Job> searches,
    WorkScheduler<Job> longSearches,
    PathPlanner planner,
    StateLimit stateLimit,
    InstallTracker installs,
    Supplier<FlowCacheLag> flowCacheLagSupplier,
    ReservationCounters counters) {
  FlowCacheLag getFlowCacheLag(int switchIndex) {
    return flowCacheLagSupplier.get().forSwitch(state.getInventory(), switchIndex);
  }

  boolean isUnreachable(int switchIndex) {
    return planner.getSwitchStates().getSwitchState(switchIndex) == SwitchState.UNREACHABLE;
  }
}
