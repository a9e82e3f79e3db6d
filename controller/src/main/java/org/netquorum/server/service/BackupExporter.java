package org.netquorum.server.service;

import com.google.protobuf.ByteString;
import io.grpc.stub.ServerCallStreamObserver;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.Semaphore;
import org.netquorum.api.BackupChunk;
import org.netquorum.api.Reason;
import org.netquorum.backup.Backup;
import org.netquorum.client.NetquorumException;
import org.netquorum.consensus.ReplicatedLog;
import org.netquorum.model.Scheduler;
import org.netquorum.ownership.OwnershipStateMachine;
import org.netquorum.reservation.ReservationReader;
import org.netquorum.reservation.state.ReservationStateMachine;

/** Streams a backup of the running cluster, one at a time, without delaying the log. */
public final class BackupExporter {
  private static final int CHUNK_BYTES = 1 << 20;

  private final Scheduler logThread;
  private final ReplicatedLog log;
  private final ReservationReader reader;
  private final ReservationStateMachine reservations;
  private final OwnershipStateMachine owners;
  private final Semaphore permit = new Semaphore(1);

  public BackupExporter(
      Scheduler logThread,
      ReplicatedLog log,
      ReservationReader reader,
      ReservationStateMachine reservations,
      OwnershipStateMachine owners) {
    this.logThread = logThread;
    this.log = log;
    this.reader = reader;
    this.reservations = reservations;
    this.owners = owners;
  }

  void exportBackup(ServerCallStreamObserver<BackupChunk> stream) {
    if (!permit.tryAcquire()) {
      stream.onError(
          new NetquorumException(Reason.OVERLOADED, "this controller is exporting another backup")
              .toStatusException());
      return;
    }
    // Without a handler, sending to a cancelled stream throws.
    stream.setOnCancelHandler(() -> {});
    Replies.<Backup>submit(logThread, reply -> reader.readClass(_ -> captureBackup(), reply))
        .thenAcceptAsync(backup -> sendBackup(backup, stream), Thread::startVirtualThread)
        .whenComplete((_, failure) -> {
          permit.release();
          if (failure == null) {
            stream.onCompleted();
          } else {
            Replies.sendError(stream, failure);
          }
        });
  }

  private Backup captureBackup() {
    return new Backup(
        log.getAppliedIndex(),
        owners.getMaxEpoch(),
        owners.getFirstMeterId(),
        reservations.captureSnapshot());
  }

  private static void sendBackup(Backup backup, ServerCallStreamObserver<BackupChunk> stream) {
    ByteString.Output output = ByteString.newOutput(CHUNK_BYTES);
    try {
      backup.writeTo(output);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    ByteString data = output.toByteString();
    for (int offset = 0; offset < data.size(); offset += CHUNK_BYTES) {
      stream.onNext(
          BackupChunk.newBuilder()
              .setData(data.substring(offset, Math.min(data.size(), offset + CHUNK_BYTES)))
              .build());
    }
  }
}
