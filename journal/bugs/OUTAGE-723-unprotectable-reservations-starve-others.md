# OUTAGE-723: reservations that cannot be protected starve the others (open)

**Found by** an independent model tester of the limits.

**How it showed.** Beside 1,000 unprotectable reservations of priority 1 and a flapping link, 12 others kept a dead standby path beside a free link.

**Cause**, by reading. Failed searches return after each link change, at their priority, and the queue is strictly ordered.

**No fix was attempted yet.** It belongs with the one scheduler of all background work.

**Expected failure.** `known-issues/run OUTAGE-723`.
