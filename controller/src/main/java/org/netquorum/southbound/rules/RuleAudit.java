package org.netquorum.southbound.rules;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.netquorum.southbound.channel.SwitchChannel;
import org.netquorum.southbound.openflow.ControllerMessage;
import org.netquorum.southbound.openflow.FlowRule;
import org.netquorum.southbound.openflow.RulePage;
import org.netquorum.southbound.openflow.SwitchMessage;

/**
 * Periodically checks that a switch holds the rules that it confirmed, and no others with our
 * cookie. OpenFlow 1.3 does not report a rule that another writer adds, modifies or overwrites.
 * Commands continue during the listing.
 *
 * <p>Probe replies wait behind a listing, so it is requested in pages, one after the other. Our
 * cookies are known in advance. Among many foreign rules, each page is counted first, and split
 * until it is small.
 */
public final class RuleAudit {
  private static final int PERIOD_TICKS = 6000;

  /** About 50 kB, which a control link of 4 Mbit/s sends in 100 ms. */
  private static final int PAGE_RULE_COUNT = 256;

  private static final int MAX_PAGE_COUNT = 4096;

  private final SwitchChannel channel;
  private final RuleTable rules;
  private final ForeignRuleAudit foreignAudit;

  /** The foreign rules, and ours that belong to no reservation. */
  private List<FlowRule> listedRules = new ArrayList<>();

  private int remainingTicks;
  private int requestXid = SwitchChannel.NO_XID;
  private final ArrayDeque<RulePage> smallPages = new ArrayDeque<>(0);
  private final ArrayDeque<RulePage> largePages = new ArrayDeque<>(0);
  private @Nullable PageSplitter splitter;
  private boolean includesForeignRules;

  /** The rules that were installed at the first request, and that no reply has listed yet. */
  private Set<FlowRule> unlistedRules = Set.of();

  public RuleAudit(
      SwitchChannel channel, RuleTable rules, ForeignRuleAudit foreignAudit, int switchIndex) {
    this.channel = channel;
    this.rules = rules;
    this.foreignAudit = foreignAudit;
    remainingTicks = PERIOD_TICKS / 2 + 7 * switchIndex % (PERIOD_TICKS / 2);
  }

  public boolean isListing() {
    return requestXid != SwitchChannel.NO_XID || splitter != null;
  }

  public void tick(int elapsedTicks) {
    remainingTicks -= elapsedTicks;
    if (remainingTicks <= 0) {
      remainingTicks = PERIOD_TICKS;
      if (!isListing() && (!rules.isEmpty() || foreignAudit.getForeignCount() > 0)) {
        startListing();
      }
    }
  }

  /** Lists the rules. If a listing in progress misses the change, the next count differs again. */
  public void onCountChanged() {
    if (!isListing()) {
      startListing();
    }
  }

  private void startListing() {
    boolean hasFewForeignRules = foreignAudit.getForeignCount() <= PAGE_RULE_COUNT;
    // Foreign rules may share one cookie, which no page can divide.
    includesForeignRules = hasFewForeignRules || foreignAudit.needsListing();
    unlistedRules = rules.collectInstalledRules();
    int pageCount = computePageCount();
    ArrayDeque<RulePage> pages =
        includesForeignRules && !hasFewForeignRules ? largePages : smallPages;
    for (int pageIndex = 0; pageIndex < pageCount; pageIndex++) {
      pages.add(RulePage.of(pageIndex, pageCount, includesForeignRules));
    }
    requestNextPage();
  }

  /** Returns the least power of two for which no page exceeds {@code PAGE_RULE_COUNT}. */
  private int computePageCount() {
    if (unlistedRules.size() <= PAGE_RULE_COUNT) {
      return 1;
    }
    int[] sizes = new int[MAX_PAGE_COUNT];
    unlistedRules.forEach(rule -> sizes[(int) (rule.createdRevision() % MAX_PAGE_COUNT)]++);
    int pageCount = MAX_PAGE_COUNT;
    for (; pageCount > 1; pageCount /= 2) {
      for (int index = 0; index < pageCount / 2; index++) {
        sizes[index] += sizes[index + pageCount / 2];
        if (sizes[index] > PAGE_RULE_COUNT) {
          return pageCount;
        }
      }
    }
    return pageCount;
  }

  private void requestNextPage() {
    if (!smallPages.isEmpty()) {
      requestXid = channel.sendRequest(new ControllerMessage.ListRulePage(smallPages.remove()));
    } else if (!largePages.isEmpty()) {
      splitter = new PageSplitter(channel, largePages.remove());
    }
  }

  /** Returns whether the count of a page completes the listing, and the listing lacks a rule. */
  public boolean findDifference(int xid, SwitchMessage.RuleCount reply) {
    if (splitter == null || !splitter.addCount(xid, reply.count())) {
      return false;
    }
    if (!splitter.splitPage(
        PAGE_RULE_COUNT,
        (half, ruleCount) -> (ruleCount > PAGE_RULE_COUNT ? largePages : smallPages).add(half))) {
      smallPages.add(splitter.page);
    }
    splitter = null;
    return continueListing();
  }

  /** Abandons the listing if the switch refused one of its requests. */
  public void onError(int xid) {
    if ((xid == requestXid && xid != SwitchChannel.NO_XID)
        || (splitter != null && splitter.awaitsReply(xid))) {
      clearListing();
    }
  }

  /**
   * Returns whether the reply has an unknown rule with our cookie, or is complete and lacks a rule.
   * A switch that executes later commands before it lists its rules causes only a redundant
   * reconciliation.
   */
  public boolean findDifference(int xid, SwitchMessage.Rules part) {
    if (xid != requestXid || xid == SwitchChannel.NO_XID) {
      return false;
    }
    TableContents page = new TableContents();
    page.add(part, _ -> true);
    if (!page.rules.stream().map(FlowRule::getKey).allMatch(rules::isKnownRule)) {
      return true;
    }
    page.rules.forEach(unlistedRules::remove);
    listedRules.addAll(page.listStaticRuleInputs());
    if (listedRules.size() > TableContents.MAX_ENTRY_COUNT) {
      return true;
    }
    if (!part.last()) {
      return false;
    }
    requestXid = SwitchChannel.NO_XID;
    return continueListing();
  }

  /** Returns whether the listing is complete and lacks a rule. */
  private boolean continueListing() {
    requestNextPage();
    if (isListing()) {
      return false;
    }
    if (includesForeignRules) {
      foreignAudit.setListedRules(listedRules);
    }
    // Our own commands may have changed a rule before its page.
    boolean differs =
        unlistedRules.stream().anyMatch(rules::isInstalled) || foreignAudit.hasMeterUseChanged();
    clearListing();
    return differs;
  }

  /** Abandons the listing in progress, if any. */
  public void clearListing() {
    requestXid = SwitchChannel.NO_XID;
    splitter = null;
    smallPages.clear();
    largePages.clear();
    listedRules = new ArrayList<>();
    unlistedRules = Set.of();
  }
}
