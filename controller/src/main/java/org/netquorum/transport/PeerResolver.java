package org.netquorum.transport;

import com.google.common.net.InetAddresses;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Resolves the hosts of peers, and keeps their addresses through a DNS outage. Thread-safe. */
final class PeerResolver {
  /** A blocking name lookup. */
  interface Lookup {
    InetAddress resolveHost(String host) throws UnknownHostException;
  }

  private final Lookup lookup;
  private final Map<String, InetAddress> addressesByHost = new ConcurrentHashMap<>();
  private final Map<String, CompletableFuture<InetAddress>> lookupsByHost =
      new ConcurrentHashMap<>();

  PeerResolver(Lookup lookup) {
    this.lookup = lookup;
  }

  /**
   * Starts a lookup, and returns the last known address without waiting for it, if there is one.
   */
  CompletableFuture<InetAddress> resolveHost(String host) {
    // A partition causes thousands of dials a second, and a literal needs no thread.
    InetAddress known = addressesByHost.get(host);
    if (known != null && InetAddresses.isInetAddress(host)) {
      return CompletableFuture.completedFuture(known);
    }
    CompletableFuture<InetAddress> pending =
        lookupsByHost.compute(
            host, (_, last) -> last == null || last.isDone() ? startLookup(host) : last);
    return known == null ? pending : CompletableFuture.completedFuture(known);
  }

  private CompletableFuture<InetAddress> startLookup(String host) {
    CompletableFuture<InetAddress> result = new CompletableFuture<>();
    Thread.startVirtualThread(() -> {
      try {
        InetAddress address = lookup.resolveHost(host);
        addressesByHost.put(host, address);
        result.complete(address);
      } catch (UnknownHostException e) {
        result.completeExceptionally(e);
      }
    });
    return result;
  }
}
