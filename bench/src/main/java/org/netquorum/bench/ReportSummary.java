package org.netquorum.bench;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;

/** Formats the main figures of a report for a terminal. */
public final class ReportSummary {
  private static final List<String> METRICS =
      List.of(
          "commit_ms",
          "install_ms",
          "healthy_commit_ms",
          "healthy_install_ms",
          "read_ms",
          "refusal_ms",
          "failure_ms",
          "restore_ms",
          "switchover_ms",
          "regional_switchover_ms",
          "view_age_ms",
          "event_visible_ms",
          "schedule_lag_ms");

  private ReportSummary() {}

  public static String formatReport(JsonNode report) {
    StringBuilder text = new StringBuilder();
    if (report.path("phases").size() > 1) {
      report
          .path("phases")
          .forEach(phase -> appendSection(text, phase.path("name").asText(), phase));
    }
    appendSection(text, "total", report);
    text.append(
        "  longest gap in writes %.0f ms; %,d reservations at the end%n"
            .formatted(
                report.path("longest_write_gap_ms").asDouble(),
                report.path("committed_ids").size()));
    if (report.has("rule_count")) {
      text.append(
          "  %,d rules, %,d static rules and %,d sentinels%n"
              .formatted(
                  report.path("rule_count").asLong(),
                  report.path("static_rule_count").asLong(),
                  report.path("sentinel_count").asLong()));
    }
    if (report.path("restoration").has("affected_count")) {
      text.append("  restoration %s%n".formatted(report.path("restoration")));
    }
    if (report.path("flap_reroute").has("affected_count")) {
      JsonNode summary = report.path("flap_reroute_ms");
      text.append(
          "  restoration off flapping links: p50 %.0f ms, p99 %.0f ms %s%n"
              .formatted(
                  summary.path("p50").asDouble(),
                  summary.path("p99").asDouble(),
                  report.path("flap_reroute")));
    }
    if (report.path("switchover").has("affected_count")) {
      text.append("  switchover %s%n".formatted(report.path("switchover")));
    }
    if (!report.path("failure_counts_by_start_second").isEmpty()) {
      text.append(
          "  failed requests by the second of their start %s%n"
              .formatted(report.path("failure_counts_by_start_second")));
    }
    return text.toString();
  }

  private static void appendSection(StringBuilder text, String name, JsonNode section) {
    text.append(
        "%s: %.1f s, %,.0f successful operations/s (%,.0f writes/s); outcomes %s%n"
            .formatted(
                name,
                section.path("duration_seconds").asDouble(),
                section.path("operations_per_second").asDouble(),
                section.path("writes_per_second").asDouble(),
                section.path("outcome_counts")));
    for (String metric : METRICS) {
      JsonNode summary = section.path(metric);
      if (summary.path("count").asLong() > 0) {
        text.append(
            "  %-22s p50 %9.1f  p99 %9.1f  max %9.1f  (%,d samples)%n"
                .formatted(
                    metric,
                    summary.path("p50").asDouble(),
                    summary.path("p99").asDouble(),
                    summary.path("max").asDouble(),
                    summary.path("count").asLong()));
      }
    }
  }
}
