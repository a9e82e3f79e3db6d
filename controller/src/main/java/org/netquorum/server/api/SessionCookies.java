package org.netquorum.server.api;

import com.linecorp.armeria.common.Cookie;
import com.linecorp.armeria.common.HttpHeaderNames;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.grpc.MethodDescriptor;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.netquorum.api.ViewRequest;
import org.netquorum.api.ViewServiceGrpc;
import org.netquorum.view.read.ViewReply;

/**
 * Keeps the {@code session_token} of an HTTP client in a cookie. Topology and load have one cookie
 * each, so that concurrent replies of the two classes do not overwrite each other's token.
 */
final class SessionCookies {
  private SessionCookies() {}

  /** Runs {@code call}. A request with its own token neither reads nor replaces the cookie. */
  @SuppressWarnings("unchecked") // Q is ViewRequest where the cast occurs.
  static <Q, R> CompletableFuture<R> callInSession(
      ServiceRequestContext context,
      MethodDescriptor<Q, R> method,
      Q request,
      Function<Q, CompletableFuture<R>> call) {
    if (!(request instanceof ViewRequest read) || !read.getSessionToken().isEmpty()) {
      return call.apply(request);
    }
    String name =
        method.getFullMethodName().equals(ViewServiceGrpc.getGetLoadMethod().getFullMethodName())
            ? "netquorum_load_session"
            : "netquorum_topology_session";
    String token =
        context.request().headers().cookies().stream()
            .filter(cookie -> cookie.name().equals(name))
            .map(Cookie::value)
            .findFirst()
            .orElse("");
    return call.apply((Q) read.toBuilder().setSessionToken(token).build())
        .thenApply(reply -> {
          Cookie cookie =
              Cookie.secureBuilder(name, ((ViewReply) reply).getSessionToken())
                  .secure(context.sessionProtocol().isTls())
                  .path("/")
                  .build();
          context.addAdditionalResponseHeader(
              HttpHeaderNames.SET_COOKIE, cookie.toSetCookieHeader());
          return reply;
        });
  }
}
