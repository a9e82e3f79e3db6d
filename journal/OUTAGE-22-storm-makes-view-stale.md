# OUTAGE-22: storm makes view stale

**Found by** an independent model tester of the failure scenarios.

**How it shows.** 40,000 link events/s, or a burst of wide reads, make the view stale; a few paths were never restored.

**Cause,** as reported; no patch has confirmed it. Not traced. `benchmarks/failure-scenario storm --seed 2701` refused 90 reads for their age, and 28% of its requests failed. 28 of 22,189 reservations were not restored; whether they had a path is unknown.

**Fix.** Not reached.

**Test.** None.
