package org.netquorum.reservation.request;

import org.netquorum.runtime.WriteFence;

/**
 * When a write began, in the log and on the local clock.
 *
 * @param sequenceBeforeRequest for a retry: a sequence number that precedes all attempts, on any
 *     controller
 * @param firstSentNanos for a retry: a local time that precedes all attempts
 * @param nanos the time from which the timeout counts
 * @param hasRequestId false if the server chose the request id, which a repetition will not have
 * @param callId equal only in the attempts of one call, whose caller waits throughout
 */
public record WriteStart(
    WriteFence fence,
    long sequenceBeforeRequest,
    long firstSentNanos,
    long nanos,
    boolean hasRequestId,
    long callId) {}
