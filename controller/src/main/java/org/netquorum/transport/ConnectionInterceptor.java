package org.netquorum.transport;

import io.netty.channel.Channel;

/** Lets a program that embeds a controller add its own handlers to the peer connections. */
public interface ConnectionInterceptor {
  ConnectionInterceptor NONE = (_, _) -> {};

  /**
   * Called once per connection, on its thread: before the handshake of a dialed connection, and
   * after the hello of an accepted one. It may close {@code channel}. A handler that it adds at the
   * end of the pipeline gets whole, unencrypted frames in each write.
   */
  void interceptConnection(int peerId, Channel channel);
}
