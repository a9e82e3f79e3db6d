# OUTAGE-722: `DOWN` reservations retry without backoff, and stall all writes

**Found by** an independent model tester of the limits.

**How it showed.** With 1,000 `DOWN` reservations that each needed over 1,024 victims, unrelated writes took 4 s.

**Cause.** Every scan, at least each 300 ms, searched for each of them again and asked the leader for victims, although nothing had changed. The other controllers adopted them too, since a share of such records always looks stalled.

**Fix.** A failed search waits in `FailedSearches` for a change of the topology or of its record, or for bandwidth on a link that blocked it. An unknown obstacle, such as a full table, keeps the period of 300 ms, and every other wait ends after 10 s.
The leader can refuse for reasons that no origin sees, so `ProposalBackoff` repeats an equal change after 0.3 s, and then at doubling intervals up to 4.8 s. Only one other controller adopts such records.

The leader's selection of victims also [became cheap](../mass-preemption.md), and has no limit. In the reproduction the victims are now preempted, and unrelated writes take 0.03 s.

**Tests.** `RestorationSchedulingTest.failedSearchWaitsForBandwidthOnItsBlockingLink` and `refusedPreemptionBacksOffAlthoughLinksChangeAndThenSucceeds`.

**Cost.** A preemption whose victims become able to confirm starts up to 4.8 s later. Any link change counts as relevant, so a storm still repeats the local searches, within the fifth of a thread that background work gets.

**Other places.** Moves off suspect links and searches for standby paths repeated their preemptions likewise, and use the same two classes.
