# OUTAGE-891: a high priority never preempted its way off a flapping link

**Found by** an independent model tester of restoration, as a lead from the code. A scripted test confirmed it: priority 0 lost its packets at every flap, while priority 4 kept the only stable detour.

**Cause.** Without a stable detour, a path on a damped link waits 1.5 s for the link to return, and each return ends that wait. A preemption was proposed only after the wait, as part of marking the record down.

**Fix.** During the wait, the origin proposes a preemption if that gives a route without a damped link. The change has no down reason, so the path stays if the preemption fails.
The leader searches only undamped links, since it would otherwise choose the flapping link, which needs no victim. It needs cluster version 5, like [OUTAGE-674](OUTAGE-674-suspect-link-prevents-preemption.md).

**Tests.** In `PreemptionPlanningTest`: `pathOnAFlappingLinkPreemptsOnAStableOne`, `pathOnAFlappingLinkStaysIfThePreemptionFails`, `pathOnAFlappingLinkPreemptsNothingOnAnotherOne`.

**Cost.** One more search for a path on a damped link whose search has met a full link and found no stable route, if a lower priority exists. It was not timed in a storm.

| Other place | Result |
|---|---|
| The only free detour flaps too | Had the bug; fixed |
| A missing standby path | Refuted: it never takes a damped link, and so preempts |
| `simulate` | Unchanged: it models links that stay down |
