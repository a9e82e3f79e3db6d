package org.netquorum.model;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * The in-memory form of a {@link ReservationRecord}: consecutive ints, which the garbage collector
 * need not trace or copy (journal/flat-records.md). It is never stored on disk.
 */
public final class RecordCodec {
  // Offsets in the header. The paths, the id and the optional match follow it.
  private static final int LENGTH = 0;
  private static final int FLAGS = 1;
  private static final int SOURCE = 2;
  private static final int DESTINATION = 3;
  private static final int SLOT = 4;
  private static final int BINDING_LABEL = 5;
  private static final int CREATED_INDEX = 6;
  private static final int MAX_DELAY = 8;
  private static final int BANDWIDTH = 10;
  private static final int REVISION = 12;
  private static final int RETIRED_REVISION = 14;
  private static final int MODIFIED_INDEX = 16;
  private static final int HEADER_LENGTH = 18;

  // Offsets in a path. The links and the labels follow them.
  private static final int PATH_HOP_COUNT = 0;
  private static final int PATH_REVISION = 1;
  private static final int PATH_BOOKING = 3;
  private static final int PATH_HEADER_LENGTH = 5;

  private static final int MATCH_LENGTH = 7;

  // FLAGS holds the phase, HAS_MATCH, the path count and the id's size in bytes.
  private static final int PHASE_MASK = 3;
  private static final int HAS_MATCH = 4;
  private static final int PATH_COUNT_SHIFT = 3;
  private static final int PATH_COUNT_MASK = 0xff;
  private static final int ID_SIZE_SHIFT = 11;

  private static final ReservationRecord.Phase[] PHASES = ReservationRecord.Phase.values();

  private RecordCodec() {}

  /** Returns the encoded record. */
  public static int[] encode(ReservationRecord record) {
    byte[] id = record.id().getBytes(StandardCharsets.UTF_8);
    List<PathVersion> paths = record.paths();
    TrafficMatch match = record.demand().match();
    int length = HEADER_LENGTH + getIdLength(id.length) + (match == null ? 0 : MATCH_LENGTH);
    for (int pathIndex = 0; pathIndex < paths.size(); pathIndex++) {
      length += getPathLength(paths.get(pathIndex).links().length);
    }
    int[] data = new int[length];
    data[LENGTH] = length;
    data[FLAGS] =
        record.phase().ordinal()
            | (match == null ? 0 : HAS_MATCH)
            | paths.size() << PATH_COUNT_SHIFT
            | id.length << ID_SIZE_SHIFT;
    data[SOURCE] = record.demand().source();
    data[DESTINATION] = record.demand().destination();
    data[SLOT] = record.slot();
    data[BINDING_LABEL] = record.bindingLabel();
    writeLong(data, CREATED_INDEX, record.createdIndex());
    writeLong(data, MAX_DELAY, record.demand().maxDelayMicros());
    writeLong(data, BANDWIDTH, record.bandwidthMbps());
    writeLong(data, REVISION, record.revision());
    writeLong(data, RETIRED_REVISION, record.retiredRevision());
    writeLong(data, MODIFIED_INDEX, record.modifiedIndex());
    int position = HEADER_LENGTH;
    for (int pathIndex = 0; pathIndex < paths.size(); pathIndex++) {
      position += writePath(data, position, paths.get(pathIndex));
    }
    for (int index = 0; index < id.length; index++) {
      data[position + (index >> 2)] |= (id[index] & 0xff) << (Byte.SIZE * (index & 3));
    }
    if (match != null) {
      writeMatch(data, length - MATCH_LENGTH, match);
    }
    return data;
  }

  /** Decodes the record that starts at {@code offset}. */
  public static ReservationRecord decode(int[] data, int offset) {
    int flags = data[offset + FLAGS];
    PathVersion[] paths = new PathVersion[getPathCount(flags)];
    int position = offset + HEADER_LENGTH;
    for (int pathIndex = 0; pathIndex < paths.length; pathIndex++) {
      paths[pathIndex] = readPath(data, position);
      position += getPathLength(data[position + PATH_HOP_COUNT]);
    }
    byte[] id = new byte[flags >>> ID_SIZE_SHIFT];
    for (int index = 0; index < id.length; index++) {
      id[index] = (byte) (data[position + (index >> 2)] >> (Byte.SIZE * (index & 3)));
    }
    return new ReservationRecord(
        new String(id, StandardCharsets.UTF_8),
        data[offset + SLOT],
        readLong(data, offset + CREATED_INDEX),
        new Demand(
            data[offset + SOURCE],
            data[offset + DESTINATION],
            readLong(data, offset + MAX_DELAY),
            (flags & HAS_MATCH) == 0 ? null : readMatch(data, position + getIdLength(id.length))),
        data[offset + BINDING_LABEL],
        PHASES[flags & PHASE_MASK],
        readLong(data, offset + BANDWIDTH),
        readLong(data, offset + REVISION),
        readLong(data, offset + RETIRED_REVISION),
        readLong(data, offset + MODIFIED_INDEX),
        List.of(paths));
  }

  /** Returns the number of ints of the record at {@code offset}. */
  public static int getLength(int[] data, int offset) {
    return data[offset + LENGTH];
  }

  /** See {@link ReservationTable#usesAny}. */
  public static boolean usesAny(int[] data, int offset, IntPredicate sources, IntPredicate links) {
    int position = offset + HEADER_LENGTH;
    for (int count = getPathCount(data[offset + FLAGS]); count > 0; count--) {
      int hopCount = data[position + PATH_HOP_COUNT];
      for (int hop = 0; hop < hopCount; hop++) {
        if (links.test(data[position + PATH_HEADER_LENGTH + hop])) {
          return true;
        }
      }
      position += getPathLength(hopCount);
    }
    return sources.test(data[offset + SOURCE]);
  }

  private static int getPathCount(int flags) {
    return (flags >> PATH_COUNT_SHIFT) & PATH_COUNT_MASK;
  }

  private static int getPathLength(int hopCount) {
    return PATH_HEADER_LENGTH + 2 * hopCount;
  }

  private static int getIdLength(int byteCount) {
    return Math.ceilDiv(byteCount, Integer.BYTES);
  }

  /** Returns the number of ints written. */
  private static int writePath(int[] data, int offset, PathVersion path) {
    int hopCount = path.links().length;
    data[offset + PATH_HOP_COUNT] = hopCount;
    writeLong(data, offset + PATH_REVISION, path.revision());
    writeLong(data, offset + PATH_BOOKING, path.bookedMbps());
    System.arraycopy(path.links(), 0, data, offset + PATH_HEADER_LENGTH, hopCount);
    System.arraycopy(path.labels(), 0, data, offset + PATH_HEADER_LENGTH + hopCount, hopCount);
    return getPathLength(hopCount);
  }

  private static PathVersion readPath(int[] data, int offset) {
    int hopCount = data[offset + PATH_HOP_COUNT];
    int labelsOffset = offset + PATH_HEADER_LENGTH + hopCount;
    return new PathVersion(
        readLong(data, offset + PATH_REVISION),
        Arrays.copyOfRange(data, offset + PATH_HEADER_LENGTH, labelsOffset),
        Arrays.copyOfRange(data, labelsOffset, labelsOffset + hopCount),
        readLong(data, offset + PATH_BOOKING));
  }

  private static void writeMatch(int[] data, int offset, TrafficMatch match) {
    data[offset] = match.inPort();
    data[offset + 1] = match.vlan();
    data[offset + 2] = match.sourceAddress();
    data[offset + 3] = match.sourcePrefixLength();
    data[offset + 4] = match.destinationAddress();
    data[offset + 5] = match.destinationPrefixLength();
    data[offset + 6] = match.egressPort();
  }

  private static TrafficMatch readMatch(int[] data, int offset) {
    return new TrafficMatch(
        data[offset],
        data[offset + 1],
        data[offset + 2],
        data[offset + 3],
        data[offset + 4],
        data[offset + 5],
        data[offset + 6]);
  }

  /** Writes {@code value} to the two ints from {@code offset}. */
  public static void writeLong(int[] data, int offset, long value) {
    data[offset] = (int) (value >> Integer.SIZE);
    data[offset + 1] = (int) value;
  }

  /** Reads the value that {@link #writeLong} wrote at {@code offset}. */
  public static long readLong(int[] data, int offset) {
    return (long) data[offset] << Integer.SIZE | Integer.toUnsignedLong(data[offset + 1]);
  }
}
