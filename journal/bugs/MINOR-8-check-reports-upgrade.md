# MINOR-8: `check` reported the upgrade as a violation

**Found by** an independent model tester of earlier bug reports. A history across the upgrade from 0.1.0 had 54,691 false F3 violations.

**Cause.** `ForwardingCheck` took the documented conversion of old rules for a rewrite.

**Fix.** Traces record each rule's queue, which rules of 0.1.0 lack. If a history has such a rule, each rule of an earlier reservation may be written once more, with a queue.

**Rejected.** Demanding an earlier trace of the same rule without a queue: most reservations are first traced in the final audit.

**Test.** `HistoryCheckerTest.ruleWithoutAQueueMayBeRewrittenOnce`. The reproduction passes, but proves nothing now: this release's `bench` refuses to write to 0.1.0, so it records no trace.
A history across the upgrade consists of one file from each release.

**Cost.** One more byte per traced hop in a history.
