package org.netquorum.reservation.state;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import org.netquorum.consensus.StateMachine;
import org.netquorum.reservation.wire.SnapshotHeader;

/** Converts between the snapshot of a running cluster and that of a backup. */
public final class RestoredSnapshots {

  private RestoredSnapshots() {}

  /** Returns the snapshot of {@code state}, whose header also has {@code backupFields}. */
  public static StateMachine.Snapshot captureBackup(
      ReplicaState state, SnapshotHeader backupFields) {
    return ReplicaSnapshots.captureSnapshot(state, backupFields);
  }

  /**
   * Returns {@code snapshot} for a new log that starts at the positive {@code firstIndex}. The
   * first entry of that log runs {@link ReplicaState#skipLostIdentifiers}.
   */
  public static ByteString convertSnapshot(ByteString snapshot, long firstIndex)
      throws IOException {
    InputStream input = snapshot.newInput();
    ByteString.Output output = ByteString.newOutput();
    SnapshotHeader.parseDelimitedFrom(input).toBuilder()
        .clearWatchPositionOffset()
        .clearSettings()
        .setRecoverySequence(firstIndex)
        .build()
        .writeDelimitedTo(output);
    input.transferTo(output);
    return output.toByteString();
  }
}
