package org.netquorum.server.watch;

import io.grpc.stub.ServerCallStreamObserver;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.netquorum.runtime.ClientId;
import org.netquorum.runtime.FairExecutor;
import org.netquorum.server.api.ApiCall;

/** Sends the full states of one watcher. Only the last message of each has a resume index. */
final class StateSender<T, M> implements AutoCloseable {
  /** A transfer sends the new changes at this interval. */
  private static final long SLICE_NANOS = 250_000_000L;

  /** Bounds the time of one message of a narrow scope, and so the wait of the other watchers. */
  private static final int MAX_VISITS_PER_MESSAGE = 1 << 16;

  /**
   * Full states use at most a quarter of the cores, a message at a time and fairly. Virtual threads
   * are not preempted, so transfers would otherwise starve the watchers that are up to date.
   */
  private static final FairExecutor ENCODERS =
      FairExecutor.createForPool(
          System::nanoTime,
          Thread::startVirtualThread,
          Math.max(1, Runtime.getRuntime().availableProcessors() / 4));

  private record Transfer<T>(SharedState<T> state, StateCopy.Reader<T> reader) {}

  private final ChangeFeed<T, M> feed;
  private final ServerCallStreamObserver<M> stream;
  private final ApiCall call;
  private final ClientId account;
  private final WatchScope scope;
  private final LongSupplier clock;
  private BitSet omittedIndexes = new BitSet();
  private @Nullable Transfer<T> transfer;
  private long chargedBytes;
  private boolean isFirstMessage;
  private boolean isSliced;

  StateSender(
      ChangeFeed<T, M> feed,
      ServerCallStreamObserver<M> stream,
      ApiCall call,
      ClientId account,
      WatchScope scope,
      LongSupplier clock) {
    this.feed = feed;
    this.stream = stream;
    this.call = call;
    this.account = account;
    this.scope = scope;
    this.clock = clock;
  }

  boolean isActive() {
    return transfer != null;
  }

  void startTransfer(SharedState<T> state) {
    // A watcher that is slower than the changes still gets a complete state, without them.
    isSliced = !isActive();
    close();
    transfer = new Transfer<>(state, runInTurn(() -> state.createReader(scope)));
    isFirstMessage = true;
  }

  /** The watcher has got {@code changes}, so the older elements of the copy must not follow. */
  void omitElements(List<T> changes) {
    if (isActive()) {
      changes.forEach(change -> omittedIndexes.set(feed.getElementIndex(change)));
    }
  }

  /** {@code position} is that of the changes sent so far, or 0 within a log entry. */
  void sendSlice(long position) {
    Transfer<T> current = Objects.requireNonNull(transfer);
    StateCopy.Reader<T> reader = current.reader();
    long endNanos = clock.getAsLong() + SLICE_NANOS;
    do {
      StallTimeout.waitUntilReady(
          stream,
          clock,
          () -> {
            current.state().checkOpen();
            setChargedBytes(current.state().getBytesPerWatcher());
          });
      stream.onNext(runInTurn(() -> encodeNextMessage(reader, position)));
      isFirstMessage = false;
    } while (reader.hasRemaining()
        && !stream.isCancelled()
        && (!isSliced || clock.getAsLong() - endNanos < 0));
    if (!reader.hasRemaining()) {
      close();
    }
  }

  private <R> R runInTurn(Supplier<R> work) {
    return CompletableFuture.supplyAsync(work, task -> ENCODERS.execute(account, task)).join();
  }

  private M encodeNextMessage(StateCopy.Reader<T> reader, long position) {
    List<T> elements = readElements(reader);
    return feed.encodeMessage(
        elements, isFirstMessage, reader.hasRemaining() ? 0 : position, scope.getGrant());
  }

  private List<T> readElements(StateCopy.Reader<T> reader) {
    List<T> elements = new ArrayList<>();
    int remainingWeight = feed.getMessageWeight();
    for (int visitCount = 0;
        visitCount < MAX_VISITS_PER_MESSAGE && remainingWeight > 0 && reader.hasRemaining();
        visitCount++) {
      T element = reader.readNext();
      if (element != null && !omittedIndexes.get(feed.getElementIndex(element))) {
        elements.add(element);
        remainingWeight -= feed.getWeight(element);
      }
    }
    return elements;
  }

  private void setChargedBytes(long byteCount) {
    if (byteCount != chargedBytes) {
      call.addBytes(byteCount - chargedBytes);
      chargedBytes = byteCount;
    }
  }

  @Override
  public void close() {
    if (transfer != null) {
      transfer.state().release();
      transfer = null;
      omittedIndexes = new BitSet();
      setChargedBytes(0);
    }
  }
}
