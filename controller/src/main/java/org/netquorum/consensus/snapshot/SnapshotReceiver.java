package org.netquorum.consensus.snapshot;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.Map;
import org.netquorum.consensus.Timing;
import org.netquorum.consensus.log.LogStorage;
import org.netquorum.consensus.log.WireCodec;
import org.netquorum.consensus.replica.Replica;
import org.netquorum.consensus.wire.ChunkReply;
import org.netquorum.consensus.wire.ChunkRequest;
import org.netquorum.consensus.wire.PeerMessage;
import org.netquorum.consensus.wire.SnapshotRecord;

/**
 * Pulls an offered snapshot in chunks, several at a time on a fast link. The leader repeats its
 * offer with every heartbeat, which drives the retries. A snapshot is committed state, so it is
 * valid in any term.
 */
public final class SnapshotReceiver {
  private static final long RETRY_NANOS = 500 * Timing.MILLISECOND;

  /** The chunks in flight stay within half of a connection's queue. */
  private static final int MAX_WINDOW_COUNT = 4;

  /** After a slower chunk, the window has one again, so that heartbeats wait behind no more. */
  private static final long FAST_CHUNK_NANOS = 150 * Timing.MILLISECOND;

  private enum Phase {
    IDLE,
    REQUESTING,
    RECEIVED,
    INSTALLING
  }

  private final Replica replica;
  private final LogStorage storage;
  private final SnapshotManager snapshots;
  private Phase phase = Phase.IDLE;
  private SnapshotRecord snapshot = SnapshotRecord.getDefaultInstance();
  private int sourceId;
  private long offset;

  /** The end of the requested chunks. */
  private long requestedOffset;

  /** By offset: the chunks that overtook an earlier one. */
  private final Map<Long, ByteString> earlyChunks = new HashMap<>();

  private int windowCount;
  private int writingCount;
  private long progressNanos;
  private long requestedNanos;

  public SnapshotReceiver(Replica replica, LogStorage storage, SnapshotManager snapshots) {
    this.replica = replica;
    this.storage = storage;
    this.snapshots = snapshots;
  }

  /** Returns whether the log is about to be replaced, so that it must not change. */
  public boolean isInstalling() {
    return phase == Phase.INSTALLING;
  }

  public void acceptOffer(int leaderId, SnapshotRecord offered) {
    if (writingCount > 0 || phase == Phase.INSTALLING) {
      return;
    }
    if (phase == Phase.IDLE || leaderId != sourceId || !offered.equals(snapshot)) {
      sourceId = leaderId;
      snapshot = offered;
      offset = 0;
      progressNanos = replica.getNanos();
      requestChunk();
    } else if (phase == Phase.RECEIVED) {
      installSnapshot();
    } else if (replica.getNanos() - requestedNanos >= RETRY_NANOS) {
      requestChunk();
    }
  }

  public void receiveChunk(int senderId, ChunkReply chunk) {
    if (senderId == sourceId) {
      // The requested chunk may be queued behind this one, if that is a duplicate.
      requestedNanos = replica.getNanos();
    }
    if (phase != Phase.REQUESTING
        || senderId != sourceId
        || chunk.getOffset() < offset
        || chunk.getOffset() > requestedOffset
        || chunk.getContent().isEmpty()
        || !chunk.getSnapshot().equals(snapshot)) {
      return;
    }
    earlyChunks.put(chunk.getOffset(), chunk.getContent());
    for (ByteString content; (content = earlyChunks.remove(offset)) != null; ) {
      writeChunk(content);
    }
  }

  private void writeChunk(ByteString content) {
    long nowNanos = replica.getNanos();
    windowCount =
        nowNanos - progressNanos < FAST_CHUNK_NANOS
            ? Math.min(windowCount + 1, MAX_WINDOW_COUNT)
            : 1;
    progressNanos = nowNanos;
    int chunkBytes = content.size();
    offset += chunkBytes;
    writingCount++;
    storage.writeReceivedChunk(offset - chunkBytes, content, () -> finishWrite(chunkBytes));
  }

  /** All chunks but the last have the same size. */
  private void finishWrite(int chunkBytes) {
    writingCount--;
    if (offset >= snapshot.getSizeBytes()) {
      // The next offer starts the installation, which proves that this is still a follower.
      phase = writingCount == 0 ? Phase.RECEIVED : phase;
      return;
    }
    long windowEnd = offset + (long) (windowCount - writingCount) * chunkBytes;
    for (requestedOffset = Math.max(requestedOffset, offset);
        requestedOffset < Math.min(windowEnd, snapshot.getSizeBytes());
        requestedOffset += chunkBytes) {
      requestedNanos = replica.getNanos();
      sendRequest(ChunkRequest.newBuilder().setOffset(requestedOffset));
    }
  }

  /** Starts again from the first missing chunk. */
  private void requestChunk() {
    phase = Phase.REQUESTING;
    requestedNanos = replica.getNanos();
    requestedOffset = offset;
    earlyChunks.clear();
    windowCount = 1;
    sendRequest(ChunkRequest.newBuilder().setOffset(offset));
  }

  private void installSnapshot() {
    if (!snapshots.isBusy()) {
      phase = Phase.INSTALLING;
      snapshots.installReceived(
          WireCodec.decodeSnapshot(snapshot),
          valid -> {
            phase = Phase.IDLE;
            if (!valid) {
              sendRequest(ChunkRequest.newBuilder().setDamaged(true));
            }
          });
    }
  }

  private void sendRequest(ChunkRequest.Builder request) {
    replica.send(sourceId, PeerMessage.newBuilder().setChunkRequest(request.setSnapshot(snapshot)));
  }
}
