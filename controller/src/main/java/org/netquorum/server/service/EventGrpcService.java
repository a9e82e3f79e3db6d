package org.netquorum.server.service;

import io.grpc.stub.StreamObserver;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.ApiException;
import org.netquorum.api.Event;
import org.netquorum.api.EventPage;
import org.netquorum.api.EventServiceGrpc;
import org.netquorum.api.GetHistoryRequest;
import org.netquorum.api.ListEventsRequest;
import org.netquorum.api.Reason;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.Grant;
import org.netquorum.model.ReservationRecord;
import org.netquorum.reservation.Arguments;
import org.netquorum.reservation.event.EventCapture;
import org.netquorum.reservation.event.EventFilter;
import org.netquorum.reservation.request.ReservationReader;
import org.netquorum.reservation.state.ReservationStateMachine;
import org.netquorum.reservation.state.Tenants;
import org.netquorum.runtime.Caller;
import org.netquorum.runtime.FairExecutor;
import org.netquorum.server.api.ApiCall;
import org.netquorum.server.api.Callers;
import org.netquorum.token.TokenStateMachine;
import org.netquorum.token.TokenTable;

/** The API of events. The state thread only captures them, and a worker thread scans them. */
public final class EventGrpcService extends EventServiceGrpc.EventServiceImplBase {
  /** Ends a page of long paths early. Its JSON form is about four times as large. */
  private static final int MAX_PAGE_BYTES = 2_000_000;

  private static final int TYPICAL_JSON_EVENT_BYTES = 2048;

  /** The state at one log index. {@code record} is that of the requested id, if any. */
  private record Capture(
      EventCapture events,
      Inventory inventory,
      TokenTable tokens,
      Tenants tenants,
      @Nullable ReservationRecord record) {}

  private record Paging(int pageSize, boolean isNewestFirst, long firstNumber) {
    static Paging parseFields(int pageSize, boolean isNewestFirst, String pageToken) {
      if (!pageToken.matches("[0-9]{0,18}")) {
        throw RequestParser.createPageTokenError(pageToken);
      }
      long startNumber = isNewestFirst ? Long.MAX_VALUE : 0;
      return new Paging(
          RequestParser.parsePageSize(pageSize, 1000, 10_000),
          isNewestFirst,
          pageToken.isEmpty() ? startNumber : Long.parseLong(pageToken));
    }
  }

  private final Executor stateThread;
  private final FairExecutor replyPool;
  private final ReservationReader reader;
  private final ReservationStateMachine state;
  private final TokenStateMachine tokens;
  private final TokenGrpcService tokenService;

  public EventGrpcService(
      Executor stateThread,
      FairExecutor replyPool,
      ReservationReader reader,
      ReservationStateMachine state,
      TokenStateMachine tokens,
      TokenGrpcService tokenService) {
    this.stateThread = stateThread;
    this.replyPool = replyPool;
    this.reader = reader;
    this.state = state;
    this.tokens = tokens;
    this.tokenService = tokenService;
  }

  @Override
  public void listEvents(ListEventsRequest request, StreamObserver<EventPage> observer) {
    Replies.reply(
        observer,
        () -> {
          Grant grant = ApiCall.getCurrent().getGrant();
          Paging paging =
              Paging.parseFields(
                  request.getPageSize(), request.getNewestFirst(), request.getPageToken());
          EventFilter filter = EventFilterParser.parseFilter(request, grant);
          return readPage(
              paging,
              // The tokens belong to another state class.
              () ->
                  filter.mayAcceptTokens()
                      ? tokenService.awaitCompletedChanges()
                      : CompletableFuture.completedFuture(true),
              /* id= */ null,
              capture -> {
                EventFilterParser.parseElement(request, capture.inventory(), filter);
                return encodePage(capture, filter, paging, grant);
              });
        });
  }

  @Override
  public void getHistory(GetHistoryRequest request, StreamObserver<EventPage> observer) {
    Replies.reply(
        observer,
        () -> {
          Grant grant = ApiCall.getCurrent().getGrant();
          String id = Arguments.resolveId(grant, request.getId());
          Paging paging =
              Paging.parseFields(
                  request.getPageSize(), request.getNewestFirst(), request.getPageToken());
          EventFilter filter = EventFilterParser.createFilter(grant).requireReservation(id);
          return readPage(
              paging,
              () -> CompletableFuture.completedFuture(true),
              id,
              capture -> {
                EventPage page = encodePage(capture, filter, paging, grant);
                ReservationRecord record = capture.record();
                if (page.getEventsCount() == 0
                    && request.getPageToken().isEmpty()
                    && (record == null
                        || !grant.includesTenant(record.demand().options().tenant()))) {
                  throw new ApiException(
                      Reason.NOT_FOUND,
                      "no reservation or retained event has id \"" + request.getId() + "\"");
                }
                return page;
              });
        });
  }

  private CompletableFuture<EventPage> readPage(
      Paging paging,
      Supplier<CompletableFuture<?>> precondition,
      @Nullable String id,
      Function<Capture, EventPage> encoder) {
    Caller caller = Callers.getCurrent();
    return ApiCall.getCurrent()
        .startLargeReply(
            Math.min(4L * MAX_PAGE_BYTES, (long) TYPICAL_JSON_EVENT_BYTES * paging.pageSize()),
            () ->
                precondition
                    .get()
                    .thenCompose(_ ->
                        Replies.<Capture>submit(
                            stateThread,
                            reply -> reader.readBookings(caller, _ -> captureState(id), reply)))
                    .thenCompose(capture ->
                        replyPool
                            .submit(caller, () -> encoder.apply(capture))
                            .whenComplete((_, _) -> capture.events().close())));
  }

  private Capture captureState(@Nullable String id) {
    return new Capture(
        state.getState().getEvents().captureEvents(),
        state.getInventory(),
        tokens.getTable(),
        state.getState().getTenants(),
        id == null ? null : state.findRecord(id));
  }

  private static EventPage encodePage(
      Capture capture, EventFilter filter, Paging paging, Grant grant) {
    filter.omitRevisionsBelow(capture.tenants().getMinRevision(grant));
    EventEncoder encoder =
        new EventEncoder(capture.events(), capture.inventory(), capture.tokens(), grant);
    EventPage.Builder page =
        EventPage.newBuilder()
            .setDiscardedUntil(
                ReservationEncoder.formatTime(capture.events().getDiscardedUntilMillis(filter)));
    int[] pageBytes = {0};
    capture
        .events()
        .visitEvents(
            filter,
            paging.isNewestFirst(),
            paging.firstNumber(),
            stored -> {
              if (page.getEventsCount() == paging.pageSize() || pageBytes[0] >= MAX_PAGE_BYTES) {
                page.setNextPageToken(Long.toString(stored.getNumber()));
                return false;
              }
              Event event = encoder.encodeEvent(stored);
              page.addEvents(event);
              pageBytes[0] += event.getSerializedSize();
              return true;
            });
    return page.build();
  }
}
