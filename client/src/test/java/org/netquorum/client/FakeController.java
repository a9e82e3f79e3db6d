package org.netquorum.client;

import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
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
import java.util.concurrent.Semaphore;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.netquorum.api.CallBatch;
import org.netquorum.api.CallServiceGrpc;
import org.netquorum.api.ClusterServiceGrpc;
import org.netquorum.api.ClusterStatus;
import org.netquorum.api.ControllerStatus;
import org.netquorum.api.FenceToken;
import org.netquorum.api.GetFenceRequest;
import org.netquorum.api.GetFenceResponse;
import org.netquorum.api.GetStatusRequest;
import org.netquorum.api.Reason;
import org.netquorum.api.ResultBatch;

/** A gRPC server on loopback that records requests and answers them with scripted handlers. */
final class FakeController implements AutoCloseable {
  private final io.grpc.util.MutableHandlerRegistry registry =
      new io.grpc.util.MutableHandlerRegistry();
  private final io.grpc.Server server;
  final List<Object> requests = new CopyOnWriteArrayList<>();
  final URI url;
  final Semaphore probes = new Semaphore(0);
  volatile boolean ready = true;
  volatile boolean serving;
  volatile String degradedReason = "";
  volatile boolean paused;
  volatile boolean issuesFences = true;

  volatile int apiVersion;

  /** Serves each MultiplexCalls stream; null leaves that method unimplemented. */
  volatile Function<StreamObserver<ResultBatch>, StreamObserver<CallBatch>> streamHandler;

  /** The sequence number of the next fence. */
  volatile long sequence;

  final List<FenceToken> receivedFences = new CopyOnWriteArrayList<>();

  FakeController() throws IOException {
    this("127.0.0.1", 0);
  }

  /** {@code host} is an address in the syntax of a URL; {@code port} 0 selects a free port. */
  FakeController(String host, int port) throws IOException {
    registry.addService(
        new ClusterServiceGrpc.ClusterServiceImplBase() {
          @Override
          public void getStatus(GetStatusRequest request, StreamObserver<ClusterStatus> observer) {
            probes.release();
            if (!paused) {
              sendResponse(
                  observer,
                  ClusterStatus.newBuilder()
                      .setReady(ready)
                      .setServing(serving)
                      .addControllers(
                          ControllerStatus.newBuilder().setDegradedReason(degradedReason))
                      .build());
            }
          }
        });
    registry.addService(
        new CallServiceGrpc.CallServiceImplBase() {
          @Override
          public StreamObserver<CallBatch> multiplexCalls(StreamObserver<ResultBatch> observer) {
            return streamHandler == null
                ? super.multiplexCalls(observer)
                : streamHandler.apply(observer);
          }

          @Override
          public void getFence(GetFenceRequest request, StreamObserver<GetFenceResponse> observer) {
            if (issuesFences) {
              sendResponse(
                  observer,
                  GetFenceResponse.newBuilder()
                      .setApiVersion(apiVersion)
                      .setFence(
                          new FenceToken(0, 0, sequence, 0, 0, sequence, 0, false).formatText())
                      .build());
            } else {
              super.getFence(request, observer);
            }
          }
        });
    server =
        NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.ofLiteral(host), port))
            .fallbackHandlerRegistry(registry)
            .intercept(
                new ServerInterceptor() {
                  @Override
                  public <Q, R> ServerCall.Listener<Q> interceptCall(
                      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
                    if (headers.containsKey(FenceToken.HEADER)) {
                      receivedFences.add(FenceToken.parseText(headers.get(FenceToken.HEADER)));
                    }
                    return next.startCall(call, headers);
                  }
                })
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
