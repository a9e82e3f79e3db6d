package org.netquorum.southbound;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.netquorum.model.ExpectedFailures;
import org.netquorum.southbound.openflow.ControllerMessage;
import org.netquorum.southbound.openflow.Role;

/** OUTAGE-171. The work that precedes the first confirmation of a new owner, and its order. */
class TakeoverWorkTest {
  private final DataPlaneFixture fixture = DataPlaneFixture.start(SeededBug.NONE);
  private final FakeController successor = fixture.getController(3);

  @Test
  void ownerWithoutAConnectionLoadsNoRecordsUntilTheSwitchConnects() {
    int slot = fixture.reserve(null, 100, 0, 1, 2);
    fixture.events.runFor(1000);
    fixture.getSwitch(0).findConnection(successor).close();
    fixture.events.runFor(100);
    int expectedCount = successor.recordScanCount;
    fixture.assignOwner(0, successor.id);
    fixture.reroute(slot, 100, 0, 3, 2);
    fixture.events.runFor(1000);
    assertEquals(expectedCount, successor.recordScanCount);

    fixture.connectAll();
    fixture.events.runFor(3000);
    assertTrue(fixture.records.get(slot).isConfirmed());
    fixture.invariants.checkConverged();
  }

  @Test
  void switchThatAWriteAwaitsIsReconciledFirst() {
    fixture.events.runFor(1000);
    successor.attachedSwitches.clear();
    List.of(0, 1, 3, 4).forEach(switchIndex -> fixture.assignOwner(switchIndex, successor.id));
    fixture.reserve(null, 100, 2, 4);
    fixture.events.runFor(1000);
    assertEquals(4, successor.attachedSwitches.size());
    assertTrue(successor.attachedSwitches.indexOf(4) < 2, successor.attachedSwitches.toString());
  }

  @Test
  void standbyThatReadsTheGenerationJustBeforeTheFencingCausesNoComparison() {
    fixture.events.runFor(3500);
    List<ControllerMessage> messages = new ArrayList<>();
    fixture.getSwitch(0).messageLoss = message -> !messages.add(message);
    FakeController standby = fixture.getController(2);
    successor.scheduler.setPaused(true);
    fixture.assignOwner(0, successor.id);
    assertTrue(
        fixture.events.runUntil(
            1000, () -> messages.contains(new ControllerMessage.RoleRequest(Role.NO_CHANGE, 0))));

    // The standby handles the reply to its read after the fencing.
    standby.scheduler.setPaused(true);
    successor.scheduler.setPaused(false);
    fixture.events.runFor(100);
    standby.scheduler.setPaused(false);
    fixture.events.runFor(3000);
    assertFalse(messages.stream().anyMatch(ControllerMessage.WriteMarker.class::isInstance));
  }

  /** The view waits for that task. Its allocations measure its work without a clock. */
  @Test
  void taskThatComparesAListingDoesNotGrowWithTheReservations() {
    long smallBytes = measureComparisonBytes(100);
    long largeBytes = measureComparisonBytes(1000);
    ExpectedFailures.expectFailure(
        "OUTAGE-7",
        "largeBytes is",
        () -> assertTrue(largeBytes < 2 * smallBytes, "largeBytes is " + largeBytes));
  }

  /** Returns the allocations of the task in which a new owner compares the rules of an ingress. */
  private long measureComparisonBytes(int reservationCount) {
    while (fixture.records.size() < reservationCount) {
      fixture.reserve(null, 1, 0, 1);
    }
    fixture.assignOwner(0, 1);
    fixture.events.runFor(3000);
    successor.attachedSwitches.clear();
    fixture.assignOwner(0, successor.id);
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long[] taskStartBytes = {0};
    assertTrue(
        fixture.events.runUntil(
            3000,
            () -> {
              if (successor.attachedSwitches.contains(0)) {
                return true;
              }
              taskStartBytes[0] = threads.getCurrentThreadAllocatedBytes();
              return false;
            }));
    return threads.getCurrentThreadAllocatedBytes() - taskStartBytes[0];
  }
}
