package org.netquorum.model;

/**
 * The traffic of a reservation. A port, VLAN or prefix length of 0 matches all, and an {@code
 * egressPort} of 0 is the LOCAL port. Host bits of the addresses are 0.
 *
 * <p>IPv4 packets keep their tag, and have no {@code egressVlan}. An Ethernet frame loses the tag
 * {@code vlan} at the ingress and gets the tag {@code egressVlan} at the egress, each unless it is
 * 0.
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

  /** The highest port number that every switch supports, and the highest of Open vSwitch. */
  public static final int MAX_PORTABLE_PORT = 0xfeff;

  private static final int OFPP_MAX = 0xffffff00;
  private static final int OFPP_LOCAL = 0xfffffffe;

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

  /**
   * Returns whether a rule can deliver {@code payload} to exactly {@code port}. The numbers above
   * OFPP_MAX select actions such as FLOOD, and the egress of an Ethernet service has 16 bits.
   */
  public static boolean isDeliverablePort(DemandOptions.Payload payload, int port) {
    return isPortablePort(port)
        || (payload == DemandOptions.Payload.IPV4 && Integer.compareUnsigned(port, OFPP_MAX) <= 0);
  }

  public static boolean isPortablePort(int port) {
    return Integer.compareUnsigned(port, MAX_PORTABLE_PORT) <= 0 || port == OFPP_LOCAL;
  }

  /** Returns the match of the replies to this traffic. */
  public TrafficMatch reverse(DemandOptions.Payload payload) {
    boolean swapsVlans = payload == DemandOptions.Payload.ETHERNET;
    return new TrafficMatch(
        egressPort,
        swapsVlans ? egressVlan : vlan,
        destinationAddress,
        destinationPrefixLength,
        sourceAddress,
        sourcePrefixLength,
        inPort,
        swapsVlans ? vlan : egressVlan);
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
