package org.netquorum.emulator;

import io.grpc.Server;
import io.grpc.netty.NettyServerBuilder;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.netquorum.emulator.ClusterFile.ControllerEntry;
import org.netquorum.emulator.ClusterFile.EmulatorEntry;
import org.netquorum.security.TlsContexts;
import org.netquorum.transport.EventLoopScheduler;
import org.netquorum.transport.SocketTransport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One emulator process: its switches on one event loop, and its control service on another. */
public final class Emulator implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(Emulator.class);
  private static final long CONNECTION_TICK_MILLIS = 100;
  private static final long TRAFFIC_TICK_MILLIS = 200;

  private final EventLoopScheduler switchThread;
  private final ControlChannels channels;
  private final EmulatedNetwork network;
  private final Server server;

  /**
   * Starts the emulator {@code id} of the cluster.
   *
   * @param ruleChangesPerSecond the limit of each switch, or 0
   * @param allowsRemoteControl whether the unauthenticated control service may bind beyond loopback
   */
  public Emulator(
      ClusterFile cluster, String id, int ruleChangesPerSecond, boolean allowsRemoteControl)
      throws IOException {
    int emulatorIndex = cluster.emulators().stream().map(EmulatorEntry::id).toList().indexOf(id);
    if (emulatorIndex < 0) {
      throw new IllegalArgumentException(
          "emulator \"" + id + "\" is not in " + ClusterFile.FILE_NAME);
    }
    NetworkLayout layout = NetworkLayout.read(cluster);
    ControllerSelector selector =
        new ControllerSelector(
            layout.inventory, cluster.controllers(), WanFile.read(cluster.wanFile()));
    SslContext sslContext =
        cluster.switchDirectory() == null
            ? null
            : TlsContexts.createSwitchClient(Path.of(cluster.switchDirectory()));
    channels = new ControlChannels(cluster.emulators());
    InetSocketAddress address = channels.getAddress(emulatorIndex);
    if (!address.getAddress().isLoopbackAddress() && !allowsRemoteControl) {
      throw new IllegalArgumentException(
          "control_address "
              + cluster.emulators().get(emulatorIndex).controlAddress()
              + " is not a loopback address, and the control service has no authentication; on a trusted network, pass --insecure-control");
    }
    switchThread = new EventLoopScheduler("switches");
    EventLoop eventLoop = switchThread.getEventLoop();
    network =
        new EmulatedNetwork(
            layout.inventory,
            index -> layout.getEmulatorIndex(index) == emulatorIndex,
            cluster.controllers().stream().map(ControllerEntry::id).toList(),
            new ProcessRuntime(switchThread, layout, channels));
    network.hostedSwitches.forEach(device -> layout.applyLimits(device.index, device.model));
    network.setRuleLimit(ruleChangesPerSecond);
    ControllerDialer dialer =
        new ControllerDialer(eventLoop, cluster.controllers(), selector, sslContext);
    server =
        NettyServerBuilder.forAddress(address)
            .directExecutor()
            .bossEventLoopGroup(channels.group)
            .workerEventLoopGroup(channels.group)
            .channelType(SocketTransport.getServerChannelClass())
            .maxInboundMessageSize(ControlChannels.MAX_MESSAGE_BYTES)
            .addService(new ControlService(network, eventLoop, channels.group))
            .build()
            .start();
    List<SwitchConnector> connectors =
        network.hostedSwitches.stream()
            .map(device ->
                new SwitchConnector(device, dialer, selector.orderControllers(device.index)))
            .toList();
    repeatTask(
        CONNECTION_TICK_MILLIS,
        () -> {
          dialer.startTick();
          long nowNanos = System.nanoTime();
          connectors.forEach(connector -> connector.maintainConnections(nowNanos));
        });
    repeatTask(TRAFFIC_TICK_MILLIS, new TrafficExchange(network, layout, channels, switchThread));
    LOGGER.info("emulator {} hosts {} switches", id, connectors.size());
  }

  /** Returns the number of rules in all switches, without the static ones. */
  public long countRules() {
    return CompletableFuture.supplyAsync(network::getStatus, switchThread.getEventLoop())
        .join()
        .getRuleCount();
  }

  @Override
  public void close() {
    server.shutdownNow();
    switchThread.close();
    channels.close();
  }

  private void repeatTask(long periodMillis, Runnable task) {
    switchThread
        .getEventLoop()
        .scheduleWithFixedDelay(
            () -> switchThread.runGuarded(task), 0, periodMillis, TimeUnit.MILLISECONDS);
  }
}
