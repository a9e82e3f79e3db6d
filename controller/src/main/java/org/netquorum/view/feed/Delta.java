package org.netquorum.view.feed;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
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
  final List<Report> reports = new ArrayList<>();

  /** Validates the reports too, so that a malformed delta is never applied in part. */
  public Delta(ByteString encoded) throws IOException {
    byte[] bytes = encoded.toByteArray();
    CodedInputStream input = CodedInputStream.newInstance(bytes);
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
          Report report = new Report(bytes);
          report.readField(input, tagOffset);
          reports.add(report);
        }
        default -> input.skipField(tag);
      }
      tagOffset = input.getTotalBytesRead();
    }
  }

  public void readReports(Consumer<Report> action) {
    reports.forEach(action);
  }
}
