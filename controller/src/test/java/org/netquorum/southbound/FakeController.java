package org.netquorum.southbound;

import static org.netquorum.model.EventQueue.MILLISECOND;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.netquorum.consensus.ReplicatedLog;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.ConnectionListener;
import org.netquorum.model.Gate;
import org.netquorum.model.GateListener.Report;
import org.netquorum.model.HandoffTable;
import org.netquorum.model.LabelRule;
import org.netquorum.model.LegRole;
import org.netquorum.model.Member;
import org.netquorum.model.Owner;
import org.netquorum.model.OwnerTable;
import org.netquorum.model.PathVersion;
import org.netquorum.model.PortCounters;
import org.netquorum.model.PortGates;
import org.netquorum.model.PortState;
import org.netquorum.model.ProbeResult;
import org.netquorum.model.RecordBuffer;
import org.netquorum.model.RecordChange;
import org.netquorum.model.RecordCopy;
import org.netquorum.model.ReservationIndex;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.ReservationTable;
import org.netquorum.model.RestrictedPorts;
import org.netquorum.model.RuleMemoryLimit;
import org.netquorum.model.SharedRuleTable;
import org.netquorum.model.StateClass;
import org.netquorum.model.SwitchCondition;
import org.netquorum.model.SwitchObserver;
import org.netquorum.model.SwitchPort;
import org.netquorum.model.TableKind;
import org.netquorum.runtime.PeerChannel;
import org.netquorum.runtime.PeerHealth;
import org.netquorum.southbound.confirmation.HopMessages;
import org.netquorum.southbound.wire.HopBatch;

/** A production {@link Southbound} on a replica that applies the fixture's log, and may lag. */
public final class FakeController
    implements ReplicatedLog,
        ReservationTable,
        OwnerTable,
        PeerChannel,
        PeerHealth,
        SwitchObserver,
        RuleMemoryLimit {
  final int id;
  final PausableScheduler scheduler;
  final Southbound southbound;
  final FakeLinkStates linkStates = new FakeLinkStates();
  final Set<Integer> connectedSwitches = new HashSet<>();

  /** The observer calls other than {@link #onVerified}, as text. */
  final List<String> observations = new ArrayList<>();

  /** The details of the raised conditions, by keys such as "s1 REFUSED_RULE". */
  final Map<String, String> conditions = new TreeMap<>();

  /** The conditions that the current task has cleared. The view publishes that in a later one. */
  private final Map<String, String> clearedConditions = new TreeMap<>();

  private long clearNanos;

  /** The last published conditions of released switches, until a new owner has read them. */
  private final Map<String, String> releasedConditions = new TreeMap<>();

  final Map<Integer, Long> lastVerifiedNanos = new HashMap<>();

  /** While true, the replica applies nothing and its reads fail. */
  boolean partitioned;

  /** While false, the replica sees appended blocks, but no commit. */
  boolean appliesEntries = true;

  final Set<Integer> disconnectedIds = new HashSet<>();
  final List<Report> gateReports = new ArrayList<>();
  final Set<Integer> unlistedSwitches = new HashSet<>();
  final Map<Integer, int[]> listedLostLabels = new HashMap<>();

  /** The switches whose listings were compared with their expected rules, in that order. */
  final List<Integer> attachedSwitches = new ArrayList<>();

  ProbeResult reportedProbeResult = ProbeResult.UNPREPARED;
  int recordScanCount;
  boolean failsReservationReads;
  boolean pollsLoad;
  final Map<Integer, PortCounters> lastCountersBySwitch = new HashMap<>();
  long probeExtensionNanos;
  int extraProbePermits;

  /** Each expected rule counts as one byte. */
  long ruleCapacity = Integer.MAX_VALUE;

  private final DataPlaneFixture fixture;
  private final TreeMap<Integer, ReservationRecord> records = new TreeMap<>();
  private final FakeSegmentTable.Rules sharedRules = new FakeSegmentTable.Rules();
  private final Map<Integer, Owner> owners = new HashMap<>();
  private final TreeMap<Long, List<Runnable>> visibilityWaits = new TreeMap<>();
  private Inventory inventory = Inventory.EMPTY;
  private ReservationTable.Listener tableListener;
  private Consumer<int[]> ownerListener = _ -> {};
  private Receiver receiver;
  private ReplicatedLog.Listener logListener;
  private PortGates gates = PortGates.NONE;
  private int appliedIndex;
  private long appliedTerm;
  private int announcedCount;

  FakeController(DataPlaneFixture fixture, int id) {
    this.fixture = fixture;
    this.id = id;
    scheduler = new PausableScheduler(fixture.events);
    ConnectionListener connectionListener =
        new ConnectionListener() {
          @Override
          public void onSwitchConnected(int switchIndex) {
            connectedSwitches.add(switchIndex);
          }

          @Override
          public void onSwitchDisconnected(int switchIndex) {
            connectedSwitches.remove(switchIndex);
          }
        };
    southbound =
        new Southbound(
            scheduler,
            scheduler,
            this,
            this,
            this,
            this,
            this,
            fixture::retire,
            fixture::setLearnedLimit,
            fixture::reinstallPath,
            (switchIndex, labels) -> listedLostLabels.put(switchIndex, labels),
            gateReports::add,
            connectionListener,
            this,
            linkStates,
            this::findPublishedConditions,
            fixture.meterBurst,
            HandoffTable.DEFAULT,
            () -> fixture.flowCacheLag,
            this);
    southbound.start();
    scheduler.repeat((2 + id) * MILLISECOND, this::catchUp);
  }

  private Map<SwitchCondition, String> findPublishedConditions(int switchIndex) {
    Map<SwitchCondition, String> published = new EnumMap<>(SwitchCondition.class);
    for (int peerId = 1; peerId <= DataPlaneFixture.CONTROLLER_COUNT; peerId++) {
      FakeController peer = fixture.getController(peerId);
      for (SwitchCondition condition : SwitchCondition.values()) {
        String key = "s" + switchIndex + " " + condition;
        String released = peer.releasedConditions.remove(key);
        published.computeIfAbsent(condition, _ -> peer.conditions.getOrDefault(key, released));
      }
    }
    return published;
  }

  /** Replaces the records as a snapshot does, without per-record notifications. */
  public void loadSnapshot() {
    ReservationTable.Listener listener = tableListener;
    tableListener = new ReservationTable.Listener() {};
    Consumer<int[]> savedOwnerListener = ownerListener;
    ownerListener = _ -> {};
    partitioned = false;
    applyCommitted();
    tableListener = listener;
    ownerListener = savedOwnerListener;
    listener.onSnapshotLoaded();
    ownerListener.accept(IntStream.range(0, inventory.getSwitchCount()).toArray());
  }

  private void applyCommitted() {
    while (!partitioned && appliesEntries && appliedIndex < fixture.log.size()) {
      fixture.log.get(appliedIndex++).accept(this);
    }
  }

  private void catchUp() {
    while (!partitioned && announcedCount < fixture.appendedBlocks.size()) {
      DataPlaneFixture.AppendedBlock appended = fixture.appendedBlocks.get(announcedCount++);
      if (appended.index() > appliedIndex) {
        logListener.onAppended(
            appended.index(), appended.term(), StateClass.RESERVATION, appended.block());
      }
    }
    applyCommitted();
    logListener.onProgress();
    while (!visibilityWaits.isEmpty() && visibilityWaits.firstKey() <= getVisibleIndex(null)) {
      visibilityWaits.pollFirstEntry().getValue().forEach(Runnable::run);
    }
  }

  void applyTerm(long term) {
    appliedTerm = term;
  }

  void applyInventory(Inventory next) {
    inventory = next;
    tableListener.onInventoryChanged(next);
  }

  void applyGate(Gate gate) {
    gates = gates.withGates(inventory, List.of(gate));
    tableListener.onGatesChanged(List.of(gate));
  }

  @Override
  public PortGates getGates() {
    return gates;
  }

  @Override
  public void setLinkFailureListener(IntConsumer listener) {
    linkStates.failureListener = listener;
  }

  void applyOwner(int switchIndex, Owner owner) {
    owners.put(switchIndex, owner);
    ownerListener.accept(new int[] {switchIndex});
  }

  void applyRecord(
      int slot, ReservationRecord after, List<LabelRule> added, List<LabelRule> removed) {
    added.forEach(sharedRules::addRule);
    added.forEach(tableListener::onSharedRuleAdded);
    ReservationRecord before = after == null ? records.remove(slot) : records.put(slot, after);
    tableListener.onRecordChanged(
        new RecordChange()
            .reset(
                slot,
                before == null ? null : new RecordBuffer().encode(before),
                after == null ? null : new RecordBuffer().encode(after)));
    removed.forEach(sharedRules::removeRule);
    removed.forEach(tableListener::onSharedRuleRemoved);
    PathVersion path = after == null ? null : after.getCurrentPath();
    if (fixture.bug == SeededBug.INGRESS_FIRST && path != null) {
      HopBatch.Builder batch = HopBatch.newBuilder();
      for (LabelRule rule : listRules(after, LegRole.FORWARD_PRIMARY, path)) {
        long epoch = getOwner(rule.switchIndex()).epoch();
        batch.addConfirmations(
            HopMessages.createConfirmation(rule, epoch, appliedTerm, path.revision()));
      }
      receive(id, batch.build().toByteArray());
    }
  }

  void receive(int senderId, byte[] message) {
    try {
      receiver.receive(senderId, message);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  @Override
  public void send(int controllerId, byte[] message) {
    FakeController peer = fixture.getController(controllerId);
    if (!partitioned && isAlive(controllerId) && !fixture.messageLoss.getAsBoolean()) {
      peer.scheduler.schedule(MILLISECOND, () -> peer.receive(id, message));
    }
  }

  @Override
  public void setReceiver(Receiver receiver) {
    this.receiver = receiver;
  }

  @Override
  public void read(
      StateClass stateClass, long key, BooleanSupplier needsCommitted, ReadCallback callback) {
    boolean skipped =
        fixture.bug == SeededBug.SKIP_OWNERSHIP_READ && stateClass == StateClass.OWNERSHIP;
    scheduler.schedule(
        3 * MILLISECOND,
        () -> {
          catchUp();
          boolean failed = failsReservationReads && stateClass == StateClass.RESERVATION;
          callback.onComplete(skipped || !(partitioned || failed));
        });
  }

  @Override
  public void runWhenVisible(StateClass stateClass, long index, Runnable action) {
    if (index <= getVisibleIndex(stateClass)) {
      action.run();
    } else {
      visibilityWaits.computeIfAbsent(index, _ -> new ArrayList<>()).add(action);
    }
  }

  @Override
  public long getVisibleIndex(StateClass stateClass) {
    return fixture.bug == SeededBug.SKIP_VISIBILITY
        ? appliedIndex
        : Math.min(appliedIndex, fixture.getVisibleIndex());
  }

  @Override
  public int getLocalId() {
    return id;
  }

  @Override
  public long getIncarnation() {
    return DataPlaneFixture.INCARNATION;
  }

  @Override
  public List<Member> getMembers() {
    return IntStream.rangeClosed(1, DataPlaneFixture.CONTROLLER_COUNT)
        .mapToObj(memberId -> new Member(memberId, "west", "localhost", 0, 0, 0))
        .toList();
  }

  @Override
  public int getLeaderId() {
    return DataPlaneFixture.CONTROLLER_COUNT;
  }

  @Override
  public boolean isAlive(int controllerId) {
    return !disconnectedIds.contains(controllerId);
  }

  @Override
  public long getRoundTripNanos(int controllerId) {
    return 2 * MILLISECOND;
  }

  @Override
  public boolean isReady() {
    return !partitioned;
  }

  @Override
  public long getAppliedIndex() {
    return appliedIndex;
  }

  @Override
  public long getAppliedTerm() {
    return appliedTerm;
  }

  @Override
  public long getLastSequence() {
    return DataPlaneFixture.toSequence(appliedIndex);
  }

  @Override
  public Admission propose(StateClass stateClass, long[] keys, ByteString command) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void addListener(ReplicatedLog.Listener listener) {
    logListener = listener;
  }

  @Override
  public void addListener(ReservationTable.Listener listener) {
    tableListener = listener;
  }

  @Override
  public void addListener(Consumer<int[]> listener) {
    ownerListener = ownerListener.andThen(listener);
  }

  @Override
  public Inventory getInventory() {
    return inventory;
  }

  @Override
  public ReservationRecord getRecord(int slot) {
    return records.get(slot);
  }

  @Override
  public SharedRuleTable getSharedRules() {
    return sharedRules;
  }

  @Override
  public boolean awaitsLostLabels(int switchIndex) {
    return unlistedSwitches.contains(switchIndex);
  }

  @Override
  public int getClusterVersion() {
    return fixture.clusterVersion;
  }

  @Override
  public RestrictedPorts getRestrictedPorts(int switchIndex) {
    return fixture.getSwitch(switchIndex).restrictedPorts;
  }

  @Override
  public boolean exceedsDeclaredRuleLimit(int switchIndex) {
    return fixture.getSwitch(switchIndex).exceedsDeclaredRuleLimit;
  }

  @Override
  public int getLearnedLimit(int switchIndex, TableKind kind) {
    return fixture.getLearnedLimit(switchIndex, kind);
  }

  @Override
  public int getSlotLimit() {
    return records.isEmpty() ? 0 : records.lastKey() + 1;
  }

  @Override
  public ReservationIndex getIndex() {
    recordScanCount++;
    ReservationIndex index = new ReservationIndex();
    copyRecords()
        .forEach(
            record -> index.replaceRecord(record.slot(), null, new RecordBuffer().encode(record)));
    return index;
  }

  @Override
  public Stream<ReservationRecord> copyRecords() {
    return List.copyOf(records.values()).stream();
  }

  @Override
  public RecordCopy copyEncodedRecords() {
    throw new UnsupportedOperationException("only watches read encoded copies");
  }

  @Override
  public long getCapacityBytes() {
    return ruleCapacity;
  }

  @Override
  public long estimateTableBytes(int switchIndex) {
    return records.values().stream()
        .filter(record ->
            record.demand().source() == switchIndex
                || record.paths().stream()
                    .flatMapToInt(path -> Arrays.stream(path.links()))
                    .anyMatch(link -> inventory.getTarget(link) == switchIndex))
        .count();
  }

  @Override
  public long getMaxOrphanRuleCount() {
    return ruleCapacity;
  }

  @Override
  public int getLowestMeterId() {
    return Math.min(fixture.previousFirstMeterId, fixture.firstMeterId);
  }

  @Override
  public int getFirstMeterId() {
    return fixture.firstMeterId;
  }

  @Override
  public Owner getOwner(int switchIndex) {
    return owners.getOrDefault(switchIndex, Owner.NONE);
  }

  @Override
  public void onPortsRead(int switchIndex, long epoch, List<SwitchPort> ports, long requestNanos) {
    int[] upPorts =
        ports.stream()
            .filter(port -> port.state() == PortState.UP)
            .mapToInt(SwitchPort::number)
            .sorted()
            .toArray();
    observations.add("ports " + switchIndex + " epoch " + epoch + " " + Arrays.toString(upPorts));
  }

  @Override
  public ProbeResult getReportedProbeResult(int directedLink) {
    return reportedProbeResult;
  }

  @Override
  public void onOverridingRulesListed(int switchIndex, ByteString encodedRules) {
    attachedSwitches.add(switchIndex);
  }

  @Override
  public void onPortChanged(int switchIndex, SwitchPort port) {
    boolean up = port.state() == PortState.UP;
    observations.add("port " + switchIndex + ":" + port.number() + (up ? " up" : " down"));
  }

  @Override
  public void onConditionRaised(int switchIndex, SwitchCondition condition, String detail) {
    conditions.put("s" + switchIndex + " " + condition, detail);
  }

  @Override
  public void onConditionCleared(int switchIndex, SwitchCondition condition) {
    if (clearNanos != scheduler.getNanos()) {
      clearNanos = scheduler.getNanos();
      clearedConditions.clear();
    }
    String key = "s" + switchIndex + " " + condition;
    clearedConditions.put(key, conditions.remove(key));
  }

  @Override
  public void onVerified(int switchIndex, long requestNanos) {
    lastVerifiedNanos.put(switchIndex, requestNanos);
  }

  @Override
  public void onUnreachable(int switchIndex, long epoch) {
    observations.add("unreachable " + switchIndex + " epoch " + epoch);
  }

  @Override
  public void onDemoted(int switchIndex) {
    observations.add("demoted " + switchIndex);
  }

  @Override
  public void onReleased(int switchIndex) {
    observations.add("released " + switchIndex);
    clearedConditions.forEach((key, detail) -> {
      if (clearNanos == scheduler.getNanos() && key.startsWith("s" + switchIndex + " ")) {
        releasedConditions.put(key, detail);
      }
    });
  }

  @Override
  public boolean isLoadPolled(int switchIndex) {
    return pollsLoad;
  }

  @Override
  public boolean tryAcquireExtraProbe() {
    return extraProbePermits-- > 0;
  }

  @Override
  public long getProbeExtensionNanos(long roundTripNanos) {
    return probeExtensionNanos;
  }

  @Override
  public void onPortStatistics(int switchIndex, PortCounters counters) {
    lastCountersBySwitch.put(switchIndex, counters);
    observations.add(
        "statistics "
            + switchIndex
            + " "
            + Arrays.toString(counters.ports())
            + " "
            + Arrays.toString(counters.transmittedBytes()));
  }
}
