package org.netquorum.consensus;

import org.netquorum.consensus.wire.LogPosition;

/** The order of log positions, which is also the order of logs in an election. */
final class LogPositions {
  private LogPositions() {}

  static LogPosition createPosition(long term, long index) {
    return LogPosition.newBuilder().setTerm(term).setIndex(index).build();
  }

  static int comparePositions(LogPosition first, LogPosition second) {
    int termOrder = Long.compare(first.getTerm(), second.getTerm());
    return termOrder != 0 ? termOrder : Long.compare(first.getIndex(), second.getIndex());
  }

  static boolean isAfter(LogPosition first, LogPosition second) {
    return comparePositions(first, second) > 0;
  }
}
