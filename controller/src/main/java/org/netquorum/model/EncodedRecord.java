package org.netquorum.model;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.netquorum.model.ReservationRecord.Phase;

/**
 * A reusable view of a {@link ReservationRecord} that is stored as consecutive ints, which the
 * garbage collector need not trace or copy (journal/flat-records.md). This form is never stored on
 * disk. Only {@link #toArray} and the {@code decode} methods allocate.
 *
 * <p>A {@code path} parameter is the offset of a path within the record. The paths of all legs lie
 * between {@link #getFirstPath} and {@link #getLength}, those of one leg oldest first.
 */
public sealed class EncodedRecord permits RecordBuffer {
  // Offsets in the header. The id, the optional match, the options, the optional fields of
  // further legs and the paths follow it.
  static final int LENGTH = 0;
  static final int FLAGS = 1;
  static final int SOURCE = 2;
  static final int DESTINATION = 3;
  static final int SLOT = 4;
  static final int BINDING_LABEL = 5;
  static final int BANDWIDTH = 6;
  static final int CREATED_REVISION = 7;
  static final int MAX_DELAY = 9;
  static final int REVISION = 11;
  static final int CONFIRMED_REVISION = 13;
  static final int SUPERSEDED_REVISION = 15;
  static final int MODIFIED_INDEX = 17;
  static final int AWAITED_REVISION = 19;
  static final int LAST_HOP_COUNT = 21;
  static final int LEG_FLAGS = 22;
  static final int CHANGED_AT = 23;
  static final int HEADER_LENGTH = 25;

  // Offsets in the fields of further legs: the confirmed revision of each role but the first.
  static final int REVERSE_BINDING_LABEL = 2 * (LegRole.ALL.size() - 1);
  static final int FURTHER_LEGS_LENGTH = REVERSE_BINDING_LABEL + 1;

  // Offsets in a path. The links, the labels and the optional segments follow them.
  static final int PATH_FLAGS = 0;
  static final int PATH_BOOKING = 1;
  static final int PATH_REVISION = 2;
  static final int PATH_HEADER_LENGTH = 4;

  // FLAGS holds the phase, HAS_MATCH, the path count and the id's size in bytes.
  static final int PHASE_MASK = 3;
  static final int HAS_MATCH = 4;
  static final int PATH_COUNT_SHIFT = 3;
  static final int PATH_COUNT_MASK = 0xff;
  static final int ID_SIZE_SHIFT = 11;

  // LEG_FLAGS holds a bit per existing leg, a bit per active leg, the DownReason, a bit per leg
  // that shares its egress rules, and the number of option fields.
  static final int LEG_MASK = 0xf;
  static final int ACTIVE_LEG_SHIFT = 4;
  static final int DOWN_REASON_SHIFT = 8;
  static final int DOWN_REASON_MASK = 7;
  static final int SHARED_EGRESS_SHIFT = 11;
  static final int OPTIONS_LENGTH_SHIFT = 15;

  // PATH_FLAGS holds the role, HAS_SEGMENTS and the hop count.
  static final int ROLE_MASK = 3;
  static final int HAS_SEGMENTS = 4;
  static final int HOP_COUNT_SHIFT = 3;

  /** The result of a search for a path that the record lacks. */
  public static final int NO_PATH = -1;

  private static final VarHandle LITTLE_ENDIAN_INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  private static final Phase[] PHASES = Phase.values();
  private static final DownReason[] DOWN_REASONS = DownReason.values();

  int[] data = IntArrays.EMPTY_ARRAY;
  int offset;

  /** Points this view at the record that starts at {@code offset}, and returns the view. */
  public final EncodedRecord wrap(int[] data, int offset) {
    this.data = data;
    this.offset = offset;
    return this;
  }

  /** Returns the number of ints of the record. */
  public final int getLength() {
    return data[offset + LENGTH];
  }

  public final void copyTo(int[] target, int targetOffset) {
    System.arraycopy(data, offset, target, targetOffset, getLength());
  }

  public final int[] toArray() {
    return Arrays.copyOfRange(data, offset, offset + getLength());
  }

  public final int getSlot() {
    return data[offset + SLOT];
  }

  public final Phase getPhase() {
    return PHASES[data[offset + FLAGS] & PHASE_MASK];
  }

  public final int getSource() {
    return data[offset + SOURCE];
  }

  public final int getDestination() {
    return data[offset + DESTINATION];
  }

  public final int getBindingLabel() {
    return data[offset + BINDING_LABEL];
  }

  public final int getBandwidthMbps() {
    return data[offset + BANDWIDTH];
  }

  public final long getAwaitedRevision() {
    return getLong(AWAITED_REVISION);
  }

  public final int getLastHopCount() {
    return data[offset + LAST_HOP_COUNT];
  }

  public final long getCreatedRevision() {
    return getLong(CREATED_REVISION);
  }

  public final long getRevision() {
    return getLong(REVISION);
  }

  public final DownReason getDownReason() {
    return DOWN_REASONS[(data[offset + LEG_FLAGS] >> DOWN_REASON_SHIFT) & DOWN_REASON_MASK];
  }

  public final long getChangedAtMillis() {
    return getLong(CHANGED_AT);
  }

  public final boolean hasLeg(LegRole role) {
    return (data[offset + LEG_FLAGS] & (1 << role.ordinal())) != 0;
  }

  /** See {@link Leg#isActive}. */
  public final boolean isLegActive(LegRole role) {
    return (data[offset + LEG_FLAGS] & (1 << (ACTIVE_LEG_SHIFT + role.ordinal()))) != 0;
  }

  /** See {@link Leg#sharesEgress}. */
  public final boolean sharesEgress(LegRole role) {
    return (data[offset + LEG_FLAGS] & (1 << (SHARED_EGRESS_SHIFT + role.ordinal()))) != 0;
  }

  public final int getLegCount() {
    return Integer.bitCount(data[offset + LEG_FLAGS] & LEG_MASK);
  }

  /** Returns the switch at which the traffic of a leg enters. */
  public final int getIngress(LegRole role) {
    return role.isReverse() ? getDestination() : getSource();
  }

  /** Returns 0 without a reverse leg. */
  public final int getReverseBindingLabel() {
    return getLegCount() > 1 ? data[offset + getFurtherLegsOffset() + REVERSE_BINDING_LABEL] : 0;
  }

  /** Requires a leg with {@code role}. */
  public final long getConfirmedRevision(LegRole role) {
    return getLong(getConfirmedRevisionOffset(role));
  }

  /** Returns the last revision that all legs have confirmed, or 0. */
  public final long getConfirmedRevision() {
    long revision = getLong(CONFIRMED_REVISION);
    for (int index = 1; getLegCount() > 1 && index < LegRole.ALL.size(); index++) {
      LegRole role = LegRole.ALL.get(index);
      if (hasLeg(role)) {
        revision = Math.min(revision, getConfirmedRevision(role));
      }
    }
    return revision;
  }

  public final long getSupersededRevision() {
    return getLong(SUPERSEDED_REVISION);
  }

  public final long getModifiedIndex() {
    return getLong(MODIFIED_INDEX);
  }

  /**
   * Returns whether the confirmation of the current revision frees a path or lowers its booking.
   */
  public final boolean hasRetiringBandwidth() {
    for (int path = getFirstPath(); path < getLength(); path = getNextPath(path)) {
      if (!isCurrentPath(path) || getBookedMbps(path) > getBandwidthMbps()) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether all legs have confirmed the current revision. */
  public final boolean isConfirmed() {
    return getConfirmedRevision() == getRevision();
  }

  /** See {@link ReservationRecord#arePathsConfirmed}. */
  public final boolean arePathsConfirmed() {
    for (LegRole role : LegRole.ALL) {
      if (hasLeg(role)
          && (!isLegActive(role)
              || getPathRevision(getLastPath(role)) > getConfirmedRevision(role))) {
        return false;
      }
    }
    return true;
  }

  /**
   * Returns whether a confirmation of {@code revision} may be logged. Without paths only the
   * current revision shows that the ingress has stopped, since a gate may have freed them.
   */
  public final boolean canConfirm(LegRole role, long revision) {
    return isUnconfirmedRevision(role, revision)
        && (revision == getRevision() || getPathCount(role) > 0);
  }

  /** Returns whether {@code revision} is within the unconfirmed revisions of a leg. */
  public final boolean isUnconfirmedRevision(LegRole role, long revision) {
    return hasLeg(role)
        && revision >= getCreatedRevision()
        && revision > getConfirmedRevision(role)
        && revision <= getRevision();
  }

  /** Returns the size of the id in UTF-8. */
  public final int getIdByteCount() {
    return data[offset + FLAGS] >>> ID_SIZE_SHIFT;
  }

  public final byte getIdByte(int index) {
    return (byte) (data[offset + HEADER_LENGTH + (index >> 2)] >> (Byte.SIZE * (index & 3)));
  }

  /** Writes {@link #getIdByteCount} bytes, and up to 3 undefined ones after them. */
  public final void copyIdBytes(byte[] target, int targetOffset) {
    int start = offset + HEADER_LENGTH;
    for (int index = start; index < offset + getMatchOffset(); index++) {
      LITTLE_ENDIAN_INT.set(target, targetOffset + Integer.BYTES * (index - start), data[index]);
    }
  }

  /** Returns the size of the tenant's name in UTF-8. */
  public final int getTenantByteCount() {
    return getOptionsLength() == 0
        ? 0
        : data[DemandOptions.findTenantOffset(data, offset + getOptionsOffset())];
  }

  /** Writes {@link #getTenantByteCount} bytes. Requires a tenant. */
  public final void copyTenantBytes(byte[] target, int targetOffset) {
    int start = DemandOptions.findTenantOffset(data, offset + getOptionsOffset());
    for (int index = 0; index < data[start]; index++) {
      target[targetOffset + index] =
          (byte) (data[start + 1 + (index >> 2)] >> (Byte.SIZE * (3 - (index & 3))));
    }
  }

  public final boolean hasMatch() {
    return (data[offset + FLAGS] & HAS_MATCH) != 0;
  }

  /** Copies the result of {@link TrafficMatch#toFields} to {@code target}. Requires a match. */
  public final void copyMatchFields(int[] target) {
    System.arraycopy(data, offset + getMatchOffset(), target, 0, TrafficMatch.FIELD_COUNT);
  }

  /** Requires a match. */
  public final int getInPort() {
    return data[offset + getMatchOffset()];
  }

  /** Requires a match. */
  public final int getVlan() {
    return data[offset + getMatchOffset() + 1];
  }

  /** Requires a match. */
  public final int getEgressPort() {
    return data[offset + getMatchOffset() + TrafficMatch.SELECTOR_FIELD_COUNT];
  }

  /** Returns the number of ints that the {@link DemandOptions} take. */
  public final int getOptionsLength() {
    return data[offset + LEG_FLAGS] >>> OPTIONS_LENGTH_SHIFT;
  }

  public final boolean allowsOverlap() {
    return getOptionsLength() > 0
        && data[offset + getOptionsOffset() + DemandOptions.ALLOW_OVERLAP_FIELD] != 0;
  }

  public final boolean isEthernet() {
    return getOptionsLength() > 0
        && data[offset + getOptionsOffset() + DemandOptions.PAYLOAD_FIELD]
            == DemandOptions.Payload.ETHERNET.ordinal();
  }

  public final boolean isBidirectional() {
    return hasLeg(LegRole.REVERSE_PRIMARY);
  }

  /** See {@link Demand#isProtected}. */
  public final boolean isProtected() {
    return getOptionsLength() > 0
        && data[offset + getOptionsOffset() + DemandOptions.PROTECTION_FIELD]
            == DemandOptions.Protection.STANDBY.ordinal();
  }

  /** Returns whether the record is active, and lacks the standby path that it asks for. */
  public final boolean lacksStandby() {
    return isProtected() && getPhase() == Phase.ACTIVE && !isLegActive(LegRole.FORWARD_STANDBY);
  }

  public final int getPriority() {
    return getOptionsLength() > 0
        ? data[offset + getOptionsOffset() + DemandOptions.PRIORITY_FIELD]
        : DemandOptions.DEFAULT_PRIORITY;
  }

  /** Returns a hash of the id for in-memory indexes. */
  public final long hashId() {
    return hashRange(getIdByteCount(), HEADER_LENGTH, getMatchOffset());
  }

  public final boolean hasSameId(EncodedRecord other) {
    return getIdByteCount() == other.getIdByteCount()
        && hasSameRange(HEADER_LENGTH, other, HEADER_LENGTH, getMatchOffset() - HEADER_LENGTH);
  }

  /** {@code prefix} is in UTF-8. */
  public final boolean hasIdPrefix(byte[] prefix) {
    if (prefix.length > getIdByteCount()) {
      return false;
    }
    for (int index = 0; index < prefix.length; index++) {
      if (getIdByte(index) != prefix[index]) {
        return false;
      }
    }
    return true;
  }

  public final boolean hasSameContent(EncodedRecord other) {
    return getLength() == other.getLength() && hasSameRange(0, other, 0, getLength());
  }

  /** Returns whether both records have the same phase, legs, bandwidth and paths. */
  public final boolean hasSameBookings(EncodedRecord other) {
    int pathsLength = getLength() - getFirstPath();
    return getPhase() == other.getPhase()
        && data[offset + LEG_FLAGS] == other.data[other.offset + LEG_FLAGS]
        && getBandwidthMbps() == other.getBandwidthMbps()
        && pathsLength == other.getLength() - other.getFirstPath()
        && hasSameRange(getFirstPath(), other, other.getFirstPath(), pathsLength);
  }

  /** Returns whether both records have the same paths, whatever those book. */
  public final boolean hasSameLinks(EncodedRecord other) {
    if (getPathCount() != other.getPathCount()) {
      return false;
    }
    for (int path = getFirstPath(), otherPath = other.getFirstPath();
        path < getLength();
        path = getNextPath(path), otherPath = other.getNextPath(otherPath)) {
      if (!hasSameLinks(path, other, otherPath)) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether {@code path} has the links of {@code otherPath} of {@code other}. */
  public final boolean hasSameLinks(int path, EncodedRecord other, int otherPath) {
    return getHopCount(path) == other.getHopCount(otherPath)
        && hasSameRange(
            path + PATH_HEADER_LENGTH, other, otherPath + PATH_HEADER_LENGTH, getHopCount(path));
  }

  /** Returns whether two versions of a record have the same delay bound and options. */
  public final boolean hasSameDemand(EncodedRecord other) {
    return getLong(MAX_DELAY) == other.getLong(MAX_DELAY)
        && getOptionsLength() == other.getOptionsLength()
        && hasSameRange(getOptionsOffset(), other, other.getOptionsOffset(), getOptionsLength());
  }

  public final int getPathCount(LegRole role) {
    int count = 0;
    for (int path = getFirstPath(); path < getLength(); path = getNextPath(path)) {
      count += getPathRole(path) == role ? 1 : 0;
    }
    return count;
  }

  /** Returns the number of paths of all legs. */
  public final int getPathCount() {
    return (data[offset + FLAGS] >> PATH_COUNT_SHIFT) & PATH_COUNT_MASK;
  }

  /** Returns the sum of the hop counts of all paths. */
  public final int getTotalHopCount() {
    int hopCount = 0;
    for (int path = getFirstPath(); path < getLength(); path = getNextPath(path)) {
      hopCount += getHopCount(path);
    }
    return hopCount;
  }

  public final int getFirstPath() {
    return getFurtherLegsOffset() + (getLegCount() > 1 ? FURTHER_LEGS_LENGTH : 0);
  }

  /** Returns the path after {@code path}, or {@link #getLength} after the last one. */
  public final int getNextPath(int path) {
    return path
        + PATH_HEADER_LENGTH
        + 2 * getHopCount(path)
        + (hasSegments(path) ? SegmentStack.FIELD_COUNT : 0);
  }

  /** Returns the newest path of the forward primary leg, or {@link #NO_PATH}. */
  public final int getLastPath() {
    return getLastPath(LegRole.FORWARD_PRIMARY);
  }

  /** Returns the newest path of a leg, or {@link #NO_PATH}. */
  public final int getLastPath(LegRole role) {
    int lastPath = NO_PATH;
    for (int path = getFirstPath(); path < getLength(); path = getNextPath(path)) {
      lastPath = getPathRole(path) == role ? path : lastPath;
    }
    return lastPath;
  }

  /** Returns the first path of a leg that is at or after {@code start}, or {@link #NO_PATH}. */
  public final int findNextPath(LegRole role, int start) {
    for (int path = start; path < getLength(); path = getNextPath(path)) {
      if (getPathRole(path) == role) {
        return path;
      }
    }
    return NO_PATH;
  }

  /** Returns the path of a leg that has {@code pathRevision}, or {@link #NO_PATH}. */
  public final int findPath(LegRole role, long pathRevision) {
    int path = findNextPath(role, getFirstPath());
    while (path != NO_PATH && getPathRevision(path) != pathRevision) {
      path = findNextPath(role, getNextPath(path));
    }
    return path;
  }

  /**
   * Returns the path of this record that is {@code otherPath} of {@code other}, an earlier or later
   * version, or {@link #NO_PATH}. It may be in the partner leg. Paths of one direction that have
   * the same revision are disjoint.
   */
  public final int findSamePath(EncodedRecord other, int otherPath) {
    boolean isReverse = other.getPathRole(otherPath).isReverse();
    for (int path = getFirstPath(); path < getLength(); path = getNextPath(path)) {
      if (getPathRevision(path) == other.getPathRevision(otherPath)
          && getPathRole(path).isReverse() == isReverse
          && (getHopCount(path) == 0 || getLink(path, 0) == other.getLink(otherPath, 0))) {
        return path;
      }
    }
    return NO_PATH;
  }

  /** Returns the first link of {@code path}, or -1 if it is a current one or has no link. */
  public final int getRetiredFirstLink(int path) {
    return isCurrentPath(path) || getHopCount(path) == 0 ? -1 : getLink(path, 0);
  }

  /** Returns whether {@code path} is the last one of an active leg. */
  public final boolean isCurrentPath(int path) {
    LegRole role = getPathRole(path);
    return isLegActive(role) && findNextPath(role, getNextPath(path)) == NO_PATH;
  }

  public final LegRole getPathRole(int path) {
    return LegRole.ALL.get(data[offset + path + PATH_FLAGS] & ROLE_MASK);
  }

  public final boolean hasSegments(int path) {
    return (data[offset + path + PATH_FLAGS] & HAS_SEGMENTS) != 0;
  }

  public final boolean crossesLink(int path, int link) {
    for (int hop = 0; hop < getHopCount(path); hop++) {
      if (getLink(path, hop) == link) {
        return true;
      }
    }
    return false;
  }

  public final int getHopCount(int path) {
    return data[offset + path + PATH_FLAGS] >>> HOP_COUNT_SHIFT;
  }

  /** Returns the number of per-hop rules and link labels that {@code path} owns. */
  public final int getLinkLabelCount(int path) {
    return hasSegments(path) ? 0 : getHopCount(path);
  }

  public final int getBookedMbps(int path) {
    return data[offset + path + PATH_BOOKING];
  }

  public final long getPathRevision(int path) {
    return getLong(path + PATH_REVISION);
  }

  public final int getLink(int path, int hop) {
    return data[offset + path + PATH_HEADER_LENGTH + hop];
  }

  public final int getLabel(int path, int hop) {
    return data[offset + path + PATH_HEADER_LENGTH + getHopCount(path) + hop];
  }

  /** Requires {@link #hasSegments}, like the other getters of the {@link SegmentStack}. */
  public final int getSplitHop(int path) {
    return data[getStackOffset(path)];
  }

  public final int getSecondLabel(int path) {
    return data[getStackOffset(path) + 1];
  }

  public final int getServiceLabel(int path) {
    return data[getStackOffset(path) + 2];
  }

  private int getStackOffset(int path) {
    return offset + path + PATH_HEADER_LENGTH + 2 * getHopCount(path);
  }

  public final String decodeId() {
    byte[] id = new byte[getIdByteCount()];
    for (int index = 0; index < id.length; index++) {
      id[index] = getIdByte(index);
    }
    return new String(id, StandardCharsets.UTF_8);
  }

  public final Demand decodeDemand() {
    return new Demand(
        getSource(),
        getDestination(),
        getLong(MAX_DELAY),
        decodeMatch(),
        DemandOptions.fromFields(data, offset + getOptionsOffset(), getOptionsLength()));
  }

  /** Returns the stored name of the tenant. It allocates only if the record has options. */
  public final String decodeTenant() {
    return DemandOptions.fromFields(data, offset + getOptionsOffset(), getOptionsLength()).tenant();
  }

  public final @Nullable TrafficMatch decodeMatch() {
    return hasMatch() ? TrafficMatch.fromFields(data, offset + getMatchOffset()) : null;
  }

  public final ReservationRecord decode() {
    Leg[] legs = new Leg[getLegCount()];
    for (int ordinal = 0, index = 0; index < legs.length; ordinal++) {
      if (hasLeg(LegRole.ALL.get(ordinal))) {
        legs[index++] = decodeLeg(LegRole.ALL.get(ordinal));
      }
    }
    return new ReservationRecord(
        decodeId(),
        getSlot(),
        getCreatedRevision(),
        decodeDemand(),
        getBindingLabel(),
        getReverseBindingLabel(),
        getPhase(),
        getDownReason(),
        getBandwidthMbps(),
        getRevision(),
        getModifiedIndex(),
        getChangedAtMillis(),
        List.of(legs),
        getAwaitedRevision(),
        getSupersededRevision(),
        getLastHopCount());
  }

  private Leg decodeLeg(LegRole role) {
    PathVersion[] paths = new PathVersion[getPathCount(role)];
    for (int index = 0, path = getFirstPath(); index < paths.length; path = getNextPath(path)) {
      if (getPathRole(path) == role) {
        paths[index++] = decodePath(path);
      }
    }
    return new Leg(
        role, isLegActive(role), getConfirmedRevision(role), List.of(paths), sharesEgress(role));
  }

  public final PathVersion decodePath(int path) {
    int linksOffset = offset + path + PATH_HEADER_LENGTH;
    int labelsOffset = linksOffset + getHopCount(path);
    return new PathVersion(
        getPathRevision(path),
        Arrays.copyOfRange(data, linksOffset, labelsOffset),
        Arrays.copyOfRange(data, labelsOffset, labelsOffset + getHopCount(path)),
        getBookedMbps(path),
        hasSegments(path) ? SegmentStack.fromFields(data, labelsOffset + getHopCount(path)) : null);
  }

  final int getConfirmedRevisionOffset(LegRole role) {
    return role == LegRole.FORWARD_PRIMARY
        ? CONFIRMED_REVISION
        : getFurtherLegsOffset() + 2 * (role.ordinal() - 1);
  }

  final int getFurtherLegsOffset() {
    return getOptionsOffset() + getOptionsLength();
  }

  final int getOptionsOffset() {
    return getMatchOffset() + (hasMatch() ? TrafficMatch.FIELD_COUNT : 0);
  }

  private int getMatchOffset() {
    return HEADER_LENGTH + ((getIdByteCount() + Integer.BYTES - 1) >> 2);
  }

  private long getLong(int field) {
    return RecordCodec.readLong(data, offset + field);
  }

  private long hashRange(int seed, int start, int end) {
    long hash = HashCommon.mix((long) seed);
    for (int index = offset + start; index < offset + end; index++) {
      hash = HashCommon.mix(hash ^ data[index]);
    }
    return hash;
  }

  private boolean hasSameRange(int start, EncodedRecord other, int otherStart, int length) {
    int from = offset + start;
    int otherFrom = other.offset + otherStart;
    return Arrays.equals(data, from, from + length, other.data, otherFrom, otherFrom + length);
  }
}
