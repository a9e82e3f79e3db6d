package org.netquorum.reservation.state;

import com.google.common.base.Throwables;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import org.netquorum.model.EncodedRecord;

/**
 * Adds the records of a snapshot to a new store. While the caller parses further ones, one thread
 * stores and books each batch and another indexes it, both in the order of the snapshot
 * (journal/national-recovery.md). A snapshot of less than one batch starts no thread.
 */
final class RecordLoader {
  static final int BATCH_SIZE = 4096;

  private static final int MAX_PENDING_BATCH_COUNT = 4;

  private final RecordStore store;
  private final ArrayDeque<CompletableFuture<Void>> pendingBatches = new ArrayDeque<>();
  private CompletableFuture<Void> stored = CompletableFuture.completedFuture(null);
  private CompletableFuture<Void> indexed = CompletableFuture.completedFuture(null);
  private List<int[]> batch = new ArrayList<>();

  RecordLoader(RecordStore store) {
    this.store = store;
  }

  /** Copies {@code record}. The caller must not use the store until {@link #finishLoading}. */
  void addRecord(EncodedRecord record) {
    batch.add(record.toArray());
    if (batch.size() < BATCH_SIZE) {
      return;
    }
    List<int[]> records = batch;
    batch = new ArrayList<>(BATCH_SIZE);
    stored = stored.thenRunAsync(() -> storeRecords(records), Thread::startVirtualThread);
    indexed = indexed.thenRunAsync(() -> indexRecords(records), Thread::startVirtualThread);
    pendingBatches.add(CompletableFuture.allOf(stored, indexed));
    awaitBatches(MAX_PENDING_BATCH_COUNT);
  }

  void finishLoading() {
    awaitBatches(/* maxPendingCount= */ 0);
    storeRecords(batch);
    indexRecords(batch);
    store.loadAllLabels();
  }

  private void storeRecords(List<int[]> records) {
    visitRecords(records, store::loadRecord);
  }

  private void indexRecords(List<int[]> records) {
    visitRecords(records, record -> store.index.replaceRecord(record.getSlot(), null, record));
  }

  private static void visitRecords(List<int[]> records, Consumer<EncodedRecord> action) {
    EncodedRecord view = new EncodedRecord();
    records.forEach(data -> action.accept(view.wrap(data, 0)));
  }

  private void awaitBatches(int maxPendingCount) {
    try {
      while (pendingBatches.size() > maxPendingCount) {
        pendingBatches.remove().join();
      }
    } catch (CompletionException failure) {
      Throwables.throwIfUnchecked(Objects.requireNonNullElse(failure.getCause(), failure));
      throw failure;
    }
  }
}
