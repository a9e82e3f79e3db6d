package org.netquorum.reservation.state;

/** Counts, for each label, the links or switches of the whole network that use it. */
final class LabelUsage {
  /** A count that reaches this stays, so its label counts as used until the next snapshot load. */
  private static final byte MAX_COUNT = Byte.MAX_VALUE;

  private final byte[] counts;
  private int usedLabelCount;

  /** All labels are below {@code labelLimit}. */
  LabelUsage(int labelLimit) {
    counts = new byte[labelLimit];
  }

  /** Makes this an independent copy of {@code original}. */
  void copyFrom(LabelUsage original) {
    System.arraycopy(original.counts, 0, counts, 0, counts.length);
    usedLabelCount = original.usedLabelCount;
  }

  void addUse(int label) {
    if (counts[label] != MAX_COUNT && counts[label]++ == 0) {
      usedLabelCount++;
    }
  }

  void removeUse(int label) {
    if (counts[label] != MAX_COUNT && --counts[label] == 0) {
      usedLabelCount--;
    }
  }

  boolean isUsed(int label) {
    return counts[label] != 0;
  }

  int getUsedLabelCount() {
    return usedLabelCount;
  }
}
