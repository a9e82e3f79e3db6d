package org.netquorum.runtime;

import java.util.function.BooleanSupplier;

/**
 * The call for which a {@link FairExecutor} runs a task.
 *
 * @param account its source is charged for the time, and identifies a token on all addresses
 * @param isEnded whether the call has ended; callable from any thread
 */
public record Caller(ClientId account, BooleanSupplier isEnded) {
  /** The controller itself. */
  public static final Caller LOCAL = new Caller(ClientId.LOCAL, () -> false);
}
