package org.netquorum.reservation.installation;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.EncodedRecord;
import org.netquorum.model.Gate;
import org.netquorum.model.LinkState;
import org.netquorum.model.LinkStateTable;
import org.netquorum.model.PortGates;
import org.netquorum.model.RecordChange;
import org.netquorum.model.ReservationTable;
import org.netquorum.model.SwitchCondition;
import org.netquorum.model.SwitchState;
import org.netquorum.model.SwitchStateTable;
import org.netquorum.reservation.state.ReservationStateMachine;
import org.netquorum.runtime.Scheduler;

/**
 * Asks, on the leader, for the changes of gates that no switch reports. A gate closes where a
 * retired path starts on a down or removed link, and its ingress does not answer. A flapping link
 * between working switches therefore causes no decision.
 */
public final class GateMonitor implements ReservationTable.Listener {
  private static final long POLL_PERIOD_NANOS = 100_000_000L;

  /** Lets a reconnection or a change of owner end first. It affects only progress. */
  private static final long INGRESS_TIMEOUT_NANOS = 1_000_000_000L;

  private final ReservationStateMachine state;
  private final Scheduler scheduler;
  private final LinkStateTable linkStates;
  private final SwitchStateTable switchStates;
  private final GateProposer proposer;
  private final BooleanSupplier isLeader;

  /** By directed link: the number of retired paths that start on it, unless that is 0. */
  private final Int2IntOpenHashMap retiredPathCounts = new Int2IntOpenHashMap();

  /** By directed link: the first of the consecutive polls in which it needed a gate. */
  private Int2LongOpenHashMap startNanosByLink = new Int2LongOpenHashMap();

  /** {@code linkStates} must not reflect the gates. */
  public GateMonitor(
      ReservationStateMachine state,
      Scheduler scheduler,
      LinkStateTable linkStates,
      SwitchStateTable switchStates,
      GateProposer proposer,
      BooleanSupplier isLeader) {
    this.state = state;
    this.scheduler = scheduler;
    this.linkStates = linkStates;
    this.switchStates = switchStates;
    this.proposer = proposer;
    this.isLeader = isLeader;
    onSnapshotLoaded();
    scheduler.repeat(POLL_PERIOD_NANOS, this::poll);
  }

  @Override
  public void onRecordChanged(RecordChange change) {
    countRetiredPaths(change.getAfter(), 1);
    countRetiredPaths(change.getBefore(), -1);
  }

  @Override
  public void onSnapshotLoaded() {
    retiredPathCounts.clear();
    for (int slot = 0; slot < state.getSlotLimit(); slot++) {
      countRetiredPaths(state.getState().viewRecord(slot), 1);
    }
  }

  private void countRetiredPaths(@Nullable EncodedRecord record, int sign) {
    if (record == null) {
      return;
    }
    for (int path = record.getFirstPath();
        path < record.getLength();
        path = record.getNextPath(path)) {
      int link = record.getRetiredFirstLink(path);
      if (link >= 0 && retiredPathCounts.addTo(link, sign) + sign == 0) {
        retiredPathCounts.remove(link);
      }
    }
  }

  /**
   * Returns whether a retired path starts on {@code directedLink} at a switch that is removed or
   * does not answer.
   */
  public boolean hasAbandonedPath(int directedLink) {
    int source = state.getInventory().getSource(directedLink);
    return retiredPathCounts.containsKey(directedLink)
        && (state.getInventory().isSwitchRemoved(source) || !isResponsive(source));
  }

  private boolean isResponsive(int switchIndex) {
    return switchStates.getSwitchState(switchIndex) == SwitchState.REACHABLE
        && !switchStates.hasCondition(switchIndex, SwitchCondition.UNANSWERED_BARRIER);
  }

  /** The packets of a miscabled link would miss its gate. */
  private boolean isDown(int link) {
    return linkStates.getState(link) == LinkState.DOWN && !linkStates.isMiscabled(link);
  }

  private void poll() {
    if (!isLeader.getAsBoolean()) {
      startNanosByLink.clear();
      return;
    }
    List<Gate> changes = new ArrayList<>();
    addClosings(changes);
    addReplacedGates(changes);
    proposer.proposeOnce(changes);
  }

  private void addClosings(List<Gate> changes) {
    Inventory inventory = state.getInventory();
    long nowNanos = scheduler.getNanos();
    Int2LongOpenHashMap previous = startNanosByLink;
    startNanosByLink = new Int2LongOpenHashMap();
    for (int link : retiredPathCounts.keySet().toIntArray()) {
      if ((inventory.isLinkRemoved(link) || isDown(link))
          && !isResponsive(inventory.getSource(link))) {
        long startNanos = previous.getOrDefault(link, nowNanos);
        startNanosByLink.put(link, startNanos);
        // Behind a removed target, the paths may need further gates.
        if (nowNanos - startNanos >= INGRESS_TIMEOUT_NANOS
            && (!state.getGates().getGate(link).needsRule()
                || inventory.isSwitchRemoved(inventory.getTarget(link)))) {
          changes.add(new Gate(link, Gate.State.CLOSING, 0));
        }
      }
    }
  }

  /** A probe of the port's next link shows that the source of a removed link is unplugged. */
  private void addReplacedGates(List<Gate> changes) {
    Inventory inventory = state.getInventory();
    for (Gate gate : state.getGates().listGates()) {
      int successor =
          gate.needsRule() && inventory.isLinkRemoved(gate.link())
              ? PortGates.findSuccessor(inventory, gate.link())
              : -1;
      LinkState linkState = successor < 0 ? LinkState.DOWN : linkStates.getState(successor);
      if (linkState == LinkState.UP || linkState == LinkState.DAMPED) {
        changes.add(new Gate(gate.link(), Gate.State.OPENING, gate.number()));
      }
    }
  }
}
