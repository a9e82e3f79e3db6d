package org.netquorum.server.service;

import io.grpc.stub.ServerCallStreamObserver;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import org.netquorum.api.BackupChunk;
import org.netquorum.backup.Backup;
import org.netquorum.backup.BackupSettings;
import org.netquorum.config.SharedSettings;
import org.netquorum.consensus.StateMachine;
import org.netquorum.consensus.core.ConsensusModule;
import org.netquorum.ownership.OwnershipStateMachine;
import org.netquorum.reservation.request.ReservationReader;
import org.netquorum.reservation.state.ReservationStateMachine;
import org.netquorum.reservation.state.RestoredSnapshots;
import org.netquorum.runtime.Caller;
import org.netquorum.runtime.Scheduler;
import org.netquorum.server.api.ApiCall;
import org.netquorum.server.api.Callers;

/** Streams a backup of the running cluster without delaying the log. */
public final class BackupExporter {
  private static final int CHUNK_BYTES = 256 << 10;

  /** The approximate size of the copies of the request history and of the record addresses. */
  private static final int CAPTURE_BYTES = 48 << 20;

  private final Scheduler stateThread;
  private final ConsensusModule log;
  private final ReservationReader reader;
  private final ReservationStateMachine reservations;
  private final OwnershipStateMachine owners;
  private final SharedSettings settings;

  public BackupExporter(
      Scheduler stateThread,
      ConsensusModule log,
      ReservationReader reader,
      ReservationStateMachine reservations,
      OwnershipStateMachine owners,
      SharedSettings settings) {
    this.stateThread = stateThread;
    this.log = log;
    this.reader = reader;
    this.reservations = reservations;
    this.owners = owners;
    this.settings = settings;
  }

  void exportBackup(ServerCallStreamObserver<BackupChunk> stream) {
    Caller caller = Callers.getCurrent();
    BackupChunkStream chunks = new BackupChunkStream(stream, stateThread::getNanos);
    ApiCall.getCurrent()
        .startLargeReply(
            CAPTURE_BYTES,
            () ->
                Replies.<Backup>submit(
                        stateThread,
                        reply -> reader.readBookings(caller, _ -> captureBackup(reply), reply))
                    .thenAcceptAsync(
                        backup -> sendBackup(backup, chunks), Thread::startVirtualThread))
        .whenComplete((_, failure) -> {
          if (failure == null) {
            stream.onCompleted();
          } else {
            Replies.sendError(stream, failure);
          }
        });
  }

  private Backup captureBackup(CompletableFuture<Backup> reply) {
    StateMachine.Snapshot snapshot =
        RestoredSnapshots.captureBackup(
            reservations.getState(), BackupSettings.encodeSettings(settings));
    var _ =
        reply.whenComplete((_, failure) -> {
          if (failure != null) {
            snapshot.close();
          }
        });
    return new Backup(
        log.getClusterVersion(),
        Math.max(
            log.getAppliedIndex() + reservations.getWatchPositionOffset(),
            reservations.getLastSequence()),
        owners.getMaxEpoch(),
        owners.getFirstMeterId(),
        owners.getLowestMeterId(),
        snapshot);
  }

  private static void sendBackup(Backup backup, BackupChunkStream chunks) {
    try {
      backup.writeTo(new BufferedOutputStream(chunks, CHUNK_BYTES));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      backup.reservations().close();
    }
  }
}
