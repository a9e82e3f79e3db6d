package org.netquorum.bench;

import com.google.common.primitives.Ints;
import io.grpc.MethodDescriptor;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.net.URI;
import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.GetOwnerRequest;
import org.netquorum.api.GetReservationRequest;
import org.netquorum.api.InventoryServiceGrpc;
import org.netquorum.api.LinkBooking;
import org.netquorum.api.LinkStatus;
import org.netquorum.api.ListLinksRequest;
import org.netquorum.api.LoadView;
import org.netquorum.api.OwnershipServiceGrpc;
import org.netquorum.api.Protection;
import org.netquorum.api.Reason;
import org.netquorum.api.ReleaseRequest;
import org.netquorum.api.Reservation;
import org.netquorum.api.ReservationServiceGrpc;
import org.netquorum.api.ReservationState;
import org.netquorum.api.ReserveRequest;
import org.netquorum.api.ResizeRequest;
import org.netquorum.api.SwitchOwner;
import org.netquorum.api.TopologyView;
import org.netquorum.api.ViewRequest;
import org.netquorum.api.ViewServiceGrpc;
import org.netquorum.bench.Operation.Kind;
import org.netquorum.client.NetquorumClient;
import org.netquorum.client.NetquorumException;
import org.netquorum.client.Reply;
import org.netquorum.history.HistoryFile;
import org.netquorum.history.NetworkIndex;
import org.netquorum.history.wire.Call;
import org.netquorum.history.wire.Entry;
import org.netquorum.history.wire.LinkRead;
import org.netquorum.history.wire.OwnerRead;
import org.netquorum.history.wire.ViewRead;

/** Sends one operation through the client and records it in the history. Thread-safe. */
final class RequestSender {
  /**
   * The outcome of one request.
   *
   * @param reason {@code REASON_UNSPECIFIED} on success
   * @param ageMillis the age label of a topology or load reply, or NaN
   * @param installed the reply is a reservation in the state INSTALLED
   * @param directions of the paths before and after a successful write; empty for any other
   *     request, and if one of those paths is unknown
   */
  record Result(
      Reason reason, long endMicros, double ageMillis, boolean installed, int[] directions) {
    /** Returns whether the cluster decided the request, with a success or a definite refusal. */
    boolean isAnswer() {
      return switch (reason) {
        case REASON_UNSPECIFIED,
            NOT_FOUND,
            ALREADY_EXISTS,
            NO_PATH,
            NO_CAPACITY,
            INVALID_ARGUMENT ->
            true;
        default -> false;
      };
    }
  }

  private record Session(String name, String token) {}

  private final ClusterClients clients;
  private final NetworkIndex network;
  private final HistoryFile history;
  private final LiveReservations reservations;
  private final String sessionPrefix;
  private final Map<Kind, ArrayDeque<Session>> idleSessions = new EnumMap<>(Kind.class);
  private int sessionCount;

  RequestSender(
      ClusterClients clients,
      NetworkIndex network,
      HistoryFile history,
      LiveReservations reservations,
      String sessionPrefix) {
    this.clients = clients;
    this.network = network;
    this.history = history;
    this.reservations = reservations;
    this.sessionPrefix = sessionPrefix;
  }

  /** Sends the request to the operation's region. The result is passed on an I/O thread. */
  CompletableFuture<Result> send(Operation operation, ReservationState waitFor) {
    return send(operation, waitFor, clients.getRegionClient(operation.region()));
  }

  /** Makes one attempt at one controller, whatever its health. */
  CompletableFuture<Result> sendToController(Operation operation, String controllerId) {
    return send(operation, ReservationState.COMMITTED, clients.getControllerClient(controllerId));
  }

  private CompletableFuture<Result> send(
      Operation operation, ReservationState waitFor, NetquorumClient client) {
    Exchange exchange = new Exchange(operation, client);
    String id = operation.id();
    return switch (operation.kind()) {
      case RESERVE ->
          exchange.sendCall(
              Call.Kind.RESERVE,
              ReservationServiceGrpc.getReserveMethod(),
              createReserveRequest(operation).setWaitFor(waitFor).build());
      case RESIZE ->
          exchange.sendCall(
              Call.Kind.RESIZE,
              ReservationServiceGrpc.getResizeMethod(),
              ResizeRequest.newBuilder()
                  .setId(id)
                  .setBandwidthMbps(operation.bandwidthMbps())
                  .setWaitFor(waitFor)
                  .build());
      case RELEASE ->
          exchange.sendCall(
              Call.Kind.RELEASE,
              ReservationServiceGrpc.getReleaseMethod(),
              ReleaseRequest.newBuilder().setId(id).setWaitFor(waitFor).build());
      case GET ->
          exchange.sendCall(
              Call.Kind.GET,
              ReservationServiceGrpc.getGetReservationMethod(),
              GetReservationRequest.newBuilder().setId(id).build());
      case OWNER ->
          exchange.sendRead(
              OwnershipServiceGrpc.getGetOwnerMethod(),
              GetOwnerRequest.newBuilder().setId(operation.switchId()).build(),
              this::toOwnerEntry);
      case LINKS ->
          exchange.sendRead(
              InventoryServiceGrpc.getListLinksMethod(),
              ListLinksRequest.newBuilder().setSwitch(operation.switchId()).build(),
              page -> Entry.newBuilder().setLinkRead(toLinkRead(network, page.getLinksList())));
      case TOPOLOGY ->
          exchange.sendViewRead(
              ViewServiceGrpc.getGetTopologyMethod(),
              TopologyView::getSessionToken,
              this::toViewRead);
      case LOAD ->
          exchange.sendViewRead(
              ViewServiceGrpc.getGetLoadMethod(),
              LoadView::getSessionToken,
              view ->
                  ViewRead.newBuilder()
                      .setAgeMs(view.getAgeMs())
                      .setInventoryAgeMs(view.getInventoryAgeMs()));
      default -> throw new IllegalArgumentException(operation.kind() + " is not a request");
    };
  }

  private static ReserveRequest.Builder createReserveRequest(Operation operation) {
    Operation.Options options = operation.options();
    ReserveRequest.Builder request =
        ReserveRequest.newBuilder()
            .setId(operation.id())
            .setSource(operation.switchId())
            .setDestination(operation.destination())
            .setBandwidthMbps(operation.bandwidthMbps())
            .setMaxDelayUs(operation.maxDelayMicros())
            .setBidirectional(options.isBidirectional());
    // Earlier releases, which bench also measures, know neither field.
    if (options.isProtected()) {
      request.setProtection(Protection.STANDBY);
    }
    if (options.priority() != Operation.Options.DEFAULT.priority()) {
      request.setPriority(options.priority());
    }
    return request;
  }

  private Entry.Builder toOwnerEntry(SwitchOwner owner) {
    return Entry.newBuilder()
        .setOwnerRead(
            OwnerRead.newBuilder()
                .setSwitch(network.findSwitch(owner.getSwitch()))
                .setController(owner.getController())
                .setEpoch(owner.getEpoch()));
  }

  /** Links that were added after the start of the run are left out. */
  static LinkRead.Builder toLinkRead(NetworkIndex network, List<LinkBooking> links) {
    LinkRead.Builder read = LinkRead.newBuilder();
    for (LinkBooking link : links) {
      int direction = network.findDirection(link.getSource(), link.getSourcePort());
      if (direction != NetworkIndex.UNKNOWN) {
        read.addBookings(
            LinkRead.Booking.newBuilder()
                .setDirection(direction)
                .setReservedMbps(link.getReservedMbps())
                .setRetiringMbps(link.getRetiringMbps()));
      }
    }
    return read;
  }

  private ViewRead.Builder toViewRead(TopologyView view) {
    ViewRead.Builder read =
        ViewRead.newBuilder().setAgeMs(view.getAgeMs()).setInventoryAgeMs(view.getInventoryAgeMs());
    for (LinkStatus link : view.getLinksList()) {
      int direction = network.findDirection(link.getSource(), link.getSourcePort());
      if (direction != NetworkIndex.UNKNOWN) {
        read.addLinks(direction / 2).addStates(link.getState());
      }
    }
    return read;
  }

  /** Sessions are shared by all regions, so that they move between controllers. */
  private synchronized Session acquireSession(Kind kind) {
    Session idle = idleSessions.computeIfAbsent(kind, _ -> new ArrayDeque<>()).poll();
    return idle == null ? new Session(sessionPrefix + sessionCount++, "") : idle;
  }

  private synchronized void releaseSession(Kind kind, Session session) {
    Objects.requireNonNull(idleSessions.get(kind)).push(session);
  }

  /** One request and its reply. */
  private final class Exchange {
    private final Operation operation;
    private final NetquorumClient client;

    Exchange(Operation operation, NetquorumClient client) {
      this.operation = operation;
      this.client = client;
    }

    <Q, R> CompletableFuture<Result> sendCall(
        Call.Kind kind, MethodDescriptor<Q, R> method, Q request) {
      long startMicros = MicrosClock.getMicros();
      return client
          .call(method, request)
          .handle((reply, failure) -> recordCall(kind, startMicros, reply, failure));
    }

    private Result recordCall(
        Call.Kind kind, long startMicros, @Nullable Reply<?> reply, @Nullable Throwable failure) {
      long endMicros = MicrosClock.getMicros();
      URI controllerUrl =
          reply != null
              ? reply.controllerUrl()
              : NetquorumException.fromThrowable(Objects.requireNonNull(failure))
                  .getControllerUrl();
      Call.Builder call =
          Call.newBuilder()
              .setKind(kind)
              .setId(operation.id())
              .setReason(getReason(failure))
              .setAppliedBeforeRelease(
                  failure != null && failure.toString().contains("has since been released"))
              .setController(controllerUrl == null ? "" : clients.getControllerId(controllerUrl))
              .setBandwidthMbps(operation.bandwidthMbps());
      if (kind == Call.Kind.RESERVE) {
        call.setSource(network.findSwitch(operation.switchId()))
            .setDestination(network.findSwitch(operation.destination()))
            .setMaxDelayUs(operation.maxDelayMicros())
            .setBidirectional(operation.options().isBidirectional())
            .setProtected(operation.options().isProtected())
            .setPriority(operation.options().priority());
      }
      int[] pathBefore = reservations.getBookedDirections(operation.id());
      if (reply != null && reply.value() instanceof Reservation reservation) {
        call.setReply(network.toValue(reservation));
        if (kind != Call.Kind.GET) {
          reservations.putReservation(reservation, call.getReply());
        }
      } else if (kind == Call.Kind.RELEASE) {
        reservations.removeReservation(operation.id());
      }
      history.append(startMicros, endMicros, Entry.newBuilder().setCall(call));
      return new Result(
          call.getReason(),
          endMicros,
          Double.NaN,
          call.getReply().getState() == ReservationState.INSTALLED,
          reply == null ? IntArrays.EMPTY_ARRAY : collectDirections(pathBefore));
    }

    private int[] collectDirections(int[] pathBefore) {
      int[] pathAfter = reservations.getBookedDirections(operation.id());
      return switch (operation.kind()) {
        case RESERVE -> pathAfter;
        case RELEASE -> pathBefore;
        case RESIZE ->
            pathBefore.length == 0 || pathAfter.length == 0
                ? IntArrays.EMPTY_ARRAY
                : Ints.concat(pathBefore, pathAfter);
        default -> IntArrays.EMPTY_ARRAY;
      };
    }

    <Q, R> CompletableFuture<Result> sendRead(
        MethodDescriptor<Q, R> method, Q request, Function<R, Entry.Builder> toEntry) {
      long startMicros = MicrosClock.getMicros();
      return client
          .call(method, request)
          .handle((reply, failure) -> {
            long endMicros = MicrosClock.getMicros();
            double ageMillis = Double.NaN;
            if (reply != null) {
              Entry.Builder entry = toEntry.apply(reply.value());
              if (entry.hasViewRead()) {
                ageMillis = entry.getViewRead().getAgeMs();
                entry
                    .getViewReadBuilder()
                    .setController(clients.getControllerId(reply.controllerUrl()));
              }
              history.append(startMicros, endMicros, entry);
            }
            return new Result(
                getReason(failure), endMicros, ageMillis, false, IntArrays.EMPTY_ARRAY);
          });
    }

    <R> CompletableFuture<Result> sendViewRead(
        MethodDescriptor<ViewRequest, R> method,
        Function<R, String> getToken,
        Function<R, ViewRead.Builder> toRead) {
      Session session = acquireSession(operation.kind());
      ViewRequest request =
          ViewRequest.newBuilder()
              .setSwitch(operation.switchId())
              .setSessionToken(session.token())
              .build();
      // A failed read ends its session.
      return sendRead(
          method,
          request,
          view -> {
            releaseSession(operation.kind(), new Session(session.name(), getToken.apply(view)));
            return Entry.newBuilder().setViewRead(toRead.apply(view).setSession(session.name()));
          });
    }
  }

  private static Reason getReason(@Nullable Throwable failure) {
    return failure == null
        ? Reason.REASON_UNSPECIFIED
        : NetquorumException.fromThrowable(failure).getReason();
  }
}
