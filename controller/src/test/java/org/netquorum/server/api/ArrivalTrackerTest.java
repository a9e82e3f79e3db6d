package org.netquorum.server.api;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.netquorum.transport.ProcessClock;
import org.netquorum.transport.SocketTransport;

@Timeout(60)
class ArrivalTrackerTest {
  private final EventLoopGroup eventLoop =
      new MultiThreadIoEventLoopGroup(1, SocketTransport.createHandlerFactory());

  /** The arrival time that the tracker reported for each read. */
  private final BlockingQueue<Long> arrivalTimes = new LinkedBlockingQueue<>();

  private final Socket socket = new Socket();
  private InetSocketAddress serverAddress;

  @BeforeEach
  void startServer() throws InterruptedException {
    Channel server =
        new ServerBootstrap()
            .group(eventLoop)
            .channel(SocketTransport.getServerChannelClass())
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    recordArrivals(channel);
                  }
                })
            .bind(InetAddress.getLoopbackAddress(), 0)
            .sync()
            .channel();
    serverAddress = (InetSocketAddress) server.localAddress();
  }

  @AfterEach
  void stopServer() throws Exception {
    socket.close();
    eventLoop.shutdownGracefully(0, 5, TimeUnit.SECONDS).sync();
  }

  @ParameterizedTest(name = "accepted before the stall: {0}")
  @ValueSource(booleans = {true, false})
  void inputThatWaitsDuringAStallIsDatedBeforeItWasSent(boolean isAccepted) throws Exception {
    if (isAccepted) {
      socket.connect(serverAddress);
      socket.getOutputStream().write(0);
      arrivalTimes.take();
    }
    CompletableFuture<Boolean> stalled = new CompletableFuture<>();
    CompletableFuture<Boolean> resumed = new CompletableFuture<>();
    eventLoop.execute(() -> {
      stalled.complete(true);
      resumed.join();
    });
    long sentNanos;
    try {
      stalled.get();
      if (!isAccepted) {
        socket.connect(serverAddress);
      }
      socket.getOutputStream().write(0);
      sentNanos = ProcessClock.getNanos();
      Thread.sleep(200);
    } finally {
      resumed.complete(true);
    }

    long excessNanos = arrivalTimes.take() - sentNanos;
    assertTrue(excessNanos <= 0, "excessNanos " + excessNanos);
  }

  @Test
  void arrivalTimeAdvancesWhileTheSocketIsEmpty() throws Exception {
    socket.connect(serverAddress);
    long connectedNanos = ProcessClock.getNanos();
    do {
      Thread.sleep(50);
      socket.getOutputStream().write(0);
    } while (arrivalTimes.take() <= connectedNanos);
  }

  private void recordArrivals(Channel channel) {
    ArrivalTracker tracker = new ArrivalTracker(channel, new Http2Pinger(channel));
    channel
        .pipeline()
        .addLast(
            new SimpleChannelInboundHandler<ByteBuf>() {
              @Override
              protected void channelRead0(ChannelHandlerContext context, ByteBuf input) {
                arrivalTimes.add(tracker.getArrivalNanos());
              }
            });
  }
}
