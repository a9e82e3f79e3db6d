package org.netquorum.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.netquorum.api.ClusterServiceGrpc;
import org.netquorum.api.GetStatusRequest;
import org.netquorum.api.InventoryServiceGrpc;
import org.netquorum.api.ListLinksRequest;
import org.netquorum.api.Match;
import org.netquorum.api.ReleaseRequest;
import org.netquorum.api.ReservationServiceGrpc;
import org.netquorum.api.Tenant;
import org.netquorum.api.TenantServiceGrpc;
import org.netquorum.api.Topology;
import org.netquorum.southbound.openflow.Pipeline;

/** Regression tests of SECURITY-611, from a tenant's endpoints to the rules and their bookings. */
class RestrictedPortTest extends ThreeRouteFixture {
  private static final int LINK_COUNT = 3;

  @Test
  void portsAreBookedAndHoldRulesWhileAReservationNamesNoPort() {
    startCluster();
    putTenant(10, 11);
    int bookedCount = countBookedRules();
    reserve(createRequest("r", 1, 9000));
    assertEquals(bookedCount + 3, countBookedRules());
    assertEquals(2, countPortRules());

    putTenant(10);
    assertEquals(bookedCount + 2, countBookedRules());
    assertEquals(1, countPortRules());
    call(ReservationServiceGrpc.getReleaseMethod(), ReleaseRequest.newBuilder().setId("r").build());
    deployment.getEvents().runFor(3000);
    assertEquals(bookedCount, countBookedRules());
    assertEquals(0, countPortRules());
  }

  @Test
  void linksAreBookedWhileAnIpv4MatchNamesNoPortAndATenantHasAnEndpoint() {
    startCluster();
    int bookedCount = countBookedRules();
    reserve(
        createRequest("r", 1, 9000).toBuilder().setMatch(Match.newBuilder().setVlan(7)).build());
    assertEquals(bookedCount + 1, countBookedRules());

    Tenant.Builder tenant = Tenant.newBuilder().setName("red");
    tenant.addEndpointsBuilder().setSwitch("b");
    call(TenantServiceGrpc.getPutTenantMethod(), tenant.build());
    deployment.getEvents().runFor(3000);
    assertEquals(bookedCount + 1 + LINK_COUNT, countBookedRules());
    assertEquals(LINK_COUNT, countPortRules());

    call(ReservationServiceGrpc.getReleaseMethod(), ReleaseRequest.newBuilder().setId("r").build());
    deployment.getEvents().runFor(3000);
    assertEquals(bookedCount, countBookedRules());
    assertEquals(0, countPortRules());
  }

  @Test
  void portsBeyondMaxRulesAreReportedAndGetNoRules() {
    int maxRules = 40;
    Topology.Builder topology = createTopology(2000);
    topology.getNodesBuilder(0).setMaxRules(maxRules);
    startCluster(/* seed= */ 1, topology.build());
    reserve(createRequest("r", 1, 9000));
    putTenant(10, 11, 12, 13, 14, 15, 16, 17, 18, 19);
    assertTrue(countBookedRules() > maxRules);
    assertEquals(0, countPortRules());
    List<String> problems =
        call(ClusterServiceGrpc.getGetStatusMethod(), GetStatusRequest.getDefaultInstance())
            .getProblemsList();
    assertTrue(problems.toString().contains("isolate hosts: 1 (a)"), problems::toString);

    putTenant(10);
    assertEquals(1, countPortRules());
  }

  private void putTenant(int... ports) {
    Tenant.Builder tenant = Tenant.newBuilder().setName("red");
    for (int port : ports) {
      tenant.addEndpointsBuilder().setSwitch("a").setPort(port);
    }
    call(TenantServiceGrpc.getPutTenantMethod(), tenant.build());
    deployment.getEvents().runFor(3000);
  }

  private int countBookedRules() {
    return call(
            InventoryServiceGrpc.getListLinksMethod(),
            ListLinksRequest.newBuilder().setSwitch("a").build())
        .getTables(0)
        .getBookedCount();
  }

  private long countPortRules() {
    return getSwitch("a").getTables().listAllRules().stream()
        .filter(rule -> rule.priority() == Pipeline.RESTRICTED_PORT_PRIORITY)
        .count();
  }
}
