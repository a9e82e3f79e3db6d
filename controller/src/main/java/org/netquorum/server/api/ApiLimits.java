package org.netquorum.server.api;

/**
 * The memory that all API clients together may use.
 *
 * @param largeReplyBytes the memory for large replies that are being built or written
 * @param callBytes the memory for all other requests and replies
 */
record ApiLimits(int largeReplyBytes, int callBytes) {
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
