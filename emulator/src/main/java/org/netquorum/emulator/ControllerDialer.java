package org.netquorum.emulator;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.handler.ssl.SslContext;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.RejectedExecutionException;
import org.jspecify.annotations.Nullable;
import org.netquorum.emulator.ClusterFile.ControllerEntry;
import org.netquorum.transport.SocketTransport;

/** Opens the OpenFlow connections of a process, and limits the attempts on a dead controller. */
final class ControllerDialer {
  private static final int CONNECT_TIMEOUT_MILLIS = 3000;

  /** Keeps a mass reconnection inside the controller's listen backlog, and this loop responsive. */
  private static final int MAX_DIALS_PER_CONTROLLER_PER_TICK = 64;

  private final Bootstrap bootstrap;
  private final ControllerSelector selector;
  private final @Nullable SslContext sslContext;
  private final List<InetSocketAddress> addresses;

  /** The controllers whose latest completed attempt got a HELLO. */
  private final BitSet reachableControllers = new BitSet();

  private final int[] dialCounts;

  ControllerDialer(
      EventLoop eventLoop,
      List<ControllerEntry> controllers,
      ControllerSelector selector,
      @Nullable SslContext sslContext) {
    this.selector = selector;
    this.sslContext = sslContext;
    addresses =
        controllers.stream()
            .map(entry -> NetworkLayout.parseAddress("openflow_address", entry.openflowAddress()))
            .toList();
    dialCounts = new int[controllers.size()];
    reachableControllers.set(0, controllers.size());
    bootstrap =
        new Bootstrap()
            .group(eventLoop)
            .channel(SocketTransport.getChannelClass())
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
            // A read that does not fill the buffer is not followed by a second read.
            .option(ChannelOption.RECVBUF_ALLOCATOR, new FixedRecvByteBufAllocator(8192))
            .handler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    // dialController adds the handlers.
                  }
                });
  }

  void startTick() {
    Arrays.fill(dialCounts, 0);
  }

  boolean isReachable(int controllerIndex) {
    return reachableControllers.get(controllerIndex);
  }

  /** Starts a connection; returns null at this tick's limit for that controller, or at shutdown. */
  @Nullable ControllerConnection dialController(EmulatedSwitch device, int controllerIndex) {
    if (dialCounts[controllerIndex]
        >= (isReachable(controllerIndex) ? MAX_DIALS_PER_CONTROLLER_PER_TICK : 1)) {
      return null;
    }
    dialCounts[controllerIndex]++;
    // On the event loop, registration completes before register() returns.
    ChannelFuture registration = bootstrap.register();
    if (registration.cause() instanceof RejectedExecutionException) {
      return null; // Timers still run while the event loop shuts down, but it accepts no channel.
    }
    if (!registration.isSuccess()) {
      throw new IllegalStateException(
          "cannot create a socket; each switch needs up to 4 file descriptors, so use more emulator processes or raise ulimit -n",
          registration.cause());
    }
    Channel channel = registration.channel();
    long delayNanos = selector.getDelayNanos(device.index, controllerIndex);
    if (sslContext != null) {
      channel.pipeline().addLast(sslContext.newHandler(channel.alloc()));
    }
    if (delayNanos > 0) {
      channel.pipeline().addLast(new DelayHandler(delayNanos));
    }
    ControllerConnection connection = new ControllerConnection(device, controllerIndex, channel);
    connection.handshake.thenAccept(
        succeeded -> reachableControllers.set(controllerIndex, succeeded.booleanValue()));
    channel.pipeline().addLast(connection);
    channel
        .connect(addresses.get(controllerIndex))
        .addListener(result -> {
          if (!result.isSuccess()) {
            connection.close();
          }
        });
    return connection;
  }
}
