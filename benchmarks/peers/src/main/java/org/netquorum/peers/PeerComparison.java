package org.netquorum.peers;

import java.util.Collections;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.netquorum.peers.RateSearch.Trial;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The entry point of {@code benchmarks/compare-peers}. */
@Command(
    name = "compare-peers",
    description =
        "Finds the highest write rate with p99 under 250 ms of each system, one after another.",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    sortOptions = false)
public final class PeerComparison implements Callable<Integer> {
  enum Product {
    ETCD,
    ZOOKEEPER,
    NETQUORUM
  }

  record Row(Product system, int memberCount, Trial best, List<Trial> trials, String error) {}

  @Option(
      names = "--directory",
      required = true,
      description = "A new directory on the disk to measure; receives data, logs and results.json.")
  private Path directory;

  @Option(names = "--members", split = ",", defaultValue = "5,48")
  private List<Integer> memberCounts;

  @Option(names = "--systems", split = ",", defaultValue = "etcd,zookeeper,netquorum")
  private List<Product> systems;

  @Option(names = "--switches", description = "The size of the generated network.")
  private int switchCount = 30_000;

  @Option(
      names = "--topology",
      description = "A topology file to use instead of a generated network.")
  private Path topologyFile;

  @Option(names = "--zipf", description = "Skew of the endpoints; 0 is uniform.")
  private double zipfExponent = 0.8;

  @Option(names = "--duration", description = "Measured seconds per trial.")
  private int durationSeconds = 10;

  @Option(names = "--trace-writes", description = "Writes for all trials of one peer.")
  private int traceWriteCount = 1_500_000;

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new PeerComparison())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .execute(arguments));
  }

  @Override
  public Integer call() throws IOException {
    directory = Files.createDirectory(directory.toAbsolutePath());
    if (topologyFile == null) {
      topologyFile = directory.resolve("topology.json");
      NetquorumTarget.runCommand(
          directory, List.of(), "topology", "generate", "--switches", switchCount, topologyFile);
    }
    Path traceFile = directory.resolve("trace.jsonl");
    NetquorumTarget.runCommand(
        directory,
        getWorkloadArguments(),
        "bench",
        "trace",
        "--topology",
        topologyFile,
        "--output",
        traceFile,
        "--paths",
        "--warm-up",
        0,
        "--duration",
        1,
        "--rate",
        traceWriteCount);
    List<Row> rows = new ArrayList<>();
    for (int memberCount : memberCounts) {
      for (Product system : systems) {
        if (system == Product.NETQUORUM && memberCount < Collections.max(memberCounts)) {
          continue;
        }
        rows.add(measureSystem(system, memberCount, traceFile));
        new ObjectMapper()
            .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .writerWithDefaultPrettyPrinter()
            .writeValue(directory.resolve("results.json").toFile(), rows);
      }
    }
    System.out.printf(
        "%-10s %7s %9s %8s %8s%n", "system", "members", "writes/s", "p50 ms", "p99 ms");
    for (Row row : rows) {
      Trial best = row.best();
      System.out.printf(
          "%-10s %7d %,9.0f %8.1f %8.1f %s%n",
          row.system(),
          row.memberCount(),
          best.writesPerSecond(),
          best.p50Millis(),
          best.p99Millis(),
          row.error());
    }
    System.out.println("etcd and ZooKeeper compute no paths and install no rules.");
    return rows.stream().allMatch(row -> row.error().isEmpty()) ? 0 : 1;
  }

  private List<String> getWorkloadArguments() {
    return List.of(
        "--mix", "reserve=37,resize=26,release=37", "--zipf", Double.toString(zipfExponent));
  }

  private Row measureSystem(Product system, int memberCount, Path traceFile) throws IOException {
    System.err.println(system + " with " + memberCount + " members");
    Path systemDirectory =
        Files.createDirectory(
            directory.resolve(system.name().toLowerCase(Locale.ROOT) + "-" + memberCount));
    List<Trial> trials = new ArrayList<>();
    String error = "";
    try {
      if (system == Product.NETQUORUM) {
        try (NetquorumTarget target =
            new NetquorumTarget(systemDirectory, getWorkloadArguments(), durationSeconds)) {
          target.startCluster(topologyFile, memberCount);
          RateSearch.runTrials(target, trials);
        }
      } else {
        try (LinkStore store =
            system == Product.ETCD
                ? new EtcdStore(systemDirectory, memberCount)
                : new ZooKeeperStore(systemDirectory, memberCount)) {
          RateSearch.runTrials(new StoreTarget(store, traceFile, durationSeconds), trials);
        }
      }
    } catch (Exception failure) {
      // The other systems are still measured, and the row shows that its search is incomplete.
      failure.printStackTrace();
      error = "incomplete: " + failure.getMessage();
    }
    Trial best =
        trials.stream()
            .filter(Trial::isSustained)
            .max(Comparator.comparingDouble(Trial::writesPerSecond))
            .orElse(new Trial(0, 0, 0, 0, 0));
    return new Row(system, memberCount, best, trials, error);
  }
}
