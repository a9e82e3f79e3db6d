package org.netquorum.view.feed;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.IOException;
import java.util.function.Consumer;
import org.netquorum.view.wire.FeedDelta;

/** A received {@link FeedDelta}, whose reports stay encoded. */
public final class Delta {
  private static final int REPORT_TAG =
      (FeedDelta.REPORTS_FIELD_NUMBER << 3) | WireFormat.WIRETYPE_LENGTH_DELIMITED;

  long stream;
  long fromSequence;
  long toSequence;
  int ageMicros;
  int loadWriteQuorum;
  final IntList switchIndexes = new IntArrayList();
  private final Report report;

  /** Validates the reports too, so that a malformed delta is never applied in part. */
  public Delta(ByteString encoded) throws IOException {
    report = new Report(encoded.toByteArray());
    readReports(each -> switchIndexes.add(each.switchIndex));
  }

  /** The argument of {@code action} is valid only during that call. */
  public void readReports(Consumer<Report> action) throws IOException {
    CodedInputStream input = CodedInputStream.newInstance(report.bytes);
    int tagOffset = 0;
    for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
      switch (tag) {
        case (FeedDelta.STREAM_FIELD_NUMBER << 3) | WireFormat.WIRETYPE_FIXED64 ->
            stream = input.readFixed64();
        case FeedDelta.FROM_SEQUENCE_FIELD_NUMBER << 3 -> fromSequence = input.readUInt64();
        case FeedDelta.TO_SEQUENCE_FIELD_NUMBER << 3 -> toSequence = input.readUInt64();
        case FeedDelta.AGE_MICROS_FIELD_NUMBER << 3 -> ageMicros = input.readUInt32();
        case FeedDelta.LOAD_WRITE_QUORUM_FIELD_NUMBER << 3 -> loadWriteQuorum = input.readUInt32();
        case REPORT_TAG -> {
          report.readField(input, tagOffset);
          action.accept(report);
        }
        default -> input.skipField(tag);
      }
      tagOffset = input.getTotalBytesRead();
    }
  }
}
