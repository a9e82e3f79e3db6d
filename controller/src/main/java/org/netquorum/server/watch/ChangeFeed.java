package org.netquorum.server.watch;

import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.ApiException;
import org.netquorum.api.Reason;
import org.netquorum.consensus.HeldReplies;
import org.netquorum.consensus.ReplicatedLog;
import org.netquorum.model.Grant;
import org.netquorum.model.ReservationTable;
import org.netquorum.model.StateClass;
import org.netquorum.reservation.RemovalBarrier;
import org.netquorum.runtime.Caller;
import org.netquorum.runtime.FairExecutor;
import org.netquorum.runtime.Scheduler;
import org.netquorum.server.api.ApiCall;
import org.netquorum.server.api.Callers;

/**
 * Streams the visible changes of one class. Each watcher has a virtual thread that waits for the
 * transport's flow control; a watcher that falls behind the buffer gets the full state again.
 *
 * <p>A long transfer of the full state includes the changes since its capture, and omits what they
 * supersede, so the watcher need not finish it before the buffer wraps
 * (journal/national-watches.md).
 *
 * <p>A stream starts with a linearizable read, and skips the changes that were superseded by then.
 * It therefore shows nothing older than a reply that preceded its start.
 *
 * @param <T> an immutable change
 * @param <M> a message of the stream
 */
public abstract class ChangeFeed<T, M> {
  private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();
  private static final long BUFFER_BYTES = Math.max(16 << 20, HEAP_BYTES / 64);

  /** As many changes of a typical reservation as {@code BUFFER_BYTES} hold. */
  private static final int BUFFER_CAPACITY = (int) Math.min(1 << 20, BUFFER_BYTES / 256);

  /**
   * Every watcher may hold a message, and the server library retains the first of each stream. This
   * keeps those of {@code FULL_WEIGHT_WATCHER_COUNT} within a sixteenth of the heap. A message that
   * completes a log entry may have twice the weight, since a watcher that disconnects within an
   * entry needs the full state.
   */
  private static final int MESSAGE_WEIGHT = Math.clamp(HEAP_BYTES >> 21, 1, 2000);

  private static final int FULL_WEIGHT_WATCHER_COUNT = 128;
  private static final long MIN_POLL_INTERVAL_NANOS = 10_000_000L;

  /** All watchers together poll the state thread at most 5,000 times a second. */
  private static final long POLL_NANOS_PER_WATCHER = 200_000;

  /**
   * Copies of the full state are 250 ms apart per million elements, so that watchers share them.
   */
  private static final long CAPTURE_SPACING_NANOS_PER_ELEMENT = 250;

  private static final long MAX_CAPTURE_SPACING_NANOS = 500_000_000L;

  private static final long HEARTBEAT_NANOS = 1_000_000_000L;
  private static final long QUORUM_TIMEOUT_NANOS = 2_000_000_000L;

  private final Scheduler stateThread;
  private final FairExecutor bufferReads;
  private final ReplicatedLog log;
  private final StateClass stateClass;
  private final ChangeBuffer<T> buffer;

  private final HeldReplies heldUpdates;
  private final RemovalBarrier removals;
  private final StateTransfers transfers = new StateTransfers(HEAP_BYTES / 16);
  private final AtomicInteger watcherCount = new AtomicInteger();

  /** The watchers that have had their linearizable read, and share the next copy. */
  private List<CaptureWaiter<T>> captureWaiters = new ArrayList<>();

  private long lastCaptureNanos;
  private long captureSpacingNanos;
  private boolean hasGap;

  /** {@code decoder} is that of the {@link ChangeBuffer}. */
  ChangeFeed(
      Scheduler stateThread,
      ReplicatedLog log,
      ReservationTable table,
      StateClass stateClass,
      Function<int[], T> decoder) {
    buffer = new ChangeBuffer<>(BUFFER_CAPACITY, BUFFER_BYTES, decoder, this::getWeight);
    heldUpdates = new HeldReplies(log, stateClass);
    removals = RemovalBarrier.trackRemovals(stateThread, log, table);
    this.stateThread = stateThread;
    bufferReads = FairExecutor.createForThread(stateThread);
    this.log = log;
    this.stateClass = stateClass;
  }

  /** Runs on the state thread. {@code scopes} are those of the copy's watchers. */
  abstract StateCopy<T> captureState(List<WatchScope> scopes);

  /**
   * Returns a key that is equal for the changes that supersede each other, or null for a change
   * outside {@code scope}.
   */
  abstract @Nullable Object decodeKey(int[] encodedChange, WatchScope scope);

  /** Returns the position in the full state of the element that {@code change} replaces. */
  abstract int getElementIndex(T change);

  /** Returns whether a reply may have shown a change of this state that is not visible yet. */
  boolean needsCommittedEntries() {
    return false;
  }

  /** No stream starts while this is false. */
  boolean isStateReadable() {
    return true;
  }

  /** Returns the approximate size of {@code change} in a message, in KiB and at least 1. */
  int getWeight(T change) {
    return 1;
  }

  /** Returns a {@code resume_index} minus its log index. State thread only. */
  abstract long getPositionOffset();

  boolean isIncluded(T change, WatchScope scope) {
    return true;
  }

  abstract M encodeMessage(List<T> changes, boolean reset, long resumeIndex, Grant grant);

  /** Returns the weight at which a message ends. Callable from any thread. */
  final int getMessageWeight() {
    int sharingCount = Math.max(FULL_WEIGHT_WATCHER_COUNT, watcherCount.get());
    return Math.ceilDiv(MESSAGE_WEIGHT * FULL_WEIGHT_WATCHER_COUNT, sharingCount);
  }

  final void addChange(long index, int[] encodedChange) {
    System.arraycopy(
        encodedChange, 0, allocateChange(index, encodedChange.length), 0, encodedChange.length);
  }

  /** See {@link ChangeBuffer#allocateChange}. */
  final int[] allocateChange(long index, int length) {
    transfers.addChange((long) Integer.BYTES * length);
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
    startWatch(resumeIndex, "", observer);
  }

  public final void startWatch(long resumeIndex, String idPrefix, StreamObserver<M> observer) {
    ApiCall call = ApiCall.getCurrent();
    Caller caller = Callers.getCurrent();
    WatchScope scope = new WatchScope(call.getGrant(), idPrefix);
    ServerCallStreamObserver<M> stream = (ServerCallStreamObserver<M>) observer;
    // Without a handler, sending to a cancelled stream throws.
    stream.setOnCancelHandler(() -> {});
    Thread watcher =
        Thread.ofVirtual()
            .name("watch")
            .unstarted(() -> {
              watcherCount.incrementAndGet();
              try (var sender =
                  new StateSender<>(
                      this, stream, call, caller.account(), scope, stateThread::getNanos)) {
                sendChanges(caller, resumeIndex, stream, scope, sender);
                stream.onError(
                    new ApiException(
                            Reason.NO_QUORUM,
                            "this controller has no quorum; resume the watch on another one")
                        .toStatusException());
              } catch (ApiException e) {
                stream.onError(e.toStatusException());
              } catch (InterruptedException e) {
                stream.onError(e);
              } finally {
                watcherCount.decrementAndGet();
              }
            });
    stream.setOnReadyHandler(() -> LockSupport.unpark(watcher));
    watcher.start();
  }

  /** Returns when the stream is cancelled or the log has been unavailable for too long. */
  private void sendChanges(
      Caller caller,
      long resumeIndex,
      ServerCallStreamObserver<M> stream,
      WatchScope scope,
      StateSender<T, M> sender)
      throws InterruptedException {
    Cursor cursor = new Cursor(resumeIndex, 0, false, null);
    long progressNanos = stateThread.getNanos();
    long sendNanos = progressNanos - HEARTBEAT_NANOS;
    while (!stream.isCancelled() && stateThread.getNanos() - progressNanos < QUORUM_TIMEOUT_NANOS) {
      Cursor current = cursor;
      CompletableFuture<Update<T>> pending = new CompletableFuture<>();
      boolean mayWait = stateThread.getNanos() - progressNanos < QUORUM_TIMEOUT_NANOS / 2;
      int messageWeight = getMessageWeight();
      bufferReads.execute(
          caller,
          () -> readUpdate(current, scope, messageWeight, mayWait, pending),
          _ -> pending.complete(new Unavailable<>()));
      Update<T> update =
          pending
              .completeOnTimeout(new Unavailable<>(), QUORUM_TIMEOUT_NANOS, TimeUnit.NANOSECONDS)
              .join();
      boolean hasBacklog = false;
      switch (update) {
        case Unavailable<T> _ -> {}
        case Resumption<T>(ChangeBuffer.Backlog backlog) -> {
          cursor = new Cursor(cursor.position(), 0, true, backlog);
          hasBacklog = true;
          progressNanos = stateThread.getNanos();
          sendNanos = progressNanos;
        }
        case FullState<T>(SharedState<T> state) -> {
          sender.startTransfer(state);
          cursor = new Cursor(state.getPosition(), 0, true, null);
        }
        case Changes<T>(ChangeBuffer.Batch<T> batch, long batchPosition, var backlog) -> {
          List<T> included =
              batch.changes().stream().filter(change -> isIncluded(change, scope)).toList();
          sender.omitElements(included);
          boolean hasPosition = !batch.isPartial() && !sender.isActive();
          boolean endsPartialEntry =
              (cursor.partialCount() > 0 || cursor.backlog() != null) && !batch.isPartial();
          if (!included.isEmpty()
              || endsPartialEntry
              || stateThread.getNanos() - sendNanos >= HEARTBEAT_NANOS) {
            StallTimeout.waitUntilReady(stream, stateThread::getNanos);
            stream.onNext(
                encodeMessage(included, false, hasPosition ? batchPosition : 0, scope.getGrant()));
            sendNanos = stateThread.getNanos();
          }
          cursor =
              batch.isPartial()
                  ? new Cursor(
                      batchPosition, cursor.partialCount() + batch.changes().size(), true, backlog)
                  : new Cursor(batchPosition, 0, true, null);
          hasBacklog =
              batch.isPartial()
                  || batch.changes().stream().mapToInt(this::getWeight).sum() >= messageWeight;
          progressNanos = stateThread.getNanos();
        }
      }
      if (sender.isActive() && !hasBacklog && !(update instanceof Unavailable<T>)) {
        sender.sendSlice(cursor.partialCount() > 0 ? 0 : cursor.position());
        sendNanos = stateThread.getNanos();
        progressNanos = sendNanos;
      } else if (!hasBacklog) {
        sleepUntilNextPoll();
      }
    }
  }

  /** All watchers poll together, so that they share wake-ups, encodings and socket writes. */
  private void sleepUntilNextPoll() throws InterruptedException {
    long intervalNanos =
        Math.max(MIN_POLL_INTERVAL_NANOS, watcherCount.get() * POLL_NANOS_PER_WATCHER);
    Thread.sleep(
        Duration.ofNanos(intervalNanos - Math.floorMod(stateThread.getNanos(), intervalNanos)));
  }

  /**
   * A position ahead of the log is awaited while {@code mayWait}, since this controller may lag.
   * After that it is taken for an index of another cluster, which gets the full state.
   */
  private void readUpdate(
      Cursor cursor,
      WatchScope scope,
      int messageWeight,
      boolean mayWait,
      CompletableFuture<Update<T>> result) {
    long afterIndex = cursor.position() <= 0 ? 0 : cursor.position() - getPositionOffset();
    boolean isAhead = afterIndex > log.getAppliedIndex();
    if (!log.isReady() || hasGap || (isAhead && mayWait)) {
      result.complete(new Unavailable<>());
      return;
    }
    if (afterIndex <= 0 || isAhead) {
      runAfterRead(result, () -> readFullState(scope, result));
    } else if (!cursor.isStarted()) {
      runAfterRead(
          result,
          () ->
              completeWhenVisible(
                  result, new Resumption<>(buffer.findBacklog(afterIndex, log.getAppliedIndex()))));
    } else {
      Changes<T> changes = readChanges(cursor, afterIndex, scope, messageWeight);
      if (changes == null) {
        runAfterRead(result, () -> readFullState(scope, result));
      } else {
        result.complete(changes);
      }
    }
  }

  /** Returns null if the buffer no longer holds the changes after {@code cursor}. */
  private @Nullable Changes<T> readChanges(
      Cursor cursor, long afterIndex, WatchScope scope, int messageWeight) {
    ChangeBuffer.Backlog backlog = cursor.backlog();
    if (backlog != null) {
      var next = buffer.readBacklog(backlog, scope, this::decodeKey, messageWeight);
      return next == null ? null : createChanges(next.batch(), next.remainder());
    }
    long visibleIndex = removals.limitIndex(log.getVisibleIndex(stateClass));
    var batch = buffer.readChanges(afterIndex, cursor.partialCount(), visibleIndex, messageWeight);
    return batch == null ? null : createChanges(batch, /* remainder= */ null);
  }

  private Changes<T> createChanges(
      ChangeBuffer.Batch<T> batch, ChangeBuffer.@Nullable Backlog remainder) {
    return new Changes<>(batch, batch.throughIndex() + getPositionOffset(), remainder);
  }

  /** The read keeps a watcher that comes from another controller from going back in time. */
  private void runAfterRead(CompletableFuture<Update<T>> result, Runnable action) {
    log.read(
        stateClass,
        ReplicatedLog.ALL_KEYS,
        this::needsCommittedEntries,
        confirmed -> {
          if (confirmed && isStateReadable()) {
            action.run();
          } else {
            result.complete(new Unavailable<>());
          }
        });
  }

  private void readFullState(WatchScope scope, CompletableFuture<Update<T>> result) {
    captureWaiters.add(new CaptureWaiter<>(scope, result));
    if (captureWaiters.size() > 1) {
      return;
    }
    long elapsedNanos = stateThread.getNanos() - lastCaptureNanos;
    if (captureSpacingNanos > 0 && elapsedNanos < captureSpacingNanos) {
      stateThread.schedule(captureSpacingNanos - elapsedNanos, this::shareFullState);
    } else {
      shareFullState();
    }
  }

  private void shareFullState() {
    List<CompletableFuture<Update<T>>> results =
        captureWaiters.stream().map(CaptureWaiter::result).toList();
    List<WatchScope> scopes = captureWaiters.stream().map(CaptureWaiter::scope).toList();
    captureWaiters = new ArrayList<>();
    if (!isStateReadable()) {
      results.forEach(result -> result.complete(new Unavailable<>()));
      return;
    }
    StateCopy<T> copy = captureState(scopes);
    lastCaptureNanos = stateThread.getNanos();
    captureSpacingNanos =
        Math.min(
            copy.getElementCount() * CAPTURE_SPACING_NANOS_PER_ELEMENT, MAX_CAPTURE_SPACING_NANOS);
    SharedState<T> state =
        new SharedState<>(
            copy,
            transfers.openTransfer(copy.getElementCount()),
            log.getAppliedIndex() + getPositionOffset(),
            results.size());
    for (CompletableFuture<Update<T>> result : results) {
      var _ =
          result.thenAccept(update -> {
            if (update instanceof Unavailable<T>) {
              state.release();
            }
          });
      completeWhenVisible(result, new FullState<>(state));
    }
  }

  private void completeWhenVisible(CompletableFuture<Update<T>> result, Update<T> update) {
    long index = log.getAppliedIndex();
    removals.runAfterRemovals(
        () -> heldUpdates.runWhenVisible(index, result, () -> result.complete(update)));
  }

  /**
   * @param partialCount the number of changes after {@code position} that were sent
   * @param isStarted whether the stream has had its linearizable read
   * @param backlog what a resumed stream has yet to send through the index of that read
   */
  private record Cursor(
      long position, int partialCount, boolean isStarted, ChangeBuffer.@Nullable Backlog backlog) {}

  private record CaptureWaiter<T>(WatchScope scope, CompletableFuture<Update<T>> result) {}

  /** What a watcher sends next. */
  private sealed interface Update<T> {}

  /** The controller has no quorum, or has not yet reached the watcher's index. */
  private record Unavailable<T>() implements Update<T> {}

  private record Resumption<T>(ChangeBuffer.Backlog backlog) implements Update<T> {}

  private record Changes<T>(
      ChangeBuffer.Batch<T> batch, long position, ChangeBuffer.@Nullable Backlog remainder)
      implements Update<T> {}

  private record FullState<T>(SharedState<T> state) implements Update<T> {}
}
