package org.netquorum.client;

import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.ApiException;
import org.netquorum.api.ViewRequest;
import org.netquorum.client.wire.SessionTokens;

/**
 * Makes the reads of one weak class monotonic. The reads run one at a time, and each carries a
 * token that covers the previous reply, all watch messages delivered so far, and the inventory that
 * the other class has shown.
 */
final class ViewSession<V> {
  private final Function<V, String> getToken;
  private CompletableFuture<?> lastRead = CompletableFuture.completedFuture(true);
  private volatile String token = "";
  private @Nullable ViewSession<?> otherSession;

  /** Covers the watch messages since the last read was sent, which its reply may not cover. */
  private String watchToken = "";

  ViewSession(Function<V, String> getToken) {
    this.getToken = getToken;
  }

  /** Makes both sessions share their inventory revision. Call it before either is used. */
  void shareInventoryRevision(ViewSession<?> other) {
    otherSession = other;
    other.otherSession = this;
  }

  /** Runs {@code read}. A request with its own session_token is not part of this session. */
  CompletableFuture<V> readView(
      ViewRequest request, Function<ViewRequest, CompletableFuture<V>> read) {
    if (!request.getSessionToken().isEmpty()) {
      return read.apply(request);
    }
    CompletableFuture<Boolean> finished = new CompletableFuture<>();
    CompletableFuture<?> previousRead;
    synchronized (this) {
      previousRead = lastRead;
      lastRead = finished;
    }
    // The copy keeps a cancellation by the caller from skipping the steps below.
    return previousRead
        .thenCompose(_ -> read.apply(startRead(request)))
        .thenApply(this::recordReply)
        .whenComplete((_, failure) -> {
          try {
            if (failure != null) {
              recordFailure(failure);
            }
          } finally {
            finished.complete(true);
          }
        })
        .copy();
  }

  /** Runs {@code watch}. A request with its own session_token is not part of this session. */
  Watch watchView(
      ViewRequest request,
      Consumer<V> consumer,
      BiFunction<ViewRequest, Consumer<V>, Watch> watch) {
    if (!request.getSessionToken().isEmpty()) {
      return watch.apply(request, consumer);
    }
    return watch.apply(
        addToken(request),
        view -> {
          recordWatchMessage(view);
          consumer.accept(view);
        });
  }

  private synchronized ViewRequest addToken(ViewRequest request) {
    String otherToken = otherSession == null ? "" : otherSession.token;
    return request.toBuilder()
        .setSessionToken(SessionTokens.mergeInventoryRevision(otherToken, token))
        .build();
  }

  private synchronized ViewRequest startRead(ViewRequest request) {
    watchToken = "";
    return addToken(request);
  }

  private synchronized V recordReply(V view) {
    token = SessionTokens.merge(watchToken, getToken.apply(view));
    return view;
  }

  /** NOT_FOUND can reveal a removal, so it has a token. */
  private synchronized void recordFailure(Throwable failure) {
    token = SessionTokens.merge(token, ApiException.fromThrowable(failure).getSessionToken());
  }

  private synchronized void recordWatchMessage(V view) {
    token = SessionTokens.merge(token, getToken.apply(view));
    watchToken = SessionTokens.merge(watchToken, getToken.apply(view));
  }
}
