package org.netquorum.consensus.log;

import org.netquorum.consensus.wire.EntryPayload;

/** State that is derived from the entries in the log, committed or not. */
public interface EntryObserver {
  void onAppended(long index, EntryPayload payload);

  /** The entries at and after {@code index} were removed. */
  void onTruncated(long index);
}
