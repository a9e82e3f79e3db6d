package org.netquorum.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.netquorum.model.ExpectedFailures.expectFailure;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.netquorum.api.Protection;
import org.netquorum.api.Reservation;
import org.netquorum.runtime.ControllerThread;
import org.netquorum.simulation.checker.BookedForwarding;

/** A two-way reservation over x, whose standby path crosses y, while the log makes no progress. */
class LocalSwitchoverTest extends ThreeRouteFixture {
  private static final int LAST_LINK_OF_X = FIRST_LINK_OF_X + 1;

  /** Includes one revalidation round of at most 30 ms. */
  private static final long SWITCHOVER_MILLIS = 50;

  private DataPlane dataPlane;
  private List<Reservation> directions;

  @BeforeEach
  void reserveProtectedService() {
    startCluster();
    dataPlane = deployment.getDataPlane();
    deployment.addObserver(new BookedForwarding(deployment));
    directions =
        ReservationDirections.listDirections(
            reserve(
                createRequest("r", 100, 10_000).toBuilder()
                    .setBidirectional(true)
                    .setProtection(Protection.STANDBY)
                    .build()));
    watched.addAll(directions);
    assertEquals("xx", listTransitSwitches());
  }

  /** Returns the switch that each direction's packets cross. */
  private String listTransitSwitches() {
    StringBuilder ids = new StringBuilder();
    for (Reservation direction : directions) {
      int lastHop = dataPlane.tracePacket(direction).directions().getLast();
      ids.append(
          deployment.getSettings().topology().getNodes(dataPlane.getSourceSwitch(lastHop)).getId());
    }
    return ids.toString();
  }

  private void assertTransitSwitchesAfter(long millis, String expected) {
    deployment.getEvents().runFor(millis);
    assertEquals(expected, listTransitSwitches());
    assertEquals(List.of(), losses);
  }

  @Test
  void failureReachesBothIngressesWithoutAnyStateThread() {
    deployment.getHosts().forEach(host -> host.getThread(ControllerThread.STATE).pause());

    dataPlane.setLinkCut(LAST_LINK_OF_X, true);

    assertTransitSwitchesAfter(SWITCHOVER_MILLIS, "yy");
    deployment.getHosts().forEach(host -> host.getThread(ControllerThread.STATE).resume());
    assertTransitSwitchesAfter(5_000, "yy");
    assertEquals(Map.of("r", "ayb"), readPaths());
  }

  @Test
  void suspectLinkCausesASwitchoverWithoutAnyStateThread() {
    deployment.getHosts().forEach(host -> host.getThread(ControllerThread.STATE).pause());

    dataPlane.getCabling().setDropping(dataPlane.getSourcePort(2 * FIRST_LINK_OF_X), true);

    deployment.getEvents().runFor(65_000);
    losses.clear();
    assertTransitSwitchesAfter(1000, "yy");
  }

  @Test
  void isolatedOwnersSwitchOverAndDoNotReturnOnAStaleView() {
    MEMBER_IDS.forEach(id -> deployment.getNetwork().isolateControllers(List.of(id)));
    deployment.getEvents().runFor(10_000);

    dataPlane.setLinkCut(FIRST_LINK_OF_X, true);
    dataPlane.setLinkCut(LAST_LINK_OF_X, true);

    assertTransitSwitchesAfter(SWITCHOVER_MILLIS, "yy");
    dataPlane.setLinkCut(FIRST_LINK_OF_X, false);
    assertTransitSwitchesAfter(10_000, "yy");
    deployment.getNetwork().healPartitions();
    assertTransitSwitchesAfter(10_000, "yy");
    assertEquals(Map.of("r", "ayb"), readPaths());
  }

  @Test
  void sourceThatReconnectsWithoutAMajoritySwitchesOverOnceThereIsOne() {
    MEMBER_IDS.forEach(id -> deployment.getNetwork().isolateControllers(List.of(id)));
    deployment.getEvents().runFor(3000);
    getSwitch("a").closeConnections();
    deployment.getEvents().runFor(10_000);
    dataPlane.setLinkCut(FIRST_LINK_OF_X, true);
    dataPlane.setLinkCut(LAST_LINK_OF_X, true);
    deployment.getEvents().runFor(10_000);
    expectFailure(
        "OUTAGE-894",
        "expected: <yy> but was: <xy>",
        () -> assertEquals("yy", listTransitSwitches()));

    deployment.getNetwork().healPartitions();
    assertTransitSwitchesAfter(3000, "yy");
  }

  @Test
  void ingressesLeaveASuspectStandbyPathOnceTheSuspectPrimaryOneRecovers() {
    deployment.getHosts().forEach(host -> host.getThread(ControllerThread.STATE).pause());
    setDropping(FIRST_LINK_OF_X, true);
    setDropping(FIRST_LINK_OF_Y, true);
    assertEquals("yy", listTransitSwitches());
    setDropping(FIRST_LINK_OF_X, false);
    assertEquals("xx", listTransitSwitches());
  }

  /** Waits for the next probes. */
  private void setDropping(int linkIndex, boolean isDropping) {
    dataPlane.getCabling().setDropping(dataPlane.getSourcePort(2 * linkIndex), isDropping);
    deployment.getEvents().runFor(65_000);
  }

  @Test
  void ingressesReturnAfterAnOutageThatTheLogHasMissed() {
    deployment.getHosts().forEach(host -> host.getThread(ControllerThread.STATE).pause());
    dataPlane.setLinkCut(LAST_LINK_OF_X, true);
    assertTransitSwitchesAfter(SWITCHOVER_MILLIS, "yy");

    dataPlane.setLinkCut(LAST_LINK_OF_X, false);

    assertTransitSwitchesAfter(500, "xx");
    deployment.getHosts().forEach(host -> host.getThread(ControllerThread.STATE).resume());
    assertTransitSwitchesAfter(5_000, "xx");
  }
}
