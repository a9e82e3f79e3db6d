package org.netquorum.client;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.ViewRequest;
import org.netquorum.client.wire.SessionTokens;

/**
 * Makes the reads of one weak class monotonic. Their attempts run one at a time, and each carries a
 * token that covers the previous reply, all watch messages delivered so far, and the inventory that
 * the other class has shown.
 */
final class ViewSession<V> implements ReadSession<ViewRequest, V> {
  private final Function<V, String> getToken;
  private final Queue<Runnable> queuedAttempts = new ArrayDeque<>();
  private boolean hasRunningAttempt;
  private boolean isDraining;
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

  @Override
  public void enqueueAttempt(Runnable attempt) {
    synchronized (this) {
      queuedAttempts.add(attempt);
    }
    drainAttempts();
  }

  @Override
  public void endAttempt() {
    synchronized (this) {
      hasRunningAttempt = false;
    }
    drainAttempts();
  }

  /** An attempt may end before it returns, so starting the next one from there would recurse. */
  private void drainAttempts() {
    synchronized (this) {
      if (isDraining) {
        return;
      }
      isDraining = true;
    }
    for (Runnable attempt = pollAttempt(); attempt != null; attempt = pollAttempt()) {
      attempt.run();
    }
  }

  private synchronized @Nullable Runnable pollAttempt() {
    Runnable attempt = hasRunningAttempt ? null : queuedAttempts.poll();
    isDraining = attempt != null;
    hasRunningAttempt |= isDraining;
    return attempt;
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

  @Override
  public synchronized ViewRequest startRead(ViewRequest request) {
    watchToken = "";
    return addToken(request);
  }

  @Override
  public synchronized void recordReply(V view) {
    token = SessionTokens.merge(watchToken, getToken.apply(view));
  }

  /** NOT_FOUND can reveal a removal, so it has a token. */
  @Override
  public synchronized void recordRefusal(NetquorumException refusal) {
    token = SessionTokens.merge(token, refusal.getSessionToken());
  }

  private synchronized void recordWatchMessage(V view) {
    token = SessionTokens.merge(token, getToken.apply(view));
    watchToken = SessionTokens.merge(watchToken, getToken.apply(view));
  }
}
