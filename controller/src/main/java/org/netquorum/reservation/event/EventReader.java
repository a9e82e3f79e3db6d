package org.netquorum.reservation.event;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.netquorum.model.DecisionCause;
import org.netquorum.model.DownReason;
import org.netquorum.reservation.wire.EventDetails;

/**
 * A reusable view of one event in the {@link EventFormat}. The fields of a reservation, and the
 * counts, are defined only for their kinds. Only the {@code decode} methods allocate.
 */
public final class EventReader {
  /** In their stored order. */
  public enum PathRole {
    OLD,
    NEW,
    OLD_STANDBY,
    NEW_STANDBY
  }

  private static final List<DecisionCause> CAUSES = List.of(DecisionCause.values());
  private static final List<DownReason> DOWN_REASONS = List.of(DownReason.values());
  private static final int PATH_COUNT = PathRole.values().length;
  private static final int ABSENT = -1;

  private final boolean isTenantRing;

  /** The tenant of a tenant ring, and the separator. */
  private final byte[] namePrefix;

  private byte[] data = ByteArrays.EMPTY_ARRAY;
  private int offset;
  private int endOffset;

  private EventKind kind = EventKind.RESERVED;
  private long number;
  private int nameOffset;
  private int nameLength;

  /** Of the part of {@link #namePrefix} that precedes the stored name. */
  private int prefixLength;

  private DecisionCause cause = DecisionCause.UNKNOWN;

  private long timeMillis;
  private int controllerId;
  private int link;
  private long tokenId;
  private int tenantOffset;
  private int tenantLength;
  private long revision;
  private int source;
  private long oldBandwidthMbps;
  private long bandwidthMbps;
  private DownReason downReason = DownReason.NONE;

  // Each path is a range of links.
  private final IntArrayList links = new IntArrayList();
  private final int[] firstHops = new int[PATH_COUNT];
  private final int[] hopCounts = new int[PATH_COUNT];

  /** {@code ringTenant} is null for a ring that may hold the events of any tenant. */
  EventReader(@Nullable ByteString ringTenant) {
    isTenantRing = ringTenant != null;
    byte[] tenant = ringTenant == null ? ByteArrays.EMPTY_ARRAY : ringTenant.toByteArray();
    tenantLength = tenant.length;
    namePrefix = Arrays.copyOf(tenant, tenantLength + 1);
    namePrefix[tenantLength] = EventFormat.TENANT_SEPARATOR;
  }

  /** Reads the kind, number, name and cause of the event at {@code start} of {@code page}. */
  void readHead(byte[] page, int start) {
    data = page;
    endOffset = start + EventFormat.readEventLength(page, start);
    kind = EventKind.ALL.get(page[start]);
    offset = start + Integer.BYTES;
    number = EventFormat.readLong(page, EventFormat.PAGE_NUMBER) + readVarint();
    nameLength = (int) readVarint();
    if (isTenantRing) {
      prefixLength = nameLength % 2 * namePrefix.length;
      nameLength /= 2;
    }
    nameOffset = offset;
    offset += nameLength;
    cause = CAUSES.get(page[offset++]);
  }

  /** Reads the other fields, once after {@link #readHead}. */
  void readBody() {
    timeMillis = EventFormat.readLong(data, EventFormat.PAGE_TIME) + readVarint();
    controllerId = (int) readVarint();
    link = (int) readVarint() - 1;
    tokenId = 0;
    if (data[offset++] != 0) {
      tokenId = EventFormat.readLong(data, offset);
      offset += Long.BYTES;
    }
    links.clear();
    if (kind.isOfReservation()) {
      readReservation();
    }
  }

  private void readReservation() {
    if (!isTenantRing) {
      tenantLength = (int) readVarint();
      tenantOffset = offset;
      offset += tenantLength;
    }
    revision = EventFormat.readLong(data, EventFormat.PAGE_REVISION) + readVarint();
    source = (int) readVarint();
    oldBandwidthMbps = readVarint();
    bandwidthMbps = readVarint();
    downReason = DOWN_REASONS.get(data[offset++]);
    for (int path = 0; path < PATH_COUNT; path++) {
      int code = (int) readVarint();
      if (code == EventFormat.SAME_PATH) {
        firstHops[path] = firstHops[path - 1];
        hopCounts[path] = hopCounts[path - 1];
        continue;
      }
      firstHops[path] = links.size();
      hopCounts[path] = code == EventFormat.NO_PATH ? ABSENT : code - EventFormat.FIRST_HOP_CODE;
      for (int hop = 0; hop < hopCounts[path]; hop++) {
        links.add(EventFormat.readLink(data, offset));
        offset += EventFormat.LINK_BYTES;
      }
    }
  }

  private long readVarint() {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = data[offset++];
      value |= (next & 0x7fL) << shift;
      if (next >= 0) {
        return value;
      }
    }
  }

  public EventKind getKind() {
    return kind;
  }

  public long getNumber() {
    return number;
  }

  public DecisionCause getCause() {
    return cause;
  }

  public long getTimeMillis() {
    return timeMillis;
  }

  /** Returns the controller that proposed the change, or 0. */
  public int getControllerId() {
    return controllerId;
  }

  /** Returns the directed link that changed or is the cause, or {@link EventHistory#NO_LINK}. */
  public int getLink() {
    return link;
  }

  /** Returns the token of the caller, or 0. */
  public long getTokenId() {
    return tokenId;
  }

  public long getRevision() {
    return revision;
  }

  public int getSource() {
    return source;
  }

  /** Returns 0 for a new reservation. */
  public long getOldBandwidthMbps() {
    return oldBandwidthMbps;
  }

  public long getBandwidthMbps() {
    return bandwidthMbps;
  }

  public DownReason getDownReason() {
    return downReason;
  }

  public int getMovedCount() {
    return EventFormat.readInt(data, offset + EventFormat.MOVED_COUNT);
  }

  public int getDownCount() {
    return EventFormat.readInt(data, offset + EventFormat.DOWN_COUNT);
  }

  boolean hasName(byte[] name) {
    return name.length == prefixLength + nameLength
        && Arrays.equals(data, nameOffset, nameOffset + nameLength, name, prefixLength, name.length)
        && Arrays.equals(namePrefix, 0, prefixLength, name, 0, prefixLength);
  }

  boolean hasTenant(byte[] tenant) {
    return Arrays.equals(
        getTenantArray(), tenantOffset, tenantOffset + tenantLength, tenant, 0, tenant.length);
  }

  private byte[] getTenantArray() {
    return isTenantRing ? namePrefix : data;
  }

  /** Returns whether {@code test} holds for a directed link of any path. */
  boolean hasPathLink(IntPredicate test) {
    for (int index = 0; index < links.size(); index++) {
      if (test.test(links.getInt(index))) {
        return true;
      }
    }
    return false;
  }

  public boolean hasPath(PathRole role) {
    return hopCounts[role.ordinal()] != ABSENT;
  }

  /** Requires {@link #hasPath}. */
  public int[] decodePath(PathRole role) {
    int firstHop = firstHops[role.ordinal()];
    return Arrays.copyOfRange(links.elements(), firstHop, firstHop + hopCounts[role.ordinal()]);
  }

  /** Returns the id of the reservation or the name of the token or tenant, if any. */
  public String decodeName() {
    return new String(namePrefix, 0, prefixLength, StandardCharsets.UTF_8)
        + new String(data, nameOffset, nameLength, StandardCharsets.UTF_8);
  }

  public String decodeTenant() {
    return new String(getTenantArray(), tenantOffset, tenantLength, StandardCharsets.UTF_8);
  }

  public EventDetails decodeDetails() {
    if (kind == EventKind.LINK_FAILED || offset == endOffset) {
      return EventDetails.getDefaultInstance();
    }
    try {
      return EventDetails.parser().parseFrom(data, offset, endOffset - offset);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("event " + number + " has malformed details", e);
    }
  }
}
