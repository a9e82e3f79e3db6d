package org.netquorum.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Stream;
import org.netquorum.local.EmbeddedCluster;
import org.netquorum.server.api.ApiServer;

/**
 * The training run of the AOT cache of controllers, emulators and benchmarks. It runs a small
 * cluster through writes, failures and flapping links. Later JVMs map its classes instead of
 * parsing and linking them, and compile its hot methods without profiling them again, so their
 * first failure runs no cold code (journal/aot-training.md).
 */
public final class StartupTraining {
  private static final int SWITCH_COUNT = 300;

  /** On a slower host, the cache gets what has run by then. */
  private static final Duration CLUSTER_TIMEOUT = Duration.ofSeconds(30);

  private static final String BENCH_OPTIONS =
      "--preload=4000 --rate=1000 --warm-up=0 --timeout=3 --rule-limit=2000 --skip-audit"
          + " --protected-share=0.1"
          + " --fail=500-1500=busiest-switch --fail=2000-3000=busiest-switch"
          + " --phase=duration=4 --phase=duration=1,flaps=2000 --phase=duration=2,rate=3000"
          // These reads are unary calls, whose code is too rare in the default mix to be compiled.
          + " --phase=duration=2,rate=2000,owner=100,links=50,topology=50";

  private StartupTraining() {}

  /** Takes a temporary directory. */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    Path directory = Path.of(arguments[0]);
    try (ApiServer _ = TrainingServer.startPlaintextServer(directory)) {
      ClientTraining.runCommands(arguments[0]);
    }
    var _ =
        Thread.ofPlatform()
            .start(() -> runCluster(directory.resolve("embedded")))
            .join(CLUSTER_TIMEOUT);
    System.exit(0);
  }

  private static void runCluster(Path directory) {
    try {
      EmbeddedCluster.start(directory, SWITCH_COUNT);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    String[] words =
        Stream.concat(
                Stream.of(
                    "bench",
                    "--directory=" + directory,
                    "--report=" + directory.resolve("report.json")),
                Stream.of(BENCH_OPTIONS.split(" ")))
            .toArray(String[]::new);
    Main.createCommandLine(words).execute(words);
  }
}
