package org.netquorum.server.api;

/**
 * Estimates the memory of the messages of a gRPC stream that the server library has split off its
 * data and not yet delivered. The library splits a whole chunk at once, and takes the next one only
 * when no complete message is left.
 */
final class QueuedMessageCounter {
  private static final int HEADER_BYTES = 5;

  /** The approximate size of the objects for one queued message. */
  private static final long MESSAGE_BYTES = 128;

  /** The library opens the decompressor of a message before it queues it. */
  private static final long COMPRESSED_MESSAGE_BYTES = 8 << 10;

  private long bytesPerMessage = MESSAGE_BYTES;
  private int headerOffset;
  private int headerLength;
  private long remainingPayloadBytes;
  private int messageCount;
  private int lastChunkBytes;

  /** Returns the size of the objects for the messages that start in {@code chunk}. */
  long addChunk(byte[] chunk) {
    int previousCount = messageCount;
    lastChunkBytes = chunk.length;
    int offset = 0;
    while (offset < chunk.length) {
      if (remainingPayloadBytes > 0) {
        int skippedBytes = (int) Math.min(remainingPayloadBytes, chunk.length - offset);
        remainingPayloadBytes -= skippedBytes;
        offset += skippedBytes;
      } else {
        addHeaderByte(chunk[offset++]);
      }
    }
    return bytesPerMessage * (messageCount - previousCount);
  }

  /** Returns the number of messages that have started and are not yet delivered. */
  int getMessageCount() {
    return messageCount;
  }

  /** Records the delivery of a message, and returns the memory of those that follow it. */
  long removeMessage() {
    messageCount--;
    return messageCount == 0 ? 0 : lastChunkBytes + bytesPerMessage * messageCount;
  }

  private void addHeaderByte(byte value) {
    if (headerOffset == 0) {
      messageCount++;
      if (value != 0) {
        bytesPerMessage = COMPRESSED_MESSAGE_BYTES;
      }
    }
    // The four bytes of the length shift out the compression flag.
    headerLength = headerLength << 8 | Byte.toUnsignedInt(value);
    if (++headerOffset == HEADER_BYTES) {
      headerOffset = 0;
      remainingPayloadBytes = Integer.toUnsignedLong(headerLength);
    }
  }
}
