package org.netquorum.simulation;

import java.util.PriorityQueue;

/**
 * The cores of one or several hosts. A task takes effect when it starts, and its thread then runs
 * nothing else until a core has spent the task's cost. The cores serve the tasks in arrival order.
 */
public final class SimulatedCpu {
  /**
   * The CPU time of each unit of work, in nanoseconds.
   *
   * @param taskNanos any task of a thread, including a timer and a received message
   * @param poolTaskNanos a task of a worker pool, in addition
   * @param peerByteNanos a byte of a message from a controller
   * @param switchMessageNanos an OpenFlow message in either direction
   * @param recordChangeNanos a changed reservation on the state thread
   * @param decisionNanos a decision on the leader's admission thread
   */
  public record Costs(
      long taskNanos,
      long poolTaskNanos,
      long peerByteNanos,
      long switchMessageNanos,
      long recordChangeNanos,
      long decisionNanos) {
    static final Costs NONE = new Costs(0, 0, 0, 0, 0, 0);

    /**
     * Returns the approximate costs of the reference network, for a scenario with {@code 1 / scale}
     * of its switches, reservations and rates. Timers do not become rarer, so a task's cost stays.
     */
    public static Costs createScaled(int scale) {
      return new Costs(
          2_000, 40_000L * scale, 2, 15_000L * scale, 10_000L * scale, 20_000L * scale);
    }
  }

  private final Costs costs;
  private final PriorityQueue<Long> coreFreeNanos = new PriorityQueue<>();
  private long usedNanos;

  public SimulatedCpu(int coreCount, Costs costs) {
    this.costs = costs;
    for (int core = 0; core < coreCount; core++) {
      coreFreeNanos.add(0L);
    }
  }

  /** Returns the CPU time of all tasks so far. */
  public long getUsedNanos() {
    return usedNanos;
  }

  Costs getCosts() {
    return costs;
  }

  /** Occupies the first free core for {@code costNanos}, and returns the time of the end. */
  long reserveCore(long nowNanos, long costNanos) {
    long endNanos = Math.max(nowNanos, coreFreeNanos.remove()) + costNanos;
    coreFreeNanos.add(endNanos);
    usedNanos += costNanos;
    return endNanos;
  }
}
