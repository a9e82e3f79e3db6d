# OUTAGE-805: proposals that are only slow count as lost

**Found by** a model's review of release 0.4.0, and in the counters of a storm on 48 controllers.

**How it showed.** Commits took 0.6 to 2.3 s at the median. Restorations, confirmations and changes of owners were then proposed again, which added to the load that had slowed them.
With the first fix below, one storm still had 29,000 resent writes. Its ten elections explain an unknown share of those.

**Causes.**
1. A proposal was lost once its class had no decision for a fixed 667 ms. That holds for the start of each burst, and for each change of owners, if a commit takes longer.
2. A write that timed out or was cancelled counted as decided. It thus overtook every earlier proposal, and those older than 667 ms were resent.
3. The leader decides a proposal after later ones if it searches for it. One that was already 667 ms old was resent at once.

**Fix.**
1. The timeout is twice the recent peak of the decision latency, from 667 ms to 2.67 s. The peak decays by an eighth of the elapsed time, and a new leader resets it. After a timeout, the next sample counts from the first copy; otherwise a latency above the timeout would never be measured.
2. An abandoned proposal is no evidence.
3. A proposal must have been overtaken for 200 ms.

**Tests.** `ProposalTrackerTest`: `slowCommitsAreResentOnlyUntilTheFirstIsMeasured`, `timeoutIsBoundedAndReturnsToItsMinimum`, `writeThatTimesOutOvertakesNoBacklog` and `lateProposalThatIsBrieflyOvertakenIsNotResent`.

**Cost.** After slow commits or a real loss, a lost proposal that nothing overtakes is resent up to 2 s later. The first slow proposal after a calm period is still resent.

**Rejected.** Doubling the timeout at each loss, as TCP does. A controller that was cut off from the leader would then wait longest just when its connection returns.

**Other places.** The adoption of another controller's share had a fixed 300 ms, and now follows the same estimate. The chunks of an inventory load already had 4 s.
