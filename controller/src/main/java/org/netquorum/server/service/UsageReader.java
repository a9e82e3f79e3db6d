package org.netquorum.server.service;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.netquorum.api.ApiException;
import org.netquorum.api.Reason;
import org.netquorum.api.ReservationUsage;
import org.netquorum.api.ViewRequest;
import org.netquorum.model.OwnerTable;
import org.netquorum.model.ReservationRecord;
import org.netquorum.reservation.ReservationView;
import org.netquorum.runtime.Caller;
import org.netquorum.runtime.Scheduler;
import org.netquorum.southbound.OwnerCalls;
import org.netquorum.southbound.session.UsageSampler;
import org.netquorum.southbound.wire.UsageRequest;
import org.netquorum.southbound.wire.UsageSample;
import org.netquorum.view.NetworkView;
import org.netquorum.view.peer.ViewClock;

/**
 * Asks the owner of each ingress of a reservation for its traffic. The counters are read after the
 * request has arrived, so no session can have seen newer ones.
 */
public record UsageReader(
    Scheduler stateThread,
    OwnerTable owners,
    NetworkView view,
    OwnerCalls<UsageRequest, UsageSample> calls) {
  /** Call it on the state thread. */
  CompletableFuture<ReservationUsage.Builder> readUsage(
      Caller caller, ReservationView reservation, String sessionToken) {
    long startNanos = stateThread.getNanos();
    ReservationRecord record = reservation.record();
    List<CompletableFuture<UsageSample>> samples =
        record.listDirections().stream()
            .map(direction ->
                calls.callOwner(
                    owners.getOwner(direction.demand().source()),
                    UsageSampler.createRequest(direction, caller.account().sourceHash())))
            .toList();
    ViewRequest source =
        ViewRequest.newBuilder()
            .setSwitch(reservation.inventory().getSwitch(record.demand().source()).id())
            .setPartial(true)
            .setSessionToken(sessionToken)
            .build();
    return view.readTopology(source)
        .thenCombine(
            CompletableFuture.allOf(samples.toArray(CompletableFuture[]::new)),
            (snapshot, _) ->
                encodeUsage(
                        samples.stream().map(CompletableFuture::resultNow).toList(),
                        stateThread.getNanos() - startNanos)
                    .setBandwidthMbps(record.bandwidthMbps())
                    .setSessionToken(snapshot.getSessionToken()));
  }

  private static ReservationUsage.Builder encodeUsage(
      List<UsageSample> samples, long elapsedNanos) {
    long ageNanos =
        elapsedNanos - samples.stream().mapToLong(UsageSample::getWaitNanos).min().orElseThrow();
    if (ageNanos > ViewClock.MAX_AGE_NANOS) {
      throw new ApiException(
          Reason.STALE_VIEW,
          "the counters of the ingress meter may be %d ms old".formatted(ageNanos / 1_000_000));
    }
    ReservationUsage.Builder usage =
        ReservationUsage.newBuilder()
            .setRateMbps(samples.getFirst().getRateMbps())
            .setDroppedMbps(samples.getFirst().getDroppedMbps())
            .setAgeMs(Math.max(0, ageNanos) / 1e6);
    return samples.size() == 1
        ? usage
        : usage
            .setReverseRateMbps(samples.getLast().getRateMbps())
            .setReverseDroppedMbps(samples.getLast().getDroppedMbps());
  }
}
