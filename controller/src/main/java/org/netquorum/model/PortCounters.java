package org.netquorum.model;

/**
 * One reading of the byte counters of a switch.
 *
 * @param countersNanos a time that the counters are no older than; it precedes {@code requestNanos}
 *     if the switch does not update them for each read
 * @param durationNanos how long the first port has existed, if the switch states that
 * @param receivedBytes negative for a port that does not count them
 * @param virtualPorts the tunnel and patch ports of links; Open vSwitch can count each byte that it
 *     sends into a tunnel twice, so their rate is that of the receiving port
 */
public record PortCounters(
    long requestNanos,
    long countersNanos,
    long durationNanos,
    int[] ports,
    long[] transmittedBytes,
    long[] receivedBytes,
    int[] virtualPorts) {}
