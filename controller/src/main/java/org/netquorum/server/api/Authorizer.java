package org.netquorum.server.api;

import com.google.protobuf.ByteString;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.ApiException;
import org.netquorum.api.CallServiceGrpc;
import org.netquorum.api.ClusterServiceGrpc;
import org.netquorum.api.EventServiceGrpc;
import org.netquorum.api.InventoryServiceGrpc;
import org.netquorum.api.OwnershipServiceGrpc;
import org.netquorum.api.QuorumServiceGrpc;
import org.netquorum.api.Reason;
import org.netquorum.api.ReservationServiceGrpc;
import org.netquorum.api.TenantServiceGrpc;
import org.netquorum.api.ViewServiceGrpc;
import org.netquorum.model.Grant;
import org.netquorum.security.Role;
import org.netquorum.security.TokenFile;
import org.netquorum.token.TokenSource;
import org.netquorum.token.TokenTable;
import org.netquorum.token.wire.TokenRecord;

/**
 * Checks bearer tokens against the role that a request needs: before its body is parsed, again
 * before it runs, and for as long as a stream or a read is open.
 */
final class Authorizer implements ServerInterceptor {
  private static final String SCHEME = "Bearer ";
  private static final Metadata.Key<String> AUTHORIZATION =
      Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER);
  private static final Map<String, Role> ROLES =
      Map.ofEntries(
          assignRole(ReservationServiceGrpc.getReserveMethod(), Role.APPLICATION),
          assignRole(ReservationServiceGrpc.getResizeMethod(), Role.APPLICATION),
          assignRole(ReservationServiceGrpc.getRerouteMethod(), Role.APPLICATION),
          assignRole(ReservationServiceGrpc.getReleaseMethod(), Role.APPLICATION),
          assignRole(ReservationServiceGrpc.getGetReservationMethod(), Role.READER),
          assignRole(ReservationServiceGrpc.getListReservationsMethod(), Role.READER),
          assignRole(ReservationServiceGrpc.getWatchReservationsMethod(), Role.READER),
          assignRole(EventServiceGrpc.getListEventsMethod(), Role.READER),
          assignRole(EventServiceGrpc.getGetHistoryMethod(), Role.READER),
          assignRole(ReservationServiceGrpc.getGetUsageMethod(), Role.READER),
          assignRole(ReservationServiceGrpc.getGetFailureImpactMethod(), Role.READER),
          assignRole(InventoryServiceGrpc.getGetInventoryMethod(), Role.READER),
          assignRole(InventoryServiceGrpc.getListLinksMethod(), Role.READER),
          assignRole(InventoryServiceGrpc.getListDrainsMethod(), Role.READER),
          assignRole(InventoryServiceGrpc.getDiscoverLinksMethod(), Role.OPERATOR),
          assignRole(OwnershipServiceGrpc.getGetOwnerMethod(), Role.READER),
          assignRole(OwnershipServiceGrpc.getWatchOwnersMethod(), Role.READER),
          assignRole(ViewServiceGrpc.getGetTopologyMethod(), Role.READER),
          assignRole(ViewServiceGrpc.getGetLoadMethod(), Role.READER),
          assignRole(ViewServiceGrpc.getWatchTopologyMethod(), Role.READER),
          assignRole(QuorumServiceGrpc.getGetQuorumsMethod(), Role.READER),
          assignRole(ClusterServiceGrpc.getGetStatusMethod(), Role.READER),
          assignRole(TenantServiceGrpc.getGetTenantMethod(), Role.READER),
          assignRole(CallServiceGrpc.getGetFenceMethod(), Role.READER),
          // Each call of the stream also needs the role of its own method.
          assignRole(CallServiceGrpc.getMultiplexCallsMethod(), Role.READER));

  /** The methods open to the tokens of a named tenant. Their handlers apply the {@link Grant}. */
  private static final Set<String> TENANT_METHODS =
      Stream.of(
              ReservationServiceGrpc.getReserveMethod(),
              ReservationServiceGrpc.getResizeMethod(),
              ReservationServiceGrpc.getRerouteMethod(),
              ReservationServiceGrpc.getReleaseMethod(),
              ReservationServiceGrpc.getGetReservationMethod(),
              ReservationServiceGrpc.getListReservationsMethod(),
              ReservationServiceGrpc.getWatchReservationsMethod(),
              EventServiceGrpc.getListEventsMethod(),
              EventServiceGrpc.getGetHistoryMethod(),
              ReservationServiceGrpc.getGetUsageMethod(),
              TenantServiceGrpc.getGetTenantMethod(),
              ClusterServiceGrpc.getGetStatusMethod(),
              CallServiceGrpc.getGetFenceMethod(),
              CallServiceGrpc.getMultiplexCallsMethod())
          .map(MethodDescriptor::getFullMethodName)
          .collect(Collectors.toUnmodifiableSet());

  /** The methods that a controller also serves while it is cut off from the others. */
  private static final Set<String> METHODS_WITHOUT_QUORUM =
      Stream.of(
              ClusterServiceGrpc.getGetStatusMethod(),
              ClusterServiceGrpc.getAcceptDisksMethod(),
              CallServiceGrpc.getGetFenceMethod(),
              QuorumServiceGrpc.getGetQuorumsMethod(),
              ViewServiceGrpc.getGetTopologyMethod(),
              ViewServiceGrpc.getGetLoadMethod(),
              ViewServiceGrpc.getWatchTopologyMethod(),
              CallServiceGrpc.getMultiplexCallsMethod())
          .map(MethodDescriptor::getFullMethodName)
          .collect(Collectors.toUnmodifiableSet());

  /** The only one of {@link #METHODS_WITHOUT_QUORUM} that changes anything. */
  private static final String ACCEPT_DISKS_METHOD =
      ClusterServiceGrpc.getAcceptDisksMethod().getFullMethodName();

  private static final long STREAM_CHECK_INTERVAL_MILLIS = 250;

  private final @Nullable TokenSource tokens;

  /** Creates an authorizer that admits every request if {@code tokens} is null. */
  Authorizer(@Nullable TokenSource tokens) {
    this.tokens = tokens;
  }

  private static Map.Entry<String, Role> assignRole(MethodDescriptor<?, ?> method, Role role) {
    return Map.entry(method.getFullMethodName(), role);
  }

  static Role getRequiredRole(MethodDescriptor<?, ?> method) {
    return ROLES.getOrDefault(method.getFullMethodName(), Role.OPERATOR);
  }

  /** Returns the sender of a request with that {@code Authorization} header. */
  Caller getCaller(@Nullable String authorization) {
    if (tokens == null) {
      return new Caller(ByteString.EMPTY);
    }
    String token = parseToken(authorization);
    if (token == null) {
      throw new ApiException(
          Reason.UNAUTHENTICATED, "the header \"Authorization: Bearer TOKEN\" is missing");
    }
    return new Caller(TokenFile.computeHash(token));
  }

  /** Returns the bearer token of an {@code Authorization} header, or null if it has none. */
  static @Nullable String parseToken(@Nullable String authorization) {
    return authorization != null && authorization.regionMatches(true, 0, SCHEME, 0, SCHEME.length())
        ? authorization.substring(SCHEME.length()).strip()
        : null;
  }

  Caller getCaller(Metadata headers) {
    return getCaller(headers.get(AUTHORIZATION));
  }

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    MethodDescriptor<Q, R> method = call.getMethodDescriptor();
    Caller caller;
    try {
      caller = getCaller(headers);
      ApiCall.getCurrent().setGrant(caller.authorizeMethod(method));
    } catch (ApiException refusal) {
      CallTracker.closeCall(call, refusal);
      return new ServerCall.Listener<>() {};
    }
    cancelOnRevocation(
        caller, method, ServiceRequestContext.current(), ApiException::toStatusException);
    if (!method.getType().clientSendsOneMessage()) {
      return next.startCall(call, headers); // CallStream authorizes each of its calls.
    }
    return new SimpleForwardingServerCallListener<>(next.startCall(call, headers)) {
      // Starts the method, for which the client may have waited until after a revocation.
      @Override
      public void onHalfClose() {
        try {
          caller.authorizeMethod(method);
        } catch (ApiException refusal) {
          CallTracker.closeCall(call, refusal);
          return;
        }
        super.onHalfClose();
      }
    };
  }

  /** Spares a write, which could still take effect. Admission checks its token instead. */
  static void cancelOnRevocation(
      Caller caller,
      MethodDescriptor<?, ?> method,
      ServiceRequestContext context,
      Function<ApiException, Throwable> convertError) {
    if (method.getType().serverSendsOneMessage() && getRequiredRole(method) != Role.READER) {
      return;
    }
    Runnable checkToken =
        () -> {
          try {
            caller.requireRole(Role.READER, false);
          } catch (ApiException refusal) {
            context.cancel(convertError.apply(refusal));
          }
        };
    Future<?> timer =
        context
            .eventLoop()
            .scheduleWithFixedDelay(
                checkToken,
                STREAM_CHECK_INTERVAL_MILLIS,
                STREAM_CHECK_INTERVAL_MILLIS,
                TimeUnit.MILLISECONDS);
    context.log().whenComplete().thenRun(() -> timer.cancel(false));
  }

  private static ApiException createTenantError(Grant grant) {
    return new ApiException(
        Reason.PERMISSION_DENIED,
        "a token of tenant \"%s\" reaches only the reservations of that tenant"
            .formatted(grant.tenant()));
  }

  private static ApiException createUnverifiedTokenError() {
    return new ApiException(
        Reason.NO_QUORUM,
        "no quorum: this controller cannot verify the bearer token until it reaches a majority");
  }

  /** The holder of a token. Each check uses the newest tokens, and throws {@link ApiException}. */
  final class Caller {
    private final ByteString tokenHash;

    private Caller(ByteString tokenHash) {
      this.tokenHash = tokenHash;
    }

    Grant authorizeMethod(MethodDescriptor<?, ?> method) {
      if (tokens != null
          && method.getFullMethodName().equals(ACCEPT_DISKS_METHOD)
          && !tokens.hasAllChanges()) {
        requireRole(Role.OPERATOR, false); // Its refusal is more specific.
        throw createUnverifiedTokenError();
      }
      Grant grant =
          requireRole(
              getRequiredRole(method),
              !METHODS_WITHOUT_QUORUM.contains(method.getFullMethodName()));
      if (!grant.canReadNetwork() && !TENANT_METHODS.contains(method.getFullMethodName())) {
        throw createTenantError(grant);
      }
      return grant;
    }

    void authorizeMetrics() {
      Grant grant = requireRole(Role.READER, /* needsQuorum= */ false);
      if (!grant.canReadNetwork()) {
        throw createTenantError(grant);
      }
    }

    private Grant requireRole(Role required, boolean needsQuorum) {
      if (tokens == null) {
        return Grant.UNRESTRICTED;
      }
      boolean hasAllChanges = needsQuorum || tokens.hasAllChanges();
      TokenRecord token = tokens.getTable(needsQuorum).findToken(tokenHash);
      if (token == null && !hasAllChanges) {
        throw createUnverifiedTokenError();
      }
      if (token == null) {
        throw new ApiException(
            Reason.UNAUTHENTICATED, "the bearer token is not valid for this cluster");
      }
      Role role = TokenTable.getRole(token);
      if (!role.includes(required)) {
        throw new ApiException(
            Reason.PERMISSION_DENIED,
            "the request needs the role %s, but the token has the role %s"
                .formatted(required.getName(), role.getName()));
      }
      return TokenTable.getGrant(token);
    }
  }
}
