package org.netquorum.reservation.event;

import com.google.protobuf.ByteString;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One ring of an {@link EventCapture}.
 *
 * @param tenant null for a ring that may hold the events of any tenant
 * @param discardedUntilMillis an upper bound on the times of the discarded events, or 0 without any
 */
record CapturedRing(
    EventClass eventClass,
    @Nullable ByteString tenant,
    List<CapturedPage> pages,
    long discardedUntilMillis) {}
