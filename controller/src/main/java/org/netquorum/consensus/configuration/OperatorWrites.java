package org.netquorum.consensus.configuration;

import java.util.Collections;
import org.netquorum.consensus.wire.AdminRequest;
import org.netquorum.consensus.wire.ConfigurationRecord;

/**
 * Records the last entry of an operator's request for each class and for the members. A request
 * whose fence precedes an entry that it could undo is refused. A membership change removes all
 * pins, so it conflicts with every class.
 */
final class OperatorWrites {
  /** The keys of the classes are their ordinals. */
  private static final int MEMBERS_KEY = -1;

  private OperatorWrites() {}

  /** Returns the configuration for the entry at {@code index}, which executes {@code request}. */
  static ConfigurationRecord.Builder recordWrite(
      Configuration previous, AdminRequest request, long index) {
    ConfigurationRecord.Builder next = previous.stored().toBuilder();
    if (request.hasFenceIndex()) {
      next.putOperatorWriteIndexes(
          request.hasResize() ? request.getResize().getStateClass() : MEMBERS_KEY, index);
    }
    return next;
  }

  static boolean isFenceStale(Configuration newest, AdminRequest request) {
    ConfigurationRecord stored = newest.stored();
    if (!request.hasFenceIndex() || stored.getOperatorWriteIndexesCount() == 0) {
      return false;
    }
    long lastIndex =
        request.hasResize()
            ? Math.max(
                stored.getOperatorWriteIndexesOrDefault(MEMBERS_KEY, 0),
                stored.getOperatorWriteIndexesOrDefault(request.getResize().getStateClass(), 0))
            : Collections.max(stored.getOperatorWriteIndexesMap().values());
    return lastIndex > request.getFenceIndex();
  }
}
