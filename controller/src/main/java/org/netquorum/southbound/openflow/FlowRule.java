package org.netquorum.southbound.openflow;

/**
 * A rule of table 0. It pushes {@code outLabel} on IPv4 packets and swaps it into MPLS packets.
 *
 * @param createdRevision the revision that created the reservation, cut to the 48 bits that the
 *     cookie holds
 * @param meterId 0 for no meter
 * @param outLabel 0 to pop the label
 * @param outPort a port number, also if it equals the match's port; 0 in a rule read from a switch
 *     whose instructions this controller would not write
 */
public record FlowRule(
    FlowMatch match, long createdRevision, int meterId, int outLabel, int outPort, Format format) {
  public static final int LOCAL_PORT = 0xfffffffe;

  /** The {@code outPort} of a drop rule. */
  private static final int NO_PORT = WireFormat.ANY;

  /** How a switch stores the rule. {@code LEGACY_ACTIONS} is never written. */
  public enum Format {
    CURRENT,
    /** The actions are those of release 0.1.0 or of another dialect. An addition overwrites it. */
    LEGACY_ACTIONS,
    /**
     * The priority is that of release 0.1.0. An addition in this format overwrites it. Any other
     * shadows it, and leaves it in the table.
     */
    LEGACY_PRIORITY
  }

  public FlowRule {
    createdRevision &= ~WireFormat.COOKIE_MARKER_MASK;
  }

  public FlowRule(FlowMatch match, long createdRevision, int meterId, int outLabel, int outPort) {
    this(match, createdRevision, meterId, outLabel, outPort, Format.CURRENT);
  }

  public static FlowRule createDropRule(FlowMatch match, long createdRevision) {
    return new FlowRule(match, createdRevision, 0, 0, NO_PORT);
  }

  /** Returns whether the cookie is that of the reservation that {@code revision} created. */
  public boolean hasCookieOf(long revision) {
    return createdRevision == (revision & ~WireFormat.COOKIE_MARKER_MASK);
  }

  public boolean isDropRule() {
    return outPort == NO_PORT;
  }

  public FlowRule withFormat(Format newFormat) {
    return newFormat == format
        ? this
        : new FlowRule(match, createdRevision, meterId, outLabel, outPort, newFormat);
  }
}
