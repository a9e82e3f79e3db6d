package org.netquorum.model;

/**
 * The IPv4 traffic of a reservation. A port, VLAN or prefix length of 0 matches all; an {@code
 * egressPort} of 0 is the LOCAL port, and an {@code egressVlan} of 0 keeps the tag. Host bits of
 * the addresses are 0.
 */
public record TrafficMatch(
    int inPort,
    int vlan,
    int sourceAddress,
    int sourcePrefixLength,
    int destinationAddress,
    int destinationPrefixLength,
    int egressPort,
    int egressVlan) {
  public static final int FIELD_COUNT = 8;

  /** The number of leading fields that select traffic at the ingress. */
  static final int SELECTOR_FIELD_COUNT = 6;

  public TrafficMatch(
      int inPort,
      int vlan,
      int sourceAddress,
      int sourcePrefixLength,
      int destinationAddress,
      int destinationPrefixLength,
      int egressPort) {
    this(
        inPort,
        vlan,
        sourceAddress,
        sourcePrefixLength,
        destinationAddress,
        destinationPrefixLength,
        egressPort,
        /* egressVlan= */ 0);
  }

  /** Reads the result of {@link #toFields}, which starts at {@code offset}. */
  public static TrafficMatch fromFields(int[] data, int offset) {
    return new TrafficMatch(
        data[offset],
        data[offset + 1],
        data[offset + 2],
        data[offset + 3],
        data[offset + 4],
        data[offset + 5],
        data[offset + 6],
        data[offset + 7]);
  }

  /** Returns the fields in the order of their declaration, which the log stores. */
  public int[] toFields() {
    return new int[] {
      inPort,
      vlan,
      sourceAddress,
      sourcePrefixLength,
      destinationAddress,
      destinationPrefixLength,
      egressPort,
      egressVlan
    };
  }
}
