package org.netquorum.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.netquorum.model.ExpectedFailures.expectFailure;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.netquorum.api.ClusterServiceGrpc;
import org.netquorum.api.ClusterStatus;
import org.netquorum.api.DeleteTenantRequest;
import org.netquorum.api.Drain;
import org.netquorum.api.DrainElementRequest;
import org.netquorum.api.GetReservationRequest;
import org.netquorum.api.GetStatusRequest;
import org.netquorum.api.GetTenantRequest;
import org.netquorum.api.InventoryServiceGrpc;
import org.netquorum.api.ListDrainsRequest;
import org.netquorum.api.ListReservationsRequest;
import org.netquorum.api.Match;
import org.netquorum.api.Reason;
import org.netquorum.api.ReleaseRequest;
import org.netquorum.api.RemoveSwitchRequest;
import org.netquorum.api.Reservation;
import org.netquorum.api.ReservationServiceGrpc;
import org.netquorum.api.ReserveRequest;
import org.netquorum.api.ResizeRequest;
import org.netquorum.api.Tenant;
import org.netquorum.api.TenantEndpoint;
import org.netquorum.api.TenantServiceGrpc;
import org.netquorum.api.Topology;
import org.netquorum.model.DemandOptions;
import org.netquorum.model.Grant;

/** The ids, endpoints and quotas of tenants, with whole controllers in virtual time. */
class TenantTest extends ThreeRouteFixture {
  @BeforeEach
  void createTenants() {
    startCluster();
    putTenant(Tenant.newBuilder().setName("red"));
    putTenant(Tenant.newBuilder().setName("blue"));
  }

  @Test
  void eachTenantHasItsOwnIds() {
    ReserveRequest request = createRequest("r", 10, 9000).toBuilder().setRequestId(7).build();
    for (String tenant : List.of("red", "blue", Grant.DEFAULT_TENANT)) {
      useTenant(tenant);
      assertEquals(List.of(), listReservations());
      assertGetRefused("r");
      Reservation created = reserve(request);
      assertEquals("r", created.getId());
      assertEquals(Grant.formatTenant(tenant), created.getTenant());
      assertEquals(List.of(created), listReservations());
    }
    useTenant("blue");
    assertGetRefused("red:r");
    release("r");

    deployment.setGrant(Grant.UNRESTRICTED);
    assertEquals(Map.of("red:r", "axb", "r", "axb"), readPaths());
    assertEquals(List.of("red:r"), listIds("red"));
    assertEquals(List.of("r"), listIds("default"));
    assertEquals("blue", reserve(createRequest("blue:s", 1, 9000)).getTenant());
  }

  @Test
  void defaultTenantCannotReachAStoredIdEvenByRepeatingARequest() {
    useTenant("red");
    reserve(createRequest("r", 10, 9000).toBuilder().setRequestId(7).build());
    useTenant(Grant.DEFAULT_TENANT);
    for (String id : List.of("red:r", "red:absent")) {
      assertGetRefused(id);
      assertReserveRefused(
          Reason.PERMISSION_DENIED,
          "belong to that tenant",
          createRequest(id, 10, 9000).toBuilder().setRequestId(7));
      assertCallRefused(
          Reason.PERMISSION_DENIED,
          "belong to that tenant",
          ReservationServiceGrpc.getReleaseMethod(),
          ReleaseRequest.newBuilder().setId(id).build());
    }
    assertCallRefused(
        Reason.PERMISSION_DENIED,
        "not the tenant of this token",
        ReservationServiceGrpc.getListReservationsMethod(),
        ListReservationsRequest.newBuilder().setTenant("red").build());
  }

  @Test
  void reservationThatIsOlderThanTheTenantOfItsPrefixStaysWithTheDefaultTenant() {
    useTenant(Grant.DEFAULT_TENANT);
    reserve(createRequest("green:r", 10, 9000));
    useTenant("green");
    assertReserveRefused(
        Reason.PERMISSION_DENIED, "does not exist", createRequest("s", 10, 9000).toBuilder());
    putTenant(Tenant.newBuilder().setName("green"));
    useTenant("green");
    assertGetRefused("r");
    assertEquals(List.of(), listReservations());
    assertReserveRefused(
        Reason.PERMISSION_DENIED, "older than", createRequest("r", 10, 9000).toBuilder());
    useTenant(Grant.DEFAULT_TENANT);
    release("green:r");
  }

  @Test
  void tenantKeepsButDoesNotGainAnEndpointAtARemovedSwitch() {
    Tenant.Builder tenant = Tenant.newBuilder().setName("red");
    tenant.addEndpointsBuilder().setSwitch("z").setPort(50);
    putTenant(tenant);
    call(
        InventoryServiceGrpc.getRemoveSwitchMethod(),
        RemoveSwitchRequest.newBuilder().setId("z").build());

    Tenant stored = call(TenantServiceGrpc.getPutTenantMethod(), tenant.setMaxMbps(200).build());
    assertEquals(200, stored.getMaxMbps());
    assertEquals(tenant.getEndpointsList(), stored.getEndpointsList());
    assertCallRefused(
        Reason.INVALID_ARGUMENT,
        "not in the inventory",
        TenantServiceGrpc.getPutTenantMethod(),
        tenant.setName("blue").build());
  }

  @Test
  void refusalsNameNeitherOtherTenantsNorLinks() {
    useTenant("red");
    reserve(createMatching("secret", 10, 11).setBandwidthMbps(900).build());
    ReserveRequest.Builder overlapping = createMatching("r", 10, 11).setAllowOverlap(true);
    overlapping.getMatchBuilder().setVlan(5);
    assertReserveRefused(
        Reason.MATCH_CONFLICT, "\"secret\"", overlapping.clone().setAllowOverlap(false));
    reserve(overlapping.build());

    useTenant("blue");
    overlapping.getMatchBuilder().setVlan(6);
    assertReserveRefused(Reason.MATCH_CONFLICT, "another reservation", overlapping);
    assertReserveRefused(Reason.ALREADY_EXISTS, "another reservation", createMatching("r", 10, 11));
    String message =
        assertReserveRefused(
            Reason.NO_CAPACITY, "at most 99 Mbit/s", createRequest("r", 500, 2000).toBuilder());
    assertFalse(message.contains("link"), message);
  }

  @Test
  void reservationsStartAndEndOnlyAtTheTenantsEndpoints() {
    putTenant(
        Tenant.newBuilder()
            .setName("red")
            .addEndpoints(TenantEndpoint.newBuilder().setSwitch("a").setPort(10))
            .addEndpoints(TenantEndpoint.newBuilder().setSwitch("b")));
    useTenant("red");
    assertReserveRefused(
        Reason.PERMISSION_DENIED, "port 12 of switch \"a\"", createMatching("r", 12, 11));
    assertReserveRefused(
        Reason.PERMISSION_DENIED, "whole switch \"a\"", createRequest("r", 1, 9000).toBuilder());
    assertReserveRefused(
        Reason.PERMISSION_DENIED,
        "port 11 of switch \"x\"",
        createMatching("r", 10, 11).setDestination("x").setDryRun(true));
    reserve(createMatching("r", 10, 11).build());

    useTenant("blue");
    assertReserveRefused(
        Reason.PERMISSION_DENIED, "port 12 of switch \"b\"", createMatching("r", 12, 12));
    reserve(createMatching("r", 12, 12).setDestination("x").build());
    useTenant(Grant.DEFAULT_TENANT);
    assertReserveRefused(
        Reason.PERMISSION_DENIED, "port 10 of switch \"a\"", createMatching("r", 10, 13));
    assertReserveRefused(
        Reason.PERMISSION_DENIED, "whole switch \"a\"", createRequest("r", 1, 9000).toBuilder());
    reserve(createMatching("own", 13, 13).setDestination("x").build());
    deployment.setGrant(Grant.UNRESTRICTED);
    reserve(createRequest("r", 1, 9000));
  }

  @Test
  void quotasAreExactUnderConcurrentRequests() {
    putTenant(Tenant.newBuilder().setName("red").setMaxMbps(55));
    putTenant(Tenant.newBuilder().setName("blue").setMaxReservations(3));
    for (Map.Entry<String, Integer> expected : List.of(Map.entry("red", 5), Map.entry("blue", 3))) {
      useTenant(expected.getKey());
      var calls =
          IntStream.range(0, 30)
              .mapToObj(index ->
                  deployment.startCall(
                      1 + index % 3,
                      ReservationServiceGrpc.getReserveMethod(),
                      createRequest("r" + index, 10, 9000)))
              .toList();
      long refusedCount =
          calls.stream()
              .filter(call -> call.awaitCompletion().getReason() == Reason.QUOTA_EXCEEDED)
              .count();
      assertEquals(30 - expected.getValue(), refusedCount);
      assertEquals(expected.getValue(), listReservations().size());
      assertEquals(10L * expected.getValue(), getTenant(expected.getKey()).getReservedMbps());
    }
  }

  @Test
  void tenantAboveALoweredQuotaCanShrinkButNotGrow() {
    useTenant("red");
    reserve(createRequest("r", 50, 9000));
    putTenant(Tenant.newBuilder().setName("red").setMaxMbps(20));
    useTenant("red");
    assertCallRefused(
        Reason.QUOTA_EXCEEDED,
        "reserved_mbps 50 of max_mbps 20",
        ReservationServiceGrpc.getResizeMethod(),
        createResize(51));
    for (long bandwidthMbps : List.of(30L, 10L, 20L)) {
      call(ReservationServiceGrpc.getResizeMethod(), createResize(bandwidthMbps));
    }
    release("r");
    reserve(createRequest("s", 20, 9000));
  }

  @Test
  void tenantWithReservationsIsNotDeleted() {
    reserve(createRequest("red:r", 1, 9000));
    DeleteTenantRequest request = DeleteTenantRequest.newBuilder().setName("red").build();
    assertCallRefused(
        Reason.INVALID_ARGUMENT,
        "reservation_count of 1",
        TenantServiceGrpc.getDeleteTenantMethod(),
        request);
    release("red:r");
    call(TenantServiceGrpc.getDeleteTenantMethod(), request);
    assertCallRefused(Reason.NOT_FOUND, "red", TenantServiceGrpc.getDeleteTenantMethod(), request);
  }

  @Test
  void reservationAtAWithdrawnEndpointCanShrinkButNotGrow() {
    useTenant("red");
    reserve(createRequest("r", 50, 9000));
    putTenant(
        Tenant.newBuilder()
            .setName("red")
            .addEndpoints(TenantEndpoint.newBuilder().setSwitch("a")));
    useTenant("red");
    assertCallRefused(
        Reason.PERMISSION_DENIED,
        "not an endpoint",
        ReservationServiceGrpc.getResizeMethod(),
        createResize(51));
    assertEquals(
        49, call(ReservationServiceGrpc.getResizeMethod(), createResize(49)).getBandwidthMbps());
  }

  @Test
  void drainsNameOnlyTheReservationsOfTheCallersTenant() {
    reserve(createRequest("red:r", 1, 2000));
    reserve(createRequest("own", 1, 2000));
    Drain drain =
        call(
                InventoryServiceGrpc.getStartDrainMethod(),
                DrainElementRequest.newBuilder().setSwitch("x").build())
            .getDrains(0);
    assertEquals(List.of("red:r", "own"), drain.getRemainingIdsList());
    useTenant(Grant.DEFAULT_TENANT);
    drain =
        call(InventoryServiceGrpc.getListDrainsMethod(), ListDrainsRequest.getDefaultInstance())
            .getDrains(0);
    assertEquals(List.of("own"), drain.getRemainingIdsList());
    assertEquals(2, drain.getRemainingCount());
  }

  @Test
  void statusNamesOnlyTheReservationsOfTheCallersTenant() {
    reserve(createRequest("red:r", 1, 2000));
    reserve(createRequest("own", 1, 2000));
    useTenant(Grant.DEFAULT_TENANT);
    Topology.Builder change = Topology.newBuilder();
    change
        .addLinksBuilder()
        .setSource("a")
        .setSourcePort(1)
        .setTarget("x")
        .setTargetPort(1)
        .setCapacityMbps(1000)
        .setDelayUs(1500);
    deployment.startCall(
        1, InventoryServiceGrpc.getLoadTopologyMethod(), change.setForce(true).build());
    // The paths are invalid only until their restoration is committed.
    List<ClientCall<GetStatusRequest, ClusterStatus>> calls = new ArrayList<>();
    for (int millis = 0; millis < 500; millis++) {
      calls.add(
          deployment.startCall(
              2, ClusterServiceGrpc.getGetStatusMethod(), GetStatusRequest.getDefaultInstance()));
      deployment.getEvents().runFor(1);
    }
    assertEquals(
        List.of("reservations whose path exceeds max_delay_us or has a removed link: 1 (own)"),
        calls.stream()
            .flatMap(call -> call.awaitResponse().getProblemsList().stream())
            .filter(problem -> problem.contains("max_delay_us"))
            .distinct()
            .toList());
  }

  @Test
  void retryOfAReleaseThatTransfersItsIdToATenantSucceeds() {
    reserve(createRequest("green:r", 1, 9000));
    putTenant(Tenant.newBuilder().setName("green"));
    ReleaseRequest request = ReleaseRequest.newBuilder().setId("green:r").setRequestId(7).build();
    useTenant(Grant.DEFAULT_TENANT);
    call(ReservationServiceGrpc.getReleaseMethod(), request);
    useTenant("green");
    reserve(createRequest("r", 1, 9000));
    useTenant(Grant.DEFAULT_TENANT);
    assertEquals("green:r", call(ReservationServiceGrpc.getReleaseMethod(), request).getId());

    // The same request_id of the new tenant is another request, which the default one cannot probe.
    useTenant("green");
    assertEquals(1, listReservations().size());
    call(ReservationServiceGrpc.getReleaseMethod(), request.toBuilder().setId("r").build());
    assertEquals(List.of(), listReservations());
    reserve(createRequest("r", 1, 9000));
    call(
        ReservationServiceGrpc.getReleaseMethod(),
        request.toBuilder().setId("r").setRequestId(8).build());
    useTenant(Grant.DEFAULT_TENANT);
    assertCallRefused(
        Reason.PERMISSION_DENIED,
        "belong to that tenant",
        ReservationServiceGrpc.getReleaseMethod(),
        request.toBuilder().setRequestId(8).build());
  }

  @Test
  void defaultTenantLearnsOfAnOperatorsReleaseByGuessingItsRequest() {
    reserve(createRequest("red:r", 1, 9000));
    ReleaseRequest request = ReleaseRequest.newBuilder().setId("red:r").setRequestId(7).build();
    call(ReservationServiceGrpc.getReleaseMethod(), request);
    useTenant(Grant.DEFAULT_TENANT);
    var guess =
        deployment
            .startCall(2, ReservationServiceGrpc.getReleaseMethod(), request)
            .awaitCompletion();
    expectFailure(
        "MINOR-346",
        "but was: <REASON_UNSPECIFIED>",
        () -> assertEquals(Reason.PERMISSION_DENIED, guess.getReason()));
  }

  @Test
  void tenantInheritsNoOutcomeOrCancellationOfADeletedTenantOfItsName() {
    ReserveRequest small = createRequest("r", 1, 9000).toBuilder().setRequestId(1).build();
    ReleaseRequest release = ReleaseRequest.newBuilder().setId("r").setRequestId(2).build();
    ReserveRequest.Builder large = createRequest("large", 20, 9000).toBuilder().setRequestId(3);
    ReserveRequest.Builder cancelled = createRequest("c", 1, 9000).toBuilder().setRequestId(4);
    putTenant(Tenant.newBuilder().setName("green").setMaxMbps(10));
    useTenant("green");
    reserve(small);
    call(ReservationServiceGrpc.getReleaseMethod(), release);
    assertReserveRefused(Reason.QUOTA_EXCEEDED, "max_mbps 10", large);
    cancelReserve("c", 4);
    // A change of the limits forgets nothing.
    putTenant(Tenant.newBuilder().setName("green"));
    useTenant("green");
    assertReserveRefused(Reason.NOT_FOUND, "has since been released", small.toBuilder());
    assertReserveRefused(Reason.QUOTA_EXCEEDED, "quota", large);
    assertReserveRefused(Reason.NOT_FOUND, "has cancelled", cancelled);

    deployment.setGrant(Grant.UNRESTRICTED);
    call(
        TenantServiceGrpc.getDeleteTenantMethod(),
        DeleteTenantRequest.newBuilder().setName("green").build());
    putTenant(Tenant.newBuilder().setName("green"));
    cancelReserve("green:d", 5);
    useTenant("green");
    assertEquals(reserve(small), reserve(small));
    call(ReservationServiceGrpc.getReleaseMethod(), release);
    assertGetRefused("r");
    reserve(large.build());
    reserve(cancelled.build());
    assertReserveRefused(Reason.NOT_FOUND, "has cancelled", cancelled.setId("d").setRequestId(5));
  }

  private void cancelReserve(String id, long requestId) {
    assertCallRefused(
        Reason.NOT_FOUND,
        "no reservation",
        ReservationServiceGrpc.getReleaseMethod(),
        ReleaseRequest.newBuilder().setId(id).setCancelRequestId(requestId).build());
  }

  private void useTenant(String tenant) {
    deployment.setGrant(new Grant(tenant, DemandOptions.DEFAULT_PRIORITY));
  }

  private void putTenant(Tenant.Builder tenant) {
    deployment.setGrant(Grant.UNRESTRICTED);
    call(TenantServiceGrpc.getPutTenantMethod(), tenant.build());
  }

  private Tenant getTenant(String name) {
    return call(
        TenantServiceGrpc.getGetTenantMethod(),
        GetTenantRequest.newBuilder().setName(name).build());
  }

  private static ReserveRequest.Builder createMatching(String id, int inPort, int egressPort) {
    return createRequest(id, 1, 9000).toBuilder()
        .setMatch(Match.newBuilder().setInPort(inPort).setEgressPort(egressPort));
  }

  private static ResizeRequest createResize(long bandwidthMbps) {
    return ResizeRequest.newBuilder().setId("r").setBandwidthMbps(bandwidthMbps).build();
  }

  private void release(String id) {
    ReleaseRequest request = ReleaseRequest.newBuilder().setId(id).build();
    assertEquals(id, call(ReservationServiceGrpc.getReleaseMethod(), request).getId());
  }

  private List<String> listIds(String tenant) {
    return call(
            ReservationServiceGrpc.getListReservationsMethod(),
            ListReservationsRequest.newBuilder().setTenant(tenant).build())
        .getReservationsList()
        .stream()
        .map(Reservation::getId)
        .toList();
  }

  private void assertGetRefused(String id) {
    assertCallRefused(
        Reason.NOT_FOUND,
        "no reservation has id \"" + id + "\"",
        ReservationServiceGrpc.getGetReservationMethod(),
        GetReservationRequest.newBuilder().setId(id).build());
  }

  private String assertReserveRefused(
      Reason expected, String text, ReserveRequest.Builder request) {
    return assertCallRefused(
        expected, text, ReservationServiceGrpc.getReserveMethod(), request.build());
  }
}
