package org.netquorum.simulation.checker;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.netquorum.api.GetReservationRequest;
import org.netquorum.api.ListReservationsRequest;
import org.netquorum.api.ListReservationsResponse;
import org.netquorum.api.Reason;
import org.netquorum.api.ReleaseRequest;
import org.netquorum.api.Reservation;
import org.netquorum.api.ReserveRequest;
import org.netquorum.api.ResizeRequest;
import org.netquorum.consensus.simulation.InvariantViolation;
import org.netquorum.simulation.ClientCall;
import org.netquorum.simulation.DeploymentObserver;

/** Records the calls on reservations, by id, for the checkers. */
public final class ReservationHistory implements DeploymentObserver {
  private final Map<String, List<WriteOperation>> writesById = new TreeMap<>();
  private final Map<Long, WriteOperation> writesByRequestId = new HashMap<>();
  private final Map<String, List<Observation>> readsById = new HashMap<>();

  /** The pages of the listing that received a page last. A client requests the next one at once. */
  private List<ClientCall<?, ?>> lastListing = List.of();

  private final Map<ClientCall<?, ?>, List<ClientCall<?, ?>>> listingsByOpenPage = new HashMap<>();

  /**
   * The value of an id at some time from {@code startTimestamp} to the end of {@code call}.
   *
   * @param reservation null if the id had none
   */
  record Observation(long startTimestamp, ClientCall<?, ?> call, Reservation reservation) {}

  /** Returns the reservations in the response of {@code call}. */
  static List<Reservation> listReturnedReservations(ClientCall<?, ?> call) {
    return switch (call.getResponse()) {
      case Reservation reservation -> List.of(reservation);
      case ListReservationsResponse page -> page.getReservationsList();
      case null, default -> List.of();
    };
  }

  Set<String> getIds() {
    return writesById.keySet();
  }

  List<WriteOperation> getWrites(String id) {
    return writesById.getOrDefault(id, List.of());
  }

  List<Observation> getReads(String id) {
    return readsById.computeIfAbsent(id, _ -> new ArrayList<>());
  }

  @Override
  public void onCallStarted(ClientCall<?, ?> call) {
    switch (call.getRequest()) {
      case ReserveRequest request -> addAttempt(request.getId(), request.getRequestId(), call);
      case ResizeRequest request -> addAttempt(request.getId(), request.getRequestId(), call);
      case ReleaseRequest request -> addAttempt(request.getId(), request.getRequestId(), call);
      case ListReservationsRequest request ->
          listingsByOpenPage.put(
              call, request.getPageToken().isEmpty() ? new ArrayList<>() : lastListing);
      default -> {}
    }
  }

  private void addAttempt(String id, long requestId, ClientCall<?, ?> call) {
    WriteOperation write =
        writesByRequestId.computeIfAbsent(requestId, _ -> new WriteOperation(new ArrayList<>()));
    write.attempts().add(call);
    if (write.attempts().size() == 1) {
      writesById.computeIfAbsent(id, _ -> new ArrayList<>()).add(write);
    }
  }

  @Override
  public void onCallCompleted(ClientCall<?, ?> call) {
    if (call.getRequest() instanceof GetReservationRequest request
        && (call.isSuccessful() || call.getReason() == Reason.NOT_FOUND)) {
      getReads(request.getId())
          .add(new Observation(call.getStartTimestamp(), call, (Reservation) call.getResponse()));
    } else if (call.getResponse() instanceof ListReservationsResponse page) {
      lastListing = listingsByOpenPage.remove(call);
      lastListing.add(call);
      page.getReservationsList()
          .forEach(reservation ->
              getReads(reservation.getId())
                  .add(new Observation(call.getStartTimestamp(), call, reservation)));
      if (page.getNextPageToken().isEmpty()) {
        recordAbsentIds(lastListing);
      }
    }
  }

  /** An id that no page holds had no reservation at some time during the listing. */
  private void recordAbsentIds(List<ClientCall<?, ?>> pages) {
    Set<String> absentIds = new HashSet<>(getIds());
    Set<String> listedRevisions = new HashSet<>();
    for (ClientCall<?, ?> page : pages) {
      for (Reservation reservation : listReturnedReservations(page)) {
        InvariantViolation.check(
            getIds().contains(reservation.getId())
                && listedRevisions.add(reservation.getId() + " " + reservation.getRevision()),
            this,
            () -> "id " + reservation.getId() + " is unknown or listed again in " + page);
        absentIds.remove(reservation.getId());
      }
    }
    absentIds.forEach(id ->
        getReads(id)
            .add(new Observation(pages.getFirst().getStartTimestamp(), pages.getLast(), null)));
  }
}
