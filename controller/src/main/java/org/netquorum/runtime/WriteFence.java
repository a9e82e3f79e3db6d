package org.netquorum.runtime;

import org.netquorum.api.ApiException;
import org.netquorum.api.Reason;

/**
 * A position that was reached while the caller of a write still waited for it. The write takes
 * effect only if no other write of the same object began after that position, so it never undoes a
 * write that began after its caller gave up. It is compared where the write is ordered, and no
 * handler advances it.
 *
 * @param logIndex an applied log index
 * @param sequence the sequence number of an applied decision
 * @param nanos a {@link Scheduler#getNanos} of this process, or {@link Long#MIN_VALUE} if another
 *     process issued the fence
 * @param isFromCaller false if the fence was derived from the arrival of the request
 * @param firstSequence a sequence number that precedes every attempt with this fence or an earlier
 *     one of the same call
 * @param tokenId identifies the caller's bearer token, which must still be valid where the write is
 *     ordered; 0 without one
 * @param order earlier requests of this connection do not count as other writes; see {@link
 *     ConnectionFences}
 */
public record WriteFence(
    long logIndex,
    long sequence,
    long nanos,
    boolean isFromCaller,
    long firstSequence,
    long tokenId,
    ConnectionOrder order) {
  public WriteFence(
      long logIndex, long sequence, long nanos, boolean isFromCaller, long firstSequence) {
    this(logIndex, sequence, nanos, isFromCaller, firstSequence, 0, ConnectionOrder.NONE);
  }

  public WriteFence(long logIndex, long sequence, long nanos, boolean isFromCaller) {
    this(logIndex, sequence, nanos, isFromCaller, sequence);
  }

  public WriteFence withRequest(long newTokenId, ConnectionOrder newOrder) {
    return new WriteFence(
        logIndex, sequence, nanos, isFromCaller, firstSequence, newTokenId, newOrder);
  }

  /**
   * Returns the error for a write that has changed nothing because {@code object} has a newer
   * write. The client or the API server repeats the call with a newer fence if its caller still
   * waits.
   */
  public ApiException createRefusal(String object) {
    return new ApiException(
        Reason.STALE_FENCE,
        isFromCaller
            ? object
                + " has a write that is newer than the fence; repeat the request with a new fence"
            : object
                + " has a write that may be newer than this request; repeat the request if it still applies");
  }
}
