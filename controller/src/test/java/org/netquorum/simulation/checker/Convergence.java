package org.netquorum.simulation.checker;

import static org.netquorum.simulation.ReservationDirections.listDirections;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.netquorum.api.ClusterStatus;
import org.netquorum.api.LinkBooking;
import org.netquorum.api.Protection;
import org.netquorum.api.Reservation;
import org.netquorum.api.ReservationState;
import org.netquorum.consensus.simulation.InvariantViolation;
import org.netquorum.model.EventQueue;
import org.netquorum.model.ReservationTable;
import org.netquorum.simulation.DataPlane;
import org.netquorum.simulation.PacketTrace;
import org.netquorum.simulation.SimulatedDeployment;
import org.netquorum.simulation.SimulatedOperator;
import org.netquorum.southbound.openflow.FlowRule;
import org.netquorum.southbound.openflow.Instruction;

/**
 * Without faults and without an operator, all members become ready and own all switches. Every
 * reservation is {@code INSTALLED}, or {@code DOWN} because no path fits, and has its standby path
 * if one fits. The bookings, rules and meters are exactly those of the reservations.
 */
public final class Convergence {
  private static final long TIMEOUT_MILLIS = 60_000;
  private static final long POLL_PERIOD_MILLIS = 250;
  private static final String ABSENT_PORTS = "access ports of reservations that are down or absent";

  private final SimulatedDeployment deployment;
  private final SimulatedOperator operator;
  private final DataPlane dataPlane;
  private List<Reservation> checkedReservations = List.of();

  public Convergence(SimulatedDeployment deployment, SimulatedOperator operator) {
    this.deployment = deployment;
    this.operator = operator;
    dataPlane = deployment.getDataPlane();
  }

  public void awaitConvergence() {
    long deadlineNanos = deployment.getNanos() + TIMEOUT_MILLIS * EventQueue.MILLISECOND;
    while (true) {
      // A read can cause a confirmation, so the status must converge before the first one.
      List<ClusterStatus> statuses = new ArrayList<>();
      Optional<String> problem =
          findStatusProblem(statuses)
              .or(this::findReservationProblem)
              .or(() -> findPortProblem(statuses));
      if (problem.isEmpty()) {
        return;
      }
      InvariantViolation.check(
          deployment.getNanos() < deadlineNanos,
          this,
          () ->
              "after " + TIMEOUT_MILLIS + " ms, " + problem.orElseThrow().replaceAll("\\s+", " "));
      deployment.getEvents().runFor(POLL_PERIOD_MILLIS);
    }
  }

  /**
   * Returns whether a reservation has moved to less delay since the convergence, or to fewer hops
   * at the same delay. The delay of a standby path counts too, and a missing one is the longest.
   */
  boolean hasShortenedDetour() {
    Comparator<Reservation> pathOrder =
        Comparator.comparingLong(Reservation::getDelayUs)
            .thenComparingInt(Reservation::getPathCount)
            .thenComparingLong(each ->
                each.getStandbyPathCount() == 0 ? Long.MAX_VALUE : each.getStandbyDelayUs());
    return listReservations().stream()
        .filter(later -> later.getState() != ReservationState.DOWN)
        .anyMatch(later ->
            checkedReservations.stream()
                .anyMatch(earlier ->
                    earlier.getId().equals(later.getId())
                        && pathOrder.compare(later, earlier) < 0));
  }

  /** Releases every reservation; no booking, rule or meter may remain. */
  public void releaseReservations() {
    listReservations().forEach(operator::releaseReservation);
    awaitConvergence();
  }

  List<Reservation> listReservations() {
    return operator.listReservations();
  }

  /** Adds each status that it reads to {@code statuses}. */
  private Optional<String> findStatusProblem(List<ClusterStatus> statuses) {
    int reconciledCount = 0;
    for (int id : operator.getMemberIds()) {
      ClusterStatus status = deployment.readStatus(id);
      statuses.add(status);
      if (!status.getReady()
          || status.getControllersCount() != operator.getMemberIds().size()
          || status.getPendingReservationCount() > 0
          || status.getFreshLinkCount() != dataPlane.getLinkCount()
          || status.getPendingLinkCount() != 0
          || status.getDownLinkCount() > 0
          || !status.getProblemsList().stream().allMatch(Convergence::isExpectedProblem)) {
        return Optional.of("the status is " + status);
      }
      reconciledCount += status.getReconciledSwitchCount();
    }
    return reconciledCount == dataPlane.getSwitches().size()
        ? Optional.empty()
        : Optional.of(reconciledCount + " switches are reconciled");
  }

  private static boolean isExpectedProblem(String problem) {
    // The check of the reservations decides whether a path or a standby path may be missing.
    return problem.contains("DOWN")
        || problem.startsWith("reservations without the standby path")
        || problem.startsWith(ABSENT_PORTS);
  }

  /**
   * The ports in the matches of a workload are tags, which the simulated switches do not list. Each
   * status must count exactly those ports as absent.
   */
  private Optional<String> findPortProblem(List<ClusterStatus> statuses) {
    Set<String> ports = new HashSet<>();
    for (Reservation reservation : checkedReservations) {
      if (reservation.getMatch().getInPort() != 0) {
        ports.add(reservation.getSource() + ":" + reservation.getMatch().getInPort());
      }
      if (reservation.getMatch().getEgressPort() != 0) {
        ports.add(reservation.getDestination() + ":" + reservation.getMatch().getEgressPort());
      }
    }
    List<String> expected =
        ports.isEmpty() ? List.of() : List.of(ABSENT_PORTS + ": " + ports.size());
    return statuses.stream()
        .filter(status ->
            !status.getProblemsList().stream()
                .filter(problem -> problem.startsWith(ABSENT_PORTS))
                .map(problem -> problem.substring(0, problem.indexOf(" (")))
                .toList()
                .equals(expected))
        .findFirst()
        .map(status -> "the absent ports are " + ports + ", but the status is " + status);
  }

  private Optional<String> findReservationProblem() {
    checkedReservations = listReservations();
    Map<Integer, LinkBooking> bookings = operator.readBookings();
    FreeEntries entries = new FreeEntries(deployment, operator);
    long[] reservedMbps = new long[2 * dataPlane.getLinkCount()];
    Set<PacketTrace.RuleLocation> usedRules = new HashSet<>();
    int expectedMeterCount = 0;
    for (Reservation reservation : listCheckedDirections()) {
      PacketTrace trace = dataPlane.tracePacket(reservation);
      if (!isSettled(reservation, trace, bookings, entries)) {
        return Optional.of("the packets of " + reservation + " take " + trace);
      }
      if (reservation.getStandbyPathCount() > 0) {
        ReservationTable state =
            deployment.getHost(operator.getMemberIds().getFirst()).getAssembly().getReservations();
        PacketTrace standby = ReadyStandbys.traceStandby(dataPlane, state, reservation);
        if (standby == null || !ReadyStandbys.followsStandby(dataPlane, reservation, standby)) {
          return Optional.of(
              "the packets on the standby path of " + reservation + " take " + standby);
        }
        usedRules.addAll(standby.pathRules());
      } else if (lacksFeasibleStandby(reservation, bookings, entries)) {
        return Optional.of("a standby path fits, but is missing in " + reservation);
      }
      dataPlane
          .getBookedDirections(reservation)
          .forEach(direction -> reservedMbps[direction] += reservation.getBandwidthMbps());
      usedRules.addAll(trace.pathRules());
      findKeptEgressRules(reservation).forEach(usedRules::add);
      expectedMeterCount += reservation.getState() == ReservationState.DOWN ? 0 : 1;
    }
    for (int direction = 0; direction < reservedMbps.length; direction++) {
      LinkBooking booking = bookings.get(direction);
      if (booking.getReservedMbps() != reservedMbps[direction] || booking.getRetiringMbps() != 0) {
        return Optional.of(
            "the reservations use " + reservedMbps[direction] + " Mbit/s of " + booking);
      }
    }
    int ruleCount =
        dataPlane.getSwitches().stream()
            .mapToInt(each -> each.getTables().listRules().size())
            .sum();
    int meterCount =
        dataPlane.getSwitches().stream()
            .mapToInt(each -> each.getTables().listMeters().size())
            .sum();
    return ruleCount == usedRules.size() && meterCount == expectedMeterCount
        ? Optional.empty()
        : Optional.of(
            "the switches hold %d rules and %d meters instead of %d and %d"
                .formatted(ruleCount, meterCount, usedRules.size(), expectedMeterCount));
  }

  /**
   * A {@code DOWN} reservation whose last path had segments keeps the pop rule of its destination,
   * and the service rule of its port.
   */
  private Stream<PacketTrace.RuleLocation> findKeptEgressRules(Reservation reservation) {
    if (reservation.getState() != ReservationState.DOWN
        || deployment
            .getHost(operator.getMemberIds().getFirst())
            .getAssembly()
            .getReservations()
            .copyRecords()
            .noneMatch(record ->
                record.id().equals(reservation.getId())
                    && record.legs().getFirst().sharesEgress())) {
      return Stream.empty();
    }
    int destination = dataPlane.getSwitchIndex(reservation.getDestination());
    return dataPlane.getSwitch(destination).getTables().listRules().stream()
        .filter(rule -> rule.table() != 0)
        .filter(rule -> isPopRule(rule) || rule.outPort() == DataPlane.getEgressPort(reservation))
        .map(rule -> new PacketTrace.RuleLocation(destination, rule.getKey()));
  }

  private static boolean isPopRule(FlowRule rule) {
    return rule.instructions().stream().anyMatch(Instruction.GotoTable.class::isInstance);
  }

  private List<Reservation> listCheckedDirections() {
    return checkedReservations.stream().flatMap(each -> listDirections(each).stream()).toList();
  }

  /** Returns whether {@code direction} carried fewer paths than it has labels at the last check. */
  boolean hasFreeLabel(int direction) {
    return listCheckedDirections().stream()
            .filter(reservation -> dataPlane.getBookedDirections(reservation).contains(direction))
            .count()
        < deployment.getSettings().linkLabelCount();
  }

  private boolean fitsOnLink(
      Reservation reservation, int direction, Map<Integer, LinkBooking> bookings) {
    return hasFreeLabel(direction)
        && ExactAdmission.getFreeMbps(bookings.get(direction))
                + sumPreemptibleMbps(reservation, direction)
            >= reservation.getBandwidthMbps();
  }

  /** Finds only standby paths that leave the path in use where it is. */
  private boolean lacksFeasibleStandby(
      Reservation reservation, Map<Integer, LinkBooking> bookings, FreeEntries entries) {
    List<Integer> path = dataPlane.getDirections(reservation);
    IntPredicate isFree = direction -> fitsOnLink(reservation, direction, bookings);
    return reservation.getProtection() == Protection.STANDBY
        && !path.isEmpty()
        && dataPlane.computeMinDelayMicros(
                reservation.getSource(),
                reservation.getDestination(),
                direction ->
                    dataPlane.isDisjoint(path, direction)
                        && isFree.test(direction)
                        && (!reservation.getBidirectional() || isFree.test(direction ^ 1))
                        && entries.canEnter(
                            direction, reservation.getDestination(), /* isMove= */ false))
            <= reservation.getMaxDelayUs();
  }

  private long sumPreemptibleMbps(Reservation winner, int direction) {
    return listCheckedDirections().stream()
        .filter(other -> other.getPriority() > winner.getPriority())
        .filter(other -> dataPlane.getDirections(other).contains(direction))
        .mapToLong(Reservation::getBandwidthMbps)
        .sum();
  }

  private boolean isSettled(
      Reservation reservation,
      PacketTrace trace,
      Map<Integer, LinkBooking> bookings,
      FreeEntries entries) {
    if (reservation.getState() == ReservationState.DOWN) {
      return trace.result() == PacketTrace.Result.DROP_RULE
          && dataPlane.computeMinDelayMicros(
                  reservation.getSource(),
                  reservation.getDestination(),
                  direction ->
                      fitsOnLink(reservation, direction, bookings)
                          && (!reservation.getBidirectional()
                              || fitsOnLink(reservation, direction ^ 1, bookings))
                          && entries.canEnter(
                              direction, reservation.getDestination(), /* isMove= */ true))
              > reservation.getMaxDelayUs();
    }
    return reservation.getState() == ReservationState.INSTALLED
        && dataPlane.isDelivered(reservation, trace)
        && trace.directions().equals(dataPlane.getDirections(reservation))
        && trace.rateKbps() == 1000 * reservation.getBandwidthMbps()
        && trace.directions().stream()
                .mapToLong(direction -> dataPlane.getLink(direction / 2).getDelayUs())
                .sum()
            <= reservation.getMaxDelayUs();
  }
}
