package org.netquorum.model;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.netquorum.model.ReservationRecord.Phase;

/**
 * A mutable {@link EncodedRecord} in its own reused array. A new record is built in the order of
 * its encoding: {@link #startRecord}, the id, the optional match, the options, and the legs with
 * their paths.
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
    int[] optionFields = demand.options().toFields();
    appendOptions(optionFields, optionFields.length);
    setPhase(record.phase());
    for (Leg leg : record.legs()) {
      addLeg(leg.role());
      leg.paths().forEach(path -> appendPath(leg.role(), path));
      setConfirmedRevision(leg.role(), leg.confirmedRevision());
      setSharesEgress(leg.role(), leg.sharesEgress());
      if (leg.isActive()) {
        activateLeg(leg.role());
      }
    }
    if (record.reverseBindingLabel() != 0) {
      setReverseBindingLabel(record.reverseBindingLabel());
    }
    setLastHopCount(record.lastHopCount());
    setDownReason(record.downReason());
    setChangedAtMillis(record.changedAtMillis());
    setBandwidthMbps(record.bandwidthMbps());
    setRevision(record.revision(), record.supersededRevision());
    setAwaitedRevision(record.awaitedRevision());

    setModifiedIndex(record.modifiedIndex());
    return this;
  }

  /**
   * Replaces the content by an {@code ACTIVE} record with an empty forward primary leg, whose other
   * fields are 0.
   */
  public void startRecord(
      int slot,
      long createdRevision,
      int source,
      int destination,
      long maxDelayMicros,
      int bindingLabel) {
    Arrays.fill(data, 0, HEADER_LENGTH, 0);
    data[LENGTH] = HEADER_LENGTH;
    data[LEG_FLAGS] = 1 << LegRole.FORWARD_PRIMARY.ordinal();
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

  /** Appends the options, given as the {@code count} results of {@link DemandOptions#toFields}. */
  public void appendOptions(int[] fields, int count) {
    int start = extendLength(count);
    System.arraycopy(fields, 0, data, start, count);
    data[LEG_FLAGS] |= count << OPTIONS_LENGTH_SHIFT;
  }

  /** Replaces the delay bound and the options, given as {@link DemandOptions#toFields}. */
  public void setDemand(long maxDelayMicros, int[] optionFields) {
    RecordCodec.writeLong(data, MAX_DELAY, maxDelayMicros);
    int start = getOptionsOffset();
    removeRange(start, getOptionsLength());
    int end = extendLength(optionFields.length);
    System.arraycopy(data, start, data, start + optionFields.length, end - start);
    System.arraycopy(optionFields, 0, data, start, optionFields.length);
    data[LEG_FLAGS] &= (1 << OPTIONS_LENGTH_SHIFT) - 1;
    data[LEG_FLAGS] |= optionFields.length << OPTIONS_LENGTH_SHIFT;
  }

  /** Adds an inactive, unconfirmed leg without paths, unless the record has one with that role. */
  public void addLeg(LegRole role) {
    if (hasLeg(role)) {
      return;
    }
    if (getLegCount() == 1) {
      int start = getFurtherLegsOffset();
      int end = extendLength(FURTHER_LEGS_LENGTH);
      System.arraycopy(data, start, data, start + FURTHER_LEGS_LENGTH, end - start);
      Arrays.fill(data, start, start + FURTHER_LEGS_LENGTH, 0);
    }
    data[LEG_FLAGS] |= 1 << role.ordinal();
  }

  /** Removes an inactive standby leg without paths. */
  public void removeLeg(LegRole role) {
    setConfirmedRevision(role, 0);
    setSharesEgress(role, false);
    data[LEG_FLAGS] &= ~(1 << role.ordinal());
    if (getLegCount() == 1) {
      removeRange(getFurtherLegsOffset(), FURTHER_LEGS_LENGTH);
    }
  }

  /** Makes the last path of a leg its current one. */
  public void activateLeg(LegRole role) {
    data[LEG_FLAGS] |= 1 << (ACTIVE_LEG_SHIFT + role.ordinal());
  }

  /** Makes all paths of a leg retiring. */
  public void deactivateLeg(LegRole role) {
    data[LEG_FLAGS] &= ~(1 << (ACTIVE_LEG_SHIFT + role.ordinal()));
  }

  /**
   * Exchanges the paths and confirmations of the leg with {@code role} and its partner. Both must
   * be active.
   */
  public void swapLegs(LegRole role) {
    LegRole partner = role.getPartner();
    long confirmedRevision = getConfirmedRevision(role);
    setConfirmedRevision(role, getConfirmedRevision(partner));
    setConfirmedRevision(partner, confirmedRevision);
    boolean sharesEgress = sharesEgress(role);
    setSharesEgress(role, sharesEgress(partner));
    setSharesEgress(partner, sharesEgress);
    for (int path = getFirstPath(); path < getLength(); path = getNextPath(path)) {
      if (getPathRole(path).isReverse() == role.isReverse()) {
        data[path + PATH_FLAGS] ^= role.ordinal() ^ partner.ordinal();
      }
    }
  }

  /** See {@link Leg#sharesEgress}. */
  public void setSharesEgress(LegRole role, boolean sharesEgress) {
    int bit = 1 << (SHARED_EGRESS_SHIFT + role.ordinal());
    data[LEG_FLAGS] = sharesEgress ? data[LEG_FLAGS] | bit : data[LEG_FLAGS] & ~bit;
  }

  /** Requires a reverse leg. */
  public void setReverseBindingLabel(int label) {
    data[getFurtherLegsOffset() + REVERSE_BINDING_LABEL] = label;
  }

  /**
   * Appends a path to an existing leg, and returns it. Its links and labels are the {@code
   * hopCount} elements from {@code firstHop}.
   */
  public int appendPath(
      LegRole role,
      long revision,
      int[] links,
      int[] labels,
      int firstHop,
      int hopCount,
      long bookedMbps) {
    int path = extendLength(PATH_HEADER_LENGTH + 2 * hopCount);
    data[path + PATH_FLAGS] = hopCount << HOP_COUNT_SHIFT | role.ordinal();
    setBookedMbps(path, bookedMbps);
    RecordCodec.writeLong(data, path + PATH_REVISION, revision);
    System.arraycopy(links, firstHop, data, path + PATH_HEADER_LENGTH, hopCount);
    System.arraycopy(labels, firstHop, data, path + PATH_HEADER_LENGTH + hopCount, hopCount);
    data[FLAGS] += 1 << PATH_COUNT_SHIFT;
    return path;
  }

  /** Gives the last appended {@code path} the {@link SegmentStack#toFields} from {@code start}. */
  public void appendSegments(int path, int[] fields, int start) {
    int end = extendLength(SegmentStack.FIELD_COUNT);
    System.arraycopy(fields, start, data, end, SegmentStack.FIELD_COUNT);
    data[path + PATH_FLAGS] |= HAS_SEGMENTS;
  }

  private void appendPath(LegRole role, PathVersion version) {
    int path =
        appendPath(
            role,
            version.revision(),
            version.links(),
            version.labels(),
            0,
            version.links().length,
            version.bookedMbps());
    if (version.segments() != null) {
      appendSegments(path, version.segments().toFields(), 0);
    }
  }

  /** The next path, if any, then has the offset {@code path}. */
  public void removePath(int path) {
    removeRange(path, getNextPath(path) - path);
    data[FLAGS] -= 1 << PATH_COUNT_SHIFT;
  }

  /** Keeps only the first link of {@code path}. */
  public void truncatePath(int path) {
    int hopCount = getHopCount(path);
    int linksOffset = path + PATH_HEADER_LENGTH;
    data[linksOffset + 1] = getLabel(path, 0);
    removeRange(linksOffset + 2, 2 * (hopCount - 1));
    data[path + PATH_FLAGS] -= (hopCount - 1) << HOP_COUNT_SHIFT;
  }

  /** Makes {@code path} the last one of its leg, with a new {@code revision}. */
  public void movePathToEnd(int path, long revision) {
    setSharesEgress(getPathRole(path), hasSegments(path));
    int length = getNextPath(path) - path;
    int end = extendLength(length);
    System.arraycopy(data, path, data, end, length);
    RecordCodec.writeLong(data, end + PATH_REVISION, revision);
    removeRange(path, length);
  }

  public void setBookedMbps(int path, long bookedMbps) {
    data[path + PATH_BOOKING] = Math.toIntExact(bookedMbps);
  }

  public void setLastHopCount(int hopCount) {
    data[LAST_HOP_COUNT] = hopCount;
  }

  public void setDownReason(DownReason reason) {
    data[LEG_FLAGS] =
        (data[LEG_FLAGS] & ~(DOWN_REASON_MASK << DOWN_REASON_SHIFT))
            | reason.ordinal() << DOWN_REASON_SHIFT;
  }

  public void setChangedAtMillis(long timeMillis) {
    RecordCodec.writeLong(data, CHANGED_AT, timeMillis);
  }

  /** A phase other than {@code ACTIVE} deactivates all legs. */
  public void setPhase(Phase phase) {
    if (phase != Phase.ACTIVE) {
      data[LEG_FLAGS] &= ~(LEG_MASK << ACTIVE_LEG_SHIFT);
    }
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

  /** Requires a leg with {@code role}. */
  public void setConfirmedRevision(LegRole role, long revision) {
    RecordCodec.writeLong(data, getConfirmedRevisionOffset(role), revision);
  }

  /** Applies {@link ReservationRecord#getConfirmedRevisionAfterLoss} to each leg. */
  public void discardConfirmations() {
    ReservationRecord record = decode();
    for (Leg leg : record.legs()) {
      setConfirmedRevision(leg.role(), record.getConfirmedRevisionAfterLoss(leg));
    }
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

  private void removeRange(int start, int count) {
    System.arraycopy(data, start + count, data, start, getLength() - start - count);
    data[LENGTH] -= count;
  }

  private void ensureCapacity(int length) {
    if (length > data.length) {
      data = IntArrays.grow(data, length);
    }
  }
}
