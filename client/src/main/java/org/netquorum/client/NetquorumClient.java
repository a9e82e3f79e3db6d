package org.netquorum.client;

import io.grpc.Channel;
import io.grpc.MethodDescriptor;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.Function;
import org.netquorum.api.BackupChunk;
import org.netquorum.api.ClusterServiceGrpc;
import org.netquorum.api.ClusterStatus;
import org.netquorum.api.CreateTokenRequest;
import org.netquorum.api.CreateTokenResponse;
import org.netquorum.api.DeleteTenantRequest;
import org.netquorum.api.DeleteTenantResponse;
import org.netquorum.api.DiscoverLinksRequest;
import org.netquorum.api.DiscoveredLinks;
import org.netquorum.api.DrainElementRequest;
import org.netquorum.api.EventPage;
import org.netquorum.api.EventServiceGrpc;
import org.netquorum.api.ExportBackupRequest;
import org.netquorum.api.FailureImpact;
import org.netquorum.api.FailureScenario;
import org.netquorum.api.FenceToken;
import org.netquorum.api.FinalizeUpgradeRequest;
import org.netquorum.api.FinalizeUpgradeResponse;
import org.netquorum.api.GetHistoryRequest;
import org.netquorum.api.GetInventoryRequest;
import org.netquorum.api.GetOwnerRequest;
import org.netquorum.api.GetQuorumsRequest;
import org.netquorum.api.GetReservationRequest;
import org.netquorum.api.GetStatusRequest;
import org.netquorum.api.GetTenantRequest;
import org.netquorum.api.GetUsageRequest;
import org.netquorum.api.InventoryServiceGrpc;
import org.netquorum.api.LinkBooking;
import org.netquorum.api.ListDrainsRequest;
import org.netquorum.api.ListDrainsResponse;
import org.netquorum.api.ListEventsRequest;
import org.netquorum.api.ListLinksRequest;
import org.netquorum.api.ListLinksResponse;
import org.netquorum.api.ListReservationsRequest;
import org.netquorum.api.ListReservationsResponse;
import org.netquorum.api.ListTenantsRequest;
import org.netquorum.api.ListTenantsResponse;
import org.netquorum.api.ListTokensRequest;
import org.netquorum.api.ListTokensResponse;
import org.netquorum.api.LoadTopologyResponse;
import org.netquorum.api.LoadView;
import org.netquorum.api.MoveForeignRulesRequest;
import org.netquorum.api.MoveForeignRulesResponse;
import org.netquorum.api.OwnerEvents;
import org.netquorum.api.OwnershipServiceGrpc;
import org.netquorum.api.Quorum;
import org.netquorum.api.QuorumServiceGrpc;
import org.netquorum.api.Quorums;
import org.netquorum.api.Reason;
import org.netquorum.api.ReleaseRequest;
import org.netquorum.api.ReleaseResponse;
import org.netquorum.api.RemoveLinkRequest;
import org.netquorum.api.RemoveSwitchRequest;
import org.netquorum.api.RerouteRequest;
import org.netquorum.api.Reservation;
import org.netquorum.api.ReservationEvents;
import org.netquorum.api.ReservationServiceGrpc;
import org.netquorum.api.ReservationUsage;
import org.netquorum.api.ReserveRequest;
import org.netquorum.api.ResizeRequest;
import org.netquorum.api.RevokeTokenRequest;
import org.netquorum.api.RevokeTokenResponse;
import org.netquorum.api.SetQuorumRequest;
import org.netquorum.api.SwitchOwner;
import org.netquorum.api.Tenant;
import org.netquorum.api.TenantServiceGrpc;
import org.netquorum.api.TokenServiceGrpc;
import org.netquorum.api.Topology;
import org.netquorum.api.TopologyView;
import org.netquorum.api.ViewRequest;
import org.netquorum.api.ViewServiceGrpc;
import org.netquorum.api.WatchOwnersRequest;
import org.netquorum.api.WatchReservationsRequest;

/**
 * A thread-safe client of a netquorum cluster.
 *
 * <p>Calls go round-robin to the healthy controllers and are retried on others until the timeout.
 * They fail with {@link NetquorumException}. Futures complete on an I/O thread, so their callbacks
 * must not block. Cancelling or completing a returned future, as {@code orTimeout} does, abandons
 * its call; so does an interrupt of a blocking method. An abandoned write may still take effect,
 * but never undoes a later one. The {@code with} methods return clients that share this one's
 * connections and session tokens; closing one closes all.
 */
public final class NetquorumClient implements AutoCloseable {
  private static final int MAX_LOAD_PAGE_SIZE = 5000;

  private final RetryingCall.Settings settings;
  private final ViewSession<TopologyView> topologySession;
  private final ViewSession<LoadView> loadSession;

  NetquorumClient(RetryingCall.Settings settings) {
    this(
        settings,
        new ViewSession<>(TopologyView::getSessionToken),
        new ViewSession<>(LoadView::getSessionToken));
    topologySession.shareInventoryRevision(loadSession);
  }

  private NetquorumClient(
      RetryingCall.Settings settings,
      ViewSession<TopologyView> topologySession,
      ViewSession<LoadView> loadSession) {
    this.settings = settings;
    this.topologySession = topologySession;
    this.loadSession = loadSession;
  }

  /** Returns a builder for the controllers at {@code urls}, such as {@code https://host:7500}. */
  public static ClientBuilder newBuilder(List<URI> urls) {
    return new ClientBuilder(urls);
  }

  /** Returns a client that uses other controllers only while none of {@code urls} is healthy. */
  public NetquorumClient withPreferredControllers(List<URI> urls) {
    return derive(
        new EndpointSelector(settings.pool().getGroups(urls), settings.selector().getGroups()),
        settings.timeoutNanos(),
        settings.singleAttempt());
  }

  /** Returns a client that uses only the controller at {@code url}. */
  public NetquorumClient withController(URI url) {
    return derive(
        new EndpointSelector(settings.pool().getGroup(url)),
        settings.timeoutNanos(),
        settings.singleAttempt());
  }

  /** Returns a client that never retries a call. */
  public NetquorumClient withSingleAttempt() {
    return derive(settings.selector(), settings.timeoutNanos(), true);
  }

  /** Returns a client whose calls, with all their attempts, end after {@code timeout}. */
  public NetquorumClient withTimeout(Duration timeout) {
    if (!timeout.isPositive()) {
      throw new IllegalArgumentException("timeout must be positive, but is " + timeout);
    }
    return derive(settings.selector(), timeout.toNanos(), settings.singleAttempt());
  }

  private NetquorumClient derive(
      EndpointSelector selector, long timeoutNanos, boolean singleAttempt) {
    return new NetquorumClient(
        new RetryingCall.Settings(settings.pool(), selector, timeoutNanos, singleAttempt),
        topologySession,
        loadSession);
  }

  /** Books and installs a path. */
  public CompletableFuture<Reservation> reserveAsync(ReserveRequest request) {
    return callForValue(ReservationServiceGrpc.getReserveMethod(), request);
  }

  public Reservation reserve(ReserveRequest request) {
    return await(reserveAsync(request));
  }

  /** Changes the bandwidth or other values of a reservation. */
  public CompletableFuture<Reservation> resizeAsync(ResizeRequest request) {
    return callForValue(ReservationServiceGrpc.getResizeMethod(), request);
  }

  public Reservation resize(ResizeRequest request) {
    return await(resizeAsync(request));
  }

  /** Moves a reservation to the best path now, make before break. */
  public Reservation reroute(RerouteRequest request) {
    return await(callForValue(ReservationServiceGrpc.getRerouteMethod(), request));
  }

  /** Deletes a reservation. */
  public CompletableFuture<ReleaseResponse> releaseAsync(ReleaseRequest request) {
    return callForValue(ReservationServiceGrpc.getReleaseMethod(), request);
  }

  public ReleaseResponse release(ReleaseRequest request) {
    return await(releaseAsync(request));
  }

  /** Reads a reservation, linearizably. */
  public CompletableFuture<Reservation> getReservationAsync(GetReservationRequest request) {
    return callForValue(ReservationServiceGrpc.getGetReservationMethod(), request);
  }

  public Reservation getReservation(GetReservationRequest request) {
    return await(getReservationAsync(request));
  }

  /** Reads one page of reservations. */
  public CompletableFuture<ListReservationsResponse> listReservationsAsync(
      ListReservationsRequest request) {
    return callForValue(ReservationServiceGrpc.getListReservationsMethod(), request);
  }

  public ListReservationsResponse listReservations(ListReservationsRequest request) {
    return await(listReservationsAsync(request));
  }

  /** Reads one page of the changes of a reservation, which may be released. */
  public EventPage getHistory(GetHistoryRequest request) {
    return await(callForValue(EventServiceGrpc.getGetHistoryMethod(), request));
  }

  /** Reads one page of the changes of reservations, links, switches, drains and tokens. */
  public EventPage listEvents(ListEventsRequest request) {
    return await(callForValue(EventServiceGrpc.getListEventsMethod(), request));
  }

  /** Measures the traffic of a reservation at its ingress meter, for 250 ms. */
  public ReservationUsage getUsage(GetUsageRequest request) {
    return await(callForValue(ReservationServiceGrpc.getGetUsageMethod(), request));
  }

  /** Simulates the restoration after a failure, and changes nothing. */
  public FailureImpact getFailureImpact(FailureScenario scenario) {
    return await(callForValue(ReservationServiceGrpc.getGetFailureImpactMethod(), scenario));
  }

  /** Reads one page of link bookings. */
  public CompletableFuture<ListLinksResponse> listLinksAsync(ListLinksRequest request) {
    return callForValue(InventoryServiceGrpc.getListLinksMethod(), request);
  }

  public ListLinksResponse listLinks(ListLinksRequest request) {
    return await(listLinksAsync(request));
  }

  /** Finds the links that the inventory lacks, by sending frames. It changes no inventory. */
  public CompletableFuture<DiscoveredLinks> discoverLinksAsync() {
    return callForValue(
        InventoryServiceGrpc.getDiscoverLinksMethod(), DiscoverLinksRequest.getDefaultInstance());
  }

  public DiscoveredLinks discoverLinks() {
    return await(discoverLinksAsync());
  }

  /** Adds or changes switches and links. */
  public CompletableFuture<LoadTopologyResponse> loadTopologyAsync(Topology request) {
    return callForValue(InventoryServiceGrpc.getLoadTopologyMethod(), request);
  }

  public LoadTopologyResponse loadTopology(Topology request) {
    return await(loadTopologyAsync(request));
  }

  /**
   * Removes a link, and reroutes its reservations. Without {@code force}, it fails if one would
   * become {@code DOWN}, and {@link NetquorumException#getDetails} has their ids.
   */
  public LoadTopologyResponse removeLink(RemoveLinkRequest request) {
    return await(callForValue(InventoryServiceGrpc.getRemoveLinkMethod(), request));
  }

  /** Removes a switch and its links, like {@link #removeLink}. */
  public LoadTopologyResponse removeSwitch(RemoveSwitchRequest request) {
    return await(callForValue(InventoryServiceGrpc.getRemoveSwitchMethod(), request));
  }

  /** Starts to move the paths off a link or switch. {@link #listDrains} shows the progress. */
  public ListDrainsResponse startDrain(DrainElementRequest request) {
    return await(callForValue(InventoryServiceGrpc.getStartDrainMethod(), request));
  }

  public ListDrainsResponse endDrain(DrainElementRequest request) {
    return await(callForValue(InventoryServiceGrpc.getEndDrainMethod(), request));
  }

  public ListDrainsResponse listDrains() {
    return await(
        callForValue(
            InventoryServiceGrpc.getListDrainsMethod(), ListDrainsRequest.getDefaultInstance()));
  }

  /** Reads all switches and links. */
  public CompletableFuture<Topology> getInventoryAsync() {
    return callForValue(
        InventoryServiceGrpc.getGetInventoryMethod(), GetInventoryRequest.getDefaultInstance());
  }

  public Topology getInventory() {
    return await(getInventoryAsync());
  }

  /** Reads the owner of a switch, linearizably. */
  public CompletableFuture<SwitchOwner> getOwnerAsync(GetOwnerRequest request) {
    return callForValue(OwnershipServiceGrpc.getGetOwnerMethod(), request);
  }

  public SwitchOwner getOwner(GetOwnerRequest request) {
    return await(getOwnerAsync(request));
  }

  /** Moves the rules of other writers from table 0 of a switch to its handoff table. */
  public CompletableFuture<MoveForeignRulesResponse> moveForeignRulesAsync(
      MoveForeignRulesRequest request) {
    return callForValue(OwnershipServiceGrpc.getMoveForeignRulesMethod(), request);
  }

  public MoveForeignRulesResponse moveForeignRules(MoveForeignRulesRequest request) {
    return await(moveForeignRulesAsync(request));
  }

  /**
   * Reads link states, at least as new as those of the previous call. {@code wait_for_change_ms}
   * extends the timeout, and applies only to a request with its own {@code session_token}.
   */
  public CompletableFuture<TopologyView> getTopologyAsync(ViewRequest request) {
    return readView(
        topologySession,
        ViewServiceGrpc.getGetTopologyMethod(),
        request.getSessionToken().isEmpty()
            ? request.toBuilder().clearWaitForChangeMs().build()
            : request);
  }

  public TopologyView getTopology(ViewRequest request) {
    return await(getTopologyAsync(request));
  }

  /** Reads link loads, at least as new as those of the previous call. */
  public CompletableFuture<LoadView> getLoadAsync(ViewRequest request) {
    return readView(loadSession, ViewServiceGrpc.getGetLoadMethod(), request);
  }

  public LoadView getLoad(ViewRequest request) {
    return await(getLoadAsync(request));
  }

  /** Reads link loads in a scope of any size. Each page has its own age. */
  public void forEachLoadPage(ViewRequest request, Consumer<LoadView> consumer) {
    ViewRequest.Builder page = request.toBuilder();
    page.setPageSize(request.getPageSize() == 0 ? MAX_LOAD_PAGE_SIZE : request.getPageSize());
    do {
      LoadView view = getLoad(page.build());
      consumer.accept(view);
      page.setPageToken(view.getNextPageToken());
      if (!request.getSessionToken().isEmpty()) {
        page.setSessionToken(view.getSessionToken());
      }
    } while (!page.getPageToken().isEmpty());
  }

  /** Reads the quorum sizes and their history. */
  public CompletableFuture<Quorums> getQuorumsAsync() {
    return callForValue(
        QuorumServiceGrpc.getGetQuorumsMethod(), GetQuorumsRequest.getDefaultInstance());
  }

  public Quorums getQuorums() {
    return await(getQuorumsAsync());
  }

  /** Pins or unpins the quorum sizes of a class. */
  public CompletableFuture<Quorum> setQuorumAsync(SetQuorumRequest request) {
    return callForValue(QuorumServiceGrpc.getSetQuorumMethod(), request);
  }

  public Quorum setQuorum(SetQuorumRequest request) {
    return await(setQuorumAsync(request));
  }

  /** Creates a token. Only this response contains its secret. */
  public CreateTokenResponse createToken(CreateTokenRequest request) {
    return await(callForValue(TokenServiceGrpc.getCreateTokenMethod(), request));
  }

  /** Reads the names and roles of all tokens, linearizably. */
  public ListTokensResponse listTokens() {
    return await(
        callForValue(
            TokenServiceGrpc.getListTokensMethod(), ListTokensRequest.getDefaultInstance()));
  }

  /** Revokes a token, and ends its streams. */
  public RevokeTokenResponse revokeToken(RevokeTokenRequest request) {
    return await(callForValue(TokenServiceGrpc.getRevokeTokenMethod(), request));
  }

  /** Creates a tenant, or replaces all its limits. */
  public Tenant putTenant(Tenant request) {
    return await(callForValue(TenantServiceGrpc.getPutTenantMethod(), request));
  }

  /** Reads the limits and the usage of a tenant, linearizably. */
  public Tenant getTenant(GetTenantRequest request) {
    return await(callForValue(TenantServiceGrpc.getGetTenantMethod(), request));
  }

  /** Reads all tenants without their endpoints, linearizably. */
  public ListTenantsResponse listTenants() {
    return await(
        callForValue(
            TenantServiceGrpc.getListTenantsMethod(), ListTenantsRequest.getDefaultInstance()));
  }

  /** Deletes a tenant that has neither reservations nor tokens. */
  public DeleteTenantResponse deleteTenant(DeleteTenantRequest request) {
    return await(callForValue(TenantServiceGrpc.getDeleteTenantMethod(), request));
  }

  /** Reads one controller's knowledge of the cluster. */
  public CompletableFuture<ClusterStatus> getStatusAsync() {
    return callForValue(
        ClusterServiceGrpc.getGetStatusMethod(), GetStatusRequest.getDefaultInstance());
  }

  public ClusterStatus getStatus() {
    return await(getStatusAsync());
  }

  /**
   * Raises the cluster version once all members support it, and so ends the option to roll back.
   */
  public FinalizeUpgradeResponse finalizeUpgrade(FinalizeUpgradeRequest request) {
    return await(callForValue(ClusterServiceGrpc.getFinalizeUpgradeMethod(), request));
  }

  /**
   * Like {@link #getStatus}, but does not wait for restarted controllers to verify their tokens.
   * Their {@code NO_QUORUM} error names the cause.
   */
  public ClusterStatus probeStatus() {
    return await(
        new RetryingCall<>(
                settings,
                ClusterServiceGrpc.getGetStatusMethod(),
                GetStatusRequest.getDefaultInstance(),
                RetryingCall.Kind.PROBE)
            .start(Reply::value));
  }

  /**
   * Passes all reservations to {@code consumer}. Each page is linearizable by itself, and is
   * requested before {@code consumer} gets the previous one.
   */
  public void forEachReservation(Consumer<Reservation> consumer) {
    forEachReservation(ListReservationsRequest.getDefaultInstance(), consumer);
  }

  /**
   * Passes the reservations that the filters of {@code firstRequest} select to {@code consumer}.
   */
  public void forEachReservation(
      ListReservationsRequest firstRequest, Consumer<Reservation> consumer) {
    ListReservationsRequest.Builder request = firstRequest.toBuilder();
    if (request.getPageSize() == 0) {
      request.setPageSize(10_000);
    }
    forEachPage(
        firstRequest.getPageToken(),
        token -> listReservationsAsync(request.setPageToken(token).build()),
        ListReservationsResponse::getNextPageToken,
        page -> page.getReservationsList().forEach(consumer));
  }

  /** Passes the link bookings of all pages of {@code firstRequest} to {@code consumer}. */
  public void forEachLink(ListLinksRequest firstRequest, Consumer<LinkBooking> consumer) {
    forEachPage(
        firstRequest.getPageToken(),
        token -> listLinksAsync(firstRequest.toBuilder().setPageToken(token).build()),
        ListLinksResponse::getNextPageToken,
        page -> page.getLinksList().forEach(consumer));
  }

  private static <P> void forEachPage(
      String firstToken,
      Function<String, CompletableFuture<P>> requestPage,
      Function<P, String> getNextToken,
      Consumer<P> consumer) {
    CompletableFuture<P> nextPage = requestPage.apply(firstToken);
    while (nextPage != null) {
      P page = await(nextPage);
      String token = getNextToken.apply(page);
      nextPage = token.isEmpty() ? null : requestPage.apply(token);
      consumer.accept(page);
    }
  }

  /** Streams the changes after {@code resumeIndex}; 0 starts with all reservations. */
  public Watch watchReservations(long resumeIndex, Consumer<ReservationEvents> consumer) {
    return watchReservations(
        WatchReservationsRequest.newBuilder().setResumeIndex(resumeIndex).build(), consumer);
  }

  /** Like {@link #watchReservations(long, Consumer)}, for the ids with an {@code id_prefix}. */
  public Watch watchReservations(
      WatchReservationsRequest firstRequest, Consumer<ReservationEvents> consumer) {
    NetquorumException textError = RequestText.findError(firstRequest);
    if (textError != null) {
      throw textError;
    }
    return Watch.start(
        settings,
        ReservationServiceGrpc.getWatchReservationsMethod(),
        firstRequest,
        (request, events) -> request.toBuilder().setResumeIndex(events.getResumeIndex()).build(),
        consumer);
  }

  /** Streams the changes after {@code resumeIndex}; 0 starts with all owners. */
  public Watch watchOwners(long resumeIndex, Consumer<OwnerEvents> consumer) {
    return Watch.start(
        settings,
        OwnershipServiceGrpc.getWatchOwnersMethod(),
        WatchOwnersRequest.newBuilder().setResumeIndex(resumeIndex).build(),
        (request, events) -> request.toBuilder().setResumeIndex(events.getResumeIndex()).build(),
        consumer);
  }

  /**
   * Streams the whole {@code scope}, then its changes. A failover repeats the whole scope, with
   * {@code reset}. A later {@link #getTopology} is at least as new as every delivered message.
   */
  public Watch watchTopology(ViewRequest scope, Consumer<TopologyView> consumer) {
    return topologySession.watchView(
        scope,
        consumer,
        (request, sessionConsumer) -> Watch.startTopologyWatch(settings, request, sessionConsumer));
  }

  /**
   * Writes a backup of the cluster to {@code output}. It is not retried, and is incomplete after a
   * failure.
   */
  public void exportBackup(OutputStream output) throws IOException {
    URI readyUrl =
        await(
                call(
                    ReservationServiceGrpc.getListReservationsMethod(),
                    ListReservationsRequest.newBuilder().setPageSize(1).build()))
            .controllerUrl();
    Channel channel =
        withController(readyUrl).settings.selector().selectEndpoint(null).getChannel();
    try {
      Iterator<BackupChunk> chunks =
          ClusterServiceGrpc.newBlockingStub(channel)
              .withDeadlineAfter(Duration.ofMinutes(10))
              .exportBackup(ExportBackupRequest.getDefaultInstance());
      while (chunks.hasNext()) {
        chunks.next().getData().writeTo(output);
      }
    } catch (StatusRuntimeException failure) {
      throw NetquorumException.fromThrowable(failure);
    }
  }

  /**
   * Calls any unary method with retries, and reports which controller answered. It fills in a
   * missing request_id, but no session_token.
   */
  public <Q, R> CompletableFuture<Reply<R>> call(MethodDescriptor<Q, R> method, Q request) {
    return createCall(method, request).start(Function.identity());
  }

  @SuppressWarnings("unchecked") // Each branch rebuilds a message of the type of request.
  private <Q, R> RetryingCall<Q, R> createCall(MethodDescriptor<Q, R> method, Q request) {
    Object identified =
        switch (request) {
          case ReserveRequest write ->
              write.toBuilder().setRequestId(getOrCreateRequestId(write.getRequestId())).build();
          case ResizeRequest write ->
              write.toBuilder().setRequestId(getOrCreateRequestId(write.getRequestId())).build();
          case RerouteRequest write ->
              write.toBuilder().setRequestId(getOrCreateRequestId(write.getRequestId())).build();
          case ReleaseRequest write ->
              write.toBuilder().setRequestId(getOrCreateRequestId(write.getRequestId())).build();
          default -> null;
        };
    if (identified != null) {
      return new RetryingCall<>(
          settings, method, (Q) identified, RetryingCall.Kind.IDEMPOTENT_WRITE);
    }
    return new RetryingCall<>(
        settings,
        method,
        request,
        FenceToken.isWriteMethod(method) ? RetryingCall.Kind.WRITE : RetryingCall.Kind.READ);
  }

  /** Waits for a future of this client, and throws its {@link NetquorumException} unwrapped. */
  public static <T> T await(CompletableFuture<T> future) {
    try {
      return future.get();
    } catch (ExecutionException failure) {
      throw NetquorumException.fromThrowable(Objects.requireNonNull(failure.getCause()));
    } catch (InterruptedException failure) {
      future.cancel(/* mayInterruptIfRunning= */ false);
      Thread.currentThread().interrupt();
      throw new NetquorumException(Reason.OUTCOME_UNKNOWN, "the calling thread was interrupted");
    }
  }

  private <Q, R> CompletableFuture<R> callForValue(MethodDescriptor<Q, R> method, Q request) {
    return createCall(method, request).start(Reply::value);
  }

  /** A request with its own session_token is not part of {@code session}. */
  private <V> CompletableFuture<V> readView(
      ViewSession<V> session, MethodDescriptor<ViewRequest, V> method, ViewRequest request) {
    return new RetryingCall<>(
            settings,
            method,
            request,
            RetryingCall.Kind.READ,
            request.getSessionToken().isEmpty() ? session : null)
        .start(Reply::value);
  }

  private static long getOrCreateRequestId(long requestId) {
    return requestId != 0 ? requestId : ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
  }

  @Override
  public void close() {
    settings.pool().close();
  }
}
