package org.netquorum.client;

import java.net.InetAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The connection settings of a {@link NetquorumClient}. */
public final class ClientBuilder {
  private static final long DEFAULT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(15);

  private final List<URI> urls;
  private @Nullable Path authorityCertificate;
  private @Nullable String token;
  private int threadCount;
  private EndpointGroup.Resolver resolver = InetAddress::getAllByName;

  ClientBuilder(List<URI> urls) {
    if (urls.isEmpty()) {
      throw new IllegalArgumentException("urls must name at least one controller");
    }
    for (URI url : urls) {
      boolean knownScheme = "http".equals(url.getScheme()) || "https".equals(url.getScheme());
      if (!knownScheme || url.getHost() == null || url.getPort() < 1 || url.getPort() > 65_535) {
        throw new IllegalArgumentException(
            "url must be http://HOST:PORT or https://HOST:PORT, but is " + url);
      }
    }
    this.urls = List.copyOf(urls);
    threadCount = Math.clamp(urls.size() / 8, 1, Runtime.getRuntime().availableProcessors());
  }

  /** Sets the PEM certificate that https controllers must chain to; null trusts the JDK's. */
  public ClientBuilder setAuthorityCertificate(@Nullable Path authorityCertificate) {
    this.authorityCertificate = authorityCertificate;
    return this;
  }

  /** Sets the bearer token, which must be printable ASCII; null sends none. */
  public ClientBuilder setToken(@Nullable String token) {
    // gRPC would omit such a header and log its value.
    if (token != null && token.chars().anyMatch(character -> character < ' ' || character > '~')) {
      throw new IllegalArgumentException(
          "token must be one line of printable ASCII, without a byte order mark");
    }
    this.token = token;
    return this;
  }

  /** Sets the number of I/O threads. The default is one per 8 controllers. */
  public ClientBuilder setThreadCount(int threadCount) {
    if (threadCount < 1) {
      throw new IllegalArgumentException("threadCount must be at least 1, but is " + threadCount);
    }
    this.threadCount = threadCount;
    return this;
  }

  ClientBuilder setResolver(EndpointGroup.Resolver resolver) {
    this.resolver = resolver;
    return this;
  }

  /**
   * Returns a client with a timeout of 15 s, after waiting up to 2 s for the addresses of the host
   * names. The client connects to a controller at its first use.
   */
  public NetquorumClient build() {
    ConnectionPool pool =
        new ConnectionPool(urls, authorityCertificate, token, threadCount, resolver);
    List<EndpointGroup> groups = pool.getGroups(urls);
    return new NetquorumClient(
        new RetryingCall.Settings(
            pool, new EndpointSelector(groups, groups), DEFAULT_TIMEOUT_NANOS, false));
  }
}
