package org.netquorum.southbound.openflow;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.function.Function;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;
import org.netquorum.transport.ChannelCloser;
import org.netquorum.transport.ConnectionLimiter;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Adapts a Netty channel to {@link SwitchConnection}: framing, encoding and write batching. */
final class OpenFlowChannel extends ByteToMessageDecoder
    implements SwitchConnection, UnsentBytesLimiter.Connection {
  private static final Logger LOG = LoggerFactory.getLogger(OpenFlowChannel.class);

  private final Channel channel;
  private final Function<SwitchConnection, Handler> acceptor;
  private final UnsentBytesLimiter limiter;
  private boolean isInInventory;
  private @Nullable Handler handler;
  private @Nullable ByteBuf pendingOutput;
  private boolean closed;

  OpenFlowChannel(
      Channel channel, Function<SwitchConnection, Handler> acceptor, UnsentBytesLimiter limiter) {
    this.limiter = limiter;
    this.channel = channel;
    this.acceptor = acceptor;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    handler = acceptor.apply(this);
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused) {
    while (!closed && handler != null && input.isReadable(WireFormat.HEADER_BYTES)) {
      if (!input.isReadable(input.getUnsignedShort(input.readerIndex() + 2))) {
        return;
      }
      try {
        ByteBuf frame = WireFormat.readElement(input, 2, WireFormat.HEADER_BYTES);
        handler.onMessage(frame.getInt(4), MessageDecoder.decode(frame));
      } catch (RuntimeException exception) {
        exceptionCaught(context, exception);
      }
    }
    if (closed) {
      input.skipBytes(input.readableBytes());
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) throws Exception {
    closed = true;
    limiter.updateConnection(this);
    super.channelInactive(context);
    if (pendingOutput != null) {
      pendingOutput.release();
      pendingOutput = null;
    }
    if (handler != null) {
      handler.onClosed();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (closed || cause instanceof IOException) {
      LOG.debug("OpenFlow connection from {} failed", channel.remoteAddress(), cause);
    } else if (cause instanceof DecoderException) {
      LOG.warn("Closing {}: {}", this, cause.getMessage());
    } else {
      LOG.error("Closing {}", this, cause);
    }
    close();
  }

  @Override
  public void send(int xid, ControllerMessage message) {
    if (closed) {
      return;
    }
    if (pendingOutput == null) {
      pendingOutput = channel.alloc().ioBuffer();
    }
    MessageEncoder.encode(xid, message, pendingOutput);
  }

  @Override
  public void flush() {
    ByteBuf output = pendingOutput;
    if (output == null) {
      return;
    }
    pendingOutput = null;
    channel.writeAndFlush(output, channel.voidPromise());
    if (!closed && channel.isActive() && !channel.isWritable()) {
      closeUnread();
    }
    limiter.updateConnection(this);
  }

  @Override
  public long getUnsentBytes() {
    return closed || !channel.isActive()
        ? 0
        : channel.config().getWriteBufferHighWaterMark() + 1L - channel.bytesBeforeUnwritable();
  }

  @Override
  public boolean isInInventory() {
    return isInInventory;
  }

  @Override
  public void closeUnread() {
    LOG.warn("Closing {}: the switch does not read its messages", this);
    close();
  }

  @Override
  public void exemptFromEviction() {
    isInInventory = true;
    ConnectionLimiter.PROCESS.exemptConnection(channel);
  }

  @Override
  public void close() {
    closed = true;
    ChannelCloser.closeChannel(channel);
  }

  @Override
  public String getRemoteAddress() {
    return String.valueOf(channel.remoteAddress()).replace("/", "");
  }

  @Override
  public @Nullable X509Certificate getCertificate() {
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    try {
      return tls == null
          ? null
          : (X509Certificate) tls.engine().getSession().getPeerCertificates()[0];
    } catch (SSLPeerUnverifiedException _) {
      return null;
    }
  }

  @Override
  public String toString() {
    return "OpenFlow connection from " + getRemoteAddress();
  }
}
