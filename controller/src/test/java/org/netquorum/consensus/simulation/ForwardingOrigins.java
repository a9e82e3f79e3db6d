package org.netquorum.consensus.simulation;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.netquorum.consensus.ReplicatedLog;
import org.netquorum.model.StateClass;

/**
 * Writes the way reservations do: an origin sends each write to the proposal target, outside the
 * log, and again when the target changes. The target holds it until it leads. There are no
 * timeouts.
 */
final class ForwardingOrigins {
  private static final int WRITE_PERIOD_MILLIS = 4;

  private final class Origin implements ReplicatedLog.Listener {
    final SimulatedController controller;
    final Set<ByteString> outstandingWrites = new LinkedHashSet<>();
    final List<ByteString> heldWrites = new ArrayList<>();
    long completedMillis;

    Origin(SimulatedController controller) {
      this.controller = controller;
    }

    @Override
    public void onProposalTargetChanged() {
      outstandingWrites.forEach(this::sendWrite);
    }

    @Override
    public void onLeaderChanged() {
      proposeHeldWrites();
    }

    void startWrite() {
      measureGap();
      if (!controller.getLog().isReady()) {
        refusedCount++;
        return;
      }
      ByteString write = scenario.workload.createCommand(Scenario.KEY);
      outstandingWrites.add(write);
      var _ =
          scenario
              .workload
              .observeWrite(controller, StateClass.RESERVATION, Scenario.KEY, write)
              .thenRun(() -> completeWrite(write));
      sendWrite(write);
    }

    void completeWrite(ByteString write) {
      outstandingWrites.remove(write);
      measureGap();
      completedMillis = scenario.getMillis();
    }

    void measureGap() {
      if (completedMillis > 0) {
        longestGapMillis = Math.max(longestGapMillis, scenario.getMillis() - completedMillis);
      }
    }

    void sendWrite(ByteString write) {
      int targetId = controller.getLog().getProposalTargetId();
      Origin target = origins.get(targetId - 1);
      scenario
          .cluster
          .getEvents()
          .schedule(
              scenario.network.getDelayNanos(controller.getId(), targetId),
              () -> {
                target.heldWrites.add(write);
                target.proposeHeldWrites();
              });
    }

    void proposeHeldWrites() {
      if (controller.isRunning() && controller.isLeader()) {
        heldWrites.forEach(write ->
            controller.getLog().propose(StateClass.RESERVATION, new long[] {Scenario.KEY}, write));
        heldWrites.clear();
      }
    }
  }

  private final Scenario scenario;
  private final List<Origin> origins;
  private long longestGapMillis;
  private int refusedCount;

  ForwardingOrigins(Scenario scenario) {
    this.scenario = scenario;
    origins = scenario.cluster.getControllers().stream().map(Origin::new).toList();
    origins.forEach(origin -> origin.controller.getLog().addListener(origin));
  }

  /** Writes at the last controller of each region, if it runs. */
  void runWrites(long durationMillis) {
    int regionSize = scenario.cluster.getSettings().regionSize();
    for (long millis = 0; millis < durationMillis; millis += WRITE_PERIOD_MILLIS) {
      origins.stream()
          .filter(origin ->
              origin.controller.getId() % regionSize == 0 && origin.controller.isRunning())
          .forEach(Origin::startWrite);
      scenario.runFor(WRITE_PERIOD_MILLIS);
    }
  }

  /** Returns the longest time without an acknowledgement at one origin, after its first. */
  long getLongestGapMillis() {
    return longestGapMillis;
  }

  /** Returns the writes that were refused or are still unanswered. */
  int countFailedWrites() {
    return refusedCount
        + origins.stream().mapToInt(origin -> origin.outstandingWrites.size()).sum();
  }
}
