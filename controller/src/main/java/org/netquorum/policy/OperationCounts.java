package org.netquorum.policy;

/** The operations of one strong class in a period. */
record OperationCounts(long reads, long writes) {
  static final OperationCounts NONE = new OperationCounts(0, 0);

  OperationCounts add(OperationCounts other) {
    return new OperationCounts(reads + other.reads, writes + other.writes);
  }
}
