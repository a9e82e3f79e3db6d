package org.netquorum.policy;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.netquorum.model.Member;
import org.netquorum.model.StateClass;
import org.netquorum.policy.Measurements.RegionReport;
import org.netquorum.policy.wire.DemandReport;
import org.netquorum.runtime.Scheduler;

/** Keeps a window of the controllers' reports at the leader, and sums them by region. */
final class DemandCollector {
  private record TimedReport(long receivedNanos, DemandReport report) {}

  private final Scheduler scheduler;

  /** The reports in the window, or else the last one. */
  private final Map<Integer, ArrayDeque<TimedReport>> reportsById = new HashMap<>();

  /** The last report that had round-trip times. */
  private final Map<Integer, DemandReport> roundTripsById = new HashMap<>();

  private final Map<StateClass, Long> lastReadNanos = new EnumMap<>(StateClass.class);

  DemandCollector(Scheduler scheduler) {
    this.scheduler = scheduler;
    clearReports();
  }

  /** Starts a leader's measurements; until reports arrive, it assumes that reads continue. */
  void clearReports() {
    reportsById.clear();
    roundTripsById.clear();
    lastReadNanos.put(StateClass.RESERVATION, scheduler.getNanos());
    lastReadNanos.put(StateClass.OWNERSHIP, scheduler.getNanos());
  }

  void recordReport(int senderId, DemandReport report) {
    long nowNanos = scheduler.getNanos();
    ArrayDeque<TimedReport> reports =
        reportsById.computeIfAbsent(senderId, _ -> new ArrayDeque<>());
    while (!reports.isEmpty() && !isInWindow(reports.getFirst(), nowNanos)) {
      reports.removeFirst();
    }
    reports.add(new TimedReport(nowNanos, report));
    if (report.getMinimumRoundTripMillisCount() > 0) {
      roundTripsById.put(senderId, report);
    }
    if (report.getReservationReads() > 0) {
      lastReadNanos.put(StateClass.RESERVATION, nowNanos);
    }
    if (report.getOwnershipReads() > 0) {
      lastReadNanos.put(StateClass.OWNERSHIP, nowNanos);
    }
  }

  long getReadAgeNanos(StateClass stateClass) {
    return scheduler.getNanos() - Objects.requireNonNull(lastReadNanos.get(stateClass));
  }

  /** Returns one report per element of {@code regions}, from the members that are {@code live}. */
  List<RegionReport> summarizeRegions(List<List<Member>> regions, IntPredicate live) {
    double[][] roundTripMillis = findMinimumRoundTrips(regions, live);
    replaceUnknownRoundTrips(roundTripMillis);
    List<RegionReport> summaries = new ArrayList<>();
    for (int index = 0; index < regions.size(); index++) {
      summaries.add(summarizeRegion(regions.get(index), live, roundTripMillis[index]));
    }
    return summaries;
  }

  private RegionReport summarizeRegion(
      List<Member> members, IntPredicate live, double[] roundTripMillis) {
    long nowNanos = scheduler.getNanos();
    List<Integer> candidateIds = new ArrayList<>();
    DoubleSummaryStatistics queueingMillis = new DoubleSummaryStatistics();
    OperationCounts reservation = OperationCounts.NONE;
    OperationCounts ownership = OperationCounts.NONE;
    long recentWriteCount = 0;
    int writingSeconds = 0;
    for (Member member : members) {
      ArrayDeque<TimedReport> reports = reportsById.get(member.id());
      if (reports == null || !live.test(member.id())) {
        continue;
      }
      for (TimedReport timed : reports) {
        if (isInWindow(timed, nowNanos)) {
          DemandReport report = timed.report();
          reservation =
              reservation.add(
                  new OperationCounts(report.getReservationReads(), report.getReservationWrites()));
          ownership =
              ownership.add(
                  new OperationCounts(report.getOwnershipReads(), report.getOwnershipWrites()));
        }
      }
      DemandReport last = reports.getLast().report();
      recentWriteCount += last.getRecentWriteCount();
      writingSeconds = Math.max(writingSeconds, last.getWritingSeconds());
      DemandReport roundTrips = roundTripsById.get(member.id());
      if (roundTrips != null) {
        queueingMillis.accept(roundTrips.getQueueingMillis());
        if (!last.getDraining()) {
          candidateIds.add(member.id());
        }
      }
    }
    return new RegionReport(
        candidateIds,
        Arrays.stream(roundTripMillis).boxed().toList(),
        queueingMillis.getAverage(),
        Map.of(StateClass.RESERVATION, reservation, StateClass.OWNERSHIP, ownership),
        recentWriteCount,
        writingSeconds);
  }

  /**
   * Returns the minimum over all pairs of controllers, in either direction; infinite if unknown.
   */
  private double[][] findMinimumRoundTrips(List<List<Member>> regions, IntPredicate live) {
    double[][] millis = new double[regions.size()][regions.size()];
    for (double[] row : millis) {
      Arrays.fill(row, Double.POSITIVE_INFINITY);
    }
    for (int source = 0; source < regions.size(); source++) {
      for (Member sender : regions.get(source)) {
        DemandReport report = roundTripsById.get(sender.id());
        if (report == null || !live.test(sender.id())) {
          continue;
        }
        for (int target = 0; target < regions.size(); target++) {
          double minimum = findMinimumRoundTrip(report, regions.get(target));
          millis[source][target] = Math.min(millis[source][target], minimum);
          millis[target][source] = millis[source][target];
        }
      }
    }
    return millis;
  }

  /** A region that nobody has measured yet must not look near to the others. */
  private static void replaceUnknownRoundTrips(double[][] millis) {
    double longestMillis =
        Arrays.stream(millis)
            .flatMapToDouble(Arrays::stream)
            .filter(Double::isFinite)
            .max()
            .orElse(0);
    for (int source = 0; source < millis.length; source++) {
      for (int target = 0; target < millis.length; target++) {
        if (!Double.isFinite(millis[source][target])) {
          millis[source][target] = source == target ? 0 : longestMillis;
        }
      }
    }
  }

  private static float findMinimumRoundTrip(DemandReport report, List<Member> targets) {
    float millis = Float.POSITIVE_INFINITY;
    for (Member target : targets) {
      if (target.id() < report.getMinimumRoundTripMillisCount()) {
        millis = Math.min(millis, report.getMinimumRoundTripMillis(target.id()));
      }
    }
    return millis;
  }

  private static boolean isInWindow(TimedReport timed, long nowNanos) {
    return nowNanos - timed.receivedNanos() < Measurements.WINDOW_NANOS;
  }
}
