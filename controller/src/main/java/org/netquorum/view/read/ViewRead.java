package org.netquorum.view.read;

import java.util.concurrent.CompletableFuture;

/** An admitted read whose scope is resolved and whose session token the local replica satisfies. */
public record ViewRead<T>(
    ViewScope scope,
    long inventoryVerifiedNanos,
    SessionToken token,
    boolean partial,
    CompletableFuture<T> result) {}
