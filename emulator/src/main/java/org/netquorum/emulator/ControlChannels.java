package org.netquorum.emulator;

import io.grpc.ManagedChannel;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.StreamObserver;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.netquorum.emulator.ClusterFile.EmulatorEntry;
import org.netquorum.emulator.wire.EmulatorServiceGrpc;
import org.netquorum.transport.SocketTransport;

/** gRPC channels to the control services of all emulator processes; each connects on first use. */
final class ControlChannels implements AutoCloseable {
  static final int MAX_MESSAGE_BYTES = 64 << 20;
  private static final long TIMEOUT_SECONDS = 30;

  final EventLoopGroup group;

  private final List<EmulatorEntry> emulators;
  private final List<InetSocketAddress> addresses;
  private final Map<Integer, ManagedChannel> channels = new ConcurrentHashMap<>();

  ControlChannels(List<EmulatorEntry> emulators) {
    this.emulators = emulators;
    addresses =
        emulators.stream()
            .map(entry -> NetworkLayout.parseAddress("control_address", entry.controlAddress()))
            .toList();
    group =
        new MultiThreadIoEventLoopGroup(
            1,
            new DefaultThreadFactory("emulator-control", true),
            SocketTransport.createHandlerFactory());
  }

  int getEmulatorCount() {
    return emulators.size();
  }

  InetSocketAddress getAddress(int emulatorIndex) {
    return addresses.get(emulatorIndex);
  }

  /** Starts one call, such as {@code (stub, observer) -> stub.getStatus(request, observer)}. */
  <R> CompletableFuture<R> callEmulator(
      int emulatorIndex,
      BiConsumer<EmulatorServiceGrpc.EmulatorServiceStub, StreamObserver<R>> call) {
    CompletableFuture<R> response = new CompletableFuture<>();
    call.accept(
        EmulatorServiceGrpc.newStub(channels.computeIfAbsent(emulatorIndex, this::createChannel))
            .withDeadlineAfter(TIMEOUT_SECONDS, TimeUnit.SECONDS),
        new StreamObserver<>() {
          @Override
          public void onNext(R value) {
            response.complete(value);
          }

          @Override
          public void onError(Throwable failure) {
            EmulatorEntry entry = emulators.get(emulatorIndex);
            response.completeExceptionally(
                new IOException(
                    "emulator "
                        + entry.id()
                        + " at "
                        + entry.controlAddress()
                        + ": "
                        + failure.getMessage(),
                    failure));
          }

          @Override
          public void onCompleted() {}
        });
    return response;
  }

  @Override
  public void close() {
    channels.values().forEach(ManagedChannel::shutdownNow);
    group.shutdownGracefully(100, 1000, TimeUnit.MILLISECONDS);
  }

  private ManagedChannel createChannel(int emulatorIndex) {
    return NettyChannelBuilder.forAddress(addresses.get(emulatorIndex))
        .usePlaintext()
        .directExecutor()
        .eventLoopGroup(group)
        .channelType(SocketTransport.getChannelClass())
        .maxInboundMessageSize(MAX_MESSAGE_BYTES)
        .build();
  }
}
