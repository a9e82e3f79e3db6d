package org.netquorum.reservation.state;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.function.ToIntBiFunction;
import org.jspecify.annotations.Nullable;
import org.netquorum.consensus.StateMachine;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.DecisionCause;
import org.netquorum.model.Demand;
import org.netquorum.model.EncodedRecord;
import org.netquorum.model.Gate;
import org.netquorum.model.Grant;
import org.netquorum.model.IdentifierLowerBounds;
import org.netquorum.model.LostTrafficPolicy;
import org.netquorum.model.PortGates;
import org.netquorum.model.ReservationIndex;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.ReservationTable;
import org.netquorum.model.TrafficMatch;
import org.netquorum.model.VersionRange;
import org.netquorum.reservation.event.EventHistory;
import org.netquorum.reservation.wire.InventoryChange;
import org.netquorum.reservation.wire.InventoryChunk;
import org.netquorum.reservation.wire.LostLabels;

/**
 * The state of the reservation class: everything that its snapshot contains. Only decisions change
 * it. One thread owns an instance: each replica's state thread has one, and the leader's admission
 * thread has a {@link #copy} that is ahead of it.
 */
public final class ReplicaState {
  /** Maintains an index outside the state. */
  public interface RecordListener {
    /** Null stands for no record. The views are valid during the call. */
    void onRecordReplaced(@Nullable EncodedRecord before, @Nullable EncodedRecord after);
  }

  /** The time stops for at most this long. It is below the gap between two failures of a link. */
  private static final long MAX_CLOCK_SKEW_MILLIS = 5000;

  /** Open vSwitch pushes labels behind an LLC/SNAP header, which the next switch reads as this. */
  private static final int SNAP_LABEL = 0xaaaa0;

  final RecordStore store;
  final RequestHistory history;
  final CancelledReserves cancelledReserves;
  final InventoryUploads uploads;
  final EventHistory events;
  final InventoryFences inventoryFences = new InventoryFences();

  private final DecisionApplier applier;
  private final BlockPrefetcher prefetcher;
  private final BlockReader blockReader = new BlockReader();
  private final EncodedRecord view = new EncodedRecord();

  /** Other threads read it. Release stores avoid a memory fence per decision. */
  private final AtomicLong lastSequence = new AtomicLong();

  long watchPositionOffset;
  volatile long recoverySequence;
  int recoverySwitchCount;
  long timeMillis;
  volatile int clusterVersion = VersionRange.SUPPORTED.max();
  volatile PortGates gates = PortGates.NONE;
  volatile LostTrafficPolicy lostTrafficPolicy = LostTrafficPolicy.NONE;
  volatile Tenants tenants = Tenants.INITIAL;
  boolean areNoticesClosed = true;
  AbandonedReleases abandonedReleases = AbandonedReleases.EMPTY;

  ReplicaState(RequestLimits requestLimits, int linkLabelCount, DecisionApplier.Observer observer) {
    this(
        new RecordStore(linkLabelCount),
        new RequestHistory(requestLimits),
        new CancelledReserves(),
        new InventoryUploads(),
        new EventHistory(),
        observer);
  }

  private ReplicaState(
      RecordStore store,
      RequestHistory history,
      CancelledReserves cancelledReserves,
      InventoryUploads uploads,
      EventHistory events,
      DecisionApplier.Observer observer) {
    this.store = store;
    this.history = history;
    this.cancelledReserves = cancelledReserves;
    this.uploads = uploads;
    this.events = events;
    events.setClusterVersion(this::getClusterVersion);
    prefetcher = new BlockPrefetcher(store, history);
    applier = new DecisionApplier(this, observer);
  }

  /**
   * Returns an independent state without listeners or events, for any one thread. The two share the
   * pages of the records, the history and the indexes until one writes to them.
   */
  public ReplicaState copy() {
    ReplicaState copy =
        new ReplicaState(
            new RecordStore(store),
            new RequestHistory(history),
            new CancelledReserves(cancelledReserves),
            copyUploads(),
            events.copyLimits(),
            new DecisionApplier.Observer() {});
    copy.inventoryFences.load(inventoryFences.capture());
    copy.areNoticesClosed = areNoticesClosed;
    copy.timeMillis = timeMillis;
    copy.clusterVersion = clusterVersion;
    copy.gates = gates;
    copy.lostTrafficPolicy = lostTrafficPolicy;
    copy.tenants = tenants;
    copy.abandonedReleases = abandonedReleases;
    copy.recoverySequence = recoverySequence;
    copy.recoverySwitchCount = recoverySwitchCount;
    copy.watchPositionOffset = watchPositionOffset;
    copy.lastSequence.setRelease(getLastSequence());
    return copy;
  }

  /** Applies the decisions of {@code block}, whose sequence numbers must exceed the last one. */
  public void applyBlock(long logIndex, ByteString block) {
    blockReader.open(block);
    for (int count = 0; blockReader.nextDecision(); count++) {
      if (count % BlockPrefetcher.BATCH_DECISION_COUNT == 0) {
        prefetcher.prefetchBatch(blockReader);
      }
      requireSequence(blockReader, getLastSequence() + 1);
      applyDecision(blockReader, logIndex);
    }
  }

  /**
   * Applies the remaining operations of the current decision of {@code reader}. Repeating the last
   * sequence number continues that decision.
   *
   * @throws IllegalStateException if an operation is invalid; the state is then unusable
   */
  public void applyDecision(BlockReader reader, long logIndex) {
    requireSequence(reader, getLastSequence());
    lastSequence.setRelease(reader.getSequence());
    try {
      applier.applyDecision(reader, logIndex);
    } catch (RuntimeException e) {
      throw new IllegalStateException(
          "applying decision %d of log entry %d failed: %s"
              .formatted(getLastSequence(), logIndex, e.getMessage()),
          e);
    }
  }

  /** Returns the sequence number of the decision that is being applied or was applied last. */
  public long getLastSequence() {
    return lastSequence.getAcquire();
  }

  /** Returns the Unix time of the last decision, or 0. */
  public long getTimeMillis() {
    return timeMillis;
  }

  /**
   * Returns the time of a change whose author's wall clock shows {@code clockMillis}, or 0 for no
   * clock. It decreases only from version 5 on, and only if one of the two clocks was wrong.
   */
  public long computeNextTimeMillis(long clockMillis) {
    boolean isCorrection =
        clockMillis != 0
            && clockMillis < timeMillis - MAX_CLOCK_SKEW_MILLIS
            && clusterVersion >= VersionRange.SECOND_VERSION;
    return isCorrection ? clockMillis : Math.max(timeMillis, clockMillis);
  }

  /**
   * Returns the version whose rules and formats apply to the next decision. It follows the version
   * of the configuration by a decision of its own, so admission and all replicas change it between
   * the same two decisions. Callable from any thread.
   */
  public int getClusterVersion() {
    return clusterVersion;
  }

  /** Callable from any thread. */
  public PortGates getGates() {
    return gates;
  }

  /** Callable from any thread. */
  public Tenants getTenants() {
    return tenants;
  }

  public TenantIndex getTenantIndex() {
    return store.tenantIndex;
  }

  /**
   * Returns the tenant of the reservation with this stored id, or of one that would get it. A
   * reservation that is older than the tenant of its prefix stays with the default tenant.
   */
  public String getTenantOfId(String id) {
    String prefix = Grant.getIdPrefix(id);
    if (prefix.isEmpty() || tenants.findTenant(prefix) == null) {
      return Grant.DEFAULT_TENANT;
    }
    int slot = findSlot(id);
    return slot == RecordStore.NO_SLOT ? prefix : store.tenantIndex.getTenant(slot);
  }

  public EventHistory getEvents() {
    return events;
  }

  public ReservationIndex getIndex() {
    return store.index;
  }

  /** Replaces the only listener. A copy of this state has none. */
  public void setRecordListener(@Nullable RecordListener listener) {
    store.listener = listener;
  }

  public boolean hasPerHopPaths() {
    return store.size.getPerHopRuleCount() > 0;
  }

  public SharedRuleStore getSharedRules() {
    return store.sharedRules;
  }

  /** See {@link StateMachine#skipLostIdentifiers}. */
  public void skipLostIdentifiers(long logIndex, long timeMicros) {
    long floor =
        IdentifierLowerBounds.computeIndexLowerBound(
            Math.max(getLastSequence(), logIndex + watchPositionOffset), timeMicros);
    lastSequence.setRelease(floor);
    watchPositionOffset = floor - logIndex;
    // View sessions may have seen a lost inventory revision.
    Inventory inventory =
        InventoryChanges.applyChange(
            getInventory(), InventoryChange.getDefaultInstance(), floor, logIndex);
    store.setBookings(new LinkBookings(inventory, getBookings()));
    // A restored cluster has version 5, although its state may not have been raised to it yet.
    boolean hasSecondVersion =
        clusterVersion >= VersionRange.SECOND_VERSION || recoverySequence != 0;
    if (hasSecondVersion) {
      store.lostLabels.ranges.addBreak(store.bindingLabels);
    }
    store.skipLostLabels(timeMicros);
    // Lost entries may have opened a closed gate, or closed an opening one.
    gates =
        gates.withGates(
            inventory,
            gates.listGates().stream()
                .map(gate -> new Gate(gate.link(), Gate.State.CLOSING, floor))
                .toList());
    if (hasSecondVersion) {
      recoverySequence = floor;
      recoverySwitchCount = inventory.getSwitchCount();
      lostTrafficPolicy = LostTrafficPolicy.NONE;
      timeMillis = Math.max(timeMillis, timeMicros / 1000);
      events.skipLostNumbers(timeMicros);
      events.startChange(timeMillis, floor, DecisionCause.MAINTENANCE, EventHistory.NO_LINK, 0, 0);
    }
    applier.discardConfirmations(logIndex, floor);
  }

  /**
   * Returns the sequence number of the last {@link #skipLostIdentifiers} at version 5, or 0. An
   * older path may be installed although it is unconfirmed. Callable from any thread.
   */
  public long getRecoverySequence() {
    return recoverySequence;
  }

  /** Returns the number of switch indexes at {@link #getRecoverySequence}, or 0. */
  public int getRecoverySwitchCount() {
    return recoverySwitchCount;
  }

  /** Callable from any thread. */
  public LostTrafficPolicy getLostTrafficPolicy() {
    return lostTrafficPolicy;
  }

  /** The policy changes first, since an owner reads it once its switch counts as listed. */
  void addLostLabels(LostLabels labels) {
    if (labels.getLast()) {
      lostTrafficPolicy =
          lostTrafficPolicy.withoutLimitsFrom(getInventory(), labels.getSwitchIndex());
    }
    store.addLostLabels(labels);
  }

  /** Returns the number of switches whose lost labels are logged since the last break. */
  public int countListedSwitches() {
    return store.lostLabels.countListedSwitches();
  }

  /**
   * Returns whether release 0.2.0 may have answered {@code INSTALLED} for an unconfirmed revision.
   */
  public boolean mayHaveOpenNotices() {
    return !areNoticesClosed;
  }

  /**
   * Returns whether {@code revision} is older than the last break in the history. Version 4 does
   * not store its sequence number, which exceeds the watch offset only by a log index.
   */
  public boolean isRevisionBeforeBreak(long revision) {
    return revision < watchPositionOffset;
  }

  long getWatchPositionOffset() {
    return watchPositionOffset;
  }

  public Inventory getInventory() {
    return getBookings().getInventory();
  }

  /** Callable from any thread. */
  public LinkBookings getBookings() {
    return store.getBookings();
  }

  /** Returns the slot of the record with this id that is not released, or -1. */
  public int findSlot(String id) {
    return store.findSlot(id);
  }

  /** Returns a view that is valid until the next call or decision, or null for an empty slot. */
  public @Nullable EncodedRecord viewRecord(int slot) {
    return store.viewRecord(slot, view);
  }

  public @Nullable ReservationRecord getRecord(int slot) {
    return store.getRecord(slot);
  }

  /** Returns the record with this id that is not released. */
  public @Nullable ReservationRecord findRecord(String id) {
    return store.findRecord(id);
  }

  /** Returns the id of a reservation that selects the same traffic as a direction of the demand. */
  public @Nullable String findIdWithSameMatch(Demand demand) {
    return findIdAtAnyIngress(
        demand,
        (switchIndex, match) -> {
          int slot = store.matches.findEqual(switchIndex, match);
          return slot != RecordStore.NO_SLOT && isEthernet(slot) == demand.isEthernet()
              ? slot
              : RecordStore.NO_SLOT;
        });
  }

  /**
   * Returns the id of a reservation whose match overlaps that of a direction of {@code demand}. If
   * the demand allows overlaps, only Ethernet services and those of other tenants count.
   */
  public @Nullable String findConflictingId(Demand demand) {
    IntPredicate conflicts =
        slot ->
            !demand.options().allowOverlap()
                || demand.isEthernet()
                || isEthernet(slot)
                || !store.tenantIndex.getTenant(slot).equals(demand.options().tenant());
    return findIdAtAnyIngress(
        demand, (switchIndex, match) -> store.matches.findOverlap(switchIndex, match, conflicts));
  }

  /**
   * Returns a record that delivers to a port and VLAN to which {@code demand} would, if either is
   * an Ethernet service. A released one counts only against a new Ethernet service, and only if
   * there is no other.
   */
  public @Nullable ReservationRecord findEgressConflict(Demand demand) {
    return store.egresses.findConflict(demand, store);
  }

  private @Nullable String findIdAtAnyIngress(
      Demand demand, ToIntBiFunction<Integer, TrafficMatch> findSlot) {
    for (Demand direction : demand.listDirections()) {
      TrafficMatch match = direction.match();
      String id = match == null ? null : decodeId(findSlot.applyAsInt(direction.source(), match));
      if (id != null) {
        return id;
      }
    }
    return null;
  }

  private boolean isEthernet(int slot) {
    return Objects.requireNonNull(viewRecord(slot)).isEthernet();
  }

  /** Returns the id of a reservation whose match has nested prefixes with one at the source. */
  public @Nullable String findIdWithNestedPrefix(Demand demand) {
    TrafficMatch match = demand.match();
    return match == null ? null : decodeId(store.matches.findNestedPrefix(demand.source(), match));
  }

  /** See {@link MatchIndex#copyNestedPairCounts}. */
  public Int2LongMap copyNestedPairCounts() {
    return store.matches.copyNestedPairCounts();
  }

  private @Nullable String decodeId(int slot) {
    EncodedRecord record = viewRecord(slot);
    return record == null ? null : record.decodeId();
  }

  /** Returns the first slot from {@code firstSlot} with an {@code awaitedRevision}, or -1. */
  public int findNextAwaitedSlot(int firstSlot) {
    return store.findNextAwaitedSlot(firstSlot);
  }

  /**
   * Calls {@code action} once for each record that has an {@code awaitedRevision} and retiring
   * bandwidth, and crosses one of {@code links}. The view is valid only during that call.
   */
  public void forEachRetiringRecord(IntSet links, Consumer<EncodedRecord> action) {
    store.forEachRetiringRecord(links, action);
  }

  public BlockPrefetcher getPrefetcher() {
    return prefetcher;
  }

  /** Returns the highest used slot plus 1. */
  public int getSlotLimit() {
    return store.getSlotLimit();
  }

  public int findFreeSlot() {
    return store.findFreeSlot();
  }

  /** Returns the next binding label of the switch, or -1 if all are in use. */
  public int findFreeBindingLabel(int switchIndex) {
    return findFreeBindingLabel(switchIndex, LabelAllocator.NO_LABEL);
  }

  /** Skips {@code takenLabel}, which the same decision takes at that switch. */
  public int findFreeBindingLabel(int switchIndex, int takenLabel) {
    IntPredicate isExcluded =
        label ->
            label == takenLabel || label == SNAP_LABEL || store.isLostLabel(switchIndex, label);
    int freeLabel =
        store.bindingLabels.findFreeLabel(
            switchIndex,
            label -> store.isInLostRange(switchIndex, label) || isExcluded.test(label));
    return freeLabel == LabelAllocator.NO_LABEL
        ? store.bindingLabels.findFreeLabel(switchIndex, isExcluded)
        : freeLabel;
  }

  /** Returns the binding label that release 0.1.0 issued, which ignored replaced switches. */
  public int findLegacyBindingLabel(int switchIndex) {
    return store.bindingLabels.findLegacyLabel(switchIndex);
  }

  /** See {@link ReservationTable#awaitsLostLabels}. */
  public boolean awaitsLostLabels(int switchIndex) {
    return store.lostLabels.awaitsListing(switchIndex);
  }

  /** Returns whether {@code label} is a binding label that the switch does not exclude yet. */
  public boolean isUnloggedLostLabel(int switchIndex, int label) {
    return RecordStore.isBindingLabel(label) && !store.isLostLabel(switchIndex, label);
  }

  /** Returns the next label of each of the distinct {@code links}, or null if one has none. */
  public int @Nullable [] findFreeLabels(int[] links) {
    IntArrayList chosenLabels = new IntArrayList(links.length);
    return findLabels(
        links,
        link -> {
          chosenLabels.add(store.findFreeLinkLabel(link, chosenLabels::contains));
          return chosenLabels.topInt();
        });
  }

  /** Returns the labels that release 0.1.0 issued, which excluded none for removed switches. */
  public int @Nullable [] findLegacyLabels(int[] links) {
    return findLabels(links, store.linkLabels::findLegacyLabel);
  }

  private static int @Nullable [] findLabels(int[] links, IntUnaryOperator findLabel) {
    int[] labels = new int[links.length];
    for (int hop = 0; hop < links.length; hop++) {
      labels[hop] = findLabel.applyAsInt(links[hop]);
      if (labels[hop] == LabelAllocator.NO_LABEL) {
        return null;
      }
    }
    return labels;
  }

  /** Returns the outcome that the request history holds under {@code key}, for any id. */
  public @Nullable Outcome findOutcome(long key) {
    return history.findOutcome(key);
  }

  /** Returns the outcome of the request of {@code idKey} that has the history key {@code key}. */
  public @Nullable Outcome findOutcome(long key, long idKey) {
    return history.findOutcome(key, idKey);
  }

  /** Returns whether the request history has evicted an outcome after {@code sequence}. */
  public boolean hasEvictedAfter(long sequence) {
    return history.hasEvictedAfter(sequence);
  }

  /**
   * Returns an upper bound on the sequence number of the first attempt of every completed write of
   * {@code idKey}.
   */
  public long getFenceSequence(long idKey) {
    return history.getFenceSequence(idKey);
  }

  /**
   * Returns whether an operator, or the current tenant of {@code id}, has cancelled the reserve.
   */
  public boolean isCancelled(String id, long callerRequestId) {
    if (callerRequestId == 0) {
      return false;
    }
    long key = ReservationKeys.hashCancellation(id, callerRequestId);
    long scopedKey = tenants.scopeKey(getTenantOfId(id), key);
    return hasCancellation(key) || (scopedKey != key && hasCancellation(scopedKey));
  }

  private boolean hasCancellation(long key) {
    return cancelledReserves.containsKey(key) || history.memory.findOutcome(key) != null;
  }

  public RequestMemory getRequestMemory() {
    return history.memory;
  }

  /** See {@link RequestHistory#dependsOnLoggedTime}. */
  public boolean dependsOnLoggedTime() {
    return history.dependsOnLoggedTime() || store.sharedRules.dependsOnLoggedTime();
  }

  /** Returns why {@code chunk} must be refused now, or null. Changes nothing. */
  public @Nullable InventoryRefusal findRefusal(InventoryChunk chunk) {
    return findRefusal(chunk, _ -> true, _ -> false, this::getFenceSequence);
  }

  /**
   * Also refuses, as a conflict, a complete change for which {@code fitsMemory} is false.
   *
   * @param isExemptWrite true for the sequence number of an inventory write that cannot supersede
   *     it
   * @param idFences maps the key of a reservation id to the fence that the change must pass
   */
  public @Nullable InventoryRefusal findRefusal(
      InventoryChunk chunk,
      Predicate<InventoryChange> fitsMemory,
      LongPredicate isExemptWrite,
      LongUnaryOperator idFences) {
    ByteString data = copyUploads().addChunk(chunk);
    if (data == null) {
      return new InventoryRefusal.Conflict();
    }
    if (!chunk.getLast()) {
      return null;
    }
    InventoryChange change = InventoryChanges.parseChange(data);
    if (change == null) {
      return new InventoryRefusal.Conflict();
    }
    if (inventoryFences.isSuperseded(change, chunk.getFenceSequence(), isExemptWrite)) {
      return new InventoryRefusal.Superseded(List.of());
    }
    if (change.getFenceOnly()) {
      return change.getBaseRevision() == getInventory().getRevision()
          ? null
          : new InventoryRefusal.Conflict();
    }
    // The chunks that release 0.1.0 logged have no fence.
    if (change.getWrittenKeysCount() > 0
        && releasesNewerRecord(change, chunk.getFenceSequence(), idFences)) {
      return new InventoryRefusal.Superseded(change.getRemovedSwitchesList());
    }
    return InventoryChanges.isValid(getInventory(), change) && fitsMemory.test(change)
        ? findRefusal(change)
        : new InventoryRefusal.Conflict();
  }

  /** Returns the data so far of each incomplete upload, least recently extended first. */
  public List<InventoryChunk> getUploads() {
    return uploads.capture();
  }

  /** Returns why {@code change} must be refused now, or null. Changes nothing. */
  @Nullable InventoryRefusal findRefusal(InventoryChange change) {
    return change.getBaseRevision() == getInventory().getRevision()
        ? new InventoryRules(this, change).findRefusal()
        : new InventoryRefusal.Conflict();
  }

  private boolean releasesNewerRecord(
      InventoryChange change, long fenceSequence, LongUnaryOperator idFences) {
    return change.getReleasesReservations()
        && store.findEndpointSlots(change.getRemovedSwitchesList()).stream()
            .mapToObj(this::viewRecord)
            .anyMatch(record ->
                record != null
                    && record.getPhase() != ReservationRecord.Phase.RELEASED
                    && idFences.applyAsLong(ReservationKeys.hashId(record.decodeId()))
                        > fenceSequence);
  }

  private InventoryUploads copyUploads() {
    InventoryUploads copy = new InventoryUploads();
    copy.load(uploads.capture());
    return copy;
  }

  private static void requireSequence(BlockReader reader, long minSequence) {
    if (reader.getSequence() < minSequence) {
      throw new IllegalStateException(
          "sequence number is " + reader.getSequence() + ", expected at least " + minSequence);
    }
  }

  void setLastSequence(long sequence) {
    lastSequence.setRelease(sequence);
  }

  StateMachine.Snapshot captureSnapshot() {
    return ReplicaSnapshots.captureSnapshot(this);
  }

  /** Fills this state, which must be new. */
  void readSnapshot(InputStream input) throws IOException {
    ReplicaSnapshots.readSnapshot(this, input);
  }
}
