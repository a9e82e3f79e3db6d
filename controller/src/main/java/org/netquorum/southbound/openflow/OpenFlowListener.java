package org.netquorum.southbound.openflow;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.ssl.SslContext;
import java.net.InetSocketAddress;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.netquorum.transport.ConnectionLimiter;
import org.netquorum.transport.SocketTransport;

/** Accepts the TCP or TLS connections of switches. */
public final class OpenFlowListener {
  /** Several times the largest window of commands; a connection with more unsent data is closed. */
  private static final int MAX_UNSENT_BYTES = 4 << 20;

  private OpenFlowListener() {}

  /**
   * Binds {@code address} and returns the listening channel. All connections run on {@code
   * eventLoop}, which must not be the calling thread.
   */
  public static Channel bind(
      EventLoop eventLoop,
      InetSocketAddress address,
      @Nullable SslContext sslContext,
      Function<SwitchConnection, SwitchConnection.Handler> acceptor) {
    UnsentBytesLimiter limiter = new UnsentBytesLimiter(Runtime.getRuntime().maxMemory() / 16);
    return new ServerBootstrap()
        .group(eventLoop)
        .channel(SocketTransport.getServerChannelClass())
        .option(ChannelOption.SO_REUSEADDR, true)
        .childOption(ChannelOption.TCP_NODELAY, true)
        .childOption(
            ChannelOption.WRITE_BUFFER_WATER_MARK,
            new WriteBufferWaterMark(MAX_UNSENT_BYTES, MAX_UNSENT_BYTES))
        .childHandler(
            new ChannelInitializer<Channel>() {
              @Override
              protected void initChannel(Channel channel) {
                if (sslContext != null) {
                  channel.pipeline().addLast(sslContext.newHandler(channel.alloc()));
                }
                channel.pipeline().addLast(new OpenFlowChannel(channel, acceptor, limiter));
                ConnectionLimiter.PROCESS.addConnection(
                    ConnectionLimiter.Listener.OPENFLOW, channel, channel::close);
              }
            })
        .bind(address)
        .syncUninterruptibly()
        .channel();
  }
}
