package org.netquorum.model;

import org.jspecify.annotations.Nullable;

/** The encoded records as of one log index. Any thread may read them until the copy is closed. */
public interface RecordCopy extends AutoCloseable {
  /** Returns the highest used slot plus 1. */
  int getSlotLimit();

  /** Points {@code view} at the record and returns it, or null for an empty slot. */
  @Nullable EncodedRecord viewRecord(int slot, EncodedRecord view);

  @Override
  void close();
}
