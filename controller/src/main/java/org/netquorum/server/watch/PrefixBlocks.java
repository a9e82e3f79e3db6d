package org.netquorum.server.watch;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.netquorum.model.EncodedRecord;
import org.netquorum.model.RecordCopy;

/**
 * The blocks of a copy that may have an id with one of some prefixes. One pass finds them for all
 * watchers of the copy. Immutable after its construction.
 */
final class PrefixBlocks {
  private static final long HASH_FACTOR = 0x9e3779b97f4a7c15L;

  /** Prefixes with equal hashes share their blocks, which only costs time. */
  private final Long2ObjectMap<BitSet> blocksByHash = new Long2ObjectOpenHashMap<>();

  PrefixBlocks(RecordCopy records, List<byte[]> prefixes, int blockSlotCount) {
    BitSet prefixLengths = new BitSet();
    for (byte[] prefix : prefixes) {
      prefixLengths.set(prefix.length);
      blocksByHash.put(hashPrefix(prefix), new BitSet());
    }
    EncodedRecord view = new EncodedRecord();
    for (int slot = 0; slot < records.getSlotLimit(); slot++) {
      if (records.viewRecord(slot, view) != null) {
        addRecord(view, slot / blockSlotCount, prefixLengths);
      }
    }
  }

  private void addRecord(EncodedRecord record, int blockIndex, BitSet prefixLengths) {
    int maxLength = Math.min(record.getIdByteCount(), prefixLengths.length() - 1);
    long hash = 0;
    for (int index = 0; index < maxLength; index++) {
      hash = extendHash(hash, record.getIdByte(index));
      BitSet blocks = prefixLengths.get(index + 1) ? blocksByHash.get(hash) : null;
      if (blocks != null) {
        blocks.set(blockIndex);
      }
    }
  }

  /** {@code prefix} is one of the constructor's, and not empty. The result must not be modified. */
  BitSet getBlocks(byte[] prefix) {
    return Objects.requireNonNull(blocksByHash.get(hashPrefix(prefix)));
  }

  private static long hashPrefix(byte[] prefix) {
    long hash = 0;
    for (byte value : prefix) {
      hash = extendHash(hash, value);
    }
    return hash;
  }

  private static long extendHash(long hash, byte value) {
    return (hash + value) * HASH_FACTOR;
  }
}
