# OUTAGE-720: after a repair, priority 7 fills the link before priority 0

**Found by** two independent model testers, of the limits and of protection.

**How it showed.** Three of four reservations of priority 0 stayed `DOWN`, beside 8,000 of priority 7. With enough bandwidth and slow switches, priority 0 waited 11 to 21 s instead of 0.1 s.

**Cause.** `Restorer` queued every retry, move and eviction with one priority, and `PriorityBarrier` covered only broken paths. The limit of 1,024 victims, [since removed](../mass-preemption.md), kept preemption from correcting the order.

**Fix.** All queues are ordered by priority ([the scheduler](../restoration-scheduler.md)). When a search finds a path for a `DOWN` record after a change of the topology, the controller first waits for the `DOWN` records of higher priorities in all shares.
A failed search leaves no trace in the log, so a priority without a decision for 300 ms, or twice the commit latency, is skipped. Preemption remains the guarantee.

**Tests.** `RestorationSchedulingTest.repairedLinkGoesToTheHighestPriorityInAnyShare` and `hopelessHighPriorityDelaysARepairOnlyBriefly`.

**Rejected by reasoning.** Closing the barrier at every link change: in a storm it would be closed for nothing most of the time, and open just when a repair comes.

**Cost.** Each higher priority that stays `DOWN` for good delays the return of lower ones by that timeout. The barrier stays open for 1 s after it has ended, so a second repair in that second is ordered only within each share.

**Other places.** Moves off suspect links and evictions had the same constant priority, and are fixed. They have no barrier across shares.
