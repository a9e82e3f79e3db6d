# WRONG-670: the highest priority was refused

**Found by** an independent model tester of admission and restoration.

**Symptom.** Priority 0 got `NO_CAPACITY` while priority 3 preempted priority 7, although it fitted in either order. While an unused switch on another route was unreachable, every request that had to preempt got `STALE_VIEW`.

**Cause.** The search and the selection counted every hold as unavailable, whatever its priority. And only a `NoCapacity` result led to a preemption, but a free path across uncertain links gives `StaleView`.

**Fix.** A hold counts like a reservation of its priority. A winner that needs its bandwidth waits for it, and then preempts its winner. After the usual wait for a fresh view, a request tries once to preempt on the fresh links; if that fails, it still gets `STALE_VIEW`. That second part needs cluster version 5, since a leader of 0.4.0 would refuse it definitely. See [one planner](../preemption.md#one-planner-041).

**Tests.** In `PreemptionPlanningTest`: `higherPriorityPreemptsTheWinnerOfAPreemptionInProgress`, `unreachableRoutePreventsNoPreemptionOnFreshLinks`, `failedPreemptionBesideAnUnreachableRouteIsNoDefiniteRefusal`.

**Cost.** Beside an unreachable route, the request first waits 1.5 s or more. Preempting at once would cost victims at each change of a switch's owner.

| Other place | Result |
|---|---|
| A link of the lower winner that is free, but held | Had the bug, through the test of the refusal's full links; fixed |
| Dry runs | Had both bugs; fixed |
| A restoration beside an unreachable route | Refuted: it preempts after its wait |
