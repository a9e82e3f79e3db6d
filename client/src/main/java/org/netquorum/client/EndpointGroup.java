package org.netquorum.client;

import com.google.common.net.InetAddresses;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.ProxySelector;
import java.net.URI;
import java.net.UnknownHostException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The endpoints of one URL: one for each address of its host, or a single one through a proxy. */
final class EndpointGroup {
  private static final long RESOLUTION_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(30);
  private static final long UNHEALTHY_RESOLUTION_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Looks up the addresses of a host name, and may block. */
  interface Resolver {
    InetAddress[] resolveHost(String host) throws UnknownHostException;
  }

  private final URI url;
  private final Resolver resolver;
  private final Function<InetSocketAddress, Endpoint> endpointFactory;
  private final boolean resolvesHost;
  private final Map<InetAddress, Endpoint> endpointsByAddress = new LinkedHashMap<>();
  private volatile List<Endpoint> endpoints = List.of();
  private volatile CompletableFuture<?> resolution = CompletableFuture.completedFuture(true);
  private long lastResolutionNanos;
  private boolean closed;

  EndpointGroup(URI url, Resolver resolver, Function<InetSocketAddress, Endpoint> endpointFactory) {
    this.url = url;
    this.resolver = resolver;
    this.endpointFactory = endpointFactory;
    boolean hasProxy = hasProxy(url);
    resolvesHost = !hasProxy && !InetAddresses.isUriInetAddress(url.getHost());
    if (resolvesHost) {
      startResolution();
    } else if (hasProxy) {
      endpoints =
          List.of(
              endpointFactory.apply(
                  InetSocketAddress.createUnresolved(url.getHost(), url.getPort())));
    } else {
      setAddresses(List.of(InetAddresses.forUriString(url.getHost())));
    }
  }

  /** gRPC uses the HTTPS proxy for plaintext connections too. */
  private static boolean hasProxy(URI url) {
    ProxySelector selector = ProxySelector.getDefault();
    return selector != null
        && selector.select(URI.create("https://" + url.getRawAuthority())).getFirst().type()
            == Proxy.Type.HTTP;
  }

  URI getUrl() {
    return url;
  }

  /** Returns an empty list until the host has been resolved once. */
  List<Endpoint> getEndpoints() {
    return endpoints;
  }

  /** Returns the latest lookup of the host, which completes normally even if it finds nothing. */
  CompletableFuture<?> getResolution() {
    return resolution;
  }

  /**
   * Returns the first endpoint from {@code offset} on that is not suspended and passes {@code
   * filter}.
   */
  @Nullable Endpoint findHealthyEndpoint(long offset, Predicate<Endpoint> filter) {
    List<Endpoint> candidates = endpoints;
    for (int index = 0; index < candidates.size(); index++) {
      Endpoint candidate = candidates.get(Math.floorMod(offset + index, candidates.size()));
      if (!candidate.isSuspended() && filter.test(candidate)) {
        return candidate;
      }
    }
    return null;
  }

  /** Probes the endpoints, and resolves the host again if that is due. Called periodically. */
  void checkHealth() {
    endpoints.forEach(Endpoint::checkHealth);
    if (!resolvesHost || !resolution.isDone()) {
      return;
    }
    long intervalNanos =
        endpoints.isEmpty() || endpoints.stream().anyMatch(Endpoint::isSuspended)
            ? UNHEALTHY_RESOLUTION_INTERVAL_NANOS
            : RESOLUTION_INTERVAL_NANOS;
    if (System.nanoTime() - lastResolutionNanos >= intervalNanos) {
      startResolution();
    }
  }

  private void startResolution() {
    lastResolutionNanos = System.nanoTime();
    resolution =
        CompletableFuture.runAsync(
            () -> {
              try {
                setAddresses(List.of(resolver.resolveHost(url.getHost())));
              } catch (UnknownHostException _) {
                // The known addresses stay in use during an outage of the name service.
              }
            },
            // A native lookup would block the carrier of a virtual thread.
            Thread.ofPlatform().daemon().name("netquorum-resolver")::start);
  }

  /** An address that is no longer listed stays while it works, since a reply may be a subset. */
  private synchronized void setAddresses(List<InetAddress> addresses) {
    if (closed) {
      return;
    }
    addresses.forEach(address ->
        endpointsByAddress.computeIfAbsent(
            address, _ -> endpointFactory.apply(new InetSocketAddress(address, url.getPort()))));
    Map.copyOf(endpointsByAddress)
        .forEach((address, endpoint) -> {
          if (!addresses.contains(address) && endpoint.isSuspended()) {
            endpointsByAddress.remove(address);
            endpoint.close();
          }
        });
    endpoints = List.copyOf(endpointsByAddress.values());
  }

  synchronized void close() {
    closed = true;
    endpoints.forEach(Endpoint::close);
  }
}
