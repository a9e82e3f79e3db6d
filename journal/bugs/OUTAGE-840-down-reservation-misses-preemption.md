# OUTAGE-840: a `DOWN` reservation waits up to 10 s for a possible preemption

**Found by** an independent model tester of restoration. It is a regression of the fix of [OUTAGE-722](OUTAGE-722-down-reservations-stall-writes.md), and was never released.

**How it showed.** A reservation of priority 0 was `DOWN`, and its only route was a-m-b. Priority 7 filled a-m, and another reservation of priority 0 filled m-b.
After that one was released, or edited to priority 7, the preemption took 6 to 9 s in most trials. Release 0.4.0 took at most 0.5 s after the release.

**Cause.** `FailedSearches` watched only the free bandwidth of the first full cut. With preemptible bandwidth there, the real obstacle is a later link. And an edit of a priority changes no free bandwidth.

**Fix.** It also watches the bandwidth that the waiting priority could attain by preemption. If a blocking link has enough of that, and still no preemption is possible, the obstacle counts as unknown, and the timeout is 300 ms.
The reproduction now takes 0.1 to 0.4 s in both modes.

**Test.** `PreemptionPlanningTest.downReservationPreemptsOnceItsBlockerIsReleasedOrDemoted`. Its three cases fail without the fix. It also bounds the searches and decisions during the wait.
Its first version passed without the fix, since `listDownIds` advances the clock by 5 s.

**Cost.** A reservation behind such a cut repeats its local search every 300 ms, as in 0.4.0, but proposes nothing. That was not measured at full size. Watching the cut of the preemptive search would avoid those searches, and was not tried.

**Other places.** Moves off suspect links have no blocking links, and already use 300 ms. By reading, a search for a standby path watches no link, so freed or preemptible bandwidth reaches it after up to 10 s. That is unchanged.
