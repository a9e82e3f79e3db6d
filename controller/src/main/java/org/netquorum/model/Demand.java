package org.netquorum.model;

import org.jspecify.annotations.Nullable;

/** What an application asked for, apart from the bandwidth. Switches are inventory indexes. */
public record Demand(
    int source, int destination, long maxDelayMicros, @Nullable TrafficMatch match) {}
