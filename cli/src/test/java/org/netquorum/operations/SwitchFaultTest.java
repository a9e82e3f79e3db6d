package org.netquorum.operations;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.netquorum.operations.Polling.waitUntil;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.netquorum.api.GetReservationRequest;
import org.netquorum.api.Hop;
import org.netquorum.api.ListLinksRequest;
import org.netquorum.api.Reservation;
import org.netquorum.api.ReservationState;
import org.netquorum.client.NetquorumException;
import org.netquorum.emulator.ClusterFile;
import org.netquorum.emulator.EmulatorClient;

/** A running cluster whose emulated switches lose barriers or share a dpid. */
@Tag("cluster")
class SwitchFaultTest {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path directory;

  private static TestCluster cluster;
  private static EmulatorClient emulators;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = new TestCluster(directory);
    emulators = EmulatorClient.connect(ClusterFile.read(directory));
  }

  @AfterAll
  static void stopCluster() throws Exception {
    try (TestCluster _ = cluster) {
      emulators.close();
    }
  }

  @BeforeEach
  void waitUntilHealthy() throws Exception {
    cluster.waitUntilHealthy(TestCluster.CONTROLLERS);
  }

  @Test
  void installationFinishesAfterTheEgressLosesOneBarrier() throws Exception {
    emulators.withholdBarrierReplies("c", 1);
    commitReservation("one-lost");
    TestCluster.waitUntilDelivered(directory, List.of(waitUntilInstalled("one-lost")));
  }

  @Test
  void switchThatAnswersNoBarrierIsReportedAndAvoided() throws Exception {
    emulators.withholdBarrierReplies("b", Integer.MAX_VALUE);
    cluster.client.reserve(
        TestCluster.createRequest("to-b")
            .setDestination("b")
            .setWaitFor(ReservationState.COMMITTED)
            .build());
    // No other test uses this direction, so the path needs a rule of b that does not exist yet.
    cluster.client.reserve(
        TestCluster.createRequest("all-lost")
            .setSource("c")
            .setDestination("a")
            .setWaitFor(ReservationState.COMMITTED)
            .build());
    assertEquals(
        List.of("c", "d", "a"),
        waitUntilInstalled("all-lost").getPathList().stream().map(Hop::getSwitch).toList());
    waitUntilReported(".*b does not answer barrier requests.*");
    emulators.withholdBarrierReplies("b", 0);
    waitUntilInstalled("to-b");
    waitUntilHealthy();
  }

  @Test
  void duplicateDpidIsReportedWithBothAddressesAndTakesNoReservation() throws Exception {
    emulators.setDatapathId("e", 1);
    waitUntilReported(".*a is not programmed.*127.0.0.1:.*127.0.0.1:.*");
    assertThrows(
        NetquorumException.class,
        () ->
            cluster
                .client
                .withTimeout(Duration.ofSeconds(2))
                .reserve(TestCluster.createRequest("duplicate").build()));
    emulators.setDatapathId("e", 5);
    waitUntilHealthy();
    commitReservation("unique");
    TestCluster.waitUntilDelivered(directory, List.of(waitUntilInstalled("unique")));
  }

  @Test
  void linkListMarksALinkThatIsDown() throws Exception {
    ListLinksRequest request = ListLinksRequest.newBuilder().setSwitch("e").build();
    for (boolean down : List.of(true, false)) {
      emulators.setLinkUp("e", 1, !down).join();
      Polling.waitUntil(
          () -> cluster.client.listLinks(request).getLinks(0).getDown(), isDown -> isDown == down);
    }
  }

  private static void commitReservation(String id) {
    cluster.client.reserve(
        TestCluster.createRequest(id).setWaitFor(ReservationState.COMMITTED).build());
  }

  private static Reservation waitUntilInstalled(String id) throws Exception {
    return waitUntil(
        () -> cluster.client.getReservation(GetReservationRequest.newBuilder().setId(id).build()),
        reservation -> reservation.getState() == ReservationState.INSTALLED);
  }

  private static void waitUntilReported(String pattern) throws Exception {
    for (String id : TestCluster.CONTROLLERS) {
      waitUntil(
          () -> cluster.connect(id).getStatus().getProblemsList(),
          problems -> problems.stream().anyMatch(problem -> problem.matches(pattern)));
    }
  }
}
