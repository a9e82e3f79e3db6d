# OUTAGE-721: mass preemption restores 20 paths a second (open)

**Found by** an independent model tester of the limits.

**How it showed.** 4,000 paths that each needed one victim on a link with 40,000 took minutes.

**Cause**, by reading. Choosing a victim visits all reservations of the link, on the admission thread.

**No fix was attempted yet.** It belongs with the one scheduler of all background work.

**Expected failure.** `known-issues/run OUTAGE-721`.
