package org.netquorum.server.watch;

import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.stream.Stream;
import org.netquorum.api.ApiException;
import org.netquorum.api.Reason;
import org.netquorum.consensus.ReplicatedLog;
import org.netquorum.model.StateClass;
import org.netquorum.runtime.Scheduler;
import org.netquorum.server.api.ApiCall;

/**
 * Streams the visible changes of one class. Each watcher has a virtual thread that waits for the
 * transport's flow control; a watcher that falls behind the buffer gets the full state again.
 *
 * @param <T> an immutable change
 * @param <M> a message of the stream
 */
public abstract class ChangeFeed<T, M> {
  private static final int BUFFER_CAPACITY = 1 << 16;

  /**
   * Every watcher may hold a message as objects, of about 1 KiB per change, and the server library
   * retains the first of each stream. This keeps them within a sixteenth of the heap.
   */
  private static final int MESSAGE_CHANGE_COUNT =
      Math.clamp(Runtime.getRuntime().maxMemory() >> 21, 1, 2000);

  /**
   * Bounds a message of incremental changes, of which one log entry can have any number. It is
   * higher, since a watcher that disconnects within an entry needs the full state.
   */
  private static final int MAX_INCREMENTAL_CHANGE_COUNT = 4000;

  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);
  private static final long HEARTBEAT_NANOS = 1_000_000_000L;
  private static final long QUORUM_TIMEOUT_NANOS = 2_000_000_000L;

  private final Scheduler stateThread;
  private final ReplicatedLog log;
  private final StateClass stateClass;
  private final ChangeBuffer<T> buffer;

  private boolean hasGap;

  /** {@code decoder} is that of the {@link ChangeBuffer}. */
  ChangeFeed(
      Scheduler stateThread, ReplicatedLog log, StateClass stateClass, Function<int[], T> decoder) {
    buffer = new ChangeBuffer<>(BUFFER_CAPACITY, decoder);
    this.stateThread = stateThread;
    this.log = log;
    this.stateClass = stateClass;
  }

  /** Captures the full state on the state thread; the watcher's thread reads it. */
  abstract Stream<T> captureState();

  /** Returns a {@code resume_index} minus its log index. State thread only. */
  abstract long getPositionOffset();

  abstract M encodeMessage(List<T> changes, boolean reset, long resumeIndex);

  final void addChange(long index, int[] encodedChange) {
    System.arraycopy(
        encodedChange, 0, allocateChange(index, encodedChange.length), 0, encodedChange.length);
  }

  /** See {@link ChangeBuffer#allocateChange}. */
  final int[] allocateChange(long index, int length) {
    return buffer.allocateChange(index, length);
  }

  /** Makes all watchers start again from the full state, after the change that is being applied. */
  final void resetWatchers() {
    hasGap = true;
    stateThread.execute(() -> {
      hasGap = false;
      buffer.discardThrough(log.getAppliedIndex());
    });
  }

  public final void startWatch(long resumeIndex, StreamObserver<M> observer) {
    ApiCall call = ApiCall.getCurrent();
    ServerCallStreamObserver<M> stream = (ServerCallStreamObserver<M>) observer;
    // Without a handler, sending to a cancelled stream throws.
    stream.setOnCancelHandler(() -> {});
    Thread watcher =
        Thread.ofVirtual()
            .name("watch")
            .unstarted(() -> {
              try {
                sendChanges(resumeIndex, stream, call);
                stream.onError(
                    new ApiException(
                            Reason.NO_QUORUM,
                            "this controller has no quorum; resume the watch on another one")
                        .toStatusException());
              } catch (ApiException e) {
                stream.onError(e.toStatusException());
              } catch (InterruptedException e) {
                stream.onError(e);
              }
            });
    stream.setOnReadyHandler(() -> LockSupport.unpark(watcher));
    watcher.start();
  }

  /** Returns when the stream is cancelled or the log has been unavailable for too long. */
  private void sendChanges(long resumeIndex, ServerCallStreamObserver<M> stream, ApiCall call)
      throws InterruptedException {
    long index = resumeIndex;
    long progressNanos = stateThread.getNanos();
    long sendNanos = progressNanos - HEARTBEAT_NANOS;
    while (!stream.isCancelled() && stateThread.getNanos() - progressNanos < QUORUM_TIMEOUT_NANOS) {
      long afterIndex = index;
      CompletableFuture<Update<T>> pending = new CompletableFuture<>();
      boolean mayWait = stateThread.getNanos() - progressNanos < QUORUM_TIMEOUT_NANOS / 2;
      stateThread.execute(() -> readUpdate(afterIndex, mayWait, pending));
      Update<T> update =
          pending
              .completeOnTimeout(
                  Update.createUnavailable(), QUORUM_TIMEOUT_NANOS, TimeUnit.NANOSECONDS)
              .join();
      int sentCount = 0;
      if (update.throughIndex() > 0) {
        if (update.reset()
            || update.changes().hasNext()
            || stateThread.getNanos() - sendNanos >= HEARTBEAT_NANOS) {
          call.addBytes(update.copyBytes());
          sentCount = sendUpdate(update, stream);
          call.addBytes(-update.copyBytes());
          sendNanos = stateThread.getNanos();
        }
        index = update.throughIndex();
        progressNanos = stateThread.getNanos();
      }
      if (sentCount < MESSAGE_CHANGE_COUNT) {
        Thread.sleep(POLL_INTERVAL);
      }
    }
  }

  /** Returns the number of changes sent. Only the last message has a resume index. */
  private int sendUpdate(Update<T> update, ServerCallStreamObserver<M> stream) {
    Iterator<T> remaining = update.changes();
    int maxChangeCount = update.reset() ? MESSAGE_CHANGE_COUNT : MAX_INCREMENTAL_CHANGE_COUNT;
    int sentCount = 0;
    do {
      StallTimeout.waitUntilReady(stream, stateThread::getNanos);
      List<T> changes = new ArrayList<>();
      while (remaining.hasNext() && changes.size() < maxChangeCount) {
        changes.add(remaining.next());
      }
      stream.onNext(
          encodeMessage(
              changes,
              update.reset() && sentCount == 0,
              remaining.hasNext() ? 0 : update.throughIndex()));
      sentCount += changes.size();
    } while (remaining.hasNext() && !stream.isCancelled());
    return sentCount;
  }

  /**
   * An {@code afterPosition} ahead of the log is awaited while {@code mayWait}, since this
   * controller may lag. After that it is taken for an index of another cluster, which gets the full
   * state.
   */
  private void readUpdate(
      long afterPosition, boolean mayWait, CompletableFuture<Update<T>> result) {
    long afterIndex = afterPosition <= 0 ? 0 : afterPosition - getPositionOffset();
    boolean isAhead = afterIndex > log.getAppliedIndex();
    if (!log.isReady() || hasGap || (isAhead && mayWait)) {
      result.complete(Update.createUnavailable());
      return;
    }
    ChangeBuffer.Batch<T> batch =
        afterIndex <= 0 || isAhead
            ? null
            : buffer.readChanges(afterIndex, log.getVisibleIndex(stateClass), MESSAGE_CHANGE_COUNT);
    if (batch != null) {
      result.complete(
          new Update<>(
              false, batch.changes().iterator(), batch.throughIndex() + getPositionOffset(), 0));
      return;
    }
    // The read keeps a watcher that comes from another controller from going back in time.
    log.read(
        stateClass,
        ReplicatedLog.ALL_KEYS,
        confirmed -> {
          if (confirmed) {
            readFullState(result);
          } else {
            result.complete(Update.createUnavailable());
          }
        });
  }

  private void readFullState(CompletableFuture<Update<T>> result) {
    Update<T> update =
        Update.createReset(
            captureState().spliterator(), log.getAppliedIndex() + getPositionOffset());
    log.runWhenVisible(stateClass, log.getAppliedIndex(), () -> result.complete(update));
  }

  /**
   * The next changes of a watcher, or the full state if {@code reset}; {@code throughIndex} is 0
   * without a quorum. {@code copyBytes} is the memory that the copy of the full state holds.
   */
  private record Update<T>(boolean reset, Iterator<T> changes, long throughIndex, long copyBytes) {
    static <T> Update<T> createReset(Spliterator<T> state, long throughIndex) {
      return new Update<>(
          true, Spliterators.iterator(state), throughIndex, Integer.BYTES * state.estimateSize());
    }

    static <T> Update<T> createUnavailable() {
      return new Update<>(false, Collections.emptyIterator(), 0, 0);
    }
  }
}
