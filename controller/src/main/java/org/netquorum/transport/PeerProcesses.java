package org.netquorum.transport;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.netquorum.model.FlowCacheLag;
import org.netquorum.model.Member;
import org.netquorum.transport.wire.Hello;
import org.netquorum.transport.wire.SenderConfig;

/**
 * The one process of each member that this controller talks to. A process with another incarnation
 * is refused while the current one answers. A process that exits closes its connections, so its
 * successor is admitted at once. Shared by both endpoints, and thread-safe.
 */
final class PeerProcesses {
  /** A process that answers this long after another first connected is not its predecessor. */
  static final long DUPLICATE_TIMEOUT_NANOS = 2 * FailureDetector.SILENCE_TIMEOUT_NANOS;

  /** One boot of a peer. */
  final class PeerProcess {
    private final Hello hello;
    private final String remoteHost;
    private final long admittedNanos = clock.getAsLong();
    private int connectionCount;
    private long firstRefusalNanos;
    private long lastRefusalNanos = admittedNanos - HandshakeProblems.EXPIRY_NANOS;
    private volatile boolean replaced;

    private PeerProcess(Hello hello, String remoteHost) {
      this.hello = hello;
      this.remoteHost = remoteHost;
    }

    /** Returns whether another process of the member was admitted since. */
    boolean isReplaced() {
      return replaced;
    }

    void removeConnection() {
      synchronized (PeerProcesses.this) {
        connectionCount--;
      }
    }
  }

  private final LongSupplier clock;
  private final IntPredicate alivePeer;
  private final Map<Integer, PeerProcess> processesById = new HashMap<>();

  /** Read without the lock, for each confirmation. */
  private final Map<Integer, FlowCacheLag> lagsById = new ConcurrentHashMap<>();

  PeerProcesses(LongSupplier clock, IntPredicate alivePeer) {
    this.clock = clock;
    this.alivePeer = alivePeer;
  }

  /**
   * Registers a connection and returns its process. Returns null if it must be refused although the
   * current process may have just failed.
   *
   * @throws IOException if both processes are known to run
   */
  synchronized @Nullable PeerProcess addConnection(Hello hello, String remoteHost)
      throws IOException {
    int peerId = hello.getSenderId();
    PeerProcess current = processesById.get(peerId);
    if (current != null && current.hello.getIncarnation() != hello.getIncarnation()) {
      if (isAnswering(peerId, current)) {
        recordRefusal(peerId, current, formatAddress(hello, remoteHost));
        return null;
      }
      current.replaced = true;
      processesById.remove(peerId);
    }
    PeerProcess process =
        processesById.computeIfAbsent(peerId, _ -> new PeerProcess(hello, remoteHost));
    process.connectionCount++;
    lagsById.put(peerId, new FlowCacheLag(hello.getConfig().getFlowCacheLagMs()));
    return process;
  }

  FlowCacheLag getConfiguredLag(int peerId) {
    return lagsById.getOrDefault(peerId, FlowCacheLag.NONE);
  }

  synchronized @Nullable Member findConfiguredMember(int peerId) {
    PeerProcess process = processesById.get(peerId);
    if (process == null || process.connectionCount == 0) {
      return null;
    }
    SenderConfig config = process.hello.getConfig();
    return new Member(
        peerId,
        config.getRegion(),
        config.getHost(),
        config.getPeerPort(),
        config.getApiPort(),
        config.getOpenflowPort());
  }

  private static String formatAddress(Hello hello, String remoteHost) {
    SenderConfig config = hello.getConfig();
    return "%s (listening on %s:%d)"
        .formatted(remoteHost, config.getBindAddress(), config.getPeerPort());
  }

  /** The failure detector observes only one of the connections, which may come last. */
  private boolean isAnswering(int peerId, PeerProcess process) {
    return process.connectionCount > 0
        && (alivePeer.test(peerId)
            || clock.getAsLong() - process.admittedNanos < FailureDetector.SILENCE_TIMEOUT_NANOS);
  }

  private void recordRefusal(int peerId, PeerProcess current, String refusedAddress)
      throws IOException {
    long nowNanos = clock.getAsLong();
    if (nowNanos - current.lastRefusalNanos >= HandshakeProblems.EXPIRY_NANOS) {
      current.firstRefusalNanos = nowNanos;
    }
    current.lastRefusalNanos = nowNanos;
    if (nowNanos - current.firstRefusalNanos >= DUPLICATE_TIMEOUT_NANOS) {
      throw new IOException(
          "two processes run as %s: the one at %s is connected, and the one at %s is refused; stop one of them"
              .formatted(
                  Member.formatId(peerId),
                  formatAddress(current.hello, current.remoteHost),
                  refusedAddress));
    }
  }
}
