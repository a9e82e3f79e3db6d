package org.netquorum.bench;

import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;

/** Outcome counts and latency distributions of one subset of a run. Not thread-safe. */
final class Statistics {
  /** The lower-case name with "_ms" is the key in the report. */
  enum Metric {
    COMMIT,
    INSTALL,
    /** The subset of {@link #COMMIT} that {@link HealthyWrites} selects. */
    HEALTHY_COMMIT,
    /** The subset of {@link #INSTALL} that {@link HealthyWrites} selects. */
    HEALTHY_INSTALL,
    READ,
    RESTORE,
    /** Replaces {@link #RESTORE} for a reservation whose standby path has survived the failure. */
    SWITCHOVER,
    /** The subset of {@link #SWITCHOVER} whose failed path lay within one region. */
    REGIONAL_SWITCHOVER,
    /** From the start of a flap storm until a path has left the flapping links. */
    FLAP_REROUTE,
    VIEW_AGE,
    VIEW_READ,
    /** From a link change until every controller has shown it. */
    EVENT_VISIBLE,
    /** Writes with any outcome. */
    WRITE,
    /** Writes that the cluster refused with a definite answer, such as NO_CAPACITY. */
    REFUSAL,
    /** Requests that timed out or found the cluster unavailable. */
    FAILURE,
    /** From the scheduled start to the moment at which the dispatcher reached the operation. */
    SCHEDULE_LAG
  }

  static final String SUCCESS = "OK";

  private final int significantDigits;
  private final Map<Metric, Histogram> histograms = new EnumMap<>(Metric.class);
  private final Map<String, Long> outcomeCounts = new TreeMap<>();
  private long successfulWriteCount;

  Statistics(int significantDigits) {
    this.significantDigits = significantDigits;
  }

  void recordValue(Metric metric, long micros) {
    histograms
        .computeIfAbsent(metric, _ -> new Histogram(significantDigits))
        .recordValue(Math.max(0, micros));
  }

  void recordOutcome(String outcome, boolean write) {
    outcomeCounts.merge(outcome, 1L, Long::sum);
    if (write && outcome.equals(SUCCESS)) {
      successfulWriteCount++;
    }
  }

  /**
   * Returns the report's keys; with {@code includeEmpty}, also those of metrics without samples.
   */
  Map<String, Object> toReport(double seconds, boolean includeEmpty) {
    Map<String, Object> report = new LinkedHashMap<>();
    long requestCount = outcomeCounts.values().stream().mapToLong(Long::longValue).sum();
    report.put(
        "operations_per_second", computeRate(outcomeCounts.getOrDefault(SUCCESS, 0L), seconds));
    report.put("writes_per_second", computeRate(successfulWriteCount, seconds));
    report.put("requests_per_second", computeRate(requestCount, seconds));
    report.put("outcome_counts", outcomeCounts);
    for (Metric metric : Metric.values()) {
      if (includeEmpty || histograms.containsKey(metric)) {
        Histogram histogram =
            histograms.computeIfAbsent(metric, _ -> new Histogram(significantDigits));
        Map<String, Object> summary = new LinkedHashMap<>();
        summary.put("p50", histogram.getValueAtPercentile(50) / 1e3);
        summary.put("p99", histogram.getValueAtPercentile(99) / 1e3);
        summary.put("max", histogram.getMaxValue() / 1e3);
        summary.put("count", histogram.getTotalCount());
        report.put(metric.name().toLowerCase(Locale.ROOT) + "_ms", summary);
      }
    }
    return report;
  }

  private static double computeRate(long count, double seconds) {
    return seconds > 0 ? Math.round(count * 10.0 / seconds) / 10.0 : 0;
  }
}
