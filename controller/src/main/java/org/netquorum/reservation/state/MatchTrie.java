package org.netquorum.reservation.state;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * A set of ternary bit patterns, searchable for those that overlap another one
 * (journal/match-overlaps.md). An inner node divides its patterns by one bit: 0, 1 or wildcard.
 * Each node knows the bits on which all its patterns agree, which prunes a search whose own pattern
 * has wildcards at the dividing bits.
 */
final class MatchTrie {
  private static final int MAX_LEAF_SIZE = 32;
  private static final int BIT_COUNT = 2 * Long.SIZE;
  private static final int WILDCARD = 2;

  // A leaf stores the four words of each pattern, and its slot.
  private static final int SLOT = 4;
  private static final int STRIDE = 5;

  /** A reusable pattern. A bit of a value is 0 where its mask is 0. */
  static final class Pattern {
    long addresses;
    long addressMask;
    long portAndVlan;
    long portAndVlanMask;

    boolean overlaps(Pattern other) {
      return ((addresses ^ other.addresses) & addressMask & other.addressMask) == 0
          && ((portAndVlan ^ other.portAndVlan) & portAndVlanMask & other.portAndVlanMask) == 0;
    }

    private int getSymbol(int bit) {
      boolean isAddress = bit < Long.SIZE;
      int shift = bit % Long.SIZE;
      return ((isAddress ? addressMask : portAndVlanMask) >>> shift & 1) == 0
          ? WILDCARD
          : (int) ((isAddress ? addresses : portAndVlan) >>> shift & 1);
    }

    private void copyFrom(Pattern other) {
      addresses = other.addresses;
      addressMask = other.addressMask;
      portAndVlan = other.portAndVlan;
      portAndVlanMask = other.portAndVlanMask;
    }

    private void retainCommonBits(Pattern other) {
      addressMask &= other.addressMask & ~(addresses ^ other.addresses);
      portAndVlanMask &= other.portAndVlanMask & ~(portAndVlan ^ other.portAndVlan);
    }

    private Pattern readFrom(LongArrayList entries, int offset) {
      addresses = entries.getLong(offset);
      addressMask = entries.getLong(offset + 1);
      portAndVlan = entries.getLong(offset + 2);
      portAndVlanMask = entries.getLong(offset + 3);
      return this;
    }
  }

  /** Receives the overlapping patterns of one search. */
  abstract static class Visitor {
    private final Pattern candidate = new Pattern();

    /** Returns false to end the search. {@code pattern} is valid only during the call. */
    abstract boolean visitOverlap(Pattern pattern, int slot);
  }

  /** May cover more than the current patterns, since a removal does not narrow it. */
  private final Pattern commonBits = new Pattern();

  private final LongArrayList entries = new LongArrayList(0);

  /** By symbol; null in a leaf. */
  private MatchTrie @Nullable [] children;

  private int dividingBit;
  private int size;

  MatchTrie copy() {
    MatchTrie copy = new MatchTrie();
    copy.commonBits.copyFrom(commonBits);
    copy.entries.addAll(entries);
    copy.dividingBit = dividingBit;
    copy.size = size;
    if (children != null) {
      copy.children = new MatchTrie[] {children[0].copy(), children[1].copy(), children[2].copy()};
    }
    return copy;
  }

  /** No stored pattern may equal {@code pattern}. */
  void add(Pattern pattern, int slot) {
    if (size++ == 0) {
      commonBits.copyFrom(pattern);
    }
    commonBits.retainCommonBits(pattern);
    if (children != null) {
      children[pattern.getSymbol(dividingBit)].add(pattern, slot);
      return;
    }
    entries.add(pattern.addresses);
    entries.add(pattern.addressMask);
    entries.add(pattern.portAndVlan);
    entries.add(pattern.portAndVlanMask);
    entries.add(slot);
    if (size > MAX_LEAF_SIZE) {
      divideLeaf();
    }
  }

  /** {@code pattern} must be stored with {@code slot}. */
  void remove(Pattern pattern, int slot) {
    size--;
    if (children == null) {
      int offset = 0;
      while (entries.getLong(offset + SLOT) != slot) {
        offset += STRIDE;
      }
      entries.removeElements(offset, offset + STRIDE);
      return;
    }
    children[pattern.getSymbol(dividingBit)].remove(pattern, slot);
    if (size <= MAX_LEAF_SIZE / 2) {
      // The children are no larger, so they are leaves by now.
      for (MatchTrie child : children) {
        entries.addAll(child.entries);
      }
      children = null;
    }
  }

  /** Returns false if {@code visitor} ended the search. */
  boolean visitOverlaps(Pattern query, Visitor visitor) {
    if (size == 0 || !commonBits.overlaps(query)) {
      return true;
    }
    if (children != null) {
      int symbol = query.getSymbol(dividingBit);
      return (symbol == 1 || children[0].visitOverlaps(query, visitor))
          && (symbol == 0 || children[1].visitOverlaps(query, visitor))
          && children[WILDCARD].visitOverlaps(query, visitor);
    }
    for (int offset = 0; offset < entries.size(); offset += STRIDE) {
      if (visitor.candidate.readFrom(entries, offset).overlaps(query)
          && !visitor.visitOverlap(visitor.candidate, (int) entries.getLong(offset + SLOT))) {
        return false;
      }
    }
    return true;
  }

  private void divideLeaf() {
    Pattern pattern = new Pattern();
    int lowestCost = Integer.MAX_VALUE;
    // The first bit varies between leaves, so that ties do not always favor the same field.
    int firstBit = Math.floorMod(entries.hashCode(), BIT_COUNT);
    for (int index = 0; index < BIT_COUNT; index++) {
      int bit = (firstBit + index) % BIT_COUNT;
      int[] counts = new int[WILDCARD + 1];
      for (int offset = 0; offset < entries.size(); offset += STRIDE) {
        counts[pattern.readFrom(entries, offset).getSymbol(bit)]++;
      }
      // The patterns that a search with this bit visits at worst.
      int cost = Math.max(counts[0], counts[1]) + counts[WILDCARD];
      boolean divides = Math.max(Math.max(counts[0], counts[1]), counts[WILDCARD]) < size;
      if (divides && cost < lowestCost) {
        lowestCost = cost;
        dividingBit = bit;
      }
    }
    children = new MatchTrie[] {new MatchTrie(), new MatchTrie(), new MatchTrie()};
    for (int offset = 0; offset < entries.size(); offset += STRIDE) {
      pattern.readFrom(entries, offset);
      children[pattern.getSymbol(dividingBit)].add(pattern, (int) entries.getLong(offset + SLOT));
    }
    entries.clear();
    entries.trim();
  }
}
