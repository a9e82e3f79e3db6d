package org.netquorum.server.api;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.ExtensionRegistryLite;
import com.google.protobuf.Parser;
import com.google.protobuf.WireFormat;
import io.grpc.MethodDescriptor;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.Call;
import org.netquorum.api.CallBatch;

/** Decodes a {@link CallBatch} one call at a time, since its objects can be 24 times its size. */
final class CallBatchReader {
  private static final int CALL_TAG =
      CallBatch.CALLS_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;
  private static final Parser<Call> CALL_PARSER = DiscardUnknownFieldsParser.wrap(Call.parser());
  private static final long CANCELLATION_BYTES = 32;

  static final MethodDescriptor.Marshaller<CallBatchReader> MARSHALLER =
      new MethodDescriptor.Marshaller<>() {
        @Override
        public InputStream stream(CallBatchReader batch) {
          throw new UnsupportedOperationException("a server sends no requests");
        }

        @Override
        public CallBatchReader parse(InputStream input) {
          try {
            return new CallBatchReader(ByteString.readFrom(input));
          } catch (IOException malformed) {
            throw CallStream.createStreamError("a batch is not a valid CallBatch")
                .toStatusException();
          }
        }
      };

  private final CodedInputStream input;
  private final int encodedBytes;

  /** The offset at which the last cancellation of each {@code call_id} ends. */
  private final Long2IntOpenHashMap cancelOffsetById = new Long2IntOpenHashMap(0);

  private CallBatchReader(ByteString batch) throws IOException {
    input = batch.newCodedInput();
    encodedBytes = batch.size();
    CodedInputStream scan = batch.newCodedInput();
    for (Call call = parseCall(scan); call != null; call = parseCall(scan)) {
      if (call.hasCancel()) {
        cancelOffsetById.put(call.getCallId(), scan.getTotalBytesRead());
      }
    }
  }

  boolean isEmpty() {
    return encodedBytes == 0;
  }

  long getHeapBytes() {
    return encodedBytes + CANCELLATION_BYTES * cancelOffsetById.size();
  }

  /** Returns the next call, or null at the end. Skips a call whose cancellation follows it. */
  @Nullable Call readCall() {
    try {
      Call call = parseCall(input);
      while (call != null
          && !call.hasCancel()
          && cancelOffsetById.get(call.getCallId()) > input.getTotalBytesRead()) {
        call = parseCall(input);
      }
      return call;
    } catch (IOException e) {
      throw new UncheckedIOException("the constructor parsed the same bytes", e);
    }
  }

  private static @Nullable Call parseCall(CodedInputStream input) throws IOException {
    for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
      if (tag == CALL_TAG) {
        return input.readMessage(CALL_PARSER, ExtensionRegistryLite.getEmptyRegistry());
      }
      input.skipField(tag);
    }
    return null;
  }
}
