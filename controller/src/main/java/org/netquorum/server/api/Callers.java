package org.netquorum.server.api;

import org.netquorum.runtime.Caller;
import org.netquorum.runtime.ClientId;

/** Derives the {@link Caller} of an API call. */
public final class Callers {
  private Callers() {}

  /** Its account is the token of {@link ApiCall#getCurrent}, or its address if it has none. */
  public static Caller getCurrent() {
    ApiCall call = ApiCall.getCurrent();
    long tokenId = call.getTokenId();
    int addressHash = call.context.remoteAddress().getAddress().hashCode();
    return new Caller(
        new ClientId(
            tokenId == 0 ? addressHash : Long.hashCode(tokenId),
            31 * addressHash + call.getClient().port()),
        call.context.log()::isComplete);
  }
}
