package org.netquorum.client;

import io.grpc.Attributes;
import io.grpc.ClientStreamTracer;
import io.grpc.Context;
import io.grpc.Metadata;

/**
 * Cancels a watch's stream that misses its heartbeats. Probes cannot detect that, since an HTTP/2
 * proxy may send them to another controller.
 */
final class StreamMonitor extends ClientStreamTracer.Factory {
  private final ConnectionPool pool;
  private final Endpoint endpoint;
  private final Context.CancellableContext stream;
  private final long timeoutNanos;
  private final Runnable onStart;
  private volatile long lastProgressNanos = System.nanoTime();
  private volatile boolean isConsuming;
  private volatile boolean hasMissedFirstMessage;
  private volatile boolean hasMessage;

  /** {@code onStart} runs once a connection exists, before the call is transmitted. */
  StreamMonitor(
      ConnectionPool pool,
      Endpoint endpoint,
      Context.CancellableContext stream,
      long timeoutNanos,
      Runnable onStart) {
    this.pool = pool;
    this.endpoint = endpoint;
    this.stream = stream;
    this.timeoutNanos = timeoutNanos;
    this.onStart = onStart;
  }

  /** Repeats itself until the stream has ended. */
  void checkProgress() {
    if (stream.isCancelled() || pool.isClosed()) {
      return;
    }
    long delayNanos =
        isConsuming ? timeoutNanos : lastProgressNanos + timeoutNanos - System.nanoTime();
    if (delayNanos > 0) {
      pool.scheduleTask(this::checkProgress, delayNanos);
    } else {
      hasMissedFirstMessage = !hasMessage;
      stream.cancel(null);
    }
  }

  /** Flow control stops the stream while {@code consumer} blocks. */
  void runConsumer(Runnable consumer) {
    hasMessage = true;
    isConsuming = true;
    consumer.run();
    lastProgressNanos = System.nanoTime();
    isConsuming = false;
  }

  boolean hasMissedFirstMessage() {
    return hasMissedFirstMessage;
  }

  @Override
  public ClientStreamTracer newClientStreamTracer(
      ClientStreamTracer.StreamInfo info, Metadata headers) {
    return new ClientStreamTracer() {
      @Override
      public void streamCreated(Attributes attributes, Metadata streamHeaders) {
        onStart.run();
      }

      // A probe waits behind a large message, so each byte shows that the controller works.
      @Override
      public void inboundWireSize(long bytes) {
        lastProgressNanos = System.nanoTime();
        endpoint.recordActivity();
      }
    };
  }
}
