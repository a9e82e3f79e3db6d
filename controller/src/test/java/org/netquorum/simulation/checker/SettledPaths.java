package org.netquorum.simulation.checker;

import static org.netquorum.simulation.checker.NetworkSnapshot.NO_VICTIMS;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.netquorum.api.LinkStatus;
import org.netquorum.api.Protection;
import org.netquorum.api.Reservation;
import org.netquorum.api.ReservationState;
import org.netquorum.api.ViewRequest;
import org.netquorum.api.ViewServiceGrpc;
import org.netquorum.consensus.simulation.InvariantViolation;
import org.netquorum.model.EventQueue;
import org.netquorum.simulation.DataPlane;
import org.netquorum.simulation.SimulatedDeployment;
import org.netquorum.simulation.SimulatedOperator;

/**
 * Without writes and new faults, no reservation stays {@code DOWN}, unprotected, on a drain, on an
 * excluded link or on a detour while a brute-force search shows that to be avoidable at its
 * priority. Then nothing moves.
 */
public final class SettledPaths {
  private static final long POLL_PERIOD_MILLIS = 1000;

  /** A link is probed at least once a minute. */
  private static final long DETECTION_TIMEOUT_MILLIS = 70_000;

  /** A failed search is repeated after 10 s. */
  private static final long SEARCH_TIMEOUT_MILLIS = 15_000;

  /** The two minutes of docs/maintenance.md. */
  private static final long SWEEP_TIMEOUT_MILLIS = 120_000;

  /** Each move can make room for another, which then waits for its own sweep. */
  private static final long SETTLE_TIMEOUT_MILLIS = 5 * SWEEP_TIMEOUT_MILLIS;

  /** For one reservation and one call, as seen by the polls. */
  private static final int MAX_REVISION_COUNT = 12;

  /** What is wrong with a reservation, and for how long that may last. */
  private enum Defect {
    UNINSTALLED(SEARCH_TIMEOUT_MILLIS),
    DOWN(SEARCH_TIMEOUT_MILLIS),
    WRONG_DOWN_REASON(SEARCH_TIMEOUT_MILLIS),
    BROKEN_PATH(SEARCH_TIMEOUT_MILLIS),
    DROPPING_LINK(SEARCH_TIMEOUT_MILLIS),
    DRAINED_PATH(SEARCH_TIMEOUT_MILLIS),
    EXCLUDED_PATH(SWEEP_TIMEOUT_MILLIS),
    LONG_PATH(SWEEP_TIMEOUT_MILLIS),
    UNPROTECTED(SEARCH_TIMEOUT_MILLIS),
    BROKEN_STANDBY(SEARCH_TIMEOUT_MILLIS),
    DRAINED_STANDBY(SEARCH_TIMEOUT_MILLIS),
    EXCLUDED_STANDBY(SWEEP_TIMEOUT_MILLIS),
    SHARED_RISK(SWEEP_TIMEOUT_MILLIS),
    LONG_STANDBY(SWEEP_TIMEOUT_MILLIS);

    final long timeoutMillis;

    Defect(long timeoutMillis) {
      this.timeoutMillis = timeoutMillis;
    }
  }

  private record Finding(String id, Defect defect) {}

  private final SimulatedDeployment deployment;
  private final SimulatedOperator operator;
  private final Map<String, Long> revisionsBeforeRepair = new HashMap<>();
  private NetworkSnapshot network;

  public SettledPaths(SimulatedDeployment deployment, SimulatedOperator operator) {
    this.deployment = deployment;
    this.operator = operator;
  }

  /** Call it just before a repair or undrain. Only the paths of that time must return. */
  public void recordRevisionsBeforeRepair() {
    operator
        .listReservations()
        .forEach(each -> revisionsBeforeRepair.put(each.getId(), each.getRevision()));
  }

  /** Runs the simulation until a view shows the true state of each link, and none as damped. */
  public void awaitLinkStates() {
    long startMillis = getMillis();
    network = new NetworkSnapshot(deployment, operator);
    while (true) {
      List<LinkStatus> wrongLinks =
          deployment
              .retryCall(
                  operator.getMemberIds(),
                  ViewServiceGrpc.getGetTopologyMethod(),
                  ViewRequest.getDefaultInstance())
              .awaitResponse()
              .getLinksList()
              .stream()
              .filter(link -> !isTrueStatus(link))
              .toList();
      if (wrongLinks.isEmpty()) {
        return;
      }
      check(getMillis() - startMillis < DETECTION_TIMEOUT_MILLIS, "the view shows " + wrongLinks);
      deployment.getEvents().runFor(POLL_PERIOD_MILLIS);
    }
  }

  private boolean isTrueStatus(LinkStatus link) {
    return network.isWorking(
            deployment.getDataPlane().getDirection(link.getSource(), link.getSourcePort()))
        ? link.getState() == LinkStatus.State.UP
            && link.getVerification() == LinkStatus.Verification.VERIFIED
            && !link.getDamped()
        : link.getState() == LinkStatus.State.DOWN
            || link.getVerification() == LinkStatus.Verification.SUSPECT;
  }

  /** Runs the simulation until no defect and no change has been seen for {@code idleMillis}. */
  public void awaitSettlement(long idleMillis) {
    awaitLinkStates();
    long startMillis = getMillis();
    long lastChangeMillis = startMillis;
    Map<Finding, Long> firstMillisByFinding = new HashMap<>();
    Map<String, Long> revisionsById = new HashMap<>();
    Map<String, Integer> revisionCountsById = new TreeMap<>();
    while (true) {
      network = new NetworkSnapshot(deployment, operator);
      long nowMillis = getMillis();
      for (Reservation reservation : network.getReservations()) {
        String id = reservation.getId();
        Long revision = revisionsById.put(id, reservation.getRevision());
        if (revision != null && revision != reservation.getRevision()) {
          lastChangeMillis = nowMillis;
          check(
              revisionCountsById.merge(id, 1, Integer::sum) <= MAX_REVISION_COUNT,
              id + " keeps moving");
        }
        for (Defect defect : Defect.values()) {
          Finding finding = new Finding(id, defect);
          if (hasDefect(reservation, defect)) {
            lastChangeMillis = nowMillis;
            long ageMillis = nowMillis - firstMillisByFinding.merge(finding, nowMillis, Math::min);
            check(
                ageMillis <= defect.timeoutMillis,
                "%s of %s has been avoidable for %d ms".formatted(defect, id, ageMillis));
          } else {
            firstMillisByFinding.remove(finding);
          }
        }
      }
      if (nowMillis - lastChangeMillis >= idleMillis) {
        return;
      }
      check(
          lastChangeMillis - startMillis <= SETTLE_TIMEOUT_MILLIS,
          "the paths keep moving: " + revisionCountsById);
      deployment.getEvents().runFor(POLL_PERIOD_MILLIS);
    }
  }

  private long getMillis() {
    return deployment.getNanos() / EventQueue.MILLISECOND;
  }

  private void check(boolean holds, String problem) {
    InvariantViolation.check(holds, this, () -> problem + " at " + getMillis() + " ms" + network);
  }

  private boolean hasDefect(Reservation reservation, Defect defect) {
    if (reservation.getState() == ReservationState.DOWN) {
      return switch (defect) {
        case DOWN -> !network.listPaths(reservation, reservation.getPriority() + 1).isEmpty();
        case WRONG_DOWN_REASON ->
            network.listPaths(reservation).isEmpty()
                != (reservation.getDownReason() == Reservation.DownReason.NO_PATH);
        default -> false;
      };
    }
    List<Integer> path = network.getPath(reservation);
    List<Integer> standby = network.getStandbyPath(reservation);
    if (isBroken(reservation, path)) {
      return defect == Defect.BROKEN_PATH;
    }
    if (isBroken(reservation, standby)) {
      return defect == Defect.BROKEN_STANDBY;
    }
    boolean mustReturn =
        revisionsBeforeRepair.getOrDefault(reservation.getId(), 0L) == reservation.getRevision();
    boolean isWorking = path.stream().allMatch(network::isWorking);
    return switch (defect) {
      case DOWN, WRONG_DOWN_REASON, BROKEN_PATH -> false;
      case UNINSTALLED -> isWorking && !isInstalled(reservation);
      case DROPPING_LINK ->
          !isWorking
              && (!listDetours(reservation).isEmpty()
                  || network.listPaths(reservation, reservation.getPriority() + 1).stream()
                      .anyMatch(network::isUndrained));
      case DRAINED_PATH ->
          listDetours(reservation).stream()
              .anyMatch(
                  detour -> !network.collectDrains(detour).equals(network.collectDrains(path)));
      case EXCLUDED_PATH ->
          network.isExcluded(reservation, path) && !listDetours(reservation).isEmpty();
      case LONG_PATH -> mustReturn && hasShorterPath(reservation);
      case UNPROTECTED ->
          reservation.getProtection() == Protection.STANDBY
              && standby.isEmpty()
              && canProtect(reservation);
      case BROKEN_STANDBY -> !standby.stream().allMatch(network::isWorking);
      case DRAINED_STANDBY -> !network.isUndrained(standby);
      case EXCLUDED_STANDBY -> network.isExcluded(reservation, standby);
      case SHARED_RISK -> !network.areDisjoint(path, standby);
      case LONG_STANDBY ->
          mustReturn
              && !standby.isEmpty()
              && network.listPairs(reservation, NO_VICTIMS, network::isUndrained).stream()
                  .anyMatch(
                      pair -> pair.primary().equals(path) && isShorter(pair.standby(), standby));
    };
  }

  private boolean isBroken(Reservation reservation, List<Integer> path) {
    return !path.stream().allMatch(network::hasCarrier)
        || network.getDelayMicros(path) > reservation.getMaxDelayUs();
  }

  private boolean isInstalled(Reservation reservation) {
    DataPlane dataPlane = deployment.getDataPlane();
    var trace = dataPlane.tracePacket(reservation);
    return reservation.getState() == ReservationState.INSTALLED
        && dataPlane.isDelivered(reservation, trace)
        && trace.directions().equals(network.getPath(reservation));
  }

  /** Returns the paths that have free bandwidth, and enter no further drain. */
  private List<List<Integer>> listDetours(Reservation reservation) {
    Set<String> drains = network.collectDrains(network.getPath(reservation));
    return network.listPaths(reservation, NO_VICTIMS).stream()
        .filter(detour -> drains.containsAll(network.collectDrains(detour)))
        .toList();
  }

  /** A path that has a standby path moves only to another pair. */
  private boolean hasShorterPath(Reservation reservation) {
    List<Integer> path = network.getPath(reservation);
    return reservation.getStandbyPathCount() == 0
        ? listDetours(reservation).stream().anyMatch(detour -> isShorter(detour, path))
        : network.listPairs(reservation, NO_VICTIMS, network::isUndrained).stream()
            .anyMatch(
                pair -> network.getDelayMicros(pair.primary()) < network.getDelayMicros(path));
  }

  /** All delays are multiples of 1 ms, so each gain is a clear one. */
  private boolean isShorter(List<Integer> path, List<Integer> currentPath) {
    long gainMicros = network.getDelayMicros(currentPath) - network.getDelayMicros(path);
    return gainMicros > 0 || (gainMicros == 0 && path.size() < currentPath.size());
  }

  /** A drain preempts nothing, so a pair may have no higher victims than it had without drains. */
  private boolean canProtect(Reservation reservation) {
    return IntStream.iterate(
            NO_VICTIMS, victim -> victim > reservation.getPriority(), victim -> victim - 1)
        .filter(victim -> !network.listPairs(reservation, victim, _ -> true).isEmpty())
        .limit(1)
        .anyMatch(
            victim -> !network.listPairs(reservation, victim, network::isUndrained).isEmpty());
  }
}
