package org.netquorum.reservation.event;

import static org.netquorum.reservation.event.EventFormat.writeVarint;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.netquorum.model.DecisionCause;
import org.netquorum.model.EncodedRecord;
import org.netquorum.model.LegRole;

/** Appends events to rings in the {@link EventFormat}, with the context of the current change. */
final class EventWriter {
  /** Bounds the fields of an event besides its names, links and details. */
  private static final int MAX_FIXED_BYTES = 128;

  private static final int MAX_INT_BYTES = 5;

  DecisionCause cause = DecisionCause.UNKNOWN;
  int causeLink;
  int controllerId;
  long tokenId;
  long timeMillis;
  long revision;
  long lastNumber;

  void writeRevision(
      EventRing ring, EventKind kind, @Nullable EncodedRecord before, EncodedRecord after) {
    byte[] details = RevisionComparison.encodeEdit(before, after);
    int fieldCount = after.getLength() + (before == null ? 0 : before.getLength());
    EventRing.Page page =
        ring.getLastPage(MAX_FIXED_BYTES + MAX_INT_BYTES * fieldCount + details.length);
    byte[] data = page.data;
    int offset = writeVarint(data, startEvent(page), after.getIdByteCount());
    after.copyIdBytes(data, offset);
    offset = writeContext(data, offset + after.getIdByteCount(), causeLink);
    int tenantByteCount = after.getTenantByteCount();
    offset = writeVarint(data, offset, tenantByteCount);
    if (tenantByteCount > 0) {
      after.copyTenantBytes(data, offset);
      offset += tenantByteCount;
    }
    offset =
        writeVarint(data, offset, revision - EventFormat.readLong(data, EventFormat.PAGE_REVISION));
    offset = writeVarint(data, offset, after.getSource());
    offset = writeVarint(data, offset, before == null ? 0 : before.getBandwidthMbps());
    offset = writeVarint(data, offset, after.getBandwidthMbps());
    data[offset++] = (byte) after.getDownReason().ordinal();
    offset = writePaths(data, offset, before, after, LegRole.FORWARD_PRIMARY);
    offset = writePaths(data, offset, before, after, LegRole.FORWARD_STANDBY);
    endEvent(page, kind, details.length == 0 ? offset : writeBytes(data, offset, details));
  }

  void writeOperatorEvent(EventRing ring, OperatorEvent event) {
    byte[] name = event.name().getBytes(StandardCharsets.UTF_8);
    byte[] details = event.details().toByteArray();
    EventRing.Page page = ring.getLastPage(MAX_FIXED_BYTES + name.length + details.length);
    int offset = writeBytes(page.data, writeVarint(page.data, startEvent(page), name.length), name);
    offset = writeContext(page.data, offset, event.link());
    endEvent(page, event.kind(), writeBytes(page.data, offset, details));
  }

  /** Returns the page, which ends with the counts of the event. They are all 0. */
  EventRing.Page writeLinkFailure(EventRing ring) {
    EventRing.Page page = ring.getLastPage(MAX_FIXED_BYTES);
    int offset = writeContext(page.data, writeVarint(page.data, startEvent(page), 0), causeLink);
    Arrays.fill(page.data, offset, offset + EventFormat.COUNTS_BYTES, (byte) 0);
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

  private static int writePaths(
      byte[] data, int start, @Nullable EncodedRecord before, EncodedRecord after, LegRole role) {
    int oldPath = RevisionComparison.findCurrentPath(before, role);
    int newPath = RevisionComparison.findCurrentPath(after, role);
    if (before == null || oldPath == EncodedRecord.NO_PATH) {
      data[start] = EventFormat.NO_PATH;
      return writePath(data, start + 1, after, newPath);
    }
    int offset = writePath(data, start, before, oldPath);
    return newPath != EncodedRecord.NO_PATH && before.hasSameLinks(oldPath, after, newPath)
        ? writeVarint(data, offset, EventFormat.SAME_PATH)
        : writePath(data, offset, after, newPath);
  }

  private static int writePath(byte[] data, int start, EncodedRecord record, int path) {
    if (path == EncodedRecord.NO_PATH) {
      return writeVarint(data, start, EventFormat.NO_PATH);
    }
    int hopCount = record.getHopCount(path);
    int offset = writeVarint(data, start, hopCount + EventFormat.FIRST_HOP_CODE);
    for (int hop = 0; hop < hopCount; hop++) {
      offset = writeVarint(data, offset, record.getLink(path, hop));
    }
    return offset;
  }

  private static int writeBytes(byte[] data, int offset, byte[] bytes) {
    System.arraycopy(bytes, 0, data, offset, bytes.length);
    return offset + bytes.length;
  }
}
