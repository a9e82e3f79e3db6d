package org.netquorum.peers;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.netquorum.peers.RateSearch.Trial;

/** A local netquorum cluster. Every write waits for its rules, and every history is checked. */
final class NetquorumTarget implements RateSearch.Target, AutoCloseable {
  private static final int COMPILATION_SECONDS = 90;

  private final Path directory;
  private final Path clusterDirectory;
  private final List<String> workloadArguments;
  private final int durationSeconds;
  private int trialCount;
  private boolean closed;

  NetquorumTarget(Path directory, List<String> workloadArguments, int durationSeconds) {
    this.directory = directory;
    clusterDirectory = directory.resolve("cluster");
    this.workloadArguments = workloadArguments;
    this.durationSeconds = durationSeconds;
  }

  /** Runs {@code bin/netquorum}, and appends its output to {@code directory/commands.log}. */
  static void runCommand(Path directory, List<String> commonArguments, Object... arguments)
      throws IOException {
    List<String> command =
        new ArrayList<>(List.of(System.getProperty("netquorum.home") + "/bin/netquorum"));
    Arrays.stream(arguments).map(Object::toString).forEach(command::add);
    command.addAll(commonArguments);
    Path logFile = directory.resolve("commands.log");
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()));
    if (arguments[0].equals("bench")) {
      // Each trial is a new JVM. The optimizing compiler would take more CPU from the cluster than
      // it saves within a trial; see journal/history-checking.md.
      builder
          .environment()
          .merge("NETQUORUM_JAVA_OPTIONS", "-XX:TieredStopAtLevel=1", (old, added) -> added + " " + old);
    }
    if (builder.start().onExit().join().exitValue() != 0) {
      throw new IOException(String.join(" ", command) + " failed; see " + logFile);
    }
  }

  void startCluster(Path topologyFile, int memberCount) throws IOException {
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
    runCommand(
        directory,
        List.of(),
        "local",
        "up",
        "--directory",
        clusterDirectory,
        "--topology",
        topologyFile,
        "--controllers",
        memberCount);
    // Dozens of JVMs on one machine need minutes to compile their hot code.
    runBench(getFirstRate(), COMPILATION_SECONDS, directory.resolve("warm-up.json"));
  }

  @Override
  public int getFirstRate() {
    return 2500;
  }

  @Override
  public Trial runTrial(int ratePerSecond) throws IOException {
    Path reportFile = directory.resolve("report-" + ++trialCount + ".json");
    runBench(ratePerSecond, durationSeconds, reportFile);
    JsonNode report = new ObjectMapper().readTree(reportFile.toFile());
    return new Trial(
        ratePerSecond,
        report.get("writes_per_second").asDouble(),
        report.at("/write_ms/p50").asDouble(),
        report.at("/write_ms/p99").asDouble(),
        report.at("/failure_ms/count").asLong() + report.get("not_installed_count").asLong());
  }

  private void runBench(int ratePerSecond, int seconds, Path reportFile) throws IOException {
    Path historyFile = directory.resolve("history");
    runCommand(
        directory,
        workloadArguments,
        "bench",
        "--directory=" + clusterDirectory,
        "--report=" + reportFile,
        "--history=" + historyFile,
        "--rate=" + ratePerSecond,
        "--duration=" + seconds,
        "--warm-up=" + RateSearch.WARM_UP_SECONDS,
        "--controllers-per-region=1",
        "--committed-share=0",
        "--timeout=5",
        "--seed=" + trialCount);
    runCommand(directory, List.of(), "check", historyFile);
  }

  @Override
  public synchronized void close() {
    if (!closed) {
      closed = true;
      try {
        runCommand(directory, List.of(), "local", "down", "--directory", clusterDirectory);
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
    }
  }
}
