package org.netquorum.cli;

import io.grpc.BindableService;
import io.grpc.MethodDescriptor;
import io.grpc.ServerServiceDefinition;
import io.grpc.stub.ServerCalls;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.netquorum.api.ClusterServiceGrpc;
import org.netquorum.api.ClusterStatus;
import org.netquorum.api.ControllerStatus;
import org.netquorum.api.DrainResponse;
import org.netquorum.api.Event;
import org.netquorum.api.EventPage;
import org.netquorum.api.EventServiceGrpc;
import org.netquorum.api.FinalizeUpgradeResponse;
import org.netquorum.api.GetHistoryRequest;
import org.netquorum.api.Hop;
import org.netquorum.api.InventoryServiceGrpc;
import org.netquorum.api.LinkBooking;
import org.netquorum.api.ListDrainsResponse;
import org.netquorum.api.ListLinksRequest;
import org.netquorum.api.ListLinksResponse;
import org.netquorum.api.ListReservationsRequest;
import org.netquorum.api.ListReservationsResponse;
import org.netquorum.api.Node;
import org.netquorum.api.Quorum;
import org.netquorum.api.QuorumServiceGrpc;
import org.netquorum.api.Quorums;
import org.netquorum.api.Reason;
import org.netquorum.api.Reservation;
import org.netquorum.api.ReservationFault;
import org.netquorum.api.ReservationServiceGrpc;
import org.netquorum.api.ReservationState;
import org.netquorum.api.Topology;
import org.netquorum.client.NetquorumException;
import org.netquorum.server.api.ApiServer;
import org.netquorum.token.TokenSource;
import org.netquorum.token.TokenTable;

/** API services that give fixed answers of a 48-controller cluster, and record their requests. */
final class StubServices {
  static final String MARKUP = "<img src=x>\u001b[31m";
  static final int RESERVATION_COUNT = 25_000;

  final List<Object> requests = new CopyOnWriteArrayList<>();
  volatile boolean hasQuorum = true;
  volatile List<String> problems = List.of("unknown switch " + MARKUP);
  volatile int viewAgeMillis = 120;
  volatile String apiUrl = "";
  volatile Topology inventory =
      Topology.newBuilder().addNodes(Node.newBuilder().setId(MARKUP).setRegion(MARKUP)).build();

  /** Replies that replace the fixed ones, by their request; null selects the fixed one. */
  volatile Function<Object, Object> replyOverride = _ -> null;

  /** The reasons with which the next drains and finalizations fail. */
  final Queue<Reason> drainFailures = new ConcurrentLinkedQueue<>();

  /** Returns the future whose completion releases the reply to a request. */
  volatile Function<Object, CompletableFuture<Void>> replyGate =
      _ -> CompletableFuture.completedFuture(null);

  ApiServer startServer(org.netquorum.config.ControllerConfig.Credentials credentials)
      throws IOException {
    List<BindableService> services =
        List.of(
            bindMethod(ClusterServiceGrpc.getGetStatusMethod(), request -> createStatus()),
            bindTruncatedBackup(),
            bindMethod(ClusterServiceGrpc.getDrainMethod(), request -> answerDrain()),
            bindMethod(
                ClusterServiceGrpc.getFinalizeUpgradeMethod(),
                _ -> {
                  answerDrain();
                  return FinalizeUpgradeResponse.getDefaultInstance();
                }),
            bindMethod(QuorumServiceGrpc.getGetQuorumsMethod(), request -> createQuorums()),
            bindMethod(
                QuorumServiceGrpc.getSetQuorumMethod(),
                request -> Quorum.newBuilder().setClass_(request.getClass_()).build()),
            bindMethod(InventoryServiceGrpc.getListLinksMethod(), this::listLinks),
            bindMethod(InventoryServiceGrpc.getGetInventoryMethod(), _ -> inventory),
            bindMethod(
                InventoryServiceGrpc.getListDrainsMethod(),
                _ -> ListDrainsResponse.getDefaultInstance()),
            bindMethod(
                InventoryServiceGrpc.getStartDrainMethod(),
                _ -> ListDrainsResponse.getDefaultInstance()),
            bindMethod(EventServiceGrpc.getListEventsMethod(), _ -> createEvents()),
            bindMethod(EventServiceGrpc.getGetHistoryMethod(), this::readHistory),
            bindMethod(
                ReservationServiceGrpc.getReserveMethod(),
                request -> createReservation(request.getId())),
            bindMethod(
                ReservationServiceGrpc.getGetReservationMethod(),
                request -> createReservation(request.getId())),
            bindMethod(ReservationServiceGrpc.getListReservationsMethod(), this::listReservations));
    TokenTable tokens = credentials == null ? null : TokenTable.readFile(credentials.tokens());
    ApiServer server =
        new ApiServer(
            "127.0.0.1",
            0,
            credentials,
            tokens == null
                ? null
                : new TokenSource() {
                  @Override
                  public TokenTable getTable(boolean needsQuorum) {
                    return tokens;
                  }

                  @Override
                  public boolean hasAllChanges() {
                    return hasQuorum;
                  }
                },
            services,
            new PrometheusMeterRegistry(PrometheusConfig.DEFAULT),
            () -> hasQuorum);
    server.start();
    return server;
  }

  @SuppressWarnings("unchecked")
  private <Q, R> BindableService bindMethod(
      MethodDescriptor<Q, R> method, Function<Q, R> fixedHandler) {
    Function<Q, R> handler =
        request ->
            Objects.requireNonNullElseGet(
                (R) replyOverride.apply(request), () -> fixedHandler.apply(request));
    return () ->
        ServerServiceDefinition.builder(method.getServiceName())
            .addMethod(
                method,
                ServerCalls.asyncUnaryCall((request, observer) -> {
                  requests.add(request);
                  CompletableFuture<Void> gate = replyGate.apply(request);
                  if (gate.isDone()) {
                    observer.onNext(handler.apply(request));
                    observer.onCompleted();
                    return;
                  }
                  var _ =
                      gate.thenApply(_ -> handler.apply(request))
                          .whenComplete((reply, failure) -> {
                            if (failure == null) {
                              observer.onNext(reply);
                              observer.onCompleted();
                            } else {
                              observer.onError(failure.getCause());
                            }
                          });
                }))
            .build();
  }

  private static BindableService bindTruncatedBackup() {
    return () ->
        ServerServiceDefinition.builder(ClusterServiceGrpc.SERVICE_NAME)
            .addMethod(
                ClusterServiceGrpc.getExportBackupMethod(),
                ServerCalls.asyncServerStreamingCall((_, observer) -> observer.onCompleted()))
            .build();
  }

  private DrainResponse answerDrain() {
    Reason reason = drainFailures.poll();
    if (reason != null) {
      throw new NetquorumException(reason, "injected failure");
    }
    return DrainResponse.getDefaultInstance();
  }

  private ClusterStatus createStatus() {
    ClusterStatus.Builder status =
        ClusterStatus.newBuilder()
            .setClusterId("stub")
            .setController("c1")
            .setLeader("c20")
            .setReady(hasQuorum)
            .setSwitchCount(30_000)
            .setLinkCount(120_000)
            .setReservationCount(RESERVATION_COUNT)
            .setViewAgeMs(viewAgeMillis)
            .setCaughtUp(true)
            .addAllProblems(problems);
    for (int index = 0; index < 48; index++) {
      status.addControllers(
          ControllerStatus.newBuilder()
              .setId("c" + (index + 1))
              .setRegion("region-" + index / 6)
              .setApiUrl(apiUrl)
              .setAlive(index != 7)
              .setConfirmed(true)
              .setOwnedSwitchCount(625));
    }
    return status.build();
  }

  private static Quorums createQuorums() {
    Quorums.Builder quorums = Quorums.newBuilder();
    for (String name : List.of("reservation", "ownership", "topology", "load")) {
      Quorum.Builder quorum =
          Quorum.newBuilder()
              .setClass_(name)
              .setAdaptive(true)
              .setWriteQuorum(25)
              .setReadQuorum(24)
              .setReason("initial")
              .setSinceMs(System.currentTimeMillis() - 60_000);
      quorums.addHistory(quorum);
      quorum
          .setWriteQuorum(43)
          .setReadQuorum(6)
          .setReason("reads dominate")
          .setSinceMs(quorum.getSinceMs() + 30_000);
      quorums.addHistory(quorum).addQuorums(quorum);
    }
    return quorums.build();
  }

  private static EventPage createEvents() {
    return EventPage.newBuilder()
        .addEvents(
            Event.newBuilder()
                .setNumber(1)
                .setTime("2027-01-09T21:30:00.250Z")
                .setKind(Event.Kind.TOKEN_CREATED)
                .setToken(MARKUP)
                .setActor(MARKUP)
                .addChanges(Event.Change.newBuilder().setField("role").setNewValue(MARKUP)))
        .build();
  }

  private EventPage readHistory(GetHistoryRequest request) {
    if (request.getId().startsWith("missing")) {
      throw new NetquorumException(Reason.NOT_FOUND, "no event has that id");
    }
    return createEvents();
  }

  private ListLinksResponse listLinks(ListLinksRequest request) {
    if (!hasQuorum) {
      throw new NetquorumException(Reason.NO_QUORUM, "20 of 48 controllers are reachable");
    }
    return ListLinksResponse.newBuilder()
        .addLinks(
            LinkBooking.newBuilder()
                .setSource(MARKUP)
                .setTarget("b")
                .setCapacityMbps(1_000)
                .setReservedMbps(950))
        .build();
  }

  private ListReservationsResponse listReservations(ListReservationsRequest request) {
    int start = request.getPageToken().isEmpty() ? 0 : Integer.parseInt(request.getPageToken());
    int end = Math.min(RESERVATION_COUNT, start + request.getPageSize());
    return ListReservationsResponse.newBuilder()
        .addAllReservations(
            IntStream.range(start, end).mapToObj(index -> createReservation("r" + index)).toList())
        .setNextPageToken(end < RESERVATION_COUNT ? Integer.toString(end) : "")
        .build();
  }

  private static Reservation createReservation(String id) {
    if (id.startsWith("missing")) {
      throw new NetquorumException(Reason.NOT_FOUND, "no reservation has the id " + id);
    }
    if (id.equals("down")) {
      return Reservation.newBuilder()
          .setId(id)
          .setState(ReservationState.DOWN)
          .setDownReason(Reservation.DownReason.NO_CAPACITY)
          .setMaxDelayUs(500)
          .build();
    }
    return Reservation.newBuilder()
        .setId(id)
        .setState(ReservationState.INSTALLED)
        .addAllFaults(
            id.equals("faulty")
                ? List.of(
                    ReservationFault.newBuilder()
                        .setReason(ReservationFault.Reason.ACCESS_PORT_DOWN)
                        .setSwitch("b")
                        .setPort(99)
                        .build())
                : List.of())
        .setSource("a")
        .setDestination(MARKUP)
        .setBandwidthMbps(100)
        .addPath(Hop.newBuilder().setSwitch("a").setOutPort(1))
        .addPath(Hop.newBuilder().setSwitch("via-" + id).setInPort(2).setOutPort(3))
        .addPath(Hop.newBuilder().setSwitch(MARKUP).setInPort(4))
        .build();
  }
}
