package org.netquorum.southbound.rules;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.function.ObjLongConsumer;
import org.netquorum.southbound.channel.SwitchChannel;
import org.netquorum.southbound.openflow.ControllerMessage.CountRulePage;
import org.netquorum.southbound.openflow.RulePage;

/**
 * Finds the cookie bit that divides a page of unknown rules most evenly, in one round trip. It
 * tries one bit per byte: more than 256 consecutive numbers at any offset differ in one of them.
 */
final class PageSplitter {
  final RulePage page;
  private final Map<Integer, RulePage> pagesByXid = new HashMap<>();
  private final Map<RulePage, Long> ruleCounts = new HashMap<>();

  PageSplitter(SwitchChannel channel, RulePage page) {
    this.page = page;
    pagesByXid.put(channel.sendRequest(new CountRulePage(page)), page);
    for (long bit : page.listSplitBits()) {
      RulePage half = page.selectHalf(bit, true);
      pagesByXid.put(channel.sendRequest(new CountRulePage(half)), half);
    }
  }

  boolean awaitsReply(int xid) {
    return pagesByXid.containsKey(xid);
  }

  /** Returns whether this was the last missing count. */
  boolean addCount(int xid, long ruleCount) {
    RulePage counted = pagesByXid.remove(xid);
    if (counted == null) {
      return false;
    }
    ruleCounts.put(counted, ruleCount);
    return pagesByXid.isEmpty();
  }

  /**
   * Passes each half and its rule count to {@code consumer}. Returns false instead if the page has
   * at most {@code maxRuleCount} rules, or no bit divides them.
   */
  boolean splitPage(int maxRuleCount, ObjLongConsumer<RulePage> consumer) {
    long bit =
        page.listSplitBits().stream()
            .filter(candidate -> getSmallerHalfCount(candidate) > 0)
            .max(Comparator.comparingLong(this::getSmallerHalfCount))
            .orElse(0L);
    if (bit == 0 || getRuleCount(page) <= maxRuleCount) {
      return false;
    }
    RulePage half = page.selectHalf(bit, true);
    consumer.accept(page.selectHalf(bit, false), getRuleCount(page) - getRuleCount(half));
    consumer.accept(half, getRuleCount(half));
    return true;
  }

  private long getSmallerHalfCount(long bit) {
    long halfCount = getRuleCount(page.selectHalf(bit, true));
    return Math.min(halfCount, getRuleCount(page) - halfCount);
  }

  private long getRuleCount(RulePage counted) {
    return ruleCounts.getOrDefault(counted, 0L);
  }
}
