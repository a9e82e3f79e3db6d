package org.netquorum.consensus.snapshot;

import org.netquorum.consensus.Replica;
import org.netquorum.consensus.Timing;
import org.netquorum.consensus.WireCodec;
import org.netquorum.consensus.log.LogStorage;
import org.netquorum.consensus.wire.ChunkReply;
import org.netquorum.consensus.wire.ChunkRequest;
import org.netquorum.consensus.wire.PeerMessage;
import org.netquorum.consensus.wire.SnapshotRecord;

/**
 * Pulls an offered snapshot one chunk at a time. The leader repeats its offer with every heartbeat,
 * which drives the retries. A snapshot is committed state, so it is valid in any term.
 */
public final class SnapshotReceiver {
  private static final long RETRY_NANOS = 500 * Timing.MILLISECOND;

  private enum Phase {
    IDLE,
    REQUESTING,
    WRITING,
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
    if (phase == Phase.WRITING || phase == Phase.INSTALLING) {
      return;
    }
    if (phase == Phase.IDLE || leaderId != sourceId || !offered.equals(snapshot)) {
      sourceId = leaderId;
      snapshot = offered;
      offset = 0;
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
        || chunk.getOffset() != offset
        || chunk.getContent().isEmpty()
        || !chunk.getSnapshot().equals(snapshot)) {
      return;
    }
    phase = Phase.WRITING;
    storage.writeReceivedChunk(
        offset,
        chunk.getContent(),
        () -> {
          offset += chunk.getContent().size();
          if (offset < snapshot.getSizeBytes()) {
            requestChunk();
          } else {
            // The next offer starts the installation, which proves that this is still a follower.
            phase = Phase.RECEIVED;
          }
        });
  }

  private void requestChunk() {
    phase = Phase.REQUESTING;
    requestedNanos = replica.getNanos();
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
