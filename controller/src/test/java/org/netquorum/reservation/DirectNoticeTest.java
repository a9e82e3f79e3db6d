package org.netquorum.reservation;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.reflect.Reflection;
import io.grpc.ManagedChannel;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.StreamObserver;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.netquorum.api.Reason;
import org.netquorum.api.Reservation;
import org.netquorum.api.ReservationEvents;
import org.netquorum.api.ReservationServiceGrpc;
import org.netquorum.api.WatchReservationsRequest;
import org.netquorum.model.ReservationRecord;
import org.netquorum.reservation.installation.NoticeBarrier;
import org.netquorum.reservation.request.ReservationReader;
import org.netquorum.reservation.request.WriteRequest;
import org.netquorum.reservation.wire.Request;
import org.netquorum.runtime.ClientId;
import org.netquorum.runtime.Scheduler;
import org.netquorum.server.api.ApiServer;
import org.netquorum.server.watch.ReservationFeed;

/** A direct notice answers a write, and no later reply has a lower (revision, state). */
class DirectNoticeTest {
  private static final int ORIGIN_ID = 1;
  private static final long TIMEOUT_MILLIS = NoticeBarrier.SUPERSESSION_TIMEOUT_NANOS / 1_000_000;

  private final ScriptedCluster cluster = new ScriptedCluster("a b 1000 10");
  private final ReservationManager origin = cluster.replicas.getFirst().manager;
  private final ReservationManager other = cluster.replicas.getLast().manager;

  @BeforeEach
  void disableConfirmations() {
    cluster.confirmsIngress = false;
  }

  @Test
  void noticeAnswersAWriteOnlyOnceItsDecisionIsVisible() {
    cluster.visibleLimit = cluster.getState().getLastIndex();
    var reply = startReserve("r");
    sendNotice("r");
    cluster.advanceMillis(100);
    assertFalse(reply.isDone());

    cluster.visibleLimit = Long.MAX_VALUE;
    assertTrue(cluster.await(reply).orElseThrow().installed());
    assertFalse(getRecord("r").isSettled());
  }

  @Test
  void noticeThatArrivesBeforeItsDecisionAnswersTheWrite() {
    origin.getNoticeListener().onNotice(/* slot= */ 0, cluster.getState().getLastSequence() + 1);
    cluster.advanceMillis(200);

    assertTrue(startReserve("r").resultNow().orElseThrow().installed());
  }

  @Test
  void readWaitsForTheConfirmation() {
    long revision = reserveWithNotice("r");
    var read = startRead("r");
    assertFalse(read.isDone());

    confirmRevision("r", revision);
    assertVersion(revision, true, cluster.await(read));
  }

  @Test
  void confirmationOfAnEarlierRevisionDoesNotEndTheWait() {
    long firstRevision = reserveWithNotice("r");
    cluster.resize("r", 200);
    cluster.advanceMillis(20);
    var read = startRead("r");

    confirmRevision("r", firstRevision);
    assertEquals(firstRevision, getRecord("r").retiredRevision());
    assertFalse(read.isDone());
  }

  @Test
  void laterRevisionEndsTheWait() {
    reserveWithNotice("r");
    var read = startRead("r");

    cluster.resize("r", 200);
    cluster.advanceMillis(20);
    assertEquals(200, read.resultNow().record().bandwidthMbps());
  }

  @Test
  void readDoesNotWaitForAWriteThatAskedOnlyForTheCommit() {
    cluster.await(reserveWithoutWaiting(origin, "r"));

    assertFalse(startRead("r").resultNow().installed());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lostConfirmationMakesAReadSupersedeTheRevisionOnce(boolean loadsSnapshot)
      throws IOException {
    long revision = reserveWithNotice("r");
    int[] labels = getRecord("r").getCurrentPath().labels();
    if (loadsSnapshot) {
      cluster.reloadSnapshots();
    }

    ReservationView view = cluster.await(startRead("r"));
    assertTrue(view.record().revision() > revision);
    assertArrayEquals(labels, view.record().getCurrentPath().labels());
    assertVersion(view.record().revision(), false, startRead("r").resultNow());

    confirmRevision("r", view.record().revision());
    assertVersion(view.record().revision(), true, startRead("r").resultNow());
  }

  @Test
  void readFailsIfNoSupersessionCommitsAndThenStopsProposing() {
    reserveWithNotice("r");
    cluster.replicas.getLast().withholdsProposals = true;

    cluster.assertRefused(Reason.NO_QUORUM, startRead("r"));
    assertTrue(cluster.withheldProposals.size() > 1);
    cluster.withheldProposals.clear();
    cluster.advanceMillis(10 * TIMEOUT_MILLIS);
    assertEquals(List.of(), cluster.withheldProposals);
  }

  @Test
  void supersededWriteIgnoresItsLateNoticeAndGetsTheNewRevision() {
    var reply = startReserve("r");
    ReservationRecord first = getRecord("r");
    long revision = cluster.await(startRead("r")).record().revision();
    origin.getNoticeListener().onNotice(first.slot(), first.revision());
    cluster.advanceMillis(20);
    assertFalse(reply.isDone());

    confirmRevision("r", revision);
    assertVersion(revision, true, cluster.await(reply).orElseThrow());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void eitherRevisionMatchesButOnlyOneConditionalWriteSucceeds(boolean usesOldRevisionFirst) {
    long oldRevision = reserveWithNotice("r");
    long newRevision = cluster.await(startRead("r")).record().revision();
    cluster.confirmsIngress = true;
    cluster.advanceMillis(50);

    cluster.await(
        cluster.submitConditional("r", 200, usesOldRevisionFirst ? oldRevision : newRevision, 0));
    for (long revision : List.of(oldRevision, newRevision)) {
      cluster.assertRefused(
          Reason.REVISION_MISMATCH, cluster.submitConditional("r", 300, revision, 0));
    }
  }

  @Test
  void repeatedWriteWaitsLikeARead() {
    long revision = reserveWithNotice("r");

    ReservationView view = cluster.await(reserveWithoutWaiting(other, "r")).orElseThrow();
    assertEquals(revision, view.record().supersededRevision());
  }

  @Test
  void repeatedWriteWhoseReservationIsReleasedMeanwhileIsNotFound() {
    reserveWithNotice("r");
    var reply = reserveWithoutWaiting(other, "r");
    cluster.advanceMillis(20);

    cluster.release("r");
    cluster.assertRefused(Reason.NOT_FOUND, reply);
  }

  @Test
  void pageShowsItsSnapshotOnceThatIsConfirmed() {
    long revision = reserveWithNotice("first");
    var page = startListing(10);
    reserveWithNotice("second");
    assertFalse(page.isDone());

    confirmRevision("first", revision);
    assertEquals(1, page.resultNow().reservations().size());
    assertVersion(revision, true, page.resultNow().reservations().getFirst());
  }

  @Test
  void pageSupersedesOnlyItsOwnRange() {
    long firstRevision = reserveWithNotice("first");
    long secondRevision = reserveWithNotice("second");

    ReservationReader.Page page = cluster.await(startListing(1));
    assertEquals(firstRevision, page.reservations().getFirst().record().supersededRevision());
    assertFalse(page.reservations().getFirst().installed());
    assertEquals(getRecord("second").slot(), page.nextSlot());
    assertEquals(secondRevision, getRecord("second").revision());
  }

  @Test
  void pageCompletesWhileEveryRevisionIsReplacedBeforeItsConfirmation() {
    reserveWithNotice("r");
    var page = startListing(10);

    for (int count = 0; count < 2 * TIMEOUT_MILLIS && !page.isDone(); count++) {
      cluster.resize("r", 200 + count);
      cluster.advanceMillis(1);
    }
    ReservationView view = page.resultNow().reservations().getFirst();
    assertFalse(view.installed());
    assertTrue(view.record().supersededRevision() > 0);
  }

  @Test
  void backupHoldsNoOpenNotice() {
    long revision = reserveWithNotice("r");
    CompletableFuture<ReservationRecord> backup = new CompletableFuture<>();

    other.getReader().readRecords(() -> getRecord("r"), backup);
    assertEquals(revision, cluster.await(backup).supersededRevision());
  }

  @Test
  @Timeout(120)
  void fullStateOfAWatchHoldsNoOpenNotice() throws Exception {
    long revision = reserveWithNotice("r");
    // The watcher has its own thread, whose tasks this thread passes to the simulation.
    BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
    Scheduler stateThread =
        Reflection.newProxy(
            Scheduler.class,
            (_, method, arguments) ->
                method.getName().equals("execute")
                    ? tasks.add((Runnable) arguments[0])
                    : (Object) 0L);
    ReservationFeed feed =
        new ReservationFeed(
            stateThread,
            cluster.replicas.getLast(),
            cluster.replicas.getLast().state,
            other.getNoticeBarrier(),
            view -> Reservation.newBuilder().setRevision(view.record().revision()).build());
    var service =
        new ReservationServiceGrpc.ReservationServiceImplBase() {
          @Override
          public void watchReservations(
              WatchReservationsRequest request, StreamObserver<ReservationEvents> observer) {
            feed.startWatch(0, observer);
          }
        };
    var registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    try (ApiServer server =
        new ApiServer("127.0.0.1", 0, null, null, List.of(service), registry, () -> true)) {
      server.start();
      var fullState =
          CompletableFuture.supplyAsync(() -> readFirstEvents(server), Thread::startVirtualThread);
      while (!fullState.isDone()) {
        Optional.ofNullable(tasks.poll(10, TimeUnit.MILLISECONDS)).ifPresent(Runnable::run);
        cluster.advanceMillis(TIMEOUT_MILLIS);
      }
      assertTrue(fullState.get().getChanged(0).getRevision() > revision);
    }
  }

  private static ReservationEvents readFirstEvents(ApiServer server) {
    ManagedChannel channel =
        NettyChannelBuilder.forAddress("127.0.0.1", server.getPort()).usePlaintext().build();
    try {
      return ReservationServiceGrpc.newBlockingStub(channel)
          .watchReservations(WatchReservationsRequest.getDefaultInstance())
          .next();
    } finally {
      channel.shutdownNow();
    }
  }

  private CompletableFuture<Optional<ReservationView>> startReserve(String id) {
    var reply = cluster.reserve(ORIGIN_ID, id, "a", "b", 100);
    cluster.advanceMillis(20);
    return reply;
  }

  /** Returns the revision, which the reply has reported as installed. */
  private long reserveWithNotice(String id) {
    var reply = startReserve(id);
    sendNotice(id);
    ReservationView view = cluster.await(reply).orElseThrow();
    assertTrue(view.installed());
    return view.record().revision();
  }

  private static CompletableFuture<Optional<ReservationView>> reserveWithoutWaiting(
      ReservationManager manager, String id) {
    CompletableFuture<Optional<ReservationView>> reply = new CompletableFuture<>();
    var endpoints = new WriteRequest.Endpoints("a", "b", 1000, null);
    manager.submitWrite(
        ClientId.LOCAL,
        new WriteRequest(Request.Kind.RESERVE, id, 7, 0, 100, endpoints, 0, 0, false, () -> false),
        reply);
    return reply;
  }

  private CompletableFuture<ReservationView> startRead(String id) {
    CompletableFuture<ReservationView> reply = new CompletableFuture<>();
    other.getReader().getReservation(id, reply);
    cluster.advanceMillis(20);
    return reply;
  }

  private CompletableFuture<ReservationReader.Page> startListing(int pageSize) {
    CompletableFuture<ReservationReader.Page> reply = new CompletableFuture<>();
    other.getReader().listReservations(0, pageSize, reply);
    cluster.advanceMillis(20);
    return reply;
  }

  private void sendNotice(String id) {
    origin.getNoticeListener().onNotice(getRecord(id).slot(), getRecord(id).revision());
  }

  private void confirmRevision(String id, long revision) {
    origin.getInstallListener().onIngressConfirmed(getRecord(id).slot(), revision);
    cluster.advanceMillis(20);
  }

  private ReservationRecord getRecord(String id) {
    return cluster.getState().findRecord(id);
  }

  private static void assertVersion(long revision, boolean installed, ReservationView view) {
    assertEquals(revision, view.record().revision());
    assertEquals(installed, view.installed());
  }
}
