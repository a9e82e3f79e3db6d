# OUTAGE-22: paths that the storm never restored

**Found by** an independent model tester of the failure scenarios.

**How it showed.** `benchmarks/failure-scenario storm --seed 2701` counted 28 of 22,189 reservations as unrestored. Whether they had a path was unknown.

**What was measured.** One smaller storm, after the fixes of OUTAGE-11 and OUTAGE-13 to 15: 3 controllers, 1,500 switches, 10,000 reservations, 2,000 port events/s, and the same seed.
It counted 7 of 3,244 as unrestored, a similar fraction. Three listings during the storm found 9 reservations that stayed without a working path. All 9 were `DOWN` with an unreachable end,
and a new reserve with the parameters of each got `NO_PATH`.

**Cause.** `unrestored_count` includes the reservations that start or end at the failed switch. No bug showed. The run with 48 controllers was not repeated.
