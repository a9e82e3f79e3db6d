package org.netquorum.reservation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assertions.fail;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.netquorum.api.Reason;
import org.netquorum.reservation.ReservationCounters.Counter;
import org.netquorum.reservation.request.WriteRequest;
import org.netquorum.reservation.wire.Request;

/** Writes that arrive or commit after their caller has stopped waiting. */
class AbandonedWriteTest {
  private static final WriteRequest.Endpoints A_TO_B =
      new WriteRequest.Endpoints("a", "b", 1000, null);
  private static final String WRITE_PAIRS =
      """
      RESIZE, RESIZE, 900
      RESIZE, RESIZE, 100
      RESIZE, RESERVE, 100
      RELEASE, RESIZE, 900
      RELEASE, RESERVE, 100
      """;

  private final ScriptedCluster cluster = new ScriptedCluster("a b 1000 10");

  @ParameterizedTest
  @CsvSource(textBlock = WRITE_PAIRS)
  void writeQueuedDuringAPauseDoesNotOverwriteALaterOne(
      Request.Kind abandonedKind, Request.Kind laterKind, long laterMbps) throws IOException {
    cluster.await(cluster.reserve(1, "r", "a", "b", 100));
    cluster.delayNextWrite(3);
    var later = cluster.submit(1, laterKind, "r", 0, laterMbps, getEndpoints(laterKind));
    cluster.pauseMillis(1000);
    // The controller catches up with the log before it reads the queued request.
    cluster.await(later);
    cluster.reloadSnapshots();
    var abandoned = cluster.submit(3, abandonedKind, "r", 0, 10, null);

    cluster.assertRefused(Reason.STALE_FENCE, abandoned);
    assertEquals(laterMbps, cluster.getState().findRecord("r").bandwidthMbps());
  }

  @ParameterizedTest
  @CsvSource(textBlock = WRITE_PAIRS)
  void delayedProposalDoesNotOverwriteALaterWrite(
      Request.Kind abandonedKind, Request.Kind laterKind, long laterMbps) {
    cluster.await(cluster.reserve(1, "r", "a", "b", 100));
    cluster.replicas.get(1).withholdsProposals = true;
    cluster.submit(2, abandonedKind, "r", 0, 10, null).cancel(false);
    cluster.replicas.get(1).withholdsProposals = false;
    cluster.await(cluster.submit(1, laterKind, "r", 0, laterMbps, getEndpoints(laterKind)));

    cluster.commit(cluster.withheldProposals.getFirst());
    cluster.advanceMillis(2000);
    assertEquals(laterMbps, cluster.getState().findRecord("r").bandwidthMbps());
  }

  private static WriteRequest.Endpoints getEndpoints(Request.Kind kind) {
    return kind == Request.Kind.RESERVE ? A_TO_B : null;
  }

  @Test
  void concurrentResizesOfOneIdAllSucceedInTwoAttempts() {
    cluster.await(cluster.reserve(1, "r", "a", "b", 100));
    IntStream.rangeClosed(1, 600)
        .mapToObj(mbps -> cluster.submit(1 + mbps % 3, Request.Kind.RESIZE, "r", 0, mbps, null))
        .toList()
        .forEach(cluster::await);
    assertEquals(599, cluster.sumCounter(Counter.SUPERSEDED));
  }

  @ParameterizedTest
  @CsvSource({"RESIZE, 1", "RESIZE, 2", "RELEASE, 2"})
  void abandonedRetryDoesNotOverwriteALaterWrite(Request.Kind kind, int supersededCount) {
    cluster.leaderRepairs = true;
    cluster.await(cluster.reserve(1, "r", "a", "b", 100));
    cluster.replicas.getFirst().withholdsProposals = true;
    var abandoned = cluster.submit(1, kind, "r", 0, 10, null);
    for (int count = 0; count < supersededCount; count++) {
      cluster.await(cluster.resize("r", 500));
      commitWithheldProposal();
      cluster.advanceMillis(50);
    }
    abandoned.cancel(false);
    cluster.await(cluster.resize("r", 900));

    commitWithheldProposal();
    cluster.advanceMillis(1000);
    assertEquals(900, cluster.getBookedMbps(0));
  }

  @Test
  void streamOfFasterWritesDoesNotStarveADistantWriteAndResumesAfterIt() {
    cluster.await(cluster.reserve(1, "r", "a", "b", 100));
    List<CompletableFuture<?>> fasterWrites = new ArrayList<>();
    cluster.scheduler.repeat(7_000_000, () -> fasterWrites.add(cluster.resize("r", 900)));
    cluster.replicas.getFirst().withholdsProposals = true;
    var distant = cluster.submit(1, Request.Kind.RESIZE, "r", 0, 10, null);
    int attemptCount = 0;
    cluster.advanceMillis(150);
    while (!cluster.withheldProposals.isEmpty()) {
      cluster.commit(cluster.withheldProposals.removeFirst());
      attemptCount++;
      cluster.advanceMillis(150);
    }

    assertEquals(10, cluster.await(distant).orElseThrow().record().bandwidthMbps());
    assertTrue(attemptCount <= 4, attemptCount + " attempts");
    // All but the writes of the last 70 ms have succeeded.
    fasterWrites.subList(0, fasterWrites.size() - 10).forEach(CompletableFuture::resultNow);
  }

  @Test
  void repetitionWithANewFenceAndANewRequestIdSucceeds() {
    cluster.await(cluster.reserve(1, "r", "a", "b", 100));
    cluster.delayNextWrite(1);
    cluster.await(cluster.resize("r", 200));
    cluster.assertRefused(
        Reason.STALE_FENCE, cluster.submit(1, Request.Kind.RELEASE, "r", 0, 0, null));

    cluster.delayNextWrite(1);
    cluster.await(cluster.submit(1, Request.Kind.RELEASE, "r", 0, 0, null));
    assertNull(cluster.getState().findRecord("r"));
  }

  @Test
  void streamOfFasterWritesDoesNotStarveADistantWriteWithoutARequestId() {
    cluster.await(cluster.reserve(1, "r", "a", "b", 100));
    cluster.scheduler.repeat(7_000_000, () -> cluster.resize("r", 900));
    ScriptedCluster.Replica origin = cluster.replicas.getFirst();
    origin.withholdsProposals = true;
    origin.writer.omitsRequestId = true;
    for (int attemptCount = 1; attemptCount <= 3; attemptCount++) {
      cluster.delayNextWrite(1);
      var reply = cluster.submit(1, Request.Kind.RESIZE, "r", 0, 10, null);
      cluster.advanceMillis(150);
      commitWithheldProposal();
      cluster.advanceMillis(150);
      if (reply.state() == Future.State.SUCCESS) {
        return;
      }
      cluster.assertRefused(Reason.STALE_FENCE, reply);
    }
    fail("three attempts with new fences were superseded");
  }

  @Test
  void writeThatTakesTheTurnOfAnEqualOneStillSupersedesAnAbandonedWrite() {
    cluster.await(cluster.reserve(1, "r", "a", "b", 100));
    cluster.replicas.getFirst().writer.omitsRequestId = true;
    cluster.delayNextWrite(1);
    cluster.await(cluster.resize("r", 200));
    cluster.assertRefused(
        Reason.STALE_FENCE, cluster.submit(1, Request.Kind.RESIZE, "r", 0, 900, null));
    cluster.delayNextWrite(3);
    cluster.await(cluster.submit(1, Request.Kind.RESIZE, "r", 0, 900, null));

    cluster.assertRefused(
        Reason.STALE_FENCE, cluster.submit(3, Request.Kind.RESIZE, "r", 0, 10, null));
  }

  @Test
  void repetitionWithTheSameRequestIdSupersedesAWriteAbandonedBeforeIt() {
    cluster.await(cluster.reserve(1, "r", "a", "b", 100));
    cluster.delayNextWrite(1);
    cluster.await(cluster.resize("r", 200));
    cluster.assertRefused(
        Reason.STALE_FENCE, cluster.submit(1, Request.Kind.RESIZE, "r", 11, 900, null));
    cluster.delayNextWrite(3);
    cluster.await(cluster.submit(1, Request.Kind.RESIZE, "r", 11, 900, null));

    var abandoned = cluster.submit(3, Request.Kind.RESIZE, "r", 0, 10, null);
    cluster.advanceMillis(1000);
    assertEquals(900, cluster.getState().findRecord("r").bandwidthMbps());
    cluster.assertRefused(Reason.STALE_FENCE, abandoned);
  }

  private void commitWithheldProposal() {
    cluster.commit(cluster.withheldProposals.removeFirst());
  }

  @ParameterizedTest
  @CsvSource({"900", "100"})
  void onlyOneWriteWithAnExpectedRevisionSucceeds(long firstMbps) {
    long revision =
        cluster.await(cluster.reserve(1, "r", "a", "b", 100)).orElseThrow().record().revision();
    long nextRevision =
        cluster
            .await(cluster.submitConditional("r", firstMbps, revision, 0))
            .orElseThrow()
            .record()
            .revision();

    for (long lateMbps : new long[] {0, 10, 5000}) {
      assertEquals(
          "expected_revision %d was not the revision of id \"r\", which is now %d"
              .formatted(revision, nextRevision),
          cluster
              .assertRefused(
                  Reason.REVISION_MISMATCH, cluster.submitConditional("r", lateMbps, revision, 0))
              .getMessage());
    }
    assertEquals(firstMbps, cluster.getBookedMbps(0));
    cluster.await(cluster.submitConditional("r", 0, nextRevision, 0));
    cluster.assertRefused(Reason.NOT_FOUND, cluster.submitConditional("r", 10, nextRevision, 0));
  }

  @Test
  void cancelledReserveHasNoEffectAlsoAfterASnapshotAndAFullHistory() throws IOException {
    cluster.assertRefused(Reason.NOT_FOUND, cluster.submitConditional("r", 0, 0, 11));
    for (int count = 0; count < 1 << 19; count++) {
      cluster.commit(Request.newBuilder().setKind(Request.Kind.RELEASE).setId("absent"));
    }
    cluster.reloadSnapshots();

    cluster.assertRefused(
        Reason.NOT_FOUND, cluster.submit(1, Request.Kind.RESERVE, "r", 11, 100, A_TO_B));
    assertEquals(0, cluster.getBookedMbps(0));
    cluster.await(cluster.submit(1, Request.Kind.RESERVE, "other", 11, 100, A_TO_B));
    cluster.await(cluster.submit(1, Request.Kind.RESERVE, "r", 12, 100, A_TO_B));
  }

  @Test
  void releaseWithAnotherRevisionCancelsNothing() {
    cluster.await(cluster.reserve(1, "r", "a", "b", 100));
    cluster.assertRefused(Reason.REVISION_MISMATCH, cluster.submitConditional("r", 0, 999, 11));
    cluster.await(cluster.release("r"));
    cluster.await(cluster.submit(1, Request.Kind.RESERVE, "r", 11, 100, A_TO_B));
  }

  @Test
  void duplicateOfAConflictingProposalHasNoEffectAfterADefiniteError() throws IOException {
    cluster.replicas.getFirst().withholdsProposals = true;
    var reply = cluster.reserve(1, "r", "a", "b", 800);
    cluster.await(cluster.reserve(2, "other", "a", "b", 800));
    var proposal = cluster.withheldProposals.getFirst();
    cluster.replicas.getFirst().ready = false;
    cluster.commit(proposal);
    cluster.assertRefused(Reason.NO_QUORUM, reply);

    cluster.await(cluster.release("other"));
    cluster.reloadSnapshots();
    cluster.commit(proposal);
    assertNull(cluster.getState().findRecord("r"));
  }
}
