package org.netquorum.southbound.openflow;

import static org.netquorum.southbound.openflow.WireFormat.COOKIE_MARKER;
import static org.netquorum.southbound.openflow.WireFormat.COOKIE_MARKER_MASK;

import java.util.List;

/** The rules of table 0 whose cookie equals {@code cookie} in the bits of {@code cookieMask}. */
public record RulePage(long cookie, long cookieMask) {
  /**
   * Returns the page of the cookies that end with {@code pageIndex}.
   *
   * @param pageCount a power of two
   */
  public static RulePage of(int pageIndex, int pageCount, boolean includesForeignRules) {
    return includesForeignRules
        ? new RulePage(pageIndex, pageCount - 1)
        : new RulePage(COOKIE_MARKER | pageIndex, COOKIE_MARKER_MASK | (pageCount - 1));
  }

  public boolean containsCookie(long ruleCookie) {
    return (ruleCookie & cookieMask) == cookie;
  }

  public boolean containsRule(FlowRule rule) {
    return containsCookie(COOKIE_MARKER | rule.createdRevision());
  }

  /** Returns whether the page has more than one cookie. */
  public boolean isDivisible() {
    return cookieMask != -1;
  }

  /** Returns the two halves of a divisible page. */
  public List<RulePage> splitByNextBit() {
    long bit = Long.lowestOneBit(~cookieMask);
    return List.of(
        new RulePage(cookie, cookieMask | bit), new RulePage(cookie | bit, cookieMask | bit));
  }
}
