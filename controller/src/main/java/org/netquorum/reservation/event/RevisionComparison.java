package org.netquorum.reservation.event;

import it.unimi.dsi.fastutil.bytes.ByteArrays;
import org.jspecify.annotations.Nullable;
import org.netquorum.model.EncodedRecord;
import org.netquorum.model.LegRole;
import org.netquorum.model.ReservationRecord.Phase;

/**
 * The reusable result of comparing two revisions of a record. The reverse legs use the links of the
 * forward ones, and so add nothing. Only a change of the demand allocates memory.
 */
final class RevisionComparison {
  // The current paths of the two records, or NO_PATH.
  int oldPath;
  int newPath;
  int oldStandbyPath;
  int newStandbyPath;

  boolean isPathUnchanged;
  boolean isStandbyUnchanged;

  /** Sets the fields, and returns the kind of the change. */
  EventKind compareRecords(@Nullable EncodedRecord before, EncodedRecord after) {
    oldPath = findCurrentPath(before, LegRole.FORWARD_PRIMARY);
    newPath = findCurrentPath(after, LegRole.FORWARD_PRIMARY);
    oldStandbyPath = findCurrentPath(before, LegRole.FORWARD_STANDBY);
    newStandbyPath = findCurrentPath(after, LegRole.FORWARD_STANDBY);
    isPathUnchanged = before != null && isSamePath(before, oldPath, after, newPath);
    isStandbyUnchanged =
        before != null && isSamePath(before, oldStandbyPath, after, newStandbyPath);
    return before == null ? EventKind.RESERVED : classifyChange(before, after);
  }

  private static int findCurrentPath(@Nullable EncodedRecord record, LegRole role) {
    return record != null && record.isLegActive(role)
        ? record.getLastPath(role)
        : EncodedRecord.NO_PATH;
  }

  private static boolean isSamePath(
      EncodedRecord before, int beforePath, EncodedRecord after, int afterPath) {
    return (beforePath == EncodedRecord.NO_PATH || afterPath == EncodedRecord.NO_PATH)
        ? beforePath == afterPath
        : before.hasSameLinks(beforePath, after, afterPath);
  }

  private EventKind classifyChange(EncodedRecord before, EncodedRecord after) {
    if (after.getPhase() == Phase.RELEASED) {
      return EventKind.RELEASED;
    }
    if (after.getPhase() == Phase.DOWN) {
      if (before.getPhase() == Phase.ACTIVE || before.getDownReason() != after.getDownReason()) {
        return EventKind.DOWN;
      }
    } else if (before.getPhase() == Phase.DOWN) {
      return EventKind.RESTORED;
    } else if (!isPathUnchanged) {
      return isSamePath(before, oldStandbyPath, after, newPath)
          ? EventKind.PROMOTED
          : EventKind.MOVED;
    } else if (!isStandbyUnchanged) {
      return EventKind.STANDBY_CHANGED;
    }
    return before.getBandwidthMbps() == after.getBandwidthMbps()
        ? EventKind.REVISED
        : EventKind.RESIZED;
  }

  /** Returns the serialized {@code EventDetails} of an edit, which is otherwise empty. */
  static byte[] encodeEdit(
      @Nullable EncodedRecord before, EncodedRecord after, int clusterVersion) {
    if (before == null || before.hasSameDemand(after)) {
      return ByteArrays.EMPTY_ARRAY;
    }
    return new FieldChanges<>(before.decodeDemand(), after.decodeDemand(), clusterVersion)
        .compareField("max_delay_us", demand -> demand.maxDelayMicros())
        .compareField("priority", demand -> demand.options().priority())
        .compareField("protection", demand -> demand.options().protection())
        .compareField("exclude.switches", demand -> demand.options().exclusions().switches())
        .compareField("exclude.regions", demand -> demand.options().exclusions().regions())
        .compareField("exclude.risk_groups", demand -> demand.options().exclusions().riskGroups())
        .compareField("description", demand -> demand.options().description())
        .getDetails()
        .build()
        .toByteArray();
  }
}
