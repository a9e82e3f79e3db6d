package org.netquorum.reservation.state;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.function.IntPredicate;
import org.netquorum.model.DemandOptions.Payload;
import org.netquorum.model.EncodedRecord;
import org.netquorum.model.TrafficMatch;
import org.netquorum.reservation.state.MatchTrie.Pattern;

/**
 * The matches of the unreleased records, by ingress switch. Two matches <em>overlap</em> if a
 * packet can satisfy both. They have <em>nested prefixes</em> if they overlap and differ in the
 * length of a prefix, where an omitted prefix has length 0.
 */
final class MatchIndex {
  private static final MatchTrie EMPTY_TRIE = new MatchTrie();

  private final Int2ObjectOpenHashMap<MatchTrie> triesBySwitch = new Int2ObjectOpenHashMap<>();
  private final Int2LongOpenHashMap nestedPairCounts = new Int2LongOpenHashMap();
  private final int[] fields = new int[TrafficMatch.FIELD_COUNT];
  private final Pattern pattern = new Pattern();
  private final NestedPrefixCounter counter = new NestedPrefixCounter();

  private final class NestedPrefixCounter extends MatchTrie.Visitor {
    int count;
    int equalSlot;

    @Override
    boolean visitOverlap(Pattern other, int slot) {
      count += other.addressMask == pattern.addressMask ? 0 : 1;
      if (other.addressMask == pattern.addressMask
          && other.portAndVlanMask == pattern.portAndVlanMask) {
        equalSlot = slot;
      }
      return true;
    }
  }

  MatchIndex copy() {
    MatchIndex copy = new MatchIndex();
    triesBySwitch
        .int2ObjectEntrySet()
        .forEach(entry -> copy.triesBySwitch.put(entry.getIntKey(), entry.getValue().copy()));
    copy.nestedPairCounts.putAll(copyNestedPairCounts());
    return copy;
  }

  /** Returns, by switch, the number of pairs of matches with nested prefixes. Any thread. */
  synchronized Int2LongMap copyNestedPairCounts() {
    return nestedPairCounts.clone();
  }

  /** Returns the slot of a match that overlaps {@code match} and passes {@code filter}, or -1. */
  int findOverlap(int switchIndex, TrafficMatch match, IntPredicate filter) {
    return findOverlap(switchIndex, match, /* requiresNesting= */ false, filter);
  }

  /** Returns the slot of a match with which {@code match} has nested prefixes, or -1. */
  int findNestedPrefix(int switchIndex, TrafficMatch match) {
    return findOverlap(switchIndex, match, /* requiresNesting= */ true, _ -> true);
  }

  private int findOverlap(
      int switchIndex, TrafficMatch match, boolean requiresNesting, IntPredicate filter) {
    MatchTrie trie = triesBySwitch.get(switchIndex);
    if (trie == null) {
      return RecordStore.NO_SLOT;
    }
    setPattern(match.toFields());
    var finder =
        new MatchTrie.Visitor() {
          int foundSlot = RecordStore.NO_SLOT;

          @Override
          boolean visitOverlap(Pattern other, int slot) {
            if (!(requiresNesting && other.addressMask == pattern.addressMask)
                && filter.test(slot)) {
              foundSlot = slot;
            }
            return foundSlot == RecordStore.NO_SLOT;
          }
        };
    trie.visitOverlaps(pattern, finder);
    return finder.foundSlot;
  }

  /** Returns the slot of the match that equals {@code match} in its selector, or -1. */
  int findEqual(int switchIndex, TrafficMatch match) {
    setPattern(match.toFields());
    visitOverlaps(triesBySwitch.getOrDefault(switchIndex, EMPTY_TRIE));
    return counter.equalSlot;
  }

  /** Returns the slot of an equal match, which must not exist, or -1. */
  int addRecord(EncodedRecord record) {
    int equalSlot = RecordStore.NO_SLOT;
    for (int direction = 0; direction < (record.isBidirectional() ? 2 : 1); direction++) {
      countNestedPairs(record, direction == 1, 1).add(pattern, record.getSlot());
      equalSlot = Math.max(equalSlot, counter.equalSlot);
    }
    return equalSlot;
  }

  void removeRecord(EncodedRecord record) {
    for (int direction = 0; direction < (record.isBidirectional() ? 2 : 1); direction++) {
      countNestedPairs(record, direction == 1, -1).remove(pattern, record.getSlot());
    }
  }

  /** Returns the trie of that direction's ingress, and leaves its match in {@link #pattern}. */
  private MatchTrie countNestedPairs(EncodedRecord record, boolean isReverse, int sign) {
    record.copyMatchFields(fields);
    setPattern(
        isReverse
            ? TrafficMatch.fromFields(fields, 0)
                .reverse(record.isEthernet() ? Payload.ETHERNET : Payload.IPV4)
                .toFields()
            : fields);
    int switchIndex = isReverse ? record.getDestination() : record.getSource();
    MatchTrie trie = triesBySwitch.computeIfAbsent(switchIndex, _ -> new MatchTrie());
    visitOverlaps(trie);
    if (counter.count > 0) {
      addNestedPairs(switchIndex, sign * counter.count);
    }
    return trie;
  }

  private void visitOverlaps(MatchTrie trie) {
    counter.count = 0;
    counter.equalSlot = RecordStore.NO_SLOT;
    trie.visitOverlaps(pattern, counter);
  }

  private synchronized void addNestedPairs(int switchIndex, int count) {
    if (nestedPairCounts.addTo(switchIndex, count) + count == 0) {
      nestedPairCounts.remove(switchIndex);
    }
  }

  /** {@code matchFields} are in the order of {@link TrafficMatch#toFields}. */
  private void setPattern(int[] matchFields) {
    int inPort = matchFields[0];
    int vlan = matchFields[1];
    pattern.portAndVlan = concatenate(inPort, vlan);
    pattern.portAndVlanMask = concatenate(inPort == 0 ? 0 : -1, vlan == 0 ? 0 : -1);
    pattern.addresses = concatenate(matchFields[2], matchFields[4]);
    pattern.addressMask = concatenate(createMask(matchFields[3]), createMask(matchFields[5]));
  }

  private static int createMask(int prefixLength) {
    return (int) (-1L << (Integer.SIZE - prefixLength));
  }

  private static long concatenate(int high, int low) {
    return (long) high << Integer.SIZE | Integer.toUnsignedLong(low);
  }
}
