# OUTAGE-775: beside a drain, priority 0 stayed on a link that dropped everything

**Found by** an independent model tester of the fixes of preemption. The fix of OUTAGE-674 missed it.

**Symptom.** The link was `SUSPECT`, one detour was full with priority 7, and the free one was drained. The reservation neither moved nor preempted.

**Cause.** `RestorationPlanner` considered a preemption only without candidates. The drained route was a candidate, which `Restorer` then removed, since a path that may work enters no drain.

**Fix.** If all candidates of an active record enter a drain, the plan also tells whether a route outside the drains fits after a preemption.

**Test.** `PreemptionPlanningTest.pathOnASuspectLinkPreemptsBesideADrainedRoute`.

**Cost.** One more search in that case, if a lower priority is in use. Not measured.

| Other place | Result |
|---|---|
| Broken paths, and those across a faulty switch | Unaffected: they may take the drained route |
