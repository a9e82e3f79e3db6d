package org.netquorum.operations;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.netquorum.operations.Polling.waitUntil;
import static org.netquorum.operations.TestCluster.CONTROLLERS;

import io.grpc.MethodDescriptor;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.netquorum.api.CallServiceGrpc;
import org.netquorum.api.ClusterServiceGrpc;
import org.netquorum.api.ClusterStatus;
import org.netquorum.api.CreateTokenRequest;
import org.netquorum.api.DeleteTenantRequest;
import org.netquorum.api.DiscoverLinksRequest;
import org.netquorum.api.DrainElementRequest;
import org.netquorum.api.EventServiceGrpc;
import org.netquorum.api.FailureScenario;
import org.netquorum.api.GetFenceRequest;
import org.netquorum.api.GetHistoryRequest;
import org.netquorum.api.GetInventoryRequest;
import org.netquorum.api.GetOwnerRequest;
import org.netquorum.api.GetQuorumsRequest;
import org.netquorum.api.GetReservationRequest;
import org.netquorum.api.GetStatusRequest;
import org.netquorum.api.GetTenantRequest;
import org.netquorum.api.GetUsageRequest;
import org.netquorum.api.InventoryServiceGrpc;
import org.netquorum.api.ListDrainsRequest;
import org.netquorum.api.ListEventsRequest;
import org.netquorum.api.ListLinksRequest;
import org.netquorum.api.ListReservationsRequest;
import org.netquorum.api.ListTenantsRequest;
import org.netquorum.api.ListTokensRequest;
import org.netquorum.api.OwnershipServiceGrpc;
import org.netquorum.api.QuorumServiceGrpc;
import org.netquorum.api.ReleaseRequest;
import org.netquorum.api.RemoveLinkRequest;
import org.netquorum.api.RemoveSwitchRequest;
import org.netquorum.api.RerouteRequest;
import org.netquorum.api.ReservationServiceGrpc;
import org.netquorum.api.ReservationState;
import org.netquorum.api.ResizeRequest;
import org.netquorum.api.Tenant;
import org.netquorum.api.TenantServiceGrpc;
import org.netquorum.api.TokenServiceGrpc;
import org.netquorum.api.Topology;
import org.netquorum.api.ViewRequest;
import org.netquorum.api.ViewServiceGrpc;
import org.netquorum.api.WatchReservationsRequest;
import org.netquorum.client.NetquorumClient;
import org.netquorum.client.Watch;
import org.netquorum.init.SwitchCredentials;
import org.netquorum.local.TestMembers;

/**
 * One token calls each method as fast as it can, at the leader of a large state. It omits only the
 * methods that change the members, the tokens, the quorums or the rules of other writers, and the
 * export of backups (journal/read-costs.md).
 */
@Tag("timed")
@Timeout(600)
class BusyTokenTest {
  private static final int RESERVATION_COUNT = 60_000;

  /** Their changes fit the buffer of the watches. */
  private static final int MISSED_COUNT = 25_000;

  private static final int CONCURRENT_CALL_COUNT = 2000;
  private static final Duration LOAD_DURATION = Duration.ofMillis(300);

  /** Includes retries at the leader, since a short lack of CPU time can shed any client's write. */
  private static final Duration QUIET_TIMEOUT = Duration.ofSeconds(10);

  private static final String JAVA_OPTIONS =
      "_JAVA_OPTIONS=-Xmx1g -XX:TieredStopAtLevel=4 -XX:-UseSerialGC -XX:+UseG1GC";

  private final Map<String, Runnable> loadsByMethod = new LinkedHashMap<>();
  private NetquorumClient busyClient;

  @Test
  void anotherTenantIsServedAndTheLeaderStays(@TempDir Path directory) throws Exception {
    try (var cluster = new SecuredCluster(directory, TestMembers.createMembers(3, "east"))) {
      NetquorumClient operator = startNetwork(cluster);
      NetquorumClient large = cluster.connect("c1", createTenant(operator, "large"));
      String quietToken = createTenant(operator, "quiet");
      reservePaths(large, 0, RESERVATION_COUNT - MISSED_COUNT);
      waitUntil(operator::getStatus, status -> status.getPendingReservationCount() == 0);
      long resumeIndex = readResumeIndex(operator);
      reservePaths(large, RESERVATION_COUNT - MISSED_COUNT, RESERVATION_COUNT);
      waitUntil(operator::getStatus, status -> status.getPendingReservationCount() == 0);
      cluster.waitUntilReady(CONTROLLERS, cluster.operatorToken);
      waitUntil(operator::getStatus, status -> status.getReady() && status.getProblemsCount() == 0);
      ClusterStatus before = operator.getStatus();
      busyClient = cluster.connect(before.getLeader(), cluster.operatorToken);
      NetquorumClient quiet =
          cluster.connect(before.getLeader(), quietToken).withTimeout(QUIET_TIMEOUT);
      quiet.reserve(TestCluster.createRequest("r").build());
      addWatchLoads(resumeIndex);
      addUnaryLoads();

      for (var load : loadsByMethod.entrySet()) {
        var running = CompletableFuture.runAsync(load.getValue(), Thread::startVirtualThread);
        assertDoesNotThrow(() -> useTenantUntil(running, quiet), load.getKey());
        running.join();
        assertEquals(before.getTerm(), operator.getStatus().getTerm(), load.getKey());
      }
    }
  }

  private static void useTenantUntil(CompletableFuture<?> end, NetquorumClient client)
      throws InterruptedException {
    for (int count = 0; count == 0 || !end.isDone(); count++) {
      client.resize(ResizeRequest.newBuilder().setId("r").setBandwidthMbps(1 + count % 2).build());
      assertEquals(
          1,
          client
              .listReservations(ListReservationsRequest.getDefaultInstance())
              .getReservationsCount());
      client.getHistory(GetHistoryRequest.newBuilder().setId("r").setPageSize(1).build());
      Thread.sleep(50);
    }
  }

  private void addUnaryLoads() {
    addLoad(
        ReservationServiceGrpc.getReserveMethod(),
        TestCluster.createRequest("busy").setMaxDelayUs(1).build());
    addLoad(
        ReservationServiceGrpc.getResizeMethod(),
        ResizeRequest.newBuilder().setId("large:r0").setBandwidthMbps(2).build());
    addLoad(
        ReservationServiceGrpc.getRerouteMethod(),
        RerouteRequest.newBuilder().setId("large:r0").build());
    addLoad(
        ReservationServiceGrpc.getReleaseMethod(),
        ReleaseRequest.newBuilder().setId("large:r1").build());
    addLoad(
        ReservationServiceGrpc.getGetReservationMethod(),
        GetReservationRequest.newBuilder().setId("large:r0").build());
    addLoad(
        ReservationServiceGrpc.getGetUsageMethod(),
        GetUsageRequest.newBuilder().setId("large:r0").build());
    // The index selects every reservation, and none passes the filter.
    addLoad(
        ReservationServiceGrpc.getListReservationsMethod(),
        ListReservationsRequest.newBuilder().setSwitch("a").setPort(99).setPageSize(1).build());
    addLoad(
        ReservationServiceGrpc.getGetFailureImpactMethod(),
        FailureScenario.newBuilder().setSwitch("a").setPort(1).build());
    addLoad(
        EventServiceGrpc.getListEventsMethod(),
        ListEventsRequest.newBuilder().setSwitch("e").setPageSize(10).build());
    addLoad(
        EventServiceGrpc.getGetHistoryMethod(),
        GetHistoryRequest.newBuilder().setId("absent").setPageSize(1).build());
    addLoad(InventoryServiceGrpc.getGetInventoryMethod(), GetInventoryRequest.getDefaultInstance());
    addLoad(
        InventoryServiceGrpc.getListLinksMethod(),
        ListLinksRequest.newBuilder().setSwitch("a").build());
    addLoad(
        InventoryServiceGrpc.getDiscoverLinksMethod(), DiscoverLinksRequest.getDefaultInstance());
    addLoad(
        InventoryServiceGrpc.getLoadTopologyMethod(),
        Topology.newBuilder().setDryRun(true).build());
    addLoad(
        InventoryServiceGrpc.getRemoveLinkMethod(),
        RemoveLinkRequest.newBuilder().setSwitch("a").setPort(1).setDryRun(true).build());
    addLoad(
        InventoryServiceGrpc.getRemoveSwitchMethod(),
        RemoveSwitchRequest.newBuilder().setId("b").setDryRun(true).build());
    // No reservation can leave its own destination, so the drain keeps all of them.
    DrainElementRequest drain = DrainElementRequest.newBuilder().setSwitch("c").build();
    addLoad(InventoryServiceGrpc.getStartDrainMethod(), drain);
    addLoad(InventoryServiceGrpc.getListDrainsMethod(), ListDrainsRequest.getDefaultInstance());
    addLoad(InventoryServiceGrpc.getEndDrainMethod(), drain);
    addLoad(TenantServiceGrpc.getPutTenantMethod(), Tenant.newBuilder().setName("spare").build());
    addLoad(
        TenantServiceGrpc.getGetTenantMethod(),
        GetTenantRequest.newBuilder().setName("large").build());
    addLoad(TenantServiceGrpc.getListTenantsMethod(), ListTenantsRequest.getDefaultInstance());
    addLoad(
        TenantServiceGrpc.getDeleteTenantMethod(),
        DeleteTenantRequest.newBuilder().setName("spare").build());
    addLoad(TokenServiceGrpc.getListTokensMethod(), ListTokensRequest.getDefaultInstance());
    addLoad(
        OwnershipServiceGrpc.getGetOwnerMethod(), GetOwnerRequest.newBuilder().setId("a").build());
    addLoad(ViewServiceGrpc.getGetTopologyMethod(), ViewRequest.getDefaultInstance());
    addLoad(ViewServiceGrpc.getGetLoadMethod(), ViewRequest.getDefaultInstance());
    addLoad(QuorumServiceGrpc.getGetQuorumsMethod(), GetQuorumsRequest.getDefaultInstance());
    addLoad(ClusterServiceGrpc.getGetStatusMethod(), GetStatusRequest.getDefaultInstance());
    addLoad(CallServiceGrpc.getGetFenceMethod(), GetFenceRequest.getDefaultInstance());
  }

  /** A connection may have half of the watches of a controller. */
  private void addWatchLoads(long resumeIndex) {
    for (long index : new long[] {resumeIndex, 0}) {
      var request =
          WatchReservationsRequest.newBuilder()
              .setResumeIndex(index)
              .setIdPrefix("large:r9999")
              .build();
      addWatchLoad(
          "WatchReservations from " + index,
          500,
          onComplete ->
              busyClient.watchReservations(
                  request, events -> onComplete.accept(events.getResumeIndex() > 0)));
    }
    addWatchLoad(
        "WatchOwners",
        60,
        onComplete ->
            busyClient.watchOwners(0, events -> onComplete.accept(events.getResumeIndex() > 0)));
    addWatchLoad(
        "WatchTopology",
        60,
        onComplete ->
            busyClient.watchTopology(
                ViewRequest.getDefaultInstance(), _ -> onComplete.accept(true)));
  }

  /** The outcomes are ignored, and the calls that remain at the end are cancelled. */
  private <Q> void addLoad(MethodDescriptor<Q, ?> method, Q request) {
    loadsByMethod.put(
        method.getBareMethodName(),
        () -> {
          Semaphore permits = new Semaphore(CONCURRENT_CALL_COUNT);
          NetquorumClient client =
              busyClient.withSingleAttempt().withTimeout(Duration.ofSeconds(1));
          long endNanos = System.nanoTime() + LOAD_DURATION.toNanos();
          while (System.nanoTime() - endNanos < 0) {
            permits.acquireUninterruptibly();
            var _ = client.call(method, request).whenComplete((_, _) -> permits.release());
          }
          permits.acquireUninterruptibly(CONCURRENT_CALL_COUNT);
        });
  }

  /** Unlike an excess call, each watch must be served. Its callback tells whether it is current. */
  private void addWatchLoad(
      String name, int watchCount, Function<Consumer<Boolean>, Watch> starter) {
    loadsByMethod.put(
        name,
        () -> {
          List<CompletableFuture<Boolean>> results = new ArrayList<>();
          List<Watch> watches = new ArrayList<>();
          for (int count = 0; count < watchCount; count++) {
            CompletableFuture<Boolean> result = new CompletableFuture<>();
            results.add(result.orTimeout(60, TimeUnit.SECONDS));
            watches.add(
                starter.apply(isCurrent -> {
                  if (isCurrent) {
                    result.complete(true);
                  }
                }));
          }
          results.forEach(CompletableFuture::join);
          watches.forEach(Watch::close);
        });
  }

  private static NetquorumClient startNetwork(SecuredCluster cluster) throws Exception {
    for (String id : CONTROLLERS) {
      Path runtimeDirectory = Files.createTempDirectory(cluster.directory, "runtime-");
      cluster.startProcess(
          id,
          List.of("env", "NETQUORUM_RUNTIME_DIRECTORY=" + runtimeDirectory, JAVA_OPTIONS),
          "controller",
          "--config",
          cluster.getConfigFile(id));
    }
    Path topologyFile =
        Files.writeString(cluster.directory.resolve("topology.json"), TestCluster.TOPOLOGY);
    SwitchCredentials.issueSharedCertificate(
        cluster.directory, cluster.directory.resolve("switch"));
    cluster.startEmulator(CONTROLLERS, "switch", List.of("env", JAVA_OPTIONS));
    cluster.waitUntilReady(CONTROLLERS, cluster.operatorToken);
    cluster
        .runCommand("c1", cluster.operatorToken, "topology", "load", topologyFile)
        .assertSuccess();
    NetquorumClient operator = cluster.connect("c1", cluster.operatorToken);
    waitUntil(operator::getStatus, status -> status.getProblemsCount() == 0);
    return operator;
  }

  /** Returns the token of the new tenant. */
  private static String createTenant(NetquorumClient operator, String name) {
    operator.putTenant(Tenant.newBuilder().setName(name).build());
    return operator
        .createToken(
            CreateTokenRequest.newBuilder()
                .setName(name)
                .setRole("application")
                .setTenant(name)
                .build())
        .getSecret();
  }

  private static void reservePaths(NetquorumClient client, int startIndex, int endIndex) {
    for (int first = startIndex; first < endIndex; first += 1000) {
      IntStream.range(first, first + 1000)
          .mapToObj(index ->
              client.reserveAsync(
                  TestCluster.createRequest("r" + index)
                      .setWaitFor(ReservationState.COMMITTED)
                      .build()))
          .toList()
          .forEach(CompletableFuture::join);
    }
  }

  private static long readResumeIndex(NetquorumClient client) {
    CompletableFuture<Long> index = new CompletableFuture<>();
    var request = WatchReservationsRequest.newBuilder().setIdPrefix("absent").build();
    try (Watch _ =
        client.watchReservations(request, events -> index.complete(events.getResumeIndex()))) {
      return index.join();
    }
  }
}
