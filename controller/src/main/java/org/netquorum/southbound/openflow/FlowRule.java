package org.netquorum.southbound.openflow;

/**
 * A rule of table 0. It pushes {@code outLabel} on IPv4 packets and swaps it into MPLS packets.
 *
 * @param createdIndex the log index that created the reservation, stored in the cookie
 * @param meterId 0 for no meter
 * @param outLabel 0 to pop the label
 * @param outPort a port number, also if it equals the match's port; 0 in a rule read from a switch
 *     whose instructions this controller would not write
 */
public record FlowRule(FlowMatch match, long createdIndex, int meterId, int outLabel, int outPort) {
  public static final int LOCAL_PORT = 0xfffffffe;
}
