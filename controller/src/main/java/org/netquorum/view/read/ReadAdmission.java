package org.netquorum.view.read;

import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.ApiException;
import org.netquorum.api.Reason;
import org.netquorum.api.ViewRequest;
import org.netquorum.inventory.Inventory;
import org.netquorum.view.peer.ViewClock;

/**
 * Resolves the scope of a read in an inventory that is at least as new as the session's and, unless
 * the read is partial, within the age bound. {@code NOT_FOUND} carries no age, so it requires an
 * inventory that was verified after the read began.
 */
public final class ReadAdmission {
  /** A read starts again if its inventory was replaced, and has aged, while the read waited. */
  private static final int MAX_ATTEMPT_COUNT = 3;

  /** {@code revealedInventory} has no pending removal, and is null until the read has waited. */
  private record Request<T>(
      ViewRequest message,
      boolean allowsMissingScope,
      SessionToken token,
      long startNanos,
      CompletableFuture<T> result,
      Consumer<ViewRead<T>> reader,
      @Nullable Inventory revealedInventory) {
    Request<T> withRevealedInventory(Inventory inventory) {
      return new Request<>(
          message, allowsMissingScope, token, startNanos, result, reader, inventory);
    }

    /** Returns whether a reply from {@code inventory} may show a removal that is still pending. */
    boolean mayRevealRemoval(Inventory inventory) {
      return revealedInventory == null
          || ViewScope.hasLostSwitch(message, revealedInventory, inventory);
    }
  }

  private final ViewClock clock;
  private final SessionGate gate;
  private final StateVerifier verifier;
  private final StateVerifier.Verification verification;
  private final ReadWaiters waiters;
  private final Supplier<Inventory> inventorySupplier;
  private final ViewScope.Resolver scopeResolver = new ViewScope.Resolver();

  public ReadAdmission(
      ViewClock clock,
      SessionGate gate,
      StateVerifier verifier,
      ReadWaiters waiters,
      Supplier<Inventory> inventorySupplier) {
    this.clock = clock;
    this.gate = gate;
    this.verifier = verifier;
    verification = verifier.getInventoryVerification();
    this.waiters = waiters;
    this.inventorySupplier = inventorySupplier;
  }

  /**
   * Passes the read to {@code reader}, or completes {@code result} with an error. With {@code
   * allowsMissingScope}, a scope that is not in the inventory is empty instead of NOT_FOUND.
   */
  public <T> void admitRead(
      ViewRequest message,
      boolean allowsMissingScope,
      SessionToken token,
      CompletableFuture<T> result,
      Consumer<ViewRead<T>> reader) {
    Request<T> request =
        new Request<>(message, allowsMissingScope, token, clock.getNanos(), result, reader, null);
    if (verification.getVerifiedNanos() == ViewClock.NEVER) {
      startAfterVerification(request, 1);
    } else {
      startAttempt(request, 1);
    }
  }

  private <T> void startAttempt(Request<T> request, int attemptNumber) {
    boolean isPartial = request.message().getPartial();
    if (!isPartial) {
      verification.requestShortPeriod();
    }
    gate.runWhenSatisfied(
        request.token(),
        () ->
            waiters.waitUntil(
                () ->
                    isPartial
                        || isRecent(verification.getVerifiedNanos())
                        || verification.isOverdue(),
                _ -> startRead(request, attemptNumber, !verification.isOverdue())));
  }

  private <T> void startAfterVerification(Request<T> request, int attemptNumber) {
    verification.requestRead();
    waiters.waitUntil(
        () -> verification.getVerifiedNanos() >= request.startNanos(),
        _ ->
            gate.runWhenSatisfied(request.token(), () -> startRead(request, attemptNumber, false)));
  }

  private <T> void startRead(Request<T> request, int attemptNumber, boolean mayWait) {
    Inventory inventory = inventorySupplier.get();
    if (verifier.hasPendingRemoval() && request.mayRevealRemoval(inventory)) {
      verifier.runAfterRemovals(
          () -> startAttempt(request.withRevealedInventory(inventory), attemptNumber));
      return;
    }
    long verifiedNanos = verification.getVerifiedNanos();
    try {
      if (verifiedNanos == ViewClock.NEVER) {
        throw new ApiException(
            Reason.STALE_VIEW,
            "no quorum has verified this controller's inventory since it started");
      }
      ViewScope scope = resolveScope(request, inventory);
      boolean isPartial = request.message().getPartial();
      if (!isPartial && !clock.isFresh(verifiedNanos)) {
        throw createStaleError(verifiedNanos);
      }
      ViewRead<T> read =
          new ViewRead<>(
              scope,
              () -> verifier.getVerifiedNanos(scope.inventory(), verifiedNanos),
              request.token(),
              isPartial,
              new CompletableFuture<>());
      read.result()
          .whenComplete((reply, failure) -> {
            if (failure == null) {
              finishAttempt(
                  request, attemptNumber, read.inventoryVerifiedNanos().getAsLong(), reply);
            } else {
              request.result().completeExceptionally(failure);
            }
          });
      request.reader().accept(read);
    } catch (ApiException failure) {
      if (failure.getReason() != Reason.NOT_FOUND) {
        request.result().completeExceptionally(failure);
      } else if (verifiedNanos >= request.startNanos()) {
        // The session has learned of a removal.
        request
            .result()
            .completeExceptionally(
                new ApiException(
                    Reason.NOT_FOUND, failure.getMessage(), gate.encodeToken(request.token())));
      } else if (mayWait) {
        startAfterVerification(request, attemptNumber);
      } else {
        request.result().completeExceptionally(createUnverifiedError(failure, verifiedNanos));
      }
    }
  }

  private <T> void finishAttempt(
      Request<T> request, int attemptNumber, long verifiedNanos, T reply) {
    if (request.message().getPartial() || isRecent(verifiedNanos)) {
      request.result().complete(reply);
    } else if (attemptNumber < MAX_ATTEMPT_COUNT) {
      startAttempt(request, attemptNumber + 1);
    } else if (clock.isFresh(verifiedNanos)) {
      request.result().complete(reply);
    } else {
      request.result().completeExceptionally(createStaleError(verifiedNanos));
    }
  }

  private boolean isRecent(long verifiedNanos) {
    return clock.getAgeNanos(verifiedNanos) <= ViewClock.RECENT_AGE_NANOS;
  }

  private ApiException createStaleError(long verifiedNanos) {
    return new ApiException(
        Reason.STALE_VIEW,
        "inventory_age_ms is %d, and no quorum has verified the inventory since; ask another controller, or set partial to accept an old list of links"
            .formatted(clock.getAgeNanos(verifiedNanos) / ViewClock.MILLISECOND_NANOS));
  }

  private ViewScope resolveScope(Request<?> request, Inventory inventory) {
    SessionToken token = request.token();
    if (token.getInventoryRevision() > inventory.getRevision()) {
      throw new ApiException(
          Reason.STALE_VIEW,
          "session_token has inventory revision %d, and this controller has only %d"
              .formatted(token.getInventoryRevision(), inventory.getRevision()));
    }
    token.recordInventory(inventory);
    try {
      return scopeResolver.resolveScope(inventory, request.message());
    } catch (ApiException failure) {
      if (failure.getReason() == Reason.NOT_FOUND && request.allowsMissingScope()) {
        return ViewScope.createEmptyScope(inventory);
      }
      throw failure;
    }
  }

  private ApiException createUnverifiedError(ApiException notFound, long verifiedNanos) {
    return new ApiException(
        Reason.STALE_VIEW,
        "%s, but inventory_age_ms is %d and no quorum verified the inventory; ask another controller"
            .formatted(
                notFound.getMessage(),
                clock.getAgeNanos(verifiedNanos) / ViewClock.MILLISECOND_NANOS));
  }
}
