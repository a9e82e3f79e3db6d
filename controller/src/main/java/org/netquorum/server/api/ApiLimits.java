package org.netquorum.server.api;

import org.netquorum.api.ApiException;
import org.netquorum.api.Reason;

/**
 * The memory that all API clients together may use.
 *
 * @param largeReplyBytes the memory for large replies that are being built or written
 * @param callBytes the memory for all other requests and replies
 */
record ApiLimits(int largeReplyBytes, int callBytes) {
  /** One parsed element per KiB of heap. A valid request of 64 MiB has at most 2^22. */
  static final int MAX_ELEMENT_COUNT =
      (int) Math.min(1 << 22, Runtime.getRuntime().maxMemory() >> 10);

  static void checkElementCount(String name, int elementCount) {
    if (elementCount > MAX_ELEMENT_COUNT) {
      throw new ApiException(
          Reason.INVALID_ARGUMENT,
          name + " has more than " + MAX_ELEMENT_COUNT + " elements; load the inventory in parts");
    }
  }

  static ApiLimits createForProcess() {
    long shareBytes = Runtime.getRuntime().maxMemory() / 8;
    return new ApiLimits(
        (int) Math.min(shareBytes, 256 << 20), (int) Math.min(shareBytes, 512 << 20));
  }

  /** Returns the limit of a request that loads a topology, which expands when it is parsed. */
  int getMaxTopologyBytes() {
    return Math.min(64 << 20, callBytes / 3);
  }
}
