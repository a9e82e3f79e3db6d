package org.netquorum.reservation.admission;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.DecisionCause;
import org.netquorum.model.EncodedRecord;
import org.netquorum.model.Gate;
import org.netquorum.model.PortGates;
import org.netquorum.model.ReservationRecord.Phase;
import org.netquorum.model.SwitchStateTable;
import org.netquorum.reservation.state.GateCodec;
import org.netquorum.reservation.state.ReplicaState;
import org.netquorum.reservation.wire.StoredGates;

/** Turns the requests and reports of gates in one proposal into at most one decision. */
final class GateDecider {
  private final DecisionLog log;
  private final ReplicaState state;
  private final PathSearch pathSearch;
  private final SwitchStateTable switchStates;

  GateDecider(DecisionLog log, PathSearch pathSearch, SwitchStateTable switchStates) {
    this.switchStates = switchStates;
    this.log = log;
    this.pathSearch = pathSearch;
    state = log.getState();
  }

  void decideGates(PendingProposal pending, StoredGates proposed) {
    if (!GateCodec.isValid(proposed, state.getInventory().getDirectedLinkCount())) {
      return;
    }
    Map<Integer, Gate.State> statesByLink = new TreeMap<>();
    for (Gate report : GateCodec.decodeGates(proposed)) {
      if (report.state() == Gate.State.CLOSING) {
        addClosings(report.link(), statesByLink);
      } else if (state
          .getGates()
          .getGate(report.link())
          .awaitsReport(report.number(), report.state())) {
        statesByLink.put(report.link(), report.state());
      }
    }
    if (statesByLink.isEmpty()) {
      return;
    }
    long sequence = log.getWriter().getSequence();
    List<Gate> gates =
        statesByLink.entrySet().stream()
            .map(entry ->
                new Gate(
                    entry.getKey(),
                    entry.getValue(),
                    entry.getValue() == Gate.State.CLOSED
                        ? state.getGates().getGate(entry.getKey()).number()
                        : sequence))
            .toList();
    log.getWriter().addSetGates(GateCodec.encodeGates(gates));
    log.endDecision(
        statesByLink.containsValue(Gate.State.CLOSING)
            ? DecisionCause.LINK_DOWN
            : DecisionCause.SWITCH_REPORT,
        pending);
  }

  /** Closes only what a retired path that starts on {@code firstLink} needs. */
  private void addClosings(int firstLink, Map<Integer, Gate.State> statesByLink) {
    Inventory inventory = state.getInventory();
    if (!inventory.isLinkRemoved(firstLink) && pathSearch.areLinksUp(new int[] {firstLink})) {
      return;
    }
    PortGates gates = state.getGates();
    Set<Integer> unclosedLinks = new TreeSet<>();
    state
        .getIndex()
        .forEachStartingOnLink(
            firstLink,
            inventory.getSource(firstLink),
            slot -> {
              EncodedRecord record = Objects.requireNonNull(state.viewRecord(slot));
              for (int path = record.getFirstPath();
                  path < record.getLength();
                  path = record.getNextPath(path)) {
                if (record.getRetiredFirstLink(path) == firstLink) {
                  int link = gates.findUnclosedLink(inventory, record, path);
                  if (link >= 0) {
                    unclosedLinks.add(link);
                  }
                }
              }
            });
    unclosedLinks.removeIf(this::mayCarryActiveReservation);
    unclosedLinks.forEach(link -> statesByLink.put(link, Gate.State.CLOSING));
  }

  /** A gate stops all paths of its link, and a removed link forwards until it is unplugged. */
  private boolean mayCarryActiveReservation(int link) {
    Inventory inventory = state.getInventory();
    if (!inventory.isLinkRemoved(link) || switchStates.hasLostCarrier(inventory, link)) {
      return false;
    }
    IntList slots = new IntArrayList();
    state.getIndex().forEachOnLink(link, slots::add);
    return slots
        .intStream()
        .anyMatch(
            slot -> Objects.requireNonNull(state.viewRecord(slot)).getPhase() == Phase.ACTIVE);
  }
}
