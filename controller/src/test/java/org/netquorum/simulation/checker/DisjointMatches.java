package org.netquorum.simulation.checker;

import java.util.ArrayList;
import java.util.List;
import org.netquorum.api.Match;
import org.netquorum.api.Reason;
import org.netquorum.api.Reservation;
import org.netquorum.api.ReserveRequest;
import org.netquorum.consensus.simulation.InvariantViolation;
import org.netquorum.simulation.ClientCall;
import org.netquorum.simulation.DataPlane;
import org.netquorum.simulation.DeploymentObserver;
import org.netquorum.southbound.openflow.FlowMatch;

/**
 * No read shows overlapping matches of which neither allows that. {@code MATCH_CONFLICT} refuses
 * only a request that does not allow it, and that overlaps the request of another id.
 */
public final class DisjointMatches implements DeploymentObserver {
  private final List<ReserveRequest> requests = new ArrayList<>();

  @Override
  public void onCallStarted(ClientCall<?, ?> call) {
    if (call.getRequest() instanceof ReserveRequest request && request.hasMatch()) {
      requests.add(request);
    }
  }

  @Override
  public void onCallCompleted(ClientCall<?, ?> call) {
    if (call.getRequest() instanceof ReserveRequest request
        && call.getReason() == Reason.MATCH_CONFLICT) {
      InvariantViolation.check(
          !request.getAllowOverlap()
              && requests.stream()
                  .anyMatch(other ->
                      !other.getId().equals(request.getId())
                          && other.getSource().equals(request.getSource())
                          && haveOverlap(other.getMatch(), request.getMatch())),
          this,
          () -> "nothing conflicts with " + call);
    }
    List<Reservation> exclusive =
        ReservationHistory.listReturnedReservations(call).stream()
            .filter(reservation -> reservation.hasMatch() && !reservation.getAllowOverlap())
            .toList();
    for (int index = 0; index < exclusive.size(); index++) {
      Reservation first = exclusive.get(index);
      for (Reservation second : exclusive.subList(0, index)) {
        InvariantViolation.check(
            !first.getSource().equals(second.getSource())
                || !haveOverlap(first.getMatch(), second.getMatch()),
            this,
            () ->
                "the matches of "
                    + first.getId()
                    + " and "
                    + second.getId()
                    + " overlap in "
                    + call);
      }
    }
  }

  /** The matches of a workload differ only in their ports and destination prefixes. */
  private static boolean haveOverlap(Match firstMatch, Match secondMatch) {
    FlowMatch first = DataPlane.convertMatch(firstMatch);
    FlowMatch second = DataPlane.convertMatch(secondMatch);
    return (first.inPort() == second.inPort() || first.inPort() == 0 || second.inPort() == 0)
        && Integer.numberOfLeadingZeros(first.destinationAddress() ^ second.destinationAddress())
            >= Math.min(first.destinationPrefixLength(), second.destinationPrefixLength());
  }
}
