package org.netquorum.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelOption;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.io.IOException;

/** The Netty transport of this platform: epoll on Linux, NIO elsewhere. */
public final class SocketTransport {
  private static final int KEEPALIVE_SECONDS = 2;
  private static final int USER_TIMEOUT_MILLIS = 10_000;

  private SocketTransport() {}

  /** A controller needs epoll for the age of a queued connection, and for its keepalive options. */
  public static void requireEpoll() throws IOException {
    if (!Epoll.isAvailable()) {
      throw new IOException(
          "cannot load Netty's epoll library (%s); it is unpacked into %s, so if that is mounted noexec or read-only, add -Dio.netty.native.workdir=DIRECTORY to NETQUORUM_JAVA_OPTIONS"
              .formatted(
                  Epoll.unavailabilityCause().getMessage(),
                  System.getProperty(
                      "io.netty.native.workdir", System.getProperty("java.io.tmpdir"))));
    }
  }

  public static IoHandlerFactory createHandlerFactory() {
    return Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
  }

  public static Class<? extends ServerSocketChannel> getServerChannelClass() {
    return Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class;
  }

  /**
   * Lets the kernel probe {@code channel} while it is idle, so that no firewall expires it, and
   * close it once the other host acknowledges nothing. Unlike a heartbeat, this needs neither
   * side's thread.
   */
  static void enableKeepalive(Channel channel) {
    ChannelConfig config = channel.config();
    config.setOption(ChannelOption.SO_KEEPALIVE, true);
    config.setOption(EpollChannelOption.TCP_KEEPIDLE, KEEPALIVE_SECONDS);
    config.setOption(EpollChannelOption.TCP_KEEPINTVL, KEEPALIVE_SECONDS);
    config.setOption(EpollChannelOption.TCP_USER_TIMEOUT, USER_TIMEOUT_MILLIS);
  }

  public static Class<? extends SocketChannel> getChannelClass() {
    return Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class;
  }
}
