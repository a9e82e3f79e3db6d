package org.netquorum.reservation.state;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.ExtensionRegistryLite;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.netquorum.consensus.StateMachine;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.LostTrafficPolicy;
import org.netquorum.model.RecordBuffer;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.VersionRange;
import org.netquorum.reservation.event.EventCapture;
import org.netquorum.reservation.wire.SnapshotHeader;
import org.netquorum.reservation.wire.StoredHistory;
import org.netquorum.reservation.wire.StoredRecord;
import org.netquorum.reservation.wire.StoredSharedRules;

/**
 * Writes and reads the snapshot of a {@link ReplicaState}: a header, the records and the events.
 */
final class ReplicaSnapshots {
  private ReplicaSnapshots() {}

  static StateMachine.Snapshot captureSnapshot(ReplicaState state) {
    return captureSnapshot(state, SnapshotHeader.getDefaultInstance());
  }

  /** The header also gets the fields of {@code baseHeader}. */
  static StateMachine.Snapshot captureSnapshot(ReplicaState state, SnapshotHeader baseHeader) {
    RecordStore store = state.store;
    Inventory inventory = store.getBookings().getInventory();
    Stream<ReservationRecord> copy = store.copyRecords();
    Iterator<ReservationRecord> records = copy.iterator();
    int recordCount = store.getRecordCount();
    int[] linkCursors = store.linkLabels.copyCursors();
    int[] bindingCursors = store.bindingLabels.copyCursors();
    Supplier<StoredHistory> capturedHistory = state.history.capture();
    Supplier<StoredSharedRules> sharedRules =
        store.sharedRules.captureRules(inventory.getSwitchCount());
    long[] cancelledKeys = state.cancelledReserves.copyKeys();
    SnapshotHeader.Builder header =
        baseHeader.toBuilder()
            .setRecoverySequence(state.recoverySequence)
            .setRecoverySwitchCount(state.recoverySwitchCount)
            .addAllUploads(state.uploads.capture())
            .addAllLearnedLimits(state.getBookings().getTables().listLearnedLimits())
            .setInventoryFences(state.inventoryFences.capture())
            .setLastSequence(state.getLastSequence())
            .setInitialLinkLabelCursor(store.linkLabels.getInitialCursor())
            .setInitialBindingLabelCursor(store.bindingLabels.getInitialCursor())
            .setNoticesClosed(state.areNoticesClosed)
            .setTimeMillis(state.timeMillis)
            .addAllTenants(state.tenants.listStoredTenants())
            .setWatchPositionOffset(state.watchPositionOffset);
    if (state.clusterVersion > VersionRange.FIRST_VERSION) {
      header.setClusterVersion(state.clusterVersion);
    }
    state.abandonedReleases.writeHeader(header);
    if (!state.gates.isEmpty()) {
      header.setGates(GateCodec.encodeGates(state.gates.listGates()));
    }
    if (!state.lostTrafficPolicy.isEmpty()) {
      header.setLostTraffic(LostTrafficCodec.encodeChange(state.lostTrafficPolicy.listLimits()));
    }
    EventCapture capturedEvents = state.events.captureEvents();
    if (capturedEvents.getLastNumber() > 0) {
      header.setEvents(capturedEvents.getHeader());
    }
    ExcludedLabels lostLabels = new ExcludedLabels();
    lostLabels.copyFrom(store.lostLabels);
    return new StateMachine.Snapshot() {
      @Override
      public void writeTo(OutputStream output) throws IOException {
        header
            .setInventoryRevision(inventory.getRevision())
            .setInventoryIndexOffset(inventory.getRevision() - inventory.getLogIndex())
            .setInventory(InventoryChanges.computeChange(Inventory.EMPTY, inventory))
            .addAllLinkLabelCursors(IntList.of(linkCursors))
            .addAllBindingLabelCursors(IntList.of(bindingCursors))
            .setHistory(capturedHistory.get())
            .addAllCancelledReserves(LongList.of(cancelledKeys))
            .setSharedRules(sharedRules.get())
            .setRecordCount(recordCount);
        lostLabels.writeHeader(header);
        CodedOutputStream coded = CodedOutputStream.newInstance(output, 1 << 16);
        coded.writeMessageNoTag(header.build());
        while (records.hasNext()) {
          coded.writeMessageNoTag(WireValues.encodeRecord(records.next()));
        }
        capturedEvents.writePages(coded);
        coded.flush();
      }

      @Override
      public void close() {
        copy.close();
        capturedEvents.close();
      }
    };
  }

  /** Fills {@code state}, which must be new. */
  static void readSnapshot(ReplicaState state, InputStream input) throws IOException {
    RecordStore store = state.store;
    CodedInputStream coded = CodedInputStream.newInstance(input, 1 << 16);
    ExtensionRegistryLite extensions = ExtensionRegistryLite.getEmptyRegistry();
    SnapshotHeader header = coded.readMessage(SnapshotHeader.parser(), extensions);
    state.clusterVersion = VersionRange.decodeVersion(header.getClusterVersion());
    store.setBookings(
        new LinkBookings(
            InventoryChanges.applyChange(
                Inventory.EMPTY,
                header.getInventory(),
                header.getInventoryRevision(),
                header.getInventoryRevision() - header.getInventoryIndexOffset()),
            null,
            state.getBookings().linkLabelCount));
    store.linkLabels.loadCursors(
        WireValues.toArray(header.getLinkLabelCursorsCount(), header::getLinkLabelCursors));
    store.bindingLabels.loadCursors(
        WireValues.toArray(header.getBindingLabelCursorsCount(), header::getBindingLabelCursors));
    store.linkLabels.setInitialCursor(header.getInitialLinkLabelCursor());
    store.bindingLabels.setInitialCursor(header.getInitialBindingLabelCursor());
    store.lostLabels.readHeader(header);
    header.getLearnedLimitsList().forEach(state.getBookings().getTables()::setLearnedLimit);
    store.sharedRules.loadRules(state.getBookings().getTables(), header.getSharedRules());
    state.history.load(header.getHistory());
    state.areNoticesClosed = header.getNoticesClosed();
    state.timeMillis = header.getTimeMillis();
    state.tenants =
        state.tenants.withChanges(header.getTenantsList(), List.of(), /* sequence= */ 0);
    state.getBookings().getTables().setTenants(state.tenants);
    state.gates =
        state.gates.withGates(state.getInventory(), GateCodec.decodeGates(header.getGates()));
    state.abandonedReleases = AbandonedReleases.readHeader(header, state.getInventory());
    state.recoverySequence = header.getRecoverySequence();
    state.recoverySwitchCount = header.getRecoverySwitchCount();
    if (header.hasLostTraffic()) {
      state.lostTrafficPolicy =
          LostTrafficCodec.applyChange(LostTrafficPolicy.NONE, header.getLostTraffic());
    }
    state.watchPositionOffset = header.getWatchPositionOffset();
    state.cancelledReserves.loadKeys(header.getCancelledReservesList());
    state.uploads.load(header.getUploadsList());
    state.inventoryFences.load(header.getInventoryFences());
    // A snapshot of release 0.1.0 has no last_sequence, and gets the highest one that it contains.
    long maxSequence =
        Math.max(
            header.getLastSequence(),
            Math.max(header.getInventoryRevision(), state.history.getLastSequence()));
    RecordBuffer record = new RecordBuffer();
    RecordLoader loader = new RecordLoader(store);
    for (int count = header.getRecordCount(); count > 0; count--) {
      StoredRecord stored = coded.readMessage(StoredRecord.parser(), extensions);
      loader.addRecord(record.encode(WireValues.decodeRecord(stored)));
      maxSequence = Math.max(maxSequence, stored.getRevision());
    }
    state.events.readPages(header.getEvents(), coded);
    loader.finishLoading();
    state.setLastSequence(maxSequence);
  }
}
