package org.netquorum.consensus.configuration;

import org.netquorum.consensus.wire.AdminRequest;
import org.netquorum.consensus.wire.ConfigurationRecord;
import org.netquorum.runtime.ConnectionFences;
import org.netquorum.runtime.ConnectionOrder;

/**
 * Records the last entry of an operator's request for each class and for the members. A request
 * whose fence precedes an entry that it could undo is refused. A membership change removes all
 * pins, so it conflicts with every class. Each leadership has its own instance.
 */
public final class OperatorWrites {
  /** The keys of the classes are their ordinals. */
  private static final int MEMBERS_KEY = -1;

  private final ConnectionFences<Integer> fences = new ConnectionFences<>();

  /** Returns the configuration for the entry at {@code index}, which executes {@code request}. */
  ConfigurationRecord.Builder recordWrite(
      Configuration previous, AdminRequest request, long index) {
    ConfigurationRecord.Builder next = previous.stored().toBuilder();
    if (request.hasFenceIndex()) {
      int key = getKey(request);
      fences.recordWrite(
          key, next.getOperatorWriteIndexesOrDefault(key, 0), index, getOrder(request));
      next.putOperatorWriteIndexes(key, index);
    }
    return next;
  }

  public boolean isFenceStale(Configuration newest, AdminRequest request) {
    int key = getKey(request);
    return request.hasFenceIndex()
        && newest.stored().getOperatorWriteIndexesMap().entrySet().stream()
            .filter(write ->
                key == MEMBERS_KEY || write.getKey() == MEMBERS_KEY || write.getKey() == key)
            .anyMatch(write ->
                fences.getFence(write.getKey(), write.getValue(), getOrder(request))
                    > request.getFenceIndex());
  }

  private static int getKey(AdminRequest request) {
    return request.hasResize() ? request.getResize().getStateClass() : MEMBERS_KEY;
  }

  private static ConnectionOrder getOrder(AdminRequest request) {
    return new ConnectionOrder(request.getConnectionId(), request.getRequestNumber());
  }
}
