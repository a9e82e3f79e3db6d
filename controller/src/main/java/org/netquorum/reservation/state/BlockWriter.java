package org.netquorum.reservation.state;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.netquorum.model.Demand;
import org.netquorum.model.DownReason;
import org.netquorum.model.LegRole;
import org.netquorum.model.SegmentStack;
import org.netquorum.model.TrafficMatch;
import org.netquorum.reservation.wire.InventoryChunk;
import org.netquorum.reservation.wire.LearnedLimit;
import org.netquorum.reservation.wire.LostLabels;
import org.netquorum.reservation.wire.StoredGates;
import org.netquorum.reservation.wire.StoredLostTraffic;

/**
 * Encodes decisions in the {@link BlockFormat}, one block at a time in a reused buffer.
 *
 * <p>Each revision that a decision creates equals its sequence number. {@code isAwaited} says that
 * its writer waits for its confirmation.
 */
public final class BlockWriter {
  private static final int MAX_VARINT_BYTES = 10;

  private final BlockReader decisionReader = new BlockReader();
  private byte[] buffer = new byte[4096];
  private int byteCount;
  private int decisionOffset;
  private long firstSequence;
  private long sequence;
  private long leaderTimeMillis;

  /** Discards the previous block. {@code leaderTimeMillis} is the leader's Unix time. */
  public void startBlock(long firstSequence, long leaderTimeMillis) {
    this.firstSequence = firstSequence;
    this.leaderTimeMillis = leaderTimeMillis;
    sequence = firstSequence;
    byteCount = 0;
    writeInt(BlockFormat.MARKER);
    writeInt(BlockFormat.VERSION);
    writeLong(firstSequence);
    writeLong(leaderTimeMillis);
    decisionOffset = byteCount;
  }

  /** Returns the sequence number of the decision to which operations are being added. */
  public long getSequence() {
    return sequence;
  }

  /** Returns the number of ended decisions in the block. */
  public int getDecisionCount() {
    return (int) (sequence - firstSequence);
  }

  public int getByteCount() {
    return byteCount;
  }

  /** Creates a record whose only leg is the forward primary one. */
  public void addCreate(
      int slot,
      String id,
      Demand demand,
      int bindingLabel,
      long bandwidthMbps,
      int[] links,
      int[] labels,
      boolean isAwaited) {
    addCreate(
        slot,
        id,
        demand,
        bindingLabel,
        /* reverseBindingLabel= */ 0,
        bandwidthMbps,
        listForwardPath(links, labels),
        isAwaited);
  }

  /**
   * Creates an {@code ACTIVE} record in the free {@code slot}, with a leg for each of {@code
   * paths}, and books them. {@code reverseBindingLabel} is 0 without a reverse leg.
   */
  public void addCreate(
      int slot,
      String id,
      Demand demand,
      int bindingLabel,
      int reverseBindingLabel,
      long bandwidthMbps,
      List<NewPath> paths,
      boolean isAwaited) {
    startRevision(Operation.CREATE, slot, isAwaited);
    writeLong(bandwidthMbps);
    writePaths(paths);
    writeInt(bindingLabel);
    writeInt(reverseBindingLabel);
    writeDemand(demand);
    writeBytes(id.getBytes(StandardCharsets.UTF_8));
  }

  /** Moves the forward primary leg. */
  public void addMove(int slot, long bandwidthMbps, int[] links, int[] labels, boolean isAwaited) {
    addMove(slot, bandwidthMbps, listForwardPath(links, labels), isAwaited);
  }

  /**
   * Books each of {@code paths} as the current one of its leg, which it creates if necessary, and
   * makes the record {@code ACTIVE}. Older paths stay booked, and other active legs are resized.
   */
  public void addMove(int slot, long bandwidthMbps, List<NewPath> paths, boolean isAwaited) {
    startRevision(Operation.MOVE, slot, isAwaited);
    writeLong(bandwidthMbps);
    writePaths(paths);
  }

  /** Changes the bandwidth. The booking of each current path can only rise. */
  public void addResize(int slot, long bandwidthMbps, boolean isAwaited) {
    startRevision(Operation.RESIZE, slot, isAwaited);
    writeLong(bandwidthMbps);
  }

  /**
   * Gives the next operation's record the delay bound and the options of {@code demand}. That
   * operation, or {@link #addKeepConfirmations}, creates the one revision that shows both changes.
   */
  public void addSetDemand(Demand demand) {
    writeTag(Operation.SET_DEMAND);
    writeDemand(demand);
  }

  /**
   * Exchanges the primary and standby legs of the next operation's record, whose standby path must
   * be confirmed. The paths keep their revisions and rules.
   */
  public void addSwapLegs() {
    writeTag(Operation.SWAP_LEGS);
  }

  /** Makes the standby legs of the next operation's record inactive. Their paths stay booked. */
  public void addRetireStandby() {
    writeTag(Operation.RETIRE_STANDBY);
  }

  /** Creates a revision that changes no rule, so each confirmed leg stays confirmed. */
  public void addKeepConfirmations(int slot) {
    writeTag(Operation.KEEP_CONFIRMATIONS);
    writeInt(slot);
  }

  /** Makes the record {@code RELEASED}, which frees its id and match but none of its paths. */
  public void addRelease(int slot, boolean isAwaited) {
    startRevision(Operation.RELEASE, slot, isAwaited);
  }

  /** Makes the record {@code DOWN}. */
  public void addMarkDown(int slot, DownReason reason) {
    writeTag(Operation.MARK_DOWN);
    writeInt(slot);
    writeInt(reason.ordinal());
  }

  /**
   * Changes the reason of a {@code DOWN} record. A confirmed leg stays so, since no rule changes.
   */
  public void addSetDownReason(int slot, DownReason reason) {
    writeTag(Operation.SET_DOWN_REASON);
    writeInt(slot);
    writeInt(reason.ordinal());
  }

  /**
   * Replaces each awaited revision of the {@code ACTIVE} records from {@code firstSlot} up to but
   * excluding {@code endSlot}, by an equivalent one that is not awaited. Only logs of release 0.2.0
   * have this operation.
   */
  public void addSupersede(int firstSlot, int endSlot) {
    writeTag(Operation.SUPERSEDE);
    writeInt(firstSlot);
    writeInt(endSlot);
  }

  /**
   * Like {@link #addSupersede} for all slots, and clears {@link ReplicaState#mayHaveOpenNotices}.
   */
  public void addCloseNotices() {
    writeTag(Operation.CLOSE_NOTICES);
  }

  /** Frees what the ingress of a leg can no longer use, given that it reflects {@code revision}. */
  public void addConfirm(int slot, LegRole role, long revision) {
    startLegOperation(Operation.CONFIRM, slot, role);
    writeSequence(revision);
  }

  /** Books only {@code bookedMbps} on the current path of an active leg. */
  public void addLowerBooking(int slot, LegRole role, long bookedMbps) {
    startLegOperation(Operation.LOWER_BOOKING, slot, role);
    writeLong(bookedMbps);
  }

  /**
   * Stores {@code outcome} under {@code key} in the request history. Unless {@code idKey} is 0, it
   * also sets the fence of that id.
   */
  public void addHistoryEntry(long key, long idKey, long fenceSequence, Outcome outcome) {
    writeTag(Operation.HISTORY_ENTRY);
    writeHash(key);
    writeHash(idKey);
    writeSequence(fenceSequence);
    writeInt(outcome.ordinal());
  }

  /** Cancels the reserve that has this {@link ReservationKeys#hashCancellation}. */
  public void addCancellation(long key) {
    writeTag(Operation.CANCELLATION);
    writeHash(key);
  }

  /** Stores {@code outcome} under {@code key} in the request memory, in the share of a token. */
  public void addMemoryEntry(long tokenId, long key, Outcome outcome) {
    writeTag(Operation.MEMORY_ENTRY);
    writeHash(tokenId);
    writeHash(key);
    writeInt(outcome.ordinal());
  }

  /** Advances the {@link LoggedClock}, which expires entries of the request memory. */
  public void addAdvanceTime(long elapsedMillis) {
    writeTag(Operation.ADVANCE_TIME);
    writeLong(elapsedMillis);
  }

  /**
   * Adds {@code chunk} to its upload. An accepted last chunk changes the inventory, and releases
   * the records that start or end at a removed switch.
   */
  public void addInventoryChunk(int originId, InventoryChunk chunk, boolean accepted) {
    writeTag(Operation.INVENTORY_CHUNK);
    writeInt(originId);
    writeInt(accepted ? 1 : 0);
    writeBytes(chunk.toByteArray());
  }

  /** Reports the outcome of an attempt to its origin, after the operations that precede it. */
  public void addRequestResult(
      int originId, long requestId, int attempt, long checkedSequence, Outcome outcome) {
    writeTag(Operation.REQUEST_RESULT);
    writeInt(originId);
    writeHash(requestId);
    writeInt(attempt);
    writeSequence(checkedSequence);
    writeInt(outcome.ordinal());
  }

  /** Reports the outcome of a restoration to its origin, after the operations that precede it. */
  public void addRestorationResult(int originId, int slot, long expectedRevision, Outcome outcome) {
    writeTag(Operation.RESTORATION_RESULT);
    writeInt(originId);
    writeInt(slot);
    writeSequence(expectedRevision);
    writeInt(outcome.ordinal());
  }

  /**
   * Replaces the gates of the listed links, and frees the retired paths that they stop. An {@code
   * OPENING} gate frees those that start on its link.
   */
  public void addSetGates(StoredGates gates) {
    writeTag(Operation.SET_GATES);
    writeBytes(gates.toByteArray());
  }

  /** Makes a booked path of an active leg its current one, at a new, unconfirmed revision. */
  public void addReinstallPath(int slot, LegRole role, long pathRevision) {
    startLegOperation(Operation.REINSTALL_PATH, slot, role);
    writeSequence(pathRevision);
  }

  /** Excludes binding labels from allocation. The last ones let the switch allocate again. */
  public void addLostLabels(LostLabels labels) {
    writeTag(Operation.LOST_LABELS);
    writeBytes(labels.toByteArray());
  }

  /** Changes the policy for the traffic of a lost history. */
  public void addSetLostTraffic(StoredLostTraffic change) {
    writeTag(Operation.SET_LOST_TRAFFIC);
    writeBytes(change.toByteArray());
  }

  /** Replaces a learned limit of a switch. It may be below the bookings. */
  public void addLearnedLimit(LearnedLimit limit) {
    writeTag(Operation.LEARN_LIMIT);
    writeBytes(limit.toByteArray());
  }

  /** Raises {@link ReplicaState#getClusterVersion} to a version that the cluster has committed. */
  public void addRaiseVersion(int clusterVersion) {
    writeTag(Operation.RAISE_VERSION);
    writeInt(clusterVersion);
  }

  /** Ends a decision whose cause and actor are unknown. */
  public BlockReader endDecision() {
    return endDecision(DecisionContext.UNKNOWN);
  }

  /** Returns a reader before the decision's first operation, valid until the next write. */
  public BlockReader endDecision(DecisionContext context) {
    writeInt(BlockFormat.END_OF_DECISION);
    int operationsEnd = byteCount;
    writeInt(context.cause().ordinal());
    writeInt(context.link() + 1);
    writeInt(context.controllerId());
    writeInt(context.tokenId() == 0 ? 0 : 1);
    if (context.tokenId() != 0) {
      writeHash(context.tokenId());
    }
    // The context moves in front of the operations, so that a listener of their changes knows it.
    int contextLength = byteCount - operationsEnd;
    buffer = ByteArrays.grow(buffer, byteCount + contextLength);
    System.arraycopy(
        buffer, decisionOffset, buffer, decisionOffset + contextLength, byteCount - decisionOffset);
    System.arraycopy(buffer, byteCount, buffer, decisionOffset, contextLength);
    decisionReader.openDecision(buffer, decisionOffset, byteCount, sequence++, leaderTimeMillis);
    decisionOffset = byteCount;
    return decisionReader;
  }

  /** Returns a copy of the block. */
  public ByteString finishBlock() {
    if (decisionOffset != byteCount) {
      throw new IllegalStateException("decision " + sequence + " is not ended");
    }
    return ByteString.copyFrom(buffer, 0, byteCount);
  }

  private void startRevision(Operation operation, int slot, boolean isAwaited) {
    writeTag(operation);
    writeInt(slot);
    writeInt(isAwaited ? 1 : 0);
  }

  private void writeTag(Operation operation) {
    writeInt(operation.ordinal() + 1);
  }

  private void startLegOperation(Operation operation, int slot, LegRole role) {
    writeTag(operation);
    writeInt(slot);
    writeInt(role.ordinal());
  }

  private static List<NewPath> listForwardPath(int[] links, int[] labels) {
    return List.of(new NewPath(LegRole.FORWARD_PRIMARY, links, labels, /* segments= */ null));
  }

  private void writePaths(List<NewPath> paths) {
    writeInt(paths.size());
    for (NewPath path : paths) {
      writeInt(path.role().ordinal());
      writeInt(path.links().length);
      for (int hop = 0; hop < path.links().length; hop++) {
        writeInt(path.links()[hop]);
        writeInt(path.labels()[hop]);
      }
      SegmentStack segments = path.segments();
      writeInt(segments == null ? 0 : 1);
      if (segments != null) {
        writeFields(segments.toFields());
        writeInt(path.allocations().size());
        for (NewPath.Allocation allocation : path.allocations()) {
          writeInt(allocation.switchIndex());
          writeInt(allocation.label());
          writeLong(ActionCodes.encodeAction(allocation.action()));
        }
      }
    }
  }

  private void writeFields(int[] fields) {
    for (int field : fields) {
      writeInt(field);
    }
  }

  private void writeDemand(Demand demand) {
    writeInt(demand.source());
    writeInt(demand.destination());
    writeLong(demand.maxDelayMicros());
    TrafficMatch match = demand.match();
    writeInt(match == null ? 0 : 1);
    if (match != null) {
      writeFields(match.toFields());
    }
    int[] optionFields = demand.options().toFields();
    writeInt(optionFields.length);
    writeFields(optionFields);
  }

  /** Writes the distance from the current sequence number, which is usually short. */
  private void writeSequence(long value) {
    writeLong(sequence - value);
  }

  private void writeBytes(byte[] bytes) {
    writeInt(bytes.length);
    buffer = ByteArrays.grow(buffer, byteCount + bytes.length);
    System.arraycopy(bytes, 0, buffer, byteCount, bytes.length);
    byteCount += bytes.length;
  }

  private void writeHash(long hash) {
    buffer = ByteArrays.grow(buffer, byteCount + Long.BYTES);
    BlockFormat.HASH.set(buffer, byteCount, hash);
    byteCount += Long.BYTES;
  }

  private void writeInt(int value) {
    writeLong(Integer.toUnsignedLong(value));
  }

  private void writeLong(long value) {
    buffer = ByteArrays.grow(buffer, byteCount + MAX_VARINT_BYTES);
    long remainder = value;
    for (; (remainder & ~0x7fL) != 0; remainder >>>= 7) {
      buffer[byteCount++] = (byte) (remainder | 0x80);
    }
    buffer[byteCount++] = (byte) remainder;
  }
}
