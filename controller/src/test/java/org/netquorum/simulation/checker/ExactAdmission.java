package org.netquorum.simulation.checker;

import java.util.Map;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import org.netquorum.api.LinkBooking;
import org.netquorum.api.Reason;
import org.netquorum.api.ReleaseRequest;
import org.netquorum.api.ReservationServiceGrpc;
import org.netquorum.api.ReservationState;
import org.netquorum.api.ReserveRequest;
import org.netquorum.consensus.simulation.InvariantViolation;
import org.netquorum.simulation.SimulatedDeployment;
import org.netquorum.simulation.SimulatedOperator;
import org.netquorum.simulation.Topologies;

/**
 * A converged cluster accepts a sequential request exactly if a path fits, and otherwise names the
 * right reason. The bandwidth of a confirmed release is available to the next request at once.
 */
public final class ExactAdmission {
  private static final int PROBE_COUNT = 6;

  private final SimulatedDeployment deployment;
  private final SimulatedOperator operator;
  private final RandomGenerator random;
  private final int priority;
  private int requestCount;

  /** No reservation may have a lower priority than {@code priority}, which the probes get. */
  public ExactAdmission(SimulatedDeployment deployment, SimulatedOperator operator, int priority) {
    this.priority = priority;
    this.deployment = deployment;
    this.operator = operator;
    random = deployment.getRandom();
  }

  static long getFreeMbps(LinkBooking booking) {
    return booking.getCapacityMbps() - booking.getReservedMbps() - booking.getRetiringMbps();
  }

  /**
   * A detour can end long after the convergence, when a link is no longer damped. That changes the
   * bookings, so all probes start again. A violation of another invariant is never discarded.
   */
  public void probeAdmission(Convergence convergence) {
    try {
      runProbes(convergence);
    } catch (InvariantViolation violation) {
      if (!violation.isReportedBy(this) || !convergence.hasShortenedDetour()) {
        throw violation;
      }
      convergence.awaitConvergence();
      probeAdmission(convergence);
    }
  }

  private void runProbes(Convergence convergence) {
    Map<Integer, LinkBooking> bookings = operator.readBookings();
    FreeEntries entries = new FreeEntries(deployment, operator);
    for (int probe = 0; probe < PROBE_COUNT; probe++) {
      // The bandwidth fills a link exactly, or exceeds it by 1 Mbit/s.
      LinkBooking link = bookings.get(random.nextInt(bookings.size()));
      String otherId = bookings.get(random.nextInt(bookings.size())).getSource();
      ReserveRequest.Builder request =
          ReserveRequest.newBuilder()
              .setPriority(priority)
              .setSource(link.getSource())
              .setDestination(
                  otherId.equals(link.getSource()) || random.nextBoolean()
                      ? link.getTarget()
                      : otherId)
              .setBandwidthMbps(Math.max(1, getFreeMbps(link) + random.nextInt(2)));
      long maxDelayMicros = random.nextInt(2, 12) * Topologies.DELAY_UNIT_MICROS;
      for (int repetition = 0; repetition < 2; repetition++) {
        requestCount++;
        checkRequest(
            request
                .setId("probe" + requestCount)
                .setMaxDelayUs(maxDelayMicros - requestCount)
                .setRequestId(random.nextLong())
                .build(),
            bookings,
            entries,
            convergence::hasFreeLabel);
      }
    }
    InvariantViolation.check(
        bookings.equals(operator.readBookings()),
        this,
        () -> "a link read shows the booking of a confirmed release");
  }

  private void checkRequest(
      ReserveRequest request,
      Map<Integer, LinkBooking> bookings,
      FreeEntries entries,
      IntPredicate hasFreeLabel) {
    Reason expected =
        entries.canAddEnds(request.getSource(), request.getDestination())
                && hasPath(
                    request,
                    direction ->
                        getFreeMbps(bookings.get(direction)) >= request.getBandwidthMbps()
                            && hasFreeLabel.test(direction)
                            && entries.canEnter(
                                direction, request.getDestination(), /* isMove= */ false))
            ? Reason.REASON_UNSPECIFIED
            : hasPath(request, _ -> true) ? Reason.NO_CAPACITY : Reason.NO_PATH;
    var reserve =
        deployment
            .startCall(
                deployment.drawElement(operator.getMemberIds()),
                ReservationServiceGrpc.getReserveMethod(),
                request)
            .awaitCompletion();
    InvariantViolation.check(
        reserve.getReason() == expected,
        this,
        () ->
            "expected "
                + (expected == Reason.REASON_UNSPECIFIED ? "success" : expected)
                + " of "
                + reserve);
    if (reserve.isSuccessful()) {
      var release =
          deployment
              .startCall(
                  deployment.drawElement(operator.getMemberIds()),
                  ReservationServiceGrpc.getReleaseMethod(),
                  ReleaseRequest.newBuilder()
                      .setId(request.getId())
                      .setRequestId(random.nextLong())
                      .build())
              .awaitCompletion();
      InvariantViolation.check(
          reserve.getResponse().getState() == ReservationState.INSTALLED
              && release.isSuccessful()
              && release.getResponse().getConfirmed(),
          this,
          () -> "healthy switches did not confirm " + reserve + " and " + release);
    }
  }

  private boolean hasPath(ReserveRequest request, IntPredicate isUsable) {
    return deployment
            .getDataPlane()
            .computeMinDelayMicros(request.getSource(), request.getDestination(), isUsable)
        <= request.getMaxDelayUs();
  }
}
