package org.netquorum.reservation.state;

import com.google.protobuf.ByteString;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.netquorum.reservation.wire.InventoryChunk;

/** The inventory changes whose last chunk is not applied yet. */
final class InventoryUploads {
  private static final int MAX_UPLOADS = 4;

  /** The data so far and the next sequence number of each upload, least recently extended first. */
  private final LinkedHashMap<Long, InventoryChunk> uploads = new LinkedHashMap<>();

  /**
   * Returns the upload's data up to and including {@code chunk}, or null if it is out of sequence.
   */
  @Nullable ByteString addChunk(InventoryChunk chunk) {
    InventoryChunk earlier =
        Objects.requireNonNullElse(
            uploads.remove(chunk.getUploadId()), InventoryChunk.getDefaultInstance());
    if (earlier.getSequence() != chunk.getSequence()) {
      return null;
    }
    ByteString data = earlier.getData().concat(chunk.getData());
    if (!chunk.getLast()) {
      uploads.put(
          chunk.getUploadId(),
          chunk.toBuilder().setSequence(chunk.getSequence() + 1).setData(data).build());
      if (uploads.size() > MAX_UPLOADS) {
        uploads.pollFirstEntry();
      }
    }
    return data;
  }

  List<InventoryChunk> capture() {
    return List.copyOf(uploads.values());
  }

  void load(List<InventoryChunk> stored) {
    stored.forEach(upload -> uploads.put(upload.getUploadId(), upload));
  }
}
