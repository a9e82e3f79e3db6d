package org.netquorum.client;

import io.grpc.Attributes;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientStreamTracer;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** An attempt that is a gRPC call of its own. */
final class UnaryTransmission<Q, R> extends ClientCall.Listener<R> implements Transmission {
  private final ClientCall<Q, R> call;
  private final Transmission.Listener<R> listener;
  private final Tracer tracer = new Tracer();
  private @Nullable R response;

  UnaryTransmission(
      Channel channel,
      MethodDescriptor<Q, R> method,
      long timeoutNanos,
      Transmission.Listener<R> listener) {
    this.listener = listener;
    call =
        channel.newCall(
            method,
            CallOptions.DEFAULT
                .withDeadlineAfter(timeoutNanos, TimeUnit.NANOSECONDS)
                .withStreamTracerFactory(tracer));
  }

  Transmission start(Q request, Metadata headers) {
    call.start(this, headers);
    call.request(2);
    call.sendMessage(request);
    call.halfClose();
    return this;
  }

  @Override
  public boolean isTransmitted() {
    return tracer.transmitted;
  }

  @Override
  public synchronized void cancel(String description) {
    call.cancel(description, null);
  }

  @Override
  public void onMessage(R message) {
    response = message;
  }

  @Override
  public void onClose(Status status, Metadata trailers) {
    if (status.isOk() && response != null) {
      listener.onResponse(response);
    } else {
      listener.onClose(status, trailers, tracer.transmitted);
    }
  }

  private final class Tracer extends ClientStreamTracer.Factory {
    volatile boolean transmitted;

    @Override
    public ClientStreamTracer newClientStreamTracer(
        ClientStreamTracer.StreamInfo info, Metadata headers) {
      return new ClientStreamTracer() {
        @Override
        public void streamCreated(Attributes attributes, Metadata streamHeaders) {
          transmitted = true;
        }

        @Override
        public void inboundWireSize(long bytes) {
          listener.onProgress();
        }
      };
    }
  }
}
