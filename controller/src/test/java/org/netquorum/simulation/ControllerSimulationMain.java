package org.netquorum.simulation;

import com.google.common.base.Throwables;
import java.io.PrintStream;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.stream.LongStream;
import org.netquorum.api.Reason;
import org.netquorum.consensus.simulation.InvariantViolation;

/** Runs a range of seeds, or traces one seed. Exits with 1 on a failure. */
public final class ControllerSimulationMain {
  private ControllerSimulationMain() {}

  public static void main(String[] arguments) {
    if (arguments.length > 0 && arguments[0].equals("--maintenance")) {
      runSeeds(MaintenanceSimulation::runSeed, Arrays.copyOfRange(arguments, 1, arguments.length));
    } else {
      runSeeds(ControllerSimulation::runSeed, arguments);
    }
  }

  private static void runSeeds(
      BiFunction<Long, PrintStream, ControllerSimulation.Result> simulation, String[] arguments) {
    if (arguments.length == 1) {
      System.out.println(simulation.apply(Long.parseLong(arguments[0]), System.out));
      System.exit(0);
    }
    if (arguments.length != 3) {
      System.err.println(
          "usage: ControllerSimulationMain [--maintenance] (SEED | FIRST_SEED SEED_COUNT THREAD_COUNT)");
      System.exit(2);
    }
    Map<Reason, Integer> callCounts = new ConcurrentSkipListMap<>();
    AtomicLong passedCount = new AtomicLong();
    long firstSeed = Long.parseLong(arguments[0]);
    long seedCount = Long.parseLong(arguments[1]);
    try (ExecutorService threads = Executors.newFixedThreadPool(Integer.parseInt(arguments[2]))) {
      LongStream.range(firstSeed, firstSeed + seedCount)
          .forEach(seed ->
              threads.execute(() -> {
                try {
                  simulation
                      .apply(seed, null)
                      .callCounts()
                      .forEach((reason, count) -> callCounts.merge(reason, count, Integer::sum));
                  passedCount.incrementAndGet();
                } catch (RuntimeException | Error failure) {
                  System.out.println(
                      "seed "
                          + seed
                          + " failed: "
                          + (failure instanceof InvariantViolation
                              ? failure.getMessage()
                              : Throwables.getStackTraceAsString(failure)));
                }
              }));
    }
    Integer successCount = callCounts.remove(Reason.REASON_UNSPECIFIED);
    System.out.printf(
        "%d runs passed, %s failed; %s calls succeeded; errors: %s%n",
        passedCount.get(),
        seedCount - passedCount.get(),
        Objects.requireNonNullElse(successCount, 0),
        callCounts);
    System.exit(passedCount.get() == seedCount ? 0 : 1);
  }
}
