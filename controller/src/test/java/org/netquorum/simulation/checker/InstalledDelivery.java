package org.netquorum.simulation.checker;

import static org.netquorum.simulation.ReservationDirections.listDirections;
import static org.netquorum.simulation.ReservationDirections.selectStandby;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.netquorum.api.ReleaseRequest;
import org.netquorum.api.ReleaseResponse;
import org.netquorum.api.Reservation;
import org.netquorum.api.ReservationState;
import org.netquorum.api.ReserveRequest;
import org.netquorum.api.ResizeRequest;
import org.netquorum.consensus.simulation.InvariantViolation;
import org.netquorum.model.DemandOptions;
import org.netquorum.model.DownReason;
import org.netquorum.model.EncodedRecord;
import org.netquorum.model.EventQueue;
import org.netquorum.model.Gate;
import org.netquorum.model.RecordChange;
import org.netquorum.model.ReservationTable;
import org.netquorum.simulation.ClientCall;
import org.netquorum.simulation.ControllerHost;
import org.netquorum.simulation.DataPlane;
import org.netquorum.simulation.DeploymentObserver;
import org.netquorum.simulation.PacketTrace;
import org.netquorum.simulation.SimulatedDeployment;
import org.netquorum.simulation.SimulatedSwitch;
import org.netquorum.southbound.openflow.FlowMatch;
import org.netquorum.southbound.openflow.Pipeline;

/**
 * {@code INSTALLED} means that packets are delivered. The switches have had the reply's path, or
 * after a link failure its standby path, and its rate, and from then on every switch command keeps
 * the packets flowing, through all moves and resizes. Only a release, a preemption, a failed link,
 * a switch without power or a full table that refuses the drop rule of a narrower match interrupts
 * them. After a confirmed release they never flow again.
 */
public final class InstalledDelivery implements DeploymentObserver {
  /**
   * Restoration acts on a link report for 10 s, so a failure before the reserve can still count.
   */
  private static final long MAX_REPORT_AGE_NANOS = 10_000 * EventQueue.MILLISECOND;

  private record Route(FlowMatch match, List<Integer> directions, int egressPort, long rateKbps) {}

  /** {@code firstReserve} is the first attempt that may have created the reservation. */
  private record InstalledReservation(Reservation reservation, ClientCall<?, ?> firstReserve) {}

  private final DataPlane dataPlane;
  private final ReservationHistory history;
  private final NetworkHistory networkHistory;
  private final LongSupplier nanoClock;
  private final Set<Route> deliveredRoutes = new HashSet<>();

  /** One direction of the body of a reserve, which its {@code max_delay_us} identifies. */
  private record DirectionKey(long maxDelayMicros, String source, int inPort) {
    DirectionKey(Reservation direction) {
      this(direction.getMaxDelayUs(), direction.getSource(), direction.getMatch().getInPort());
    }
  }

  private final Map<DirectionKey, InstalledReservation> installed = new LinkedHashMap<>();

  /** By {@code max_delay_us}: the bodies whose release is confirmed. */
  private final Map<Long, Reservation> stopped = new TreeMap<>();

  /** The directions whose packets were not delivered at the last check. */
  private final Set<DirectionKey> interrupted = new HashSet<>();

  /** When delivery last resumed. An earlier refusal permits no drop. */
  private final Map<DirectionKey, Long> resumptionNanos = new HashMap<>();

  /** By {@code max_delay_us}: the bodies that a committed decision has preempted. */
  private final Set<Long> preempted = new HashSet<>();

  /** The directions for which a committed decision has closed a gate. */
  private final Set<Integer> gatedDirections = new HashSet<>();

  /** Of all reserves so far. Only a reservation of a lower priority may be preempted. */
  private int highestPriority = DemandOptions.LOWEST_PRIORITY;

  public InstalledDelivery(
      SimulatedDeployment deployment, ReservationHistory history, NetworkHistory networkHistory) {
    dataPlane = deployment.getDataPlane();
    this.history = history;
    this.networkHistory = networkHistory;
    nanoClock = deployment::getNanos;
    deployment.getHosts().forEach(this::onProcessStarted);
  }

  @Override
  public void onProcessStarted(ControllerHost host) {
    ReservationTable replica = host.getAssembly().getReservations();
    var listener =
        new ReservationTable.Listener() {
          @Override
          public void onGatesChanged(List<Gate> gates) {
            gates.stream()
                .filter(Gate::needsRule)
                .forEach(gate ->
                    gatedDirections.add(
                        dataPlane.getDirection(replica.getInventory(), gate.link())));
          }

          @Override
          public void onRecordChanged(RecordChange change) {
            EncodedRecord record = change.getAfter();
            if (record != null && record.getDownReason() == DownReason.PREEMPTED) {
              preempted.add(record.decodeDemand().maxDelayMicros());
            }
          }
        };
    replica.addListener(listener);
  }

  @Override
  public void onCallStarted(ClientCall<?, ?> call) {
    if (call.getRequest() instanceof ReserveRequest reserve) {
      stopped.remove(reserve.getMaxDelayUs());
      highestPriority =
          Math.min(
              highestPriority,
              reserve.hasPriority() ? reserve.getPriority() : DemandOptions.DEFAULT_PRIORITY);
    } else if (call.getRequest() instanceof ReleaseRequest release) {
      installed.values().removeIf(entry -> entry.reservation().getId().equals(release.getId()));
    }
  }

  @Override
  public void onCallCompleted(ClientCall<?, ?> call) {
    for (Reservation reservation : ReservationHistory.listReturnedReservations(call)) {
      if (reservation.getState() == ReservationState.INSTALLED) {
        listDirections(reservation).forEach(direction -> checkInstalledReply(call, direction));
      }
    }
    if (call.getResponse() instanceof ReleaseResponse release && release.getConfirmed()) {
      checkConfirmedRelease(call, release.getId());
    }
  }

  @Override
  public void onForwardingChanged(int switchIndex) {
    for (SimulatedSwitch source : dataPlane.getSwitches()) {
      dataPlane.traceIngressRules(source).stream()
          .filter(trace -> trace.result() == PacketTrace.Result.DELIVERED)
          .forEach(trace ->
              deliveredRoutes.add(
                  new Route(
                      Pipeline.getReservationMatch(trace.ingressRule().getKey()),
                      trace.directions(),
                      trace.egressPort(),
                      trace.rateKbps())));
    }
    installed.values().forEach(this::checkDelivery);
    stopped.values().forEach(this::checkStopped);
  }

  private void checkInstalledReply(ClientCall<?, ?> call, Reservation reservation) {
    List<WriteOperation> writes = history.getWrites(reservation.getId());
    ClientCall<?, ?> firstReserve =
        writes.stream()
            .filter(write ->
                write.getRequest() instanceof ReserveRequest reserve
                    && reserve.getMaxDelayUs() == reservation.getMaxDelayUs())
            .findFirst()
            .orElseThrow()
            .attempts()
            .getFirst();
    // The owner may merge a write with a later, concurrent resize on the same path. A read shows
    // INSTALLED only for a revision that was itself confirmed.
    boolean isWrite =
        call.getRequest() instanceof ReserveRequest || call.getRequest() instanceof ResizeRequest;
    Stream<Long> concurrentMbps =
        writes.stream()
            .filter(write ->
                isWrite
                    && write.getRequest() instanceof ResizeRequest
                    && !(write.getLastAttempt().getResponse() instanceof Reservation reply
                        && reply.getRevision() < reservation.getRevision())
                    && write.mayHaveTakenEffect()
                    && write.getEndTimestamp() > call.getStartTimestamp())
            .map(write -> ((ResizeRequest) write.getRequest()).getBandwidthMbps());
    List<Reservation> paths =
        reservation.getStandbyPathCount() > 0
                && hasLinkFailedSince(firstReserve.getStartNanos() - MAX_REPORT_AGE_NANOS)
            ? List.of(reservation, selectStandby(reservation))
            : List.of(reservation);
    boolean wasDelivered =
        Stream.concat(Stream.of(reservation.getBandwidthMbps()), concurrentMbps)
            .flatMap(mbps ->
                paths.stream()
                    .map(path ->
                        new Route(
                            DataPlane.getIngressMatch(reservation),
                            dataPlane.getDirections(path),
                            DataPlane.getEgressPort(reservation),
                            1000 * mbps)))
            .anyMatch(deliveredRoutes::contains);
    InvariantViolation.check(
        wasDelivered
            || paths.stream()
                .flatMap(path -> path.getPathList().stream())
                .anyMatch(
                    hop -> hasLostTables(dataPlane.getSwitchIndex(hop.getSwitch()), firstReserve)),
        this,
        () ->
            "the switches never had the path and rate of id %s, revision %d, in %s; its packets take %s"
                .formatted(
                    reservation.getId(),
                    reservation.getRevision(),
                    call,
                    dataPlane.tracePacket(reservation)));
    boolean mayBeReleased =
        writes.stream()
            .anyMatch(write ->
                write.getRequest() instanceof ReleaseRequest
                    && write.mayHaveTakenEffect()
                    && write.getEndTimestamp() > firstReserve.getStartTimestamp());
    if (!mayBeReleased) {
      InstalledReservation entry = new InstalledReservation(reservation, firstReserve);
      installed.put(new DirectionKey(reservation), entry);
      checkDelivery(entry);
    }
  }

  private void checkDelivery(InstalledReservation entry) {
    Reservation reservation = entry.reservation();
    PacketTrace trace = dataPlane.tracePacket(reservation);
    boolean isDelivered = dataPlane.isDelivered(reservation, trace);
    var key = new DirectionKey(reservation);
    if (!isDelivered) {
      interrupted.add(key);
    } else if (interrupted.remove(key)) {
      resumptionNanos.put(key, nanoClock.getAsLong());
    }
    InvariantViolation.check(
        isDelivered
            || (trace.result() == PacketTrace.Result.DROP_RULE
                && reservation.getPriority() > highestPriority
                && preempted.contains(reservation.getMaxDelayUs()))
            || hasLostTables(
                dataPlane.getSwitchIndex(reservation.getSource()), entry.firstReserve())
            || (trace.result() == PacketTrace.Result.TABLE_MISS
                && (hasLostTables(trace.lastSwitch(), entry.firstReserve())
                    || endsAtMissingGate(trace)))
            || ((trace.result() == PacketTrace.Result.DROP_RULE
                    || trace.result() == PacketTrace.Result.GATED)
                && hasLinkFailedSince(entry.firstReserve().getStartNanos() - MAX_REPORT_AGE_NANOS))
            || (trace.result() == PacketTrace.Result.DROP_RULE
                && dataPlane
                    .getSwitch(dataPlane.getSwitchIndex(reservation.getSource()))
                    .hasRefusedNarrowerMatchSince(
                        DataPlane.getIngressMatch(reservation),
                        resumptionNanos.getOrDefault(key, entry.firstReserve().getStartNanos()))),
        this,
        () ->
            "id %s was INSTALLED in revision %d, but its packets take %s"
                .formatted(reservation.getId(), reservation.getRevision(), trace));
  }

  /** A port whose gate is not written yet has no segment entry, which stops the same packets. */
  private boolean endsAtMissingGate(PacketTrace trace) {
    return !trace.directions().isEmpty()
        && gatedDirections.contains(trace.directions().getLast())
        && trace.pathRules().stream().noneMatch(rule -> rule.switchIndex() == trace.lastSwitch())
        && !networkHistory.isUsableSince(
            trace.directions().getLast() / 2, nanoClock.getAsLong() - MAX_REPORT_AGE_NANOS);
  }

  private boolean hasLostTables(int switchIndex, ClientCall<?, ?> firstReserve) {
    return dataPlane.getSwitch(switchIndex).hasLostTablesSince(firstReserve.getStartNanos());
  }

  private boolean hasLinkFailedSince(long nanos) {
    return !IntStream.range(0, dataPlane.getLinkCount())
        .allMatch(link -> networkHistory.isUsableSince(link, nanos));
  }

  /**
   * The released reservation is known if one reserve follows all others and precedes the release.
   */
  private void checkConfirmedRelease(ClientCall<?, ?> call, String id) {
    List<WriteOperation> writes = history.getWrites(id);
    long releaseTimestamp =
        writes.stream()
            .filter(write -> write.getLastAttempt().equals(call))
            .findFirst()
            .orElseThrow()
            .getStartTimestamp();
    List<WriteOperation> reserves =
        writes.stream()
            .filter(
                write -> write.getRequest() instanceof ReserveRequest && write.mayHaveTakenEffect())
            .toList();
    for (WriteOperation last : reserves) {
      if (last.getEndTimestamp() < releaseTimestamp
          && reserves.stream()
              .allMatch(
                  other -> other.equals(last) || other.getEndTimestamp() < last.getStartTimestamp())
          && last.getLastAttempt().getResponse() instanceof Reservation reservation
          && reservation.hasMatch()) {
        stopped.put(reservation.getMaxDelayUs(), reservation);
        checkStopped(reservation);
      }
    }
  }

  private void checkStopped(Reservation reservation) {
    listDirections(reservation).forEach(this::checkDirectionStopped);
  }

  private void checkDirectionStopped(Reservation reservation) {
    PacketTrace trace = dataPlane.tracePacket(reservation);
    InvariantViolation.check(
        !dataPlane.isDelivered(reservation, trace),
        this,
        () ->
            "the release of id %s is confirmed, but its packets take %s"
                .formatted(reservation.getId(), trace));
  }
}
