package org.netquorum.openvswitch;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardProtocolFamily;
import java.net.StandardSocketOptions;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.netquorum.model.Member;

/**
 * Carries OpenFlow between Unix sockets, which the bridges reach from their namespace, and the
 * controllers' loopback ports. It can delay a flow-mod as a congested network would.
 */
final class OpenFlowRelay implements AutoCloseable {
  private static final int TYPE_ERROR = 1;
  private static final int TYPE_FLOW_MOD = 14;

  /** Error type OFPET_BAD_REQUEST with code OFPBRC_IS_SLAVE. */
  private static final int IS_SLAVE = 0x0001000a;

  /** {@code sender} completes with a controller id; completing {@code delivery} ends the delay. */
  record DelayedFlowMod(CompletableFuture<Integer> sender, CompletableFuture<Void> delivery) {}

  private final List<ServerSocketChannel> listeners = new ArrayList<>();
  private final AtomicReference<DelayedFlowMod> nextDelay = new AtomicReference<>();
  private final AtomicInteger rejectedWriteCount = new AtomicInteger();

  /**
   * Relays a switch of the testbed in {@code directory} to each member, and returns its targets.
   */
  List<String> listenForSwitch(Path directory, String switchId, List<Member> members)
      throws IOException {
    // Open vSwitch connects only to Unix sockets in its run directory.
    Path runDirectory = Files.createDirectories(directory.resolve(switchId));
    List<String> targets = new ArrayList<>();
    for (Member member : members) {
      Path socketFile = runDirectory.resolve(Member.formatId(member.id()) + ".sock");
      listen(socketFile, member);
      targets.add("unix:" + socketFile);
    }
    return targets;
  }

  /** Relays the connections to {@code socketFile} to the OpenFlow port of {@code member}. */
  void listen(Path socketFile, Member member) throws IOException {
    ServerSocketChannel listener = ServerSocketChannel.open(StandardProtocolFamily.UNIX);
    listeners.add(listener.bind(UnixDomainSocketAddress.of(socketFile)));
    startThread(() -> {
      while (true) {
        SocketChannel bridge = listener.accept();
        startThread(() -> relay(bridge, member));
      }
    });
  }

  /** Delays the next flow-mod of any controller, and all that follows it on its connection. */
  DelayedFlowMod delayNextFlowMod() {
    DelayedFlowMod delay = new DelayedFlowMod(new CompletableFuture<>(), new CompletableFuture<>());
    nextDelay.set(delay);
    return delay;
  }

  /** Returns the number of writes that a bridge refused because their sender is a slave. */
  int getRejectedWriteCount() {
    return rejectedWriteCount.get();
  }

  @Override
  public void close() throws IOException {
    for (ServerSocketChannel listener : listeners) {
      listener.close();
    }
  }

  private void relay(SocketChannel bridge, Member member) throws IOException {
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), member.openflowPort());
    try (bridge;
        SocketChannel controller = SocketChannel.open(address)) {
      controller.setOption(StandardSocketOptions.TCP_NODELAY, true);
      startThread(() -> relayReplies(bridge, controller));
      while (true) {
        ByteBuffer message = readMessage(controller);
        DelayedFlowMod delay = message.get(1) == TYPE_FLOW_MOD ? nextDelay.getAndSet(null) : null;
        if (delay != null) {
          delay.sender().complete(member.id());
          delay.delivery().join();
        }
        bridge.write(message);
      }
    }
  }

  private void relayReplies(SocketChannel bridge, SocketChannel controller) throws IOException {
    try (controller) {
      while (true) {
        ByteBuffer message = readMessage(bridge);
        if (message.get(1) == TYPE_ERROR && message.getInt(8) == IS_SLAVE) {
          rejectedWriteCount.incrementAndGet();
        }
        controller.write(message);
      }
    }
  }

  private static ByteBuffer readMessage(SocketChannel channel) throws IOException {
    ByteBuffer header = fill(channel, ByteBuffer.allocate(8));
    return fill(channel, ByteBuffer.allocate(Short.toUnsignedInt(header.getShort(2))).put(header));
  }

  private static ByteBuffer fill(SocketChannel channel, ByteBuffer buffer) throws IOException {
    while (buffer.hasRemaining()) {
      if (channel.read(buffer) < 0) {
        throw new IOException("end of stream");
      }
    }
    return buffer.flip();
  }

  private interface SocketTask {
    void run() throws IOException;
  }

  private static void startThread(SocketTask task) {
    Thread.startVirtualThread(() -> {
      try {
        task.run();
      } catch (IOException expected) {
        // A closed socket ends its task; the bridge connects again.
      }
    });
  }
}
