package org.netquorum.emulator;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.netquorum.emulator.wire.Empty;
import org.netquorum.emulator.wire.Frame;
import org.netquorum.emulator.wire.FrameBatch;
import org.netquorum.transport.EventLoopScheduler;

/** The wall clock, the event loop of the switches, and gRPC calls for the frames that leave. */
final class ProcessRuntime implements NetworkRuntime {
  /** The queue to one process drops frames beyond this size, which one call can carry. */
  private static final int MAX_QUEUED_BYTES = ControlChannels.MAX_MESSAGE_BYTES / 2;

  private final EventLoopScheduler switchThread;
  private final NetworkLayout layout;
  private final ControlChannels channels;
  private final FrameQueue[] queues;

  ProcessRuntime(EventLoopScheduler switchThread, NetworkLayout layout, ControlChannels channels) {
    this.switchThread = switchThread;
    this.layout = layout;
    this.channels = channels;
    queues = new FrameQueue[channels.getEmulatorCount()];
    for (int index = 0; index < queues.length; index++) {
      queues[index] = new FrameQueue(index);
    }
  }

  @Override
  public long getTimeMicros() {
    return EventRecorder.getTimeMicros();
  }

  @Override
  public void schedule(long delayMicros, Runnable task) {
    switchThread
        .getEventLoop()
        .schedule(() -> switchThread.runGuarded(task), delayMicros, TimeUnit.MICROSECONDS);
  }

  @Override
  public void sendFrame(Frame frame) {
    queues[layout.getEmulatorIndex(frame.getSwitchIndex())].addFrame(frame);
  }

  /** One call at a time keeps the frames in order; those that arrive meanwhile form a batch. */
  private final class FrameQueue {
    private final int emulatorIndex;
    private FrameBatch.Builder batch = FrameBatch.newBuilder();
    private int queuedBytes;
    private boolean isCallInFlight;

    FrameQueue(int emulatorIndex) {
      this.emulatorIndex = emulatorIndex;
    }

    void addFrame(Frame frame) {
      if (queuedBytes < MAX_QUEUED_BYTES) {
        batch.addFrames(frame);
        queuedBytes += frame.getSerializedSize();
      }
      if (!isCallInFlight) {
        sendBatch();
      }
    }

    private void sendBatch() {
      isCallInFlight = queuedBytes > 0;
      if (!isCallInFlight) {
        return;
      }
      FrameBatch request = batch.build();
      batch = FrameBatch.newBuilder();
      queuedBytes = 0;
      // The call starts on the control thread, where its set-up cannot delay echo replies.
      CompletableFuture.supplyAsync(
              () ->
                  channels.<Empty>callEmulator(
                      emulatorIndex, (stub, observer) -> stub.deliverFrames(request, observer)),
              channels.group)
          .thenCompose(response -> response)
          .whenCompleteAsync((_, _) -> sendBatch(), switchThread.getEventLoop());
    }
  }
}
