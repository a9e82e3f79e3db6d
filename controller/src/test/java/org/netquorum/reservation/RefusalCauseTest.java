package org.netquorum.reservation;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.netquorum.api.ApiException;
import org.netquorum.api.ErrorDetails;
import org.netquorum.api.Reason;
import org.netquorum.model.LinkState;
import org.netquorum.reservation.request.WriteRequest;
import org.netquorum.reservation.wire.Request;

/** The causes and figures of refusals, and dry runs (WRONG-67). */
class RefusalCauseTest {
  private static final long REQUEST_ID = 11;

  // Link 0 is the direct path from a to b; links 1 and 2 are a detour.
  private final ScriptedCluster cluster =
      new ScriptedCluster(
          "a b 1000 10",
          "a c 2000 20",
          "c b 600 20",
          "a dead-end 1 1",
          "b d 5000 5",
          "d e 5000 5",
          "x y 100 1");

  @Test
  void deadEndpointIsNamedInsteadOfTheDelayBound() {
    cluster.setLinkState(5, LinkState.DOWN);
    ApiException error = cluster.assertRefused(Reason.NO_PATH, reserve("a", "e", 1, 1000));
    assertEquals(
        "there is no path from \"a\" to \"e\": all links of the destination are down",
        error.getMessage());
    assertFalse(error.getDetails().hasMinDelayUs());
    assertMessageEnd(
        "all links of the source are down",
        cluster.assertRefused(Reason.NO_PATH, reserve("e", "a", 1, 1000)));
  }

  @Test
  void missingConnectivityIsToldFromAFailedLink() {
    assertMessageEnd(
        "no links of the inventory connect them",
        cluster.assertRefused(Reason.NO_PATH, reserve("a", "x", 1, 1000)));
    cluster.setLinkState(4, LinkState.DOWN);
    ApiException error = cluster.assertRefused(Reason.NO_PATH, reserve("a", "e", 1, 1000));
    assertMessageEnd("the link from \"b\" port 5 to \"d\" is down", error);
    assertFalse(error.getDetails().hasMinDelayUs());
  }

  @Test
  void minDelayIsTheLeastBoundThatIsAccepted() {
    ApiException error = cluster.assertRefused(Reason.NO_PATH, reserve("a", "b", 1, 9));
    assertMessageEnd("has delay_us 10, above max_delay_us 9", error);
    assertEquals(10, error.getDetails().getMinDelayUs());

    cluster.setLinkState(0, LinkState.DOWN);
    error = cluster.assertRefused(Reason.NO_PATH, reserve("a", "b", 1, 39));
    assertMessageEnd("because the link from \"a\" port 1 to \"b\" is down", error);
    assertEquals(40, error.getDetails().getMinDelayUs());
    assertEquals(40, cluster.await(reserve("a", "b", 1, 40)).orElseThrow().delayMicros());
  }

  @Test
  void retryOfARefusalWhoseCauseHasEndedSaysSo() {
    cluster.await(cluster.reserve(1, "other", "a", "b", 700));
    cluster.assertRefused(Reason.NO_CAPACITY, reserve("a", "b", 900, 1000));
    cluster.await(cluster.release("other"));
    assertMessageEnd(
        "but fits now; send a new request",
        cluster.assertRefused(Reason.NO_CAPACITY, reserve("a", "b", 900, 1000)));
  }

  @Test
  void maxBandwidthIsTheHighestThatIsAcceptedAndBlockingLinksAreOnItsPaths() {
    cluster.await(cluster.reserve(1, "other", "a", "b", 700));
    ErrorDetails details =
        cluster.assertRefused(Reason.NO_CAPACITY, reserve("a", "d", 900, 1000)).getDetails();
    assertEquals(600, details.getMaxBandwidthMbps());
    assertEquals(List.of("c>b 600", "a>b 300"), describeBlockingLinks(details));

    details = cluster.assertRefused(Reason.NO_CAPACITY, reserve("a", "d", 900, 15)).getDetails();
    assertEquals(300, details.getMaxBandwidthMbps());
    assertEquals(List.of("a>b 300"), describeBlockingLinks(details));

    cluster.assertRefused(Reason.NO_CAPACITY, reserve("a", "d", 601, 1000));
    cluster.await(reserve("a", "d", 600, 1000));
  }

  @Test
  void messageNamesTheNarrowestLinkOfTheWidestPath() {
    cluster.await(cluster.reserve(1, "other", "a", "b", 900));
    assertMessageEnd(
        "at most 600 Mbit/s fit, limited by the link from \"c\" port 3 to \"b\"",
        cluster.assertRefused(Reason.NO_CAPACITY, reserve("a", "b", 3000, 1000)));
  }

  @Test
  void fullPathHasAMaxBandwidthOfZero() {
    cluster.await(cluster.reserve(1, "other", "x", "y", 100));
    ErrorDetails details =
        cluster.assertRefused(Reason.NO_CAPACITY, reserve("x", "y", 1, 1000)).getDetails();
    assertTrue(details.hasMaxBandwidthMbps());
    assertEquals(0, details.getMaxBandwidthMbps());
    assertEquals(List.of("x>y 0"), describeBlockingLinks(details));
  }

  @Test
  void maxBandwidthOfAResizeIncludesItsOwnBooking() {
    cluster.await(cluster.reserve(1, "r", "a", "b", 900));
    ApiException error = cluster.assertRefused(Reason.NO_CAPACITY, cluster.resize("r", 1500));
    assertEquals(1000, error.getDetails().getMaxBandwidthMbps());
  }

  @Test
  void busySearchPoolOmitsTheFiguresExceptInADryRun() {
    cluster.longSearchDelayNanos = 1_000_000_000L;
    var refused = reserve("a", "b", 1, 9);
    cluster.advanceMillis(300);
    assertTrue(refused.isDone());
    assertFalse(cluster.assertRefused(Reason.NO_PATH, refused).getDetails().hasMinDelayUs());

    ApiException error = cluster.assertRefused(Reason.NO_PATH, submitDryRun(1, 9));
    assertEquals(10, error.getDetails().getMinDelayUs());
  }

  @Test
  void dryRunReturnsThePathAndChangesNothing() {
    cluster.await(cluster.reserve(1, "other", "a", "b", 700));
    ReservationView preview = cluster.await(submitDryRun(500, 1000)).orElseThrow();
    assertTrue(preview.isPreview());
    assertArrayEquals(new int[] {2, 4}, preview.record().getCurrentPath().links());
    assertEquals(40, preview.delayMicros());
    assertNull(cluster.getState().findRecord("r"));
    assertEquals(0, cluster.getBookedMbps(1));
    assertEquals(0, cluster.getState().getLastWriteIndex("r"));
  }

  @Test
  void dryRunAndReserveWithOneRequestIdDoNotShareTheirOutcome() {
    cluster.await(cluster.reserve(1, "other", "a", "b", 700));
    cluster.assertRefused(Reason.NO_CAPACITY, submitDryRun(900, 1000));
    cluster.await(cluster.release("other"));
    cluster.await(submitDryRun(900, 1000));
    cluster.await(submit(createReserve("a", "b", 900, 1000)));
    assertNotNull(cluster.getState().findRecord("r"));

    assertFalse(cluster.await(submitDryRun(900, 1000)).orElseThrow().isPreview());
    cluster.assertRefused(Reason.ALREADY_EXISTS, submitDryRun(1, 1000));
  }

  @Test
  void dryRunThatTimesOutHasNoUnknownOutcome() {
    cluster.replicas.getFirst().withholdsProposals = true;
    cluster.assertRefused(Reason.OVERLOADED, submitDryRun(1, 1000));
    cluster.commit(cluster.withheldProposals.getFirst());
    assertNull(cluster.getState().findRecord("r"));
  }

  private static void assertMessageEnd(String expected, ApiException error) {
    assertTrue(error.getMessage().endsWith(expected), error.getMessage());
  }

  private static List<String> describeBlockingLinks(ErrorDetails details) {
    return details.getBlockingLinksList().stream()
        .map(link -> link.getSource() + ">" + link.getTarget() + " " + link.getFreeMbps())
        .toList();
  }

  private CompletableFuture<Optional<ReservationView>> reserve(
      String source, String destination, long bandwidthMbps, long maxDelayMicros) {
    return submit(createReserve(source, destination, bandwidthMbps, maxDelayMicros));
  }

  private CompletableFuture<Optional<ReservationView>> submitDryRun(
      long bandwidthMbps, long maxDelayMicros) {
    return submit(createReserve("a", "b", bandwidthMbps, maxDelayMicros).toDryRun());
  }

  private static WriteRequest createReserve(
      String source, String destination, long bandwidthMbps, long maxDelayMicros) {
    var endpoints = new WriteRequest.Endpoints(source, destination, maxDelayMicros, null);
    return new WriteRequest(
        Request.Kind.RESERVE,
        "r",
        REQUEST_ID,
        0,
        bandwidthMbps,
        endpoints,
        0,
        0,
        true,
        () -> false);
  }

  private CompletableFuture<Optional<ReservationView>> submit(WriteRequest request) {
    CompletableFuture<Optional<ReservationView>> reply = new CompletableFuture<>();
    cluster.replicas.getFirst().writer.submitWrite(request, reply);
    return reply;
  }
}
