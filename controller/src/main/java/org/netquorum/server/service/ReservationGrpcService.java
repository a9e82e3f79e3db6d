package org.netquorum.server.service;

import io.grpc.Context;
import io.grpc.stub.StreamObserver;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import org.netquorum.api.ApiException;
import org.netquorum.api.FailureImpact;
import org.netquorum.api.FailureScenario;
import org.netquorum.api.GetReservationRequest;
import org.netquorum.api.GetUsageRequest;
import org.netquorum.api.ListReservationsRequest;
import org.netquorum.api.ListReservationsResponse;
import org.netquorum.api.Reason;
import org.netquorum.api.ReleaseRequest;
import org.netquorum.api.ReleaseResponse;
import org.netquorum.api.RerouteRequest;
import org.netquorum.api.Reservation;
import org.netquorum.api.ReservationEvents;
import org.netquorum.api.ReservationServiceGrpc;
import org.netquorum.api.ReservationUsage;
import org.netquorum.api.ReserveRequest;
import org.netquorum.api.ResizeRequest;
import org.netquorum.api.WatchReservationsRequest;
import org.netquorum.model.Grant;
import org.netquorum.reservation.Arguments;
import org.netquorum.reservation.ReservationView;
import org.netquorum.reservation.manager.ReservationManager;
import org.netquorum.reservation.request.ReservationFilter;
import org.netquorum.reservation.request.ReservationReader;
import org.netquorum.reservation.request.WriteRequest;
import org.netquorum.reservation.request.WriteStart;
import org.netquorum.runtime.Caller;
import org.netquorum.runtime.Scheduler;
import org.netquorum.runtime.ThreadHandoff;
import org.netquorum.server.api.ApiCall;
import org.netquorum.server.api.CallFences;
import org.netquorum.server.api.Callers;
import org.netquorum.server.api.EncodedPage;
import org.netquorum.server.watch.ReservationFeed;

/** The API of reservations. */
public final class ReservationGrpcService
    extends ReservationServiceGrpc.ReservationServiceImplBase {
  /** Ends a page of long paths early, within the default receive limit of gRPC clients. */
  private static final int MAX_PAGE_BYTES = 4_000_000;

  private final Scheduler stateThread;
  private final ReservationManager manager;
  private final ReservationFeed feed;
  private final ReservationEncoder encoder;
  private final UsageReader usageReader;

  private final Map<Executor, ThreadHandoff> handoffsByEventLoop = new ConcurrentHashMap<>();

  public ReservationGrpcService(
      Scheduler stateThread,
      ReservationManager manager,
      ReservationFeed feed,
      ReservationEncoder encoder,
      UsageReader usageReader) {
    this.usageReader = usageReader;
    this.stateThread = stateThread;
    this.manager = manager;
    this.feed = feed;
    this.encoder = encoder;
  }

  @Override
  public void reserve(ReserveRequest request, StreamObserver<Reservation> observer) {
    Grant grant = ApiCall.getCurrent().getGrant();
    Replies.reply(
        observer,
        () -> {
          WriteRequest write = RequestParser.parseReserve(request);
          checkPriority(request.hasPriority(), request.getPriority());
          return submitWrite(request.getDryRun() ? write.toDryRun() : write)
              .thenApply(view -> encodeReserveResult(view.orElseThrow(), grant));
        });
  }

  @Override
  public void resize(ResizeRequest request, StreamObserver<Reservation> observer) {
    Grant grant = ApiCall.getCurrent().getGrant();
    Replies.reply(
        observer,
        () -> {
          WriteRequest write = RequestParser.parseResize(request);
          checkPriority(request.hasPriority(), request.getPriority());
          return submitWrite(write)
              .thenApply(view -> encoder.encodeReservation(view.orElseThrow(), grant));
        });
  }

  @Override
  public void reroute(RerouteRequest request, StreamObserver<Reservation> observer) {
    Grant grant = ApiCall.getCurrent().getGrant();
    Replies.reply(
        observer,
        () ->
            submitWrite(RequestParser.parseReroute(request))
                .thenApply(view -> encoder.encodeReservation(view.orElseThrow(), grant)));
  }

  @Override
  public void release(ReleaseRequest request, StreamObserver<ReleaseResponse> observer) {
    Replies.reply(
        observer,
        () ->
            submitWrite(RequestParser.parseRelease(request))
                .thenApply(view ->
                    ReleaseResponse.newBuilder()
                        .setId(request.getId())
                        .setConfirmed(view.map(ReservationView::isTrafficStopped).orElse(true))
                        .build()));
  }

  @Override
  public void getReservation(GetReservationRequest request, StreamObserver<Reservation> observer) {
    Grant grant = ApiCall.getCurrent().getGrant();
    Replies.reply(
        observer,
        () ->
            readReservation(request.getId())
                .thenApply(view -> encoder.encodeReservation(view, grant)));
  }

  @Override
  public void getUsage(GetUsageRequest request, StreamObserver<ReservationUsage> observer) {
    Caller caller = Callers.getCurrent();
    Replies.reply(
        observer,
        () ->
            readReservation(request.getId())
                .thenComposeAsync(
                    view -> usageReader.readUsage(caller, view, request.getSessionToken()),
                    stateThread)
                .thenApply(usage -> usage.setId(request.getId()).build()));
  }

  private CompletableFuture<ReservationView> readReservation(String id) {
    ApiCall call = ApiCall.getCurrent();
    CompletableFuture<ReservationView> reply = new CompletableFuture<>();
    manager.submitRead(
        call.getClient(), Arguments.resolveId(call.getGrant(), id), call.getGrant(), reply);
    return reply;
  }

  @Override
  public void listReservations(
      ListReservationsRequest request, StreamObserver<ListReservationsResponse> observer) {
    Caller caller = Callers.getCurrent();
    Grant grant = ApiCall.getCurrent().getGrant();
    Replies.reply(
        observer,
        () -> {
          ReservationFilter filter = RequestParser.parseFilter(request, grant);
          int firstSlot = RequestParser.parsePageToken(request.getPageToken());
          int pageSize = RequestParser.parsePageSize(request.getPageSize(), 1000, 10_000);
          return ApiCall.getCurrent()
              .startLargeReply(
                  ReservationReader.getMaxPageBytes(pageSize),
                  () ->
                      Replies.<ReservationReader.Page>submit(
                              stateThread,
                              reply ->
                                  manager
                                      .getReader()
                                      .listReservations(caller, filter, firstSlot, pageSize, reply))
                          .thenCompose(page ->
                              manager
                                  .getReplyPool()
                                  .submit(caller, () -> encodePage(page, grant))));
        });
  }

  @Override
  public void watchReservations(
      WatchReservationsRequest request, StreamObserver<ReservationEvents> observer) {
    feed.startWatch(request.getResumeIndex(), request.getIdPrefix(), observer);
  }

  @Override
  public void getFailureImpact(FailureScenario scenario, StreamObserver<FailureImpact> observer) {
    Grant grant = ApiCall.getCurrent().getGrant();
    Replies.reply(
        observer,
        () ->
            manager
                .getSimulations()
                .simulateFailure(
                    Callers.getCurrent(), scenario, grant, Context.current()::isCancelled));
  }

  private static void checkPriority(boolean hasPriority, int priority) {
    int highestPriority = ApiCall.getCurrent().getGrant().highestPriority();
    if (hasPriority && priority < highestPriority) {
      throw new ApiException(
          Reason.PERMISSION_DENIED,
          "priority is %d, but the highest_priority of this token is %d"
              .formatted(priority, highestPriority));
    }
  }

  private CompletableFuture<Optional<ReservationView>> submitWrite(WriteRequest write) {
    CompletableFuture<Optional<ReservationView>> reply = new CompletableFuture<>();
    ApiCall call = ApiCall.getCurrent();
    // The replies of one block reach their connection's thread together, and are encoded there.
    CompletableFuture<Optional<ReservationView>> handedReply =
        reply.whenCompleteAsync(
            (_, _) -> {},
            handoffsByEventLoop.computeIfAbsent(
                call.getEventLoop(), eventLoop -> new ThreadHandoff(stateThread, eventLoop)));
    CallFences.Attempt attempt = CallFences.getAttempt();
    manager.submitWrite(
        call.getClient(),
        write.withGrant(call.getGrant()),
        new WriteStart(
            attempt.fence(),
            attempt.getSequenceBeforeRequest(write.retryAgeMillis()),
            attempt.getFirstSentNanos(write.retryAgeMillis()),
            attempt.startNanos(),
            write.requestId() != attempt.callId(),
            attempt.callId()),
        reply);
    return handedReply;
  }

  private Reservation encodeReserveResult(ReservationView view, Grant grant) {
    Reservation reservation = encoder.encodeReservation(view, grant);
    return view.isPreview() ? reservation.toBuilder().clearState().build() : reservation;
  }

  private ListReservationsResponse encodePage(ReservationReader.Page page, Grant grant) {
    EncodedPage response = new EncodedPage(ListReservationsResponse.RESERVATIONS_FIELD_NUMBER);
    int nextSlot = page.nextSlot();
    int pageBytes = 0;
    for (ReservationView view : page.reservations()) {
      if (pageBytes >= MAX_PAGE_BYTES) {
        nextSlot = view.record().slot();
        break;
      }
      Reservation reservation = encoder.encodeReservation(view, grant);
      response.addElement(reservation);
      pageBytes += reservation.getSerializedSize();
    }
    return response.buildMessage(
        ListReservationsResponse.getDefaultInstance(),
        nextSlot == 0 ? "" : Integer.toString(nextSlot));
  }
}
