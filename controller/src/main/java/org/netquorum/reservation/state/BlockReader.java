package org.netquorum.reservation.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.netquorum.model.DecisionCause;
import org.netquorum.model.Demand;
import org.netquorum.model.DemandOptions;
import org.netquorum.model.DownReason;
import org.netquorum.model.LabelRule;
import org.netquorum.model.LegRole;
import org.netquorum.model.PathVersion;
import org.netquorum.model.RecordBuffer;
import org.netquorum.model.SegmentStack;
import org.netquorum.model.TrafficMatch;
import org.netquorum.reservation.event.EventHistory;
import org.netquorum.reservation.wire.InventoryChunk;
import org.netquorum.reservation.wire.LearnedLimit;
import org.netquorum.reservation.wire.LostLabels;
import org.netquorum.reservation.wire.StoredGates;
import org.netquorum.reservation.wire.StoredLostTraffic;

/**
 * A reusable cursor over the decisions of a block and their operations. The getters return the
 * fields that {@link BlockWriter} lists for the current operation; other fields are undefined. Only
 * the {@code decode} methods allocate. A malformed block causes an {@link IllegalStateException}.
 */
public final class BlockReader {
  private static final Operation[] OPERATIONS = Operation.values();
  private static final Outcome[] OUTCOMES = Outcome.values();
  private static final DownReason[] DOWN_REASONS = DownReason.values();
  private static final DecisionCause[] CAUSES = DecisionCause.values();
  private static final int MAX_PATH_COUNT = LegRole.ALL.size();

  private byte[] data = ByteArrays.EMPTY_ARRAY;
  private int offset;
  private int limit;
  private boolean inDecision;
  private long sequence;
  private long leaderTimeMillis;
  private boolean isSingleLegVersion;

  private DecisionCause cause = DecisionCause.UNKNOWN;
  private int causeLink;
  private int controllerId;
  private long tokenId;

  private int slot;
  private int endSlot;
  private int originId;
  private long bandwidthMbps;
  private LegRole role = LegRole.FORWARD_PRIMARY;
  private DownReason downReason = DownReason.NONE;
  private int hopCount;
  private int[] links = IntArrays.EMPTY_ARRAY;
  private int[] labels = IntArrays.EMPTY_ARRAY;
  private int bindingLabel;
  private int reverseBindingLabel;
  private int[] optionFields = IntArrays.EMPTY_ARRAY;
  private int optionFieldCount;
  private int source;
  private int destination;
  private long maxDelayMicros;
  private boolean hasMatch;
  private final int[] matchFields = new int[TrafficMatch.FIELD_COUNT];
  private long revision;
  private long key;
  private long idKey;
  private long memoryTokenId;
  private long elapsedMillis;
  private int clusterVersion;
  private long fenceSequence;
  private long checkedSequence;
  private int attempt;
  private int outcomeOrdinal;
  private boolean accepted;

  // By path. The hops of all paths are consecutive in links and labels.
  private int pathCount;
  private final LegRole[] pathRoles = new LegRole[MAX_PATH_COUNT];
  private final int[] firstHops = new int[MAX_PATH_COUNT + 1];
  private final boolean[] hasSegments = new boolean[MAX_PATH_COUNT];
  private final int[] segmentFields = new int[MAX_PATH_COUNT * SegmentStack.FIELD_COUNT];

  // The shared rules that the paths allocate, as parallel lists.
  private final IntArrayList allocatedSwitches = new IntArrayList();
  private final IntArrayList allocatedLabels = new IntArrayList();
  private final LongArrayList allocatedActions = new LongArrayList();

  // The range of data that holds the id or the message.
  private int bytesOffset;
  private int bytesLength;

  /** Returns false for a command that release 0.1.0 logged. */
  public static boolean isBlock(ByteString entry) {
    return !entry.isEmpty() && entry.byteAt(0) == BlockFormat.MARKER;
  }

  /** Moves the cursor before the first decision of {@code block}. */
  public void open(ByteString block) {
    limit = block.size();
    data = ByteArrays.grow(data, limit, 0);
    block.copyTo(data, 0);
    offset = 0;
    inDecision = false;
    readConstant("marker", BlockFormat.MARKER);
    long version = readLong();
    if (version < BlockFormat.SINGLE_LEG_VERSION || version > BlockFormat.VERSION) {
      throw createError("version is " + version + ", expected at most " + BlockFormat.VERSION);
    }
    isSingleLegVersion = version == BlockFormat.SINGLE_LEG_VERSION;
    sequence = readLong() - 1;
    long timeMillis = readLong();
    // A snapshot of an earlier release has no times, so a replay of its log must yield none either.
    leaderTimeMillis = isSingleLegVersion ? 0 : timeMillis;
  }

  /** Moves the cursor into the decision at {@code offset}, without copying {@code data}. */
  void openDecision(byte[] data, int offset, int limit, long sequence, long leaderTimeMillis) {
    setPosition(data, offset, limit, sequence, leaderTimeMillis);
    isSingleLegVersion = false;
    readContext();
  }

  private void setPosition(
      byte[] data, int offset, int limit, long sequence, long leaderTimeMillis) {
    this.data = data;
    this.offset = offset;
    this.limit = limit;
    this.sequence = sequence;
    this.leaderTimeMillis = leaderTimeMillis;
    inDecision = true;
  }

  /** Moves the cursor to that of {@code other}, which must be in a decision. */
  void openAt(BlockReader other) {
    setPosition(other.data, other.offset, other.limit, other.sequence, other.leaderTimeMillis);
    isSingleLegVersion = other.isSingleLegVersion;
  }

  /** Skips the rest of the current decision. Returns false at the end of the block. */
  public boolean nextDecision() {
    while (inDecision) {
      nextOperation();
    }
    if (offset == limit) {
      return false;
    }
    sequence++;
    inDecision = true;
    readContext();
    return true;
  }

  /** Reads the next operation of the current decision. Returns null at its end. */
  public @Nullable Operation nextOperation() {
    int tag = inDecision ? readBelow("tag", OPERATIONS.length + 1) : BlockFormat.END_OF_DECISION;
    if (tag == BlockFormat.END_OF_DECISION) {
      inDecision = false;
      return null;
    }
    Operation operation = OPERATIONS[tag - 1];
    switch (operation) {
      case CREATE, MOVE, RESIZE, RELEASE -> readRevision(operation);
      case CLOSE_NOTICES, SWAP_LEGS, RETIRE_STANDBY -> {}
      case SET_DEMAND -> readDemand();
      case KEEP_CONFIRMATIONS -> slot = readInt();
      case MARK_DOWN, SET_DOWN_REASON -> {
        slot = readInt();
        downReason = DOWN_REASONS[readAddedField("down reason", DOWN_REASONS.length)];
      }
      case SUPERSEDE -> {
        slot = readInt();
        endSlot = readInt();
      }
      case CONFIRM, TRUNCATE_PATH, REINSTALL_PATH -> {
        slot = readInt();
        readRole();
        revision = readSequence();
      }
      case LOWER_BOOKING -> {
        slot = readInt();
        readRole();
        bandwidthMbps = readLong();
      }
      case HISTORY_ENTRY -> {
        key = readHash();
        idKey = readHash();
        fenceSequence = readSequence();
        readOutcome();
      }
      case CANCELLATION -> key = readHash();
      case MEMORY_ENTRY -> {
        memoryTokenId = readHash();
        key = readHash();
        readOutcome();
      }
      case ADVANCE_TIME -> elapsedMillis = readLong();
      case RAISE_VERSION -> clusterVersion = readInt();
      case LOST_LABELS, LEARN_LIMIT, SET_GATES, SET_LOST_TRAFFIC -> readBytes();
      case INVENTORY_CHUNK -> {
        originId = readInt();
        accepted = readInt() != 0;
        readBytes();
      }
      case REQUEST_RESULT -> {
        originId = readInt();
        key = readHash();
        attempt = readInt();
        checkedSequence = readSequence();
        readOutcome();
      }
      case RESTORATION_RESULT -> {
        originId = readInt();
        slot = readInt();
        revision = readSequence();
        readOutcome();
      }
    }
    return operation;
  }

  /** Returns the sequence number of the current decision. */
  public long getSequence() {
    return sequence;
  }

  /** Returns the leader's Unix time at the start of the block, or 0 in a block of version 1. */
  public long getLeaderTimeMillis() {
    return leaderTimeMillis;
  }

  DecisionCause getCause() {
    return cause;
  }

  /** Returns the cause and the actor of the current decision. */
  public DecisionContext decodeContext() {
    return new DecisionContext(cause, causeLink, controllerId, tokenId);
  }

  /** Gives the following {@code events} the context of the current decision. */
  void startEvents(EventHistory events, long timeMillis) {
    events.startChange(
        leaderTimeMillis == 0 ? 0 : timeMillis, sequence, cause, causeLink, controllerId, tokenId);
  }

  /** Returns the leg of an operation that changes only one. */
  public LegRole getRole() {
    return role;
  }

  public DownReason getDownReason() {
    return downReason;
  }

  public int getSlot() {
    return slot;
  }

  /** Returns whether a revision is awaited. Release 0.2.0 stored the id of the waiting origin. */
  boolean isAwaited() {
    return originId != 0;
  }

  /** Returns the origin of a result or chunk. */
  public int getOriginId() {
    return originId;
  }

  public long getBandwidthMbps() {
    return bandwidthMbps;
  }

  long getMemoryTokenId() {
    return memoryTokenId;
  }

  long getElapsedMillis() {
    return elapsedMillis;
  }

  int getClusterVersion() {
    return clusterVersion;
  }

  /** Returns the number of paths of a {@code CREATE} or {@code MOVE}. */
  public int getPathCount() {
    return pathCount;
  }

  public LegRole getPathRole(int pathIndex) {
    return pathRoles[pathIndex];
  }

  /** Returns the number of hops of all paths, which {@link #getLink} numbers consecutively. */
  public int getHopCount() {
    return hopCount;
  }

  /** Returns the revision that is confirmed or truncated, or that a restoration expected. */
  public long getRevision() {
    return revision;
  }

  /** Returns the key of a history entry or cancellation, or the request id of a result. */
  public long getKey() {
    return key;
  }

  public long getIdKey() {
    return idKey;
  }

  public long getFenceSequence() {
    return fenceSequence;
  }

  public long getCheckedSequence() {
    return checkedSequence;
  }

  public int getAttempt() {
    return attempt;
  }

  public Outcome getOutcome() {
    return OUTCOMES[outcomeOrdinal];
  }

  public int getEndSlot() {
    return endSlot;
  }

  public boolean isAccepted() {
    return accepted;
  }

  public int getLink(int hop) {
    return links[hop];
  }

  public int getLabel(int hop) {
    return labels[hop];
  }

  /** Returns the number of hops of the paths before {@code pathIndex}, up to the path count. */
  public int getFirstHop(int pathIndex) {
    return firstHops[pathIndex];
  }

  public boolean hasSegments(int pathIndex) {
    return hasSegments[pathIndex];
  }

  /** Requires {@link #hasSegments}, like the other getters of the {@link SegmentStack}. */
  public int getSplitHop(int pathIndex) {
    return segmentFields[pathIndex * SegmentStack.FIELD_COUNT];
  }

  public int getSecondLabel(int pathIndex) {
    return segmentFields[pathIndex * SegmentStack.FIELD_COUNT + 1];
  }

  public int getServiceLabel(int pathIndex) {
    return segmentFields[pathIndex * SegmentStack.FIELD_COUNT + 2];
  }

  /** Returns the number of shared rules that a {@code CREATE} or {@code MOVE} allocates. */
  public int getAllocationCount() {
    return allocatedSwitches.size();
  }

  public int getAllocatedSwitch(int allocationIndex) {
    return allocatedSwitches.getInt(allocationIndex);
  }

  int getAllocatedLabel(int allocationIndex) {
    return allocatedLabels.getInt(allocationIndex);
  }

  long getAllocatedAction(int allocationIndex) {
    return allocatedActions.getLong(allocationIndex);
  }

  public LabelRule decodeAllocatedRule(int allocationIndex) {
    return new LabelRule(
        getAllocatedSwitch(allocationIndex),
        LabelRule.ANY_LINK,
        getAllocatedLabel(allocationIndex),
        sequence,
        ActionCodes.decodeAction(getAllocatedAction(allocationIndex)));
  }

  public PathVersion decodePath(int pathIndex) {
    return new PathVersion(
        sequence,
        Arrays.copyOfRange(links, firstHops[pathIndex], firstHops[pathIndex + 1]),
        Arrays.copyOfRange(labels, firstHops[pathIndex], firstHops[pathIndex + 1]),
        bandwidthMbps,
        hasSegments[pathIndex]
            ? SegmentStack.fromFields(segmentFields, pathIndex * SegmentStack.FIELD_COUNT)
            : null);
  }

  /** Returns the demand of a {@code CREATE}. */
  public Demand decodeDemand() {
    return new Demand(
        source,
        destination,
        maxDelayMicros,
        hasMatch ? TrafficMatch.fromFields(matchFields, 0) : null,
        DemandOptions.fromFields(optionFields, 0, optionFieldCount));
  }

  public InventoryChunk decodeChunk() {
    return decodeMessage(InventoryChunk.parser());
  }

  LearnedLimit decodeLearnedLimit() {
    return decodeMessage(LearnedLimit.parser());
  }

  StoredGates decodeGates() {
    return decodeMessage(StoredGates.parser());
  }

  StoredLostTraffic decodeLostTraffic() {
    return decodeMessage(StoredLostTraffic.parser());
  }

  LostLabels decodeLostLabels() {
    return decodeMessage(LostLabels.parser());
  }

  private <T> T decodeMessage(Parser<T> parser) {
    try {
      return parser.parseFrom(data, bytesOffset, bytesLength);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("decision " + sequence + " has a malformed message", e);
    }
  }

  /** Makes {@code record} the record of a {@code CREATE}, without its revision and paths. */
  void startRecord(RecordBuffer record) {
    record.startRecord(slot, sequence, source, destination, maxDelayMicros, bindingLabel);
    record.appendId(data, bytesOffset, bytesLength);
    if (hasMatch) {
      record.appendMatch(matchFields);
    }
    record.appendOptions(optionFields, optionFieldCount);
    if (reverseBindingLabel != 0) {
      record.addLeg(LegRole.REVERSE_PRIMARY);
      record.setReverseBindingLabel(reverseBindingLabel);
    }
  }

  /** Returns the change that a {@code SET_DEMAND} makes. */
  Consumer<RecordBuffer> decodeDemandChange() {
    long delayMicros = maxDelayMicros;
    int[] fields = Arrays.copyOf(optionFields, optionFieldCount);
    return record -> record.setDemand(delayMicros, fields);
  }

  /** Makes the paths of a {@code CREATE} or {@code MOVE} the current ones of their legs. */
  void appendPaths(RecordBuffer record) {
    for (int index = 0; index < pathCount; index++) {
      LegRole pathRole = pathRoles[index];
      if (!record.hasLeg(pathRole)) {
        record.addLeg(pathRole);
        // A leg that is added later has nothing to confirm about the earlier revisions.
        record.setConfirmedRevision(
            pathRole, record.getCreatedRevision() == sequence ? 0 : sequence - 1);
      }
      record.activateLeg(pathRole);
      record.setSharesEgress(pathRole, hasSegments[index]);
      int path =
          record.appendPath(
              pathRole,
              sequence,
              links,
              labels,
              firstHops[index],
              firstHops[index + 1] - firstHops[index],
              bandwidthMbps);
      if (hasSegments[index]) {
        record.appendSegments(path, segmentFields, index * SegmentStack.FIELD_COUNT);
      }
    }
  }

  private void readContext() {
    cause = CAUSES[readAddedField("cause", CAUSES.length)];
    causeLink = readAddedField("cause link", Integer.MAX_VALUE) - 1;
    controllerId = readAddedField("controller id", Integer.MAX_VALUE);
    tokenId = readAddedField("token flag", 2) == 0 ? 0 : readHash();
  }

  private void readRole() {
    role = LegRole.ALL.get(readAddedField("role", LegRole.ALL.size()));
  }

  /** Each of RELEASE, RESIZE, MOVE and CREATE adds fields to those of the previous one. */
  private void readRevision(Operation operation) {
    slot = readInt();
    originId = readInt();
    if (operation == Operation.RELEASE) {
      return;
    }
    bandwidthMbps = readLong();
    if (operation == Operation.RESIZE) {
      return;
    }
    readPaths();
    if (operation == Operation.CREATE) {
      bindingLabel = readInt();
      reverseBindingLabel = readAddedField("reverse binding label", Integer.MAX_VALUE);
      readDemand();
      readBytes();
    }
  }

  private void readPaths() {
    pathCount = isSingleLegVersion ? 1 : readBelow("path count", MAX_PATH_COUNT + 1);
    hopCount = 0;
    allocatedSwitches.clear();
    allocatedLabels.clear();
    allocatedActions.clear();
    for (int index = 0; index < pathCount; index++) {
      pathRoles[index] =
          LegRole.ALL.get(readBelow("path role", isSingleLegVersion ? 1 : LegRole.ALL.size()));
      int endHop = hopCount + readBelow("hop count", limit - offset);
      links = IntArrays.grow(links, endHop);
      labels = IntArrays.grow(labels, endHop);
      for (; hopCount < endHop; hopCount++) {
        links[hopCount] = readInt();
        labels[hopCount] = readInt();
      }
      firstHops[index + 1] = endHop;
      hasSegments[index] = readAddedField("segments flag", 2) != 0;
      if (hasSegments[index]) {
        readFields(segmentFields, index * SegmentStack.FIELD_COUNT, SegmentStack.FIELD_COUNT);
        for (int count = readBelow("allocation count", limit); count > 0; count--) {
          allocatedSwitches.add(readInt());
          allocatedLabels.add(readInt());
          allocatedActions.add(readLong());
        }
      }
    }
  }

  private void readDemand() {
    source = readInt();
    destination = readInt();
    maxDelayMicros = readLong();
    hasMatch = readInt() != 0;
    if (hasMatch) {
      readFields(matchFields, 0, matchFields.length - 1);
      matchFields[matchFields.length - 1] = readAddedField("egress VLAN", Integer.MAX_VALUE);
    }
    optionFieldCount = readAddedField("option count", limit - offset);
    optionFields = IntArrays.grow(optionFields, optionFieldCount);
    readFields(optionFields, 0, optionFieldCount);
  }

  private void readFields(int[] target, int start, int count) {
    for (int index = start; index < start + count; index++) {
      target[index] = readInt();
    }
  }

  /** Reads a field that version 1 lacks, in which it is 0. */
  private int readAddedField(String field, int bound) {
    return isSingleLegVersion ? 0 : readBelow(field, bound);
  }

  private void readOutcome() {
    outcomeOrdinal = readBelow("outcome", OUTCOMES.length);
  }

  private void readBytes() {
    bytesLength = readBelow("length", limit);
    bytesOffset = skipBytes(bytesLength);
  }

  private long readSequence() {
    return sequence - readLong();
  }

  private long readHash() {
    return (long) BlockFormat.HASH.get(data, skipBytes(Long.BYTES));
  }

  private void readConstant(String field, int expected) {
    long value = readLong();
    if (value != expected) {
      throw createError(field + " is " + value + ", expected " + expected);
    }
  }

  private int readBelow(String field, int bound) {
    long value = readLong();
    if (value < 0 || value >= bound) {
      throw createError(field + " is " + value + ", expected less than " + bound);
    }
    return (int) value;
  }

  private int readInt() {
    return (int) readLong();
  }

  private long readLong() {
    long value = 0;
    for (int index = offset, shift = 0; index < limit; shift += 7) {
      byte next = data[index++];
      value |= (next & 0x7fL) << shift;
      if (next >= 0) {
        offset = index;
        return value;
      }
    }
    throw createError("a number exceeds the block size " + limit);
  }

  /** Returns the offset of the skipped bytes. */
  private int skipBytes(int count) {
    if (count > limit - offset) {
      throw createError(count + " bytes exceed the block size " + limit);
    }
    offset += count;
    return offset - count;
  }

  private IllegalStateException createError(String problem) {
    return new IllegalStateException("malformed block at offset " + offset + ": " + problem);
  }
}
