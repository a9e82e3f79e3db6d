package org.netquorum.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketException;
import java.nio.channels.ClosedChannelException;
import java.security.cert.X509Certificate;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.netquorum.model.Member;
import org.netquorum.runtime.PeerChannel;
import org.netquorum.transport.PeerProcesses.PeerProcess;
import org.netquorum.transport.wire.Hello;

/**
 * One TCP connection: its handshake and its framing. The sides alternate during the handshake:
 *
 * <ol>
 *   <li>The dialer sends the selector byte of its {@link PeerEndpoint}. The acceptor moves the
 *       socket to that endpoint's thread and echoes the byte.
 *   <li>TLS starts, if configured.
 *   <li>The dialer sends a {@link Hello} frame, and the acceptor answers with its own. Each side
 *       checks the other's certificate and incarnation.
 * </ol>
 */
final class PeerConnection extends ByteToMessageDecoder {
  static final int CONTROL_TOPIC = 0;
  static final long HANDSHAKE_TIMEOUT_NANOS = 5_000_000_000L;
  private static final int MAX_HELLO_BYTES = 65_536;
  private static final int MAX_REFUSAL_LENGTH = 512;

  private enum State {
    AWAITING_SELECTOR,
    AWAITING_HELLO,
    ESTABLISHED,
    CLOSED
  }

  private final PeerEndpoint endpoint;
  private final PeerSettings settings;
  private final Channel channel;
  private final FrameWriter writer;
  private final @Nullable Member dialedMember;
  private State state;
  private int peerId;
  private @Nullable PeerProcess process;

  /** {@code dialedMember} is null for an accepted connection. */
  PeerConnection(PeerEndpoint endpoint, Channel channel, @Nullable Member dialedMember) {
    this.endpoint = endpoint;
    this.channel = channel;
    this.dialedMember = dialedMember;
    settings = endpoint.getSettings();
    state = dialedMember == null ? State.AWAITING_HELLO : State.AWAITING_SELECTOR;
    peerId = dialedMember == null ? 0 : dialedMember.id();
    writer = new FrameWriter(channel, endpoint.getScheduler());
  }

  /** Starts the handshake on a connected channel that is registered with the endpoint's thread. */
  void start() {
    channel.pipeline().addLast(this);
    if (dialedMember != null) {
      settings.interceptor().interceptConnection(peerId, channel);
    }
    channel.writeAndFlush(Unpooled.wrappedBuffer(new byte[] {endpoint.getSelector()}));
    SslContext context = settings.serverContext();
    if (dialedMember == null && context != null) {
      channel.pipeline().addFirst(context.newHandler(channel.alloc()));
    }
    channel.closeFuture().addListener(_ -> endpoint.getScheduler().runGuarded(this::close));
    endpoint
        .getScheduler()
        .schedule(
            HANDSHAKE_TIMEOUT_NANOS,
            () -> {
              if (state != State.ESTABLISHED) {
                close();
              }
            });
  }

  /** Returns the peer's id; 0 on an accepted connection before its hello. */
  int getPeerId() {
    return peerId;
  }

  boolean isAwaitingHello() {
    return state == State.AWAITING_HELLO;
  }

  int getIncompleteFrameBytes() {
    return actualReadableBytes();
  }

  void send(int topic, byte[] message) {
    writer.write(topic, message);
  }

  void close() {
    if (state != State.CLOSED) {
      state = State.CLOSED;
      ChannelCloser.closeChannel(channel);
      if (process != null) {
        process.removeConnection();
      }
      endpoint.onClosed(this);
    }
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
    endpoint.getScheduler().runGuarded(() -> readInput(input));
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    boolean disconnected =
        cause instanceof SocketException
            || cause instanceof ClosedChannelException
            || cause instanceof io.netty.channel.unix.Errors.NativeIoException;
    if (!disconnected && !isDialingRemovedMember()) {
      endpoint.logProtocolError(channel.remoteAddress(), cause);
    }
    close();
  }

  private boolean isDialingRemovedMember() {
    return dialedMember != null && endpoint.isRemoved(peerId);
  }

  private void readInput(ByteBuf input) {
    if (process != null && process.isReplaced()) {
      close();
    }
    try {
      if (state == State.AWAITING_SELECTOR && dialedMember != null && input.isReadable()) {
        readSelector(input, dialedMember);
      }
      if (state == State.ESTABLISHED) {
        endpoint.onBytesReceived(peerId);
      }
      while (state != State.CLOSED && input.readableBytes() >= FrameWriter.HEADER_BYTES) {
        if (!readFrame(input)) {
          return;
        }
      }
    } catch (IOException e) {
      if (!isDialingRemovedMember()) {
        endpoint.logProtocolError(channel.remoteAddress(), e);
      }
      close();
    }
    if (state == State.CLOSED) {
      input.skipBytes(input.readableBytes());
    }
  }

  private void readSelector(ByteBuf input, Member member) throws IOException {
    if (input.readByte() != endpoint.getSelector() || input.isReadable()) {
      throw new IOException("the address is not the peer port of a controller");
    }
    SslContext context = settings.clientContext();
    if (context != null) {
      channel
          .pipeline()
          .addFirst(context.newHandler(channel.alloc(), member.host(), member.peerPort()));
    }
    state = State.AWAITING_HELLO;
    sendHello(peerId, "");
  }

  /** Returns false if the frame is incomplete. */
  private boolean readFrame(ByteBuf input) throws IOException {
    long length = input.getUnsignedInt(input.readerIndex());
    int maxLength = state == State.ESTABLISHED ? PeerChannel.MAX_MESSAGE_BYTES : MAX_HELLO_BYTES;
    if (length > maxLength) {
      throw new IOException("frame length " + length + " exceeds " + maxLength + " bytes");
    }
    if (input.readableBytes() < FrameWriter.HEADER_BYTES + length) {
      return false;
    }
    int topic = input.skipBytes(Integer.BYTES).readUnsignedByte();
    byte[] payload = new byte[(int) length];
    input.readBytes(payload);
    if (state == State.ESTABLISHED) {
      endpoint.deliver(peerId, topic, payload);
    } else if (topic == CONTROL_TOPIC) {
      receiveHello(Hello.parseFrom(payload));
    } else {
      throw new IOException("topic of the first frame is " + topic + ", expected 0");
    }
    return true;
  }

  private void receiveHello(Hello hello) throws IOException {
    try {
      process = admitPeer(hello);
    } catch (IOException e) {
      String refusal = sanitizeText(String.valueOf(e.getMessage()));
      if (peerId != 0 && !isDialingRemovedMember()) {
        settings.problems().recordProblem(peerId, refusal);
      }
      if (dialedMember == null) {
        sendHello(hello.getSenderId(), refusal);
      }
      throw new IOException(refusal, e);
    }
    if (process == null) {
      close();
    } else if (dialedMember == null) {
      sendHello(peerId, "");
    }
    if (state != State.CLOSED) {
      state = State.ESTABLISHED;
      ConnectionLimiter.PROCESS.exemptConnection(channel);
      endpoint.onEstablished(this);
    }
  }

  /** Returns the sender's process, or null for a refusal that a later dial resolves. */
  private @Nullable PeerProcess admitPeer(Hello hello) throws IOException {
    settings.checkHello(hello);
    if (dialedMember != null && hello.getSenderId() != peerId) {
      throw PeerSettings.createAddressError(hello.getSenderId(), peerId);
    }
    peerId = hello.getSenderId();
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    if (tls != null) {
      var certificate = (X509Certificate) tls.engine().getSession().getPeerCertificates()[0];
      PeerCertificates.checkName(certificate, peerId, endpoint.getMember(peerId));
    }
    settings.versions().checkHello(hello);
    if (!hello.getRefusal().isEmpty()) {
      throw new IOException("a peer refuses this controller: " + hello.getRefusal());
    }
    if (dialedMember == null) {
      settings.interceptor().interceptConnection(peerId, channel);
      if (!channel.isOpen() || !endpoint.shouldAccept(peerId)) {
        return null;
      }
    }
    String remoteHost =
        channel.remoteAddress() instanceof InetSocketAddress remote ? remote.getHostString() : "?";
    return settings.processes().addConnection(hello, remoteHost);
  }

  /** Makes a message that quotes a peer safe for the log and the status. */
  private static String sanitizeText(String text) {
    return text.substring(0, Math.min(text.length(), MAX_REFUSAL_LENGTH))
        .replaceAll("\\P{Print}", "?");
  }

  private void sendHello(int receiverId, String refusal) {
    byte[] hello =
        settings
            .versions()
            .addVersions(endpoint.getHello().toBuilder())
            .setReceiverId(receiverId)
            .setRefusal(refusal)
            .build()
            .toByteArray();
    channel
        .writeAndFlush(FrameWriter.appendFrame(channel.alloc().ioBuffer(), CONTROL_TOPIC, hello))
        .addListener(ChannelFutureListener.FIRE_EXCEPTION_ON_FAILURE);
  }
}
