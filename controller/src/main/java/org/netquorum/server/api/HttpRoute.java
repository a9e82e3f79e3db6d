package org.netquorum.server.api;

import com.linecorp.armeria.common.HttpMethod;
import io.grpc.MethodDescriptor;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.CallServiceGrpc;
import org.netquorum.api.ClusterServiceGrpc;
import org.netquorum.api.EventServiceGrpc;
import org.netquorum.api.InventoryServiceGrpc;
import org.netquorum.api.OwnershipServiceGrpc;
import org.netquorum.api.QuorumServiceGrpc;
import org.netquorum.api.ReservationServiceGrpc;
import org.netquorum.api.TenantServiceGrpc;
import org.netquorum.api.TokenServiceGrpc;
import org.netquorum.api.ViewServiceGrpc;

/**
 * The HTTP form of a unary gRPC method.
 *
 * @param path matches the undecoded path; its one group, if any, is the value of pathField
 */
record HttpRoute(
    HttpMethod verb,
    String template,
    Pattern path,
    @Nullable String pathField,
    MethodDescriptor<?, ?> method) {
  static final String INVENTORY_PATH = "/v1/inventory";

  static final List<HttpRoute> ALL =
      List.of(
          create(
              HttpMethod.PUT, "/v1/reservations/{id}", ReservationServiceGrpc.getReserveMethod()),
          create(
              HttpMethod.PATCH, "/v1/reservations/{id}", ReservationServiceGrpc.getResizeMethod()),
          create(
              HttpMethod.DELETE,
              "/v1/reservations/{id}",
              ReservationServiceGrpc.getReleaseMethod()),
          create(
              HttpMethod.GET,
              "/v1/reservations/{id}",
              ReservationServiceGrpc.getGetReservationMethod()),
          create(
              HttpMethod.GET,
              "/v1/reservations",
              ReservationServiceGrpc.getListReservationsMethod()),
          create(
              HttpMethod.POST,
              "/v1/reservations/{id}/reroute",
              ReservationServiceGrpc.getRerouteMethod()),
          create(
              HttpMethod.GET,
              "/v1/reservations/{id}/history",
              EventServiceGrpc.getGetHistoryMethod()),
          create(HttpMethod.GET, "/v1/events", EventServiceGrpc.getListEventsMethod()),
          create(
              HttpMethod.POST,
              "/v1/simulations",
              ReservationServiceGrpc.getGetFailureImpactMethod()),
          create(
              HttpMethod.GET,
              "/v1/reservations/{id}/usage",
              ReservationServiceGrpc.getGetUsageMethod()),
          create(HttpMethod.GET, "/v1/links", InventoryServiceGrpc.getListLinksMethod()),
          create(
              HttpMethod.GET,
              "/v1/discovered-links",
              InventoryServiceGrpc.getDiscoverLinksMethod()),
          create(HttpMethod.DELETE, "/v1/links", InventoryServiceGrpc.getRemoveLinkMethod()),
          create(
              HttpMethod.DELETE, "/v1/switches/{id}", InventoryServiceGrpc.getRemoveSwitchMethod()),
          create(HttpMethod.PUT, "/v1/drains", InventoryServiceGrpc.getStartDrainMethod()),
          create(HttpMethod.DELETE, "/v1/drains", InventoryServiceGrpc.getEndDrainMethod()),
          create(HttpMethod.GET, "/v1/drains", InventoryServiceGrpc.getListDrainsMethod()),
          create(HttpMethod.GET, INVENTORY_PATH, InventoryServiceGrpc.getGetInventoryMethod()),
          create(HttpMethod.PUT, INVENTORY_PATH, InventoryServiceGrpc.getLoadTopologyMethod()),
          create(
              HttpMethod.GET, "/v1/switches/{id}/owner", OwnershipServiceGrpc.getGetOwnerMethod()),
          create(
              HttpMethod.POST,
              "/v1/switches/{id}/move-foreign-rules",
              OwnershipServiceGrpc.getMoveForeignRulesMethod()),
          create(HttpMethod.GET, "/v1/topology", ViewServiceGrpc.getGetTopologyMethod()),
          create(HttpMethod.GET, "/v1/load", ViewServiceGrpc.getGetLoadMethod()),
          create(HttpMethod.GET, "/v1/quorums", QuorumServiceGrpc.getGetQuorumsMethod()),
          create(HttpMethod.PUT, "/v1/quorums/{class}", QuorumServiceGrpc.getSetQuorumMethod()),
          create(HttpMethod.PUT, "/v1/tokens/{name}", TokenServiceGrpc.getCreateTokenMethod()),
          create(HttpMethod.DELETE, "/v1/tokens/{name}", TokenServiceGrpc.getRevokeTokenMethod()),
          create(HttpMethod.GET, "/v1/tokens", TokenServiceGrpc.getListTokensMethod()),
          create(HttpMethod.PUT, "/v1/tenants/{name}", TenantServiceGrpc.getPutTenantMethod()),
          create(HttpMethod.GET, "/v1/tenants/{name}", TenantServiceGrpc.getGetTenantMethod()),
          create(
              HttpMethod.DELETE, "/v1/tenants/{name}", TenantServiceGrpc.getDeleteTenantMethod()),
          create(HttpMethod.GET, "/v1/tenants", TenantServiceGrpc.getListTenantsMethod()),
          create(
              HttpMethod.POST,
              "/v1/finalize-upgrade",
              ClusterServiceGrpc.getFinalizeUpgradeMethod()),
          create(HttpMethod.GET, "/v1/fence", CallServiceGrpc.getGetFenceMethod()),
          create(HttpMethod.GET, "/v1/status", ClusterServiceGrpc.getGetStatusMethod()));

  private static HttpRoute create(HttpMethod verb, String template, MethodDescriptor<?, ?> method) {
    int start = template.indexOf('{');
    String pathField = start < 0 ? null : template.substring(start + 1, template.indexOf('}'));
    return new HttpRoute(
        verb,
        template,
        Pattern.compile(template.replaceFirst("\\{\\w+}", "([^/]*)")),
        pathField,
        method);
  }
}
