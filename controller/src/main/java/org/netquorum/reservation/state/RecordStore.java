package org.netquorum.reservation.state;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.netquorum.inventory.Drains;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.EncodedRecord;
import org.netquorum.model.RecordBuffer;
import org.netquorum.model.RecordCopy;
import org.netquorum.model.ReservationIndex;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.ReservationRecord.Phase;
import org.netquorum.reservation.wire.LostLabels;

/** The reservation records, with the indexes, bookings and labels that are derived from them. */
final class RecordStore {
  static final int NO_SLOT = -1;

  private static final int FIRST_LINK_LABEL = 16;
  static final int FIRST_BINDING_LABEL = 1 << 19;
  static final int LINK_LABEL_COUNT = FIRST_BINDING_LABEL - FIRST_LINK_LABEL;
  static final int BINDING_LABEL_COUNT = FIRST_BINDING_LABEL;

  final LabelAllocator linkLabels;
  final LabelAllocator bindingLabels =
      new LabelAllocator(
          FIRST_BINDING_LABEL,
          BINDING_LABEL_COUNT,
          this::findBindingLabels,
          switchIndex -> getBookings().getInventory().findReplacedSwitches(switchIndex));
  private LabelUsage linkLabelUsage = new LabelUsage(FIRST_BINDING_LABEL);
  final ExcludedLabels lostLabels = new ExcludedLabels();
  final StateSize size;
  final MatchIndex matches;
  final EgressIndex egresses;
  final TenantIndex tenantIndex;
  final SharedRuleStore sharedRules;

  /** A field, since a method reference in {@link #replaceRecord} would allocate per change. */
  private final Predicate<EncodedRecord> drainTest = this::crossesDrain;

  final ReservationIndex index;

  private final RecordPages records;

  // Released records are not in this index.
  private final HashIndex slotsById;

  private final Long2IntOpenHashMap releasedSlotByRevision;
  private final BitSet usedSlots = new BitSet();

  /** The slots whose record has an {@code awaitedRevision}. */
  private final BitSet awaitedSlots = new BitSet();

  private final RecordBuffer lookupKey = new RecordBuffer();
  private final EncodedRecord candidate = new EncodedRecord();
  private volatile LinkBookings bookings;

  /** No slot below this one is free. */
  private int firstFreeSlotBound;

  private int unconfirmedCount;

  ReplicaState.@Nullable RecordListener listener;

  RecordStore(int linkLabelCount) {
    linkLabels = new LabelAllocator(FIRST_LINK_LABEL, linkLabelCount, this::findLinkLabels);
    size = new StateSize();
    matches = new MatchIndex();
    egresses = new EgressIndex();
    tenantIndex = new TenantIndex();
    sharedRules = new SharedRuleStore(linkLabelCount);
    records = new RecordPages();
    index = new ReservationIndex();

    slotsById = new HashIndex();
    releasedSlotByRevision = new Long2IntOpenHashMap(1024);
    bookings = new LinkBookings(Inventory.EMPTY, null, linkLabelCount);
  }

  RecordStore(RecordStore original) {
    linkLabels =
        new LabelAllocator(
            FIRST_LINK_LABEL, original.bookings.linkLabelCount, this::findLinkLabels);
    linkLabels.copyFrom(original.linkLabels);
    linkLabelUsage.copyFrom(original.linkLabelUsage);
    bindingLabels.copyFrom(original.bindingLabels);
    lostLabels.copyFrom(original.lostLabels);
    size = original.size.copy();
    matches = original.matches.copy();
    egresses = new EgressIndex(original.egresses);
    tenantIndex = original.tenantIndex.copy();
    sharedRules = new SharedRuleStore(original.sharedRules);
    records = original.records.copy();
    index = original.index.copy();

    slotsById = original.slotsById.copy();
    releasedSlotByRevision = original.releasedSlotByRevision.clone();
    usedSlots.or(original.usedSlots);
    awaitedSlots.or(original.awaitedSlots);
    bookings = original.bookings.copy();
    unconfirmedCount = original.unconfirmedCount;
  }

  LinkBookings getBookings() {
    return bookings;
  }

  void setBookings(LinkBookings replacement) {
    linkLabels.setScopeCount(replacement.getInventory().getDirectedLinkCount());
    bindingLabels.setScopeCount(replacement.getInventory().getSwitchCount());
    boolean changesGraph = !replacement.getInventory().sharesGraph(bookings.getInventory());
    bookings = replacement;
    if (changesGraph && !lostLabels.isEmpty()) {
      // A new switch inherits the lost labels of its id.
      IntStream.range(0, replacement.getInventory().getSwitchCount())
          .forEach(this::endBlockedCycle);
    }
  }

  /** Call it before the records of the removed {@code switches} are deleted. */
  void excludeIngressLabels(List<Integer> switches) {
    findRecordsFrom(switches).stream()
        .collect(Collectors.groupingBy(record -> record.demand().source()))
        .forEach((source, sourceRecords) ->
            lostLabels.setLinkLabels(
                source,
                IntArrayList.toList(
                    sourceRecords.stream()
                        .flatMap(record -> record.listHeldPaths().stream())
                        .filter(path -> path.segments() == null && path.links().length > 0)
                        .mapToInt(path -> path.labels()[0])),
                // A confirmation shows that the switch was reconciled since its return.
                sourceRecords.stream().allMatch(record -> record.confirmedRevision() == 0)));
  }

  /**
   * Returns the next label of {@code link}, or {@link LabelAllocator#NO_LABEL}. A rule matches the
   * label and the port, so a packet that a swapped cable brings to another link's port is dropped
   * unless that link uses its label too. The label is therefore one that no link uses, and for
   * which {@code isChosen} is false, while half of all labels are free. Beyond that, skipping would
   * shorten the cycles too much, and only the links' different positions in the cycle separate
   * them.
   */
  int findFreeLinkLabel(int link, IntPredicate isChosen) {
    Inventory inventory = bookings.getInventory();
    int source = inventory.getSource(link);
    long portHash =
        HashCommon.murmurHash3(
            HashCommon.mix(inventory.getSwitch(source).dpid()) + inventory.getSourcePort(link));
    int spread = Math.floorMod(portHash, bookings.linkLabelCount);
    IntPredicate isLost = free -> !lostLabels.isEmpty() && isLostLabel(source, free);
    int label = LabelAllocator.NO_LABEL;
    if (linkLabelUsage.getUsedLabelCount() < bookings.linkLabelCount / 2) {
      label =
          linkLabels.findUnusedLabel(
              link,
              spread,
              free -> linkLabelUsage.isUsed(free) || isChosen.test(free) || isLost.test(free));
    }
    if (label == LabelAllocator.NO_LABEL) {
      label = linkLabels.findSpreadLabel(link, spread, isLost);
    }
    // The rest of a first cycle can be excluded only on behalf of the switch's other links.
    return label == LabelAllocator.NO_LABEL ? linkLabels.findFreeLabel(link) : label;
  }

  void takeLinkLabel(int link, int label) {
    linkLabels.wrapBefore(link, label);
    linkLabels.takeLabel(link, label);
    linkLabelUsage.addUse(label);
  }

  void releaseLinkLabel(int link, int label) {
    linkLabels.releaseLabel(link, label);
    linkLabelUsage.removeUse(label);
  }

  void addLostLabels(LostLabels labels) {
    lostLabels.addLabels(labels);
    if (labels.getLabelsCount() > 0) {
      lostLabels.ranges.setNewestLabel(labels.getSwitchIndex(), labels.getLabelsList().getLast());
    }
    endBlockedCycle(labels.getSwitchIndex());
  }

  /**
   * A first cycle ends with the allocation of its last label, which cannot happen if it is lost.
   */
  private void endBlockedCycle(int switchIndex) {
    int lastLabel = FIRST_BINDING_LABEL + BINDING_LABEL_COUNT - 1;
    if (isLostLabel(switchIndex, lastLabel) || isInLostRange(switchIndex, lastLabel)) {
      bindingLabels.endFirstCycle(switchIndex);
    }
  }

  /** Returns whether {@code label} is lost at this switch, or at one that had its id. */
  boolean isLostLabel(int switchIndex, int label) {
    return matchesSameId(switchIndex, each -> lostLabels.containsLabel(each, label));
  }

  /** Likewise for the {@link LostLabelRanges}. */
  boolean isInLostRange(int switchIndex, int label) {
    return !lostLabels.ranges.isEmpty()
        && matchesSameId(switchIndex, each -> lostLabels.ranges.containsLabel(each, label));
  }

  private boolean matchesSameId(int switchIndex, IntPredicate test) {
    for (int replaced : bookings.getInventory().findReplacedSwitches(switchIndex)) {
      if (test.test(replaced)) {
        return true;
      }
    }
    return test.test(switchIndex);
  }

  static boolean isBindingLabel(int label) {
    return label >= FIRST_BINDING_LABEL && label < FIRST_BINDING_LABEL + BINDING_LABEL_COUNT;
  }

  /** Returns {@code view}, valid until the next change, or null for an empty or invalid slot. */
  @Nullable EncodedRecord viewRecord(int slot, EncodedRecord view) {
    return records.viewRecord(slot, view);
  }

  @Nullable ReservationRecord getRecord(int slot) {
    EncodedRecord record = viewRecord(slot, candidate);
    return record == null ? null : record.decode();
  }

  int findSlot(String id) {
    return findSlotWithSameId(hashId(id), lookupKey);
  }

  /** Returns the key of {@code id} in the index, and leaves {@code id} in {@link #lookupKey}. */
  long hashId(String id) {
    lookupKey.startRecord(0, 0, 0, 0, 0, 0);
    lookupKey.appendId(id);
    return lookupKey.hashId();
  }

  @Nullable ReservationRecord findRecord(String id) {
    return getRecord(findSlot(id));
  }

  /** Returns the record that decision {@code sequence} released, unless that is confirmed. */
  @Nullable ReservationRecord findReleasedRecord(long sequence) {
    return getRecord(releasedSlotByRevision.getOrDefault(sequence, NO_SLOT));
  }

  /** See {@link BlockPrefetcher}. */
  long prefetchRecords(IntArrayList slots) {
    return records.prefetchRecords(slots);
  }

  /** See {@link BlockPrefetcher}. */
  long prefetchIds(LongArrayList idHashes) {
    long sum = 0;
    for (int position = 0; position < idHashes.size(); position++) {
      sum += slotsById.prefetchBucket(idHashes.getLong(position));
    }
    return sum;
  }

  /** Returns the slot that probably has the id with {@code idHash}, without reading its record. */
  int findLikelySlot(long idHash) {
    int bucket = slotsById.findFirst(idHash);
    return bucket == HashIndex.NONE ? NO_SLOT : slotsById.getValue(bucket);
  }

  int findNextAwaitedSlot(int firstSlot) {
    return awaitedSlots.nextSetBit(firstSlot);
  }

  /** See {@link ReplicaState#forEachRetiringRecord}. */
  void forEachRetiringRecord(IntSet links, Consumer<EncodedRecord> action) {
    IntSet visitedSlots = new IntOpenHashSet();
    EncodedRecord view = new EncodedRecord();
    for (int link : links.toIntArray()) {
      index.forEachOnLink(
          link,
          slot -> {
            if (awaitedSlots.get(slot)
                && visitedSlots.add(slot)
                && Objects.requireNonNull(viewRecord(slot, view)).hasRetiringBandwidth()) {
              action.accept(view);
            }
          });
    }
  }

  Stream<ReservationRecord> copyRecords() {
    return records.copyRecords(getSlotLimit());
  }

  RecordCopy copyEncodedRecords() {
    return records.copyEncodedRecords(getSlotLimit());
  }

  int getRecordCount() {
    return size.getRecordCount();
  }

  int getSlotLimit() {
    return usedSlots.length();
  }

  int findFreeSlot() {
    firstFreeSlotBound = usedSlots.nextClearBit(firstFreeSlotBound);
    return firstFreeSlotBound;
  }

  ReservationCounts getCounts() {
    return new ReservationCounts(slotsById.getSize(), size.getDownCount(), unconfirmedCount);
  }

  /**
   * Adds a record of a snapshot, without reading or changing {@link #index}. See {@link
   * RecordLoader}.
   */
  void loadRecord(EncodedRecord record) {
    replaceUnindexed(record.getSlot(), null, record);
  }

  /** Marks the labels of all records as used. The label cursors and the index must be complete. */
  void loadAllLabels() {
    usedSlots.stream().forEach(slot -> loadLabels(viewCandidate(slot)));
  }

  void skipLostLabels(long seed) {
    linkLabels.skipLostLabels(seed);
    bindingLabels.skipLostLabels(seed);
    sharedRules.skipLostLabels(LabelAllocator.computeSkippedCount(seed));
    lostLabels.requireListings();
    linkLabelUsage = new LabelUsage(FIRST_BINDING_LABEL);
    loadAllLabels();
  }

  private void loadLabels(EncodedRecord record) {
    bindingLabels.loadLabel(record.getSource(), record.getBindingLabel());
    if (record.getReverseBindingLabel() != 0) {
      bindingLabels.loadLabel(record.getDestination(), record.getReverseBindingLabel());
    }
    for (int path = record.getFirstPath();
        path < record.getLength();
        path = record.getNextPath(path)) {
      for (int hop = 0; hop < record.getLinkLabelCount(path); hop++) {
        linkLabels.loadLabel(record.getLink(path, hop), record.getLabel(path, hop));
        linkLabelUsage.addUse(record.getLabel(path, hop));
      }
    }
  }

  /**
   * Stores {@code after} in {@code slot}, of whose record {@code before} must be a copy. The caller
   * allocates and releases the labels and the shared rules.
   */
  void replaceRecord(int slot, @Nullable EncodedRecord before, @Nullable EncodedRecord after) {
    index.replaceRecord(slot, before, after, drainTest);
    replaceUnindexed(slot, before, after);
    if (listener != null) {
      listener.onRecordReplaced(before, after);
    }
  }

  private boolean crossesDrain(EncodedRecord record) {
    Drains drains = bookings.getInventory().getDrains();
    return !drains.isEmpty()
        && record.decode().listCurrentPaths().stream()
            .anyMatch(path -> drains.crossesDrain(path.links()));
  }

  private void replaceUnindexed(
      int slot, @Nullable EncodedRecord before, @Nullable EncodedRecord after) {
    records.setRecord(slot, after);
    usedSlots.set(slot, after != null);
    awaitedSlots.set(slot, after != null && after.getAwaitedRevision() != 0);

    if (after == null) {
      firstFreeSlotBound = Math.min(firstFreeSlotBound, slot);
    }
    if (before == null && after != null) {
      egresses.countRecord(after, 1);
    } else if (before != null && after == null) {
      egresses.countRecord(before, -1);
    }
    tenantIndex.replaceRecord(slot, before, after);
    updateCounts(before, -1);
    updateCounts(after, 1);
    bookings.replaceRecord(before, after);
    sharedRules.replaceRecord(bookings, before, after);
    boolean wasNamed = before != null && before.getPhase() != Phase.RELEASED;
    boolean isNamed = after != null && after.getPhase() != Phase.RELEASED;
    if (after != null && !isNamed) {
      releasedSlotByRevision.put(after.getRevision(), slot);
    } else if (before != null && !wasNamed) {
      releasedSlotByRevision.remove(before.getRevision(), slot);
    }
    if (before != null && wasNamed && !isNamed) {
      removeFromIndexes(before);
    } else if (after != null && isNamed && !wasNamed) {
      addToIndexes(after);
    }
  }

  private void updateCounts(@Nullable EncodedRecord record, int sign) {
    if (record != null) {
      size.countRecord(record, sign);
      unconfirmedCount += record.isConfirmed() ? 0 : sign;
    }
  }

  private void addToIndexes(EncodedRecord record) {
    long idHash = record.hashId();
    requireNoSlot(findSlotWithSameId(idHash, record), "id", record);
    slotsById.add(idHash, record.getSlot());
    if (record.hasMatch()) {
      requireNoSlot(matches.addRecord(record), "match", record);
    }
  }

  private static void requireNoSlot(int slot, String field, EncodedRecord record) {
    if (slot != NO_SLOT) {
      throw new IllegalStateException(
          "slot %d already has the %s of \"%s\"".formatted(slot, field, record.decodeId()));
    }
  }

  private void removeFromIndexes(EncodedRecord record) {
    slotsById.remove(record.hashId(), record.getSlot());
    if (record.hasMatch()) {
      matches.removeRecord(record);
    }
  }

  private int findSlotWithSameId(long hash, EncodedRecord key) {
    for (int bucket = slotsById.findFirst(hash);
        bucket != HashIndex.NONE;
        bucket = slotsById.findNext(hash, bucket)) {
      if (key.hasSameId(viewCandidate(slotsById.getValue(bucket)))) {
        return slotsById.getValue(bucket);
      }
    }
    return NO_SLOT;
  }

  private EncodedRecord viewCandidate(int slot) {
    return Objects.requireNonNull(viewRecord(slot, candidate));
  }

  private IntSet findLinkLabels(int link) {
    IntSet labels = new IntOpenHashSet();
    EncodedRecord view = new EncodedRecord();
    index.forEachOnLink(
        link, slot -> addLinkLabels(Objects.requireNonNull(viewRecord(slot, view)), link, labels));
    return labels;
  }

  private static void addLinkLabels(EncodedRecord record, int link, IntSet labels) {
    for (int path = record.getFirstPath();
        path < record.getLength();
        path = record.getNextPath(path)) {
      for (int hop = 0; hop < record.getLinkLabelCount(path); hop++) {
        if (record.getLink(path, hop) == link) {
          labels.add(record.getLabel(path, hop));
        }
      }
    }
  }

  private IntSet findBindingLabels(int switchIndex) {
    IntSet labels = new IntOpenHashSet();
    index.forEachFromSwitch(switchIndex, slot -> labels.add(viewCandidate(slot).getBindingLabel()));
    index.forEachToSwitch(
        switchIndex, slot -> labels.add(viewCandidate(slot).getReverseBindingLabel()));
    labels.remove(0);
    return labels;
  }

  /** Returns the directions of records whose ingress is one of {@code switches}, in slot order. */
  List<ReservationRecord> findRecordsFrom(List<Integer> switches) {
    return findEndpointSlots(switches).stream()
        .mapToObj(slot -> viewCandidate(slot).decode())
        .flatMap(record -> record.listDirections().stream())
        .filter(direction -> switches.contains(direction.demand().source()))
        .toList();
  }

  /** Returns the slots of the records that start or end at one of {@code switches}. */
  BitSet findEndpointSlots(List<Integer> switches) {
    BitSet slots = new BitSet();
    for (int switchIndex : switches) {
      index.forEachFromSwitch(switchIndex, slots::set);
      index.forEachToSwitch(switchIndex, slots::set);
    }
    return slots;
  }

  /** Returns the records with a path across one of the directed {@code links}, in slot order. */
  List<ReservationRecord> findRecordsOnLinks(int... links) {
    BitSet slots = new BitSet();
    for (int link : links) {
      index.forEachOnLink(link, slots::set);
    }
    return slots.stream().mapToObj(slot -> viewCandidate(slot).decode()).toList();
  }
}
