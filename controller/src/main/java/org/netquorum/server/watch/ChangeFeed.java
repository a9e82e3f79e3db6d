package org.netquorum.server.watch;

import com.google.common.collect.Iterators;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.ApiException;
import org.netquorum.api.Reason;
import org.netquorum.consensus.HeldReplies;
import org.netquorum.consensus.ReplicatedLog;
import org.netquorum.model.Grant;
import org.netquorum.model.ReservationTable;
import org.netquorum.model.StateClass;
import org.netquorum.reservation.RemovalBarrier;
import org.netquorum.runtime.Scheduler;
import org.netquorum.server.api.ApiCall;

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
   * Every watcher may hold a message as objects, and the server library retains the first of each
   * stream. This keeps them within a sixteenth of the heap. A message that completes a log entry
   * may have twice the weight, since a watcher that disconnects within an entry needs the full
   * state.
   */
  private static final int MESSAGE_WEIGHT = Math.clamp(HEAP_BYTES >> 21, 1, 2000);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

  /** A transfer of the full state sends the new changes at this interval. */
  private static final long TRANSFER_SLICE_NANOS = 250_000_000L;

  private static final long HEARTBEAT_NANOS = 1_000_000_000L;
  private static final long QUORUM_TIMEOUT_NANOS = 2_000_000_000L;

  private final Scheduler stateThread;
  private final ReplicatedLog log;
  private final StateClass stateClass;
  private final ChangeBuffer<T> buffer;

  private final HeldReplies heldUpdates;
  private final RemovalBarrier removals;
  private final StateTransfers transfers = new StateTransfers(HEAP_BYTES / 16);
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
    this.log = log;
    this.stateClass = stateClass;
  }

  /** Captures the full state on the state thread; the watcher's thread reads and closes it. */
  abstract Stream<T> captureState();

  /** Returns a key that is equal for the changes that supersede each other for {@code grant}. */
  abstract Object decodeKey(int[] encodedChange, Grant grant);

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

  /** Returns the memory that the result of {@link #captureState} holds per element. */
  int getCapturedElementBytes() {
    return Integer.BYTES;
  }

  /** Returns the approximate size of {@code change} in a message, in KiB and at least 1. */
  int getWeight(T change) {
    return 1;
  }

  /** Returns a {@code resume_index} minus its log index. State thread only. */
  abstract long getPositionOffset();

  /** Returns whether a watcher with {@code grant} gets {@code change}. */
  boolean isIncluded(T change, Grant grant) {
    return true;
  }

  abstract M encodeMessage(List<T> changes, boolean reset, long resumeIndex, Grant grant);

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
    ApiCall call = ApiCall.getCurrent();
    ServerCallStreamObserver<M> stream = (ServerCallStreamObserver<M>) observer;
    // Without a handler, sending to a cancelled stream throws.
    stream.setOnCancelHandler(() -> {});
    Thread watcher =
        Thread.ofVirtual()
            .name("watch")
            .unstarted(() -> {
              try (StateSender sender = new StateSender(stream, call)) {
                sendChanges(resumeIndex, stream, call.getGrant(), sender);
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
  private void sendChanges(
      long resumeIndex, ServerCallStreamObserver<M> stream, Grant grant, StateSender sender)
      throws InterruptedException {
    Cursor cursor = new Cursor(resumeIndex, 0, false, null);
    long progressNanos = stateThread.getNanos();
    long sendNanos = progressNanos - HEARTBEAT_NANOS;
    while (!stream.isCancelled() && stateThread.getNanos() - progressNanos < QUORUM_TIMEOUT_NANOS) {
      Cursor current = cursor;
      CompletableFuture<Update<T>> pending = new CompletableFuture<>();
      boolean mayWait = stateThread.getNanos() - progressNanos < QUORUM_TIMEOUT_NANOS / 2;
      stateThread.execute(() -> readUpdate(current, grant, mayWait, pending));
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
        }
        case FullState<T> state -> {
          sender.startTransfer(state);
          cursor = new Cursor(state.position(), 0, true, null);
        }
        case Changes<T>(ChangeBuffer.Batch<T> batch, long batchPosition) -> {
          List<T> included =
              batch.changes().stream().filter(change -> isIncluded(change, grant)).toList();
          sender.omitElements(batch.changes());
          boolean hasPosition = !batch.isPartial() && !sender.isActive();
          boolean endsPartialEntry = cursor.partialCount() > 0 && !batch.isPartial();
          if (!included.isEmpty()
              || endsPartialEntry
              || stateThread.getNanos() - sendNanos >= HEARTBEAT_NANOS) {
            StallTimeout.waitUntilReady(stream, stateThread::getNanos);
            stream.onNext(encodeMessage(included, false, hasPosition ? batchPosition : 0, grant));
            sendNanos = stateThread.getNanos();
          }
          cursor =
              batch.isPartial()
                  ? new Cursor(
                      batchPosition,
                      cursor.partialCount() + batch.changes().size(),
                      true,
                      cursor.backlog())
                  : new Cursor(batchPosition, 0, true, null);
          hasBacklog = batch.changes().stream().mapToInt(this::getWeight).sum() >= MESSAGE_WEIGHT;
          progressNanos = stateThread.getNanos();
        }
      }
      if (sender.isActive() && !hasBacklog && !(update instanceof Unavailable<T>)) {
        sender.sendSlice(cursor.partialCount() > 0 ? 0 : cursor.position());
        sendNanos = stateThread.getNanos();
        progressNanos = sendNanos;
      } else if (!hasBacklog) {
        Thread.sleep(POLL_INTERVAL);
      }
    }
  }

  /** Sends the full states of one watcher. Only the last message of each has a resume index. */
  private final class StateSender implements AutoCloseable {
    private final ServerCallStreamObserver<M> stream;
    private final ApiCall call;
    private final BitSet omittedIndexes = new BitSet();
    private @Nullable FullState<T> state;
    private Iterator<T> remaining = Collections.emptyIterator();
    private long copyBytes;
    private boolean isFirstMessage;
    private boolean isSliced;

    StateSender(ServerCallStreamObserver<M> stream, ApiCall call) {
      this.stream = stream;
      this.call = call;
    }

    boolean isActive() {
      return state != null;
    }

    void startTransfer(FullState<T> next) {
      // A watcher that is slower than the changes still gets a complete state, without them.
      isSliced = !isActive();
      close();
      state = next;
      copyBytes = getCapturedElementBytes() * next.elements().estimateSize();
      call.addBytes(copyBytes);
      Grant grant = call.getGrant();
      remaining =
          Iterators.filter(
              Spliterators.iterator(next.elements()), change -> isIncluded(change, grant));
      isFirstMessage = true;
    }

    void omitElements(List<T> changes) {
      if (isActive()) {
        changes.forEach(change -> omittedIndexes.set(getElementIndex(change)));
      }
    }

    /** {@code position} is that of the changes sent so far, or 0 within a log entry. */
    void sendSlice(long position) {
      StateTransfers.Transfer transfer = Objects.requireNonNull(state).transfer();
      long endNanos = stateThread.getNanos() + TRANSFER_SLICE_NANOS;
      do {
        StallTimeout.waitUntilReady(stream, stateThread::getNanos, transfer::checkOpen);
        List<T> changes = readElements();
        stream.onNext(
            encodeMessage(
                changes, isFirstMessage, remaining.hasNext() ? 0 : position, call.getGrant()));
        isFirstMessage = false;
      } while (remaining.hasNext()
          && !stream.isCancelled()
          && (!isSliced || stateThread.getNanos() - endNanos < 0));
      if (!remaining.hasNext()) {
        close();
      }
    }

    private List<T> readElements() {
      List<T> elements = new ArrayList<>();
      for (int weight = 0; remaining.hasNext() && weight < MESSAGE_WEIGHT; ) {
        T element = remaining.next();
        if (!omittedIndexes.get(getElementIndex(element))) {
          elements.add(element);
          weight += getWeight(element);
        }
      }
      return elements;
    }

    @Override
    public void close() {
      if (state != null) {
        state.close();
        state = null;
        remaining = Collections.emptyIterator();
        omittedIndexes.clear();
        call.addBytes(-copyBytes);
      }
    }
  }

  /**
   * A position ahead of the log is awaited while {@code mayWait}, since this controller may lag.
   * After that it is taken for an index of another cluster, which gets the full state.
   */
  private void readUpdate(
      Cursor cursor, Grant grant, boolean mayWait, CompletableFuture<Update<T>> result) {
    long afterIndex = cursor.position() <= 0 ? 0 : cursor.position() - getPositionOffset();
    boolean isAhead = afterIndex > log.getAppliedIndex();
    if (!log.isReady() || hasGap || (isAhead && mayWait)) {
      result.complete(new Unavailable<>());
      return;
    }
    if (afterIndex <= 0 || isAhead) {
      runAfterRead(result, () -> readFullState(result));
    } else if (!cursor.isStarted()) {
      runAfterRead(result, () -> readBacklog(afterIndex, grant, result));
    } else {
      ChangeBuffer.Backlog backlog = cursor.backlog();
      ChangeBuffer.Batch<T> batch =
          backlog != null
              ? buffer.readBacklog(backlog, cursor.partialCount(), MESSAGE_WEIGHT)
              : buffer.readChanges(
                  afterIndex,
                  cursor.partialCount(),
                  removals.limitIndex(log.getVisibleIndex(stateClass)),
                  MESSAGE_WEIGHT);
      if (batch == null) {
        runAfterRead(result, () -> readFullState(result));
      } else {
        result.complete(new Changes<>(batch, batch.throughIndex() + getPositionOffset()));
      }
    }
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

  private void readBacklog(long afterIndex, Grant grant, CompletableFuture<Update<T>> result) {
    Resumption<T> resumption =
        new Resumption<>(
            buffer.findBacklog(
                afterIndex, log.getAppliedIndex(), change -> decodeKey(change, grant)));
    completeWhenVisible(result, resumption);
  }

  private void readFullState(CompletableFuture<Update<T>> result) {
    Stream<T> copy = captureState();
    Spliterator<T> elements = copy.spliterator();
    FullState<T> state =
        new FullState<>(
            copy,
            elements,
            transfers.openTransfer(elements.estimateSize()),
            log.getAppliedIndex() + getPositionOffset());
    var _ =
        result.thenAccept(update -> {
          if (update instanceof Unavailable<T>) {
            state.close();
          }
        });
    completeWhenVisible(result, state);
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

  /** What a watcher sends next. */
  private sealed interface Update<T> {}

  /** The controller has no quorum, or has not yet reached the watcher's index. */
  private record Unavailable<T>() implements Update<T> {}

  private record Resumption<T>(ChangeBuffer.Backlog backlog) implements Update<T> {}

  private record Changes<T>(ChangeBuffer.Batch<T> batch, long position) implements Update<T> {}

  private record FullState<T>(
      Stream<T> copy, Spliterator<T> elements, StateTransfers.Transfer transfer, long position)
      implements Update<T>, AutoCloseable {
    @Override
    public void close() {
      copy.close();
      transfer.close();
    }
  }
}
