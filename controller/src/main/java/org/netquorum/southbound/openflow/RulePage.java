package org.netquorum.southbound.openflow;

import static org.netquorum.southbound.openflow.WireFormat.COOKIE_MARKER;
import static org.netquorum.southbound.openflow.WireFormat.COOKIE_MARKER_MASK;

import java.util.List;
import java.util.stream.LongStream;

/** The rules of all tables whose cookie equals {@code cookie} in the bits of {@code cookieMask}. */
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

  /** Returns the lowest bit of each byte that is not in {@code cookieMask}. */
  public List<Long> listSplitBits() {
    return LongStream.range(0, Long.BYTES)
        .map(index -> Long.lowestOneBit(~cookieMask & (0xffL << (Byte.SIZE * index))))
        .filter(bit -> bit != 0)
        .boxed()
        .toList();
  }

  public RulePage selectHalf(long bit, boolean isSet) {
    return new RulePage(isSet ? cookie | bit : cookie, cookieMask | bit);
  }
}
