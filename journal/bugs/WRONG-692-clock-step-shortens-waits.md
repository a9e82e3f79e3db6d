# WRONG-692: a clock step confirms a release early, or degrades a controller

**Found by** an independent model tester of replication.

**How it showed.** After a step of 3 s, a release was confirmed after 0.5 s of a flow cache lag of 3 s. Steps of 55 ms kept a healthy controller degraded for over 10 minutes.

**Cause.** Both measured with `Scheduler.getNanos`, which follows forward steps. The neighbors subtracted too long an echo delay, and kept the short round trip as their baseline.

**Fix.** Both use the monotonic clock; see [clocks.md](../clocks.md).

**Other places.** `TokenReplica` and `ResizePacer`, which the report named, are fixed. The list of all uses added `UsageSampler`, `ViewWatch` and `DuplicateDetector`. The report also proposed to forget a baseline when its peer restarts. That is not done: no sample is too short any more, and a slow host would become normal by restarting.

**Tests.** `TimedFlowCacheTest`, `SlowHostTest.smallClockStepsDegradeNobody` and `UsageTest.clockStepAtTheOwnerDoesNotHideTheAge`. The other four places have no test with a step.
The first version of the second test passed without the fix: it added its delay after the baselines were measured, so no peer was an outlier.

**Cost.** None.
