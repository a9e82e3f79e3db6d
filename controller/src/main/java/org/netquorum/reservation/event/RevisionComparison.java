package org.netquorum.reservation.event;

import it.unimi.dsi.fastutil.bytes.ByteArrays;
import org.jspecify.annotations.Nullable;
import org.netquorum.model.EncodedRecord;
import org.netquorum.model.LegRole;
import org.netquorum.model.ReservationRecord.Phase;

/** Compares two revisions of a record. Only a change of its demand allocates memory. */
final class RevisionComparison {
  private RevisionComparison() {}

  /** Returns the current path of a leg, or {@link EncodedRecord#NO_PATH}. */
  static int findCurrentPath(@Nullable EncodedRecord record, LegRole role) {
    return record != null && record.isLegActive(role)
        ? record.getLastPath(role)
        : EncodedRecord.NO_PATH;
  }

  static boolean hasSamePath(
      EncodedRecord before, LegRole oldRole, EncodedRecord after, LegRole newRole) {
    int oldPath = findCurrentPath(before, oldRole);
    int newPath = findCurrentPath(after, newRole);
    return (oldPath == EncodedRecord.NO_PATH || newPath == EncodedRecord.NO_PATH)
        ? oldPath == newPath
        : before.hasSameLinks(oldPath, after, newPath);
  }

  /** The reverse legs use the links of the forward ones, and so add nothing. */
  static EventKind classifyChange(@Nullable EncodedRecord before, EncodedRecord after) {
    if (before == null) {
      return EventKind.RESERVED;
    }
    if (after.getPhase() != Phase.ACTIVE) {
      if (after.getPhase() == Phase.RELEASED) {
        return EventKind.RELEASED;
      }
      if (before.getDownReason() != after.getDownReason() || before.getPhase() == Phase.ACTIVE) {
        return EventKind.DOWN;
      }
    } else if (before.getPhase() == Phase.DOWN) {
      return EventKind.RESTORED;
    } else if (!hasSamePath(before, LegRole.FORWARD_PRIMARY, after, LegRole.FORWARD_PRIMARY)) {
      return hasSamePath(before, LegRole.FORWARD_STANDBY, after, LegRole.FORWARD_PRIMARY)
          ? EventKind.PROMOTED
          : EventKind.MOVED;
    } else if (!hasSamePath(before, LegRole.FORWARD_STANDBY, after, LegRole.FORWARD_STANDBY)) {
      return EventKind.STANDBY_CHANGED;
    }
    return before.getBandwidthMbps() == after.getBandwidthMbps()
        ? EventKind.REVISED
        : EventKind.RESIZED;
  }

  /** Returns the serialized {@code EventDetails} of an edit, which is otherwise empty. */
  static byte[] encodeEdit(@Nullable EncodedRecord before, EncodedRecord after) {
    if (before == null || before.hasSameDemand(after)) {
      return ByteArrays.EMPTY_ARRAY;
    }
    return new FieldChanges<>(before.decodeDemand(), after.decodeDemand())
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
