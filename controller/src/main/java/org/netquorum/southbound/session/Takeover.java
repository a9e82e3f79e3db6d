package org.netquorum.southbound.session;

import java.util.BitSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.netquorum.model.Member;
import org.netquorum.runtime.Scheduler;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs when the connected switches that one log entry moved to this controller are reconciled. The
 * line names their previous owners, which tells a failover from a rebalancing. Switch thread only,
 * except for the constructor.
 */
public final class Takeover {
  private static final Logger LOG = LoggerFactory.getLogger(Takeover.class);

  /** The steps of a takeover; the time of each is that of the last switch to reach it. */
  public enum Step {
    FENCED,
    TABLES_READ,
    RECORDS_LOADED,
    RECONCILED
  }

  private final Scheduler scheduler;
  private final long logIndex;
  private final long startNanos;
  private final long[] elapsedMillisByStep = new long[Step.values().length];
  private final BitSet previousOwnerIds = new BitSet();
  private int pendingCount;
  private int reconciledCount;

  public Takeover(Scheduler scheduler, long logIndex) {
    this.scheduler = scheduler;
    this.logIndex = logIndex;
    startNanos = scheduler.getNanos();
  }

  public long getLogIndex() {
    return logIndex;
  }

  void addSwitch(int previousOwnerId) {
    pendingCount++;
    previousOwnerIds.set(previousOwnerId);
  }

  void recordStep(Step step) {
    elapsedMillisByStep[step.ordinal()] =
        TimeUnit.NANOSECONDS.toMillis(scheduler.getNanos() - startNanos);
    reconciledCount += step == Step.RECONCILED ? 1 : 0;
  }

  /** One switch is reconciled, disconnected or released. */
  void removeSwitch() {
    if (--pendingCount == 0 && reconciledCount > 0) {
      LOG.info(
          "Took over {} switches from {} at log index {}: fenced after {} ms, tables read after {}"
              + " ms, records loaded after {} ms, reconciled after {} ms",
          reconciledCount,
          previousOwnerIds.stream().mapToObj(Member::formatId).collect(Collectors.joining(", ")),
          logIndex,
          elapsedMillisByStep[Step.FENCED.ordinal()],
          elapsedMillisByStep[Step.TABLES_READ.ordinal()],
          elapsedMillisByStep[Step.RECORDS_LOADED.ordinal()],
          elapsedMillisByStep[Step.RECONCILED.ordinal()]);
    }
  }
}
