package org.netquorum.policy;

import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.netquorum.model.Member;
import org.netquorum.model.PeerChannel;
import org.netquorum.model.PeerHealth;
import org.netquorum.model.Scheduler;
import org.netquorum.model.StateClass;
import org.netquorum.policy.wire.DemandReport;

/** Sends this controller's demand to the leader, and at the leader keeps a window of reports. */
final class DemandCollector {
  private static final long BUSY_PERIOD_NANOS = 200_000_000;
  private static final long IDLE_PERIOD_NANOS = 1_000_000_000;

  private record TimedReport(long receivedNanos, DemandReport report) {}

  private final Scheduler scheduler;
  private final CountingLog log;
  private final PeerChannel channel;
  private final PeerHealth health;
  private final BooleanSupplier draining;

  /** The reports in the window, or else the last one. */
  private final Map<Integer, ArrayDeque<TimedReport>> reportsById = new HashMap<>();

  private final Map<StateClass, Long> lastReadNanos = new EnumMap<>(StateClass.class);
  private long sentNanos;

  DemandCollector(
      Scheduler scheduler,
      CountingLog log,
      PeerChannel channel,
      PeerHealth health,
      BooleanSupplier draining) {
    this.scheduler = scheduler;
    this.log = log;
    this.channel = channel;
    this.health = health;
    this.draining = draining;
    channel.setReceiver((senderId, bytes) -> recordReport(senderId, DemandReport.parseFrom(bytes)));
    clearReports();
  }

  void start() {
    scheduler.repeat(BUSY_PERIOD_NANOS, this::sendReport);
  }

  /** Starts a leader's measurements; until reports arrive, it assumes that reads continue. */
  void clearReports() {
    reportsById.clear();
    lastReadNanos.put(StateClass.RESERVATION, scheduler.getNanos());
    lastReadNanos.put(StateClass.OWNERSHIP, scheduler.getNanos());
  }

  Map<StateClass, Long> getReadAgesNanos() {
    Map<StateClass, Long> ages = new EnumMap<>(lastReadNanos);
    ages.replaceAll((_, readNanos) -> scheduler.getNanos() - readNanos);
    return ages;
  }

  Measurements.Replica describeReplica(Member member, boolean live) {
    ArrayDeque<TimedReport> reports = reportsById.get(member.id());
    if (reports == null) {
      return new Measurements.Replica(
          member.id(), member.region(), live, false, Map.of(), Map.of());
    }
    Map<StateClass, OperationCounts> demands = new EnumMap<>(StateClass.class);
    for (TimedReport timed : reports) {
      if (isInWindow(timed)) {
        getDemands(timed.report())
            .forEach(
                (stateClass, demand) -> demands.merge(stateClass, demand, OperationCounts::add));
      }
    }
    DemandReport last = reports.getLast().report();
    return new Measurements.Replica(
        member.id(),
        member.region(),
        live,
        !last.getDraining(),
        last.getRoundTripMillisMap(),
        demands);
  }

  private void sendReport() {
    OperationCounts reservation = log.takeDemand(StateClass.RESERVATION);
    OperationCounts ownership = log.takeDemand(StateClass.OWNERSHIP);
    int leaderId = log.getLeaderId();
    boolean idle = reservation.add(ownership).equals(OperationCounts.NONE);
    if (leaderId == 0 || (idle && scheduler.getNanos() - sentNanos < IDLE_PERIOD_NANOS)) {
      return;
    }
    sentNanos = scheduler.getNanos();
    DemandReport.Builder report =
        DemandReport.newBuilder()
            .setReservationReads((int) reservation.reads())
            .setReservationWrites((int) reservation.writes())
            .setOwnershipReads((int) ownership.reads())
            .setOwnershipWrites((int) ownership.writes())
            .setDraining(draining.getAsBoolean());
    for (Member member : log.getMembers()) {
      report.putRoundTripMillis(member.id(), health.getRoundTripNanos(member.id()) / 1e6f);
    }
    if (leaderId == log.getLocalId()) {
      recordReport(leaderId, report.build());
    } else {
      channel.send(leaderId, report.build().toByteArray());
    }
  }

  private void recordReport(int senderId, DemandReport report) {
    ArrayDeque<TimedReport> reports =
        reportsById.computeIfAbsent(senderId, _ -> new ArrayDeque<>());
    reports.removeIf(timed -> !isInWindow(timed));
    reports.add(new TimedReport(scheduler.getNanos(), report));
    getDemands(report)
        .forEach((stateClass, demand) -> {
          if (demand.reads() > 0) {
            lastReadNanos.put(stateClass, scheduler.getNanos());
          }
        });
  }

  private boolean isInWindow(TimedReport timed) {
    return scheduler.getNanos() - timed.receivedNanos() < Measurements.WINDOW_NANOS;
  }

  private static Map<StateClass, OperationCounts> getDemands(DemandReport report) {
    return Map.of(
        StateClass.RESERVATION,
        new OperationCounts(report.getReservationReads(), report.getReservationWrites()),
        StateClass.OWNERSHIP,
        new OperationCounts(report.getOwnershipReads(), report.getOwnershipWrites()));
  }
}
