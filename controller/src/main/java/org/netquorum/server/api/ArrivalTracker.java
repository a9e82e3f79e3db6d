package org.netquorum.server.api;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.epoll.EpollSocketChannel;
import org.netquorum.transport.ProcessClock;

/**
 * A lower bound on the time at which the input of one connection reached this host. The bound
 * advances only to a time at which the socket was empty, so it holds however long the process or
 * the event loop stalls. Confined to the connection's event loop.
 */
final class ArrivalTracker extends ChannelDuplexHandler {
  /**
   * A read event of fewer bytes has emptied the socket, and found its receive window open. A larger
   * one may leave input in the socket or in the client's send buffer.
   */
  private static final int BACKLOG_BYTES = 16 << 10;

  /** The longest tick of the kernel's TCP clock. */
  private static final long KERNEL_TICK_MILLIS = 10;

  private final PollClock clock;
  private final Http2Pinger pinger;
  private long arrivalNanos = ProcessClock.getNanos();

  /** The last time at which input may have been left unread. */
  private long backlogNanos = arrivalNanos;

  private boolean needsPing;
  private boolean isAwaitingPing;
  private boolean isReadContinued;
  private long eventCount;
  private long eventBytes;
  private long readByteCount;

  ArrivalTracker(Channel channel, Http2Pinger pinger) {
    this.pinger = pinger;
    if (channel instanceof EpollSocketChannel socket) {
      // Nothing was sent yet, so this is the age of the connection, with its time in the accept
      // queue.
      arrivalNanos -= (socket.tcpInfo().lastDataSent() + KERNEL_TICK_MILLIS) * 1_000_000;
    }
    clock = PollClock.getClock(channel.eventLoop());
    clock.addConnections(1);
    channel.closeFuture().addListener(_ -> clock.addConnections(-1));
    channel.pipeline().addFirst(this);
  }

  /** Returns a {@link ProcessClock} time that precedes the arrival of the bytes last read. */
  long getArrivalNanos() {
    return arrivalNanos;
  }

  /** Returns the number of read events that have begun. */
  long getEventCount() {
    return eventCount;
  }

  long getReadByteCount() {
    return readByteCount;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (eventBytes == 0) {
      eventCount++;
      if (!isAwaitingPing && clock.getPolledNanos() > backlogNanos) {
        arrivalNanos = clock.getPolledNanos();
      }
    }
    int byteCount = ((ByteBuf) message).readableBytes();
    eventBytes += byteCount;
    readByteCount += byteCount;
    context.fireChannelRead(message);
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    if (eventBytes >= BACKLOG_BYTES) {
      recordBacklog();
    }
    eventBytes = 0;
    if (needsPing && !isAwaitingPing && pinger.isHttp2()) {
      sendPing();
    }
    context.fireChannelReadComplete();
    isReadContinued = context.channel().config().isAutoRead();
  }

  /** Follows each read event, and otherwise ends a time in which the socket was not polled. */
  @Override
  public void read(ChannelHandlerContext context) {
    if (!isReadContinued) {
      recordBacklog();
    }
    isReadContinued = false;
    context.read();
  }

  private void recordBacklog() {
    backlogNanos = ProcessClock.getNanos();
    needsPing = eventCount > 0;
  }

  /** The acknowledgement follows everything that the client had written before the ping. */
  private void sendPing() {
    long pingNanos = ProcessClock.getNanos();
    needsPing = false;
    isAwaitingPing = true;
    var _ =
        pinger
            .sendPing()
            .thenRun(() -> {
              isAwaitingPing = false;
              arrivalNanos = pingNanos;
            });
  }
}
