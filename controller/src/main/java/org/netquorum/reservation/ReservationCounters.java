package org.netquorum.reservation;

import java.util.concurrent.atomic.AtomicLongArray;

/** Counts what makes writes and restorations slow. */
public final class ReservationCounters {
  /** One time series: a metric and the value of its label. */
  public enum Counter {
    ONE_ATTEMPT(Metric.WRITES, "1"),
    TWO_ATTEMPTS(Metric.WRITES, "2"),
    THREE_ATTEMPTS(Metric.WRITES, "3"),
    MORE_ATTEMPTS(Metric.WRITES, "4+"),
    PATH_CONFLICT(Metric.WRITE_RETRIES, "path_conflict"),
    REFUSAL_CONFLICT(Metric.WRITE_RETRIES, "refusal_conflict"),
    RESIZE_CONFLICT(Metric.WRITE_RETRIES, "resize_conflict"),
    BARRIER(Metric.WRITE_RETRIES, "barrier"),
    SUPERSEDED(Metric.WRITE_RETRIES, "superseded"),
    STALE_VIEW(Metric.WRITE_RETRIES, "stale_view"),
    PATH_LIMIT(Metric.WRITE_RETRIES, "path_limit"),
    RESEND(Metric.WRITE_RETRIES, "resend"),
    RESTORE_MOVED(Metric.RESTORE_ATTEMPTS, "moved"),
    RESTORE_CONFLICT(Metric.RESTORE_ATTEMPTS, "conflict"),
    RESTORE_OUTDATED(Metric.RESTORE_ATTEMPTS, "outdated"),
    RESTORE_NO_PATH(Metric.RESTORE_ATTEMPTS, "no_path"),
    REPAIR_PATH(Metric.LEADER_REPAIRS, "path"),
    REPAIR_REFUSAL(Metric.LEADER_REPAIRS, "refusal"),
    REPAIR_FAILED(Metric.LEADER_REPAIRS, "failed"),
    REPAIR_SKIPPED(Metric.LEADER_REPAIRS, "skipped");

    public final Metric metric;
    public final String labelValue;

    Counter(Metric metric, String labelValue) {
      this.metric = metric;
      this.labelValue = labelValue;
    }
  }

  /** A metric, whose name is the constant's in lower case. */
  public enum Metric {
    WRITES("attempts", "Writes that this controller took to a logged outcome"),
    WRITE_RETRIES(
        "cause",
        "Repeated attempts of writes; a conflict is a lost race, and a resend a lost proposal"),
    RESTORE_ATTEMPTS("result", "Restorations that this controller has attempted"),
    LEADER_REPAIRS(
        "result",
        "Searches of the leader for proposals that lost a race; skipped ones lacked time");

    public final String labelName;
    public final String help;

    Metric(String labelName, String help) {
      this.labelName = labelName;
      this.help = help;
    }
  }

  private final AtomicLongArray counts = new AtomicLongArray(Counter.values().length);

  /** Callable from any thread. */
  public long getCount(Counter counter) {
    return counts.get(counter.ordinal());
  }

  public void increment(Counter counter) {
    counts.incrementAndGet(counter.ordinal());
  }

  public void recordDecidedWrite(int attemptCount) {
    increment(
        switch (attemptCount) {
          case 1 -> Counter.ONE_ATTEMPT;
          case 2 -> Counter.TWO_ATTEMPTS;
          case 3 -> Counter.THREE_ATTEMPTS;
          default -> Counter.MORE_ATTEMPTS;
        });
  }
}
