package org.netquorum.southbound.feed;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.PrimitiveIterator;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.netquorum.consensus.ReplicatedLog;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.ConnectionListener;
import org.netquorum.model.EncodedRecord;
import org.netquorum.model.Gate;
import org.netquorum.model.LabelRule;
import org.netquorum.model.Leg;
import org.netquorum.model.LegRole;
import org.netquorum.model.Owner;
import org.netquorum.model.OwnerTable;
import org.netquorum.model.PathVersion;
import org.netquorum.model.RecordChange;
import org.netquorum.model.ReservationIndex;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.ReservationTable;
import org.netquorum.model.RuleMemoryLimit;
import org.netquorum.runtime.PathStage;
import org.netquorum.runtime.Scheduler;
import org.netquorum.southbound.confirmation.DecisionPosition;
import org.netquorum.southbound.confirmation.HopConfirmationTracker;
import org.netquorum.southbound.confirmation.RuleId;
import org.netquorum.southbound.rules.EntryPriority;
import org.netquorum.southbound.rules.HopRule;
import org.netquorum.southbound.rules.ReturnGuard;
import org.netquorum.southbound.rules.RuleTable;
import org.netquorum.southbound.session.FencingReads;
import org.netquorum.southbound.session.OwnedSwitches;
import org.netquorum.southbound.session.Takeover;

/**
 * Selects, on the state thread, the changes that concern the owned switches, and passes them to the
 * switch thread in log order. A deposed owner therefore learns of its deposition before any later
 * reservation change, and never writes a committed rule that its successor's state lacks.
 */
public final class RuleFeed implements ReservationTable.Listener, ConnectionListener {
  private static final int RECORDS_PER_SCAN_TASK = 2048;
  private static final long ROTATION_PERIOD_NANOS = 500_000_000L;

  private final Scheduler scheduler;
  private final ReplicatedLog log;
  private final ReservationTable reservations;
  private final OwnerTable owners;
  private final Executor toSwitchThread;
  private final OwnedSwitches switches;
  private final Runnable inventoryListener;
  private final Int2LongOpenHashMap epochs = new Int2LongOpenHashMap();
  private final RuleTableCache rotation;
  private final HopRuleFeed hops;
  private final RemovedLinkFeed removedLinks;

  /** The owned switches whose tables are loaded. */
  private final SwitchSelection owned;

  private final BitSet connectedSwitches = new BitSet();

  /**
   * The owned switches without a connection since their acquisition. Their tables are not loaded,
   * since most of them connect to another controller, which then becomes their owner.
   */
  private final BitSet unconnectedOwnedSwitches = new BitSet();

  /** By switch index: the id of its owner at the last update, or 0. */
  private final IntArrayList ownerIds = new IntArrayList();

  private Inventory lastInventory = Inventory.EMPTY;
  private @Nullable Takeover takeover;

  /** The acquired switches that wait for the next scan of the records. */
  private BitSet unscanned = new BitSet();

  /** The switches of the running scan. */
  private SwitchSelection scanning = new SwitchSelection();

  private final RecordChange scannedRecord = new RecordChange();
  private boolean scanScheduled;

  public RuleFeed(
      Scheduler scheduler,
      ReplicatedLog log,
      ReservationTable reservations,
      OwnerTable owners,
      SwitchSelection owned,
      Executor toSwitchThread,
      OwnedSwitches switches,
      Runnable inventoryListener,
      RuleMemoryLimit budget) {
    this.scheduler = scheduler;
    this.log = log;
    this.reservations = reservations;
    this.owners = owners;
    this.owned = owned;
    this.toSwitchThread = toSwitchThread;
    this.switches = switches;
    this.inventoryListener = inventoryListener;
    hops = new HopRuleFeed(log, reservations, owners, toSwitchThread, switches);
    removedLinks = new RemovedLinkFeed(reservations, owned, toSwitchThread, switches);
    rotation = new RuleTableCache(budget, this::loadTable, this::unloadTable);
  }

  public void start() {
    reservations.addListener(this);
    scheduler.repeat(ROTATION_PERIOD_NANOS, this::rotateTables);
    owners.addListener(changed -> Arrays.stream(changed).forEach(this::updateOwnership));
    onSnapshotLoaded();
  }

  @Override
  public void onSnapshotLoaded() {
    for (int switchIndex : epochs.keySet().toIntArray()) {
      acquire(switchIndex, epochs.get(switchIndex));
    }
    lastInventory = Inventory.EMPTY;
    onInventoryChanged(reservations.getInventory());
  }

  @Override
  public void onInventoryChanged(Inventory inventory) {
    BitSet changedSwitches = inventory.findChangedSwitches(lastInventory);
    BitSet affectedSwitches = (BitSet) changedSwitches.clone();
    inventory.findChangedLinks(lastInventory).stream()
        .takeWhile(index -> 2 * index < inventory.getDirectedLinkCount())
        .forEach(index -> {
          affectedSwitches.set(inventory.getSource(2 * index));
          affectedSwitches.set(inventory.getTarget(2 * index));
        });
    lastInventory = inventory;
    affectedSwitches.stream()
        .filter(owned.switches::get)
        .forEach(switchIndex -> owned.setSelected(inventory, switchIndex, true));
    toSwitchThread.execute(inventoryListener);
    changedSwitches.stream().forEach(this::updateOwnership);
    affectedSwitches.stream().filter(owned.switches::get).forEach(removedLinks::updateSwitch);
  }

  private void updateOwnership(int switchIndex) {
    Inventory inventory = reservations.getInventory();
    if (switchIndex >= inventory.getSwitchCount()) {
      return; // A snapshot replaced the owners first; the new inventory repeats this call.
    }
    Owner owner = owners.getOwner(switchIndex);
    ownerIds.size(inventory.getSwitchCount());
    int previousOwnerId = ownerIds.set(switchIndex, owner.controllerId());
    if (FencingReads.isLocal(owner, log)) {
      if (!epochs.containsKey(switchIndex) || epochs.get(switchIndex) != owner.epoch()) {
        acquire(switchIndex, owner.epoch());
        if (previousOwnerId != 0) {
          trackTakeover(switchIndex, owner.index(), previousOwnerId);
        }
      }
    } else if (epochs.containsKey(switchIndex)) {
      epochs.remove(switchIndex);
      unconnectedOwnedSwitches.clear(switchIndex);
      rotation.removeSwitch(switchIndex);
      deselectSwitch(switchIndex);
      toSwitchThread.execute(() -> switches.release(switchIndex));
    }
  }

  private void acquire(int switchIndex, long epoch) {
    epochs.put(switchIndex, epoch);
    toSwitchThread.execute(() -> switches.acquire(switchIndex, epoch));
    unconnectedOwnedSwitches.set(switchIndex, !connectedSwitches.get(switchIndex));
    if (connectedSwitches.get(switchIndex)) {
      rotation.addSwitch(switchIndex);
    } else {
      rotation.removeSwitch(switchIndex);
      deselectSwitch(switchIndex);
    }
  }

  @Override
  public void onSwitchConnected(int switchIndex) {
    connectedSwitches.set(switchIndex);
    if (unconnectedOwnedSwitches.get(switchIndex)) {
      unconnectedOwnedSwitches.clear(switchIndex);
      rotation.addSwitch(switchIndex);
    }
  }

  @Override
  public void onSwitchDisconnected(int switchIndex) {
    connectedSwitches.clear(switchIndex);
  }

  private void rotateTables() {
    if (rotation.updateEstimates()) {
      int[] loaded = rotation.getLoadedSwitches();
      toSwitchThread.execute(() -> {
        int[] converged = Arrays.stream(loaded).filter(switches::canUnloadRules).toArray();
        scheduler.execute(() -> rotation.rotateTables(converged));
      });
    }
  }

  private void deselectSwitch(int switchIndex) {
    owned.setSelected(reservations.getInventory(), switchIndex, false);
    scanning.setSelected(reservations.getInventory(), switchIndex, false);
    unscanned.clear(switchIndex);
  }

  private void unloadTable(int switchIndex) {
    deselectSwitch(switchIndex);
    toSwitchThread.execute(() -> switches.unloadRules(switchIndex));
  }

  private void loadTable(int switchIndex) {
    owned.setSelected(reservations.getInventory(), switchIndex, true);
    scanning.setSelected(reservations.getInventory(), switchIndex, false);
    unscanned.set(switchIndex);
    removedLinks.updateSwitch(switchIndex);
    if (!reservations.getGates().isEmpty()) {
      sendGates(switchIndex);
    }
    reservations
        .getSharedRules()
        .forEachRule(
            switchIndex, rule -> hops.putRule(HopRule.ofShared(rule), EntryPriority.CONFIRMED));
    if (!scanScheduled) {
      scanScheduled = true;
      scheduler.execute(this::startScan);
    }
  }

  @Override
  public void onGatesChanged(List<Gate> gates) {
    Inventory inventory = reservations.getInventory();
    gates.stream()
        .flatMapToInt(gate ->
            IntStream.of(inventory.getSource(gate.link()), inventory.getTarget(gate.link())))
        .filter(owned.switches::get)
        .distinct()
        .forEach(this::sendGates);
    toSwitchThread.execute(() -> gates.forEach(gate -> switches.onLinkGated(gate.link())));
  }

  private void sendGates(int switchIndex) {
    List<Gate> gates =
        reservations.getGates().listGatesAt(reservations.getInventory(), switchIndex);
    toSwitchThread.execute(() -> switches.getRules(switchIndex).setGates(gates));
  }

  private void trackTakeover(int switchIndex, long logIndex, int previousOwnerId) {
    if (takeover == null || takeover.getLogIndex() != logIndex) {
      takeover = new Takeover(scheduler, logIndex);
    }
    Takeover current = takeover;
    toSwitchThread.execute(() -> switches.trackTakeover(switchIndex, current, previousOwnerId));
  }

  private void startScan() {
    scanning = new SwitchSelection();
    unscanned.stream()
        .forEach(index -> scanning.setSelected(reservations.getInventory(), index, true));
    unscanned = new BitSet();
    BitSet slots = new BitSet();
    ReservationIndex index = reservations.getIndex();
    scanning.switches.stream()
        .forEach(switchIndex -> {
          index.forEachFromSwitch(switchIndex, slots::set);
          index.forEachToSwitch(switchIndex, slots::set);
        });
    scanning.incomingLinks.stream().forEach(link -> index.forEachOnLink(link, slots::set));
    scanSlots(slots.stream().iterator());
  }

  /** Sends the existing records in short tasks; concurrent changes arrive through the listener. */
  private void scanSlots(PrimitiveIterator.OfInt slots) {
    for (int count = 0; count < RECORDS_PER_SCAN_TASK && slots.hasNext(); count++) {
      int slot = slots.nextInt();
      EncodedRecord record = reservations.viewRecord(slot);
      if (record != null) {
        sendChanges(scannedRecord.reset(slot, null, record), scanning);
      }
    }
    if (slots.hasNext() && !scanning.switches.isEmpty()) {
      // A timer, unlike execute, lets the event loop poll its sockets between two tasks.
      scheduler.schedule(1, () -> scanSlots(slots));
      return;
    }
    int[] scanned = scanning.switches.stream().toArray();
    toSwitchThread.execute(() -> Arrays.stream(scanned).forEach(switches::onRecordsLoaded));
    if (unscanned.isEmpty()) {
      scanScheduled = false;
    } else {
      startScan();
    }
  }

  @Override
  public void onSharedRuleAdded(LabelRule rule) {
    if (owned.switches.get(rule.switchIndex())) {
      hops.putRule(HopRule.ofShared(rule), EntryPriority.NEW);
    }
  }

  @Override
  public void onSharedRuleRemoved(LabelRule rule) {
    if (owned.switches.get(rule.switchIndex())) {
      hops.removeRule(RuleId.of(rule), rule.revision());
    }
  }

  @Override
  public void onRecordChanged(RecordChange change) {
    sendChanges(change, owned);
    EncodedRecord before = change.getBefore();
    if (before != null) {
      removedLinks.onRecordReplaced(before);
    }
  }

  private void sendChanges(RecordChange change, SwitchSelection selection) {
    EncodedRecord before = change.getBefore();
    EncodedRecord after = change.getAfter();
    hops.sendChanges(before, after, selection);
    if (before != null
        && (after == null || after.getCreatedRevision() != before.getCreatedRevision())
        && hasSelectedIngress(before, selection)) {
      for (ReservationRecord record : requireNonNull(change.decodeBefore()).listDirections()) {
        int source = record.demand().source();
        if (selection.switches.get(source)) {
          toSwitchThread.execute(() -> switches.getRules(source).removeIngress(record));
        }
      }
    }
    if (after != null && hasSelectedIngress(after, selection)) {
      for (ReservationRecord record : requireNonNull(change.decodeAfter()).listDirections()) {
        if (selection.switches.get(record.demand().source())) {
          sendIngress(record);
        }
      }
    }
  }

  private static boolean hasSelectedIngress(EncodedRecord record, SwitchSelection selection) {
    return selection.switches.get(record.getSource())
        || (record.hasLeg(LegRole.REVERSE_PRIMARY)
            && selection.switches.get(record.getDestination()));
  }

  /** {@code record} is one direction of a reservation. */
  private void sendIngress(ReservationRecord record) {
    if (!record.isConfirmed()) {
      PathStage.APPLIED.log(record.slot());
    }
    for (Leg leg : record.legs()) {
      if (HopConfirmationTracker.awaitsConfirmation(leg)) {
        PathVersion path = leg.paths().getLast();
        DecisionPosition decision = new DecisionPosition(log.getAppliedTerm(), path.revision());
        List<LabelRule> rules = reservations.listRules(record, LegRole.FORWARD_PRIMARY, path);
        toSwitchThread.execute(
            () -> switches.putUnconfirmedPath(record, leg.role(), decision, rules));
      }
    }
    ReturnGuard.PrimaryRules primaryRules =
        record.getStandbyPath() == null ? null : listPrimaryRules(record);
    toSwitchThread.execute(() -> {
      RuleTable table = switches.getRules(record.demand().source());
      table.putIngress(record);
      if (primaryRules != null) {
        table.putPrimaryRules(record, primaryRules);
      }
    });
  }

  private ReturnGuard.PrimaryRules listPrimaryRules(ReservationRecord record) {
    PathVersion path = record.paths().getLast();
    return new ReturnGuard.PrimaryRules(
        new DecisionPosition(log.getAppliedTerm(), path.revision()),
        reservations.listRules(record, LegRole.FORWARD_PRIMARY, path));
  }
}
