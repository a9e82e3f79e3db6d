package org.netquorum.view.feed;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;
import org.netquorum.view.wire.FeedDelta;
import org.netquorum.view.wire.SwitchReport;

/**
 * A view of one encoded {@link SwitchReport}. Every controller applies every report of a storm, so
 * message objects would dominate its allocation (journal/encoded-reports.md).
 */
public final class Report {
  private static final int MAX_SWITCH_INDEX = 1 << 22;

  public final byte[] bytes;

  /** With {@link #length}, the range of one element of a delta's {@code reports}, from its tag. */
  int offset;

  int length;
  public int switchIndex;
  public long epoch;
  public long sequence;
  public int portsOffset;
  public int portCount;
  private int probeCodesOffset;
  private int probeCodeCount;
  private int mtuCodesOffset;
  private int mtuCodeCount;
  public boolean excluded;
  public boolean overlapping;
  public boolean unreachable;

  /** Null in a report of link states. */
  public @Nullable SwitchDetails details;

  Report(byte[] bytes) {
    this.bytes = bytes;
  }

  public byte getPortFlags(int position) {
    return bytes[portsOffset + position];
  }

  byte getProbeCode(int position) {
    return position < probeCodeCount ? bytes[probeCodesOffset + position] : 0;
  }

  byte getMtuCode(int position) {
    return position < mtuCodeCount ? bytes[mtuCodesOffset + position] : 0;
  }

  static Report encode(SwitchReport message) {
    Report report = new Report(FeedDelta.newBuilder().addReports(message).build().toByteArray());
    try {
      CodedInputStream input = CodedInputStream.newInstance(report.bytes);
      input.readTag();
      report.readField(input, 0);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return report;
  }

  /**
   * Reads the report whose tag, at {@code tagOffset}, was just read. {@code input} must have begun
   * at the start of the bytes.
   */
  void readField(CodedInputStream input, int tagOffset) throws IOException {
    int outerLimit = input.pushLimit(input.readUInt32());
    offset = tagOffset;
    for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
      switch (tag) {
        case SwitchReport.SWITCH_INDEX_FIELD_NUMBER << 3 -> switchIndex = input.readUInt32();
        case SwitchReport.EPOCH_FIELD_NUMBER << 3 -> epoch = input.readUInt64();
        case SwitchReport.SEQUENCE_FIELD_NUMBER << 3 -> sequence = input.readUInt64();
        case SwitchReport.EXCLUDED_FIELD_NUMBER << 3 -> excluded = input.readBool();
        case SwitchReport.OVERLAPPING_FIELD_NUMBER << 3 -> overlapping = input.readBool();
        case (SwitchReport.PORTS_FIELD_NUMBER << 3) | WireFormat.WIRETYPE_LENGTH_DELIMITED -> {
          portCount = input.readUInt32();
          portsOffset = input.getTotalBytesRead();
          input.skipRawBytes(portCount);
        }
        case (SwitchReport.PROBE_RESULTS_FIELD_NUMBER << 3)
                | WireFormat.WIRETYPE_LENGTH_DELIMITED -> {
          probeCodeCount = input.readUInt32();
          probeCodesOffset = input.getTotalBytesRead();
          input.skipRawBytes(probeCodeCount);
        }
        case (SwitchReport.MTU_CODES_FIELD_NUMBER << 3) | WireFormat.WIRETYPE_LENGTH_DELIMITED -> {
          mtuCodeCount = input.readUInt32();
          mtuCodesOffset = input.getTotalBytesRead();
          input.skipRawBytes(mtuCodeCount);
        }
        case SwitchReport.UNREACHABLE_FIELD_NUMBER << 3 -> unreachable = input.readBool();
        case (SwitchReport.DETAILS_FIELD_NUMBER << 3) | WireFormat.WIRETYPE_LENGTH_DELIMITED ->
            details = SwitchDetails.decode(SwitchReport.Details.parseFrom(input.readByteArray()));
        default -> input.skipField(tag);
      }
    }
    input.popLimit(outerLimit);
    length = input.getTotalBytesRead() - offset;
    if (switchIndex < 0 || switchIndex > MAX_SWITCH_INDEX) {
      throw new IOException("switch_index " + switchIndex + " is not in 0.." + MAX_SWITCH_INDEX);
    }
  }
}
