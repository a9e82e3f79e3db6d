package org.netquorum.client;

import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.netquorum.api.ViewRequest;

/**
 * Makes the reads of one weak class monotonic. Tokens are opaque and cannot be merged, so the reads
 * run one at a time, and each carries the token of the previous reply.
 */
final class ViewSession<V> {
  private final Function<V, String> getToken;
  private CompletableFuture<String> latestToken = CompletableFuture.completedFuture("");

  ViewSession(Function<V, String> getToken) {
    this.getToken = getToken;
  }

  /** Runs {@code read}. A request with its own session_token is not part of this session. */
  CompletableFuture<V> readView(
      ViewRequest request, Function<ViewRequest, CompletableFuture<V>> read) {
    if (!request.getSessionToken().isEmpty()) {
      return read.apply(request);
    }
    CompletableFuture<String> nextToken = new CompletableFuture<>();
    CompletableFuture<String> previousToken;
    synchronized (this) {
      previousToken = latestToken;
      latestToken = nextToken;
    }
    return previousToken.thenCompose(token ->
        read.apply(request.toBuilder().setSessionToken(token).build())
            .whenComplete((view, failure) ->
                nextToken.complete(failure == null ? getToken.apply(view) : token)));
  }
}
