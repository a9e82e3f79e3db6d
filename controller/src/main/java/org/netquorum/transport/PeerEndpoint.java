package org.netquorum.transport;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.netquorum.model.Member;
import org.netquorum.runtime.PeerChannel;
import org.netquorum.transport.wire.Hello;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The connections of one state thread, at most one per peer. Confined to that thread.
 *
 * <p>Both sides dial, so that a restarted or joining controller need not wait for a peer's retry
 * timer. A new connection that {@link PeerProcesses} admits replaces an established one, which may
 * be half-open. If two handshakes cross, the one that the lower id dialed is kept.
 */
final class PeerEndpoint {
  private static final Logger LOGGER = LoggerFactory.getLogger(PeerEndpoint.class);
  private static final int CONNECT_TIMEOUT_MILLIS = 1_000;
  private static final long MIN_BACKOFF_NANOS = 20_000_000;
  private static final long MAX_BACKOFF_NANOS = 1_000_000_000;

  /** For a peer that the failure detector's endpoint has lost too, and keeps dialing. */
  private static final long MAX_DEAD_PEER_BACKOFF_NANOS = 16 * MAX_BACKOFF_NANOS;

  /** Added for the higher id of a pair, so that handshakes rarely cross. */
  private static final long HIGHER_ID_BACKOFF_NANOS = 250_000_000;

  private static final long ERROR_LOG_INTERVAL_NANOS = 10_000_000_000L;

  /** Observes connections and traffic, on the endpoint's thread. */
  interface Observer {
    default void onConnected(int peerId) {}

    default void onDisconnected(int peerId) {}

    default void onSent(int peerId) {}

    default void onReceived(int peerId) {}
  }

  private static final class Peer {
    @Nullable Member member;
    boolean removed;
    @Nullable PeerConnection established;
    @Nullable PeerConnection dialed;

    /** A retry timer, a name lookup or a TCP connect is in progress. */
    boolean dialPending;

    /** The action of the retry timer, while that is in progress. */
    @Nullable Runnable retry;

    long backoffNanos = MIN_BACKOFF_NANOS;
  }

  private final PeerSettings settings;
  private final EventLoopScheduler scheduler;
  private final byte selector;
  private final Peer[] peers = new Peer[Member.MAX_ID + 1];
  private final PeerChannel.@Nullable Receiver[] receivers = new PeerChannel.Receiver[256];
  private final Bootstrap bootstrap;
  private final PeerResolver resolver = new PeerResolver(InetAddress::getByName);
  private Observer observer = new Observer() {};
  private IntPredicate isDead = _ -> false;
  private IntConsumer connectionListener = _ -> {};
  private long nextErrorLogNanos;
  private List<Member> members = List.of();
  private List<Member> removedMembers = List.of();
  private Hello hello = Hello.getDefaultInstance();

  /** False before {@link #start} and after {@link #close}. */
  private boolean running;

  PeerEndpoint(PeerSettings settings, EventLoopScheduler scheduler, byte selector) {
    this.settings = settings;
    this.scheduler = scheduler;
    this.selector = selector;
    Arrays.setAll(peers, _ -> new Peer());
    bootstrap =
        new Bootstrap()
            .group(scheduler.getEventLoop())
            .channel(SocketTransport.getChannelClass())
            .option(ChannelOption.TCP_NODELAY, true)
            // An ephemeral port must not prevent a restarted controller from binding it.
            .option(ChannelOption.SO_REUSEADDR, true)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS);
  }

  PeerSettings getSettings() {
    return settings;
  }

  EventLoopScheduler getScheduler() {
    return scheduler;
  }

  byte getSelector() {
    return selector;
  }

  Hello getHello() {
    return hello;
  }

  @Nullable Member getMember(int peerId) {
    return peers[peerId].member;
  }

  /** Starts dialing and accepting peers, which get {@code localHello}. */
  void start(Hello localHello) {
    hello = localHello;
    running = true;
    Arrays.stream(peers).forEach(this::dial);
  }

  void setObserver(Observer observer) {
    this.observer = observer;
  }

  /**
   * Leaves the dialing of dead peers mostly to {@code primary}, and dials at once when that has
   * connected. Call it before either starts.
   */
  void followEndpoint(PeerEndpoint primary, IntPredicate isDead) {
    this.isDead = isDead;
    primary.connectionListener =
        primary.connectionListener.andThen(
            peerId -> scheduler.execute(() -> resetBackoff(peers[peerId])));
  }

  private void resetBackoff(Peer peer) {
    if (peer.backoffNanos >= MAX_BACKOFF_NANOS) {
      peer.backoffNanos = MIN_BACKOFF_NANOS;
      if (peer.retry != null) {
        peer.dialPending = false;
        peer.retry = null;
        scheduleDial(peer);
      }
    }
  }

  void setReceiver(int topic, PeerChannel.Receiver receiver) {
    receivers[topic] = receiver;
  }

  /** Dials {@code members} from now on. Connections to other controllers stay open. */
  void setMembers(List<Member> members) {
    this.members = members;
    updateDialTargets();
  }

  void setRemovedMembers(List<Member> removedMembers) {
    this.removedMembers = removedMembers;
    updateDialTargets();
  }

  /** Returns whether the peer is a former member, whose address may have another use by now. */
  boolean isRemoved(int peerId) {
    return peers[peerId].removed;
  }

  private void updateDialTargets() {
    for (Peer peer : peers) {
      peer.member = null;
      peer.removed = false;
    }
    for (Member removed : removedMembers) {
      if (members.stream()
          .noneMatch(member ->
              member.host().equals(removed.host()) && member.peerPort() == removed.peerPort())) {
        peers[removed.id()].member = removed;
        peers[removed.id()].removed = true;
      }
    }
    for (Member member : members) {
      peers[member.id()].member = member;
      peers[member.id()].removed = false;
    }
    peers[settings.localId()].member = null;
    Arrays.stream(peers).forEach(this::dial);
  }

  void send(int peerId, int topic, byte[] message) {
    PeerConnection connection = peers[peerId].established;
    if (connection != null) {
      connection.send(topic, message);
      observer.onSent(peerId);
    }
  }

  int getIncompleteFrameBytes(int peerId) {
    PeerConnection connection = peers[peerId].established;
    return connection == null ? 0 : connection.getIncompleteFrameBytes();
  }

  void disconnect(int peerId) {
    PeerConnection connection = peers[peerId].established;
    if (connection != null) {
      connection.close();
    }
  }

  void close() {
    running = false;
    for (int peerId = 1; peerId < peers.length; peerId++) {
      disconnect(peerId);
    }
  }

  boolean shouldAccept(int peerId) {
    PeerConnection dialed = peers[peerId].dialed;
    boolean prefersOwnConnection =
        settings.localId() < peerId && dialed != null && dialed.isAwaitingHello();
    return running && !prefersOwnConnection;
  }

  void onEstablished(PeerConnection connection) {
    if (!running) {
      connection.close();
      return;
    }
    Peer peer = peers[connection.getPeerId()];
    PeerConnection[] superseded = {peer.established, peer.dialed};
    peer.established = connection;
    peer.dialed = null;
    peer.backoffNanos = MIN_BACKOFF_NANOS;
    for (PeerConnection other : superseded) {
      if (other != null && !other.equals(connection)) {
        other.close();
      }
    }
    observer.onConnected(connection.getPeerId());
    connectionListener.accept(connection.getPeerId());
  }

  void onClosed(PeerConnection connection) {
    Peer peer = peers[connection.getPeerId()];
    if (connection.equals(peer.established)) {
      peer.established = null;
      observer.onDisconnected(connection.getPeerId());
    } else if (connection.equals(peer.dialed)) {
      peer.dialed = null;
    }
    scheduleDial(peer);
  }

  void onBytesReceived(int peerId) {
    observer.onReceived(peerId);
  }

  /** Ignores a topic without a receiver. */
  void deliver(int peerId, int topic, byte[] message) throws IOException {
    PeerChannel.Receiver receiver = receivers[topic];
    if (receiver != null) {
      receiver.receive(peerId, message);
    }
  }

  void logProtocolError(@Nullable SocketAddress address, Throwable cause) {
    if (scheduler.getNanos() >= nextErrorLogNanos) {
      nextErrorLogNanos = scheduler.getNanos() + ERROR_LOG_INTERVAL_NANOS;
      LOGGER.warn("closing the peer connection with {}: {}", address, cause.getMessage());
    }
  }

  /** Returns the member to dial, or null if no new connection is needed. */
  private @Nullable Member getDialTarget(Peer peer) {
    return !running || peer.established != null || peer.dialed != null ? null : peer.member;
  }

  private void scheduleDial(Peer peer) {
    Member member = getDialTarget(peer);
    if (member == null || peer.dialPending) {
      return;
    }
    long delayNanos =
        ThreadLocalRandom.current().nextLong(peer.backoffNanos / 2, peer.backoffNanos)
            + (settings.localId() > member.id() ? HIGHER_ID_BACKOFF_NANOS : 0);
    peer.backoffNanos =
        Math.min(
            2 * peer.backoffNanos,
            isDead.test(member.id()) ? MAX_DEAD_PEER_BACKOFF_NANOS : MAX_BACKOFF_NANOS);
    peer.dialPending = true;
    Runnable retry =
        () -> {
          peer.dialPending = false;
          peer.retry = null;
          dial(peer);
        };
    peer.retry = retry;
    scheduler.schedule(
        delayNanos,
        () -> {
          if (retry.equals(peer.retry)) {
            retry.run();
          }
        });
  }

  private void dial(Peer peer) {
    Member member = getDialTarget(peer);
    if (member == null || peer.dialPending) {
      return;
    }
    peer.dialPending = true;
    var _ =
        resolver
            .resolveHost(member.host())
            .whenComplete((address, _) -> scheduler.execute(() -> connect(peer, member, address)));
  }

  private void connect(Peer peer, Member member, @Nullable InetAddress address) {
    if (address == null) {
      if (!peer.removed) {
        settings
            .problems()
            .recordProblem(
                member.id(),
                "cannot resolve %s, the host of %s"
                    .formatted(member.host(), Member.formatId(member.id())));
      }
      peer.dialPending = false;
      scheduleDial(peer);
      return;
    }
    ChannelFuture future =
        bootstrap
            .clone()
            .disableResolver()
            .handler(
                new ChannelInitializer<Channel>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    SocketTransport.enableKeepalive(channel);
                  }
                })
            .connect(new InetSocketAddress(address, member.peerPort()));
    future.addListener(_ -> scheduler.runGuarded(() -> finishConnect(peer, member, future)));
  }

  private void finishConnect(Peer peer, Member member, ChannelFuture future) {
    peer.dialPending = false;
    Channel channel = future.channel();
    if (future.isSuccess() && member.equals(getDialTarget(peer))) {
      peer.dialed = new PeerConnection(this, channel, member);
      peer.dialed.start();
      return;
    }
    if (future.isSuccess()) {
      channel.close();
    }
    scheduleDial(peer);
  }
}
