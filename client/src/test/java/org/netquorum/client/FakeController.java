package org.netquorum.client;

import io.grpc.MethodDescriptor;
import io.grpc.ServerServiceDefinition;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.ServerCalls;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiConsumer;
import org.netquorum.api.ClusterServiceGrpc;
import org.netquorum.api.ClusterStatus;
import org.netquorum.api.GetStatusRequest;
import org.netquorum.api.Reason;

/** A gRPC server on loopback that records requests and answers them with scripted handlers. */
final class FakeController implements AutoCloseable {
  private final io.grpc.util.MutableHandlerRegistry registry =
      new io.grpc.util.MutableHandlerRegistry();
  private final io.grpc.Server server;
  final List<Object> requests = new CopyOnWriteArrayList<>();
  final URI url;
  volatile boolean ready = true;
  volatile boolean paused;

  FakeController() throws IOException {
    this("127.0.0.1", 0);
  }

  /** {@code host} is an address in the syntax of a URL; {@code port} 0 selects a free port. */
  FakeController(String host, int port) throws IOException {
    registry.addService(
        new ClusterServiceGrpc.ClusterServiceImplBase() {
          @Override
          public void getStatus(GetStatusRequest request, StreamObserver<ClusterStatus> observer) {
            if (!paused) {
              sendResponse(observer, ClusterStatus.newBuilder().setReady(ready).build());
            }
          }
        });
    server =
        NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.ofLiteral(host), port))
            .fallbackHandlerRegistry(registry)
            .build()
            .start();
    url = URI.create("http://" + host + ":" + server.getPort());
  }

  /** Makes {@code method} the only method of its service. */
  <Q, R> void setHandler(MethodDescriptor<Q, R> method, BiConsumer<Q, StreamObserver<R>> handler) {
    registry.addService(
        ServerServiceDefinition.builder(method.getServiceName())
            .addMethod(
                method,
                ServerCalls.asyncServerStreamingCall((request, observer) -> {
                  requests.add(request);
                  if (!paused) {
                    handler.accept(request, observer);
                  }
                }))
            .build());
  }

  static <R> void sendResponse(StreamObserver<R> observer, R response) {
    observer.onNext(response);
    observer.onCompleted();
  }

  static void sendError(StreamObserver<?> observer, Reason reason) {
    observer.onError(new NetquorumException(reason, "scripted").toStatusException());
  }

  @Override
  public void close() throws InterruptedException {
    server.shutdownNow().awaitTermination();
  }
}
