package org.netquorum.consensus.simulation;

import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;

/** Runs a range of seeds: {@code FIRST_SEED SEED_COUNT THREAD_COUNT}. Exits with 1 on a failure. */
public final class SimulationMain {
  private static final int MAX_FAILURES = 20;

  private final AtomicLong nextSeed = new AtomicLong();
  private final AtomicLong passedCount = new AtomicLong();
  private final AtomicLong failedCount = new AtomicLong();
  private final AtomicLong operationCount = new AtomicLong();

  private SimulationMain() {}

  public static void main(String[] arguments) {
    if (arguments.length != 3) {
      System.err.println("usage: SimulationMain FIRST_SEED SEED_COUNT THREAD_COUNT");
      System.exit(2);
    }
    SimulationMain runner = new SimulationMain();
    long endSeed = Long.parseLong(arguments[0]) + Long.parseLong(arguments[1]);
    runner.nextSeed.set(Long.parseLong(arguments[0]));
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      for (int thread = 0; thread < Integer.parseInt(arguments[2]); thread++) {
        threads.execute(() -> runner.runSeeds(endSeed));
      }
    }
    System.out.printf(
        "%s runs passed, %s failed; %s operations checked%n",
        runner.passedCount, runner.failedCount, runner.operationCount);
    System.exit(runner.failedCount.get() == 0 ? 0 : 1);
  }

  private void runSeeds(long endSeed) {
    while (failedCount.get() < MAX_FAILURES) {
      long seed = nextSeed.getAndIncrement();
      if (seed >= endSeed) {
        return;
      }
      runSeed(seed);
    }
  }

  private void runSeed(long seed) {
    RegisterWorkload workload = new RegisterWorkload();
    try {
      Simulation.runSeed(seed, workload);
      passedCount.incrementAndGet();
    } catch (RuntimeException | AssertionError failure) {
      failedCount.incrementAndGet();
      new AssertionError("seed " + seed + " failed", failure).printStackTrace(System.out);
    }
    operationCount.addAndGet(workload.getCompletedCount());
  }
}
