package org.netquorum.model;

/**
 * The IPv4 traffic of a reservation. A port, VLAN or prefix length of 0 matches all; an {@code
 * egressPort} of 0 is the LOCAL port. Host bits of the addresses are 0.
 */
public record TrafficMatch(
    int inPort,
    int vlan,
    int sourceAddress,
    int sourcePrefixLength,
    int destinationAddress,
    int destinationPrefixLength,
    int egressPort) {
  /** Returns the fields that select traffic at the ingress. */
  public TrafficMatch withoutEgressPort() {
    return new TrafficMatch(
        inPort,
        vlan,
        sourceAddress,
        sourcePrefixLength,
        destinationAddress,
        destinationPrefixLength,
        0);
  }
}
