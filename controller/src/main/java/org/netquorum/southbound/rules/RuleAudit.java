package org.netquorum.southbound.rules;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.netquorum.southbound.openflow.ControllerMessage;
import org.netquorum.southbound.openflow.FlowRule;
import org.netquorum.southbound.openflow.ForeignRule;
import org.netquorum.southbound.openflow.SwitchMessage;
import org.netquorum.southbound.session.SwitchSession;

/**
 * Periodically checks that a switch holds the rules that it confirmed, and no others with our
 * cookie. OpenFlow 1.3 does not report a rule that another writer adds, modifies or overwrites.
 * Commands continue during the listing.
 *
 * <p>Probe replies wait behind a listing, so it is requested in pages, one after the other.
 */
public final class RuleAudit {
  private static final int PERIOD_TICKS = 6000;

  /** About 50 kB, which a control link of 4 Mbit/s sends in 100 ms. */
  private static final int PAGE_RULE_COUNT = 256;

  private static final int MAX_PAGE_COUNT = 4096;

  private final SwitchSession session;
  private final RuleTable rules;
  private final ForeignRuleAudit foreignAudit;
  private List<ForeignRule> foreignRules = new ArrayList<>();
  private int remainingTicks;
  private int requestXid = SwitchSession.NO_XID;
  private int pageIndex;
  private int pageCount;
  private boolean includesForeignRules;

  /** Whether a count changed during a listing, which may have passed the page of the change. */
  private boolean isRepetitionDue;

  /** The rules that were installed at the first request, and that no reply has listed yet. */
  private Set<FlowRule> unlistedRules = Set.of();

  public RuleAudit(
      SwitchSession session, RuleTable rules, ForeignRuleAudit foreignAudit, int switchIndex) {
    this.session = session;
    this.rules = rules;
    this.foreignAudit = foreignAudit;
    remainingTicks = PERIOD_TICKS / 2 + 7 * switchIndex % (PERIOD_TICKS / 2);
  }

  public boolean isListing() {
    return requestXid != SwitchSession.NO_XID;
  }

  public void tick(int elapsedTicks) {
    remainingTicks -= elapsedTicks;
    if (remainingTicks <= 0) {
      remainingTicks = PERIOD_TICKS;
      if (!isListing() && !rules.isEmpty()) {
        // Foreign rules may share one cookie, which no page can divide.
        startListing(foreignAudit.getListedCount() <= PAGE_RULE_COUNT);
      }
    }
  }

  /** Lists the rules of all writers, after the listing in progress if there is one. */
  public void onCountChanged() {
    isRepetitionDue = isListing();
    if (!isListing()) {
      startListing(/* withForeignRules= */ true);
    }
  }

  private void startListing(boolean withForeignRules) {
    includesForeignRules = withForeignRules;
    unlistedRules = rules.collectInstalledRules();
    pageIndex = 0;
    pageCount = 1;
    while (pageCount < MAX_PAGE_COUNT && computeLargestPageSize() > PAGE_RULE_COUNT) {
      pageCount *= 2;
    }
    requestPage();
  }

  private int computeLargestPageSize() {
    int[] sizes = new int[pageCount];
    unlistedRules.forEach(rule -> sizes[(int) (rule.createdRevision() % pageCount)]++);
    return Arrays.stream(sizes).max().orElseThrow();
  }

  private void requestPage() {
    requestXid =
        session.sendRequest(
            new ControllerMessage.ListRulePage(pageIndex, pageCount, includesForeignRules));
  }

  /**
   * Returns whether the reply has an unknown rule with our cookie, or is complete and lacks a rule.
   * A switch that executes later commands before it lists its rules causes only a needless
   * reconciliation.
   */
  public boolean findDifference(int xid, SwitchMessage.Rules part) {
    if (xid != requestXid || xid == SwitchSession.NO_XID) {
      return false;
    }
    if (!part.unrecognizedRules().isEmpty()
        || !part.rules().stream().allMatch(rules::isKnownRule)) {
      return true;
    }
    part.rules().forEach(unlistedRules::remove);
    foreignRules.addAll(part.foreignRules());
    if (foreignRules.size() > TableContents.MAX_ENTRY_COUNT) {
      return true;
    }
    if (!part.last()) {
      return false;
    }
    if (++pageIndex < pageCount) {
      requestPage();
      return false;
    }
    if (includesForeignRules) {
      foreignAudit.setListedRules(foreignRules);
    }
    foreignRules = new ArrayList<>();
    // Our own commands may have changed a rule before its page.
    boolean differs = unlistedRules.stream().anyMatch(rules::isInstalled);
    requestXid = SwitchSession.NO_XID;
    unlistedRules = Set.of();
    if (isRepetitionDue && !differs) {
      onCountChanged();
    }
    return differs;
  }
}
