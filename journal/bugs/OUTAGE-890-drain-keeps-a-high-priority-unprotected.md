# OUTAGE-890: a drain kept a high priority unprotected

**Found by** the [maintenance simulation](../maintenance-simulation.md), in 5 of its first 240 seeds. A reservation of priority 1 had no standby path for as long as a drain lasted, although a route outside the drain lacked only the bandwidth of lower priorities.

**Cause.** A missing standby path waits if its best route crosses a drain, so that [maintenance costs no victim](OUTAGE-675-low-priority-keeps-standby-bandwidth.md). "Best" included the delay.
So it also waited for a shorter route that needed victims of the same priority, often the same ones.

**Fix.** For each priority of victims, `StandbyPlanner.findFreshRoute` prefers a pair outside the drains. The reservation waits only if the end of a drain would spare that whole priority, and [a drain has caused its loss](OUTAGE-895-free-drained-route-prevents-preemption.md).

**Test.** `PreemptionPlanningTest.standbyPathPreemptsDuringADrainWhoseEndWouldSpareNoVictim`.

**Cost.** One more background search, if the first result crosses a drain.

| Other place | Result |
|---|---|
| The search for a partner with fewer victims | Could replace a usable pair by one across a drain; fixed, without a test of its own |
| `simulate` and removals | They share this search |
| The same wait for a stale link | Unchanged: it ends within seconds |
