# OUTAGE-723: reservations that cannot be protected starve the others

**Found by** an independent model tester of the limits.

**How it showed.** Beside 1,000 unprotectable reservations of priority 1 and a flapping link, 12 others kept a dead standby path beside a free link.

**Cause.** Failed searches returned after each link change, at their priority, and the queue is strictly ordered.

**Fix.** A repeated search for a standby path comes after every first one. Among repeated searches, a priority that has had its turn leaves the lower ones as much time as it took ([the scheduler](../restoration-scheduler.md)).

**Test.** `RestorationSchedulingTest.unprotectableReservationsDelayNoOtherStandbyPath`.

**Failed attempt.** The first version still failed that test. A batch takes 64 slots, and those for which it had no time came first in the next batches, whatever had arrived since. They now return to their position in the queue.

**Cost.** None was measured.

**Other places.** Ordering the retries of `DOWN` records by priority (OUTAGE-720) would have added the same starvation there. They use the same rule.
