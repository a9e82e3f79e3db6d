# OUTAGE-42: foreign rules with distinct cookies are listed at once (rest of OUTAGE-28)

**Found by** an independent model tester of the earlier fix.

**Promise.** V6, and docs/data-plane.md#fencing: listings have pages of about 256 rules, except for "foreign rules that share a cookie".

**Cause** (read from the code, not confirmed by a patch). `RuleAudit.computeLargestPageSize` counts only our rules. With few of them there is one page, which holds all 10,000 foreign rules. Every change of their count repeats it.

**Runs** on 781658d5. The bug showed in 2 of 2 runs, and 0 of 1 with `--control`. One added rule made the link stale for 1.4 and 1.5 s.

**Fix.** Not reached.

**Test.** `known-issues/run OUTAGE-42` is an expected failure.
