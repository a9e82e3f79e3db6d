# OUTAGE-722: `DOWN` reservations retry without backoff, and stall all writes (open)

**Found by** an independent model tester of the limits.

**How it showed.** With 1,000 `DOWN` reservations that each needed over 1,024 victims, unrelated writes took 4 s.

**Cause**, by reading. Each retry repeats the search for victims on the admission thread, although nothing has changed.

**No fix was attempted yet.** It belongs with the one scheduler of all background work.

**Expected failure.** `known-issues/run OUTAGE-722`.
