package org.netquorum.view.read;

import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.netquorum.api.ApiException;
import org.netquorum.api.Reason;
import org.netquorum.api.ViewRequest;
import org.netquorum.inventory.Inventory;
import org.netquorum.view.ViewClock;

/**
 * Resolves the scope of a read in an inventory that is at least as new as the session's. {@code
 * NOT_FOUND} carries no age, so it requires an inventory that was verified after the read began.
 */
public final class ReadAdmission {
  private record Request<T>(
      ViewRequest message,
      SessionToken token,
      long startNanos,
      CompletableFuture<T> result,
      Consumer<ViewRead<T>> reader) {}

  private final ViewClock clock;
  private final SessionGate gate;
  private final StateVerifier verifier;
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
    this.waiters = waiters;
    this.inventorySupplier = inventorySupplier;
  }

  /** Passes the read to {@code reader}, or completes {@code result} with an error. */
  public <T> void admitRead(
      ViewRequest message,
      SessionToken token,
      CompletableFuture<T> result,
      Consumer<ViewRead<T>> reader) {
    Request<T> request = new Request<>(message, token, clock.getNanos(), result, reader);
    if (verifier.getVerifiedNanos() == ViewClock.NEVER) {
      startAfterVerification(request);
    } else {
      gate.runWhenSatisfied(token, () -> startRead(request, !verifier.isOverdue()));
    }
  }

  private <T> void startAfterVerification(Request<T> request) {
    verifier.requestVerification();
    waiters.waitUntil(
        () -> verifier.getVerifiedNanos() >= request.startNanos(),
        _ -> gate.runWhenSatisfied(request.token(), () -> startRead(request, false)));
  }

  private <T> void startRead(Request<T> request, boolean mayWait) {
    long verifiedNanos = verifier.getVerifiedNanos();
    try {
      if (verifiedNanos == ViewClock.NEVER) {
        throw new ApiException(
            Reason.STALE_VIEW,
            "no quorum has verified this controller's inventory since it started");
      }
      ViewScope scope = resolveScope(request.message(), request.token());
      request
          .reader()
          .accept(
              new ViewRead<>(
                  scope,
                  verifiedNanos,
                  request.token(),
                  request.message().getPartial(),
                  request.result()));
    } catch (ApiException failure) {
      if (failure.getReason() != Reason.NOT_FOUND || verifiedNanos >= request.startNanos()) {
        request.result().completeExceptionally(failure);
      } else if (mayWait) {
        startAfterVerification(request);
      } else {
        request.result().completeExceptionally(createUnverifiedError(failure, verifiedNanos));
      }
    }
  }

  private ViewScope resolveScope(ViewRequest message, SessionToken token) {
    Inventory inventory = inventorySupplier.get();
    if (token.getInventoryRevision() > inventory.getRevision()) {
      throw new ApiException(
          Reason.STALE_VIEW,
          "session_token has inventory revision %d, and this controller has only %d"
              .formatted(token.getInventoryRevision(), inventory.getRevision()));
    }
    token.recordInventory(inventory);
    return scopeResolver.resolveScope(inventory, message);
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
