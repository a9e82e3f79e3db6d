package org.netquorum.operations;

import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.netquorum.operations.Polling.waitUntil;

import com.google.common.collect.Maps;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.netquorum.api.LinkStatus;
import org.netquorum.api.OwnerEvents;
import org.netquorum.api.Reservation;
import org.netquorum.api.ReservationEvents;
import org.netquorum.api.SwitchOwner;
import org.netquorum.api.TopologyView;
import org.netquorum.api.ViewRequest;
import org.netquorum.client.NetquorumClient;
import org.netquorum.client.Watch;

/** The state that an application derives from the three watches, starting at one controller. */
final class WatchReplica implements AutoCloseable {
  final Map<String, Reservation> reservations = new ConcurrentHashMap<>();
  final Map<String, SwitchOwner> owners = new ConcurrentHashMap<>();

  /** By the ids of the two switches, in alphabetical order. */
  final Map<String, LinkStatus.State> links = new ConcurrentHashMap<>();

  private final List<Watch> watches;
  private long reservationIndex;
  private long ownerIndex;

  WatchReplica(NetquorumClient client) {
    watches =
        List.of(
            client.watchReservations(0, this::applyReservations),
            client.watchOwners(0, this::applyOwners),
            client.watchTopology(ViewRequest.getDefaultInstance(), this::applyTopology));
  }

  /** Waits until the reservations and owners equal linearizable reads through {@code reader}. */
  void waitUntilEqual(NetquorumClient reader) throws Exception {
    waitUntil(
        () -> {
          watches.forEach(watch -> watch.getTermination().getNow(null));
          return List.of(
              clearFaults(reservations).equals(clearFaults(TestCluster.listReservations(reader))),
              owners.equals(TestCluster.listOwners(reader)));
        },
        List.of(true, true)::equals);
  }

  /** Faults come from the view, and a change of them alone causes no event. */
  private static Map<String, Reservation> clearFaults(Map<String, Reservation> reservations) {
    return Maps.transformValues(reservations, value -> value.toBuilder().clearFaults().build());
  }

  @Override
  public void close() {
    watches.forEach(Watch::close);
  }

  private void applyReservations(ReservationEvents events) {
    reservationIndex = advanceIndex(reservationIndex, events.getResumeIndex());
    if (events.getReset()) {
      reservations.clear();
    }
    events.getReleasedIdsList().forEach(reservations::remove);
    for (Reservation changed : events.getChangedList()) {
      Reservation previous = reservations.put(changed.getId(), changed);
      assertTrue(previous == null || previous.getRevision() <= changed.getRevision());
    }
  }

  private void applyOwners(OwnerEvents events) {
    ownerIndex = advanceIndex(ownerIndex, events.getResumeIndex());
    for (SwitchOwner changed : events.getChangedList()) {
      SwitchOwner previous = owners.put(changed.getSwitch(), changed);
      assertTrue(previous == null || previous.getEpoch() <= changed.getEpoch());
    }
  }

  private void applyTopology(TopologyView view) {
    if (view.getReset()) {
      links.clear();
    }
    for (LinkStatus link : view.getLinksList()) {
      links.put(
          Stream.of(link.getSource(), link.getTarget()).sorted().collect(Collectors.joining()),
          link.getState());
    }
  }

  private static long advanceIndex(long previous, long next) {
    assertTrue(next == 0 || next >= previous, "resume_index " + next + " follows " + previous);
    return Math.max(previous, next);
  }
}
