# OUTAGE-723: reservations that cannot be protected starve the others

**Found by** an independent model tester of the limits.

**How it showed.** Beside 1,000 unprotectable reservations of priority 1 and a flapping link, 12 others kept a dead standby path beside a free link.

**Cause.** Failed searches returned after each link change, at their priority, and the queue is strictly ordered.

**Fix.** A repeated search for a standby path comes after every first one. After a batch that finds no standby path, the next one goes to the next priority in turn ([the scheduler](../restoration-scheduler.md)).
After one failed search, the other records of the batch that lost their standby path to the same link retire it without a search, and get one later.

**Test.** `RestorationSchedulingTest.unprotectableReservationsDelayNoOtherStandbyPath`. In the reproduction, the 12 standby paths are replaced at its first poll, after 5 s.

**Failed attempts.** A batch takes 64 slots, and those for which it had no time came first in the next batches, whatever had arrived since. They now return to their position in the queue.
With that, the simulated test passed, but the reproduction did not. A failed search for a pair took about 10 ms there, so three controllers retired only 45 of the 8,000 dead standby paths a second, and the *first* searches starved the others too.

**Cost.** A standby path that is retired without a search, although it had a replacement, costs a second decision.

**Other places.** Ordering the retries of `DOWN` records by priority (OUTAGE-720) would have added the same starvation there. They use the same rule.
