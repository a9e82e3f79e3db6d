package org.netquorum.server.api;

import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.CallServiceGrpc;
import org.netquorum.api.ClusterServiceGrpc;
import org.netquorum.api.InventoryServiceGrpc;
import org.netquorum.api.OwnershipServiceGrpc;
import org.netquorum.api.QuorumServiceGrpc;
import org.netquorum.api.Reason;
import org.netquorum.api.ReservationServiceGrpc;
import org.netquorum.api.ViewServiceGrpc;
import org.netquorum.client.NetquorumException;
import org.netquorum.security.Role;
import org.netquorum.security.TokenFile;

/** Checks bearer tokens against the role that a request needs, before its body is parsed. */
final class Authorizer implements ServerInterceptor {
  private static final String SCHEME = "Bearer ";
  private static final Metadata.Key<String> AUTHORIZATION =
      Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER);
  private static final Map<String, Role> ROLES =
      Map.ofEntries(
          assignRole(ReservationServiceGrpc.getReserveMethod(), Role.APPLICATION),
          assignRole(ReservationServiceGrpc.getResizeMethod(), Role.APPLICATION),
          assignRole(ReservationServiceGrpc.getReleaseMethod(), Role.APPLICATION),
          assignRole(ReservationServiceGrpc.getGetReservationMethod(), Role.READER),
          assignRole(ReservationServiceGrpc.getListReservationsMethod(), Role.READER),
          assignRole(ReservationServiceGrpc.getWatchReservationsMethod(), Role.READER),
          assignRole(InventoryServiceGrpc.getGetInventoryMethod(), Role.READER),
          assignRole(InventoryServiceGrpc.getListLinksMethod(), Role.READER),
          assignRole(OwnershipServiceGrpc.getGetOwnerMethod(), Role.READER),
          assignRole(OwnershipServiceGrpc.getWatchOwnersMethod(), Role.READER),
          assignRole(ViewServiceGrpc.getGetTopologyMethod(), Role.READER),
          assignRole(ViewServiceGrpc.getGetLoadMethod(), Role.READER),
          assignRole(ViewServiceGrpc.getWatchTopologyMethod(), Role.READER),
          assignRole(QuorumServiceGrpc.getGetQuorumsMethod(), Role.READER),
          assignRole(ClusterServiceGrpc.getGetStatusMethod(), Role.READER),
          // Each call of the stream also needs the role of its own method.
          assignRole(CallServiceGrpc.getMultiplexCallsMethod(), Role.READER));

  private final @Nullable TokenFile tokens;

  /** Creates an authorizer that admits every request if {@code tokens} is null. */
  Authorizer(@Nullable TokenFile tokens) {
    this.tokens = tokens;
  }

  private static Map.Entry<String, Role> assignRole(MethodDescriptor<?, ?> method, Role role) {
    return Map.entry(method.getFullMethodName(), role);
  }

  static Role getRequiredRole(MethodDescriptor<?, ?> method) {
    return ROLES.getOrDefault(method.getFullMethodName(), Role.OPERATOR);
  }

  /**
   * Throws {@link NetquorumException} unless {@code authorization} has the role {@code required}.
   */
  void requireRole(Role required, @Nullable String authorization) {
    checkRole(required, authenticate(authorization));
  }

  /** Returns the role of an authenticated gRPC call. */
  Role getRole(Metadata headers) {
    return authenticate(headers.get(AUTHORIZATION));
  }

  private Role authenticate(@Nullable String authorization) {
    if (tokens == null) {
      return Role.OPERATOR;
    }
    if (authorization == null
        || !authorization.regionMatches(true, 0, SCHEME, 0, SCHEME.length())) {
      throw new NetquorumException(
          Reason.UNAUTHENTICATED, "the header \"Authorization: Bearer TOKEN\" is missing");
    }
    Role role = tokens.findRole(authorization.substring(SCHEME.length()).strip());
    if (role == null) {
      throw new NetquorumException(
          Reason.UNAUTHENTICATED, "the bearer token is not valid for this cluster");
    }
    return role;
  }

  /** Throws {@link NetquorumException} unless {@code role} includes {@code required}. */
  static void checkRole(Role required, Role role) {
    if (!role.includes(required)) {
      throw new NetquorumException(
          Reason.PERMISSION_DENIED,
          "the request needs the role %s, but the token has the role %s"
              .formatted(required, role)
              .toLowerCase(Locale.ROOT));
    }
  }

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    try {
      requireRole(getRequiredRole(call.getMethodDescriptor()), headers.get(AUTHORIZATION));
    } catch (NetquorumException refusal) {
      CallTracker.closeCall(call, refusal);
      return new ServerCall.Listener<>() {};
    }
    return next.startCall(call, headers);
  }
}
