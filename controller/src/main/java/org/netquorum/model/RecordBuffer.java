package org.netquorum.model;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.netquorum.model.ReservationRecord.Phase;

/**
 * A mutable {@link EncodedRecord} in its own reused array. A new record is built in the order of
 * its encoding: {@link #startRecord}, the id, the optional match, and the paths.
 */
public final class RecordBuffer extends EncodedRecord {
  public RecordBuffer() {
    data = new int[4 * HEADER_LENGTH];
  }

  public void copyFrom(EncodedRecord record) {
    ensureCapacity(record.getLength());
    record.copyTo(data, 0);
  }

  /** Replaces the content by {@code record}, and returns this buffer. */
  public RecordBuffer encode(ReservationRecord record) {
    Demand demand = record.demand();
    startRecord(
        record.slot(),
        record.createdRevision(),
        demand.source(),
        demand.destination(),
        demand.maxDelayMicros(),
        record.bindingLabel());
    appendId(record.id());
    if (demand.match() != null) {
      appendMatch(demand.match().toFields());
    }
    for (PathVersion path : record.paths()) {
      appendPath(
          path.revision(), path.links(), path.labels(), path.links().length, path.bookedMbps());
    }
    setLastHopCount(record.lastHopCount());
    setPhase(record.phase());
    setBandwidthMbps(record.bandwidthMbps());
    setRevision(record.revision(), record.supersededRevision());
    setAwaitedRevision(record.awaitedRevision());
    setRetiredRevision(record.retiredRevision());
    setModifiedIndex(record.modifiedIndex());
    return this;
  }

  /** Replaces the content by an {@code ACTIVE} record whose other fields are 0. */
  public void startRecord(
      int slot,
      long createdRevision,
      int source,
      int destination,
      long maxDelayMicros,
      int bindingLabel) {
    Arrays.fill(data, 0, HEADER_LENGTH, 0);
    data[LENGTH] = HEADER_LENGTH;
    data[SOURCE] = source;
    data[DESTINATION] = destination;
    data[SLOT] = slot;
    data[BINDING_LABEL] = bindingLabel;
    RecordCodec.writeLong(data, CREATED_REVISION, createdRevision);
    RecordCodec.writeLong(data, MAX_DELAY, maxDelayMicros);
    setPhase(Phase.ACTIVE);
  }

  public void appendId(String id) {
    byte[] bytes = id.getBytes(StandardCharsets.UTF_8);
    appendId(bytes, 0, bytes.length);
  }

  /** Appends the id, given in UTF-8. */
  public void appendId(byte[] bytes, int bytesOffset, int byteCount) {
    int start = extendLength(Math.ceilDiv(byteCount, Integer.BYTES));
    Arrays.fill(data, start, getLength(), 0);
    for (int index = 0; index < byteCount; index++) {
      data[start + (index >> 2)] |=
          (bytes[bytesOffset + index] & 0xff) << (Byte.SIZE * (index & 3));
    }
    data[FLAGS] |= byteCount << ID_SIZE_SHIFT;
  }

  /** Appends the match, given as {@link TrafficMatch#toFields}. */
  public void appendMatch(int[] fields) {
    int start = extendLength(TrafficMatch.FIELD_COUNT);
    System.arraycopy(fields, 0, data, start, TrafficMatch.FIELD_COUNT);
    data[FLAGS] |= HAS_MATCH;
  }

  public void appendPath(long revision, int[] links, int[] labels, int hopCount, long bookedMbps) {
    int path = extendLength(PATH_HEADER_LENGTH + 2 * hopCount);
    data[path + PATH_HOP_COUNT] = hopCount;
    data[LAST_HOP_COUNT] = hopCount;
    setBookedMbps(path, bookedMbps);
    RecordCodec.writeLong(data, path + PATH_REVISION, revision);
    System.arraycopy(links, 0, data, path + PATH_HEADER_LENGTH, hopCount);
    System.arraycopy(labels, 0, data, path + PATH_HEADER_LENGTH + hopCount, hopCount);
    data[FLAGS] += 1 << PATH_COUNT_SHIFT;
  }

  public void removeFirstPath() {
    int path = getFirstPath();
    int nextPath = getNextPath(path);
    System.arraycopy(data, nextPath, data, path, getLength() - nextPath);
    data[LENGTH] -= nextPath - path;
    data[FLAGS] -= 1 << PATH_COUNT_SHIFT;
  }

  public void setBookedMbps(int path, long bookedMbps) {
    data[path + PATH_BOOKING] = Math.toIntExact(bookedMbps);
  }

  public void setLastHopCount(int hopCount) {
    data[LAST_HOP_COUNT] = hopCount;
  }

  public void setPhase(Phase phase) {
    data[FLAGS] = (data[FLAGS] & ~PHASE_MASK) | phase.ordinal();
  }

  public void setBandwidthMbps(long bandwidthMbps) {
    data[BANDWIDTH] = Math.toIntExact(bandwidthMbps);
  }

  public void setRevision(long revision, long supersededRevision) {
    RecordCodec.writeLong(data, REVISION, revision);
    RecordCodec.writeLong(data, SUPERSEDED_REVISION, supersededRevision);
  }

  public void setAwaitedRevision(long revision) {
    RecordCodec.writeLong(data, AWAITED_REVISION, revision);
  }

  public void setRetiredRevision(long revision) {
    RecordCodec.writeLong(data, RETIRED_REVISION, revision);
  }

  public void setModifiedIndex(long logIndex) {
    RecordCodec.writeLong(data, MODIFIED_INDEX, logIndex);
  }

  /** Returns the previous length. */
  private int extendLength(int count) {
    int length = getLength();
    ensureCapacity(length + count);
    data[LENGTH] = length + count;
    return length;
  }

  private void ensureCapacity(int length) {
    if (length > data.length) {
      data = IntArrays.grow(data, length);
    }
  }
}
