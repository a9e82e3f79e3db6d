package org.netquorum.reservation.state;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import org.netquorum.model.RecordBuffer;
import org.netquorum.reservation.wire.SnapshotHeader;
import org.netquorum.reservation.wire.StoredRecord;

/** Adapts the snapshot of a backup to a network that has kept changing since. */
public final class RestoredSnapshots {

  private RestoredSnapshots() {}

  /**
   * Returns {@code snapshot} with every path unconfirmed, since its rules may be gone, and with the
   * label cursors beyond the labels of lost reservations. {@code seed} varies that distance, so
   * that two restores of one backup continue at different labels.
   */
  public static ByteString convertSnapshot(ByteString snapshot, long seed) throws IOException {
    InputStream input = snapshot.newInput();
    ByteString.Output output = ByteString.newOutput();
    SnapshotHeader header = SnapshotHeader.parseDelimitedFrom(input);

    header.toBuilder()
        .clearWatchPositionOffset()
        .setListedSwitches(ByteString.EMPTY)
        .setInitialLinkLabelCursor(
            LabelAllocator.advanceInitialCursor(
                header.getInitialLinkLabelCursor(), RecordStore.LINK_LABEL_COUNT, seed))
        .setInitialBindingLabelCursor(
            LabelAllocator.advanceInitialCursor(
                header.getInitialBindingLabelCursor(), RecordStore.BINDING_LABEL_COUNT, seed))
        .setSharedRules(
            header.getSharedRules().toBuilder()
                .setPendingStepCount(
                    header.getSharedRules().getPendingStepCount()
                        + LabelAllocator.computeSkippedCount(seed)))
        .clearLinkLabelCursors()
        .addAllLinkLabelCursors(
            advanceCursors(header.getLinkLabelCursorsList(), RecordStore.LINK_LABEL_COUNT, seed))
        .clearBindingLabelCursors()
        .addAllBindingLabelCursors(
            advanceCursors(
                header.getBindingLabelCursorsList(), RecordStore.BINDING_LABEL_COUNT, seed))
        .build()
        .writeDelimitedTo(output);
    for (int count = header.getRecordCount(); count > 0; count--) {
      markPathUnconfirmed(StoredRecord.parseDelimitedFrom(input)).writeDelimitedTo(output);
    }
    input.transferTo(output); // The events.
    return output.toByteString();
  }

  private static List<Integer> advanceCursors(List<Integer> cursors, int labelCount, long seed) {
    return cursors.stream()
        .map(cursor -> LabelAllocator.advanceCursor(cursor, labelCount, seed))
        .toList();
  }

  private static StoredRecord markPathUnconfirmed(StoredRecord stored) {
    RecordBuffer record = new RecordBuffer().encode(WireValues.decodeRecord(stored));
    record.discardConfirmations();
    return WireValues.encodeRecord(record.decode());
  }
}
