# OUTAGE-42: foreign rules with distinct cookies are listed at once (rest of OUTAGE-28)

**Found by** an independent model tester of the earlier fix.

**Promise.** V6, and docs/data-plane.md#fencing: listings have pages of about 256 rules, except for "foreign rules that share a cookie".

**Cause.** `RuleAudit.computeLargestPageSize` counts only our rules. With few of them there is one page, which holds all 10,000 foreign rules. Every change of their count repeats it.

**Runs** on 781658d5. The bug showed in 2 of 2 runs, and 0 of 1 with `--control`. One added rule made the link stale for 1.4 and 1.5 s.

**Fix.** Among more than 256 foreign rules, a page is listed only after the switch has counted at most 256 rules in it. A larger one is split by the next bit of the cookie, so it does not matter in which bits the cookies differ.

**Test.** `TableRepairTest.foreignRulesAreListedInShortReplies`. The original script passes.

**Cost.** Two counts and one round trip per split. More than 256 rules with one cookie take up to 64 splits, and are then still listed at once.
