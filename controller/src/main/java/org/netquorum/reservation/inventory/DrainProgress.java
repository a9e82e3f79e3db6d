package org.netquorum.reservation.inventory;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.Drain;
import org.netquorum.api.ListDrainsResponse;
import org.netquorum.inventory.Drains;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.EncodedRecord;
import org.netquorum.model.Grant;
import org.netquorum.model.LinkState;
import org.netquorum.model.PathVersion;
import org.netquorum.model.ReservationIndex;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.SwitchStateTable;
import org.netquorum.reservation.PathPlanner;
import org.netquorum.reservation.state.LinkBookings;
import org.netquorum.reservation.state.ReservationStateMachine;

/** The reservations that each drain still holds, as of one state. */
public final class DrainProgress {
  /** The records of all drains together that one reply decodes, names and searches for. */
  private static final int MAX_SAMPLE_COUNT = 1000;

  private record Remainder(Drains.Element element, int count, List<ReservationRecord> sample) {}

  private final LinkBookings bookings;
  private final Inventory inventory;
  private final Drains drains;
  private final SwitchStateTable switchStates;
  private final List<Remainder> remainders = new ArrayList<>();

  /** Null until a drain needs {@link #findUnlistedSlots}. */
  private @Nullable BitSet unlistedSlots;

  /** State thread. */
  public DrainProgress(ReservationStateMachine state, SwitchStateTable switchStates) {
    this.switchStates = switchStates;
    bookings = state.getBookings();
    inventory = bookings.getInventory();
    drains = inventory.getDrains();
    List<Drains.Element> elements = drains.getElements();
    for (Drains.Element element : elements) {
      int[] slots = listSlots(state, element);
      int sampleCount = Math.min(slots.length, Math.ceilDiv(MAX_SAMPLE_COUNT, elements.size()));
      List<ReservationRecord> sample = new ArrayList<>();
      for (long index = 0; index < sampleCount; index++) {
        int slot = slots[(int) (index * slots.length / sampleCount)];
        sample.add(Objects.requireNonNull(state.getRecord(slot)));
      }
      remainders.add(new Remainder(element, slots.length, sample));
    }
  }

  private int[] listSlots(ReservationStateMachine state, Drains.Element element) {
    ReservationIndex index = state.getIndex();
    BitSet slots = new BitSet();
    boolean mayCarryLostPaths = false;
    // A removed link carries its paths until their sources have confirmed the change.
    for (int link : inventory.getAllOutgoingLinks(element.switchIndex())) {
      if (element.port() == Drains.WHOLE_SWITCH
          || element.port() == inventory.getSourcePort(link)) {
        index.forEachOnLink(link, slots::set);
        index.forEachOnLink(link ^ 1, slots::set);
        mayCarryLostPaths |= mayCarryLostPaths(state, link) || mayCarryLostPaths(state, link ^ 1);
      }
    }
    if (mayCarryLostPaths) {
      if (unlistedSlots == null) {
        unlistedSlots = findUnlistedSlots(state);
      }
      slots.or(unlistedSlots);
    }
    if (element.port() == Drains.WHOLE_SWITCH) {
      index.forEachFromSwitch(
          element.switchIndex(),
          slot -> {
            // A service between two ports of the switch has no link.
            if (index.hasState(slot, null)) {
              slots.set(slot);
            }
          });
    }
    return slots.stream().toArray();
  }

  private boolean mayCarryLostPaths(ReservationStateMachine state, int link) {
    int source = inventory.getSource(link);
    return source < state.getState().getRecoverySwitchCount()
        && state.awaitsLostLabels(source)
        && !inventory.isLinkRemoved(link)
        && !switchStates.hasLostCarrier(inventory, link);
  }

  /** Returns the reservations whose ingress may still use a path of a lost history. */
  private BitSet findUnlistedSlots(ReservationStateMachine state) {
    BitSet slots = new BitSet();
    IntConsumer addIfUnlisted =
        slot -> {
          EncodedRecord record = Objects.requireNonNull(state.viewRecord(slot));
          if (state.awaitsLostLabels(record.getSource())
              || (record.isBidirectional() && state.awaitsLostLabels(record.getDestination()))) {
            slots.set(slot);
          }
        };
    for (int source = 0; source < state.getState().getRecoverySwitchCount(); source++) {
      if (state.awaitsLostLabels(source)) {
        state.getIndex().forEachFromSwitch(source, addIfUnlisted);
        for (int link : inventory.getOutgoingLinks(source)) {
          state.getIndex().forEachOnLink(link, addIfUnlisted);
        }
      }
    }
    return slots;
  }

  /**
   * Names only reservations within {@code grant}. Its path searches must not run on the state
   * thread.
   */
  public ListDrainsResponse encodeResponse(PathPlanner planner, Grant grant) {
    ListDrainsResponse.Builder response = ListDrainsResponse.newBuilder();
    for (Remainder remainder : remainders) {
      Drains.Element element = remainder.element();
      Drain.Builder drain =
          response
              .addDrainsBuilder()
              .setSwitch(inventory.getSwitch(element.switchIndex()).id())
              .setPort(element.port())
              .setRemainingCount(remainder.count())
              .setBlocked(
                  remainder.count() > 0
                      && remainder.sample().stream()
                          .noneMatch(record -> canLeave(planner, record, element)));
      remainder.sample().stream()
          .filter(record -> grant.includesTenant(record.demand().options().tenant()))
          .forEach(record -> drain.addRemainingIds(record.id()));
      if (element.port() != Drains.WHOLE_SWITCH) {
        for (int link : drains.listOutgoingLinks(element)) {
          drain
              .setTarget(inventory.getSwitch(inventory.getTarget(link)).id())
              .setTargetPort(inventory.getTargetPort(link));
        }
      }
    }
    return response.build();
  }

  private boolean canLeave(PathPlanner planner, ReservationRecord record, Drains.Element element) {
    PathVersion path = record.getCurrentPath();
    if (element.port() == Drains.WHOLE_SWITCH
        && record.phase() != ReservationRecord.Phase.RELEASED
        && (record.demand().source() == element.switchIndex()
            || record.demand().destination() == element.switchIndex())) {
      return false;
    }
    if (path == null || !crossesElement(path.links(), element)) {
      // Only an earlier or standby path remains, until the switches confirm the change.
      return record.listHeldPaths().stream()
          .flatMapToInt(earlier -> Arrays.stream(earlier.links()).limit(1))
          .noneMatch(link -> planner.getLinkState(link) == LinkState.UNREACHABLE);
    }
    return planner.planRestoration(bookings, record, _ -> 0).candidates().stream()
        .map(route -> route.getLinksList().stream().mapToInt(Integer::intValue).toArray())
        .anyMatch(links ->
            drains.crossesFurtherDrain(path.links(), links)
                && !drains.crossesFurtherDrain(links, path.links()));
  }

  private boolean crossesElement(int[] path, Drains.Element element) {
    return Arrays.stream(drains.listOutgoingLinks(element))
        .anyMatch(drained -> Arrays.stream(path).anyMatch(link -> link / 2 == drained / 2));
  }
}
