package org.netquorum.transport;

import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Multiset;
import com.google.common.util.concurrent.RateLimiter;
import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.channel.Channel;
import io.netty.util.AttributeKey;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the accepted connections of all listeners within the file descriptors of the process.
 *
 * <p>A new connection is never refused in favor of an old one. At a limit, the address with the
 * most evictable connections loses one: its least recently used, and an idle one if it has any. The
 * connections of peers and of inventory switches are exempt. Switches therefore have a limit of
 * their own, which leaves descriptors for peers and API clients. Thread-safe.
 */
public final class ConnectionLimiter {
  private static final Logger LOG = LoggerFactory.getLogger(ConnectionLimiter.class);
  private static final AttributeKey<Connection> CONNECTION =
      AttributeKey.valueOf(ConnectionLimiter.class, "connection");

  /** For log segments, snapshots, event loops and the connections that this controller dials. */
  private static final int RESERVED_DESCRIPTOR_COUNT = 320;

  private static final int RESERVED_API_AND_PEER_CONNECTIONS = 512;

  /** Exceeds the 8 s after which Open vSwitch dials again by default. */
  private static final long SHORTAGE_DURATION_NANOS = TimeUnit.SECONDS.toNanos(15);

  private static final int MAX_API_CONNECTIONS = 16_384;
  private static final int HEAP_BYTES_PER_API_CONNECTION = 128 << 10;

  /** The limiter of this process, whose file descriptors all listeners share. */
  public static final ConnectionLimiter PROCESS = createForProcess();

  /** The port on which a connection was accepted. */
  public enum Listener {
    API,
    PEER,
    OPENFLOW
  }

  private record Origin(Listener listener, @Nullable InetAddress address) {}

  /** An accepted connection. Only its event loop may call the methods. */
  public static final class Connection {
    private final Origin origin;
    private final Runnable closer;
    private volatile boolean busy;
    private volatile long lastUseNanos = System.nanoTime();

    private Connection(Origin origin, Runnable closer) {
      this.origin = origin;
      this.closer = closer;
    }

    /** Records a use, after which the connection has calls in progress if {@code busy}. */
    public void recordUse(boolean busy) {
      this.busy = busy;
      lastUseNanos = System.nanoTime();
    }
  }

  private final int totalLimit;
  private final int apiLimit;
  private final int switchLimit;
  private final Map<Origin, Set<Connection>> evictableConnections = new HashMap<>();
  private final Multiset<Listener> evictableCounts = EnumMultiset.create(Listener.class);
  private final RateLimiter warningRate = RateLimiter.create(1.0 / 60);
  private final Multiset<Listener> openCounts = EnumMultiset.create(Listener.class);
  private volatile long shortageNanos = System.nanoTime() - SHORTAGE_DURATION_NANOS;

  /** {@code apiLimit} also determines the limits of the other listeners. */
  public ConnectionLimiter(int totalLimit, int apiLimit) {
    this.totalLimit = totalLimit;
    this.apiLimit = apiLimit;
    switchLimit = totalLimit - Math.min(totalLimit / 4, RESERVED_API_AND_PEER_CONNECTIONS);
  }

  private static ConnectionLimiter createForProcess() {
    var system = (UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    int freeCount =
        Math.clamp(
            system.getMaxFileDescriptorCount() - system.getOpenFileDescriptorCount(),
            16,
            Integer.MAX_VALUE);
    int totalLimit =
        Math.max(freeCount / 2, freeCount - freeCount / 16 - RESERVED_DESCRIPTOR_COUNT);
    long heapLimit = Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_API_CONNECTION;
    return new ConnectionLimiter(
        totalLimit, Math.clamp(Math.min(totalLimit / 4, heapLimit), 2, MAX_API_CONNECTIONS));
  }

  /** Returns the number of connections that {@code listener} may have besides the exempt ones. */
  public int getLimit(Listener listener) {
    return switch (listener) {
      case API -> apiLimit;
      case PEER -> apiLimit / 2;
      // All switches may be in their handshakes at once.
      case OPENFLOW -> 2 * apiLimit;
    };
  }

  /** Returns a description while switches are refused for lack of file descriptors. */
  public Optional<String> findProblem() {
    return System.nanoTime() - shortageNanos < SHORTAGE_DURATION_NANOS
        ? Optional.of(describeShortage())
        : Optional.empty();
  }

  private String describeShortage() {
    return "this controller is out of file descriptors and refuses switch connections beyond %d; raise \"ulimit -n\" (LimitNOFILE), or connect fewer switches to it"
        .formatted(switchLimit);
  }

  /** Ignores a limit that was reached by many devices outside the inventory. */
  private void recordSwitchLimitReached() {
    int exemptCount =
        openCounts.count(Listener.OPENFLOW) - evictableCounts.count(Listener.OPENFLOW);
    // Handshakes evict each other, so inventory switches may never get the last descriptors.
    if (exemptCount >= switchLimit - switchLimit / 8) {
      if (findProblem().isEmpty()) {
        LOG.error("{}", describeShortage());
      }
      shortageNanos = System.nanoTime();
    }
  }

  /** Counts {@code channel} until it closes. {@code closer} evicts it, and runs on any thread. */
  public Connection addConnection(Listener listener, Channel channel, Runnable closer) {
    InetAddress address =
        channel.remoteAddress() instanceof InetSocketAddress remote ? remote.getAddress() : null;
    Connection connection = new Connection(new Origin(listener, address), closer);
    channel.attr(CONNECTION).set(connection);
    Connection evicted = addAndSelectEviction(connection);
    channel.closeFuture().addListener(_ -> removeConnection(connection));
    if (evicted != null) {
      evicted.closer.run();
      if (warningRate.tryAcquire()) {
        LOG.warn(
            "Closing the least recently used {} connections from {}: the limit is {} for that port and {} for all ports, and follows from \"ulimit -n\" and the heap size",
            evicted.origin.listener(),
            evicted.origin.address(),
            getLimit(evicted.origin.listener()),
            totalLimit);
      }
    }
    return connection;
  }

  /** Protects {@code channel} from eviction. It still counts toward the limit for all ports. */
  public void exemptConnection(Channel channel) {
    Connection connection = channel.attr(CONNECTION).get();
    if (connection != null) {
      removeEvictable(connection);
    }
  }

  private synchronized @Nullable Connection addAndSelectEviction(Connection added) {
    Listener listener = added.origin.listener();
    evictableConnections.computeIfAbsent(added.origin, _ -> new LinkedHashSet<>()).add(added);
    evictableCounts.add(listener);
    openCounts.add(listener);
    boolean exceedsSwitchLimit =
        listener == Listener.OPENFLOW && openCounts.count(listener) > switchLimit;
    if (exceedsSwitchLimit) {
      recordSwitchLimitReached();
    }
    boolean isListenerFull =
        exceedsSwitchLimit || evictableCounts.count(listener) > getLimit(listener);
    if (!isListenerFull && openCounts.size() <= totalLimit) {
      return null;
    }
    int maxCount =
        evictableConnections.entrySet().stream()
            .filter(entry -> !isListenerFull || entry.getKey().listener() == listener)
            .mapToInt(entry -> entry.getValue().size())
            .max()
            .orElseThrow();
    Connection evicted =
        evictableConnections.entrySet().stream()
            .filter(entry ->
                (!isListenerFull || entry.getKey().listener() == listener)
                    && entry.getValue().size() == maxCount)
            .flatMap(entry -> entry.getValue().stream())
            .min(
                Comparator.<Connection, Boolean>comparing(added::equals)
                    .thenComparing(connection -> connection.busy)
                    .thenComparingLong(connection -> connection.lastUseNanos))
            .orElseThrow();
    removeEvictable(evicted);
    return evicted;
  }

  private synchronized void removeConnection(Connection connection) {
    openCounts.remove(connection.origin.listener());
    removeEvictable(connection);
  }

  private synchronized void removeEvictable(Connection connection) {
    Set<Connection> siblings = evictableConnections.get(connection.origin);
    if (siblings != null && siblings.remove(connection)) {
      evictableCounts.remove(connection.origin.listener());
      if (siblings.isEmpty()) {
        evictableConnections.remove(connection.origin);
      }
    }
  }
}
