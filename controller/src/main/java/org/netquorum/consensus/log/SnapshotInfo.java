package org.netquorum.consensus.log;

/**
 * A stored snapshot, which covers the log through the entry at {@code index}.
 *
 * @param sizeBytes the length of the content, without the storage's own framing
 * @param checksum the CRC32C of the whole content
 */
public record SnapshotInfo(long index, long term, long sizeBytes, int checksum) {}
