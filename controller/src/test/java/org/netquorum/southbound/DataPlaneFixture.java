package org.netquorum.southbound;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.Demand;
import org.netquorum.model.DemandOptions;
import org.netquorum.model.DownReason;
import org.netquorum.model.EventQueue;
import org.netquorum.model.FlowCacheLag;
import org.netquorum.model.LabelRule;
import org.netquorum.model.Leg;
import org.netquorum.model.LegRole;
import org.netquorum.model.MeterBurst;
import org.netquorum.model.MeterIds;
import org.netquorum.model.Owner;
import org.netquorum.model.PathVersion;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.ReservationRecord.Phase;
import org.netquorum.model.TableKind;
import org.netquorum.model.TrafficMatch;
import org.netquorum.model.VersionRange;
import org.netquorum.reservation.state.BlockWriter;
import org.netquorum.reservation.state.InventoryChanges;
import org.netquorum.reservation.state.NewPath;
import org.netquorum.reservation.wire.InventoryChange;
import org.netquorum.reservation.wire.StoredSwitchAttributes;
import org.netquorum.southbound.FakeSegmentTable.LabelledPath;
import org.netquorum.switchmodel.Cabling;
import org.netquorum.switchmodel.PortId;

/**
 * Three controllers, a full mesh of five switches and the committed log, in virtual time. Port
 * {@code n + 1} of every switch leads to switch {@code n}.
 */
public final class DataPlaneFixture {
  static final int SWITCH_COUNT = 5;
  static final int CONTROLLER_COUNT = 3;
  public static final int DIRECTED_LINK_COUNT = SWITCH_COUNT * (SWITCH_COUNT - 1);
  static final long INCARNATION = 77;

  /** The split hop of a path without segments. */
  static final int PER_HOP = -1;

  /** A block that the controllers see before its commit. */
  public record AppendedBlock(long index, long term, ByteString block) {}

  public final EventQueue events = new EventQueue();
  final SeededBug bug;
  final MeterBurst meterBurst;
  final FlowCacheLag flowCacheLag;
  public final Inventory inventory = createInventory();
  public final Cabling cabling = new Cabling(this::findDeclaredPeer);
  public final DataPlaneInvariants invariants = new DataPlaneInvariants(this);
  public final List<FakeSwitch> switches = new ArrayList<>();
  public final List<Consumer<FakeController>> log = new ArrayList<>();
  public final TreeMap<Integer, ReservationRecord> records = new TreeMap<>();

  public final List<AppendedBlock> appendedBlocks = new ArrayList<>();
  final FakeSegmentTable segments = new FakeSegmentTable(inventory, events::getNanos);

  /** Returns the split hop of a new path with these links, or {@link #PER_HOP}. */
  public ToIntFunction<int[]> splitHopSelector = _ -> PER_HOP;

  /** Those of new reservations. */
  DemandOptions options = DemandOptions.DEFAULT;

  /** Whether a random workload protects reservations. */
  boolean hasStandbys;

  public BooleanSupplier messageLoss = () -> false;
  int clusterVersion = VersionRange.SUPPORTED.max();
  int firstMeterId = MeterIds.DEFAULT_FIRST_ID;
  int previousFirstMeterId = MeterIds.DEFAULT_FIRST_ID;

  /** Entries after this index are committed but not visible. */
  public long visibleLimit = Long.MAX_VALUE;

  private final List<FakeController> controllers = new ArrayList<>();
  private final Map<Integer, List<Owner>> ownerHistory = new HashMap<>();
  private final Map<Map.Entry<Integer, TableKind>, Integer> learnedLimits = new HashMap<>();
  private final BitSet usedSlots = new BitSet();
  private final BitSet appendedSlots = new BitSet();
  private final int[] appendedCountByLink = new int[DIRECTED_LINK_COUNT];
  private final int[] nextLabelByLink = new int[DIRECTED_LINK_COUNT];

  /** Each element commits one appended entry. */
  private final ArrayDeque<Runnable> uncommitted = new ArrayDeque<>();

  /** The shared rules that the next committed record adds. */
  private final List<LabelRule> allocatedRules = new ArrayList<>();

  private long term;

  DataPlaneFixture(SeededBug bug, MeterBurst meterBurst, FlowCacheLag flowCacheLag) {
    this.flowCacheLag = flowCacheLag;
    this.bug = bug;
    this.meterBurst = meterBurst;
    Arrays.setAll(nextLabelByLink, DataPlaneFixture::getFirstLabel);
    for (int id = 1; id <= CONTROLLER_COUNT; id++) {
      controllers.add(new FakeController(this, id));
    }
    for (int index = 0; index < SWITCH_COUNT; index++) {
      FakeSwitch created = new FakeSwitch(this, index);
      for (int link : inventory.getOutgoingLinks(index)) {
        created.upByPort.put(inventory.getSourcePort(link), true);
      }
      switches.add(created);
      ownerHistory.put(index, new ArrayList<>(List.of(Owner.NONE)));
    }
  }

  /** Returns a reconciled network in which controller {@code n % 3 + 1} owns switch n. */
  public static DataPlaneFixture start(SeededBug bug) {
    return start(bug, MeterIds.DEFAULT_FIRST_ID, MeterBurst.DEFAULT);
  }

  static DataPlaneFixture start(SeededBug bug, int firstMeterId, MeterBurst meterBurst) {
    return start(new DataPlaneFixture(bug, meterBurst, FlowCacheLag.NONE), firstMeterId);
  }

  static DataPlaneFixture startWithFlowCacheLag() {
    return start(
        new DataPlaneFixture(SeededBug.NONE, MeterBurst.DEFAULT, FlowCacheLag.DEFAULT),
        MeterIds.DEFAULT_FIRST_ID);
  }

  private static DataPlaneFixture start(DataPlaneFixture fixture, int firstMeterId) {
    fixture.firstMeterId = firstMeterId;
    fixture.commitInventory();
    fixture.connectAll();
    fixture.events.runFor(50);
    for (int index = 0; index < SWITCH_COUNT; index++) {
      fixture.assignOwner(index, index % CONTROLLER_COUNT + 1);
    }
    fixture.events.runFor(100);
    return fixture;
  }

  /** Each entry is one decision, whose sequence number is far above every log index. */
  public static long toSequence(long logIndex) {
    return logIndex + 1_000_000;
  }

  /** The links have disjoint label ranges, so a label identifies its hop. */
  public static int getFirstLabel(int link) {
    return 10_000 * (link + 1);
  }

  private static Inventory createInventory() {
    List<Inventory.Switch> nodes = new ArrayList<>();
    IntArrayList sources = new IntArrayList();
    IntArrayList ports = new IntArrayList();
    for (int index = 0; index < SWITCH_COUNT; index++) {
      nodes.add(new Inventory.Switch("s" + index, index + 1, "west"));
      for (int other = 0; other < index; other++) {
        sources.addAll(IntArrayList.of(index, other));
        ports.addAll(IntArrayList.of(other + 1, index + 1));
      }
    }
    int linkCount = sources.size() / 2;
    return new Inventory(
        1,
        nodes,
        sources.toIntArray(),
        ports.toIntArray(),
        new long[linkCount],
        new int[linkCount]);
  }

  private PortId findDeclaredPeer(PortId end) {
    int link = inventory.findLink(end.switchIndex(), end.port());
    return link < 0 ? null : new PortId(inventory.getTarget(link), inventory.getTargetPort(link));
  }

  public FakeController getController(int id) {
    return controllers.get(id - 1);
  }

  public FakeSwitch getSwitch(int index) {
    return switches.get(index);
  }

  public long getVisibleIndex() {
    return Math.min(log.size(), visibleLimit);
  }

  long getVisibleEpoch(int switchIndex) {
    return ownerHistory.get(switchIndex).stream()
        .filter(owner -> owner.index() <= getVisibleIndex())
        .toList()
        .getLast()
        .epoch();
  }

  public int countExecutedCommands() {
    return switches.stream().mapToInt(fake -> fake.executed.size()).sum();
  }

  public void connectAll() {
    for (FakeSwitch fake : switches) {
      controllers.stream().filter(c -> fake.findConnection(c) == null).forEach(fake::connect);
    }
  }

  int getLearnedLimit(int switchIndex, TableKind kind) {
    return learnedLimits.getOrDefault(Map.entry(switchIndex, kind), TableKind.NO_LIMIT);
  }

  void setLearnedLimit(int switchIndex, TableKind kind, int limit) {
    if (!messageLoss.getAsBoolean()) {
      learnedLimits.put(Map.entry(switchIndex, kind), limit);
    }
  }

  /** Commits the complete attributes of one switch. */
  void commitAttributes(StoredSwitchAttributes.Builder attributes) {
    var change = InventoryChange.newBuilder().addSwitchAttributes(attributes).build();
    log.add(controller ->
        controller.applyInventory(
            InventoryChanges.previewChange(controller.getInventory(), change)));
  }

  /** Restarts the switch, so that it has this rate from its first command on. */
  void restartWithCommandRate(FakeSwitch target, int commandsPerSecond) {
    target.nanosPerCommand = 1_000_000_000L / commandsPerSecond;
    target.restart();
    connectAll();
    events.runFor(100);
  }

  void commitInventory() {
    log.add(controller -> controller.applyInventory(inventory));
  }

  public void assignOwner(int switchIndex, int controllerId) {
    assignOwner(switchIndex, controllerId, INCARNATION);
  }

  void assignOwner(int switchIndex, int controllerId, long incarnation) {
    List<Owner> history = ownerHistory.get(switchIndex);
    Owner owner = new Owner(controllerId, incarnation, history.size(), log.size() + 1);
    history.add(owner);
    log.add(controller -> controller.applyOwner(switchIndex, owner));
  }

  /** Appends an entry that {@code commitAction} commits. */
  public void appendEntry(Runnable commitAction) {
    uncommitted.add(commitAction);
  }

  /**
   * Appends a block that reserves {@code route}. {@code commitAction} may commit something else
   * with its sequence number, as the leader of another term may.
   */
  public void appendReservation(int[] route, Runnable commitAction) {
    int[] links = findLinks(route);
    int splitHop = splitHopSelector.applyAsInt(links);
    int[] countedLinks = splitHop == PER_HOP ? links : new int[0];
    int[] labels =
        Arrays.stream(countedLinks)
            .map(link -> nextLabelByLink[link] + appendedCountByLink[link]++)
            .toArray();
    appendEntry(() -> {
      Arrays.stream(countedLinks).forEach(link -> appendedCountByLink[link]--);
      commitAction.run();
    });
    long index = (long) log.size() + uncommitted.size();
    int slot = usedSlots.nextClearBit(0);
    while (appendedSlots.get(slot)) {
      slot = usedSlots.nextClearBit(slot + 1);
    }
    appendedSlots.set(slot);
    if (splitHop == PER_HOP) {
      announceBlock(index, term, toSequence(index), slot, route, labels);
      return;
    }
    Demand demand = new Demand(route[0], route[route.length - 1], 1000, null);
    LabelledPath labelled = labelPath(toSequence(index), demand, links, splitHop, 100);
    List<NewPath.Allocation> allocations =
        labelled.newRules().stream()
            .filter(rule -> rule.revision() == toSequence(index))
            .map(rule -> new NewPath.Allocation(rule.switchIndex(), rule.label(), rule.action()))
            .toList();
    PathVersion path = labelled.path();
    announceBlock(
        index,
        term,
        toSequence(index),
        slot,
        route,
        new NewPath(LegRole.FORWARD_PRIMARY, links, path.labels(), path.segments(), allocations));
  }

  /** Shows the controllers an appended block that reserves {@code route}, without committing it. */
  public void announceBlock(
      long index, long blockTerm, long sequence, int slot, int[] route, int... labels) {
    NewPath path = new NewPath(LegRole.FORWARD_PRIMARY, findLinks(route), labels, null);
    announceBlock(index, blockTerm, sequence, slot, route, path);
  }

  private void announceBlock(
      long index, long blockTerm, long sequence, int slot, int[] route, NewPath path) {
    Demand demand = new Demand(route[0], route[route.length - 1], 1000, null);
    BlockWriter writer = new BlockWriter();
    writer.startBlock(sequence, 0);
    writer.addCreate(
        slot, "r" + index, demand, (1 << 19) + (int) index, 0, 100, List.of(path), false);
    writer.endDecision();
    appendedBlocks.add(new AppendedBlock(index, blockTerm, writer.finishBlock()));
    invariants.onAppended(sequence);
  }

  /** Appends an entry that reserves {@code route} as expected. */
  public void appendReservation(int... route) {
    appendReservation(route, () -> reserve(null, 100, route));
  }

  /** Commits at most {@code count} of the appended entries. */
  public void commitAppended(int count) {
    for (int position = 0; position < count && !uncommitted.isEmpty(); position++) {
      uncommitted.remove().run();
    }
    if (uncommitted.isEmpty()) {
      appendedSlots.clear();
      segments.clearPlannedRules();
    }
  }

  public void commitAppended() {
    commitAppended(Integer.MAX_VALUE);
  }

  public void commitNoOperation() {
    log.add(_ -> {});
  }

  /** Truncates the uncommitted entries, and commits the first entry of a new term. */
  public void startTerm() {
    uncommitted.clear();
    appendedSlots.clear();
    Arrays.fill(appendedCountByLink, 0);
    segments.clearPlannedRules();
    long newTerm = ++term;
    log.add(controller -> controller.applyTerm(newTerm));
  }

  /** Commits a reservation along {@code route}, a list of switches, and returns its slot. */
  public int reserve(TrafficMatch match, long bandwidthMbps, int... route) {
    int slot = usedSlots.nextClearBit(0);
    long index = log.size() + 1L;
    Demand demand = new Demand(route[0], route[route.length - 1], 1000, match, options);
    commit(
        slot,
        new ReservationRecord(
            "r" + index,
            slot,
            toSequence(index),
            demand,
            (1 << 19) + (int) index,
            Phase.ACTIVE,
            bandwidthMbps,
            toSequence(index),
            0,
            index,
            List.of(createPath(demand, bandwidthMbps, route)),
            0,
            0,
            route.length - 1));
    return slot;
  }

  /** Keeps the standby only if it is booked at {@code bandwidthMbps}. */
  public void reroute(int slot, long bandwidthMbps, int... route) {
    ReservationRecord record = records.get(slot);
    PathVersion path = createPath(record.demand(), bandwidthMbps, route);
    List<Leg> legs = appendPath(record.legs(), LegRole.FORWARD_PRIMARY, path);
    legs.replaceAll(leg ->
        leg.isActive() && leg.getCurrentPath().bookedMbps() < bandwidthMbps
            ? deactivateLeg(leg)
            : leg);
    revise(slot, Phase.ACTIVE, bandwidthMbps, legs);
  }

  /** Commits a new standby for an active record. */
  void protect(int slot, int... route) {
    ReservationRecord record = records.get(slot);
    PathVersion path = createPath(record.demand(), record.bandwidthMbps(), route);
    revise(
        slot,
        Phase.ACTIVE,
        record.bandwidthMbps(),
        appendPath(record.legs(), LegRole.FORWARD_STANDBY, path));
  }

  void unprotect(int slot) {
    ReservationRecord record = records.get(slot);
    revise(slot, record.phase(), record.bandwidthMbps(), deactivateStandby(record.legs()));
  }

  /** Commits the confirmed standby as the primary path, and leaves the record unprotected. */
  void promote(int slot) {
    ReservationRecord record = records.get(slot);
    Leg standby = record.findStandbyLeg();
    revise(
        slot,
        Phase.ACTIVE,
        record.bandwidthMbps(),
        List.of(
            new Leg(LegRole.FORWARD_PRIMARY, true, standby.confirmedRevision(), standby.paths()),
            new Leg(LegRole.FORWARD_STANDBY, false, toSequence(log.size()), record.paths())));
  }

  /** Returns the paths of all legs, or none if {@code record} is null. */
  static List<PathVersion> listPaths(ReservationRecord record) {
    return record == null ? List.of() : record.listHeldPaths();
  }

  private static List<Leg> appendPath(List<Leg> legs, LegRole role, PathVersion path) {
    List<Leg> changed = new ArrayList<>(legs);
    int index = role.isStandby() ? 1 : 0;
    if (index == changed.size()) {
      changed.add(new Leg(role, false, 0, List.of()));
    }
    List<PathVersion> paths = new ArrayList<>(changed.get(index).paths());
    paths.add(path);
    changed.set(index, new Leg(role, true, changed.get(index).confirmedRevision(), paths));
    return changed;
  }

  private static List<Leg> deactivateStandby(List<Leg> legs) {
    return legs.stream().map(leg -> leg.role().isStandby() ? deactivateLeg(leg) : leg).toList();
  }

  private static Leg deactivateLeg(Leg leg) {
    return new Leg(leg.role(), false, leg.confirmedRevision(), leg.paths());
  }

  void resize(int slot, long bandwidthMbps) {
    List<Leg> legs = new ArrayList<>(records.get(slot).legs());
    legs.replaceAll(leg -> {
      List<PathVersion> paths = new ArrayList<>(leg.paths());
      if (leg.isActive()) {
        PathVersion last = paths.removeLast();
        paths.add(changeBooking(last, Math.max(last.bookedMbps(), bandwidthMbps)));
      }
      return new Leg(leg.role(), leg.isActive(), leg.confirmedRevision(), paths);
    });
    revise(slot, Phase.ACTIVE, bandwidthMbps, legs);
  }

  void deactivate(int slot, Phase phase) {
    ReservationRecord record = records.get(slot);
    revise(
        slot,
        phase,
        record.bandwidthMbps(),
        record.legs().stream().map(DataPlaneFixture::deactivateLeg).toList());
  }

  /** Commits the retirement of a leg's confirmed revision, if it is still the latest. */
  void retire(int slot, LegRole role, long revision) {
    commitAppended();
    ReservationRecord record = records.get(slot);
    Leg leg = record == null ? null : record.findLeg(role);
    if (leg == null || record.revision() != revision || leg.confirmedRevision() == revision) {
      return;
    }
    PathVersion path = leg.getCurrentPath();
    List<PathVersion> paths =
        path == null ? List.of() : List.of(changeBooking(path, record.bandwidthMbps()));
    List<Leg> legs = new ArrayList<>(record.legs());
    legs.set(legs.indexOf(leg), new Leg(role, leg.isActive(), revision, paths));
    legs.removeIf(other -> other.role().isStandby() && other.paths().isEmpty());
    ReservationRecord after = copy(record, record.phase(), record.bandwidthMbps(), revision, legs);
    commit(slot, record.phase() == Phase.RELEASED && after.isConfirmed() ? null : after);
  }

  /** Commits the renewal of a path, if it is confirmed and current. */
  void reinstallPath(int slot, long pathRevision) {
    if (findConfirmedLeg(slot, pathRevision) != null) {
      commitAppended();
    }
    Leg leg = findConfirmedLeg(slot, pathRevision);
    if (leg != null) {
      ReservationRecord record = records.get(slot);
      List<PathVersion> paths = List.of(renewRevision(leg.getCurrentPath()));
      List<Leg> legs = new ArrayList<>(record.legs());
      legs.set(legs.indexOf(leg), new Leg(leg.role(), true, leg.confirmedRevision(), paths));
      revise(slot, Phase.ACTIVE, record.bandwidthMbps(), legs);
    }
  }

  private PathVersion renewRevision(PathVersion path) {
    long revision = toSequence(log.size() + 1);
    invariants.onRenewed(path.revision(), revision);
    return new PathVersion(
        revision, path.links(), path.labels(), path.bookedMbps(), path.segments());
  }

  private Leg findConfirmedLeg(int slot, long pathRevision) {
    ReservationRecord record = records.get(slot);
    return record == null
        ? null
        : record.legs().stream()
            .filter(leg ->
                leg.isActive()
                    && leg.getCurrentPath().revision() == pathRevision
                    && pathRevision <= leg.confirmedRevision())
            .findAny()
            .orElse(null);
  }

  private static PathVersion changeBooking(PathVersion path, long bookedMbps) {
    return new PathVersion(
        path.revision(), path.links(), path.labels(), bookedMbps, path.segments());
  }

  private void revise(int slot, Phase phase, long bandwidthMbps, List<Leg> legs) {
    commit(slot, copy(records.get(slot), phase, bandwidthMbps, toSequence(log.size() + 1), legs));
  }

  private ReservationRecord copy(
      ReservationRecord record, Phase phase, long bandwidthMbps, long revision, List<Leg> legs) {
    List<PathVersion> paths = legs.getFirst().paths();
    return new ReservationRecord(
        record.id(),
        record.slot(),
        record.createdRevision(),
        record.demand(),
        record.bindingLabel(),
        /* reverseBindingLabel= */ 0,
        phase,
        DownReason.NONE,
        bandwidthMbps,
        revision,
        log.size() + 1,
        /* changedAtMillis= */ 0,
        List.copyOf(legs),
        /* awaitedRevision= */ 0,
        /* supersededRevision= */ 0,
        paths.isEmpty() ? record.lastHopCount() : paths.getLast().links().length);
  }

  private PathVersion createPath(Demand demand, long bandwidthMbps, int[] route) {
    int[] links = findLinks(route);
    int splitHop = splitHopSelector.applyAsInt(links);
    if (splitHop != PER_HOP) {
      long revision = toSequence(log.size() + 1);
      LabelledPath labelled = labelPath(revision, demand, links, splitHop, bandwidthMbps);
      for (LabelRule planned : labelled.newRules()) {
        allocatedRules.add(
            new LabelRule(
                planned.switchIndex(),
                planned.inLink(),
                planned.label(),
                revision,
                planned.action()));
        segments.commitRule(allocatedRules.getLast());
      }
      return labelled.path();
    }
    int[] labels = Arrays.stream(links).map(link -> nextLabelByLink[link]++).toArray();
    return new PathVersion(toSequence(log.size() + 1), links, labels, bandwidthMbps);
  }

  private LabelledPath labelPath(
      long revision, Demand demand, int[] links, int splitHop, long bandwidthMbps) {
    LabelRule.Deliver service = LabelRule.Deliver.of(demand, LegRole.FORWARD_PRIMARY);
    return segments.labelPath(revision, links, splitHop, service, bandwidthMbps);
  }

  private int[] findLinks(int[] route) {
    int[] links = new int[route.length - 1];
    Arrays.setAll(links, hop -> inventory.findLink(route[hop], route[hop + 1] + 1));
    return links;
  }

  private void commit(int slot, ReservationRecord after) {
    ReservationRecord before = after == null ? records.remove(slot) : records.put(slot, after);
    usedSlots.set(slot, after != null);
    List<LabelRule> added = List.copyOf(allocatedRules);
    allocatedRules.clear();
    List<LabelRule> removed = segments.replacePaths(listPaths(before), listPaths(after));
    log.add(controller -> controller.applyRecord(slot, after, added, removed));
    invariants.onCommitted(before, after);
  }
}
