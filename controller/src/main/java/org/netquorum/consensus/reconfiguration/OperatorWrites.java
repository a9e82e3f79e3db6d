package org.netquorum.consensus.reconfiguration;

import org.netquorum.consensus.configuration.Configuration;
import org.netquorum.consensus.wire.AdminRequest;
import org.netquorum.consensus.wire.ConfigurationRecord;
import org.netquorum.consensus.wire.DrainChange;
import org.netquorum.runtime.ConnectionFences;
import org.netquorum.runtime.ConnectionOrder;

/**
 * Records the last entry of an operator's request for each class and for the members. A request
 * whose fence precedes an entry that it could undo is refused. A membership change removes all
 * pins, so it conflicts with every class. The drain of a member conflicts only with its
 * cancellation, and a finalization only with another. Each leadership has its own instance.
 */
public final class OperatorWrites {
  /** The keys of the classes are their ordinals. */
  private static final int MEMBERS_KEY = -1;

  private static final int VERSION_KEY = -2;

  /** The key of a member's drain or cancellation is one of these values minus its id. */
  private static final int DRAIN_KEY_BASE = -1000;

  private static final int CANCELLATION_KEY_BASE = -2000;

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
    return request.hasFenceIndex()
        && newest.stored().getOperatorWriteIndexesMap().entrySet().stream()
            .filter(write -> conflictsWith(request, write.getKey()))
            .anyMatch(write ->
                fences.getFence(write.getKey(), write.getValue(), getOrder(request))
                    > request.getFenceIndex());
  }

  private static boolean conflictsWith(AdminRequest request, int writtenKey) {
    if (request.hasDrain()) {
      return writtenKey == getDrainKey(request, !isCancellation(request));
    }
    if (request.hasFinalizedVersion()) {
      return writtenKey == VERSION_KEY;
    }
    int key = getKey(request);
    return writtenKey >= MEMBERS_KEY
        && (key == MEMBERS_KEY || writtenKey == MEMBERS_KEY || writtenKey == key);
  }

  private static boolean isCancellation(AdminRequest request) {
    return request.getDrain().getKind() == DrainChange.Kind.CANCEL;
  }

  private static int getDrainKey(AdminRequest request, boolean isCancellation) {
    return (isCancellation ? CANCELLATION_KEY_BASE : DRAIN_KEY_BASE)
        - request.getDrain().getControllerId();
  }

  private static int getKey(AdminRequest request) {
    if (request.hasDrain()) {
      return getDrainKey(request, isCancellation(request));
    }
    if (request.hasFinalizedVersion()) {
      return VERSION_KEY;
    }
    return request.hasResize() ? request.getResize().getStateClass() : MEMBERS_KEY;
  }

  private static ConnectionOrder getOrder(AdminRequest request) {
    return new ConnectionOrder(request.getConnectionId(), request.getRequestNumber());
  }
}
