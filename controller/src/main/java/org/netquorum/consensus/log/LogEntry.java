package org.netquorum.consensus.log;

import com.google.protobuf.ByteString;

/**
 * One entry of the log. Indexes start at 1 and have no gaps.
 *
 * @param payload opaque to storage; at most {@link #MAX_PAYLOAD_BYTES}
 */
public record LogEntry(long index, long term, ByteString payload) {
  public static final int MAX_PAYLOAD_BYTES = 4 << 20;
}
