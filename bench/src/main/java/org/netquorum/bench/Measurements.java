package org.netquorum.bench;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.netquorum.api.Quorum;
import org.netquorum.api.Reason;
import org.netquorum.api.ReservationState;
import org.netquorum.bench.RequestSender.Result;
import org.netquorum.bench.Statistics.Metric;

/**
 * The measurements of one run: in total, per kind of request, per phase (by scheduled start), and
 * per interval of the timeline (by completion). Operations before time 0 are left out. Thread-safe.
 */
final class Measurements {
  private static final long NOT_WAITING = -1;

  private record PhaseStatistics(
      Phase phase, Statistics statistics, Map<Operation.Kind, Statistics> statisticsByKind) {}

  private record Interval(Statistics statistics, Map<String, Object> quorums) {}

  private final long intervalMicros;
  private final Statistics total = new Statistics(3);
  private final Map<Operation.Kind, Statistics> statisticsByKind =
      new EnumMap<>(Operation.Kind.class);
  private final NavigableMap<Long, PhaseStatistics> phasesByStart = new TreeMap<>();
  private final NavigableMap<Long, Interval> intervalsByIndex = new TreeMap<>();
  private final Map<Long, Long> notInstalledCountsByPhaseStart = new TreeMap<>();
  private final Map<String, Long> unmeasuredOutcomeCounts = new TreeMap<>();
  private final Map<Long, Long> longestGapMicrosByPhaseStart = new TreeMap<>();
  private final NavigableMap<Long, Long> failureCountsByStartSecond = new TreeMap<>();
  private long originMicros;
  private long durationMicros;
  private long notInstalledCount;
  private int pendingWriteCount;
  private long waitingSinceMicros = NOT_WAITING;
  private long longestGapMicros;

  Measurements(List<Phase> phases, long intervalMicros) {
    this.intervalMicros = intervalMicros;
    for (Phase phase : phases) {
      phasesByStart.put(
          durationMicros,
          new PhaseStatistics(phase, new Statistics(3), new EnumMap<>(Operation.Kind.class)));
      durationMicros += phase.getDurationMicros();
    }
  }

  synchronized void setOrigin(long micros) {
    originMicros = micros;
  }

  synchronized void recordStart(Operation operation) {
    if (operation.atMicros() < 0) {
      return;
    }
    durationMicros = Math.max(durationMicros, operation.atMicros());
    long lagMicros = MicrosClock.getMicros() - originMicros - operation.atMicros();
    total.recordValue(Metric.SCHEDULE_LAG, lagMicros);
    Map.Entry<Long, PhaseStatistics> phase = phasesByStart.floorEntry(operation.atMicros());
    if (phase != null) {
      phase.getValue().statistics().recordValue(Metric.SCHEDULE_LAG, lagMicros);
    }
    if (operation.kind().isWrite()) {
      pendingWriteCount++;
      if (waitingSinceMicros == NOT_WAITING) {
        waitingSinceMicros = operation.atMicros();
      }
    }
  }

  /** Counts an operation whose timeout passed before the dispatcher could send it. */
  synchronized void recordNotSent(Operation operation) {
    recordOutcome(
        operation, "NOT_SENT", Metric.FAILURE, MicrosClock.getMicros() - originMicros, Double.NaN);
  }

  synchronized void recordResult(Operation operation, ReservationState waitFor, Result result) {
    boolean success = result.reason() == Reason.REASON_UNSPECIFIED;
    boolean answered = result.isAnswer();
    Operation.Kind kind = operation.kind();
    Metric metric;
    if (!answered) {
      metric = Metric.FAILURE;
    } else if (!kind.isWrite()) {
      metric = kind.isViewRead() ? Metric.VIEW_READ : Metric.READ;
    } else if (success) {
      metric = waitFor == ReservationState.COMMITTED ? Metric.COMMIT : Metric.INSTALL;
    } else {
      metric = Metric.REFUSAL;
    }
    long endMicros = result.endMicros() - originMicros;
    recordOutcome(
        operation,
        success ? Statistics.SUCCESS : result.reason().name(),
        metric,
        endMicros,
        result.ageMillis());
    if (operation.atMicros() >= 0 && kind.isWrite()) {
      if (metric == Metric.INSTALL && kind != Operation.Kind.RELEASE && !result.installed()) {
        notInstalledCount++;
        Long phaseStartMicros = phasesByStart.floorKey(operation.atMicros());
        if (phaseStartMicros != null) {
          notInstalledCountsByPhaseStart.merge(phaseStartMicros, 1L, Long::sum);
        }
      }
      recordWriteEnd(endMicros, success, answered);
    }
  }

  private void recordOutcome(
      Operation operation, String outcome, Metric metric, long endMicros, double ageMillis) {
    if (operation.atMicros() < 0) {
      unmeasuredOutcomeCounts.merge(outcome, 1L, Long::sum);
      return;
    }
    if (metric == Metric.FAILURE) {
      failureCountsByStartSecond.merge(operation.atMicros() / 1_000_000, 1L, Long::sum);
    } else {
      durationMicros = Math.max(durationMicros, endMicros);
    }
    for (Statistics statistics : selectSubsets(operation.kind(), operation.atMicros(), endMicros)) {
      statistics.recordOutcome(outcome, operation.kind().isWrite());
      statistics.recordValue(metric, endMicros - operation.atMicros());
      if (operation.kind().isWrite()) {
        statistics.recordValue(Metric.WRITE, endMicros - operation.atMicros());
      }
      if (!Double.isNaN(ageMillis)) {
        statistics.recordValue(Metric.VIEW_AGE, Math.round(ageMillis * 1000));
      }
    }
  }

  private static Statistics getKindStatistics(
      Map<Operation.Kind, Statistics> statisticsByKind, Operation.Kind kind) {
    return statisticsByKind.computeIfAbsent(kind, _ -> new Statistics(3));
  }

  private static Map<String, Object> reportKinds(
      Map<Operation.Kind, Statistics> statisticsByKind, double seconds) {
    Map<String, Object> kinds = new LinkedHashMap<>();
    statisticsByKind.forEach(
        (kind, statistics) -> kinds.put(kind.getLabel(), statistics.toReport(seconds, false)));
    return kinds;
  }

  /** A gap is a time during which writes wait or fail, and none is acknowledged. */
  private void recordWriteEnd(long endMicros, boolean success, boolean answered) {
    long gapMicros = endMicros - waitingSinceMicros;
    longestGapMicros = Math.max(longestGapMicros, gapMicros);
    Long phaseStartMicros = phasesByStart.floorKey(waitingSinceMicros);
    if (phaseStartMicros != null) {
      longestGapMicrosByPhaseStart.merge(phaseStartMicros, gapMicros, Math::max);
    }
    if (--pendingWriteCount == 0 && answered) {
      waitingSinceMicros = NOT_WAITING;
    } else if (success) {
      waitingSinceMicros = Math.max(waitingSinceMicros, endMicros);
    }
  }

  /** Records an operation under a further metric. {@code endMicros} is absolute. */
  synchronized void recordLatency(
      Metric metric, Operation.Kind kind, long atMicros, long endMicros) {
    for (Statistics statistics : selectSubsets(kind, atMicros, endMicros - originMicros)) {
      statistics.recordValue(metric, endMicros - originMicros - atMicros);
    }
  }

  /** Records a value that belongs to no operation of the workload. The times are absolute. */
  synchronized void recordSample(
      Metric metric, long startMicros, long endMicros, long valueMicros) {
    if (startMicros >= originMicros) {
      selectSubsets(startMicros - originMicros, endMicros - originMicros)
          .forEach(statistics -> statistics.recordValue(metric, valueMicros));
    }
  }

  synchronized void recordQuorums(List<Quorum> quorums) {
    long nowMicros = MicrosClock.getMicros() - originMicros;
    if (nowMicros >= 0) {
      for (Quorum quorum : quorums) {
        getInterval(nowMicros)
            .quorums()
            .put(
                quorum.getClass_(),
                Map.of(
                    "write_quorum",
                    quorum.getWriteQuorum(),
                    "read_quorum",
                    quorum.getReadQuorum()));
      }
    }
  }

  private List<Statistics> selectSubsets(Operation.Kind kind, long startMicros, long endMicros) {
    List<Statistics> subsets = selectSubsets(startMicros, endMicros);
    subsets.add(getKindStatistics(statisticsByKind, kind));
    Map.Entry<Long, PhaseStatistics> phase = phasesByStart.floorEntry(startMicros);
    if (phase != null) {
      subsets.add(getKindStatistics(phase.getValue().statisticsByKind(), kind));
    }
    return subsets;
  }

  private List<Statistics> selectSubsets(long startMicros, long endMicros) {
    List<Statistics> subsets = new ArrayList<>(5);
    subsets.add(total);
    subsets.add(getInterval(endMicros).statistics());
    Map.Entry<Long, PhaseStatistics> phase = phasesByStart.floorEntry(startMicros);
    if (phase != null) {
      subsets.add(phase.getValue().statistics());
    }
    return subsets;
  }

  private Interval getInterval(long micros) {
    return intervalsByIndex.computeIfAbsent(
        micros / intervalMicros, _ -> new Interval(new Statistics(2), new TreeMap<>()));
  }

  synchronized String formatUnmeasuredOutcomes() {
    return unmeasuredOutcomeCounts.toString();
  }

  synchronized Map<String, Object> toReport() {
    double seconds = durationMicros / 1e6;
    Map<String, Object> report = total.toReport(seconds, true);
    report.put("duration_seconds", seconds);
    report.put("longest_write_gap_ms", longestGapMicros / 1e3);
    report.put("not_installed_count", notInstalledCount);
    report.put("unmeasured_outcome_counts", unmeasuredOutcomeCounts);
    report.put("failure_counts_by_start_second", failureCountsByStartSecond);
    report.put("operations", reportKinds(statisticsByKind, seconds));
    List<Object> phases = new ArrayList<>();
    phasesByStart.forEach((startMicros, entry) -> {
      Map<String, Object> row = entry.statistics().toReport(entry.phase().seconds(), false);
      row.put("name", entry.phase().name());
      row.put("at_ms", startMicros / 1e3);
      row.put(
          "longest_write_gap_ms", longestGapMicrosByPhaseStart.getOrDefault(startMicros, 0L) / 1e3);
      row.put("not_installed_count", notInstalledCountsByPhaseStart.getOrDefault(startMicros, 0L));
      row.put("duration_seconds", entry.phase().seconds());
      row.put("operations", reportKinds(entry.statisticsByKind(), entry.phase().seconds()));
      phases.add(row);
    });
    report.put("phases", phases);
    List<Object> timeline = new ArrayList<>();
    long lastIndex = intervalsByIndex.isEmpty() ? -1 : intervalsByIndex.lastKey();
    for (long index = 0; index <= lastIndex; index++) {
      Interval interval = getInterval(index * intervalMicros);
      Map<String, Object> row = interval.statistics().toReport(intervalMicros / 1e6, false);
      row.put("at_ms", index * intervalMicros / 1000);
      row.put("quorums", interval.quorums());
      timeline.add(row);
    }
    report.put("timeline", timeline);
    return report;
  }
}
