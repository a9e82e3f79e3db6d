package org.netquorum.api;

import io.grpc.Metadata;

/** The protocol of {@link ResultBatch#getHeartbeat}. */
public final class CallHeartbeats {
  /** Requests heartbeats, whatever its value. */
  public static final Metadata.Key<String> HEADER =
      Metadata.Key.of("netquorum-heartbeats", Metadata.ASCII_STRING_MARSHALLER);

  public static final long PERIOD_MILLIS = 400;
  public static final ResultBatch MESSAGE = ResultBatch.newBuilder().setHeartbeat(true).build();

  private CallHeartbeats() {}
}
