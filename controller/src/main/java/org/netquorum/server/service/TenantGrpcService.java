package org.netquorum.server.service;

import io.grpc.stub.StreamObserver;
import java.util.Comparator;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Predicate;
import org.netquorum.api.ApiException;
import org.netquorum.api.DeleteTenantRequest;
import org.netquorum.api.DeleteTenantResponse;
import org.netquorum.api.GetTenantRequest;
import org.netquorum.api.ListTenantsRequest;
import org.netquorum.api.ListTenantsResponse;
import org.netquorum.api.Reason;
import org.netquorum.api.Tenant;
import org.netquorum.api.TenantEndpoint;
import org.netquorum.api.TenantServiceGrpc;
import org.netquorum.model.Grant;
import org.netquorum.reservation.Arguments;
import org.netquorum.reservation.inventory.InventoryUpdate;
import org.netquorum.reservation.manager.ReservationManager;
import org.netquorum.reservation.state.ReplicaState;
import org.netquorum.reservation.wire.StoredTenant;
import org.netquorum.runtime.Caller;
import org.netquorum.runtime.WriteFence;
import org.netquorum.server.api.ApiCall;
import org.netquorum.server.api.CallFences;
import org.netquorum.server.api.Callers;

/** The API of tenants. */
public final class TenantGrpcService extends TenantServiceGrpc.TenantServiceImplBase {
  private final Executor stateThread;
  private final ReservationManager manager;
  private final Predicate<String> hasTokens;

  /** {@code hasTokens} tests the stored name of a tenant, on any thread. */
  public TenantGrpcService(
      Executor stateThread, ReservationManager manager, Predicate<String> hasTokens) {
    this.stateThread = stateThread;
    this.manager = manager;
    this.hasTokens = hasTokens;
  }

  @Override
  public void putTenant(Tenant request, StreamObserver<Tenant> observer) {
    Replies.reply(
        observer,
        () -> {
          StoredTenant tenant = parseTenant(request);
          Caller caller = Callers.getCurrent();
          WriteFence fence = CallFences.getCurrent();
          return Replies.<InventoryUpdate>submit(
                  stateThread,
                  reply -> manager.getInventoryLoader().putTenant(tenant, fence, reply))
              .thenCompose(_ ->
                  readTenant(caller, tenant.getName())
                      .exceptionally(TenantGrpcService::throwUnknownOutcome));
        });
  }

  /** The error of the read would tell the caller that the write had no effect. */
  private static Tenant throwUnknownOutcome(Throwable failure) {
    throw new ApiException(
        Reason.OUTCOME_UNKNOWN, "the tenant was stored, but could not be read; repeat the request");
  }

  @Override
  public void getTenant(GetTenantRequest request, StreamObserver<Tenant> observer) {
    Replies.reply(
        observer,
        () ->
            readTenant(
                Callers.getCurrent(),
                Arguments.parseIncludedTenant(
                    "name", request.getName(), ApiCall.getCurrent().getGrant())));
  }

  @Override
  public void listTenants(
      ListTenantsRequest request, StreamObserver<ListTenantsResponse> observer) {
    Replies.reply(
        observer, () -> readState(Callers.getCurrent(), TenantGrpcService::encodeTenants));
  }

  @Override
  public void deleteTenant(
      DeleteTenantRequest request, StreamObserver<DeleteTenantResponse> observer) {
    Replies.reply(
        observer,
        () -> {
          String name = Arguments.parseTenant("name", request.getName());
          if (name.equals(Grant.DEFAULT_TENANT)) {
            throw Arguments.createError("the tenant \"default\" cannot be deleted");
          }
          // They would become valid again for a later tenant of that name.
          if (hasTokens.test(name)) {
            throw Arguments.createError("tenant \"" + name + "\" has tokens; revoke them first");
          }
          WriteFence fence = CallFences.getCurrent();
          return Replies.<InventoryUpdate>submit(
                  stateThread,
                  reply -> manager.getInventoryLoader().removeTenant(name, fence, reply))
              .thenApply(_ -> DeleteTenantResponse.newBuilder().setName(name).build());
        });
  }

  private CompletableFuture<Tenant> readTenant(Caller caller, String name) {
    return readState(
        caller,
        state -> {
          StoredTenant stored = Arguments.resolveTenant(state.getTenants(), name);
          Tenant.Builder tenant = encodeSummary(stored, state);
          for (int index = 0; index < stored.getEndpointPortsCount(); index++) {
            tenant
                .addEndpointsBuilder()
                .setSwitch(stored.getEndpointSwitches(index))
                .setPort(stored.getEndpointPorts(index));
          }
          return tenant.build();
        });
  }

  private <T> CompletableFuture<T> readState(Caller caller, Function<ReplicaState, T> query) {
    return Replies.submit(
        stateThread, reply -> manager.getReader().readState(caller, query, reply));
  }

  private static StoredTenant parseTenant(Tenant request) {
    StoredTenant.Builder tenant =
        StoredTenant.newBuilder().setName(Arguments.parseTenant("name", request.getName()));
    if (request.hasMaxMbps()) {
      tenant.setMaxMbps(Arguments.checkRange("max_mbps", request.getMaxMbps(), 0, Long.MAX_VALUE));
    }
    if (request.hasMaxReservations()) {
      Arguments.checkRange("max_reservations", request.getMaxReservations(), 0, Integer.MAX_VALUE);
      tenant.setMaxReservations(request.getMaxReservations());
    }
    for (TenantEndpoint endpoint : request.getEndpointsList().stream().distinct().toList()) {
      Arguments.checkRange(
          "endpoints.port", Integer.toUnsignedLong(endpoint.getPort()), 0, Arguments.MAX_PORT);
      tenant
          .addEndpointSwitches(Arguments.checkName("endpoints.switch", endpoint.getSwitch()))
          .addEndpointPorts(endpoint.getPort());
    }
    return tenant.build();
  }

  private static ListTenantsResponse encodeTenants(ReplicaState state) {
    return ListTenantsResponse.newBuilder()
        .addAllTenants(
            state.getTenants().listTenants().stream()
                .map(tenant -> encodeSummary(tenant, state).build())
                .sorted(Comparator.comparing(Tenant::getName))
                .toList())
        .build();
  }

  private static Tenant.Builder encodeSummary(StoredTenant stored, ReplicaState state) {
    Tenant.Builder tenant =
        Tenant.newBuilder()
            .setName(Grant.formatTenant(stored.getName()))
            .setReservedMbps(state.getTenantIndex().getReservedMbps(stored.getName()))
            .setReservationCount(state.getTenantIndex().getReservationCount(stored.getName()))
            .setEndpointCount(stored.getEndpointPortsCount());
    if (stored.hasMaxMbps()) {
      tenant.setMaxMbps(stored.getMaxMbps());
    }
    if (stored.hasMaxReservations()) {
      tenant.setMaxReservations(stored.getMaxReservations());
    }
    return tenant;
  }
}
