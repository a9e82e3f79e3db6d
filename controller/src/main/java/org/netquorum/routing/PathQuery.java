package org.netquorum.routing;

import java.util.function.IntPredicate;

/**
 * A request for the minimum-delay path over links that are up and have capacity. Damped links are
 * used only if no other path exists.
 *
 * @param maxDelayMicros inclusive
 * @param hasCapacity tests a directed link; its answers may change during the search
 */
public record PathQuery(
    int source, int destination, long maxDelayMicros, IntPredicate hasCapacity) {}
