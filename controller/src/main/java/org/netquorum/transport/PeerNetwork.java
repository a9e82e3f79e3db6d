package org.netquorum.transport;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import org.netquorum.model.FlowCacheLag;
import org.netquorum.model.Member;
import org.netquorum.model.VersionRange;
import org.netquorum.runtime.PeerChannel;
import org.netquorum.runtime.PeerHealth;
import org.netquorum.runtime.PeerTransport;
import org.netquorum.runtime.Scheduler;
import org.netquorum.transport.wire.Hello;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The connections between controllers: one listening port, and per peer one connection for each
 * thread. Each message is read and handled on its own thread, so a backlog of one thread delays no
 * other.
 */
public final class PeerNetwork implements PeerTransport, AutoCloseable {
  /** Selects the switch thread; the following values select the other threads, in order. */
  static final byte FIRST_SELECTOR = (byte) 0xe1;

  private static final Logger LOGGER = LoggerFactory.getLogger(PeerNetwork.class);
  private static final int MAX_TOPIC = 127;

  private record TopicChannel(PeerEndpoint endpoint, int topic) implements PeerChannel {
    @Override
    public void send(int controllerId, byte[] message) {
      if (message.length > MAX_MESSAGE_BYTES) {
        // Every protocol tolerates a lost message, but an exception would halt the process.
        LOGGER.error(
            "Discarding a message on topic {}: its length {} exceeds {} bytes",
            topic,
            message.length,
            MAX_MESSAGE_BYTES);
        return;
      }
      if (endpoint.getScheduler().getEventLoop().inEventLoop()) {
        endpoint.send(controllerId, topic, message);
      } else {
        endpoint.getScheduler().execute(() -> endpoint.send(controllerId, topic, message));
      }
    }

    @Override
    public int getIncompleteMessageBytes(int controllerId) {
      return endpoint.getIncompleteFrameBytes(controllerId);
    }

    @Override
    public void setReceiver(Receiver receiver) {
      endpoint.getScheduler().execute(() -> endpoint.setReceiver(topic, receiver));
    }
  }

  private final PeerSettings settings;
  private final List<PeerEndpoint> endpoints = new ArrayList<>();
  private final EventLoopScheduler switchScheduler;
  private final FailureDetector failureDetector;
  private final Set<TopicChannel> openChannels = ConcurrentHashMap.newKeySet();
  private volatile @Nullable Channel listener;

  /**
   * All controllers must list their {@code otherSchedulers} in the same order. The two contexts
   * enable mutual TLS; {@code serverContext} must require a client certificate.
   */
  public PeerNetwork(
      String clusterId,
      int localId,
      VersionRange supportedVersions,
      EventLoopScheduler switchScheduler,
      List<EventLoopScheduler> otherSchedulers,
      @Nullable SslContext serverContext,
      @Nullable SslContext clientContext,
      ConnectionInterceptor interceptor) {
    settings =
        new PeerSettings(
            clusterId,
            localId,
            serverContext,
            clientContext,
            interceptor,
            new PeerProcesses(switchScheduler::getNanos, peerId -> getHealth().isAlive(peerId)),
            new HandshakeProblems(switchScheduler::getNanos),
            new PeerVersions(supportedVersions));

    this.switchScheduler = switchScheduler;
    var switchEndpoint = new PeerEndpoint(settings, switchScheduler, FIRST_SELECTOR);
    endpoints.add(switchEndpoint);
    for (EventLoopScheduler scheduler : otherSchedulers) {
      endpoints.add(
          new PeerEndpoint(settings, scheduler, (byte) (FIRST_SELECTOR + endpoints.size())));
    }
    failureDetector =
        new FailureDetector(
            localId,
            switchScheduler,
            new TopicChannel(switchEndpoint, PeerConnection.CONTROL_TOPIC),
            peerId -> {
              switchEndpoint.disconnect(peerId);
              for (PeerEndpoint endpoint : endpoints.subList(1, endpoints.size())) {
                endpoint.getScheduler().execute(() -> endpoint.disconnect(peerId));
              }
            });
    switchEndpoint.setObserver(failureDetector);
    for (PeerEndpoint endpoint : endpoints.subList(1, endpoints.size())) {
      endpoint.followEndpoint(switchEndpoint, peerId -> !failureDetector.isAlive(peerId));
    }
  }

  @Override
  public PeerChannel openChannel(Scheduler scheduler, int topic) {
    for (PeerEndpoint endpoint : endpoints) {
      if (endpoint.getScheduler().equals(scheduler)) {
        var channel = new TopicChannel(endpoint, topic);
        if (topic < 1 || topic > MAX_TOPIC || !openChannels.add(channel)) {
          throw new IllegalArgumentException(
              "topic " + topic + " must be unused and in the range 1 to " + MAX_TOPIC);
        }
        return channel;
      }
    }
    throw new IllegalArgumentException("scheduler must be the log or the switch scheduler");
  }

  @Override
  public PeerHealth getHealth() {
    return failureDetector;
  }

  @Override
  public boolean isReleaseOutdated() {
    return settings.versions().isReleaseOutdated();
  }

  @Override
  public List<String> getProblems() {
    return settings.problems().listProblems();
  }

  @Override
  public @Nullable Member findConfiguredMember(int peerId) {
    return settings.processes().findConfiguredMember(peerId);
  }

  @Override
  public FlowCacheLag getConfiguredLag(int peerId) {
    return settings.processes().getConfiguredLag(peerId);
  }

  @Override
  public @Nullable VersionRange findSupportedVersions(int peerId) {
    return settings.versions().findRange(peerId);
  }

  /** Sets the cluster version of later handshakes, which read it on any thread; 0 is unknown. */
  public void setClusterVersion(IntSupplier clusterVersion) {
    settings.versions().setClusterVersion(clusterVersion);
  }

  /**
   * Starts listening and dialing, and returns the bound port. Blocks, so no state thread may call
   * it. {@code incarnation} identifies this boot to the peers.
   */
  public int start(String bindAddress, Member localMember, FlowCacheLag lag, long incarnation)
      throws IOException {
    int port = localMember.peerPort();
    Hello hello = settings.createHello(incarnation, bindAddress, localMember, lag);
    for (PeerEndpoint endpoint : endpoints) {
      endpoint.getScheduler().execute(() -> endpoint.start(hello));
    }
    failureDetector.start();
    ChannelFuture bound =
        new ServerBootstrap()
            .group(switchScheduler.getEventLoop())
            .channel(SocketTransport.getServerChannelClass())
            .option(ChannelOption.SO_REUSEADDR, true)
            .childOption(ChannelOption.TCP_NODELAY, true)
            .childHandler(
                new ChannelInitializer<Channel>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    SocketTransport.enableKeepalive(channel);
                    channel.pipeline().addLast(new EndpointSelector(endpoints));
                    ConnectionLimiter.PROCESS.addConnection(
                        ConnectionLimiter.Listener.PEER, channel, channel::close);
                  }
                })
            .bind(bindAddress, port)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new IOException(
          "cannot listen for peers on %s:%d: %s"
              .formatted(bindAddress, port, bound.cause().getMessage()),
          bound.cause());
    }
    listener = bound.channel();
    return ((InetSocketAddress) bound.channel().localAddress()).getPort();
  }

  @Override
  public void setMembers(List<Member> members) {
    List<Member> copy = List.copyOf(members);
    for (PeerEndpoint endpoint : endpoints) {
      endpoint.getScheduler().execute(() -> endpoint.setMembers(copy));
    }
  }

  @Override
  public void setRemovedMembers(List<Member> removedMembers) {
    List<Member> copy = List.copyOf(removedMembers);
    for (PeerEndpoint endpoint : endpoints) {
      endpoint.getScheduler().execute(() -> endpoint.setRemovedMembers(copy));
    }
  }

  /** Starts closing the listener and all connections. */
  @Override
  public void close() {
    Channel channel = listener;
    if (channel != null) {
      switchScheduler.execute(channel::close);
    }
    for (PeerEndpoint endpoint : endpoints) {
      endpoint.getScheduler().execute(endpoint::close);
    }
  }
}
