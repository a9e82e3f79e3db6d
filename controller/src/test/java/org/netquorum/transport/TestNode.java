package org.netquorum.transport;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPromise;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.handler.ssl.SslContext;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.netquorum.model.FlowCacheLag;
import org.netquorum.model.Member;
import org.netquorum.model.VersionRange;
import org.netquorum.runtime.PeerChannel;

/** A peer network on a loopback port. It rejects messages whose first byte is -1 as malformed. */
final class TestNode implements AutoCloseable {
  static final int DATA_TOPIC = 1;
  private static final int PROBE_TOPIC = 2;

  record Message(int senderId, byte[] payload, String threadName) {}

  final List<Throwable> failures = new CopyOnWriteArrayList<>();
  final EventLoopScheduler logScheduler = new EventLoopScheduler("log", failures::add);
  final EventLoopScheduler switchScheduler = new EventLoopScheduler("switch", failures::add);
  final BlockingQueue<Message> messages = new LinkedBlockingQueue<>();
  final List<Map<ChannelOption<?>, Object>> socketOptions = new CopyOnWriteArrayList<>();
  final Queue<Channel> channels = new ConcurrentLinkedQueue<>();
  final PeerNetwork network;
  final PeerChannel logChannel;
  final PeerChannel switchChannel;
  final Member member;
  final List<String> refusingThreadNames = new CopyOnWriteArrayList<>();
  volatile boolean blocked;
  volatile long delayNanos;
  private final PeerChannel probeChannel;
  private final Set<Integer> probeSenders = ConcurrentHashMap.newKeySet();

  TestNode(String clusterId, int id, SslContext serverContext, SslContext clientContext)
      throws IOException {
    this(clusterId, id, serverContext, clientContext, "127.0.0.1");
  }

  TestNode(
      String clusterId, int id, SslContext serverContext, SslContext clientContext, String host)
      throws IOException {
    network =
        new PeerNetwork(
            clusterId,
            id,
            VersionRange.SUPPORTED,
            switchScheduler,
            List.of(logScheduler),
            serverContext,
            clientContext,
            this::interceptConnection);
    logChannel = network.openChannel(logScheduler, DATA_TOPIC);
    switchChannel = network.openChannel(switchScheduler, DATA_TOPIC);
    probeChannel = network.openChannel(logScheduler, PROBE_TOPIC);
    logChannel.setReceiver(this::receive);
    switchChannel.setReceiver(this::receive);
    probeChannel.setReceiver((senderId, _) -> probeSenders.add(senderId));
    int port =
        network.start(
            host,
            new Member(id, "région", host, 0, 2, 3),
            FlowCacheLag.DEFAULT,
            ThreadLocalRandom.current().nextLong());
    member = new Member(id, "region", host, port, 0, 0);
  }

  static void waitUntil(BooleanSupplier condition) {
    long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(60);
    while (!condition.getAsBoolean()) {
      assertTrue(System.nanoTime() < deadlineNanos, "condition is false after 60 s");
      LockSupport.parkNanos(5_000_000);
    }
  }

  /** Waits until both connections carry messages from this node to {@code other}. */
  void waitUntilConnected(TestNode other) {
    other.probeSenders.clear();
    waitUntil(() -> {
      probeChannel.send(other.member.id(), new byte[0]);
      return other.probeSenders.contains(member.id()) && isAlive(other) && other.isAlive(this);
    });
  }

  void waitForProblem(String pattern) {
    waitUntil(() -> network.getProblems().stream().anyMatch(problem -> problem.matches(pattern)));
  }

  boolean isAlive(TestNode other) {
    return network.getHealth().isAlive(other.member.id());
  }

  Message takeMessage() throws InterruptedException {
    Message message = messages.poll(60, TimeUnit.SECONDS);
    assertNotNull(message, "no message within 60 s");
    return message;
  }

  @Override
  public void close() {
    network.close();
    logScheduler.close();
    switchScheduler.close();
    assertEquals(List.of(), failures);
  }

  /** Only this end injects faults, so it also discards what it receives while it is blocked. */
  private void interceptConnection(int peerId, Channel channel) {
    if (blocked) {
      refusingThreadNames.add(Thread.currentThread().getName());
      channel.close();
      return;
    }
    if (channel.isOpen()) {
      var options = channel.config().getOptions();
      options.put(
          EpollChannelOption.TCP_USER_TIMEOUT,
          channel.config().getOption(EpollChannelOption.TCP_USER_TIMEOUT));
      socketOptions.add(options);
      channels.add(channel);
    }
    channel
        .pipeline()
        .addFirst(
            new ChannelDuplexHandler() {
              @Override
              public void channelRead(ChannelHandlerContext context, Object bytes) {
                if (blocked) {
                  ReferenceCountUtil.release(bytes);
                } else {
                  context.fireChannelRead(bytes);
                }
              }

              @Override
              public void write(
                  ChannelHandlerContext context, Object bytes, ChannelPromise promise) {
                if (blocked) {
                  ReferenceCountUtil.release(bytes);
                  promise.setSuccess();
                } else if (delayNanos == 0) {
                  context.write(bytes, promise);
                } else {
                  context
                      .executor()
                      .schedule(
                          () -> {
                            context.writeAndFlush(bytes, promise);
                          },
                          delayNanos,
                          TimeUnit.NANOSECONDS);
                }
              }
            });
  }

  private void receive(int senderId, byte[] payload) throws IOException {
    if (payload.length > 0 && payload[0] == -1) {
      throw new IOException("first byte is -1");
    }
    messages.add(new Message(senderId, payload, Thread.currentThread().getName()));
  }
}
