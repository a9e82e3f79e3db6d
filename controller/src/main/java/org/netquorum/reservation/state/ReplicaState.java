package org.netquorum.reservation.state;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.ExtensionRegistryLite;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.IOException;
import java.io.InputStream;
import java.util.Iterator;
import java.util.function.Supplier;
import org.netquorum.consensus.StateMachine;
import org.netquorum.model.Inventory;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.ReservationTable;
import org.netquorum.reservation.wire.SnapshotHeader;
import org.netquorum.reservation.wire.StoredHistory;
import org.netquorum.reservation.wire.StoredRecord;

/** Everything that a snapshot of the reservation class contains, and the snapshot format. */
final class ReplicaState {
  final RecordStore store = new RecordStore();
  final RequestHistory history = new RequestHistory();
  private final CancelledReserves cancelledReserves = new CancelledReserves();
  final InventoryUploads uploads = new InventoryUploads();
  final RecordRules recordRules;
  final RequestRules rules;

  ReplicaState(ReservationTable.Listener listener) {
    recordRules =
        new RecordRules(
            store, new RecordTransitions(store, store.linkLabels, store.bindingLabels, listener));
    rules = new RequestRules(history, cancelledReserves, recordRules);
  }

  StateMachine.Snapshot captureSnapshot() {
    Inventory inventory = store.getBookings().getInventory();
    Iterator<ReservationRecord> records = store.copyRecords().iterator();
    int recordCount = store.getRecordCount();
    int[] linkCursors = store.linkLabels.copyCursors();
    int[] bindingCursors = store.bindingLabels.copyCursors();
    Supplier<StoredHistory> capturedHistory = history.capture();
    long[] cancelledKeys = cancelledReserves.copyKeys();
    SnapshotHeader.Builder header = SnapshotHeader.newBuilder().addAllUploads(uploads.capture());
    return output -> {
      header
          .setInventoryRevision(inventory.getRevision())
          .setInventory(InventoryChanges.computeChange(Inventory.EMPTY, inventory))
          .addAllLinkLabelCursors(IntList.of(linkCursors))
          .addAllBindingLabelCursors(IntList.of(bindingCursors))
          .setHistory(capturedHistory.get())
          .addAllCancelledReserves(LongList.of(cancelledKeys))
          .setRecordCount(recordCount);
      CodedOutputStream coded = CodedOutputStream.newInstance(output, 1 << 16);
      coded.writeMessageNoTag(header.build());
      while (records.hasNext()) {
        coded.writeMessageNoTag(WireValues.encodeRecord(records.next()));
      }
      coded.flush();
    };
  }

  /** Fills this state, which must be new. */
  void readSnapshot(InputStream input) throws IOException {
    CodedInputStream coded = CodedInputStream.newInstance(input, 1 << 16);
    ExtensionRegistryLite extensions = ExtensionRegistryLite.getEmptyRegistry();
    SnapshotHeader header = coded.readMessage(SnapshotHeader.parser(), extensions);
    store.setBookings(
        new LinkBookings(
            InventoryChanges.applyChange(
                Inventory.EMPTY, header.getInventory(), header.getInventoryRevision()),
            null));
    store.linkLabels.loadCursors(
        WireValues.toArray(header.getLinkLabelCursorsCount(), header::getLinkLabelCursors));
    store.bindingLabels.loadCursors(
        WireValues.toArray(header.getBindingLabelCursorsCount(), header::getBindingLabelCursors));
    history.load(header.getHistory());
    cancelledReserves.loadKeys(header.getCancelledReservesList());
    uploads.load(header.getUploadsList());
    for (int count = header.getRecordCount(); count > 0; count--) {
      StoredRecord stored = coded.readMessage(StoredRecord.parser(), extensions);
      store.replaceRecord(stored.getSlot(), WireValues.decodeRecord(stored));
    }
  }
}
