package org.netquorum.server.api;

import com.linecorp.armeria.common.Cookie;
import com.linecorp.armeria.common.HttpHeaderNames;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.grpc.MethodDescriptor;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.netquorum.api.ApiException;
import org.netquorum.api.ViewRequest;
import org.netquorum.api.ViewServiceGrpc;
import org.netquorum.client.wire.SessionTokens;

/**
 * Keeps the {@code session_token} of an HTTP client in a cookie. Topology and load have one cookie
 * each, so that concurrent replies of the two classes do not overwrite each other's token. A read
 * takes the inventory revision from both.
 */
final class SessionCookies {
  private static final String TOPOLOGY_COOKIE = "netquorum_topology_session";
  private static final String LOAD_COOKIE = "netquorum_load_session";

  /** An encoded reply, and its token if it is a view. */
  record JsonReply(List<byte[]> parts, String sessionToken) {}

  private SessionCookies() {}

  /** Runs {@code call}. A request with its own token neither reads nor replaces the cookie. */
  @SuppressWarnings("unchecked") // Q is ViewRequest where the cast occurs.
  static <Q, R> CompletableFuture<JsonReply> callInSession(
      ServiceRequestContext context,
      MethodDescriptor<Q, R> method,
      Q request,
      Function<Q, CompletableFuture<JsonReply>> call) {
    if (!(request instanceof ViewRequest read) || !read.getSessionToken().isEmpty()) {
      return call.apply(request);
    }
    boolean isLoad =
        method.getFullMethodName().equals(ViewServiceGrpc.getGetLoadMethod().getFullMethodName());
    String name = isLoad ? LOAD_COOKIE : TOPOLOGY_COOKIE;
    String token =
        SessionTokens.mergeInventoryRevision(
            getCookie(context, isLoad ? TOPOLOGY_COOKIE : LOAD_COOKIE), getCookie(context, name));
    return call.apply((Q) read.toBuilder().setSessionToken(token).build())
        .whenComplete((reply, failure) -> {
          String nextToken =
              failure == null
                  ? reply.sessionToken()
                  : ApiException.fromThrowable(failure).getSessionToken();
          if (!nextToken.isEmpty()) {
            setCookie(context, name, nextToken);
          }
        });
  }

  private static String getCookie(ServiceRequestContext context, String name) {
    return context.request().headers().cookies().stream()
        .filter(cookie -> cookie.name().equals(name))
        .map(Cookie::value)
        .findFirst()
        .orElse("");
  }

  private static void setCookie(ServiceRequestContext context, String name, String token) {
    Cookie cookie =
        Cookie.secureBuilder(name, token)
            .secure(context.sessionProtocol().isTls())
            .path("/")
            .build();
    context.addAdditionalResponseHeader(HttpHeaderNames.SET_COOKIE, cookie.toSetCookieHeader());
  }
}
