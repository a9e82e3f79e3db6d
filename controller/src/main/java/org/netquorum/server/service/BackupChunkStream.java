package org.netquorum.server.service;

import com.google.protobuf.ByteString;
import io.grpc.stub.ServerCallStreamObserver;
import java.io.IOException;
import java.io.OutputStream;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.BackupChunk;
import org.netquorum.server.watch.StallTimeout;

/** Sends each write as one chunk, and blocks while the client has not read the previous one. */
final class BackupChunkStream extends OutputStream {
  private final ServerCallStreamObserver<BackupChunk> stream;
  private final LongSupplier clock;
  private volatile @Nullable Thread writer;

  /** Construct it in the call's handler. */
  BackupChunkStream(ServerCallStreamObserver<BackupChunk> stream, LongSupplier clock) {
    this.stream = stream;
    this.clock = clock;
    // Without a handler, sending to a cancelled stream throws.
    stream.setOnCancelHandler(() -> {});
    stream.setOnReadyHandler(() -> LockSupport.unpark(writer));
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] data, int offset, int length) throws IOException {
    writer = Thread.currentThread();
    StallTimeout.waitUntilReady(stream, clock);
    if (stream.isCancelled()) {
      throw new IOException("the client cancelled the export");
    }
    stream.onNext(
        BackupChunk.newBuilder().setData(ByteString.copyFrom(data, offset, length)).build());
  }
}
