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
  private static final int MPLS_PRIORITY = 40_000;
  private static final int IPV4_BASE_PRIORITY = 30_000;

  public static FlowMatch ofLabel(int inPort, int label) {
    return new FlowMatch(inPort, label, 0, 0, 0, 0, 0);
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
}
