package org.netquorum.policy;

import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import org.netquorum.model.Member;
import org.netquorum.model.StateClass;
import org.netquorum.policy.wire.DemandReport;
import org.netquorum.runtime.PeerHealth;
import org.netquorum.runtime.Scheduler;

/**
 * Reports this controller's demand and its round-trip times to the leader. Until it has known a
 * leader, it reports to all members, so that each can rank the candidates of the first election.
 */
final class DemandReporter {
  private static final long PERIOD_NANOS = 200_000_000;
  private static final int PERIODS_PER_SECOND = 5;

  /** Queueing lengthens round trips, so the minimum of one to two such intervals is reported. */
  private static final int PERIODS_PER_INTERVAL = 30 * PERIODS_PER_SECOND;

  private final CountingLog log;
  private final PeerHealth health;
  private final BooleanSupplier draining;
  private final BiConsumer<Integer, DemandReport> sender;
  private final WriteHistory writeHistory = new WriteHistory();
  private float[] currentMinimumMillis = createMinimums();
  private float[] previousMinimumMillis = createMinimums();
  private long periodCount;
  private int reportedLeaderId;
  private float queueingMillis;

  /** {@code sender} receives the receiver's id and the report. */
  DemandReporter(
      CountingLog log,
      PeerHealth health,
      BooleanSupplier draining,
      BiConsumer<Integer, DemandReport> sender) {
    this.log = log;
    this.health = health;
    this.draining = draining;
    this.sender = sender;
  }

  void start(Scheduler scheduler) {
    scheduler.repeat(PERIOD_NANOS, this::sendReport);
  }

  private void sendReport() {
    boolean newSecond = ++periodCount % PERIODS_PER_SECOND == 0;
    if (newSecond) {
      writeHistory.startSecond();
    }
    int lastId = sampleRoundTrips();
    OperationCounts reservation = log.takeDemand(StateClass.RESERVATION);
    OperationCounts ownership = log.takeDemand(StateClass.OWNERSHIP);
    writeHistory.addWrites(reservation.writes());
    int leaderId = log.getLeaderId();
    boolean idle = reservation.add(ownership).equals(OperationCounts.NONE);
    boolean starting = leaderId == 0 && reportedLeaderId == 0;
    boolean complete = starting || newSecond || leaderId != reportedLeaderId;
    if ((leaderId == 0 && !starting) || (idle && !complete)) {
      return;
    }
    reportedLeaderId = leaderId;
    DemandReport.Builder report =
        DemandReport.newBuilder()
            .setReservationReads((int) reservation.reads())
            .setReservationWrites((int) reservation.writes())
            .setOwnershipReads((int) ownership.reads())
            .setOwnershipWrites((int) ownership.writes())
            .setQueueingMillis(queueingMillis)
            .setDraining(draining.getAsBoolean())
            .setRecentWriteCount(writeHistory.getWriteCount())
            .setWritingSeconds(writeHistory.getWritingSeconds());
    for (int id = 0; complete && id <= lastId; id++) {
      report.addMinimumRoundTripMillis(getMinimumMillis(id));
    }
    DemandReport built = report.build();
    if (starting) {
      log.getMembers().forEach(member -> sender.accept(member.id(), built));
    } else {
      sender.accept(leaderId, built);
    }
  }

  /** Returns the highest member id. */
  private int sampleRoundTrips() {
    if (periodCount % PERIODS_PER_INTERVAL == 0) {
      previousMinimumMillis = currentMinimumMillis;
      currentMinimumMillis = createMinimums();
    }
    int lastId = 0;
    DoubleSummaryStatistics excessMillis = new DoubleSummaryStatistics();
    for (Member member : log.getMembers()) {
      int id = member.id();
      long nanos = health.getRoundTripNanos(id);
      if (nanos > 0 && health.isAlive(id)) {
        currentMinimumMillis[id] = Math.min(currentMinimumMillis[id], nanos / 1e6f);
        excessMillis.accept(nanos / 1e6f - getMinimumMillis(id));
      }
      lastId = Math.max(lastId, id);
    }
    queueingMillis = (float) excessMillis.getAverage();
    return lastId;
  }

  private float getMinimumMillis(int id) {
    return Math.min(currentMinimumMillis[id], previousMinimumMillis[id]);
  }

  private static float[] createMinimums() {
    float[] millis = new float[Member.MAX_ID + 1];
    Arrays.fill(millis, Float.POSITIVE_INFINITY);
    return millis;
  }
}
