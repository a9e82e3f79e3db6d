package org.netquorum.bench;

import static org.netquorum.config.Ranges.requireRange;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The command-line options of a run that do not describe a generated workload. */
public final class BenchOptions {
  @Option(
      names = "--trace",
      paramLabel = "FILE",
      description = "Replays this trace instead of a generated workload.")
  @Nullable Path traceFile;

  @Option(
      names = "--faults",
      paramLabel = "FILE",
      description = "Injects these controller faults into a local cluster.")
  @Nullable Path faultsFile;

  @Option(
      names = "--history",
      paramLabel = "FILE",
      description = "Records a history for the check command.")
  @Nullable Path historyFile;

  @Option(
      names = "--fail",
      paramLabel = "AT_MS[-UNTIL_MS]=ELEMENT",
      description =
          "Fails busiest-switch, busiest-link, SWITCH or SWITCH:PORT, until the end by default.")
  List<String> failures = new ArrayList<>();

  @Option(
      names = "--flap-links",
      paramLabel = "N",
      description = "Links that take part in --flaps. Default: 5%% of the links.")
  int flappingLinkCount;

  @Option(
      names = "--rule-limit",
      paramLabel = "N",
      description = "Limits each switch to N rule changes per second after the preload.")
  int ruleChangesPerSecond;

  @Option(
      names = "--watch-events",
      description = "Toggles one link, and measures the time until every controller shows it.")
  boolean watchEvents;

  @Option(
      names = "--committed-share",
      paramLabel = "SHARE",
      description = "Share of writes that wait for COMMITTED only. Default: ${DEFAULT-VALUE}.")
  double committedShare = 0.1;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "Per request, retries included. Default: ${DEFAULT-VALUE}.")
  double timeoutSeconds = 10;

  @Option(names = "--max-in-flight", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  int maxInFlightCount = 20_000;

  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "I/O threads of the client. Default: ${DEFAULT-VALUE}.")
  int threadCount = 3;

  @Option(
      names = "--controllers-per-region",
      paramLabel = "N",
      description =
          "Sends a region's requests to N of its controllers while they answer. Default: all.")
  int controllersPerRegion = Integer.MAX_VALUE;

  @Option(
      names = "--interval-ms",
      paramLabel = "N",
      description = "Resolution of the timeline. Default: ${DEFAULT-VALUE}.")
  int intervalMillis = 500;

  @Option(
      names = "--start-at-ms",
      paramLabel = "EPOCH_MS",
      description =
          "Starts the warm-up at this Unix time, or after the preload if that ends later. Aligns concurrent bench processes.")
  long startEpochMillis;

  @Option(
      names = "--skip-audit",
      description =
          "Skips the final comparison of rules and bookings, which needs an idle cluster. For all but the last of concurrent bench processes.")
  boolean skipAudit;

  @Option(
      names = "--shard",
      paramLabel = "NUMBER/COUNT",
      description =
          "Runs as one of COUNT processes that a launcher synchronizes through standard input.")
  @Nullable String shard;

  void validateValues() {
    requireRange("--committed-share", committedShare, 0, 1);
    requireRange("--timeout", timeoutSeconds, 0.001, 3600);
    requireRange("--max-in-flight", maxInFlightCount, 1, 1_000_000);
    requireRange("--threads", threadCount, 1, 64);
    requireRange("--controllers-per-region", controllersPerRegion, 1, Integer.MAX_VALUE);
    requireRange("--interval-ms", intervalMillis, 10, 3_600_000);
    requireRange("--flap-links", flappingLinkCount, 0, Integer.MAX_VALUE);
    requireRange("--rule-limit", ruleChangesPerSecond, 0, Integer.MAX_VALUE);
  }
}
