package org.netquorum.inventory;

import com.google.common.base.Suppliers;
import com.google.common.primitives.Ints;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.netquorum.inventory.Inventory.Switch;

/** The switches of an inventory, by index, id and dpid. Immutable. */
final class SwitchTable {
  static final SwitchTable EMPTY =
      new SwitchTable(
          List.of(),
          new BitSet(),
          new Object2IntOpenHashMap<>(),
          new Long2IntOpenHashMap(),
          EncodedIds.EMPTY);

  private final List<Switch> switches;
  private final BitSet removed;
  private final Object2IntOpenHashMap<String> indexById;
  private final Long2IntOpenHashMap indexByDpid;
  private final EncodedIds encodedIds;
  private final Map<String, int[]> removedIndexesById = new HashMap<>();
  private final Supplier<Set<String>> regions = Suppliers.memoize(this::collectRegions);

  private SwitchTable(
      List<Switch> switches,
      BitSet removed,
      Object2IntOpenHashMap<String> indexById,
      Long2IntOpenHashMap indexByDpid,
      EncodedIds encodedIds) {
    this.switches = switches;
    this.removed = removed;
    this.indexById = indexById;
    this.indexByDpid = indexByDpid;
    this.encodedIds = encodedIds;
    removed.stream()
        .forEach(index ->
            removedIndexesById.merge(switches.get(index).id(), new int[] {index}, Ints::concat));
  }

  /**
   * Returns the table of {@code values}, which must extend this one: an index keeps its id and its
   * dpid. Takes ownership of {@code removedIndexes}.
   */
  SwitchTable withSwitches(List<Switch> values, BitSet removedIndexes) {
    BitSet changed = findChangedIndexes(values, removedIndexes);
    if (changed.isEmpty()) {
      return this;
    }
    Object2IntOpenHashMap<String> byId = indexById.clone();
    Long2IntOpenHashMap byDpid = indexByDpid.clone();
    changed.stream()
        .forEach(index -> {
          Switch value = values.get(index);
          if (removedIndexes.get(index)) {
            byId.remove(value.id(), index);
          } else {
            byId.put(value.id(), index);
          }
          if (index >= switches.size()) {
            byDpid.put(value.dpid(), index);
          }
        });
    return new SwitchTable(
        List.copyOf(values),
        removedIndexes,
        byId,
        byDpid,
        encodedIds.appendIds(values.subList(switches.size(), values.size())));
  }

  @SuppressWarnings("ReferenceEquality") // Identical tables need no comparison.
  BitSet findChangedIndexes(SwitchTable other) {
    return other == this ? new BitSet() : findChangedIndexes(other.switches, other.removed);
  }

  private BitSet findChangedIndexes(List<Switch> values, BitSet removedIndexes) {
    BitSet changed = (BitSet) removedIndexes.clone();
    changed.xor(removed);
    int commonCount = Math.min(switches.size(), values.size());
    for (int index = 0; index < commonCount; index++) {
      if (!Objects.equals(switches.get(index), values.get(index))) {
        changed.set(index);
      }
    }
    changed.set(commonCount, Math.max(switches.size(), values.size()));
    return changed;
  }

  List<Switch> getSwitches() {
    return switches;
  }

  BitSet copyRemoved() {
    return (BitSet) removed.clone();
  }

  int getCount() {
    return switches.size();
  }

  int getRemovedCount() {
    return removed.cardinality();
  }

  Switch getSwitch(int index) {
    return switches.get(index);
  }

  boolean isRemoved(int index) {
    return removed.get(index);
  }

  EncodedIds getEncodedIds() {
    return encodedIds;
  }

  int findById(String id) {
    return indexById.getOrDefault(id, -1);
  }

  int findByDpid(long dpid) {
    return indexByDpid.getOrDefault(dpid, -1);
  }

  int[] findReplaced(int index) {
    return removedIndexesById.isEmpty() || removed.get(index)
        ? IntArrays.EMPTY_ARRAY
        : removedIndexesById.getOrDefault(switches.get(index).id(), IntArrays.EMPTY_ARRAY);
  }

  boolean hasRegion(String name) {
    return regions.get().contains(name);
  }

  private Set<String> collectRegions() {
    return switches.stream().map(Switch::region).collect(Collectors.toSet());
  }
}
