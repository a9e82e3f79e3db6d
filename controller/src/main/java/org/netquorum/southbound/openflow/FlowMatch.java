package org.netquorum.southbound.openflow;

/**
 * The match of a rule: MPLS if {@code label} is not 0, otherwise IPv4. A port, VLAN or prefix
 * length of 0 is a wildcard. The match determines the priority, so it identifies the rule.
 */
public record FlowMatch(
    int inPort,
    int label,
    int vlan,
    int sourceAddress,
    int sourcePrefixLength,
    int destinationAddress,
    int destinationPrefixLength) {
  public static final int MPLS_PRIORITY = 40_000;

  /** Above 32768, the priority of a rule whose writer states none. */
  static final int IPV4_BASE_PRIORITY = 35_000;

  private static final int LEGACY_IPV4_BASE_PRIORITY = 30_000;

  public static FlowMatch ofLabel(int inPort, int label) {
    return new FlowMatch(inPort, label, 0, 0, 0, 0, 0);
  }

  /** Returns whether this IPv4 match selects every packet of {@code other}. */
  public boolean contains(FlowMatch other) {
    return overlaps(other)
        && (inPort == 0 || other.inPort != 0)
        && (vlan == 0 || other.vlan != 0)
        && sourcePrefixLength <= other.sourcePrefixLength
        && destinationPrefixLength <= other.destinationPrefixLength;
  }

  public boolean isMpls() {
    return label != 0;
  }

  /**
   * Returns the rule's priority. Equal IPv4 priorities imply equal masks, so no packet matches two
   * rules of one priority, for which OpenFlow leaves the choice undefined.
   */
  public int getPriority() {
    if (isMpls()) {
      return MPLS_PRIORITY;
    }
    int prefixRank = destinationPrefixLength * 33 + sourcePrefixLength;
    return IPV4_BASE_PRIORITY + (prefixRank * 2 + (vlan != 0 ? 1 : 0)) * 2 + (inPort != 0 ? 1 : 0);
  }

  /** Returns the priority that release 0.1.0 gave to this match. */
  public int getLegacyPriority() {
    return isMpls()
        ? MPLS_PRIORITY
        : getPriority() - IPV4_BASE_PRIORITY + LEGACY_IPV4_BASE_PRIORITY;
  }

  /** Returns whether some packet satisfies both matches. */
  public boolean overlaps(FlowMatch other) {
    return label == other.label
        && (inPort == 0 || other.inPort == 0 || inPort == other.inPort)
        && (vlan == 0 || other.vlan == 0 || vlan == other.vlan)
        && ((sourceAddress ^ other.sourceAddress)
                & getPrefixMask(Math.min(sourcePrefixLength, other.sourcePrefixLength)))
            == 0
        && ((destinationAddress ^ other.destinationAddress)
                & getPrefixMask(Math.min(destinationPrefixLength, other.destinationPrefixLength)))
            == 0;
  }

  /** Returns this match without the fields and prefix bits that are wildcards in {@code other}. */
  public FlowMatch applyWildcardsOf(FlowMatch other) {
    int sourceLength = Math.min(sourcePrefixLength, other.sourcePrefixLength);
    int destinationLength = Math.min(destinationPrefixLength, other.destinationPrefixLength);
    return new FlowMatch(
        other.inPort == 0 ? 0 : inPort,
        label,
        other.vlan == 0 ? 0 : vlan,
        sourceAddress & getPrefixMask(sourceLength),
        sourceLength,
        destinationAddress & getPrefixMask(destinationLength),
        destinationLength);
  }

  static int getPrefixMask(int prefixLength) {
    return (int) (-1L << (32 - prefixLength));
  }
}
