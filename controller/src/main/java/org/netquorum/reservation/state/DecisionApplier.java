package org.netquorum.reservation.state;

import com.google.protobuf.ByteString;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.DownReason;
import org.netquorum.model.EncodedRecord;
import org.netquorum.model.Gate;
import org.netquorum.model.LabelRule;
import org.netquorum.model.Leg;
import org.netquorum.model.LegRole;
import org.netquorum.model.PortGates;
import org.netquorum.model.RecordBuffer;
import org.netquorum.model.RecordChange;
import org.netquorum.model.ReservationRecord.Phase;
import org.netquorum.model.ReservationTable;
import org.netquorum.reservation.event.InventoryEvents;
import org.netquorum.reservation.wire.InventoryChange;
import org.netquorum.reservation.wire.InventoryChunk;
import org.netquorum.reservation.wire.StoredSwitchAttributes;

/**
 * Changes a {@link ReplicaState} as a decision says. It chooses nothing, and allocates memory only
 * for an inventory chunk, for a shared rule that is added or removed, or when the state grows. Only
 * a confirmation or a gate frees bandwidth or labels.
 *
 * <p>An operation that would overbook a link (P2) or break another invariant causes an {@link
 * IllegalStateException} before any listener sees it. The state is unusable afterwards.
 */
final class DecisionApplier {
  /** Receives the changes, and the operations that report a result to an origin. */
  interface Observer extends ReservationTable.Listener {
    default void onResult(Operation operation, BlockReader reader) {}

    @Override
    default void onRecordChanged(RecordChange change) {}
  }

  private static final int NO_LINK = -1;
  private static final List<LegRole> STANDBY_ROLES =
      List.of(LegRole.FORWARD_STANDBY, LegRole.REVERSE_STANDBY);

  private final ReplicaState state;
  private final RecordStore store;
  private final Observer observer;
  private final EncodedRecord stored = new EncodedRecord();
  private final RecordBuffer before = new RecordBuffer();
  private final RecordBuffer after = new RecordBuffer();
  private final RecordChange change = new RecordChange();
  private final Consumer<LabelRule> removalListener;

  // The position of the decision that is being applied.
  private long logIndex;
  private long sequence;

  /** The changes of the operations that only prepare the next one. */
  private @Nullable Consumer<RecordBuffer> preparedChange;

  DecisionApplier(ReplicaState state, Observer observer) {
    this.state = state;
    this.observer = observer;
    store = state.store;
    removalListener = observer::onSharedRuleRemoved;
  }

  void applyDecision(BlockReader reader, long logIndex) {
    this.logIndex = logIndex;
    sequence = reader.getSequence();
    change.setCause(reader.getCause());
    state.timeMillis = state.computeNextTimeMillis(reader.getLeaderTimeMillis());
    reader.startEvents(state.events, state.timeMillis);
    for (Operation operation = reader.nextOperation();
        operation != null;
        operation = reader.nextOperation()) {
      switch (operation) {
        case CREATE -> createRecord(reader);
        case MOVE -> moveRecord(reader);
        case RESIZE -> resizeRecord(reader);
        case SET_DEMAND -> prepareChange(reader.decodeDemandChange());
        case SWAP_LEGS -> prepareChange(this::swapLegs);
        case RETIRE_STANDBY -> prepareChange(DecisionApplier::retireStandby);
        case KEEP_CONFIRMATIONS -> {
          loadUnreleasedRecord(reader.getSlot());
          reviseConfirmedRecord(reader.getSlot());
        }
        case RELEASE ->
            deactivateRecord(reader.getSlot(), Phase.RELEASED, DownReason.NONE, reader.isAwaited());
        case MARK_DOWN ->
            deactivateRecord(
                reader.getSlot(), Phase.DOWN, reader.getDownReason(), /* isAwaited= */ false);
        case SET_DOWN_REASON -> setDownReason(reader.getSlot(), reader.getDownReason());
        case SUPERSEDE -> supersedeRange(reader.getSlot(), reader.getEndSlot());
        case CLOSE_NOTICES -> {
          supersedeRange(0, store.getSlotLimit());
          state.areNoticesClosed = true;
        }
        case CONFIRM -> confirmRevision(reader.getSlot(), reader.getRole(), reader.getRevision());
        case LOWER_BOOKING ->
            lowerBooking(reader.getSlot(), reader.getRole(), reader.getBandwidthMbps());
        case HISTORY_ENTRY ->
            state.history.add(
                reader.getKey(),
                reader.getIdKey(),
                logIndex,
                sequence,
                reader.getFenceSequence(),
                reader.getOutcome());
        case CANCELLATION -> state.cancelledReserves.addKey(reader.getKey());
        case MEMORY_ENTRY ->
            state.history.memory.addEntry(
                reader.getMemoryTokenId(), reader.getKey(), sequence, reader.getOutcome());
        case ADVANCE_TIME -> {
          state.history.advanceTime(sequence, reader.getElapsedMillis(), state.cancelledReserves);
          store.sharedRules.advanceTime(reader.getElapsedMillis());
        }
        case INVENTORY_CHUNK -> applyChunk(reader);
        case TRUNCATE_PATH ->
            truncatePath(reader.getSlot(), reader.getRole(), reader.getRevision());
        case REINSTALL_PATH ->
            reinstallPath(reader.getSlot(), reader.getRole(), reader.getRevision());
        case LEARN_LIMIT ->
            store.getBookings().getTables().setLearnedLimit(reader.decodeLearnedLimit());
        case SET_GATES -> setGates(GateCodec.decodeGates(reader.decodeGates()));
        case LOST_LABELS -> state.addLostLabels(reader.decodeLostLabels());
        case SET_LOST_TRAFFIC ->
            state.lostTrafficPolicy =
                LostTrafficCodec.applyChange(state.lostTrafficPolicy, reader.decodeLostTraffic());
        case RAISE_VERSION -> raiseVersion(reader.getClusterVersion());
        case REQUEST_RESULT, RESTORATION_RESULT -> observer.onResult(operation, reader);
      }
    }
  }

  /** A break in the history at version 4 has left a watch offset, but skipped no event numbers. */
  private void raiseVersion(int version) {
    state.clusterVersion = version;
    if (state.watchPositionOffset != 0 && state.recoverySequence == 0) {
      state.events.skipLostNumbers(state.timeMillis * 1000);
    }
  }

  /**
   * Makes each unreleased record unconfirmed, since lost entries may have replaced its rules. It
   * gets {@code newRevision}, so that its revision and state do not go backwards. No earlier
   * revision matches it, since a lost write may have expected that one. The observer is not told.
   */
  void discardConfirmations(long recoveryIndex, long newRevision) {
    for (int slot = 0; slot < store.getSlotLimit(); slot++) {
      if (store.viewRecord(slot, stored) == null || stored.getPhase() == Phase.RELEASED) {
        continue;
      }
      loadRecord(slot);
      after.discardConfirmations();
      after.setModifiedIndex(recoveryIndex);
      if (state.recoverySequence == newRevision) {
        after.setRevision(newRevision, 0);
        after.setChangedAtMillis(state.timeMillis);
        state.events.recordChange(before, after, store.getRecordCount());
      } else if (before.getPhase() == Phase.ACTIVE) {
        after.setRevision(newRevision, before.getRevision()); // The rule of version 4.
      }
      store.replaceRecord(slot, before, after);
    }
  }

  private void prepareChange(Consumer<RecordBuffer> next) {
    preparedChange = preparedChange == null ? next : preparedChange.andThen(next);
  }

  /**
   * A confirmation that is still on its way names the other leg. It cannot harm the promoted one,
   * whose only path is confirmed, and the demoted one accepts none from before this decision.
   */
  private void swapLegs(RecordBuffer record) {
    for (LegRole standby : STANDBY_ROLES) {
      if (!record.hasLeg(standby.getPartner())) {
        continue;
      }
      if (!record.isLegActive(standby)
          || record.getPathRevision(record.getLastPath(standby))
              > record.getConfirmedRevision(standby)) {
        throw new IllegalStateException(
            "slot " + record.getSlot() + " has no confirmed path in its leg " + standby);
      }
      record.swapLegs(standby);
      record.setConfirmedRevision(standby, sequence - 1);
    }
    record.setLastHopCount(record.getHopCount(record.getLastPath()));
  }

  private static void retireStandby(RecordBuffer record) {
    STANDBY_ROLES.forEach(record::deactivateLeg);
  }

  private void createRecord(BlockReader reader) {
    if (store.viewRecord(reader.getSlot(), stored) != null) {
      throw new IllegalStateException("slot " + reader.getSlot() + " is in use");
    }
    reader.startRecord(after);
    store.bindingLabels.takeLabel(after.getSource(), after.getBindingLabel());
    if (after.getReverseBindingLabel() != 0) {
      store.bindingLabels.takeLabel(after.getDestination(), after.getReverseBindingLabel());
    }
    addPaths(reader);
    reviseRecord(reader.isAwaited(), 0);
    publishChange(reader.getSlot(), null, after);
  }

  private void moveRecord(BlockReader reader) {
    loadUnreleasedRecord(reader.getSlot());
    addPaths(reader);
    reviseRecord(reader.isAwaited(), 0);
    publishChange(reader.getSlot(), before, after);
  }

  private void addPaths(BlockReader reader) {
    takeLabels(reader);
    reader.appendPaths(after);
    for (int index = 0; index < reader.getPathCount(); index++) {
      LegRole role = reader.getPathRole(index);
      if (after.getPathCount(role) > Leg.MAX_PATHS) {
        throw new IllegalStateException(
            "slot %d already has %d paths in its leg %s"
                .formatted(reader.getSlot(), Leg.MAX_PATHS, role));
      }
    }
    // Both directions are admitted, moved and taken down together.
    boolean isBidirectional = after.getReverseBindingLabel() != 0;
    if (!after.isLegActive(LegRole.FORWARD_PRIMARY)
        || after.isLegActive(LegRole.REVERSE_PRIMARY) != isBidirectional
        || after.isLegActive(LegRole.REVERSE_STANDBY)
            != (isBidirectional && after.isLegActive(LegRole.FORWARD_STANDBY))) {
      throw new IllegalStateException(
          "slot " + reader.getSlot() + " lacks a path for one of its directions");
    }
    after.setPhase(Phase.ACTIVE);
    after.setDownReason(DownReason.NONE);
    after.setLastHopCount(after.getHopCount(after.getLastPath()));
    setBandwidth(reader.getBandwidthMbps());
  }

  private void takeLabels(BlockReader reader) {
    for (int index = 0; index < reader.getPathCount(); index++) {
      for (int hop = reader.getFirstHop(index);
          hop < reader.getFirstHop(index + 1) && !reader.hasSegments(index);
          hop++) {
        store.takeLinkLabel(reader.getLink(hop), reader.getLabel(hop));
      }
    }
    for (int index = 0; index < reader.getAllocationCount(); index++) {
      store.sharedRules.allocateRule(
          store.getBookings().getTables(),
          reader.getAllocatedSwitch(index),
          reader.getAllocatedLabel(index),
          reader.getAllocatedAction(index),
          sequence);
      observer.onSharedRuleAdded(reader.decodeAllocatedRule(index));
    }
  }

  /** The booking of a current path only rises, since its ingress may still admit the old rate. */
  private void setBandwidth(long bandwidthMbps) {
    after.setBandwidthMbps(bandwidthMbps);
    for (int path = after.getFirstPath();
        path < after.getLength();
        path = after.getNextPath(path)) {
      if (after.isCurrentPath(path)) {
        after.setBookedMbps(path, Math.max(after.getBookedMbps(path), bandwidthMbps));
      }
    }
  }

  private void resizeRecord(BlockReader reader) {
    loadUnreleasedRecord(reader.getSlot());
    setBandwidth(reader.getBandwidthMbps());
    reviseRecord(reader.isAwaited(), 0);
    publishChange(reader.getSlot(), before, after);
  }

  private void deactivateRecord(int slot, Phase phase, DownReason reason, boolean isAwaited) {
    loadUnreleasedRecord(slot);
    after.setPhase(phase);
    after.setDownReason(reason);
    reviseRecord(isAwaited, 0);
    publishChange(slot, before, after);
  }

  private void setDownReason(int slot, DownReason reason) {
    loadRecord(slot);
    if (before.getPhase() != Phase.DOWN) {
      throw new IllegalStateException("the record in slot " + slot + " is not DOWN");
    }
    after.setDownReason(reason);
    reviseConfirmedRecord(slot);
  }

  /** Publishes a revision that changes no rule. */
  private void reviseConfirmedRecord(int slot) {
    reviseRecord(/* isAwaited= */ false, 0);
    for (LegRole role : LegRole.ALL) {
      if (before.hasLeg(role) && before.getConfirmedRevision(role) == before.getRevision()) {
        after.setConfirmedRevision(role, sequence);
      }
    }
    publishChange(slot, before, after);
  }

  private void supersedeRange(int firstSlot, int endSlot) {
    for (int slot = store.findNextAwaitedSlot(firstSlot);
        slot >= 0 && slot < endSlot;
        slot = store.findNextAwaitedSlot(slot + 1)) {
      loadRecord(slot);
      if (before.getPhase() == Phase.ACTIVE
          && before.getAwaitedRevision() == before.getRevision()) {
        reviseRecord(/* isAwaited= */ false, before.getRevision());
        publishChange(slot, before, after);
      }
    }
  }

  private void confirmRevision(int slot, LegRole role, long revision) {
    loadRecord(slot);
    if (!before.isUnconfirmedRevision(role, revision)) {
      throw new IllegalStateException("slot " + slot + " has no unconfirmed revision " + revision);
    }
    boolean isCurrent = revision == before.getRevision();
    boolean freesAllPaths = isCurrent && !before.isLegActive(role);
    for (int path = after.findNextPath(role, after.getFirstPath());
        path != EncodedRecord.NO_PATH && (freesAllPaths || isReplaced(path, revision));
        path = after.findNextPath(role, path)) {
      releaseLinkLabels(path, 0);
      after.removePath(path);
    }
    after.setConfirmedRevision(role, revision);
    if (isCurrent && !freesAllPaths) {
      after.setBookedMbps(after.getLastPath(role), after.getBandwidthMbps());
    }
    if (freesAllPaths && role.isStandby()) {
      after.removeLeg(role);
    }
    if (after.isConfirmed() && before.getPhase() == Phase.RELEASED) {
      store.bindingLabels.releaseLabel(before.getSource(), before.getBindingLabel());
      if (before.getReverseBindingLabel() != 0) {
        store.bindingLabels.releaseLabel(before.getDestination(), before.getReverseBindingLabel());
      }
      publishChange(slot, before, null);
      return;
    }
    if (after.isConfirmed()) {
      after.setAwaitedRevision(0);
    }
    after.setModifiedIndex(logIndex);
    publishChange(slot, before, after);
  }

  /** An ingress at {@code revision} may use the last path created at or before that revision. */
  private boolean isReplaced(int path, long revision) {
    int successor = after.findNextPath(after.getPathRole(path), after.getNextPath(path));
    return successor != EncodedRecord.NO_PATH && after.getPathRevision(successor) <= revision;
  }

  private void releaseLinkLabels(int path, int firstHop) {
    for (int hop = firstHop; hop < after.getLinkLabelCount(path); hop++) {
      store.releaseLinkLabel(after.getLink(path, hop), after.getLabel(path, hop));
    }
  }

  private void lowerBooking(int slot, LegRole role, long bookedMbps) {
    loadRecord(slot);
    if (!before.isLegActive(role) || bookedMbps < before.getBandwidthMbps()) {
      throw new IllegalStateException("slot " + slot + " cannot book " + bookedMbps + " Mbit/s");
    }
    after.setBookedMbps(after.getLastPath(role), bookedMbps);
    publishChange(slot, before, after);
  }

  private void truncatePath(int slot, LegRole role, long pathRevision) {
    loadRecord(slot);
    int path = after.findPath(role, pathRevision);
    if (after.getPhase() == Phase.ACTIVE
        || path == EncodedRecord.NO_PATH
        || after.getLinkLabelCount(path) <= 1) {
      throw new IllegalStateException("slot " + slot + " cannot truncate path " + pathRevision);
    }
    releaseLinkLabels(path, 1);
    after.truncatePath(path);
    after.setModifiedIndex(logIndex);
    publishChange(slot, before, after);
  }

  private void reinstallPath(int slot, LegRole role, long pathRevision) {
    loadRecord(slot);
    int path = after.findPath(role, pathRevision);
    if (!after.isLegActive(role)
        || path == EncodedRecord.NO_PATH
        || after.getBookedMbps(path) < after.getBandwidthMbps()) {
      throw new IllegalStateException("slot " + slot + " cannot renew path " + pathRevision);
    }
    after.movePathToEnd(path, sequence);
    after.setLastHopCount(after.getHopCount(after.getLastPath()));
    reviseRecord(/* isAwaited= */ false, 0);
    publishChange(slot, before, after);
  }

  private void setGates(List<Gate> gates) {
    state.gates = state.gates.withGates(state.getInventory(), gates);
    for (Gate gate : gates) {
      freeGatedPaths(gate.link(), gate.state() == Gate.State.OPENING ? gate.link() : NO_LINK);
    }
    observer.onGatesChanged(gates);
  }

  /** Applies {@link #removeStoppedPaths} to the records that the gate of {@code link} can stop. */
  private void freeGatedPaths(int link, int unusedLink) {
    BitSet slots = new BitSet();
    int source = state.getInventory().getSource(link);
    // A gate stops a path that starts elsewhere only behind a removed switch.
    if (state.getInventory().isSwitchRemoved(source)) {
      store.index.forEachOnLink(link, slots::set);
    } else {
      store.index.forEachStartingOnLink(link, source, slots::set);
    }
    for (int slot = slots.nextSetBit(0); slot >= 0; slot = slots.nextSetBit(slot + 1)) {
      loadRecord(slot);
      if (removeStoppedPaths(unusedLink)) {
        after.setModifiedIndex(logIndex);
        publishChange(slot, before, after);
        confirmRemovedIngresses(slot, /* awaitsGates= */ true);
      }
    }
  }

  /**
   * Frees the retired paths of {@code after} that a gate stops or that start on {@code unusedLink},
   * and returns whether there were any.
   */
  private boolean removeStoppedPaths(int unusedLink) {
    int pathCount = after.getPathCount();
    for (int path = after.getFirstPath(); path < after.getLength(); ) {
      int firstLink = after.getRetiredFirstLink(path);
      if (firstLink >= 0
          && (firstLink == unusedLink
              || state.gates.findUnclosedLink(state.getInventory(), after, path)
                  == PortGates.STOPPED)) {
        LegRole role = after.getPathRole(path);
        releaseLinkLabels(path, 0);
        after.removePath(path);
        if (after.getPathCount(role) == 0) {
          // A leg with a confirmation and no path states that its ingress has stopped.
          after.setConfirmedRevision(role, 0);
        }
      } else {
        path = after.getNextPath(path);
      }
    }
    return after.getPathCount() < pathCount;
  }

  private void applyChunk(BlockReader reader) {
    InventoryChunk chunk = reader.decodeChunk();
    if (!reader.isAccepted()) {
      // The origin derives the reason from the upload, so it is told first.
      observer.onResult(Operation.INVENTORY_CHUNK, reader);
      state.uploads.addChunk(chunk);
      return;
    }
    ByteString data = state.uploads.addChunk(chunk);
    if (data == null) {
      throw new IllegalStateException(
          "accepted chunk " + chunk.getSequence() + " is out of sequence");
    }
    if (chunk.getLast()) {
      InventoryChange inventoryChange =
          Objects.requireNonNull(
              InventoryChanges.parseChange(data), "the upload is not an InventoryChange");
      state.inventoryFences.recordWrite(inventoryChange, sequence);
      if (!inventoryChange.getFenceOnly()) {
        changeInventory(inventoryChange);
      }
    }
    observer.onResult(Operation.INVENTORY_CHUNK, reader);
  }

  private void changeInventory(InventoryChange inventoryChange) {
    Inventory base = state.getInventory();
    if (inventoryChange.getBaseRevision() != base.getRevision()) {
      throw new IllegalStateException(
          "base_revision is %d, expected %d"
              .formatted(inventoryChange.getBaseRevision(), base.getRevision()));
    }
    Inventory inventory = InventoryChanges.applyChange(base, inventoryChange, sequence, logIndex);
    LinkBookings bookings = new LinkBookings(inventory, store.getBookings());
    int[] listedLinks = InventoryChanges.listDirectedLinks(inventoryChange);
    for (int link : listedLinks) {
      bookings.requireNotOverbooked(link);
    }
    for (StoredSwitchAttributes attributes : inventoryChange.getSwitchAttributesList()) {
      bookings.getTables().requireWithinDeclaredLimits(attributes.getSwitchIndex());
      bookings.getAccessPorts().requireWithinCapacities(inventory, attributes.getSwitchIndex());
    }
    if (inventoryChange.getTenantsCount() + inventoryChange.getRemovedTenantsCount() > 0) {
      Tenants previous = state.tenants;
      state.tenants =
          previous.withChanges(
              inventoryChange.getTenantsList(), inventoryChange.getRemovedTenantsList(), sequence);
      bookings.getTables().setTenants(state.tenants);
      InventoryEvents.listTenantEvents(
              previous::findTenant,
              state.tenants::findTenant,
              inventoryChange,
              state.clusterVersion)
          .forEach(state.events::recordEvent);
    }
    store.setBookings(bookings);
    if (state.events.isRecording()) {
      InventoryEvents.listEvents(base, inventory, inventoryChange, state.clusterVersion)
          .forEach(state.events::recordEvent);
    }
    if (!inventory.sharesGraph(base)) {
      state.gates = state.gates.withGates(inventory, List.of());
    }
    for (int link : listedLinks) {
      if (InventoryChanges.isLinkAdded(base, inventory, link)) {
        continueLabels(inventory, link);
      }
    }
    if (!inventory.sharesGraph(base)) {
      observer.onInventoryChanged(inventory);
    }
    if (inventoryChange.getRemovedSwitchesCount() > 0) {
      inventoryChange.getRemovedSwitchesList().forEach(bookings.getTables()::clearLearnedLimits);
      store.excludeIngressLabels(inventoryChange.getRemovedSwitchesList());
      state.abandonedReleases =
          state.abandonedReleases.withRecords(
              store.findRecordsFrom(inventoryChange.getRemovedSwitchesList()),
              state.history.getMinSequence());
      store.findEndpointSlots(inventoryChange.getRemovedSwitchesList()).stream()
          .forEach(slot -> releaseAtRemovedEndpoint(slot, inventoryChange.getAwaitsGates()));
      // A removed target need not confirm its gate.
      state.gates.listGates().forEach(gate -> freeGatedPaths(gate.link(), NO_LINK));
    }
    // Earlier releases logged no keys, and their logs must replay to their snapshots.
    if (inventoryChange.getWrittenKeysCount() == 0) {
      state.abandonedReleases = AbandonedReleases.createUnrecorded(inventory);
    }
  }

  /**
   * A switch that was removed may still send the labels of the previous link on the port. It may
   * return under another index, so the port that receives them counts too.
   */
  private void continueLabels(Inventory inventory, int link) {
    for (int previous :
        inventory.findRemovedLinks(inventory.getSource(link), inventory.getSourcePort(link))) {
      store.linkLabels.continueAfter(link, previous);
      store.linkLabels.continueAfter(link ^ 1, previous ^ 1);
    }
  }

  private void releaseAtRemovedEndpoint(int slot, boolean awaitsGates) {
    EncodedRecord record = Objects.requireNonNull(store.viewRecord(slot, stored));
    if (record.getPhase() != Phase.RELEASED) {
      // Reads and delayed attempts of the id depend on the history entry of its last write.
      long idKey = ReservationKeys.hashId(record.decodeId());
      state.history.add(
          ReservationKeys.hashValues(sequence, slot),
          idKey,
          logIndex,
          sequence,
          sequence,
          Outcome.APPLIED);
      deactivateRecord(slot, Phase.RELEASED, DownReason.NONE, /* isAwaited= */ false);
    }
    confirmRemovedIngresses(slot, awaitsGates);
  }

  /** A removed ingress may never answer, so a released leg ends once it books no link. */
  private void confirmRemovedIngresses(int slot, boolean awaitsGates) {
    for (LegRole role : LegRole.ALL) {
      EncodedRecord released = store.viewRecord(slot, stored);
      if (released != null
          && state.getInventory().isSwitchRemoved(released.getIngress(role))
          && (!awaitsGates
              || released.getPathCount(role) == 0
              || released.getSource() == released.getDestination())
          && released.canConfirm(role, released.getRevision())) {
        confirmRevision(slot, role, released.getRevision());
      }
    }
  }

  private void loadRecord(int slot) {
    EncodedRecord record = store.viewRecord(slot, stored);
    if (record == null) {
      throw new IllegalStateException("slot " + slot + " is empty");
    }
    before.copyFrom(record);
    after.copyFrom(record);
  }

  private void loadUnreleasedRecord(int slot) {
    loadRecord(slot);
    if (before.getPhase() == Phase.RELEASED) {
      throw new IllegalStateException("the record in slot " + slot + " is released");
    }
    if (preparedChange != null) {
      preparedChange.accept(after);
      preparedChange = null;
    }
  }

  private void reviseRecord(boolean isAwaited, long supersededRevision) {
    if (!state.gates.isEmpty()) {
      removeStoppedPaths(NO_LINK);
    }
    after.setRevision(sequence, supersededRevision);
    after.setChangedAtMillis(state.timeMillis);
    after.setModifiedIndex(logIndex);
    if (isAwaited) {
      after.setAwaitedRevision(sequence);
    }
  }

  private void publishChange(
      int slot, @Nullable EncodedRecord previous, @Nullable EncodedRecord next) {
    store.replaceRecord(slot, previous, next);
    if (next != null) {
      state.events.recordChange(previous, next, store.getRecordCount());
    }
    observer.onRecordChanged(change.reset(slot, previous, next));
    store.sharedRules.removeUnreferencedRules(store.getBookings().getTables(), removalListener);
  }
}
