package org.netquorum.consensus.replica;

import org.netquorum.consensus.log.LogStorage;

/**
 * Keeps the cluster version of the storage at least that of everything in it, so that an earlier
 * release refuses the data directory before it reads or changes anything. It exceeds the version of
 * the cluster only while a finalization is undecided.
 */
public final class StoredVersion {
  private final LogStorage storage;

  /** The last term whose log was known to have the stored version. */
  private long requiredTerm;

  public StoredVersion(LogStorage storage) {
    this.storage = storage;
  }

  /** Must precede the storing of entries or a snapshot from a log that has {@code version}. */
  public void requireVersion(int version, long term) {
    if (version >= storage.getClusterVersion()) {
      requiredTerm = Math.max(requiredTerm, term);
    }
    if (version > storage.getClusterVersion()) {
      storage.saveClusterVersion(version);
    }
  }

  /**
   * Undoes a finalization that a later leader has truncated. The local log has {@code version}, and
   * a committed entry of the current {@code term}.
   */
  public void revertTruncatedVersion(int version, long term) {
    if (term > requiredTerm && version < storage.getClusterVersion()) {
      storage.saveClusterVersion(version);
    }
  }
}
