package org.netquorum.consensus.log;

import org.netquorum.consensus.wire.LogPosition;

/** The order of log positions, which is also the order of logs in an election. */
public final class LogPositions {
  /** The first snapshot of a new cluster. No entry has its term. */
  public static final LogPosition NEW_CLUSTER = createPosition(1, 1);

  private LogPositions() {}

  /** Returns whether {@code position} is the first snapshot of a cluster with a backup's state. */
  public static boolean isRestoredBackup(LogPosition position) {
    return position.getTerm() == NEW_CLUSTER.getTerm()
        && position.getIndex() > NEW_CLUSTER.getIndex();
  }

  public static LogPosition createPosition(long term, long index) {
    return LogPosition.newBuilder().setTerm(term).setIndex(index).build();
  }

  public static int comparePositions(LogPosition first, LogPosition second) {
    int termOrder = Long.compare(first.getTerm(), second.getTerm());
    return termOrder != 0 ? termOrder : Long.compare(first.getIndex(), second.getIndex());
  }

  public static boolean isAfter(LogPosition first, LogPosition second) {
    return comparePositions(first, second) > 0;
  }
}
