package org.netquorum.storage;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.netquorum.consensus.log.LogEntry;

/**
 * The unit of writing in a segment: one write and one fsync.
 *
 * <pre>
 * batch = salt:i64 checksum:i32 total_bytes:i32 first_index:i64 entry*
 * entry = term:i64 payload_bytes:i32 payload
 * </pre>
 *
 * <p>The checksum is the CRC32C of everything after it.
 */
final class BatchFormat {
  static final int HEADER_BYTES = 24;
  private static final int CHECKSUM_OFFSET = 8;
  private static final int LENGTH_OFFSET = 12;
  private static final int INDEX_OFFSET = 16;
  private static final int ENTRY_HEADER_BYTES = 12;

  /** A decoded batch that occupies {@code totalBytes} of its segment. */
  record Batch(List<LogEntry> entries, int totalBytes) {}

  private BatchFormat() {}

  static int getEncodedBytes(LogEntry entry) {
    return ENTRY_HEADER_BYTES + entry.payload().size();
  }

  static ByteBuffer encode(long salt, long firstIndex, List<LogEntry> entries) {
    int totalBytes = HEADER_BYTES + entries.stream().mapToInt(BatchFormat::getEncodedBytes).sum();
    ByteBuffer bytes = ByteBuffer.allocate(totalBytes);
    bytes.putLong(salt).putInt(0).putInt(totalBytes).putLong(firstIndex);
    for (LogEntry entry : entries) {
      entry.payload().copyTo(bytes.putLong(entry.term()).putInt(entry.payload().size()));
    }
    return bytes.putInt(CHECKSUM_OFFSET, computeChecksum(bytes, 0, totalBytes)).flip();
  }

  /**
   * Returns null unless an intact batch with this salt and first index starts at {@code offset}.
   */
  static @Nullable Batch decode(ByteBuffer bytes, int offset, long salt, long firstIndex) {
    if (bytes.limit() - offset < HEADER_BYTES
        || bytes.getLong(offset) != salt
        || bytes.getLong(offset + INDEX_OFFSET) != firstIndex) {
      return null;
    }
    int totalBytes = bytes.getInt(offset + LENGTH_OFFSET);
    if (totalBytes < HEADER_BYTES
        || totalBytes > bytes.limit() - offset
        || bytes.getInt(offset + CHECKSUM_OFFSET) != computeChecksum(bytes, offset, totalBytes)) {
      return null;
    }
    ByteBuffer body = bytes.slice(offset + HEADER_BYTES, totalBytes - HEADER_BYTES);
    List<LogEntry> entries = new ArrayList<>();
    while (body.remaining() >= ENTRY_HEADER_BYTES) {
      long term = body.getLong();
      int payloadBytes = body.getInt();
      if (payloadBytes < 0 || payloadBytes > body.remaining()) {
        return null;
      }
      entries.add(
          new LogEntry(firstIndex + entries.size(), term, ByteString.copyFrom(body, payloadBytes)));
    }
    return body.hasRemaining() ? null : new Batch(entries, totalBytes);
  }

  /**
   * Returns whether the writer started a batch after the one at {@code offset}, which it does only
   * once that one is durable.
   */
  static boolean hasLaterBatch(ByteBuffer bytes, int offset, long salt) {
    for (int start = offset + 1; start <= bytes.limit() - Long.BYTES; start++) {
      if (bytes.getLong(start) == salt) {
        return true;
      }
    }
    return false;
  }

  private static int computeChecksum(ByteBuffer bytes, int offset, int totalBytes) {
    return DataDirectory.computeChecksum(bytes, offset + LENGTH_OFFSET, totalBytes - LENGTH_OFFSET);
  }
}
