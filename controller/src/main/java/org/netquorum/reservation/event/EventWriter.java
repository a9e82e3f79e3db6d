package org.netquorum.reservation.event;

import static org.netquorum.reservation.event.EventFormat.writeVarint;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.netquorum.model.DecisionCause;
import org.netquorum.model.EncodedRecord;
import org.netquorum.model.VersionRange;

/** Appends events to rings in the {@link EventFormat}, with the context of the current change. */
final class EventWriter {
  /** Bounds the fields of an event besides its names, links and details. */
  private static final int MAX_FIXED_BYTES = 128;

  /** Bounds the varint of a name's length. */
  private static final int MAX_LENGTH_BYTES = 5;

  DecisionCause cause = DecisionCause.UNKNOWN;
  int causeLink;
  int controllerId;
  long tokenId;
  long timeMillis;
  long revision;
  long lastNumber;

  void writeRevision(
      EventRing ring,
      EventKind kind,
      @Nullable EncodedRecord before,
      EncodedRecord after,
      RevisionComparison paths,
      int clusterVersion) {
    byte[] details = RevisionComparison.encodeEdit(before, after, clusterVersion);
    int fieldCount = after.getLength() + (before == null ? 0 : before.getLength());
    EventRing.Page page =
        ring.getLastPage(MAX_FIXED_BYTES + Integer.BYTES * fieldCount + details.length);
    byte[] data = page.data;
    int offset = startEvent(page);
    if (clusterVersion >= VersionRange.SECOND_VERSION) {
      offset = writeContext(data, writeTenantRingName(data, offset, after), causeLink);
    } else {
      offset = writeVarint(data, offset, after.getIdByteCount());
      after.copyIdBytes(data, offset);
      offset = writeContext(data, offset + after.getIdByteCount(), causeLink);
      int tenantByteCount = after.getTenantByteCount();
      offset = writeVarint(data, offset, tenantByteCount);
      if (tenantByteCount > 0) {
        after.copyTenantBytes(data, offset);
        offset += tenantByteCount;
      }
    }
    offset =
        writeVarint(data, offset, revision - EventFormat.readLong(data, EventFormat.PAGE_REVISION));
    offset = writeVarint(data, offset, after.getSource());
    offset = writeVarint(data, offset, before == null ? 0 : before.getBandwidthMbps());
    offset = writeVarint(data, offset, after.getBandwidthMbps());
    data[offset++] = (byte) after.getDownReason().ordinal();
    offset = writePath(data, offset, before, paths.oldPath, /* isRepeated= */ false);
    offset = writePath(data, offset, after, paths.newPath, paths.isPathUnchanged);
    offset = writePath(data, offset, before, paths.oldStandbyPath, /* isRepeated= */ false);
    offset = writePath(data, offset, after, paths.newStandbyPath, paths.isStandbyUnchanged);
    endEvent(page, kind, details.length == 0 ? offset : writeBytes(data, offset, details));
  }

  /** Compares the id with the tenant in the unused part of {@code data}, to allocate nothing. */
  private static int writeTenantRingName(byte[] data, int start, EncodedRecord record) {
    int idLength = record.getIdByteCount();
    int tenantLength = record.getTenantByteCount();
    int idOffset = start + MAX_LENGTH_BYTES;
    int tenantOffset = idOffset + idLength;
    record.copyIdBytes(data, idOffset);
    int prefixLength = 0;
    if (tenantLength > 0
        && tenantLength < idLength
        && data[idOffset + tenantLength] == EventFormat.TENANT_SEPARATOR) {
      record.copyTenantBytes(data, tenantOffset);
      if (Arrays.equals(
          data,
          idOffset,
          idOffset + tenantLength,
          data,
          tenantOffset,
          tenantOffset + tenantLength)) {
        prefixLength = tenantLength + 1;
      }
    }
    int nameLength = idLength - prefixLength;
    int offset = writeVarint(data, start, 2L * nameLength + (prefixLength > 0 ? 1 : 0));
    System.arraycopy(data, idOffset + prefixLength, data, offset, nameLength);
    return offset + nameLength;
  }

  void writeOperatorEvent(EventRing ring, OperatorEvent event) {
    byte[] name = event.name().getBytes(StandardCharsets.UTF_8);
    byte[] details = event.details().toByteArray();
    EventRing.Page page = ring.getLastPage(MAX_FIXED_BYTES + name.length + details.length);
    int offset = writeBytes(page.data, writeVarint(page.data, startEvent(page), name.length), name);
    offset = writeContext(page.data, offset, event.link());
    endEvent(page, event.kind(), writeBytes(page.data, offset, details));
  }

  /** Returns the page, which ends with the counts of the event. They have no reservation yet. */
  EventRing.Page writeLinkFailure(EventRing ring) {
    EventRing.Page page = ring.getLastPage(MAX_FIXED_BYTES);
    int offset = writeContext(page.data, writeVarint(page.data, startEvent(page), 0), causeLink);
    Arrays.fill(page.data, offset, offset + EventFormat.COUNTS_BYTES, (byte) 0);
    EventFormat.LONG.set(page.data, offset + EventFormat.LAST_TIME, timeMillis);
    endEvent(page, EventKind.LINK_FAILED, offset + EventFormat.COUNTS_BYTES);
    return page;
  }

  private int startEvent(EventRing.Page page) {
    return writeVarint(
        page.data,
        page.length + Integer.BYTES,
        ++lastNumber - EventFormat.readLong(page.data, EventFormat.PAGE_NUMBER));
  }

  private static void endEvent(EventRing.Page page, EventKind kind, int endOffset) {
    EventFormat.INT.set(
        page.data, page.length, (endOffset - page.length) << Byte.SIZE | kind.ordinal());
    page.length = endOffset;
  }

  private int writeContext(byte[] data, int start, int link) {
    data[start] = (byte) cause.ordinal();
    int offset =
        writeVarint(
            data, start + 1, timeMillis - EventFormat.readLong(data, EventFormat.PAGE_TIME));
    offset = writeVarint(data, offset, controllerId);
    offset = writeVarint(data, offset, link + 1);
    data[offset++] = (byte) (tokenId == 0 ? 0 : 1);
    if (tokenId == 0) {
      return offset;
    }
    EventFormat.LONG.set(data, offset, tokenId);
    return offset + Long.BYTES;
  }

  private static int writePath(
      byte[] data, int start, @Nullable EncodedRecord record, int path, boolean isRepeated) {
    if (isRepeated || record == null || path == EncodedRecord.NO_PATH) {
      data[start] = (byte) (isRepeated ? EventFormat.SAME_PATH : EventFormat.NO_PATH);
      return start + 1;
    }
    int hopCount = record.getHopCount(path);
    int offset = writeVarint(data, start, hopCount + EventFormat.FIRST_HOP_CODE);
    for (int hop = 0; hop < hopCount; hop++) {
      // The next field overwrites the fourth byte.
      EventFormat.INT.set(data, offset + EventFormat.LINK_BYTES * hop, record.getLink(path, hop));
    }
    return offset + EventFormat.LINK_BYTES * hopCount;
  }

  private static int writeBytes(byte[] data, int offset, byte[] bytes) {
    System.arraycopy(bytes, 0, data, offset, bytes.length);
    return offset + bytes.length;
  }
}
