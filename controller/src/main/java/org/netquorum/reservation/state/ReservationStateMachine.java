package org.netquorum.reservation.state;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.netquorum.consensus.StateMachine;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.Demand;
import org.netquorum.model.EncodedRecord;
import org.netquorum.model.Gate;
import org.netquorum.model.LabelRule;
import org.netquorum.model.LostTrafficPolicy;
import org.netquorum.model.PortGates;
import org.netquorum.model.RecordChange;
import org.netquorum.model.RecordCopy;
import org.netquorum.model.ReservationIndex;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.ReservationTable;
import org.netquorum.model.RestrictedPorts;
import org.netquorum.model.SharedRuleTable;
import org.netquorum.model.TableKind;
import org.netquorum.reservation.wire.InventoryChange;
import org.netquorum.reservation.wire.InventoryChunk;

/** Applies the blocks of the reservation class, and offers the resulting state to readers. */
public final class ReservationStateMachine implements StateMachine, ReservationTable {
  public static final int MAX_LINK_LABEL_COUNT = RecordStore.LINK_LABEL_COUNT;

  private final int localId;
  private final int linkLabelCount;
  private final RequestLimits requestLimits;
  private final List<Listener> listeners = new ArrayList<>();
  private final List<DecisionListener> decisionListeners = new ArrayList<>();
  private volatile ReplicaState state;
  private long lastIndex;

  public ReservationStateMachine(int localId) {
    this(localId, RequestLimits.DEFAULT);
  }

  public ReservationStateMachine(int localId, RequestLimits requestLimits) {
    this(localId, requestLimits, MAX_LINK_LABEL_COUNT);
  }

  public ReservationStateMachine(int localId, RequestLimits requestLimits, int linkLabelCount) {
    this.linkLabelCount = linkLabelCount;
    this.localId = localId;
    this.requestLimits = requestLimits;
    state = createState();
  }

  @Override
  public void apply(long index, ByteString bytes) {
    startEntry(index).applyBlock(index, bytes);
  }

  /** Returns the state to which the caller applies the decisions of log entry {@code index}. */
  public ReplicaState startEntry(long index) {
    lastIndex = index;
    return state;
  }

  @Override
  public long getWatchPositionOffset() {
    return state.getWatchPositionOffset();
  }

  @Override
  public int getLearnedLimit(int switchIndex, TableKind kind) {
    return getBookings().getTables().getLearnedLimit(switchIndex, kind);
  }

  @Override
  public boolean isLinkBooked(int directedLink) {
    return getBookings().getBookedMbps(directedLink) > 0;
  }

  @Override
  public long getRecoverySequence() {
    return state.getRecoverySequence();
  }

  @Override
  public int getPathRuleCount(int switchIndex) {
    return getBookings().getTables().getPathEntryCount(switchIndex, TableKind.RULES);
  }

  @Override
  public boolean isOverbooked(int switchIndex) {
    return getBookings()
            .getTables()
            .getFreeCount(switchIndex, TableKind.RULES, /* mayUseHeadroom= */ true)
        < 0;
  }

  @Override
  public int getClusterVersion() {
    return state.getClusterVersion();
  }

  @Override
  public RestrictedPorts getRestrictedPorts(int switchIndex) {
    return getBookings().getTables().getRestrictedPorts(switchIndex);
  }

  @Override
  public boolean exceedsDeclaredRuleLimit(int switchIndex) {
    return getBookings().getTables().exceedsDeclaredRuleLimit(switchIndex);
  }

  @Override
  public LostTrafficPolicy getLostTrafficPolicy() {
    return state.getLostTrafficPolicy();
  }

  @Override
  public boolean awaitsLostLabels(int switchIndex) {
    return state.awaitsLostLabels(switchIndex);
  }

  @Override
  public void skipLostIdentifiers(long index, long timeMicros) {
    startEntry(index).skipLostIdentifiers(index, timeMicros);
    listeners.forEach(listener -> listener.onInventoryChanged(getInventory()));
    listeners.forEach(Listener::onSnapshotLoaded);
  }

  @Override
  public Snapshot captureSnapshot() {
    return state.captureSnapshot();
  }

  @Override
  public Runnable readSnapshot(InputStream input) throws IOException {
    ReplicaState loaded = createState();
    loaded.readSnapshot(input);
    return () -> {
      boolean inventoryChanged =
          loaded.store.getBookings().getInventory().getRevision() != getInventory().getRevision();
      state = loaded;
      if (inventoryChanged) {
        listeners.forEach(listener -> listener.onInventoryChanged(getInventory()));
      }
      listeners.forEach(Listener::onSnapshotLoaded);
    };
  }

  private ReplicaState createState() {
    return new ReplicaState(
        requestLimits,
        linkLabelCount,
        new DecisionApplier.Observer() {
          @Override
          public void onRecordChanged(RecordChange change) {
            for (int position = 0; position < listeners.size(); position++) {
              listeners.get(position).onRecordChanged(change);
            }
          }

          @Override
          public void onSharedRuleAdded(LabelRule rule) {
            for (int position = 0; position < listeners.size(); position++) {
              listeners.get(position).onSharedRuleAdded(rule);
            }
          }

          @Override
          public void onSharedRuleRemoved(LabelRule rule) {
            for (int position = 0; position < listeners.size(); position++) {
              listeners.get(position).onSharedRuleRemoved(rule);
            }
          }

          @Override
          public void onGatesChanged(List<Gate> gates) {
            listeners.forEach(listener -> listener.onGatesChanged(gates));
          }

          @Override
          public void onInventoryChanged(Inventory inventory) {
            listeners.forEach(listener -> listener.onInventoryChanged(inventory));
          }

          @Override
          public void onResult(Operation operation, BlockReader reader) {
            if (reader.getOriginId() == localId) {
              reportResult(operation, reader);
            }
          }
        });
  }

  private void reportResult(Operation operation, BlockReader reader) {
    if (operation == Operation.INVENTORY_CHUNK) {
      InventoryChunk chunk = reader.decodeChunk();
      InventoryRefusal refusal =
          reader.isAccepted()
              ? null
              : Objects.requireNonNullElse(
                  state.findRefusal(chunk), new InventoryRefusal.Conflict());
      decisionListeners.forEach(listener -> listener.onChunkDecided(chunk, refusal));
      return;
    }
    for (int position = 0; position < decisionListeners.size(); position++) {
      DecisionListener listener = decisionListeners.get(position);
      if (operation == Operation.REQUEST_RESULT) {
        listener.onRequestDecided(
            reader.getKey(), reader.getAttempt(), reader.getCheckedSequence(), reader.getOutcome());
      } else {
        listener.onRestorationDecided(reader.getSlot(), reader.getRevision(), reader.getOutcome());
      }
    }
  }

  @Override
  public Inventory getInventory() {
    return getBookings().getInventory();
  }

  /** Returns the applied state, which loading a snapshot replaces. */
  public ReplicaState getState() {
    return state;
  }

  /** See {@link ReplicaState#copy}. */
  public ReplicaState copyState() {
    return state.copy();
  }

  /** Callable from any thread, which may get an outdated value. */
  @Override
  public long getLastSequence() {
    return state.getLastSequence();
  }

  @Override
  public boolean mayHaveOpenNotices() {
    return state.mayHaveOpenNotices();
  }

  /** Callable from any thread. */
  public LinkBookings getBookings() {
    return state.store.getBookings();
  }

  @Override
  public @Nullable EncodedRecord viewRecord(int slot) {
    return state.viewRecord(slot);
  }

  @Override
  public @Nullable ReservationRecord getRecord(int slot) {
    return state.store.getRecord(slot);
  }

  @Override
  public PortGates getGates() {
    return state.getGates();
  }

  @Override
  public ReservationIndex getIndex() {
    return state.getIndex();
  }

  @Override
  public SharedRuleTable getSharedRules() {
    return state.getSharedRules();
  }

  /** Returns the records with a path across one of the directed {@code links}, in slot order. */
  public List<ReservationRecord> findRecordsOnLinks(int... links) {
    return state.store.findRecordsOnLinks(links);
  }

  @Override
  public Stream<ReservationRecord> copyRecords() {
    return state.store.copyRecords();
  }

  @Override
  public RecordCopy copyEncodedRecords() {
    return state.store.copyEncodedRecords();
  }

  /** Returns the reservation with this id, unless it is released. */
  public @Nullable ReservationRecord findRecord(String id) {
    return state.store.findRecord(id);
  }

  /** Returns the id of the reservation that selects the same traffic as {@code demand}. */
  public @Nullable String findIdWithSameMatch(Demand demand) {
    return state.findIdWithSameMatch(demand);
  }

  /** Returns the record that decision {@code sequence} released, unless that is confirmed. */
  public @Nullable ReservationRecord findReleasedRecord(long sequence) {
    return state.store.findReleasedRecord(sequence);
  }

  /** Returns whether the release with this sequence number is in {@link AbandonedReleases}. */
  public boolean isReleaseAbandoned(long sequence) {
    return state.abandonedReleases.containsSequence(sequence);
  }

  /** Also returns true if release 0.2.0 or 0.1.0 may have abandoned it without a record. */
  public boolean mayHaveAbandonedRelease(long sequence) {
    return state.abandonedReleases.mayContainSequence(sequence);
  }

  /** Returns an upper bound on the log index of the last completed write of {@code id}. */
  public long getLastWriteIndex(String id) {
    return state.history.getLastWriteIndex(ReservationKeys.hashId(id));
  }

  /** Returns whether the request history holds {@link Outcome#APPLIED} for the request. */
  public boolean wasApplied(long requestId, long idKey) {
    return state.history.findOutcome(requestId, idKey) == Outcome.APPLIED;
  }

  /** Returns false if the stored outcome may be that of another id's request with the same key. */
  public boolean hasOutcomeWithId(long requestId, long idKey) {
    return state.history.hasOutcomeWithId(requestId, idKey);
  }

  /**
   * Returns the sequence number at which a request that has just been applied first got its
   * outcome.
   */
  public long getOutcomeSequence(long requestId, long idKey) {
    return state.history.getOutcomeSequence(requestId, idKey);
  }

  @Override
  public int getSlotLimit() {
    return state.store.getSlotLimit();
  }

  /** Returns why the change would be refused now, or null. Changes nothing. */
  public @Nullable InventoryRefusal findRefusal(InventoryChange change) {
    return state.findRefusal(change);
  }

  public StateSize getSize() {
    return state.store.size;
  }

  @Override
  public boolean hasUnconfirmedRecords() {
    return getCounts().unconfirmed() > 0;
  }

  public ReservationCounts getCounts() {
    return state.store.getCounts();
  }

  /** Returns the log index of the block that is being applied or was applied last. */
  public long getLastIndex() {
    return lastIndex;
  }

  @Override
  public void addListener(Listener listener) {
    listeners.add(listener);
  }

  public void addDecisionListener(DecisionListener listener) {
    decisionListeners.add(listener);
  }
}
