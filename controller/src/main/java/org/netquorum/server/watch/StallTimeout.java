package org.netquorum.server.watch;

import org.netquorum.api.Reason;
import org.netquorum.client.NetquorumException;

/** Ends a watch of any class whose client does not read, which frees its slot. */
public final class StallTimeout {
  public static final long NANOS = 60_000_000_000L;

  private StallTimeout() {}

  public static NetquorumException createError() {
    return new NetquorumException(
        Reason.OVERLOADED,
        "the watcher has not read for " + NANOS / 1_000_000_000 + " s; resume the watch");
  }
}
