# OUTAGE-42: foreign rules with distinct cookies are listed at once (rest of OUTAGE-28)

**Found by** an independent model tester of the earlier fix.

**Promise.** V6, and the manual of that time (now journal/rule-reconciler.md#fencing): listings have pages of about 256 rules, except for "foreign rules that share a cookie".

**Cause.** `RuleAudit.computeLargestPageSize` counts only our rules. With few of them there is one page, which holds all 10,000 foreign rules. Every change of their count repeats it.

**Runs** on 781658d5. The bug showed in 2 of 2 runs, and 0 of 1 with `--control`. One added rule made the link stale for 1.4 and 1.5 s.

**First attempt.** A page with more than 256 rules was split by the next bit of the cookie, one round trip per bit. An independent model tester of the fix showed that 20 cookies with 300 rules each
then delayed the report of a foreign rule by 85 s, at a round trip of 60 ms.

**Fix.** Among more than 256 foreign rules, the switch counts a page, and in the same round trip its halves for one bit of each cookie byte. The most even bit splits the page; if none does, it is listed at once (`PageSplitter`).

**Test.** `TableRepairTest.foreignRulesAreListedInShortReplies` and `sharedCookiesDoNotDelayTheReportOfAForeignRule`. Both original scripts pass.

**Cost.** Nine counts per split, and two round trips per page. The second script gets its report after 9 s, of which up to 5 s precede the count.
