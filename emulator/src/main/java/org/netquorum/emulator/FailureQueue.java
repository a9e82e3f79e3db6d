package org.netquorum.emulator;

import java.util.concurrent.CompletableFuture;
import org.netquorum.emulator.wire.Failure;
import org.netquorum.emulator.wire.FailureBatch;
import org.netquorum.emulator.wire.FailureResult;

/** Sends failures to one process in order; those that arrive during a call form the next batch. */
final class FailureQueue {
  private final ControlChannels channels;
  private final int emulatorIndex;
  private FailureBatch.Builder pendingBatch = FailureBatch.newBuilder();
  private CompletableFuture<Long> pendingResult = new CompletableFuture<>();
  private boolean callInFlight;

  FailureQueue(ControlChannels channels, int emulatorIndex) {
    this.channels = channels;
    this.emulatorIndex = emulatorIndex;
  }

  /** The result is the time at which the process applied the failure. */
  synchronized CompletableFuture<Long> addFailure(Failure failure) {
    pendingBatch.addFailures(failure);
    if (!callInFlight) {
      callInFlight = true;
      channels.group.execute(this::sendBatch);
    }
    return pendingResult;
  }

  private void sendBatch() {
    FailureBatch batch;
    CompletableFuture<Long> result;
    synchronized (this) {
      callInFlight = pendingBatch.getFailuresCount() > 0;
      if (!callInFlight) {
        return;
      }
      batch = pendingBatch.build();
      result = pendingResult;
      pendingBatch = FailureBatch.newBuilder();
      pendingResult = new CompletableFuture<>();
    }
    channels
        .<FailureResult>callEmulator(
            emulatorIndex, (stub, observer) -> stub.applyFailures(batch, observer))
        .whenComplete((response, failure) -> {
          if (failure == null) {
            result.complete(response.getTimeUs());
          } else {
            result.completeExceptionally(failure);
          }
          sendBatch();
        });
  }
}
