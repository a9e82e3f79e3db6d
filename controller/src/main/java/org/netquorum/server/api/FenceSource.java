package org.netquorum.server.api;

import java.util.concurrent.CompletableFuture;
import org.netquorum.runtime.WriteFence;
import org.netquorum.transport.ProcessClock;

/** The positions from which fences are made. Callable from any thread. */
public interface FenceSource {
  /** For a server whose services have no log. */
  FenceSource WITHOUT_LOG =
      new FenceSource() {
        @Override
        public long getNanos() {
          return ProcessClock.getNanos();
        }

        @Override
        public long getHistoryKey() {
          return 0;
        }

        @Override
        public WriteFence getFenceAt(long nanos) {
          return new WriteFence(0, 0, nanos, /* isFromCaller= */ false);
        }

        @Override
        public CompletableFuture<WriteFence> readFenceAt(long nanos) {
          return CompletableFuture.completedFuture(getFenceAt(nanos));
        }

        @Override
        public CompletableFuture<?> awaitCompletedWrites() {
          return CompletableFuture.completedFuture(true);
        }

        @Override
        public long getMinimumTimeoutNanos() {
          return 0;
        }
      };

  /**
   * Identifies the cluster and its last recovery by {@code accept-disks}, which can reuse log
   * indexes. A position that was read before it belongs to that history.
   */
  long getHistoryKey();

  /** Returns the time of the process, to which all times of this interface refer. */
  long getNanos();

  /** Returns a position that this controller had applied by the past time {@code nanos}. */
  WriteFence getFenceAt(long nanos);

  /**
   * Waits until {@code nanos}, and returns a position that this controller or the leader had
   * applied by then. Never fails.
   */
  CompletableFuture<WriteFence> readFenceAt(long nanos);

  /** Completes once every write that was answered before is applied, or with {@code NO_QUORUM}. */
  CompletableFuture<?> awaitCompletedWrites();

  /** Returns the time after the arrival of a request up to which its fence may be renewed. */
  long getMinimumTimeoutNanos();
}
