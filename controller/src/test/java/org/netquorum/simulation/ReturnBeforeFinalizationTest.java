package org.netquorum.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.netquorum.model.ExpectedFailures.expectFailure;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.netquorum.api.ClusterServiceGrpc;
import org.netquorum.api.EventServiceGrpc;
import org.netquorum.api.FinalizeUpgradeRequest;
import org.netquorum.api.ListEventsRequest;
import org.netquorum.api.Reason;
import org.netquorum.api.ReservationServiceGrpc;
import org.netquorum.api.ResizeRequest;
import org.netquorum.model.VersionRange;

/** A cluster of version 5 returns to data directories of version 4. */
class ReturnBeforeFinalizationTest extends ThreeRouteFixture {
  @Test
  void secondFinalizationContinuesAboveTheLostEventNumbers() throws IOException {
    startFirstVersionCluster();
    reserve(createRequest("kept", 10, 100_000));
    List<Runnable> imageRestorers = captureImages();
    finalizeUpgrade();
    long lostNumber = reserveAndReadEventNumber("lost");

    returnToImages(imageRestorers);
    finalizeUpgrade();
    assertTrue(reserveAndReadEventNumber("new") > lostNumber);
  }

  @Test
  void eventNumbersRepeatUntilTheFinalization() throws IOException {
    startFirstVersionCluster();
    reserve(createRequest("kept", 10, 100_000));
    List<Runnable> imageRestorers = captureImages();
    long lostNumber = reserveAndReadEventNumber("lost");

    returnToImages(imageRestorers);
    long number = reserveAndReadEventNumber("new");
    expectFailure(
        "WRONG-652",
        "is issued again",
        () -> assertTrue(number > lostNumber, "event number " + number + " is issued again"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void revisionThatALostWriteHasExpectedIsOutdated(boolean isDown) throws IOException {
    startFirstVersionCluster();
    reserve(createRequest("kept", 10, 2000));
    deployment.getDataPlane().setLinkCut(FIRST_LINK_OF_X, isDown);
    deployment.getEvents().runFor(5_000);
    List<Runnable> imageRestorers = captureImages();
    ResizeRequest resize = createConditionalResize();
    call(ReservationServiceGrpc.getResizeMethod(), resize);

    returnToImages(imageRestorers);
    assertCallRefused(
        Reason.REVISION_MISMATCH, "revision", ReservationServiceGrpc.getResizeMethod(), resize);
    assertEquals(10, listReservations().getFirst().getBandwidthMbps());
    call(ReservationServiceGrpc.getResizeMethod(), createConditionalResize());
    assertEquals(5, listReservations().getFirst().getBandwidthMbps());
  }

  private ResizeRequest createConditionalResize() {
    return ResizeRequest.newBuilder()
        .setId("kept")
        .setBandwidthMbps(5)
        .setExpectedRevision(listReservations().getFirst().getRevision())
        .build();
  }

  @Test
  void directoriesFromAfterTheFinalizationRepeatNoEventNumber() throws IOException {
    startFirstVersionCluster();
    reserve(createRequest("kept", 10, 100_000));
    finalizeUpgrade();
    List<Runnable> imageRestorers = captureImages();
    long lostNumber = reserveAndReadEventNumber("lost");

    returnToImages(imageRestorers);
    assertTrue(reserveAndReadEventNumber("new") > lostNumber);
  }

  private void finalizeUpgrade() {
    call(
        ClusterServiceGrpc.getFinalizeUpgradeMethod(), FinalizeUpgradeRequest.getDefaultInstance());
    deployment.getEvents().runFor(1_000);
    assertEquals(VersionRange.SECOND_VERSION, deployment.readStatus(1).getClusterVersion());
  }

  private List<Runnable> captureImages() {
    deployment.getEvents().runFor(1_000);
    return deployment.getHosts().stream().map(ControllerHost::captureImage).toList();
  }

  private void returnToImages(List<Runnable> imageRestorers) {
    imageRestorers.forEach(Runnable::run);
    deployment.getHosts().forEach(ControllerHost::deleteMembershipRecord);
    deployment.getHosts().forEach(ControllerHost::startProcess);
    deployment.getEvents().runFor(15_000);
  }

  private long reserveAndReadEventNumber(String id) {
    reserve(createRequest(id, 10, 100_000));
    return call(EventServiceGrpc.getListEventsMethod(), ListEventsRequest.getDefaultInstance())
        .getEventsList()
        .getLast()
        .getNumber();
  }
}
