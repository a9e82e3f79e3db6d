package org.netquorum.model;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import org.netquorum.model.ReservationRecord.Phase;

/**
 * A reusable view of a {@link ReservationRecord} that is stored as consecutive ints, which the
 * garbage collector need not trace or copy (journal/flat-records.md). This form is never stored on
 * disk. Only {@link #toArray} and the {@code decode} methods allocate.
 *
 * <p>A {@code path} parameter is the offset of a path within the record. The paths lie between
 * {@link #getFirstPath} and {@link #getLength}, oldest first.
 */
public sealed class EncodedRecord permits RecordBuffer {
  // Offsets in the header. The id, the optional match and the paths follow it.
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
  static final int RETIRED_REVISION = 13;
  static final int SUPERSEDED_REVISION = 15;
  static final int MODIFIED_INDEX = 17;
  static final int AWAITED_REVISION = 19;
  static final int LAST_HOP_COUNT = 21;
  static final int HEADER_LENGTH = 22;

  // Offsets in a path. The links and the labels follow them.
  static final int PATH_HOP_COUNT = 0;
  static final int PATH_BOOKING = 1;
  static final int PATH_REVISION = 2;
  static final int PATH_HEADER_LENGTH = 4;

  // FLAGS holds the phase, HAS_MATCH, the path count and the id's size in bytes.
  static final int PHASE_MASK = 3;
  static final int HAS_MATCH = 4;
  static final int PATH_COUNT_SHIFT = 3;
  static final int PATH_COUNT_MASK = 0xff;
  static final int ID_SIZE_SHIFT = 11;

  private static final Phase[] PHASES = Phase.values();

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

  public final long getRetiredRevision() {
    return getLong(RETIRED_REVISION);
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
    return getPhase() == Phase.ACTIVE
        ? getPathCount() > 1 || getBookedMbps(getFirstPath()) > getBandwidthMbps()
        : getPathCount() > 0;
  }

  public final boolean isSettled() {
    return getRetiredRevision() == getRevision();
  }

  /** Returns whether {@code revision} is within the unconfirmed revisions of this record. */
  public final boolean canConfirm(long revision) {
    return revision >= getCreatedRevision()
        && revision > getRetiredRevision()
        && revision <= getRevision();
  }

  /** Returns the size of the id in UTF-8. */
  public final int getIdByteCount() {
    return data[offset + FLAGS] >>> ID_SIZE_SHIFT;
  }

  private byte getIdByte(int index) {
    return (byte) (data[offset + HEADER_LENGTH + (index >> 2)] >> (Byte.SIZE * (index & 3)));
  }

  public final boolean hasMatch() {
    return (data[offset + FLAGS] & HAS_MATCH) != 0;
  }

  /** Requires a match. */
  public final int getInPort() {
    return data[offset + getMatchOffset()];
  }

  /** Requires a match. */
  public final int getEgressPort() {
    return data[offset + getMatchOffset() + TrafficMatch.SELECTOR_FIELD_COUNT];
  }

  /** Returns a hash of the id for in-memory indexes. */
  public final long hashId() {
    return hashRange(getIdByteCount(), HEADER_LENGTH, getMatchOffset());
  }

  public final boolean hasSameId(EncodedRecord other) {
    return getIdByteCount() == other.getIdByteCount()
        && hasSameRange(HEADER_LENGTH, other, HEADER_LENGTH, getMatchOffset() - HEADER_LENGTH);
  }

  /** Returns a hash of the traffic that the ingress rule selects. Requires a match. */
  public final long hashSelector() {
    int start = getMatchOffset();
    return hashRange(getSource(), start, start + TrafficMatch.SELECTOR_FIELD_COUNT);
  }

  /** Returns whether both records, which must have a match, select the same traffic. */
  public final boolean hasSameSelector(EncodedRecord other) {
    return getSource() == other.getSource()
        && hasSameRange(
            getMatchOffset(), other, other.getMatchOffset(), TrafficMatch.SELECTOR_FIELD_COUNT);
  }

  /** Returns whether both records have the same phase, bandwidth and paths. */
  public final boolean hasSameBookings(EncodedRecord other) {
    int pathsLength = getLength() - getFirstPath();
    return getPhase() == other.getPhase()
        && getBandwidthMbps() == other.getBandwidthMbps()
        && pathsLength == other.getLength() - other.getFirstPath()
        && hasSameRange(getFirstPath(), other, other.getFirstPath(), pathsLength);
  }

  public final int getPathCount() {
    return (data[offset + FLAGS] >> PATH_COUNT_SHIFT) & PATH_COUNT_MASK;
  }

  /** Returns the sum of the hop counts of all paths. */
  public final int getTotalHopCount() {
    return (getLength() - getFirstPath() - PATH_HEADER_LENGTH * getPathCount()) / 2;
  }

  public final int getFirstPath() {
    return getMatchOffset() + (hasMatch() ? TrafficMatch.FIELD_COUNT : 0);
  }

  /** Returns the path after {@code path}, or {@link #getLength} after the last one. */
  public final int getNextPath(int path) {
    return path + PATH_HEADER_LENGTH + 2 * getHopCount(path);
  }

  /** Returns the newest path, which an {@code ACTIVE} record uses. Requires a path. */
  public final int getLastPath() {
    int path = getFirstPath();
    for (int count = getPathCount(); count > 1; count--) {
      path = getNextPath(path);
    }
    return path;
  }

  public final boolean hasPath(long pathRevision) {
    int path = getFirstPath();
    while (path < getLength() && getPathRevision(path) != pathRevision) {
      path = getNextPath(path);
    }
    return path < getLength();
  }

  public final int getHopCount(int path) {
    return data[offset + path + PATH_HOP_COUNT];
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

  /**
   * Returns whether the record starts at one of {@code sources} or crosses one of {@code links}.
   */
  public final boolean usesAny(IntPredicate sources, IntPredicate links) {
    for (int path = getFirstPath(); path < getLength(); path = getNextPath(path)) {
      for (int hop = 0; hop < getHopCount(path); hop++) {
        if (links.test(getLink(path, hop))) {
          return true;
        }
      }
    }
    return sources.test(getSource());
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
        hasMatch() ? TrafficMatch.fromFields(data, offset + getMatchOffset()) : null);
  }

  public final ReservationRecord decode() {
    PathVersion[] paths = new PathVersion[getPathCount()];
    for (int index = 0, path = getFirstPath(); index < paths.length; index++) {
      paths[index] = decodePath(path);
      path = getNextPath(path);
    }
    return new ReservationRecord(
        decodeId(),
        getSlot(),
        getCreatedRevision(),
        decodeDemand(),
        getBindingLabel(),
        getPhase(),
        getBandwidthMbps(),
        getRevision(),
        getRetiredRevision(),
        getModifiedIndex(),
        List.of(paths),
        getAwaitedRevision(),
        getSupersededRevision(),
        getLastHopCount());
  }

  private PathVersion decodePath(int path) {
    int linksOffset = offset + path + PATH_HEADER_LENGTH;
    int labelsOffset = linksOffset + getHopCount(path);
    return new PathVersion(
        getPathRevision(path),
        Arrays.copyOfRange(data, linksOffset, labelsOffset),
        Arrays.copyOfRange(data, labelsOffset, labelsOffset + getHopCount(path)),
        getBookedMbps(path));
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
